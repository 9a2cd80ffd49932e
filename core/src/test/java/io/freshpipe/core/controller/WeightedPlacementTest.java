package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.cluster.Placement;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WeightedPlacementTest {
  private static PlacementSimulation createCluster(int nodeCount) {
    return new PlacementSimulation(
        TestNodes.createMetadata(nodeCount, 20 * nodeCount, nodeCount, 1));
  }

  private static IntSummaryStatistics summarizeLoads(PlacementSimulation cluster) {
    return cluster.metadata.nodes().stream()
        .mapToInt(node -> cluster.computeLoad(node.id()))
        .summaryStatistics();
  }

  @Test
  void nodesOfTheBusiestPartitionHoldFewerOthers() {
    PlacementSimulation cluster = createCluster(100);
    cluster.setWeight(7, 28);
    cluster.setWeight(1234, 15);
    List<Integer> busyNodeIds = cluster.metadata.getPlacement(7).target();
    assertThat(summarizeLoads(cluster).getMax()).isGreaterThanOrEqualTo(87);

    int copyCount = cluster.runToCompletion();

    assertThat(summarizeLoads(cluster).getMax()).isLessThanOrEqualTo(68);
    assertThat(copyCount).isLessThanOrEqualTo(3 * (27 + 14));
    assertThat(cluster.metadata.getPlacement(7).target()).hasSameElementsAs(busyNodeIds);
    assertThat(cluster.summarizePeerCounts().getMax())
        .isLessThanOrEqualTo(PlacementPlanner.MAX_PEER_COUNT);
  }

  @Test
  void partitionThatOutweighsANodeStaysWhereItIs() {
    PlacementSimulation cluster = createCluster(30);
    cluster.setWeight(7, 130);
    List<Integer> busyNodeIds = cluster.metadata.getPlacement(7).target();
    cluster.runToCompletion();
    assertThat(cluster.metadata.getPlacement(7).target()).hasSameElementsAs(busyNodeIds);
    assertThat(busyNodeIds).allMatch(nodeId -> cluster.computeLoad(nodeId) == 130);
  }

  @Test
  void rebootOfAnyNodeMovesNothing() {
    for (int weight = 20; weight <= 140; weight += 10) {
      PlacementSimulation balanced = createCluster(12);
      balanced.setWeight(7, weight);
      balanced.runToCompletion();
      for (NodeEntry node : balanced.metadata.nodes()) {
        PlacementSimulation cluster = new PlacementSimulation(balanced.metadata);
        cluster.killNode(node.id());
        cluster.expiredIds.clear();
        assertThat(cluster.runToCompletion()).as("weight %d, node %d", weight, node.id()).isZero();
      }
    }
  }

  @Test
  void allReplicasOfADeadNodeAreReplacedAtOnce() {
    PlacementSimulation cluster = createCluster(100);
    cluster.killNode(2);
    cluster.startMoves();
    assertThat(cluster.computeLoad(2)).isZero();
  }

  @Test
  void repairFillsNoDiskAndEndsOnceThereIsSpace() {
    PlacementSimulation cluster = createCluster(6);
    IntStream.rangeClosed(1, 6).forEach(nodeId -> cluster.diskCapacities.put(nodeId, 75));
    cluster.killNode(2);

    assertThat(cluster.runToCompletion()).isBetween(1, 59);
    assertThat(summarizeLoads(cluster).getMax()).isEqualTo(67);
    assertThat(cluster.computeLoad(2)).isPositive();

    cluster.setNode(TestNodes.createNode(7, "added", "zone-0"), NodeState.UP);
    cluster.runToCompletion();
    assertThat(cluster.computeLoad(2)).isZero();
  }

  @Test
  void addedNodeWithASmallDiskGetsOnlyWhatFits() {
    PlacementSimulation cluster = createCluster(6);
    cluster.diskCapacities.put(7, 15);
    cluster.setNode(TestNodes.createNode(7, "added", "zone-0"), NodeState.UP);
    cluster.runToCompletion();
    assertThat(cluster.computeLoad(7)).isEqualTo(13);
  }

  @Test
  void spaceForAnUnfinishedCopyIsReserved() {
    List<Placement> partitions =
        List.of(
            new Placement(List.of(1, 2, 4), List.of(1, 2, 4, 3), 2),
            new Placement(List.of(1, 2, 3), List.of(1, 2, 3), 1));
    IndexedReport source =
        TestReports.createReport(
            List.of(TestReports.createReplica(0, 600, 0), TestReports.createReplica(1, 400, 0)), 0);
    IndexedReport receiver =
        TestReports.createReport(List.of(TestReports.createReplica(0, 100, 0)), 900);
    assertThat(new DiskSpace(partitions, Map.of(1, source, 4, receiver)).hasSpaceFor(1, 4))
        .isFalse();
  }
}
