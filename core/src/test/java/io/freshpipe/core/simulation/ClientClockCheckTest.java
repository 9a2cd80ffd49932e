package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.OnStale;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.node.Fault;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import io.freshpipe.protocol.message.Stage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Session reads by a client that reaches the other replicas, and reads their clocks itself. */
class ClientClockCheckTest {
  private static final int INDEX_NODE_ID = 4;

  @AutoClose private DirectedCluster nodes;
  private SimulatedClient client;

  @ParameterizedTest
  @ValueSource(ints = {1, INDEX_NODE_ID})
  void readBesideADeadNodeWaitsForNoFrameBetweenNodes(int nodeId) {
    startCluster(nodeId);
    nodes.cluster.getMachines().get(1).killProcess();
    readKeyFor(5 * SECOND);
    for (int fromId : nodes.listNodesExcept(List.of())) {
      for (int toId : nodes.listNodesExcept(List.of(fromId))) {
        nodes.cluster.getNetwork().delayLink(new Link(fromId, toId), 40 * MILLISECOND, 60 * SECOND);
      }
    }

    for (int i = 0; i < 100; i++) {
      long startNanos = nodes.timeline.getNowNanos();
      assertThat(readKey().status()).isEqualTo(ReadStatus.FRESH);
      assertThat(nodes.timeline.getNowNanos() - startNanos).isLessThan(20 * MILLISECOND);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 5000})
  void boundCoversASuspensionOfTheClientAndItsNode(long suspensionMillis) {
    startCluster(1);

    suspendWithClient(List.of(1), suspensionMillis);

    assertBoundsCoverSuspension(1, suspensionMillis);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void slowLinkHidesNoSuspension(int peerId) {
    startCluster(1);
    // A round trip above the budget discards the peer's precise offset.
    for (long delayMillis : List.of(2200L, 1200L)) {
      nodes
          .cluster
          .getNetwork()
          .delayLink(new Link(1, peerId), delayMillis * MILLISECOND, 5 * SECOND);
      nodes.timeline.runFor(5 * SECOND);
    }

    suspendWithClient(List.of(1), 1000);

    assertBoundsCoverSuspension(1, 1000);
  }

  @Test
  void impreciseBaselineHidesNoSuspension() {
    List<Integer> followerIds = startClusterWithFollowerClient();
    int nodeId = followerIds.getFirst();
    int peerId = followerIds.getLast();
    for (long delayMillis : List.of(2200L, 1200L)) {
      nodes
          .cluster
          .getNetwork()
          .delayLink(new Link(nodeId, peerId), delayMillis * MILLISECOND, 5 * SECOND);
      nodes.timeline.runFor(5 * SECOND);
    }
    nodes.cutLinks(List.of(nodeId), nodes.listNodesExcept(followerIds));

    suspendNodes(List.of(nodeId), 700);
    nodes.timeline.runFor(500 * MILLISECOND);

    assertThat(nodes.readSummedBoundNanos(nodeId)).isGreaterThan(1200 * MILLISECOND);
  }

  @ParameterizedTest
  @ValueSource(longs = {2400, 2500, 2600})
  void consecutiveSuspensionsDoNotCancel(long peerSuspensionMillis) {
    List<Integer> followerIds = startClusterWithFollowerClient();
    int nodeId = followerIds.getFirst();
    nodes.cutLinks(List.of(nodeId), List.of(followerIds.getLast()));
    suspendNodes(List.of(followerIds.getLast()), peerSuspensionMillis);

    suspendWithClient(List.of(nodeId), 2500);

    assertBoundsCoverSuspension(nodeId, 2500);
  }

  @ParameterizedTest
  @ValueSource(longs = {700, 800})
  void consecutiveSuspensionsDoNotCancelAfterTheFollowersReconnect(long peerSuspensionMillis) {
    List<Integer> followerIds = startClusterWithFollowerClient();
    int nodeId = followerIds.getFirst();
    nodes.cutLinks(List.of(nodeId), List.of(followerIds.getLast()));
    suspendNodes(List.of(followerIds.getLast()), peerSuspensionMillis);
    suspendWithClient(List.of(nodeId), 700);

    nodes.restoreLinks();
    nodes.cutLinks(List.of(nodeId), nodes.listNodesExcept(followerIds));

    assertThat(nodes.readSummedBoundNanos(nodeId)).isGreaterThan(700 * MILLISECOND);
  }

  @Test
  void boundCoversConsecutiveSuspensionsOfCutOffReplicas() {
    List<Integer> followerIds = startClusterWithFollowerClient();
    int nodeId = followerIds.getFirst();
    nodes.cutLinks(List.of(client.getId()), nodes.listNodesExcept(followerIds));
    suspendWithClient(List.of(followerIds.getLast()), 800);
    suspendWithClient(List.of(nodeId), 700);

    ReadResult result = readKey();

    if (result.stalenessBoundMillis().orElseThrow() < 700) {
      throw new InvariantViolation("true bound", result.toString());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, INDEX_NODE_ID})
  void boundCoversSuspensionsOfAllMachinesInTurn(int nodeId) {
    startCluster(nodeId);
    for (int id : nodes.listNodesExcept(List.of())) {
      nodes.cutLinks(List.of(id), nodes.listNodesExcept(List.of(id)));
    }

    // Every clock loses the same time, so no comparison of clocks shows a loss.
    suspendNodes(nodeId == 1 ? List.of(1) : List.of(1, nodeId), 300);
    suspendNodes(List.of(2), 300);
    suspendNodes(List.of(3), 300);

    assertThat(readKey().stalenessBoundMillis().orElseThrow()).isBetween(900L, 2000L);
  }

  @Test
  void otherFollowersClockAddsLittleToABound() {
    List<Integer> followerIds = startClusterWithFollowerClient();
    nodes.cutLinks(List.of(client.getId()), nodes.listNodesExcept(followerIds));

    for (int index = 0; index < 40; index++) {
      assertThat(readKey().stalenessBoundMillis().orElseThrow()).isLessThan(250);
      nodes.timeline.runFor(500 * MILLISECOND);
    }
  }

  @Test
  void resumedPeerVerifiesLaterProofs() {
    List<Integer> followerIds = startClusterWithFollowerClient();
    suspendNodes(List.of(followerIds.getLast()), 1000);
    nodes.timeline.runFor(300 * MILLISECOND);
    nodes.cluster.findProcess(nodes.listNodesExcept(followerIds).getFirst()).pause();

    for (int i = 0; i < 100; i++) {
      assertThat(readKey().status()).isEqualTo(ReadStatus.FRESH);
      nodes.timeline.runFor(50 * MILLISECOND);
    }
  }

  @Test
  void peerThatHasShownTheLossDoesNotVerifyAnOlderProof() {
    startCluster(1);
    SimulatedProcess process = nodes.cluster.findProcess(1);
    process.runOnLoop(
        () ->
            process.getNode().injectFault(new Fault.SlowStage(Stage.INDEX, null, 60_000, 60_000)));
    suspendWithClient(List.of(1), 5000);

    nodes.restoreLinks();
    nodes.timeline.runFor(150 * MILLISECOND);

    assertBoundsCoverSuspension(1, 5000);
  }

  @Test
  void replicaThatWasSuspendedWithAnIndexNodeDoesNotVerifyItsBound() {
    startCluster(INDEX_NODE_ID);

    suspendWithClient(List.of(1, INDEX_NODE_ID), 5000);

    assertBoundsCoverSuspension(INDEX_NODE_ID, 5000);
  }

  private void startCluster(int preferredNodeId) {
    int indexNodeCount = preferredNodeId == INDEX_NODE_ID ? 2 : 0;
    nodes =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                3, indexNodeCount, 1, MILLISECOND, 1L << 30, 1L << 30, 60_000, LogTuning.DEFAULT));
    nodes.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    nodes.waitUntilReady("card", 1);
    client = new SimulatedClient(nodes.cluster, 200, preferredNodeId);
    readKeyFor(3 * SECOND);
    assertThat(readKey().nodeId()).isEqualTo(preferredNodeId);
  }

  /** Returns the followers. The client prefers the first. */
  private List<Integer> startClusterWithFollowerClient() {
    startCluster(1);
    int leaderId = NodeInspector.findGroup(nodes.cluster.findProcess(1).getNode(), 0).getLeaderId();
    List<Integer> followerIds = nodes.listNodesExcept(List.of(leaderId));
    client = new SimulatedClient(nodes.cluster, 201, followerIds.getFirst());
    readKeyFor(SECOND);
    nodes.timeline.runFor(SECOND);
    return followerIds;
  }

  /** Leaves the nodes cut off from the others, which the client still reaches. */
  private void suspendWithClient(List<Integer> nodeIds, long suspensionMillis) {
    nodes.cutLinks(nodeIds, nodes.listNodesExcept(nodeIds));
    nodes.timeline.runFor(10 * MILLISECOND);
    suspendNodes(nodeIds, suspensionMillis);
  }

  /** Stops the nodes, their clocks and the client's clock. */
  private void suspendNodes(List<Integer> nodeIds, long suspensionMillis) {
    List<SimulatedProcess> processes = nodeIds.stream().map(nodes.cluster::findProcess).toList();
    long startNanos = nodes.timeline.getNowNanos();
    processes.forEach(SimulatedProcess::pause);
    client.getClock().stop();
    nodes.timeline.runFor(suspensionMillis * MILLISECOND);
    processes.forEach(process -> process.getClock().omitTimeSince(startNanos));
    client.getClock().omitTimeSince(startNanos);
    processes.forEach(SimulatedProcess::resume);
  }

  private void assertBoundsCoverSuspension(int nodeId, long suspensionMillis) {
    for (int i = 0; i < 3; i++) {
      assertThat(readKey())
          .matches(
              result ->
                  result.nodeId() != nodeId
                      || result.stalenessBoundMillis().orElseThrow() >= suspensionMillis);
    }
  }

  private void readKeyFor(long durationNanos) {
    long endNanos = nodes.timeline.getNowNanos() + durationNanos;
    while (nodes.timeline.getNowNanos() < endNanos) {
      readKey();
      nodes.timeline.runFor(20 * MILLISECOND);
    }
  }

  private ReadResult readKey() {
    List<DecisionContext> contexts = new ArrayList<>();
    ReadOptions options = ReadOptions.DEFAULT.withOnStale(OnStale.MARK);
    client.runOnLoop(
        () -> client.getCore().read(List.of(new KeyRead("card", "c")), options, contexts::add));
    nodes.waitUntil(() -> !contexts.isEmpty());
    return contexts.getFirst().results().getFirst();
  }
}
