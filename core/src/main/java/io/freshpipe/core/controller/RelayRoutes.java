package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Which node relays another's periodic exchange with the metadata leader. In a large cluster, each
 * 32 consecutive nodes of a zone share a relay, so the leader has a connection to each relay only.
 */
final class RelayRoutes {
  private static final int MIN_NODE_COUNT = 65;
  private static final int GROUP_SIZE = 32;

  private static final long FALLBACK_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final int nodeId;
  // By node id. A node without an entry has no relay.
  private final Map<Integer, Integer> assignedRelayIds = new HashMap<>();
  // By node id: the node from which its last report arrived, which may be itself.
  private final Map<Integer, Integer> returnHopIds = new HashMap<>();
  private final List<Integer> otherRelayIds = new ArrayList<>();
  private int fallbackCount;
  private long fallbackDeadlineNanos = Long.MIN_VALUE;

  RelayRoutes(int nodeId) {
    this.nodeId = nodeId;
  }

  /** Makes the first node of each group that is {@code UP} its relay. */
  void assignRelays(List<NodeEntry> nodes) {
    assignedRelayIds.clear();
    otherRelayIds.clear();
    if (nodes.size() < MIN_NODE_COUNT) {
      return;
    }
    nodes.stream().collect(Collectors.groupingBy(node -> node.info().zone())).values().stream()
        .flatMap(zoneNodes -> zoneNodes.stream().gather(Gatherers.windowFixed(GROUP_SIZE)))
        .forEach(this::assignGroupRelay);
  }

  private void assignGroupRelay(List<NodeEntry> group) {
    List<Integer> relayIds =
        group.stream().filter(node -> node.state() == NodeState.UP).map(NodeEntry::id).toList();
    if (!relayIds.isEmpty()) {
      group.forEach(node -> assignedRelayIds.put(node.id(), relayIds.getFirst()));
      if (group.stream().anyMatch(node -> node.id() == nodeId)) {
        // Consecutive ids often share a machine or a rack.
        otherRelayIds.add(relayIds.get(relayIds.size() / 2));
        otherRelayIds.add(relayIds.getLast());
      }
    }
  }

  boolean hasRelay() {
    return assignedRelayIds.containsKey(nodeId);
  }

  /**
   * Uses another node of the group for a while, so that a failed one does not make this node seem
   * down. The cause may also be an election, and a connection from every node would stall the new
   * leader.
   */
  void switchRelay(long nowNanos) {
    fallbackCount++;
    fallbackDeadlineNanos = nowNanos + FALLBACK_NANOS;
  }

  void recordReturnHop(int originId, int hopId) {
    returnHopIds.put(originId, hopId);
  }

  /** Returns the first hop of this node's message to the leader {@code recipientId}. */
  int findUpstreamHop(int recipientId, long nowNanos) {
    int relayId =
        nowNanos < fallbackDeadlineNanos && !otherRelayIds.isEmpty()
            ? otherRelayIds.get((nodeId + fallbackCount) % otherRelayIds.size())
            : assignedRelayIds.getOrDefault(nodeId, nodeId);
    return relayId == nodeId ? recipientId : relayId;
  }

  /** Returns the first hop of the leader's message to {@code recipientId}. */
  int findDownstreamHop(int recipientId) {
    int hopId =
        returnHopIds.getOrDefault(
            recipientId, assignedRelayIds.getOrDefault(recipientId, recipientId));
    return hopId == nodeId ? recipientId : hopId;
  }
}
