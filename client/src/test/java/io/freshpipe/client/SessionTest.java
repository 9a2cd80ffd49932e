package io.freshpipe.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.protocol.message.SourceTimeGaps;
import java.util.List;
import org.junit.jupiter.api.Test;

class SessionTest {
  @Test
  void tokenKeepsTheHighestOffsets() {
    Session session = new Session();
    session.recordWrite(7, 90);
    session.recordWrite(7, 80);
    Session restored = Session.fromToken(session.toToken());
    assertThat(restored.getOffset(7)).hasValue(90);
    assertThat(restored.getOffset(8)).hasValue(0);
  }

  @Test
  void largeSessionOmitsItsOldestPartitionsAndNeverTreatsThemAsUnread() {
    Session session = new Session();
    for (int partition = 0; partition < 20_000; partition++) {
      session.recordWrite(partition, Long.MAX_VALUE);
    }
    assertThat(session.toToken()).matches("[A-Za-z0-9_-]{1,2047}");
    Session restored = Session.fromToken(Session.fromToken(session.toToken()).toToken());
    restored.recordWrite(0, 1);
    assertThat(restored.getOffset(19_999)).hasValue(Long.MAX_VALUE);
    assertThat(restored.getOffset(0)).isEmpty();
  }

  @Test
  void readInFlightDoesNotHideAWriteToAnOmittedPartition() {
    Session large = new Session();
    for (int partition = 0; partition < 2000; partition++) {
      large.recordWrite(partition, 5);
    }
    Session session = Session.fromToken(large.toToken());
    Session.KeyFloor read = session.beginRead(0, "c-1");
    session.recordWrite(0, 8);
    read.recordDelivery(7);

    assertThat(session.getOffset(0)).hasValue(8);
  }

  @Test
  void sourceTimesTakeOnlyTheSpaceThatOffsetsLeave() {
    long sourceTime = 1_800_000_000_000L;
    Session session = new Session();
    for (int partition = 0; partition < 200; partition++) {
      session.recordWrite(partition, 100_000_000);
      session.recordSourceTime(partition, sourceTime, SourceTimeGaps.NONE);
    }
    Session continued = Session.fromToken(session.toToken());

    assertThat(continued.getOffset(0)).hasValue(100_000_000);
    assertThat(continued.getOffset(200)).hasValue(0);
    assertThat(continued.getSourceTime(199)).isEqualTo(sourceTime);
    assertThat(continued.getSourceTime(0)).isEqualTo(SourceTimeGaps.NO_TIME);
  }

  @Test
  void malformedTokenIsRefused() {
    Session session = new Session();
    session.recordWrite(1, 1000);
    String token = session.toToken();
    for (String malformed :
        List.of(
            "",
            "not a token",
            "garbage",
            "A".repeat(2048),
            token.substring(0, 4),
            token + "AAAA")) {
      assertThatThrownBy(() -> Session.fromToken(malformed))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageStartingWith("malformed session token");
    }
  }
}
