package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.NodeState;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class IndexDrainReadinessTest {
  private final DirectedCluster test =
      new DirectedCluster(
          new SimulatedCluster.Shape(
              3, 3, 6, MILLISECOND, 1L << 30, 1L << 30, 3_600_000, LogTuning.DEFAULT));

  IndexDrainReadinessTest() {
    test.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    test.waitUntilReady("card", 1);
    test.timeline.runFor(SECOND);
    assertReceiversReady();
  }

  @AfterEach
  void closeCluster() {
    test.close();
  }

  @Test
  void receiversOfADrainStayReady() {
    test.cluster.sendAdminCommand(
        test.cluster.getMachines().getFirst(), new AdminCommand.Drain(6), _ -> {});

    test.waitUntil(
        () -> {
          assertReceiversReady();
          return test.cluster.getNewestMetadata().findNode(6).state() == NodeState.REMOVED;
        });
  }

  private void assertReceiversReady() {
    for (int nodeId : List.of(4, 5)) {
      assertThat(test.cluster.findProcess(nodeId).getNode().findUnreadyReason()).isNull();
    }
  }
}
