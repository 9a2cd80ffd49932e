package io.freshpipe.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecoveryMonitorTest {
  private static final long MILLISECOND = 1_000_000;

  @Test
  void onlySustainedWorkCountsAsRecovery() {
    RecoveryMonitor monitor = new RecoveryMonitor();
    assertThat(monitor.checkRecovering(20 * MILLISECOND, 500 * MILLISECOND)).isFalse();
    assertThat(monitor.checkRecovering(320 * MILLISECOND, 1000 * MILLISECOND)).isTrue();
    assertThat(monitor.checkRecovering(320 * MILLISECOND, 1100 * MILLISECOND)).isTrue();
    assertThat(monitor.checkRecovering(340 * MILLISECOND, 1500 * MILLISECOND)).isFalse();
  }
}
