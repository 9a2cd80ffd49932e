package io.freshpipe.core.control;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Which node relays another's periodic exchange with the metadata leader. In a large cluster, each
 * 32 consecutive nodes share a relay, so the leader has a connection to each relay only.
 */
final class RelayRoutes {
  static final int MIN_NODE_COUNT = 65;

  private static final int GROUP_SIZE = 32;
  private static final long BYPASS_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final int nodeId;
  // By node id. A node without an entry has no relay.
  private final Map<Integer, Integer> assignedRelayIds = new HashMap<>();
  // By node id: the node from which its last report arrived, which may be itself.
  private final Map<Integer, Integer> returnHopIds = new HashMap<>();
  private long bypassDeadlineNanos = Long.MIN_VALUE;

  RelayRoutes(int nodeId) {
    this.nodeId = nodeId;
  }

  /** Makes the first node of each group that is {@code UP} its relay. */
  void assignRelays(List<NodeEntry> nodes) {
    assignedRelayIds.clear();
    if (nodes.size() < MIN_NODE_COUNT) {
      return;
    }
    for (int start = 0; start < nodes.size(); start += GROUP_SIZE) {
      List<NodeEntry> group = nodes.subList(start, Math.min(nodes.size(), start + GROUP_SIZE));
      group.stream()
          .filter(node -> node.state() == NodeState.UP)
          .findFirst()
          .ifPresent(relay -> group.forEach(node -> assignedRelayIds.put(node.id(), relay.id())));
    }
  }

  /** Sends directly for a while, so that a failed relay does not make this node seem down. */
  void bypassRelay(long nowNanos) {
    bypassDeadlineNanos = nowNanos + BYPASS_NANOS;
  }

  void recordReturnHop(int originId, int hopId) {
    returnHopIds.put(originId, hopId);
  }

  /** Returns the first hop of this node's message to the leader {@code recipientId}. */
  int findUpstreamHop(int recipientId, long nowNanos) {
    int relayId = assignedRelayIds.getOrDefault(nodeId, nodeId);
    return relayId == nodeId || nowNanos < bypassDeadlineNanos ? recipientId : relayId;
  }

  /** Returns the first hop of the leader's message to {@code recipientId}. */
  int findDownstreamHop(int recipientId) {
    int hopId =
        returnHopIds.getOrDefault(
            recipientId, assignedRelayIds.getOrDefault(recipientId, recipientId));
    return hopId == nodeId ? recipientId : hopId;
  }
}
