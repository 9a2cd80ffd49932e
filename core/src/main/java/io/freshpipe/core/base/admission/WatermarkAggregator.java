package io.freshpipe.core.base.admission;

import io.freshpipe.core.base.freshness.FreshnessBudget;

/**
 * Finds the worst index watermark age and backlog among a node's replicas.
 *
 * <p>A replica whose <em>log</em> is already past the budget waits for a quorum, which less replay
 * on this node cannot supply. It is left out while such replicas are a minority, so that one
 * stalled partition does not stop every replay. Its own reads are still refused.
 */
public final class WatermarkAggregator {
  private int replicaCount;
  private int stalledCount;
  private long worstAgeNanos;
  private long worstBacklogNanos;

  /** Adds a replica. An age is {@link Long#MAX_VALUE} if the stage has no watermark. */
  public void addReplica(long logAgeNanos, long indexAgeNanos, long backlogNanos) {
    replicaCount++;
    if (logAgeNanos > FreshnessBudget.NANOS) {
      stalledCount++;
    } else {
      worstAgeNanos = Math.max(worstAgeNanos, indexAgeNanos);
      worstBacklogNanos = Math.max(worstBacklogNanos, backlogNanos);
    }
  }

  /** Adds replicas that were fresh and had no work at their last tick. */
  public void addQuiescentReplicas(int count) {
    replicaCount += count;
  }

  public long getWorstBacklogNanos() {
    return worstBacklogNanos;
  }

  public long getWorstAgeNanos() {
    return stalledCount > 0 && 2 * stalledCount >= replicaCount ? Long.MAX_VALUE : worstAgeNanos;
  }
}
