package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static io.freshpipe.client.routing.Scheduler.SECOND;

import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.RoutingTable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The distance of each zone: its shortest recent round trip, less that of the nearest zone. It is 0
 * within a region. Distances affect only which nodes are asked. See journal/regions.md.
 */
final class ZoneDistances {
  /** The zones of one region are nearer than this. */
  private static final long MIN_DISTANCE_NANOS = 4 * MILLISECOND;

  /** A longer round trip is a fault on any route. */
  private static final long MAX_DISTANCE_NANOS = 350 * MILLISECOND;

  private static final long WINDOW_NANOS = 10 * SECOND;
  private static final long PROBE_INTERVAL_NANOS = SECOND;

  private final RoutingCache routing;
  private final Map<String, Zone> zonesByName = new LinkedHashMap<>();
  private NodeTable<Zone> zonesByNode = new NodeTable<>(nodeId -> new Zone());
  private @Nullable RoutingTable table;
  private long maxDistanceNanos;

  private static final class Zone {
    List<Integer> nodeIds = new ArrayList<>();
    final RecentMinimum roundTrips = new RecentMinimum(WINDOW_NANOS);
    long sampledAt = Scheduler.DISTANT_PAST;
    long distanceNanos;

    long getMinNanos() {
      return roundTrips.getValue();
    }
  }

  ZoneDistances(RoutingCache routing) {
    this.routing = routing;
  }

  boolean hasSeveralZones() {
    return zonesByName.size() > 1;
  }

  /** Returns 0 for a zone that has not answered yet. */
  long getDistanceNanos(int nodeId) {
    return maxDistanceNanos == 0 ? 0 : zonesByNode.get(nodeId).distanceNanos;
  }

  long getMaxDistanceNanos() {
    return maxDistanceNanos;
  }

  /** Returns the nodes of a node's zone, itself included. */
  List<Integer> listZoneNodes(int nodeId) {
    return zonesByNode.get(nodeId).nodeIds;
  }

  void recordRoundTrip(int nodeId, long nanos, long now) {
    updateZones();
    if (!hasSeveralZones()) {
      return;
    }
    Zone zone = zonesByNode.get(nodeId);
    long oldMinNanos = zone.getMinNanos();
    zone.roundTrips.addSample(nanos, now);
    zone.sampledAt = now;
    if (zone.getMinNanos() != oldMinNanos) {
      computeDistances();
    }
  }

  /** Passes one node of each zone without a recent round trip to {@code prober}. */
  void probeZones(IntPredicate isResponsive, IntConsumer prober, long now) {
    for (Zone zone : zonesByName.values()) {
      if (now - zone.sampledAt >= PROBE_INTERVAL_NANOS) {
        zone.nodeIds.stream()
            .mapToInt(Integer::intValue)
            .filter(isResponsive)
            .findFirst()
            .ifPresent(prober);
      }
    }
  }

  private void computeDistances() {
    long nearestNanos = zonesByName.values().stream().mapToLong(Zone::getMinNanos).min().orElse(0);
    maxDistanceNanos = 0;
    for (Zone zone : zonesByName.values()) {
      long nanos = zone.getMinNanos() == Long.MAX_VALUE ? 0 : zone.getMinNanos() - nearestNanos;
      zone.distanceNanos = nanos < MIN_DISTANCE_NANOS ? 0 : Math.min(nanos, MAX_DISTANCE_NANOS);
      maxDistanceNanos = Math.max(maxDistanceNanos, zone.distanceNanos);
    }
  }

  @SuppressWarnings("ReferenceEquality") // It only avoids a repeated computation.
  private void updateZones() {
    RoutingTable newTable = routing.findTable();
    if (newTable == null || newTable == table) {
      return;
    }
    table = newTable;
    zonesByName.values().forEach(zone -> zone.nodeIds = new ArrayList<>());
    for (NodeAddress node : newTable.nodes()) {
      zonesByName
          .computeIfAbsent(getZoneName(node.id()), name -> new Zone())
          .nodeIds
          .add(node.id());
    }
    zonesByName.values().removeIf(zone -> zone.nodeIds.isEmpty());
    zonesByNode =
        new NodeTable<>(nodeId -> zonesByName.getOrDefault(getZoneName(nodeId), new Zone()));
    computeDistances();
  }

  private String getZoneName(int nodeId) {
    return Objects.requireNonNullElse(routing.findZone(nodeId), "");
  }
}
