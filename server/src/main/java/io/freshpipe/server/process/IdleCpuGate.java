package io.freshpipe.server.process;

import io.freshpipe.core.runtime.NodeClock;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Keeps a {@link ThreadPriority#IDLE} worker from starting slices while its CPUs have no idle time.
 * There it can stay descheduled for a second, and inside a slice that holds up every safepoint.
 *
 * <p>A worker that was delayed has to run for longer than a scheduler's time slice without another
 * delay. It spends that time in yields, which no safepoint waits for.
 */
final class IdleCpuGate {
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long PROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(12);
  private static final long MAX_PROBE_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final NodeClock clock;
  private final Runnable yieldAction;
  private final LongConsumer parkAction;
  private long runQueueNanos;
  private long backoffNanos;

  IdleCpuGate(NodeClock clock, Runnable yieldAction, LongConsumer parkAction) {
    this.clock = clock;
    this.yieldAction = yieldAction;
    this.parkAction = parkAction;
  }

  /** Returns true if the worker may start its next slice, or else false after a backoff. */
  boolean checkIdleCpu() {
    long totalNanos = clock.getThreadRunQueueNanos();
    if (backoffNanos > 0 || totalNanos - runQueueNanos > MAX_DELAY_NANOS) {
      backoffNanos =
          probeCpu() ? 0 : Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
      totalNanos = clock.getThreadRunQueueNanos();
    }
    runQueueNanos = totalNanos;
    if (backoffNanos > 0) {
      parkAction.accept(backoffNanos);
    }
    return backoffNanos == 0;
  }

  private boolean probeCpu() {
    long startNanos = clock.getMonotonicNanos();
    long nowNanos = startNanos;
    while (nowNanos - startNanos < PROBE_NANOS) {
      long previousNanos = nowNanos;
      yieldAction.run();
      nowNanos = clock.getMonotonicNanos();
      if (nowNanos - previousNanos > MAX_PROBE_GAP_NANOS) {
        return false;
      }
    }
    return true;
  }
}
