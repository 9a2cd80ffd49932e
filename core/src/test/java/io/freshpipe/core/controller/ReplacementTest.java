package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.metadata.report.NodeActivity;
import io.freshpipe.core.metadata.report.NodeHealth;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplacementTest {
  private final TestCluster cluster = new TestCluster(6, 24, 1);

  private boolean isAnyPartitionMoving() {
    return cluster.getMetadata().partitions().stream().anyMatch(Placement::isMoving);
  }

  @Test
  void nodeThatReturnsDuringItsReplacementKeepsItsPartitions() {
    cluster.moveDurationMillis = 30_000;
    TestNode node = cluster.killNode(cluster.getNonMember().getNodeId());
    cluster.waitUntil(this::isAnyPartitionMoving);

    cluster.restartNode(node);
    cluster.runFor(3000);

    for (int partition = 0; partition < 24; partition++) {
      assertThat(cluster.getMetadata().getPlacement(partition).target())
          .hasSameElementsAs(cluster.initialMetadata.getPlacement(partition).target());
    }
    cluster.waitUntil(() -> !isAnyPartitionMoving());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartingNodeIsReplacedUnlessItBecomesReady(boolean becomesReady) {
    cluster.moveDurationMillis = 10_000;
    TestNode node = cluster.getNonMember();

    for (int startCount = 0; startCount < 10; startCount++) {
      cluster.killNode(node.getNodeId());
      cluster.runFor(2500);
      node = cluster.restartNode(node);
      node.health =
          new NodeHealth(
              becomesReady ? null : "catching up",
              List.of(),
              Map.of(),
              null,
              false,
              List.of(),
              List.of(),
              NodeActivity.NONE,
              List.of(),
              null);
      cluster.runFor(2000);
    }

    assertThat(cluster.getMetadata().findHostIds().contains(node.getNodeId()))
        .isEqualTo(becomesReady);
  }

  @Test
  void replacementWaitsForDiskSpace() {
    cluster.nodes.values().forEach(node -> node.freeDiskBytes = 1500);
    int nodeId = cluster.killNode(cluster.getNonMember().getNodeId()).getNodeId();
    cluster.runFor(2 * TestCluster.REPLACEMENT_DELAY.toMillis());
    assertThat(cluster.getMetadata().partitions()).isEqualTo(cluster.initialMetadata.partitions());

    cluster.nodes.values().forEach(node -> node.freeDiskBytes = 1L << 30);
    cluster.waitUntil(() -> !cluster.getMetadata().findHostIds().contains(nodeId));
  }
}
