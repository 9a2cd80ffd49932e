package io.freshpipe.core.consensus.raft;

import io.freshpipe.core.base.admission.PermitBucket;
import java.util.concurrent.TimeUnit;

/**
 * Limits the rate at which all of a node's groups send committed entries to lagging followers.
 * Unpaced, a returning node's backlog delays the reads of both of its peers at once
 * (journal/one-node-failure.md).
 */
public final class CatchUpBudget {
  /** The most that one group sends for one permit. */
  static final long APPEND_BYTES = 64 << 10;

  static final double BYTES_PER_SECOND = 12 << 20;
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final PermitBucket bucket = new PermitBucket(BURST_NANOS);

  public CatchUpBudget(long nowNanos) {
    bucket.setRate(BYTES_PER_SECOND, nowNanos);
  }

  /** Keeps the permits from one flush to the next, so that pacing does not lower the rate. */
  public void setFlushInterval(long intervalNanos) {
    bucket.setBurstNanos(Math.max(BURST_NANOS, intervalNanos));
  }

  long computeAllowedBytes(long nowNanos) {
    return bucket.computeWaitNanos(nowNanos) == 0 ? APPEND_BYTES : 0;
  }

  void chargeBytes(long byteCount) {
    bucket.charge((double) byteCount);
  }
}
