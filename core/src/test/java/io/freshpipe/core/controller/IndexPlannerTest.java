package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.IndexCopies;
import io.freshpipe.core.metadata.cluster.MetadataCodec;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.cluster.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class IndexPlannerTest {
  private static final int PARTITION_COUNT = 60;

  @Test
  void copiesAreBalancedAndAvoidSharingAMachine() {
    ClusterMetadata metadata = createMetadata(6);

    assertThat(metadata.partitions())
        .allSatisfy(
            placement -> {
              assertThat(placement.hosts()).containsExactlyInAnyOrder(1, 2, 3);
              assertThat(placement.getReadHosts().stream().map(id -> id % 3).distinct()).hasSize(2);
            });
    assertThat(countCopies(metadata.partitions()).values())
        .hasSize(6)
        .allSatisfy(count -> assertThat(count).isBetween(19L, 21L));
    assertThat(MetadataCodec.decodeMetadata(MetadataCodec.encodeMetadata(metadata)))
        .isEqualTo(metadata);
  }

  @Test
  void aNewNodeGetsFewCopiesAtATimeAndTheDonorsKeepServing() {
    ClusterMetadata metadata = createMetadata(2);
    List<NodeEntry> nodes = new ArrayList<>(metadata.nodes());
    nodes.add(new NodeEntry(createIndexNode(6), NodeState.UP));

    Map<Integer, IndexCopies> changes =
        new IndexPlanner(nodes, Set.of(), Set.of()).planCopies(metadata.partitions(), Map.of());

    assertThat(changes.values())
        .hasSize(8)
        .allSatisfy(copies -> assertThat(copies.getHosts()).containsExactlyInAnyOrder(4, 5, 6));
  }

  @ParameterizedTest
  @EnumSource(names = {"UP", "DRAINING"})
  void copiesAvoidANodeWithoutDiskSpace(NodeState donorState) {
    ClusterMetadata metadata = createMetadata(2);
    List<NodeEntry> nodes =
        IntStream.rangeClosed(4, 7)
            .mapToObj(id -> new NodeEntry(createIndexNode(id), id == 4 ? donorState : NodeState.UP))
            .toList();

    Map<Integer, IndexCopies> changes =
        new IndexPlanner(nodes, Set.of(), Set.of())
            .planCopies(metadata.partitions(), Map.of(6, TestReports.createReport(List.of(), 0)));

    assertThat(changes.values())
        .isNotEmpty()
        .allSatisfy(copies -> assertThat(copies.target()).containsOnly(5, 7));
  }

  @Test
  void oneIndexNodeIsRefused() {
    assertThatThrownBy(() -> createMetadata(1)).hasMessageContaining("at least 2");
  }

  private static ClusterMetadata createMetadata(int indexNodeCount) {
    return InitialMetadata.createMetadata(
        "test",
        IntStream.rangeClosed(1, 3 + indexNodeCount)
            .mapToObj(id -> id <= 3 ? TestNodes.createNode(id, 3, 1) : createIndexNode(id))
            .toList(),
        PARTITION_COUNT);
  }

  private static NodeInfo createIndexNode(int id) {
    NodeInfo node = TestNodes.createNode(id, 3, 1);
    return new NodeInfo(node.address(), node.machine(), node.zone(), NodeRole.INDEX);
  }

  private static Map<Integer, Long> countCopies(List<Placement> placements) {
    return placements.stream()
        .flatMap(placement -> placement.indexCopies().target().stream())
        .collect(Collectors.groupingBy(id -> id, Collectors.counting()));
  }
}
