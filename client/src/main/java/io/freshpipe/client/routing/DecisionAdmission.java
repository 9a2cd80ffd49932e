package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.SECOND;

import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits the records of decisions that wait for an overloaded leader, so that those within the
 * limit stay in time. A node that sheds a position has already spent most of a decision's cost, so
 * only the client can make the excess cheap. See journal/client-overload.md.
 *
 * <p>A node has no limit until it sheds a position. The limit then falls with each shed position
 * and rises with each served one, and it ends a second after the last shed one, unless the node is
 * still saturated.
 */
final class DecisionAdmission {
  private static final long LIMIT_LIFETIME_NANOS = SECOND;
  private static final double DECREASE = 0.7;
  private static final double MAX_DECREASE_SHARE = 0.15;

  /** With the decrease, it makes a node shed about 4% of the positions that it gets. */
  private static final double INCREASE = 0.02;

  /** The increase grows by its initial value after this many served positions in a row. */
  private static final double ACCELERATION_COUNT = 48;

  /** Some decisions always reach a node, since only their answers can raise its limit. */
  private static final double MIN_LIMIT = 0.1;

  private final Map<Integer, NodeLimit> limitsByNode = new HashMap<>();

  private static final class NodeLimit {
    int pendingCount;
    double limit;
    int servedCount;
    long startedAt;
    long endsAt;
    long refusedAt;

    void decrease() {
      limit = Math.max(MIN_LIMIT, limit - Math.min(DECREASE, limit * MAX_DECREASE_SHARE));
    }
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

  void recordServedPosition(int nodeId, boolean isSaturated, long now) {
    NodeLimit node = getLimit(nodeId);
    if (now < node.endsAt) {
      double increase = Math.min(1, INCREASE * (1 + node.servedCount++ / ACCELERATION_COUNT));
      node.limit += increase * Math.min(1, node.limit);
      // A client with few decisions sees few shed positions.
      if (isSaturated) {
        node.endsAt = Math.max(node.endsAt, node.refusedAt + LIMIT_LIFETIME_NANOS);
      }
    }
  }

  /** A timeout has many causes, so it only lowers a limit that a shed position has started. */
  void recordTimeout(int[] leaderIds) {
    for (int nodeId : leaderIds) {
      getLimit(nodeId).decrease();
    }
  }

  void recordShedPosition(int nodeId, long sentAt, long now) {
    NodeLimit node = getLimit(nodeId);
    if (now >= node.endsAt) {
      node.limit = Math.max(1, node.pendingCount / 2.0);
      node.startedAt = now;
    } else if (sentAt >= node.startedAt) {
      // Earlier requests, such as all those that waited during a pause, had no limit.
      node.decrease();
    }
    node.servedCount = 0;
    node.endsAt = now + LIMIT_LIFETIME_NANOS;
  }

  private NodeLimit getLimit(int nodeId) {
    return limitsByNode.computeIfAbsent(nodeId, id -> new NodeLimit());
  }
}
