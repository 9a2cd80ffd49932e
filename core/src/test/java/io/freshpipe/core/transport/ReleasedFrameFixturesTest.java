package io.freshpipe.core.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.ByteReader;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReleasedFrameFixturesTest {
  @Test
  void headerKeepsItsLayout() {
    ByteReader reader = new ByteReader(ReleasedPeerMessages.readFixture("HEADER"));

    assertThat(PeerLink.Header.readFrom(reader))
        .isEqualTo(
            new PeerLink.Header(
                3,
                1131923922171396013L,
                14406,
                407211837405L,
                1799323432476L,
                128,
                1,
                3208907811735315384L,
                706567362820L,
                false));
    assertThat(reader.hasRemaining()).isFalse();
  }

  @Test
  void channelsKeepTheirCodes() {
    assertThat(
            Stream.of(
                    "REPLICATION",
                    "CONTROL",
                    "SOURCE",
                    "FEED",
                    "BUILD",
                    "HEARTBEAT",
                    "COMMIT_POLL",
                    "COMMIT_REPORTS")
                .map(name -> PeerChannel.valueOf(name).getCode()))
        .containsExactly(0, 1, 2, 3, 4, 5, 6, 7);
  }
}
