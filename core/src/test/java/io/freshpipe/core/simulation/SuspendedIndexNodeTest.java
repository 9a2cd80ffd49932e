package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.partition.LogTuning;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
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
    nodes.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    nodes.waitUntilReady("card", 1);
    readBoundNanos();
    nodes.timeline.runFor(500 * MILLISECOND);
    assertThat(readBoundNanos()).isLessThan(SECOND);
    List<Integer> suspendedIds = List.of(1, 4);
    nodes.cutLinks(suspendedIds, nodes.listNodesExcept(suspendedIds));
    nodes.timeline.runFor(10 * MILLISECOND);
    List<SimulatedProcess> processes =
        suspendedIds.stream().map(nodes.cluster::findProcess).toList();
    long startNanos = nodes.timeline.getNowNanos();

    processes.forEach(SimulatedProcess::pause);
    nodes.timeline.runFor(5 * SECOND);
    processes.forEach(process -> process.getClock().omitTimeSince(startNanos));
    processes.forEach(SimulatedProcess::resume);

    assertThat(readBoundNanos()).isGreaterThan(5 * SECOND);
  }

  private long readBoundNanos() {
    Request read = new Request.Read(1, 0, "card", 1, "c".getBytes(UTF_8), 0, false, 0);
    return ((Response.Context) nodes.sendRequest(4, read)).boundNanos();
  }
}
