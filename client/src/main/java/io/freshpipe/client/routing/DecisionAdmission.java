package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.SECOND;

import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;

/**
 * Limits the records of decisions that wait for an overloaded leader, so that those within the
 * limit stay in time. A node that sheds a position has already spent most of a decision's cost, so
 * only the client can make the excess cheap. See journal/client-overload.md.
 *
 * <p>A node has no limit until it sheds a position. The limit then falls with each shed position
 * and rises with each served one, and it ends a second after the last shed one, unless it still
 * sheds decisions.
 */
final class DecisionAdmission {
  private static final long LIMIT_LIFETIME_NANOS = SECOND;

  /** Below this load, a node's shed positions were those of a stall. */
  private static final int MIN_LIMITED_LOAD_PERCENT = 70;

  /** Nodes that share CPUs can be overloaded at a low load, which only their queues show. */
  private static final int LONG_QUEUE_COUNT = 16;

  private static final double DECREASE = 0.7;
  private static final double MAX_DECREASE_SHARE = 0.15;

  /**
   * One stall sheds many positions at once, so a round trip lowers a limit to this share at most.
   */
  private static final double MIN_SHARE_PER_ROUND_TRIP = 0.7;

  private static final double SATURATED_INCREASE = 0.03;
  private static final double INCREASE = 0.15;

  /** The target for a decision with {@code write}. Transit can exceed it with no overload. */
  private static final long MAX_ROUND_TRIP_NANOS = 100 * Scheduler.MILLISECOND;

  /** A short stall must not make a client with few decisions shed those that overlap by chance. */
  private static final double MIN_INITIAL_LIMIT = 6;

  /** Some decisions always reach a node, since only their answers can raise its limit. */
  private static final double MIN_LIMIT = 0.1;

  private final NodeTable<NodeLimit> limitsByNode = new NodeTable<>(nodeId -> new NodeLimit());

  private static final class NodeLimit {
    int pendingCount;
    double limit;
    long roundStartedAt;
    double roundMinLimit;

    long endsAt;
    long shedAt;
    long refusedAt;

    void decrease(long sentAt, long now) {
      if (sentAt >= roundStartedAt) {
        roundStartedAt = now;
        roundMinLimit = Math.max(MIN_LIMIT, limit * MIN_SHARE_PER_ROUND_TRIP);
      }
      limit =
          Math.max(
              Math.min(limit, roundMinLimit),
              limit - Math.min(DECREASE, limit * MAX_DECREASE_SHARE));
    }
  }

  /** Returns whether this client alone has enough records at a node to delay them. */
  boolean hasLongQueue(int nodeId) {
    return getLimit(nodeId).pendingCount >= LONG_QUEUE_COUNT;
  }

  boolean isLimited(int nodeId, long now) {
    return now < getLimit(nodeId).endsAt;
  }

  /**
   * Returns a leader that cannot take a decision, or {@link NodeAddress#NO_NODE}. The fraction of a
   * limit admits the lowest ranks, so a client with few decisions for each node sheds some too.
   */
  int findOverloadedNode(int[] leaderIds, int rank, long now) {
    for (int nodeId : leaderIds) {
      NodeLimit node = getLimit(nodeId);
      if (now < node.endsAt
          && node.pendingCount + (double) rank / Request.Read.RANK_COUNT >= node.limit) {
        node.refusedAt = now;
        return nodeId;
      }
    }
    return NodeAddress.NO_NODE;
  }

  /** Adds {@code count}, which is 1 or -1, to the pending records of each leader. */
  void addPendingRecords(int[] leaderIds, int count) {
    for (int nodeId : leaderIds) {
      getLimit(nodeId).pendingCount += count;
    }
  }

  void recordServedPosition(int nodeId, Endpoint endpoint, long sentAt, long now) {
    NodeLimit node = getLimit(nodeId);
    if (now >= node.endsAt) {
      return;
    }
    if (node.limit < LONG_QUEUE_COUNT
        && endpoint.getLoadPercent(now) < MIN_LIMITED_LOAD_PERCENT
        && now - node.shedAt > LIMIT_LIFETIME_NANOS / 4) {
      node.endsAt = now;
      return;
    }
    boolean isSaturated = endpoint.isSaturated(now);
    boolean isLate = now - sentAt > MAX_ROUND_TRIP_NANOS;
    if (isLate && (isSaturated || node.limit > LONG_QUEUE_COUNT)) {
      node.decrease(sentAt, now);
    } else if (node.limit < 2 * node.pendingCount + 2) {
      node.limit += (isSaturated ? SATURATED_INCREASE : INCREASE) * Math.min(1, node.limit);
    }
    // A limit that works causes no shed position. A distant node is late with no overload.
    if (isSaturated || !isLate) {
      long extensionNanos = isSaturated ? LIMIT_LIFETIME_NANOS : LIMIT_LIFETIME_NANOS / 4;
      node.endsAt = Math.max(node.endsAt, node.refusedAt + extensionNanos);
    }
  }

  /** A timeout has many causes, so it only lowers a limit that a shed position has started. */
  void recordTimeout(int[] leaderIds, long sentAt, long now) {
    for (int nodeId : leaderIds) {
      getLimit(nodeId).decrease(sentAt, now);
    }
  }

  void recordShedPosition(int nodeId, boolean isSaturated, long sentAt, long now) {
    NodeLimit node = getLimit(nodeId);
    if (now >= node.endsAt) {
      node.limit = Math.max(isSaturated ? 1 : MIN_INITIAL_LIMIT, node.pendingCount / 2.0);
      node.roundStartedAt = now;
      node.roundMinLimit = node.limit;
    } else {
      if (isSaturated) {
        node.limit = Math.min(node.limit, Math.max(1, node.pendingCount));
      }
      node.decrease(sentAt, now);
    }
    node.shedAt = now;
    node.endsAt = now + LIMIT_LIFETIME_NANOS;
  }

  private NodeLimit getLimit(int nodeId) {
    return limitsByNode.get(nodeId);
  }
}
