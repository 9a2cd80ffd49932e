package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.ClockVoters;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(ints = {0, 15})
  void nodeThatStaysDownAfterARebootIsNoSecondKernel(int downSeconds) {
    restartNodes(_ -> "first");
    nodes.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    nodes.waitUntilReady("card", 1);
    List<SimulatedMachine> machines = nodes.cluster.getMachines();
    machines.getLast().killProcess();
    nodes.timeline.runFor(downSeconds * SECOND);

    nodes.cluster.setBootIds(_ -> "second");
    machines.subList(0, 2).forEach(SimulatedMachine::killProcess);
    machines.subList(0, 2).forEach(SimulatedMachine::startProcess);
    nodes.timeline.runFor(5 * SECOND);
    if (downSeconds == 0) {
      // After a simultaneous stop of all three, two replicas continue only after a recover.
      for (int nodeId = 1; nodeId <= 2; nodeId++) {
        SimulatedProcess process = nodes.cluster.findProcess(nodeId);
        process.runOnLoop(() -> process.getNode().trustDisk(_ -> true));
      }
    }
    nodes.timeline.runFor(10 * SECOND);

    assertThat(listBootIds()).containsExactly("second", "second", null);
    assertThat(nodes.readSummedBoundNanos(1)).isLessThan(2 * SECOND);

    machines.getLast().startProcess();
    nodes.timeline.runFor(5 * SECOND);
    assertThat(listBootIds()).containsOnly("second");
  }

  @Test
  void nodeThatMovesToAnotherKernelLeavesTheOthersJoined() {
    restartNodes(_ -> "shared");
    nodes.cluster.getMachines().getLast().killProcess();
    nodes.timeline.runFor(15 * SECOND);

    nodes.cluster.setBootIds(_ -> "separate");
    nodes.cluster.getMachines().getFirst().killProcess();
    nodes.cluster.getMachines().getFirst().startProcess();
    nodes.timeline.runFor(15 * SECOND);

    assertThat(listBootIds()).startsWith("separate", "shared");
  }

  private List<String> listBootIds() {
    return nodes.cluster.getNewestMetadata().nodes().stream()
        .map(node -> node.info().bootId())
        .toList();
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
