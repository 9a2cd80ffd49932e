package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.cluster.NodeRole;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The metadata group starts from an unmarked backup, beside a node that keeps its later disk. */
class PartialRestoreTest {
  private static final int UNRESTORED_ID = 4;
  private static final int DISCARDED_ID = 5;

  @Test
  void indexNodeSuppliesNoDiscardedMetadata() {
    assertThat(adoptsDiscardedMetadata(NodeRole.INDEX)).isFalse();
  }

  @Test
  void replicaNodeSuppliesNoDiscardedMetadata() {
    assertThat(adoptsDiscardedMetadata(NodeRole.REPLICA)).isFalse();
  }

  private static boolean adoptsDiscardedMetadata(NodeRole unrestoredRole) {
    // Equal seeds give equal histories, so one cluster is a backup of the other.
    TestCluster backup = new TestCluster(3, 3, 1);
    TestCluster original = new TestCluster(3, 3, 1);
    addNode(backup, UNRESTORED_ID, unrestoredRole);
    addNode(original, UNRESTORED_ID, unrestoredRole);
    addNode(original, DISCARDED_ID, NodeRole.INDEX);
    assertThat(original.getMetadata().findNode(DISCARDED_ID)).isNotNull();

    List<TestNode> restored = TestCluster.SEED_IDS.stream().map(backup::killNode).toList();
    backup.metadataByVersion.clear();
    backup.restartNode(original.killNode(UNRESTORED_ID));
    TestNode voter = backup.restartNode(restored.getFirst());
    backup.runFor(3000);
    return voter.control.getMetadata().findNode(DISCARDED_ID) != null;
  }

  private static void addNode(TestCluster cluster, int nodeId, NodeRole role) {
    NodeInfo info = TestNodes.createMetadata(DISCARDED_ID, 3, 1, 1).findNode(nodeId).info();
    cluster.startEmptyNode(
        new NodeInfo(info.address(), info.machine(), info.zone(), role), TestNodes.CLUSTER_ID);
    cluster.runFor(5000);
  }
}
