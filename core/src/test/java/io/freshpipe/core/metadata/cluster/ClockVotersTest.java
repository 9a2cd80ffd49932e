package io.freshpipe.core.metadata.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.controller.InitialMetadata;
import io.freshpipe.core.controller.PlacementSimulation;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClockVotersTest {
  @Test
  void eachOfThreeMachinesHasOneVote() {
    ClusterMetadata metadata = createMetadata(7, id -> "machine-" + Math.min(id, 3));

    assertThat(selectSampledIds(metadata, 1)).hasSize(2).contains(2);
    assertThat(selectSampledIds(metadata, 5)).containsExactly(1, 2);
  }

  @Test
  void eachNodeOfTwoMachinesHasOneVote() {
    assertThat(selectSampledIds(createMetadata(5, id -> "machine-" + id % 2), 2))
        .containsExactly(3, 4, 5, 1);
  }

  @Test
  void largeClusterSpreadsTheRequestsEvenly() {
    ClusterMetadata metadata = createMetadata(100, id -> "machine-" + id);

    assertThat(IntStream.rangeClosed(1, 100).mapToObj(id -> selectSampledIds(metadata, id)))
        .allSatisfy(ids -> assertThat(ids).hasSize(14).doesNotHaveDuplicates())
        .filteredOn(ids -> ids.contains(1))
        .hasSize(14);
  }

  @Test
  void twoRunningMachinesHaveOneVoteEachOnALargeMove() {
    ClusterMetadata metadata = createMetadata(3, id -> "machine-" + id / 3);

    assertThat(ClockVoters.selectVoters(metadata, 1).allIds()).containsExactly(3);
  }

  @Test
  void downNodeVotesUntilItsReplicasHaveMoved() {
    PlacementSimulation cluster = new PlacementSimulation(createMetadata(3, id -> "machine-" + id));
    cluster.killNode(3);

    assertThat(selectSampledIds(cluster.metadata, 1)).containsExactly(2, 3);
  }

  private static List<Integer> selectSampledIds(ClusterMetadata metadata, int ownId) {
    return ClockVoters.selectVoters(metadata, ownId).sampledIds();
  }

  static ClusterMetadata createMetadata(int nodeCount, IntFunction<String> machineById) {
    List<NodeInfo> nodes =
        IntStream.rangeClosed(1, nodeCount)
            .mapToObj(
                id ->
                    new NodeInfo(
                        new NodeAddress(id, "peer", "client", "http", "kafka"),
                        machineById.apply(id),
                        "zone"))
            .toList();
    return InitialMetadata.createMetadata("cluster", nodes, nodeCount);
  }
}
