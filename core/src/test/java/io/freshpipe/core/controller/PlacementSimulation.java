package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataDelta;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.metadata.report.NodeReport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/** Applies the planner's plans to metadata, and finishes every move after one round. */
public final class PlacementSimulation {
  static final int MAX_MOVES_PER_NODE = 8;

  private static final long BYTES_PER_WEIGHT = 32L << 30;
  private static final int MAX_ROUND_COUNT = 500;

  final Set<Integer> unresponsiveNodeIds = new TreeSet<>();
  final Set<Integer> expiredIds = new TreeSet<>();
  // In units of weight, by node id. Other nodes have ample space.
  final Map<Integer, Integer> diskCapacities = new HashMap<>();
  public ClusterMetadata metadata;
  int maxConcurrentMoveCount;

  public PlacementSimulation(ClusterMetadata metadata) {
    this.metadata = metadata;
  }

  void setNode(NodeInfo node, NodeState state) {
    applyDelta(List.of(new NodeEntry(node, state)), Map.of());
  }

  void setWeight(int partition, int weight) {
    applyDelta(List.of(), Map.of(partition, metadata.getPlacement(partition).withWeight(weight)));
  }

  /** Returns the total weight of a node's replicas. */
  int computeLoad(int nodeId) {
    return metadata.partitions().stream()
        .filter(placement -> placement.target().contains(nodeId))
        .mapToInt(Placement::weight)
        .sum();
  }

  public void killNode(int nodeId) {
    setNode(metadata.findNode(nodeId).info(), NodeState.DOWN);
    unresponsiveNodeIds.add(nodeId);
    expiredIds.add(nodeId);
  }

  /** Starts the planned moves, and returns the new placements by group id. */
  Map<Integer, Placement> startMoves() {
    PlacementPlanner.Input input =
        new PlacementPlanner.Input(
            metadata.nodes(),
            metadata.metadataPlacement(),
            metadata.partitions(),
            unresponsiveNodeIds,
            expiredIds);
    Map<Integer, Placement> placements = new TreeMap<>();
    new PlacementPlanner(
            input, () -> new DiskSpace(input.partitions(), createReports()), MAX_MOVES_PER_NODE)
        .planTargets()
        .forEach(
            (groupId, target) ->
                placements.put(
                    groupId,
                    metadata.getPlacement(groupId).withTarget(target, metadata.version() + 1)));
    applyDelta(List.of(), placements);
    return placements;
  }

  /** Plans until nothing changes, and returns the number of partition replicas that were copied. */
  int runToCompletion() {
    int copyCount = 0;
    for (int round = 0; round < MAX_ROUND_COUNT; round++) {
      Map<Integer, Placement> placements = startMoves();
      if (placements.isEmpty()) {
        return copyCount;
      }
      Map<Integer, Integer> moveCounts = new HashMap<>();
      for (Map.Entry<Integer, Placement> entry : placements.entrySet()) {
        Placement placement = entry.getValue();
        copyCount += entry.getKey() >= 0 ? placement.getLeavingHosts().size() : 0;
        placement.hosts().stream()
            .filter(nodeId -> placement.isMoving() && !unresponsiveNodeIds.contains(nodeId))
            .forEach(nodeId -> moveCounts.merge(nodeId, 1, Integer::sum));
        entry.setValue(placement.finishMove());
      }
      moveCounts
          .values()
          .forEach(count -> maxConcurrentMoveCount = Math.max(maxConcurrentMoveCount, count));
      applyDelta(List.of(), placements);
    }
    throw new AssertionError("the planner did not converge in " + MAX_ROUND_COUNT + " rounds");
  }

  IntSummaryStatistics summarizeReplicaCounts() {
    return summarizeCounts(Placement::target);
  }

  IntSummaryStatistics summarizeLeaderCounts() {
    return summarizeCounts(placement -> placement.target().subList(0, 1));
  }

  IntSummaryStatistics summarizePeerCounts() {
    return computePeers().values().stream().mapToInt(Set::size).summaryStatistics();
  }

  boolean isPeerGraphConnected() {
    Map<Integer, Set<Integer>> peers = computePeers();
    Set<Integer> visitedIds = new HashSet<>();
    Deque<Integer> queue = new ArrayDeque<>(metadata.getPlacement(0).target());
    while (!queue.isEmpty()) {
      int nodeId = queue.removeFirst();
      if (visitedIds.add(nodeId)) {
        queue.addAll(peers.get(nodeId));
      }
    }
    return visitedIds.equals(peers.keySet());
  }

  /** Returns the least number of failure domains that any group spans. */
  long computeMinDomainCount(Function<NodeInfo, String> domainGetter) {
    return Stream.concat(Stream.of(metadata.metadataPlacement()), metadata.partitions().stream())
        .mapToLong(
            placement ->
                placement.target().stream()
                    .map(nodeId -> domainGetter.apply(metadata.findNode(nodeId).info()))
                    .distinct()
                    .count())
        .min()
        .orElseThrow();
  }

  private IntSummaryStatistics summarizeCounts(Function<Placement, List<Integer>> nodeSelector) {
    Map<Integer, Integer> counts = new HashMap<>();
    for (Placement placement : metadata.partitions()) {
      nodeSelector.apply(placement).forEach(nodeId -> counts.merge(nodeId, 1, Integer::sum));
    }
    return metadata.nodes().stream()
        .filter(node -> node.state() == NodeState.UP)
        .mapToInt(node -> counts.getOrDefault(node.id(), 0))
        .summaryStatistics();
  }

  private Map<Integer, Set<Integer>> computePeers() {
    Map<Integer, Set<Integer>> peers = new HashMap<>();
    for (Placement placement : metadata.partitions()) {
      for (int nodeId : placement.target()) {
        peers.computeIfAbsent(nodeId, _ -> new HashSet<>()).addAll(placement.target());
        peers.get(nodeId).remove(nodeId);
      }
    }
    return peers;
  }

  /** Reports a history that is proportional to the weight on each running host. */
  private Map<Integer, IndexedReport> createReports() {
    Map<Integer, List<NodeReport.Replica>> replicasByNode = new HashMap<>();
    metadata.nodes().forEach(node -> replicasByNode.put(node.id(), new ArrayList<>()));
    for (int partition = 0; partition < metadata.getPartitionCount(); partition++) {
      Placement placement = metadata.getPlacement(partition);
      NodeReport.Replica replica =
          TestReports.createReplica(partition, placement.weight() * BYTES_PER_WEIGHT, 0);
      placement.hosts().forEach(nodeId -> replicasByNode.get(nodeId).add(replica));
    }
    replicasByNode.keySet().removeAll(unresponsiveNodeIds);
    Map<Integer, IndexedReport> reports = new HashMap<>();
    replicasByNode.forEach(
        (nodeId, replicas) -> {
          long usedBytes = replicas.stream().mapToLong(NodeReport.Replica::historyBytes).sum();
          long capacityBytes = diskCapacities.getOrDefault(nodeId, 100_000) * BYTES_PER_WEIGHT;
          reports.put(nodeId, TestReports.createReport(replicas, capacityBytes - usedBytes));
        });
    return reports;
  }

  private void applyDelta(List<NodeEntry> nodes, Map<Integer, Placement> placements) {
    metadata =
        new MetadataDelta(metadata.version() + 1, nodes, placements, null, Map.of(), null)
            .applyTo(metadata);
  }
}
