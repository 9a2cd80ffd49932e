package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** All clocks are right, but node 1 gets only delayed readings of its peers'. */
class DelayedClockSamplesTest {
  @AutoClose private final DirectedCluster test = new DirectedCluster(3, 3);

  @Test
  void delayedFramesAfterASilenceDoNotSetTheTimeBack() {
    SimulatedProcess process = test.cluster.findProcess(1);
    for (int peerId : List.of(2, 3)) {
      test.cluster.getNetwork().delayLink(new Link(peerId, 1), 15 * SECOND, 5 * SECOND);
    }

    for (int step = 0; step < 2500; step++) {
      test.timeline.runFor(10 * MILLISECOND);
      assertThat(
              NodeInspector.getClusterTimeMillis(process.getNode()) - test.timeline.getWallMillis())
          .isBetween(-500L, 500L);
    }
  }
}
