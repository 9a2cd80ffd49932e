package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Nodes 1 and 2 share a machine, and node 3 has another. */
class TwoMachinesTest {
  @AutoClose
  private final DirectedCluster nodes =
      new DirectedCluster(SimulatedCluster.Shape.SINGLE_PARTITION, nodeId -> nodeId == 3 ? 2 : 1);

  @Test
  void readsStayFreshAfterTheOtherMachineCrashes() {
    nodes.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    nodes.waitUntilReady("card", 1);
    getMachine(3).killProcess();

    for (int i = 0; i < 200; i++) {
      long startNanos = nodes.timeline.getNowNanos();
      // This is the request that a client sends when it has no second clock.
      Request read = new Request.Read(1, 0, "card", 1, new byte[] {'c'}, 0, true, 750);
      assertThat(((Response.Context) nodes.sendRequest(1 + i % 2, read)).boundNanos())
          .isLessThan(SECOND);
      assertThat(nodes.timeline.getNowNanos() - startNanos)
          .as("read %d; only the first may wait for an election", i)
          .isLessThan(i == 0 ? SECOND : 15 * MILLISECOND);
      nodes.timeline.runFor(17 * MILLISECOND);
    }
  }

  @Test
  void clientWithNoSecondClockGetsFreshAnswers() {
    nodes.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    nodes.waitUntilReady("card", 1);
    SimulatedClient client = nodes.connectClient();
    getMachine(3).killProcess();

    for (int i = 0; i < 200; i++) {
      List<DecisionContext> contexts = new ArrayList<>();
      client.runOnLoop(
          () ->
              client
                  .getCore()
                  .read(List.of(new KeyRead("card", "c")), ReadOptions.DEFAULT, contexts::add));
      nodes.waitUntil(() -> !contexts.isEmpty());
      assertThat(contexts.getFirst().results().getFirst().stalenessBoundMillis().orElseThrow())
          .isLessThan(1000);
      nodes.timeline.runFor(17 * MILLISECOND);
    }
  }

  @Test
  void nodeOnTheSameMachineIsNoSecondClock() {
    nodes.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    nodes.waitUntilReady("card", 1);
    nodes.cutLinks(List.of(1), List.of(2, 3));
    List<SimulatedProcess> processes =
        List.of(nodes.cluster.findProcess(1), nodes.cluster.findProcess(2));
    long startNanos = nodes.timeline.getNowNanos();
    processes.forEach(SimulatedProcess::pause);
    nodes.timeline.runFor(5 * SECOND);
    processes.forEach(process -> process.getClock().omitTimeSince(startNanos));
    processes.forEach(SimulatedProcess::resume);

    assertThat(nodes.readSummedBoundNanos(1)).isBetween(5 * SECOND, 6 * SECOND);
  }

  @Test
  void nodeRestartsWhileTheClocksDiffer() {
    restartWithDifferentClocks();

    assertThat(findUnreadyReason()).isNull();
  }

  @Test
  void restartedNodeIsReadyOnceTheClocksAgree() {
    restartWithDifferentClocks();

    getMachine(3).setWallErrorMillis(0);

    nodes.waitUntil(() -> findUnreadyReason() == null);
  }

  private void restartWithDifferentClocks() {
    getMachine(3).setWallErrorMillis(1500);
    nodes.timeline.runFor(3 * SECOND);
    getMachine(1).killProcess();
    getMachine(1).startProcess();
    nodes.timeline.runFor(15 * SECOND);
  }

  private String findUnreadyReason() {
    return nodes.cluster.findProcess(1).getNode().findUnreadyReason();
  }

  private SimulatedMachine getMachine(int nodeId) {
    return nodes.cluster.getMachines().get(nodeId - 1);
  }
}
