package io.freshpipe.core.controller;

import static io.freshpipe.core.controller.TestNodes.createMetadata;
import static io.freshpipe.core.controller.TestNodes.createNode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.cluster.Placement;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementPlannerTest {
  @ParameterizedTest
  @CsvSource({
    "3, 1, 1",
    "4, 1, 1",
    "6, 3, 3",
    "12, 4, 2",
    "100, 1, 1",
    "100, 25, 1",
    "1000, 1000, 3"
  })
  void initialPlacementIsBalancedSeparatedAndConnected(
      int nodeCount, int machineCount, int zoneCount) {
    PlacementSimulation cluster =
        new PlacementSimulation(createMetadata(nodeCount, 20 * nodeCount, machineCount, zoneCount));

    assertBalanced(cluster, 54, 66);
    assertThat(cluster.summarizeLeaderCounts().getMax()).isLessThanOrEqualTo(22);
    assertThat(cluster.computeMinDomainCount(NodeInfo::machine))
        .isEqualTo(Math.min(3, machineCount));
    assertThat(cluster.computeMinDomainCount(NodeInfo::zone)).isEqualTo(zoneCount);
    assertThat(cluster.startMoves()).isEmpty();
  }

  @Test
  void initialMetadataIgnoresNodeOrderAndRefusesBadInput() {
    List<NodeInfo> nodes =
        IntStream.rangeClosed(1, 10).mapToObj(id -> createNode(id, 4, 2)).toList();

    assertThat(InitialMetadata.createMetadata("id", nodes.reversed(), 37))
        .isEqualTo(InitialMetadata.createMetadata("id", nodes, 37));
    assertThatThrownBy(() -> InitialMetadata.createMetadata("id", nodes, 0))
        .hasMessageContaining("partitionCount is 0");
    assertThatThrownBy(() -> InitialMetadata.createMetadata("id", nodes.subList(0, 2), 1))
        .hasMessageContaining("at least 3");
    assertThatThrownBy(
            () -> InitialMetadata.createMetadata("id", Collections.nCopies(3, nodes.getFirst()), 1))
        .hasMessageContaining("repeated");
  }

  @Test
  void deadNodeCostsOneCopyForEachOfItsReplicas() {
    PlacementSimulation cluster = new PlacementSimulation(createMetadata(100, 2000, 25, 1));

    cluster.killNode(2);

    assertThat(cluster.runToCompletion()).isEqualTo(60);
    assertThat(cluster.metadata.findHostIds()).doesNotContain(2);
    assertThat(cluster.computeMinDomainCount(NodeInfo::machine)).isEqualTo(3);
    assertBalanced(cluster, 54, 67);
  }

  @Test
  void addedNodeGetsItsShareInBoundedSteps() {
    PlacementSimulation cluster = new PlacementSimulation(createMetadata(100, 2000, 1, 1));

    cluster.setNode(createNode(101, 1, 1), NodeState.UP);

    assertThat(cluster.runToCompletion()).isLessThanOrEqualTo(60);
    assertThat(cluster.maxConcurrentMoveCount)
        .isLessThanOrEqualTo(PlacementSimulation.MAX_MOVES_PER_NODE);
    assertThat(cluster.summarizeLeaderCounts().getMin()).isGreaterThanOrEqualTo(18);
    assertBalanced(cluster, 53, 66);
  }

  @Test
  void addedMachinesSeparateReplicas() {
    PlacementSimulation cluster = new PlacementSimulation(createMetadata(3, 60, 1, 1));

    for (int id = 4; id <= 9; id++) {
      cluster.setNode(createNode(id, "added-" + id % 2, "zone-0"), NodeState.UP);
    }
    cluster.runToCompletion();

    assertThat(cluster.computeMinDomainCount(NodeInfo::machine)).isEqualTo(3);
    assertBalanced(cluster, 18, 22);
  }

  @Test
  void nothingMovesWithoutASpareNodeOrWhileMostNodesAreDown() {
    PlacementSimulation small = new PlacementSimulation(createMetadata(3, 60, 1, 1));
    PlacementSimulation large = new PlacementSimulation(createMetadata(12, 240, 1, 1));

    small.killNode(1);
    IntStream.rangeClosed(1, 7).forEach(large::killNode);

    assertThat(small.startMoves()).isEmpty();
    assertThat(large.runToCompletion()).isZero();
  }

  @Test
  void moveWhoseNewNodeDiesIsRetargetedAndKeepsEveryPossibleMemberAsAHost() {
    PlacementSimulation cluster = new PlacementSimulation(createMetadata(5, 20, 1, 1));
    cluster.setNode(createNode(6, 1, 1), NodeState.UP);
    Map<Integer, Placement> firstMoves = cluster.startMoves();

    cluster.killNode(6);
    Map<Integer, Placement> secondMoves = cluster.startMoves();

    assertThat(firstMoves).isNotEmpty();
    firstMoves.forEach(
        (groupId, first) -> {
          Placement second = secondMoves.get(groupId);
          assertThat(second.getLeavingHosts()).containsExactly(6);
          assertThat(second.hosts()).containsExactlyInAnyOrderElementsOf(first.hosts());
          assertThat(second.epoch()).isGreaterThan(first.epoch());
        });
  }

  @Test
  void drainOfAReceiverRedirectsItsUnfinishedMoves() {
    PlacementSimulation cluster = new PlacementSimulation(createMetadata(3, 20, 3, 1));
    cluster.setNode(createNode(4, 5, 1), NodeState.UP);
    cluster.setNode(cluster.metadata.findNode(1).info(), NodeState.DRAINING);
    var unfinishedMoves = cluster.startMoves();
    assertThat(unfinishedMoves).hasSize(PlacementSimulation.MAX_MOVES_PER_NODE);

    cluster.setNode(createNode(5, 5, 1), NodeState.UP);
    cluster.setNode(createNode(4, 5, 1), NodeState.DRAINING);

    assertThat(cluster.startMoves())
        .containsOnlyKeys(unfinishedMoves.keySet())
        .allSatisfy((_, placement) -> assertThat(placement.target()).containsOnly(2, 3, 5));
  }

  private static void assertBalanced(
      PlacementSimulation cluster, int minReplicaCount, int maxReplicaCount) {
    assertThat(cluster.summarizeReplicaCounts().getMin()).isGreaterThanOrEqualTo(minReplicaCount);
    assertThat(cluster.summarizeReplicaCounts().getMax()).isLessThanOrEqualTo(maxReplicaCount);
    assertThat(cluster.summarizePeerCounts().getMax())
        .isLessThanOrEqualTo(PlacementPlanner.MAX_PEER_COUNT);
    assertThat(cluster.isPeerGraphConnected()).isTrue();
  }
}
