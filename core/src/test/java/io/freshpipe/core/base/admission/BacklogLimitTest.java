package io.freshpipe.core.base.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogLimitTest {
  private static final long TICK_NANOS = 10_000_000;

  private final BacklogLimit limit = new BacklogLimit();
  private long nowNanos;

  @Test
  void backlogCatchesUpUnderADelayThatItDoesNotCause() {
    for (int tick = 0; tick < 10_000; tick++) {
      limit.countCurrentRecords(1000);
      limit.updateRate(0, 0, nowNanos += TICK_NANOS);
    }
    // The producers stop for a minute, and then send only their backlog.
    for (int tick = 0; tick < 6000; tick++) {
      limit.updateRate(0, 0, nowNanos += TICK_NANOS);
    }

    long takenCount = 0;
    for (int tick = 0; tick < 100; tick++) {
      limit.updateRate(tick % 2 * 50_000_000L, 0, nowNanos += TICK_NANOS);
      int allowedCount = limit.computeAllowedCount(nowNanos);
      limit.chargeRecords(allowedCount, nowNanos);
      takenCount += allowedCount;
    }

    assertThat(takenCount).isBetween(110_000L, 130_000L);
  }
}
