package io.freshpipe.core.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.raft.FrameStamp;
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
  void slowReplyVerifiesTheClock() {
    recordFrame(300, 5700, 701);

    assertThat(detector.isVerified(2, 200 * MILLISECOND, 300 * MILLISECOND)).isTrue();
    assertThat(detector.isVerified(2, 200 * MILLISECOND, 301 * MILLISECOND)).isFalse();
    assertThat(detector.hasEchoWithoutLoss(2, 200 * MILLISECOND, 300 * MILLISECOND)).isTrue();
    assertThat(detector.hasEchoWithoutLoss(2, 200 * MILLISECOND, 301 * MILLISECOND)).isFalse();
  }

  @Test
  void replyFromAPeerThatCountedMoreTimeShowsALoss() {
    recordFrame(300, 5700, 302);

    assertThat(detector.isVerified(2, 200 * MILLISECOND, 300 * MILLISECOND)).isFalse();
    assertThat(detector.hasEchoWithoutLoss(2, 200 * MILLISECOND, 300 * MILLISECOND)).isFalse();
  }

  @Test
  void restartedPeerVerifiesNothingBeforeItsFirstFrame() {
    detector.onPeerRestarted(2);
    recordFrame(300, 1, 302);

    assertThat(detector.isVerified(2, 200 * MILLISECOND, 300 * MILLISECOND)).isFalse();
    assertThat(detector.hasEchoWithoutLoss(2, 200 * MILLISECOND, 300 * MILLISECOND)).isFalse();
  }

  @Test
  void clockLimitUsesNoFrameAfterTheProof() {
    recordFrame(300, 5700, 302);

    assertThat(detector.findMaxClockNanos(2, 102 * MILLISECOND, 400 * MILLISECOND))
        .hasValue(5400 * MILLISECOND);
  }

  @Test
  void peerThatLostTimeGivesNoLimitForAnEarlierProof() {
    recordFrame(1300, 5301, 1302);

    assertThat(detector.findMaxClockNanos(2, 200 * MILLISECOND, 1400 * MILLISECOND)).isEmpty();
  }

  @Test
  void frameWithAnOldEchoDoesNotRenewAnOffset() {
    recordFrame(100, 5110, 10_000);

    assertThat(detector.findMaxClockNanos(2, 10_000 * MILLISECOND, 10_010 * MILLISECOND)).isEmpty();
  }

  @Test
  void maxLossCoversALossWithinTheAgeOfTheBaselinesEcho() {
    recordFrame(2000, 8101, 3102);
    recordFrame(3300, 9001, 3302);

    assertThat(detector.isVerified(2, 3200 * MILLISECOND, 3300 * MILLISECOND)).isTrue();
    assertThat(detector.computeMaxLossNanos(2, 3200 * MILLISECOND, 3302 * MILLISECOND))
        .isBetween(699 * MILLISECOND, 701 * MILLISECOND);
  }

  @Test
  void maxLossOfAnOldProofIsWithinTheDriftAllowance() {
    for (long millis = 200; millis <= 3_600_000; millis += 100) {
      recordFrame(millis, millis + 5001, millis + 2);
    }

    assertThat(detector.computeMaxLossNanos(2, 3_540_000 * MILLISECOND, 3_600_002 * MILLISECOND))
        .isLessThan(60 * MILLISECOND);
  }

  private void recordFrame(long echoMillis, long peerMillis, long receivedMillis) {
    detector.recordFrame(
        new FrameStamp(
            2, peerMillis * MILLISECOND, echoMillis * MILLISECOND, receivedMillis * MILLISECOND));
  }
}
