package io.freshpipe.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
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
    read.recordDelivery(0, 7);

    assertThat(session.getOffset(0)).hasValue(8);
  }

  @Test
  void tokenOfTheLargestSessionHasItsHistoryId() {
    HistoryId id = new HistoryId(Long.MAX_VALUE, -1);
    for (int firstOffset : List.of(1, 1 << 10, 1 << 20, 1 << 30)) {
      Session session = new Session();
      session.tryEnterHistory(ClusterHistory.INITIAL.withId(id, false), null);
      for (int partition = 99_000; partition < 100_000; partition++) {
        session.recordWrite(partition, Long.MAX_VALUE);
      }
      session.recordWrite(0, firstOffset);

      assertThat(Session.fromToken(session.toToken()).getHistoryId()).isEqualTo(id);
      assertThat(Session.fromToken(session.toToken() + "~").getHistoryId()).isEqualTo(id);
      assertThat(Session.fromToken(session.toToken() + "~").getOffset(0)).isEmpty();
    }
  }

  @Test
  void tokenVersionFourEndsWithThePartitionCount() {
    String token = "BAACB1oAAAAAAAAAAAAACA";
    Session session = new Session();
    session.enterPartitionCount(8);
    session.recordWrite(7, 90);

    assertThat(session.toToken()).isEqualTo(token);
    assertThat(Session.fromToken(token).enterPartitionCount(4)).isEqualTo(8);
  }

  @Test
  void tokenVersionThreeKeepsItsOffsets() {
    Session session = Session.fromToken("AwACB1oAAAAAAAAAAAAA");

    assertThat(session.getOffset(7)).hasValue(90);
    assertThat(session.takeUnreportedReset()).isFalse();
  }

  @Test
  void tokenWithoutAHistoryIdIsResetOnce() {
    // Offset 90 of partition 7, in token versions 1 and 2.
    for (String token : List.of("AQACB1o", "AgACB1oHAA")) {
      Session session = Session.fromToken(Session.fromToken(token).toToken());

      assertThat(session.takeUnreportedReset()).isTrue();
      assertThat(session.takeUnreportedReset()).isFalse();
      assertThat(session.getOffset(7)).isEmpty();
    }
  }

  @Test
  void listWithNoEarlierIdResetsOnlyTheSessionsThatHaveOffsets() {
    ClusterHistory history = new ClusterHistory(List.of(new HistoryId(9, 1)), 0);
    Session newSession = new Session();
    Session usedSession = new Session();
    usedSession.recordWrite(1, 5);

    assertThat(List.of(newSession, usedSession))
        .allMatch(session -> session.tryEnterHistory(history, null))
        .extracting(Session::takeUnreportedReset)
        .containsExactly(false, true);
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

  @Test
  void retryOfAnUnknownSendGetsNoPositionBelowAResultFromBeforeASplit() {
    Session session = new Session();
    session.enterPartitionCount(2);
    session.beginRead(1, "c-1").recordDelivery(1, 179);
    session.enterPartitionCount(4);
    Session.DecisionRecord record = new Session.DecisionRecord(1, 1, "c-1", "a");

    assertThat(
            session.beginDecision(session.beginRead(1, "c-1"), record, 3, /* isRetry= */ true, 0))
        .isGreaterThanOrEqualTo(179);
    assertThat(
            session.beginDecision(session.beginRead(1, "c-1"), record, 3, /* isRetry= */ false, 0))
        .isZero();
  }

  @Test
  void splitMakesTheNewPartitionsOmitted() {
    Session session = new Session();
    session.enterPartitionCount(2);
    session.recordWrite(1, 5);
    Session moved = Session.fromToken(session.toToken());

    assertThat(moved.enterPartitionCount(4)).isEqualTo(4);
    assertThat(moved.enterPartitionCount(2)).isEqualTo(4);
    assertThat(moved.getOffset(1)).hasValue(5);
    assertThat(moved.getOffset(3)).isEmpty();
  }
}
