package io.freshpipe.core.base.freshness;

import io.freshpipe.protocol.ClockSum;

/**
 * A stage's progress in one partition. Every event that the log accepted before {@code proofNanos},
 * and that ever commits, is at or below {@code offset}.
 *
 * @param logAppendTime the log append time of the record at {@code offset}
 * @param proofNanos a reading of this node's monotonic clock, or {@link #NO_PROOF}
 */
public record Watermark(long offset, long logAppendTime, long proofNanos) {
  public static final long NO_PROOF = 0;
  public static final Watermark INITIAL = new Watermark(0, 0, NO_PROOF);

  public boolean hasProof() {
    return proofNanos != NO_PROOF;
  }

  /** Returns the staleness bound at {@code nowNanos}, with the drift allowance, rounded up. */
  public long computeBoundNanos(long nowNanos) {
    if (!hasProof()) {
      return Long.MAX_VALUE;
    }
    return ClockSum.addDriftAllowance(nowNanos - proofNanos);
  }

  /** Returns the bound in milliseconds, rounded up; or -1 without a proof. */
  public long computeAgeMillis(long nowNanos) {
    return hasProof() ? Math.ceilDiv(computeBoundNanos(nowNanos), 1_000_000) : -1;
  }
}
