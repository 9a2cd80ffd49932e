package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.node.Fault;
import io.freshpipe.protocol.message.Stage;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StalledPartitionReadinessTest {
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);

  @AutoClose private final DirectedCluster nodes = new DirectedCluster(3, 3);

  @BeforeEach
  void createView() {
    nodes.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    nodes.waitUntilReady("card", 1);
  }

  @Test
  void partitionThatIsStalledOnAllReplicasLeavesTheNodesReady() {
    stallIndex(NODE_IDS, 0);

    assertThat(listReadyNodes()).isEqualTo(NODE_IDS);
  }

  @Test
  void nodeIsUnreadyWhileAPeerServesItsStalledPartition() {
    stallIndex(List.of(1, 2), 0);

    assertThat(listReadyNodes()).containsExactly(3);
  }

  @Test
  void noNodeIsReadyWhileAllPartitionsAreStalled() {
    stallIndex(NODE_IDS, null);

    assertThat(listReadyNodes()).isEmpty();
  }

  private void stallIndex(List<Integer> nodeIds, Integer partition) {
    Fault fault = new Fault.SlowStage(Stage.INDEX, partition, 60_000, 60_000);
    for (int nodeId : nodeIds) {
      SimulatedProcess process = nodes.cluster.findProcess(nodeId);
      process.runOnLoop(() -> process.getNode().injectFault(fault));
    }
    nodes.timeline.runFor(4 * SECOND);
  }

  private List<Integer> listReadyNodes() {
    return NODE_IDS.stream()
        .filter(nodeId -> nodes.cluster.findProcess(nodeId).getNode().findUnreadyReason() == null)
        .toList();
  }
}
