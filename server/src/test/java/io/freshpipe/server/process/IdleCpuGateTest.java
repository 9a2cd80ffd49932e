package io.freshpipe.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.runtime.NodeClock;
import org.junit.jupiter.api.Test;

class IdleCpuGateTest implements NodeClock {
  private static final long MILLISECOND = 1_000_000;

  private long nowNanos;
  private long busyUntilNanos;
  private long runQueueNanos;
  private int yieldCount;
  private final IdleCpuGate gate =
      new IdleCpuGate(this, this::yieldProcessor, nanos -> nowNanos += nanos);

  @Test
  void costsNothingAfterPromptSlice() {
    for (int slice = 0; slice < 100; slice++) {
      runQueueNanos += MILLISECOND;
      assertThat(gate.checkIdleCpu()).isTrue();
    }

    assertThat(nowNanos).isZero();
  }

  @Test
  void holdsDelayedWorkerUntilTheCpuIsIdleAgain() {
    busyUntilNanos = 10_000 * MILLISECOND;

    runQueueNanos += 100 * MILLISECOND;
    while (!gate.checkIdleCpu()) {
      assertThat(nowNanos).isLessThan(2 * busyUntilNanos);
    }

    assertThat(nowNanos).isBetween(busyUntilNanos, busyUntilNanos + 1000 * MILLISECOND);
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }

  @Override
  public long getThreadRunQueueNanos() {
    return runQueueNanos;
  }

  /** A busy CPU lets the worker run for 4 ms at a time. */
  private void yieldProcessor() {
    boolean isDescheduled = nowNanos < busyUntilNanos && ++yieldCount % 4 == 0;
    nowNanos += isDescheduled ? 300 * MILLISECOND : MILLISECOND;
  }
}
