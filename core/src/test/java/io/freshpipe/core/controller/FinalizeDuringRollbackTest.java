package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.protocol.VersionRange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FinalizeDuringRollbackTest {
  private static final VersionRange NEXT_LEVELS =
      new VersionRange(FeatureLevels.SUPPORTED.min(), FeatureLevels.SUPPORTED.max() + 1);

  private final TestCluster cluster = new TestCluster(4, 3, 1);

  @Test
  void finalizationIsRefusedIfANodeReturnsWithThePreviousRelease() {
    upgradeNodes();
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

  enum Disk {
    CURRENT,
    EMPTY,
    COPY_FROM_BEFORE_THE_UPGRADE
  }

  @ParameterizedTest
  @EnumSource
  void finalizationIsRefusedIfTheFirstRegistrationsOfThePreviousReleaseAreLost(Disk disk) {
    cluster.runFor(1000);
    NodeInfo previousRelease = cluster.getNonMember().info;
    MemoryFileStore copy = cluster.getNonMember().files.copy();
    upgradeNodes();
    TestNode stopped = cluster.killNode(previousRelease.id());
    // A new leader sends heartbeats to the nodes that have not reported in its term.
    cluster.restartNode(cluster.getLeader());
    cluster.waitUntil(() -> cluster.nodes.values().stream().anyMatch(TestNode::isMetadataLeader));
    cluster.runFor(100);
    List<AdminResult> results = new ArrayList<>();
    cluster.getLeader().control.handleAdmin(new AdminCommand.FinalizeUpgrade(), results::add);
    cluster.runFor(500);

    cluster.isMessageDropped = (_, message) -> message instanceof ControlMessage.Registration;
    MemoryFileStore files =
        switch (disk) {
          case CURRENT -> stopped.files;
          case EMPTY -> new MemoryFileStore();
          case COPY_FROM_BEFORE_THE_UPGRADE -> copy;
        };
    cluster.nodes.put(
        previousRelease.id(),
        new TestNode(cluster, previousRelease, TestNodes.CLUSTER_ID, files, new ArrayList<>()));
    cluster.runFor(1000);
    cluster.isMessageDropped = (_, _) -> false;
    cluster.waitUntil(() -> !results.isEmpty());

    assertThat(results.getFirst().status()).isEqualTo(AdminResult.Status.CONFLICT);
    assertThat(cluster.getMetadata().featureLevel()).isEqualTo(FeatureLevels.SUPPORTED.max());
  }

  private void upgradeNodes() {
    for (int nodeId : List.copyOf(cluster.nodes.keySet())) {
      startRelease(cluster.killNode(nodeId), NEXT_LEVELS);
    }
    cluster.runFor(5000);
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
