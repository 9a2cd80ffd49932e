package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the outages of zones, during which their nodes are not replaced. A zone has an outage
 * while at least two of its hosts, and at least half of them, are {@link NodeState#DOWN}. Every
 * node tracks this, so that it outlasts a change of the metadata leader.
 */
final class ZoneOutageTracker {
  private static final Logger LOG = LoggerFactory.getLogger(ZoneOutageTracker.class);
  private static final int MIN_DOWN_COUNT = 2;

  private final Map<String, Long> endNanosByZone = new HashMap<>();
  private Set<String> downZones = Set.of();

  void applyMetadata(ClusterMetadata metadata, long nowNanos) {
    Set<String> zones = findDownZones(metadata);
    for (String zone : zones) {
      if (!downZones.contains(zone)) {
        LOG.warn(
            "At least half of zone {} is down; its replicas move only if you drain its nodes",
            zone);
      }
    }
    downZones.forEach(zone -> endNanosByZone.put(zone, nowNanos));
    downZones = zones;
  }

  boolean hasHadOutageSince(String zone, long sinceNanos) {
    return downZones.contains(zone)
        || endNanosByZone.getOrDefault(zone, Long.MIN_VALUE) > sinceNanos;
  }

  private static Set<String> findDownZones(ClusterMetadata metadata) {
    if (countDownNodes(metadata.nodes()) < MIN_DOWN_COUNT) {
      return Set.of();
    }
    Set<Integer> hostIds = metadata.findHostIds();
    Map<String, List<NodeEntry>> hostsByZone =
        ClusterMetadata.selectReplicaNodes(metadata.nodes()).stream()
            .filter(node -> hostIds.contains(node.id()) && node.state() != NodeState.DRAINING)
            .collect(
                Collectors.groupingBy(
                    node -> node.info().zone(), HashMap::new, Collectors.toList()));
    hostsByZone
        .values()
        .removeIf(
            hosts ->
                countDownNodes(hosts) < Math.max(MIN_DOWN_COUNT, Math.ceilDiv(hosts.size(), 2)));
    return hostsByZone.keySet();
  }

  private static long countDownNodes(List<NodeEntry> nodes) {
    return nodes.stream().filter(node -> node.state() == NodeState.DOWN).count();
  }
}
