package io.freshpipe.core.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundTripMonitorTest {
  private static final long MILLISECOND = 1_000_000;

  private final RoundTripMonitor monitor = new RoundTripMonitor();
  private long nowNanos = 1000 * MILLISECOND;

  @Test
  void slowLinkCountsAtOnce() {
    addSamples(6, 0);

    assertThat(monitor.isOverloaded()).isFalse();
    assertThat(RoundTripMonitor.exceedsLatencyRatio(monitor.getMinMillis(), 1)).isTrue();
  }

  @Test
  void busyLoopCountsOnlyIfItLasts() {
    addSamples(30, 60 * MILLISECOND);
    assertThat(RoundTripMonitor.exceedsLatencyRatio(monitor.getMinMillis(), 1)).isFalse();
    assertThat(RoundTripMonitor.exceedsLatencyRatio(100, monitor.getMinMillis())).isFalse();

    addSamples(40, 60 * MILLISECOND);
    assertThat(monitor.isOverloaded()).isTrue();
    assertThat(RoundTripMonitor.exceedsLatencyRatio(monitor.getMinMillis(), 1)).isTrue();
  }

  /** Adds consecutive round trips of 100 ms. */
  private void addSamples(int sampleCount, long latenessNanos) {
    for (int i = 0; i < sampleCount; i++) {
      monitor.recordLoopState(latenessNanos, /* isSaturated= */ false);
      monitor.addSample(100 * MILLISECOND, nowNanos + 100 * MILLISECOND);
      nowNanos += 100 * MILLISECOND;
    }
  }
}
