package io.freshpipe.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetransmissionRateTest {
  private final RetransmissionRate rate = new RetransmissionRate();
  private long retransmissionTotal;

  @ParameterizedTest
  @CsvSource({"10, 100, 2, true", "100, 100, 5, false", "10, 100000, 2, false"})
  void rateIsHighWhileATenthOfTheSegmentsIsRetransmitted(
      int frameCount, int frameBytes, int retransmissionCount, boolean expectsHighRate) {
    addSamples(frameCount, frameBytes, retransmissionCount);
    assertThat(rate.isHigh()).isEqualTo(expectsHighRate);

    addSamples(frameCount, frameBytes, 0);
    assertThat(rate.isHigh()).isFalse();
  }

  private void addSamples(int frameCount, int frameBytes, int retransmissionCount) {
    for (int sampleIndex = 0; sampleIndex < 5; sampleIndex++) {
      for (int frameIndex = 0; frameIndex < frameCount; frameIndex++) {
        rate.recordFrame(frameBytes);
      }
      retransmissionTotal += retransmissionCount;
      rate.addSample(retransmissionTotal);
    }
  }
}
