package io.freshpipe.core.consensus.raft;

import java.util.concurrent.TimeUnit;

/**
 * Returns a busy shard's leaderships to one peer in steps that double. A restarted peer has never
 * run a leader's code, and one that was slow may be so again. For one that was only absent, short
 * steps spread the transfers, and soon relieve this shard. See journal/leadership-under-load.md.
 */
final class LeadershipSlowStart {
  /** Uncompiled code is about five times slower, so it carries a lower load at once. */
  private static final int MIN_LOAD_PERCENT = 20;

  private static final long STEP_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long SHORT_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A peer that takes longer to be fit after an absence has another problem. */
  private static final long SHORT_STEPS_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** After this time without a return, the steps start again. */
  private static final long RESET_NANOS = 3 * STEP_NANOS;

  private long firstReturnNanos;
  private long lastReturnNanos;
  private int returnCount;
  private long shortStepsEndNanos = Long.MIN_VALUE;

  /** Records the peer's first heartbeat after a silence that could cost it its leaderships. */
  void recordAbsence(boolean isSameProcess, long nowNanos) {
    shortStepsEndNanos = isSameProcess ? nowNanos + SHORT_STEPS_NANOS : Long.MIN_VALUE;
  }

  boolean allowsReturn(int loadPercent, long nowNanos) {
    long stepNanos = nowNanos < shortStepsEndNanos ? SHORT_STEP_NANOS : STEP_NANOS;
    return loadPercent < MIN_LOAD_PERCENT
        || hasEnded(nowNanos)
        || returnCount < Math.scalb(1.0, (int) ((nowNanos - firstReturnNanos) / stepNanos));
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
