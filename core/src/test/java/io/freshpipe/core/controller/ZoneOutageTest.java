package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.ClockVoters;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeState;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZoneOutageTest {
  private static final long DELAY_MILLIS = TestCluster.REPLACEMENT_DELAY.toMillis();

  @Test
  void zoneThatReturnsNodeByNodeKeepsItsReplicas() {
    TestCluster cluster = createCluster(12);
    List<TestNode> zone = killLeaderZone(cluster);
    cluster.runFor(3 * DELAY_MILLIS);

    for (TestNode node : zone) {
      cluster.restartNode(node);
      cluster.runFor(DELAY_MILLIS / 2);
    }

    assertThat(cluster.getMetadata().partitions()).isEqualTo(cluster.initialMetadata.partitions());
  }

  @Test
  void nodeThatDoesNotReturnWithItsZoneIsReplaced() {
    TestCluster cluster = createCluster(12);
    List<TestNode> zone = killLeaderZone(cluster);
    cluster.runFor(2 * DELAY_MILLIS);

    zone.subList(1, zone.size()).forEach(cluster::restartNode);
    cluster.runFor(2 * DELAY_MILLIS);

    assertThat(cluster.getMetadata().findHostIds())
        .hasSize(11)
        .doesNotContain(zone.getFirst().getNodeId());
  }

  @Test
  void drainReplacesAZoneThatIsDown() {
    TestCluster cluster = createCluster(12);
    List<TestNode> zone = killLeaderZone(cluster);
    cluster.runFor(2 * DELAY_MILLIS);

    for (TestNode node : zone) {
      assertThat(
              cluster
                  .runCommand(cluster.getLeader(), new AdminCommand.Drain(node.getNodeId()))
                  .status())
          .isEqualTo(AdminResult.Status.OK);
    }
    cluster.runFor(DELAY_MILLIS);

    assertThat(cluster.getMetadata().findHostIds()).isEqualTo(cluster.nodes.keySet());
  }

  @Test
  void lostRelaysMakeNoOtherZoneSeemDown() {
    TestCluster cluster = createCluster(192);
    cluster.runFor(1000);

    killLeaderZone(cluster);
    cluster.runFor(6000);

    assertThat(
            cluster.metadataByVersion.values().stream()
                .flatMap(metadata -> metadata.nodes().stream())
                .filter(node -> node.state() == NodeState.DOWN)
                .map(NodeEntry::id)
                .distinct())
        .hasSize(64);
  }

  @ParameterizedTest
  @ValueSource(ints = {44, 45, 100})
  void noZoneHasAMajorityOfClockVoters(int nodeCount) {
    ClusterMetadata metadata = TestNodes.createMetadata(nodeCount, nodeCount, nodeCount, 3);

    for (NodeEntry node : metadata.nodes()) {
      assertThat(
              ClockVoters.selectVoters(metadata, node.id()).sampledIds().stream()
                  .collect(Collectors.groupingBy(id -> metadata.findNode(id).info().zone()))
                  .values())
          .allSatisfy(ids -> assertThat(ids).hasSizeLessThan(7));
    }
  }

  private static TestCluster createCluster(int nodeCount) {
    return new TestCluster(TestNodes.createMetadata(nodeCount, 4 * nodeCount, nodeCount, 3), 1);
  }

  private static List<TestNode> killLeaderZone(TestCluster cluster) {
    String zone = cluster.getLeader().info.zone();
    List<TestNode> nodes =
        cluster.nodes.values().stream().filter(node -> node.info.zone().equals(zone)).toList();
    nodes.forEach(node -> cluster.killNode(node.getNodeId()));
    return nodes;
  }
}
