package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.node.Fault;
import io.freshpipe.protocol.message.Stage;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class StalledLogWithIndexNodesTest {
  @AutoClose
  private final DirectedCluster nodes =
      new DirectedCluster(
          new SimulatedCluster.Shape(
              3, 2, 6, MILLISECOND, 1L << 30, 1L << 30, 3_600_000, LogTuning.DEFAULT));

  @Test
  void oneStalledLogTakesNoNodesSlack() {
    nodes.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    nodes.waitUntilReady("card", 1);
    Fault fault = new Fault.SlowStage(Stage.LOG, 0, 60_000, 60_000);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      SimulatedProcess process = nodes.cluster.findProcess(nodeId);
      process.runOnLoop(() -> process.getNode().injectFault(fault));
    }
    nodes.timeline.runFor(5 * SECOND);

    for (int sample = 0; sample < 20; sample++) {
      nodes.timeline.runFor(100 * MILLISECOND);
      assertThat(nodes.cluster.getMachines())
          .map(machine -> machine.getProcess().getNode().collectMetrics().slackNanos())
          .allMatch(slackNanos -> slackNanos > 0);
    }
  }
}
