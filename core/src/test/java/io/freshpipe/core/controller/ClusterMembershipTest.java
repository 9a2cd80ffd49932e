package io.freshpipe.core.controller;

import static io.freshpipe.core.controller.TestNodes.CLUSTER_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.AdminResult.Status;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataDelta;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterMembershipTest {
  @Test
  void silentNodeIsMarkedDownAndKeepsItsReplicasIfItReturns() {
    TestCluster cluster = new TestCluster(6, 24, 1);
    TestNode node = cluster.killNode(cluster.getNonMember().getNodeId());

    cluster.runFor(4000);
    ClusterStatus status = cluster.getStatus(cluster.getNonMember());
    assertThat(status.nodes().get(node.getNodeId() - 1).state()).isEqualTo(NodeState.DOWN);
    for (ClusterStatus.Partition partition : status.partitions()) {
      List<Integer> runningIds =
          partition.replicas().stream().filter(cluster.nodes::containsKey).toList();
      assertThat(partition.leaderId()).isEqualTo(runningIds.getFirst());
      assertThat(partition.servingReplicaCount()).isEqualTo(runningIds.size());
      assertThat(partition.slowestNodeId()).isEqualTo(Collections.max(runningIds));
    }
    cluster.restartNode(node);
    cluster.runFor(15_000);

    assertThat(cluster.getMetadata().nodes()).isEqualTo(cluster.initialMetadata.nodes());
    assertThat(cluster.getMetadata().partitions()).isEqualTo(cluster.initialMetadata.partitions());
  }

  @Test
  void deadMetadataLeaderIsReplacedInEveryGroupAndGetsItsShareBack() {
    TestCluster cluster = new TestCluster(6, 60, 1);
    TestNode node = cluster.killNode(cluster.getLeader().getNodeId());

    cluster.runFor(TestCluster.REPLACEMENT_DELAY.toMillis());
    assertThat(cluster.getMetadata().partitions()).isEqualTo(cluster.initialMetadata.partitions());
    cluster.waitUntil(() -> !cluster.getMetadata().findHostIds().contains(node.getNodeId()));
    assertThat(cluster.getLeader().group.getMembership().voters())
        .containsExactlyInAnyOrderElementsOf(cluster.getMetadata().metadataPlacement().hosts());

    TestNode returned = cluster.restartNode(node);
    cluster.waitUntil(() -> returned.group == null);
    cluster.waitUntil(() -> isBalanced(cluster, 27));
  }

  @Test
  void replacementDelayContinuesAcrossLeaderChanges() {
    TestCluster cluster = new TestCluster(6, 24, 1);
    int nodeId = cluster.killNode(cluster.getNonMember().getNodeId()).getNodeId();

    // Every term is shorter than the replacement delay of 10 s.
    cluster.runFor(5000);
    changeLeader(cluster);
    cluster.runFor(3500);
    assertThat(cluster.getMetadata().partitions()).isEqualTo(cluster.initialMetadata.partitions());
    for (int i = 0; i < 3; i++) {
      changeLeader(cluster);
      cluster.runFor(6000);
    }

    assertThat(cluster.getMetadata().findHostIds()).doesNotContain(nodeId);
  }

  @Test
  void newLeaderWaitsForReportsBeforeItReplacesADownNode() {
    TestCluster cluster = new TestCluster(6, 24, 1);
    TestNode node = cluster.killNode(cluster.getNonMember().getNodeId());
    cluster.runFor(5000);
    cluster.nodes.values().forEach(running -> running.isPaused = true);
    cluster.runFor(2 * TestCluster.REPLACEMENT_DELAY.toMillis());
    cluster.nodes.values().forEach(running -> running.isPaused = false);

    changeLeader(cluster);
    cluster.runFor(1000);
    assertThat(cluster.getMetadata().partitions()).isEqualTo(cluster.initialMetadata.partitions());
    cluster.restartNode(node);
    cluster.runFor(15_000);

    assertThat(cluster.getMetadata().partitions()).isEqualTo(cluster.initialMetadata.partitions());
  }

  @Test
  void pausedLeaderMarksNoOtherNodeDown() {
    TestCluster cluster = new TestCluster(6, 12, 1);
    cluster.nodes.values().forEach(node -> node.isPaused = true);
    cluster.runFor(20_000);

    cluster.nodes.values().forEach(node -> node.isPaused = false);
    cluster.runFor(5000);

    // Version 2 adds the first history id.
    assertThat(cluster.getMetadata().version()).isEqualTo(2);
  }

  @Test
  void newNodeJoinsThroughItsSeedsAndGetsItsShare() {
    TestCluster cluster = new TestCluster(3, 60, 1);
    NodeInfo info = TestNodes.createNode(7, 1, 1);

    cluster.startEmptyNode(info, CLUSTER_ID);

    cluster.waitUntil(() -> cluster.getMetadata().findNode(7) != null && isBalanced(cluster, 40));
    assertThat(cluster.nodes.values())
        .allMatch(node -> info.address().equals(node.addresses.get(7)));
    assertThat(cluster.getMetadata().toRoutingTable().nodes()).contains(info.address());
  }

  @Test
  void changedAddressReachesEveryNode() {
    TestCluster cluster = new TestCluster(5, 10, 1);
    int nodeId = cluster.getNonMember().getNodeId();
    NodeAddress address =
        new NodeAddress(nodeId, "a.invalid:1", "a.invalid:2", "http://a.invalid", "a.invalid:3");

    cluster.startEmptyNode(new NodeInfo(address, "machine-0", "zone-0"), CLUSTER_ID);
    cluster.runFor(2000);

    assertThat(cluster.nodes.values()).allMatch(node -> address.equals(node.addresses.get(nodeId)));
  }

  @Test
  void nodeOfAnotherClusterIsRefused() {
    TestCluster cluster = new TestCluster(3, 6, 1);

    TestNode foreignNode = cluster.startEmptyNode(TestNodes.createNode(4, 1, 1), "other");
    cluster.runFor(3000);

    assertThat(foreignNode.control.getMetadata()).isNull();
    assertThat(cluster.getStatus(foreignNode).warning()).contains("has cluster id " + CLUSTER_ID);
    assertThat(cluster.getMetadata().findNode(4)).isNull();
    assertThatThrownBy(
            () ->
                new TestNode(
                    cluster,
                    foreignNode.info,
                    "other",
                    cluster.getLeader().files,
                    new ArrayList<>()))
        .hasMessageContaining("belongs to cluster " + CLUSTER_ID);
  }

  @Test
  void damagedCacheIsReplacedFromSeedsWhileTheMetadataGroupIsDown() {
    TestCluster cluster = new TestCluster(6, 12, 1);
    TestNode node = cluster.getNonMember();
    cluster.runCommand(node, AdminCommandTest.createApply(1));
    cluster.runFor(100);
    ClusterMetadata expected = cluster.getMetadata();
    assertThat(cluster.restartNode(node).control.getMetadata()).isEqualTo(expected);
    expected.metadataPlacement().target().forEach(cluster::killNode);
    node.files.corruptByte(MetadataCache.FILE_NAME, 40);

    TestNode restarted = cluster.restartNode(node);
    assertThat(restarted.control.getMetadata()).isNull();
    cluster.runFor(2000);

    assertThat(restarted.control.getMetadata()).isEqualTo(expected);
    assertThat(restarted.control.isSynchronized()).isFalse();
  }

  @Test
  void drainedNodesAreRemovedUntilThreeRemain() {
    TestCluster cluster = new TestCluster(4, 20, 1);
    TestNode leader = cluster.getLeader();
    TestNode origin = cluster.getNonMember();

    assertThat(cluster.runCommand(origin, new AdminCommand.Drain(leader.getNodeId())).status())
        .isEqualTo(Status.OK);
    assertThat(cluster.runCommand(origin, new AdminCommand.Drain(origin.getNodeId())).status())
        .isEqualTo(Status.CONFLICT);
    cluster.waitUntil(
        () ->
            leader.control.getMetadata().findNode(leader.getNodeId()).state() == NodeState.REMOVED);
    cluster.runFor(5000);

    assertThat(cluster.getMetadata().findHostIds()).hasSize(3).doesNotContain(leader.getNodeId());
    assertThat(cluster.getMetadata().toRoutingTable().nodes()).hasSize(3);
  }

  @Test
  void emptiedMemberRecoversAfterTheLogIsCompacted() {
    TestCluster cluster = new TestCluster(3, 3, 1);
    TestNode leader = cluster.getLeader();
    for (int i = 0; i < 150; i++) {
      cluster.runCommand(leader, new AdminCommand.Drain(99));
    }
    assertThat(leader.group.getSnapshot().index()).isGreaterThan(100);
    NodeInfo emptied = cluster.nodes.get(3).info;

    TestNode restarted = cluster.startEmptyNode(emptied, CLUSTER_ID);
    cluster.runFor(3000);
    cluster.killNode(leader.getNodeId());

    assertThat(cluster.runCommand(restarted, AdminCommandTest.createApply(1)).status())
        .isEqualTo(Status.OK);
    assertThat(cluster.getMetadata().recentCommands())
        .hasSize(MetadataDelta.MAX_RECENT_COMMAND_COUNT);
  }

  @Test
  void idleNodeExchangesMessagesOnlyWithTheLeader() {
    TestCluster cluster = new TestCluster(50, 1000, 1);
    cluster.runFor(1000);
    cluster.nodes.values().forEach(node -> node.receivedMessageCount = 0);

    cluster.runFor(10_000);

    TestNode leader = cluster.getLeader();
    for (TestNode node : cluster.nodes.values()) {
      assertThat(node.receivedMessageCount).isBetween(15L, node.equals(leader) ? 21L * 49 : 21);
    }
  }

  /**
   * {@link TestNode} checks that versions increase, and that equal versions are equal everywhere.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void commandsRunOnceAndNodesConvergeUnderRandomFaults(long seed) {
    TestCluster cluster = new TestCluster(7, 28, seed);
    Map<Integer, AdminResult> results = new TreeMap<>();
    cluster.lossProbability = 0.05;
    for (int version = 1; version <= 15; version++) {
      int appliedVersion = version;
      TestNode origin = cluster.nodes.get(cluster.random.nextInt(1, 8));
      origin.control.handleAdmin(
          AdminCommandTest.createApply(version),
          result -> assertThat(results.put(appliedVersion, result)).isNull());
      cluster.runFor(cluster.random.nextInt(60));
      injectFault(cluster);
    }
    cluster.lossProbability = 0;
    cluster.runFor(12_000);
    cluster.waitUntil(() -> isBalanced(cluster, 10));
    cluster.runFor(2000);

    ClusterMetadata metadata = cluster.getMetadata();
    assertThat(cluster.nodes.values())
        .allMatch(node -> metadata.equals(node.control.getMetadata()));
    assertThat(metadata.nodes()).allMatch(node -> node.state() == NodeState.UP);
    results.values().removeIf(result -> result.status() == Status.UNAVAILABLE);
    assertThat(results).hasSizeGreaterThan(5);
    results.forEach(
        (version, result) -> {
          // A second run would have found the version, and changed nothing.
          assertThat(result.changes()).isNotEmpty();
          assertThat(metadata.catalog().findView(AdminCommandTest.VIEW, version)).isNotNull();
        });
  }

  private static void changeLeader(TestCluster cluster) {
    TestNode leader = cluster.getLeader();
    leader.isPaused = true;
    cluster.waitUntil(() -> !cluster.getLeader().equals(leader));
    leader.isPaused = false;
  }

  private static void injectFault(TestCluster cluster) {
    SplittableRandom random = cluster.random;
    int nodeId =
        random.nextBoolean()
            ? cluster.getMetadata().metadataPlacement().target().getFirst()
            : random.nextInt(1, 8);
    TestNode node = cluster.nodes.get(nodeId);
    int faultKind = random.nextInt(4);
    switch (faultKind) {
      case 0 -> cluster.isLinkCut = (senderId, _) -> senderId == nodeId;
      case 1 -> node.isPaused = true;
      default -> cluster.killNode(nodeId);
    }
    cluster.runFor(random.nextInt(14_000));
    cluster.isLinkCut = (_, _) -> false;
    node.isPaused = false;
    if (faultKind == 2) {
      cluster.restartNode(node);
    } else if (faultKind == 3) {
      cluster.startEmptyNode(node.info, CLUSTER_ID);
    }
    cluster.runFor(2000);
  }

  private static boolean isBalanced(TestCluster cluster, int minReplicaCount) {
    ClusterMetadata metadata = cluster.getMetadata();
    return metadata.partitions().stream().noneMatch(Placement::isMoving)
        && new PlacementSimulation(metadata).summarizeReplicaCounts().getMin() >= minReplicaCount;
  }
}
