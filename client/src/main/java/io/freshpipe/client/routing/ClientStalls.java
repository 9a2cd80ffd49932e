package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;

import java.util.List;

/**
 * Detects a stall of the client's own machine or network, which makes all pending reads overdue at
 * once. Their hedges could not win, and would use up the {@link AttemptBudget}.
 */
final class ClientStalls {
  /** Faults of this many nodes at once are rarer than one of the client. */
  private static final int MIN_SILENT_NODE_COUNT = 3;

  private static final long MIN_STALL_NANOS = 8 * MILLISECOND;

  /** The time in which the answers that a stall has held back arrive. */
  private static final long DRAIN_NANOS = 5 * MILLISECOND;

  /** A longer silence may be a fault of just the nodes that were asked. */
  private static final long MAX_STALL_NANOS = 100 * MILLISECOND;

  // The nodes that were asked since the last response of any node.
  private final NodeIdSet silentNodes = new NodeIdSet();
  private long silentSince;
  private long drainedAt = Scheduler.DISTANT_PAST;

  /** Records a request that a healthy node answers at once. */
  void recordRequest(int nodeId, long now) {
    if (silentNodes.size() < MIN_SILENT_NODE_COUNT) {
      silentNodes.add(nodeId);
      silentSince = now;
    }
  }

  void recordResponse(long now) {
    if (isStalled(now)) {
      drainedAt = now + DRAIN_NANOS;
    }
    silentNodes.clear();
  }

  /** Records that the client's thread has run a timer {@code lateNanos} after it was due. */
  void recordLateness(long lateNanos, long now) {
    if (lateNanos > MIN_STALL_NANOS && now - lateNanos > drainedAt) {
      drainedAt = now + DRAIN_NANOS;
    }
  }

  /** Returns the earliest time for a hedge, which is not after {@code now} if there is no stall. */
  long findHedgeTime(List<Integer> replicaIds, long now) {
    // If only the read's replicas are silent, the first to resume should have its request.
    boolean isCommonCause =
        isStalled(now)
            && replicaIds.stream().filter(silentNodes::contains).count() < silentNodes.size();
    return isCommonCause ? now + DRAIN_NANOS : drainedAt;
  }

  private boolean isStalled(long now) {
    return silentNodes.size() == MIN_SILENT_NODE_COUNT
        && now - silentSince > MIN_STALL_NANOS
        && now - silentSince < MAX_STALL_NANOS;
  }
}
