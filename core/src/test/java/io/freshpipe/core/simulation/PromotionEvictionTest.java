package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.core.control.AdminCommand;
import io.freshpipe.core.feature.RowMemoryBallast;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import org.junit.jupiter.api.Test;

class PromotionEvictionTest {
  /** The delays cover the time from the start of the memory pressure until the eviction. */
  @Test
  void reportsFromBeforeAPromotionNeverEvictThePromotedVersion() {
    ViewEntry promoted;
    long delayNanos = 0;
    do {
      promoted = promoteUnderMemoryPressure(delayNanos);
      delayNanos += 25 * MILLISECOND;
    } while (promoted.state() == ViewState.READY && delayNanos < 5 * SECOND);

    assertThat(promoted.state()).isEqualTo(ViewState.FAILED);
    assertThat(promoted.active()).isFalse();
  }

  private static ViewEntry promoteUnderMemoryPressure(long delayNanos) {
    try (ClusterFixture fixture = new ClusterFixture(SimulatedCluster.Shape.SINGLE_PARTITION)) {
      fixture.measureWriteMillis(0);
      fixture.sendCommand(new AdminCommand.Apply(SimulatedPipeline.createFile("card", 2), 0));
      fixture.timeline.runFor(2 * SECOND);
      // A version that is read is not evicted.
      ReplicaProbe.readAllReplicas(
          fixture.cluster, new KeyRead("card", 1, "c-1"), new FeatureChecker(new ViewHistory()));
      for (SimulatedMachine machine : fixture.cluster.getMachines()) {
        RowMemoryBallast.add(
            NodeInspector.getRowMemory(machine.getProcess().getNode()),
            fixture.cluster.getShape().rowMemoryLimitBytes() * 94 / 100);
      }
      fixture.timeline.runFor(delayNanos);
      fixture.sendCommand(new AdminCommand.Promote("card", 2));
      fixture.timeline.runFor(SECOND);
      return fixture.cluster.getNewestMetadata().catalog().findView("card", 2);
    }
  }
}
