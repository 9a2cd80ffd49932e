package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import org.junit.jupiter.api.Test;

class ReplicaDeletionTest {
  @Test
  void deletionOfAMovedReplicaIsRetriedAfterIoErrors() {
    SimulatedCluster.Shape shape =
        new SimulatedCluster.Shape(
            4, 0, 1, MILLISECOND, 1L << 30, 1L << 30, 60_000, new LogTuning(1, SECOND, 1000));
    try (ClusterFixture fixture = new ClusterFixture(shape)) {
      fixture.measureWriteMillis(0);
      fixture.timeline.runFor(2 * SECOND);
      int nodeId = fixture.cluster.getNewestMetadata().getPlacement(0).target().getLast();
      SimulatedMachine machine = fixture.getMachine(nodeId);
      machine.setIoErrorProbability(1);
      fixture.sendCommand(new AdminCommand.Drain(nodeId));
      fixture.timeline.runFor(20 * SECOND);
      assertThat(fixture.getGroup(nodeId)).isNull();
      assertThat(machine.getDisk().listHistoryFiles()).isNotEmpty();

      machine.setIoErrorProbability(0);
      fixture.timeline.runFor(10 * SECOND);

      assertThat(machine.getDisk().listHistoryFiles()).isEmpty();
    }
  }
}
