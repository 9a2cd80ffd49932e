package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Replica 1 and index node 4 are suspended together, although their {@code machine} differs. */
class SuspendedIndexNodeTest {
  @AutoClose
  private final DirectedCluster nodes =
      new DirectedCluster(
          new SimulatedCluster.Shape(
              3, 2, 1, MILLISECOND, 1L << 30, 1L << 30, 60_000, LogTuning.DEFAULT));

  @Test
  void replicaOnTheSameMachineDoesNotProveTheBound() {
    startCluster();
    suspendNodes(5 * SECOND, () -> {});

    assertThat(readBoundNanos()).isGreaterThan(5 * SECOND);
  }

  @Test
  void replicaThatRestartedDuringTheSuspensionDoesNotProveTheBound() {
    SimulatedMachine machine = nodes.cluster.getMachines().get(1);
    startCluster();
    suspendNodes(
        5 * SECOND,
        () -> {
          machine.killProcess();
          machine.startProcess();
        });
    connectIndexNodeToReplica2();
    nodes.timeline.runFor(500 * MILLISECOND);

    assertThat(readBoundNanos()).isGreaterThan(5 * SECOND);
  }

  @Test
  void slowReplyHidesNoSuspensionFromTheSecondReplica() {
    startCluster();
    // A round trip above the budget discards the precise offset of replica 2.
    for (long delayMillis : List.of(2200L, 1200L)) {
      nodes.cluster.getNetwork().delayLink(new Link(4, 2), delayMillis * MILLISECOND, 5 * SECOND);
      for (int i = 0; i < 50; i++) {
        readBoundNanos();
        nodes.timeline.runFor(100 * MILLISECOND);
      }
    }
    nodes.cutLinks(List.of(4), List.of(2));
    nodes.timeline.runFor(2500 * MILLISECOND);
    readBoundNanos();
    nodes.timeline.runFor(200 * MILLISECOND);
    suspendNodes(700 * MILLISECOND, () -> {});
    connectIndexNodeToReplica2();

    assertThat(readBoundNanos()).isGreaterThan(700 * MILLISECOND);
  }

  private void connectIndexNodeToReplica2() {
    nodes.restoreLinks();
    nodes.cutLinks(List.of(1), List.of(2, 3, 5));
    nodes.cutLinks(List.of(4), List.of(3, 5));
  }

  private void startCluster() {
    nodes.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    nodes.waitUntilReady("card", 1);
    readBoundNanos();
    nodes.timeline.runFor(500 * MILLISECOND);
    assertThat(readBoundNanos()).isLessThan(SECOND);
  }

  /** Runs {@code fault} at the start of the suspension, and leaves both nodes cut off. */
  private void suspendNodes(long suspensionNanos, Runnable fault) {
    List<Integer> suspendedIds = List.of(1, 4);
    nodes.cutLinks(suspendedIds, nodes.listNodesExcept(suspendedIds));
    nodes.timeline.runFor(10 * MILLISECOND);
    List<SimulatedProcess> processes =
        suspendedIds.stream().map(nodes.cluster::findProcess).toList();
    long startNanos = nodes.timeline.getNowNanos();

    processes.forEach(SimulatedProcess::pause);
    fault.run();
    nodes.timeline.runFor(suspensionNanos);
    processes.forEach(process -> process.getClock().omitTimeSince(startNanos));
    processes.forEach(SimulatedProcess::resume);
  }

  private long readBoundNanos() {
    return nodes.readSummedBoundNanos(4);
  }
}
