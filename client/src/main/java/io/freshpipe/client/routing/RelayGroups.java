package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;

import io.freshpipe.protocol.message.NodeAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Divides a large cluster into groups of nodes. A client sends a group's writes to one member,
 * which relays them with other clients' writes. See journal/write-relays.md.
 */
final class RelayGroups {
  /** The interval at which a relay passes on writes and responses. */
  static final long RELAY_INTERVAL_NANOS = 20 * MILLISECOND;

  // With a producer for every 5 nodes, fewer nodes get under 1,500 direct frames a second.
  private static final int MIN_NODE_COUNT = 150;

  private static final long FAILURE_RETENTION_NANOS = 30 * Scheduler.SECOND;

  private final CoreContext context;
  private final RandomGenerator random;
  private final Map<Integer, List<NodeAddress>> groupsByNode = new HashMap<>();
  private List<NodeAddress> groupedNodes = List.of();
  // Random, so that clients spread over the members of a group.
  private int memberOffset;
  private final Map<Link, Long> failureTimes = new HashMap<>();

  private record Link(int relayId, int leaderId) {}

  RelayGroups(CoreContext context, RandomGenerator random) {
    this.context = context;
    this.random = random;
  }

  static boolean usesRelays(RoutingCache routing) {
    return routing.getTable().nodes().size() >= MIN_NODE_COUNT;
  }

  /** Records that a responsive relay may be cut off from {@code leaderId}. */
  void recordFailure(int relayId, int leaderId) {
    long now = context.scheduler().getNow();
    failureTimes.values().removeIf(failedAt -> now - failedAt > FAILURE_RETENTION_NANOS);
    failureTimes.put(new Link(relayId, leaderId), now);
  }

  private boolean hasRecentFailure(int relayId, int leaderId, long now) {
    Long failedAt = failureTimes.isEmpty() ? null : failureTimes.get(new Link(relayId, leaderId));
    return failedAt != null && now - failedAt <= FAILURE_RETENTION_NANOS;
  }

  /** Returns a responsive member of the group that reaches {@code leaderId}, or else that node. */
  int selectRelay(int leaderId) {
    updateGroups();
    long now = context.scheduler().getNow();
    List<NodeAddress> group = groupsByNode.getOrDefault(leaderId, List.of());
    for (int i = 0; i < group.size(); i++) {
      int nodeId = group.get((memberOffset + i) % group.size()).id();
      if (context.pool().getEndpoint(nodeId).assessPenalty(now) == 0
          && !hasRecentFailure(nodeId, leaderId, now)) {
        return nodeId;
      }
    }
    return leaderId;
  }

  @SuppressWarnings("ReferenceEquality") // It only avoids a repeated computation.
  private void updateGroups() {
    List<NodeAddress> nodes = context.routing().getTable().nodes();
    if (nodes == groupedNodes) {
      return;
    }
    groupedNodes = nodes;
    memberOffset = random.nextInt(1 << 30);
    groupsByNode.clear();
    // Both hops then take about the same number of frames.
    int groupCount = (int) (2 * Math.sqrt(nodes.size()));
    // A relay in another zone could be in a far region.
    nodes.stream()
        .collect(
            Collectors.groupingBy(node -> String.valueOf(context.routing().findZone(node.id()))))
        .values()
        .forEach(zone -> addGroups(zone, Math.max(1, groupCount * zone.size() / nodes.size())));
  }

  private void addGroups(List<NodeAddress> nodes, int groupCount) {
    for (int i = 0; i < groupCount; i++) {
      List<NodeAddress> group =
          nodes.subList(i * nodes.size() / groupCount, (i + 1) * nodes.size() / groupCount);
      group.forEach(node -> groupsByNode.put(node.id(), group));
    }
  }
}
