package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.control.ClockVoters;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Nodes with different {@code machine} values that read the clocks of one kernel. */
class SharedKernelTest {
  private static final long SUSPENSION_MILLIS = 5000;
  private static final List<Integer> SHARING_IDS = List.of(2, 3);

  @AutoClose private final DirectedCluster nodes = new DirectedCluster(3, 1);

  @Test
  void suspendedNodesDoNotConfirmEachOthersClocks() {
    restartNodes(nodeId -> SHARING_IDS.contains(nodeId) ? "shared" : "separate");
    nodes.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    nodes.waitUntilReady("card", 1);
    nodes.cutLinks(List.of(2), List.of(1, 3));
    nodes.timeline.runFor(10 * MILLISECOND);

    nodes.suspendNodes(SHARING_IDS, SUSPENSION_MILLIS);

    assertThat(nodes.readSummedBoundNanos(2)).isGreaterThan(SUSPENSION_MILLIS * MILLISECOND);
  }

  @Test
  void kernelHasOneVoteOnClusterTime() {
    restartNodes(nodeId -> SHARING_IDS.contains(nodeId) ? "shared" : "separate");

    assertThat(countOtherVotes()).isEqualTo(1);
  }

  @Test
  void clusterOnOneKernelKeepsItsConfiguredMachines() {
    restartNodes(_ -> "shared");

    assertThat(countOtherVotes()).isEqualTo(2);
  }

  private int countOtherVotes() {
    return ClockVoters.selectVoters(nodes.cluster.getNewestMetadata(), 1).allIds().size();
  }

  private void restartNodes(IntFunction<String> bootIds) {
    nodes.cluster.setBootIds(bootIds);
    nodes.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    nodes.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    nodes.timeline.runFor(5 * SECOND);
  }
}
