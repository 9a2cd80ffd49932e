package io.freshpipe.core.consensus.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.consensus.raft.FrameStamp;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SuspensionDetectorTest {
  private static final long MILLISECOND = 1_000_000;

  private final SuspensionDetector detector = new SuspensionDetector();

  @BeforeEach
  void recordBaseline() {
    recordFrame(100, 5101, 102);
  }

  @Test
  void slowReplyShowsNoLoss() {
    assertThat(recordFrame(300, 5700, 701)).isFalse();
  }

  @Test
  void replyFromAPeerThatCountedMoreTimeShowsALossOnce() {
    assertThat(recordFrame(300, 5700, 302)).isTrue();
    assertThat(recordFrame(400, 5800, 402)).isFalse();
  }

  @Test
  void restartedPeerShowsNoLoss() {
    detector.onPeerRestarted();

    assertThat(recordFrame(300, 9000, 302)).isFalse();
  }

  private boolean recordFrame(long echoMillis, long peerMillis, long receivedMillis) {
    return detector.recordFrame(
        new FrameStamp(
            2, peerMillis * MILLISECOND, echoMillis * MILLISECOND, receivedMillis * MILLISECOND));
  }
}
