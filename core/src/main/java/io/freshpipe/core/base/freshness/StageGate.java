package io.freshpipe.core.base.freshness;

import org.jspecify.annotations.Nullable;

/**
 * Slows a stage's commits during a drill. A slowed commit publishes what the stage had when that
 * commit began.
 */
public final class StageGate<T> {
  private long delayNanos;
  private long expiryNanos;
  private @Nullable T pendingCommit;
  private long pendingSinceNanos;

  public void injectDelay(long newDelayNanos, long newExpiryNanos) {
    delayNanos = newDelayNanos;
    expiryNanos = newExpiryNanos;
  }

  /** Returns what the stage may publish now, given that it has {@code latest}; or null. */
  public @Nullable T delayCommit(T latest, long nowNanos) {
    if (delayNanos == 0 || nowNanos >= expiryNanos) {
      pendingCommit = null;
      return latest;
    }
    T finishedCommit = pendingCommit;
    if (finishedCommit != null && nowNanos - pendingSinceNanos < delayNanos) {
      return null;
    }
    pendingCommit = latest;
    pendingSinceNanos = nowNanos;
    return finishedCommit;
  }

  public void dropPendingCommit() {
    pendingCommit = null;
  }
}
