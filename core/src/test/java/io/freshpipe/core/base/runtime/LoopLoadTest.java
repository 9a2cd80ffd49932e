package io.freshpipe.core.base.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LoopLoadTest {
  private static final long TICK_NANOS = 10_000_000;

  private long nowNanos = 1_000_000_000;
  private long awakeNanos = 5_000_000_000L;
  private final LoopLoad load =
      new LoopLoad(
          new NodeClock() {
            @Override
            public long getMonotonicNanos() {
              return nowNanos;
            }

            @Override
            public long getWallMillis() {
              return 0;
            }

            @Override
            public long getThreadAwakeNanos() {
              return awakeNanos;
            }
          });

  @Test
  void followsTheAwakeShareWithinTwoSeconds() {
    runTicks(1, 0);
    assertThat(load.getLoad()).isZero();

    runTicks(200, 0.9);
    assertThat(load.getLoad()).isCloseTo(0.9, within(0.03));

    runTicks(200, 0.2);
    assertThat(load.getLoad()).isCloseTo(0.2, within(0.03));
  }

  @ParameterizedTest
  @CsvSource({"0.3, 0, 1", "0.7, 0.014, 0.04", "0.6, 0.15, 0.5", "0.6, 0.35, 1"})
  void busyLoopOwesItsDelaysToOthersAsFarAsItWaitsForACpu(
      double runningShare, double waitingShare, double expectedFraction) {
    for (int tick = 1; tick <= 1000; tick++) {
      runTicks(1, runningShare + waitingShare);
      load.updateRunningShare((long) (tick * runningShare * TICK_NANOS), nowNanos);
    }

    assertThat(load.computeForeignDelayNanos(TICK_NANOS) / (double) TICK_NANOS)
        .isCloseTo(expectedFraction, within(0.01));
  }

  private void runTicks(int tickCount, double awakeShare) {
    for (int i = 0; i < tickCount; i++) {
      nowNanos += TICK_NANOS;
      awakeNanos += (long) (awakeShare * TICK_NANOS);
      load.updateLoad(nowNanos);
    }
  }
}
