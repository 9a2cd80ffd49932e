package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.List;
import org.junit.jupiter.api.Test;

class ControlRelayTest {
  private static final int CLUSTER_SIZE = 160;
  private static final int RELAY_ID = 65;
  // Five relays, the other two voters, and the members of the leader's own group.
  private static final int MAX_SENDER_COUNT = 5 + 2 + 31;

  private final TestCluster cluster = new TestCluster(CLUSTER_SIZE, 640, 1);

  @Test
  void leaderHearsFromFewNodesThroughAReplayAndAnElection() {
    cluster.runFor(1000);
    cluster.nodes.values().forEach(node -> node.senderIds.clear());
    TestNode origin = cluster.getLeader();
    assertThat(cluster.runCommand(origin, AdminCommandTest.createApply(1)).status())
        .isEqualTo(AdminResult.Status.OK);
    cluster
        .nodes
        .values()
        .forEach(node -> node.replayedCounts.put(1, TestNode.RECORDS_PER_PARTITION));
    cluster.waitUntil(() -> cluster.getMetadata().catalog().findView(1).state() == ViewState.READY);
    assertThat(origin.senderIds).hasSizeLessThanOrEqualTo(MAX_SENDER_COUNT);

    List<Integer> voterIds = cluster.getMetadata().metadataPlacement().target();
    cluster.killNode(origin.getNodeId());
    cluster.runFor(5000);

    assertThat(cluster.getLeader().senderIds).hasSizeLessThanOrEqualTo(MAX_SENDER_COUNT);
    assertThat(voterIds).contains(cluster.getLeader().getNodeId());
    assertOnlyNodeWasDown(origin.getNodeId());
  }

  @Test
  void deadRelayMakesNoOtherNodeSeemDown() {
    cluster.runFor(1000);
    assertThat(cluster.getLeader().senderIds).contains(RELAY_ID).doesNotContain(RELAY_ID + 1);

    cluster.killNode(RELAY_ID);
    cluster.runFor(5000);

    assertOnlyNodeWasDown(RELAY_ID);
    assertThat(cluster.getStatus(cluster.getNonMember()).partitions())
        .hasSize(640)
        .allMatch(partition -> partition.servingReplicaCount() >= 2);
  }

  @Test
  void votersHearFromFewNodesAfterALongTimeWithoutALeader() {
    List<Integer> voterIds = cluster.getMetadata().metadataPlacement().target();
    List<TestNode> killedVoters = voterIds.stream().map(cluster::killNode).toList();
    cluster.runFor(8000);

    List<TestNode> voters = killedVoters.stream().map(cluster::restartNode).toList();
    cluster.runFor(5000);

    assertThat(voters)
        .allSatisfy(voter -> assertThat(voter.senderIds).hasSizeLessThan(CLUSTER_SIZE / 2));
    assertThat(cluster.getMetadata().nodes()).allMatch(node -> node.state() == NodeState.UP);
  }

  private void assertOnlyNodeWasDown(int nodeId) {
    assertThat(
            cluster.metadataByVersion.values().stream()
                .flatMap(metadata -> metadata.nodes().stream())
                .filter(node -> node.state() == NodeState.DOWN)
                .map(NodeEntry::id)
                .distinct())
        .containsExactly(nodeId);
  }
}
