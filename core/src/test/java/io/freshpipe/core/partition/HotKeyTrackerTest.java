package io.freshpipe.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class HotKeyTrackerTest {
  @Test
  void estimatesPeriodicHotKeyAndForgetsIt() {
    HotKeyTracker tracker = new HotKeyTracker();
    for (int index = 0; index < 80_000; index++) {
      boolean isHot = index % 8 == 3;
      byte[] key = (isHot ? "hot" : "key-" + index).getBytes(StandardCharsets.UTF_8);
      tracker.addRecord(isHot ? 70 : index % 50, key, 0, key.length, index / 8);
    }

    HotKeyTracker.Estimate estimate = tracker.findEstimate(HotKeyTracker.WINDOW_MILLIS);
    assertThat(estimate.partition()).isEqualTo(70);
    assertThat(estimate.share()).isBetween(0.11, 0.14);
    assertThat(estimate.recordsPerSecond()).isBetween(900.0, 1100.0);
    assertThat(tracker.findEstimate(2 * HotKeyTracker.WINDOW_MILLIS)).isNull();
  }
}
