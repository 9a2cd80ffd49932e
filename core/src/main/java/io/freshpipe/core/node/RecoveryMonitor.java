package io.freshpipe.core.node;

import java.util.concurrent.TimeUnit;

/** Tells a rebuild of replicas from the short tasks, such as a status, that share its workers. */
final class RecoveryMonitor {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final double MIN_CPU_SHARE = 0.2;

  private long windowStartNanos;
  private long windowStartUsedNanos;
  private boolean isRecovering;

  /** Evaluates the last window, given the recovery workers' total CPU time {@code usedNanos}. */
  boolean checkRecovering(long usedNanos, long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      isRecovering = usedNanos - windowStartUsedNanos > MIN_CPU_SHARE * elapsedNanos;
      windowStartNanos = nowNanos;
      windowStartUsedNanos = usedNanos;
    }
    return isRecovering;
  }
}
