package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Seven nodes have one partition, so some of them host nothing. */
class SpareNodeClockTest {
  @AutoClose
  private final DirectedCluster nodes =
      new DirectedCluster(
          new SimulatedCluster.Shape(
              7, 0, 1, Timeline.MILLISECOND, 1L << 30, 1L << 30, 20_000, LogTuning.DEFAULT));

  @Test
  void threeWrongClocksOfSevenChangeNoTime() {
    assertThat(computeTimeErrorMillis(0)).isBetween(-100L, 100L);
  }

  @Test
  void threeWrongClocksOfSevenChangeNoTimeWhileTwoSpareNodesAreDown() {
    assertThat(computeTimeErrorMillis(2)).isBetween(-100L, 100L);
  }

  @Test
  void spareNodesLoseTheirVotesOnlyOnceMostRunningClocksAreRight() {
    computeTimeErrorMillis(2);
    nodes.timeline.runFor(30 * SECOND);
    assertThat(computeTimeErrorMillis(0)).isBetween(-100L, 100L);

    nodes.cluster.getMachines().forEach(machine -> machine.setWallErrorMillis(0));
    nodes.timeline.runFor(15 * SECOND);

    // Three nodes are a majority of the five remaining voters, but not of seven.
    List<Integer> hostIds = nodes.cluster.getNewestMetadata().getPlacement(0).hosts();
    nodes.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    hostIds.forEach(id -> getMachine(id).startProcess());
    nodes.timeline.runFor(10 * SECOND);
    assertThat(nodes.cluster.findProcess(hostIds.getFirst()).getNode().findUnreadyReason())
        .isNull();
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
