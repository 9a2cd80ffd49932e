package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.cluster.Placement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Computes the placement of a new cluster. The nodes form a ring on which zones and machines
 * alternate. Each node leads one copyset, with the nodes at two fixed offsets. That gives each node
 * six peers and a connected graph. The {@link PlacementPlanner} then corrects what is uneven.
 */
final class InitialPlacement {
  private static final int[][] OFFSET_CHOICES = {{0, 1, 3}, {0, 1, 5}, {0, 1, 4}, {0, 1, 2}};

  private InitialPlacement() {}

  static List<Placement> createPlacements(
      List<NodeEntry> nodes, int partitionCount, IntUnaryOperator weightGetter) {
    List<NodeInfo> byMachine =
        interleaveNodes(nodes.stream().map(NodeEntry::info).toList(), NodeInfo::machine);
    List<NodeInfo> ring = interleaveNodes(byMachine, NodeInfo::zone);
    int[] offsets =
        Arrays.stream(OFFSET_CHOICES)
            .filter(choice -> choice[2] < ring.size())
            .min(Comparator.comparingDouble(choice -> computeCost(ring, choice)))
            .orElseThrow();
    List<Placement> placements = new ArrayList<>();
    int fullRoundCount = partitionCount - partitionCount % ring.size();
    for (int partition = 0; partition < partitionCount; partition++) {
      // The partitions of an incomplete last round are spread evenly over the ring.
      int start =
          partition < fullRoundCount
              ? partition
              : (partition - fullRoundCount) * ring.size() / (partitionCount - fullRoundCount);
      placements.add(
          createPlacement(
              getCopyset(ring, start, offsets).stream().map(NodeInfo::id).toList(),
              weightGetter.applyAsInt(partition)));
    }
    Map<Integer, List<Integer>> corrections;
    do {
      PlacementPlanner.Input input =
          new PlacementPlanner.Input(
              nodes, placements.getFirst().withWeight(1), placements, Set.of(), Set.of());
      corrections =
          new PlacementPlanner(input, () -> DiskSpace.createForNewCluster(input), Integer.MAX_VALUE)
              .planTargets();
      corrections.remove(ClusterMetadata.METADATA_GROUP);
      corrections.forEach(
          (partition, target) ->
              placements.set(
                  partition, createPlacement(target, weightGetter.applyAsInt(partition))));
    } while (!corrections.isEmpty());
    return placements;
  }

  private static Placement createPlacement(List<Integer> target, int weight) {
    return new Placement(target, target, 1).withWeight(weight);
  }

  /** Spreads the nodes of each failure domain evenly over the list, and keeps their order. */
  private static List<NodeInfo> interleaveNodes(
      List<NodeInfo> nodes, Function<NodeInfo, String> domainGetter) {
    Map<String, List<NodeInfo>> domains = new LinkedHashMap<>();
    for (NodeInfo node : nodes) {
      domains.computeIfAbsent(domainGetter.apply(node), _ -> new ArrayList<>()).add(node);
    }
    List<NodeInfo> ordered = new ArrayList<>();
    Map<Integer, Double> positions = new HashMap<>();
    for (List<NodeInfo> members : domains.values()) {
      ordered.addAll(members);
      for (int i = 0; i < members.size(); i++) {
        positions.put(members.get(i).id(), (double) i / members.size());
      }
    }
    ordered.sort(Comparator.comparing(node -> Objects.requireNonNull(positions.get(node.id()))));
    return ordered;
  }

  private static List<NodeInfo> getCopyset(List<NodeInfo> ring, int start, int[] offsets) {
    return Arrays.stream(offsets)
        .mapToObj(offset -> ring.get((start + offset) % ring.size()))
        .toList();
  }

  /** Counts shared machines and zones, and rewards each distinct peer. */
  private static double computeCost(List<NodeInfo> ring, int[] offsets) {
    int nodeCount = ring.size();
    double cost = 0;
    for (int start = 0; start < nodeCount; start++) {
      List<NodeInfo> copyset = getCopyset(ring, start, offsets);
      cost -= 2.0 * copyset.stream().map(NodeInfo::machine).distinct().count();
      cost -= 1.0 * copyset.stream().map(NodeInfo::zone).distinct().count();
    }
    long peerCount =
        IntStream.of(offsets[1], offsets[2], offsets[2] - offsets[1])
            .flatMap(distance -> IntStream.of(distance, nodeCount - distance))
            .distinct()
            .count();
    return cost - 0.1 * nodeCount * (double) peerCount;
  }
}
