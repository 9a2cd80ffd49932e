package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.control.Placement;
import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seven nodes have one partition, so some of them host nothing. */
class SpareNodeClockTest {
  @AutoClose private final DirectedCluster nodes = new DirectedCluster(7, 1);

  @Test
  void threeWrongClocksOfSevenChangeNoTime() {
    assertThat(computeTimeErrorMillis(0)).isBetween(-100L, 100L);
  }

  @Test
  @ExpectedToFail(
      value = "a node that hosts nothing loses its vote as soon as it is DOWN",
      withExceptions = AssertionError.class)
  void threeWrongClocksOfSevenChangeNoTimeWhileTwoSpareNodesAreDown() {
    assertThat(computeTimeErrorMillis(2)).isBetween(-100L, 100L);
  }

  private long computeTimeErrorMillis(int downCount) {
    Placement placement = nodes.cluster.getNewestMetadata().getPlacement(0);
    List<Integer> metadataIds = nodes.cluster.getNewestMetadata().metadataPlacement().hosts();
    nodes.listNodesExcept(placement.hosts()).stream()
        .filter(id -> !metadataIds.contains(id))
        .limit(downCount)
        .forEach(id -> getMachine(id).killProcess());
    nodes.timeline.runFor(5 * SECOND);
    placement.hosts().forEach(id -> getMachine(id).setWallErrorMillis(7_200_000));
    nodes.timeline.runFor(5 * SECOND);
    return NodeInspector.getClusterTimeMillis(
            nodes.cluster.findProcess(placement.hosts().getFirst()).getNode())
        - nodes.timeline.getWallMillis();
  }

  private SimulatedMachine getMachine(int nodeId) {
    return nodes.cluster.getMachines().get(nodeId - 1);
  }
}
