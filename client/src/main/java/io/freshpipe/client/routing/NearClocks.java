package io.freshpipe.client.routing;

import static io.freshpipe.protocol.message.ClockReading.UNKNOWN_MACHINE;

import java.util.ArrayList;
import java.util.List;

/** Finds a second clock for an answer that does not need a round trip to another region. */
final class NearClocks {
  /** The second gives the third clock, or replaces the first. */
  private static final int MAX_NEIGHBOR_COUNT = 2;

  private NearClocks() {}

  /**
   * Returns the nodes to ask beside {@code node}: those of {@code replicaIds} that are as near,
   * else other machines of its zone, and else the nearest of {@code replicaIds}.
   */
  static List<Integer> selectNodes(
      CoreContext context, RemoteClock node, List<Integer> replicaIds, long now) {
    ZoneDistances distances = context.remoteClocks().getDistances();
    if (distances.getMaxDistanceNanos() == 0) {
      return replicaIds;
    }
    long nearestNanos = Long.MAX_VALUE;
    for (int peerId : replicaIds) {
      if (isUsable(context, peerId, node, now)) {
        nearestNanos = Math.min(nearestNanos, distances.getDistanceNanos(peerId));
      }
    }
    long nodeNanos = distances.getDistanceNanos(node.nodeId);
    List<Integer> nodeIds =
        nearestNanos > nodeNanos ? listNeighbors(context, node, now) : List.of();
    long maxNanos = Math.max(nearestNanos, nodeNanos);
    return nodeIds.isEmpty()
        ? replicaIds.stream().filter(id -> distances.getDistanceNanos(id) <= maxNanos).toList()
        : nodeIds;
  }

  /** Each node has its own successors in the zone, which spreads the requests. */
  private static List<Integer> listNeighbors(CoreContext context, RemoteClock node, long now) {
    RemoteClocks clocks = context.remoteClocks();
    List<Integer> zoneIds = clocks.getDistances().listZoneNodes(node.nodeId);
    int nodeIndex = zoneIds.indexOf(node.nodeId);
    List<Integer> neighborIds = new ArrayList<>(MAX_NEIGHBOR_COUNT);
    for (int i = 1; i < zoneIds.size() && neighborIds.size() < MAX_NEIGHBOR_COUNT; i++) {
      int neighborId = zoneIds.get((nodeIndex + i) % zoneIds.size());
      if (isUsable(context, neighborId, node, now)) {
        neighborIds.add(neighborId);
        clocks.keepContact(clocks.getClock(neighborId), now);
        clocks.keepContact(node, now);
      }
    }
    return neighborIds;
  }

  /** A node's machine is unknown until its first reading, and always for some index nodes. */
  private static boolean isUsable(CoreContext context, int peerId, RemoteClock node, long now) {
    RemoteClock peer = context.remoteClocks().getClock(peerId);
    return peerId != node.nodeId
        && (peer.getMachineId() == UNKNOWN_MACHINE
            ? peer.history.getLastEchoNanos() == 0
            : peer.getMachineId() != node.getMachineId())
        && context.pool().getEndpoint(peerId).isResponsive(now);
  }
}
