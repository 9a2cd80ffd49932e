package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.NodeState;
import org.junit.jupiter.api.Test;

class UnreachableSeedsTest {
  @Test
  void emptiedNodeRejoinsAfterAllItsSeedsWereRemoved() {
    TestCluster cluster = new TestCluster(8, 8, 1);
    for (int seedId : TestCluster.SEED_IDS) {
      cluster.runCommand(cluster.nodes.get(8), new AdminCommand.Drain(seedId));
      cluster.waitUntil(() -> cluster.getMetadata().findNode(seedId).state() == NodeState.REMOVED);
      cluster.killNode(seedId);
    }
    TestNode stopped = cluster.killNode(cluster.getNonMember().getNodeId());
    cluster.runFor(15_000);

    cluster.startEmptyNode(stopped.info, TestNodes.CLUSTER_ID);
    cluster.runFor(10_000);

    assertThat(cluster.getMetadata().findNode(stopped.getNodeId()).state()).isEqualTo(NodeState.UP);
  }
}
