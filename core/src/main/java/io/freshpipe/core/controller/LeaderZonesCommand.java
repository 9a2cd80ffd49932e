package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.AdminResult.Status;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The effect of {@code AdminCommand.SetLeaderZones}. */
final class LeaderZonesCommand {
  private static final int MAX_QUOTED_LENGTH = 100;

  private LeaderZonesCommand() {}

  static CommandEffect computeEffect(List<String> zones, ClusterMetadata metadata) {
    Set<String> knownZones =
        ClusterMetadata.selectReplicaNodes(metadata.nodes()).stream()
            .filter(node -> node.state() != NodeState.REMOVED)
            .map(node -> node.info().zone())
            .collect(Collectors.toCollection(TreeSet::new));
    Set<String> seenZones = new HashSet<>();
    for (String zone : zones) {
      if (!knownZones.contains(zone)) {
        return CommandEffect.changeNothing(
            Status.BAD_REQUEST,
            "no node with replicas is in zone '%s'; the zones are %s"
                .formatted(abbreviateName(zone), String.join(", ", knownZones)));
      }
      if (!seenZones.add(zone)) {
        return CommandEffect.changeNothing(Status.BAD_REQUEST, "zone '" + zone + "' is repeated");
      }
    }
    String message =
        zones.isEmpty()
            ? "the leaders are balanced over all zones"
            : "the leader zones are " + String.join(", ", zones);
    return new CommandEffect(AdminResult.of(Status.OK, message), null, List.of(), 0, null, zones);
  }

  /** The metadata stores each command's result. */
  private static String abbreviateName(String zone) {
    return zone.length() > MAX_QUOTED_LENGTH ? zone.substring(0, MAX_QUOTED_LENGTH) + "..." : zone;
  }
}
