package io.freshpipe.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.VersionRange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FinalizeDuringRollbackTest {
  private static final VersionRange NEXT_LEVELS =
      new VersionRange(FeatureLevels.SUPPORTED.min(), FeatureLevels.SUPPORTED.max() + 1);

  private final TestCluster cluster = new TestCluster(4, 3, 1);

  @Test
  void finalizationIsRefusedIfANodeReturnsWithThePreviousRelease() {
    for (int nodeId : List.copyOf(cluster.nodes.keySet())) {
      startRelease(cluster.killNode(nodeId), NEXT_LEVELS);
    }
    cluster.runFor(5000);
    TestNode stopped = cluster.killNode(cluster.getNonMember().getNodeId());
    cluster.runFor(100);
    List<AdminResult> results = new ArrayList<>();

    cluster.getLeader().control.handleAdmin(new AdminCommand.FinalizeUpgrade(), results::add);
    cluster.runFor(1000);
    startRelease(stopped, FeatureLevels.SUPPORTED);
    cluster.waitUntil(() -> !results.isEmpty());

    assertThat(results.getFirst().status()).isEqualTo(AdminResult.Status.CONFLICT);
    assertThat(cluster.getMetadata().featureLevel()).isEqualTo(FeatureLevels.SUPPORTED.max());
  }

  private void startRelease(TestNode stopped, VersionRange levels) {
    NodeInfo former = stopped.info;
    NodeInfo info =
        new NodeInfo(former.address(), former.machine(), former.zone(), former.role(), levels);
    cluster.nodes.put(
        info.id(),
        new TestNode(cluster, info, TestNodes.CLUSTER_ID, stopped.files, stopped.walBatches));
  }
}
