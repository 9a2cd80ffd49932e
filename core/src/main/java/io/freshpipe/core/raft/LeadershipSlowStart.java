package io.freshpipe.core.raft;

import java.util.concurrent.TimeUnit;

/**
 * Returns a busy shard's leaderships to one peer in steps that double. A restarted peer has never
 * run a leader's code, and a recovered one may be slow again. See journal/leadership-under-load.md.
 */
final class LeadershipSlowStart {
  /** Uncompiled code is about five times slower, so it carries a lower load at once. */
  private static final int MIN_LOAD_PERCENT = 20;

  private static final long STEP_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** After this time without a return, the steps start again. */
  private static final long RESET_NANOS = 3 * STEP_NANOS;

  private long firstReturnNanos;
  private long lastReturnNanos;
  private int returnCount;

  boolean allowsReturn(int loadPercent, long nowNanos) {
    return loadPercent < MIN_LOAD_PERCENT
        || hasEnded(nowNanos)
        || returnCount < Math.scalb(1.0, (int) ((nowNanos - firstReturnNanos) / STEP_NANOS));
  }

  void recordReturn(long nowNanos) {
    if (hasEnded(nowNanos)) {
      returnCount = 0;
      firstReturnNanos = nowNanos;
    }
    returnCount++;
    lastReturnNanos = nowNanos;
  }

  private boolean hasEnded(long nowNanos) {
    return returnCount == 0 || nowNanos - lastReturnNanos > RESET_NANOS;
  }
}
