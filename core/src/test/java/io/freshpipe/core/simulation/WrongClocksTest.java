package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Cluster time while the running nodes have no majority of correct clocks. */
class WrongClocksTest {
  @AutoClose private DirectedCluster nodes;

  @ParameterizedTest
  @ValueSource(longs = {-7_200_000, 7_200_000})
  void coldStartWaitsForAMajorityOfAllClocks(long errorMillis) {
    nodes = new DirectedCluster(5, 5);
    nodes.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    List.of(4, 5).forEach(id -> getMachine(id).setWallErrorMillis(errorMillis));

    for (int nodeId : List.of(4, 5, 1, 2)) {
      getMachine(nodeId).startProcess();
      nodes.timeline.runFor(2 * SECOND);
      assertThat(getNode(nodeId).findUnreadyReason()).isNotNull();
    }
    assertThat(getNode(4).findUnreadyReason()).contains("wall clocks");
    getMachine(3).startProcess();

    List.of(1, 2, 3, 4, 5).forEach(this::assertReadyWithTrueTime);
  }

  @Test
  void replicaNodesStartWithoutAsManyIndexNodes() {
    restartOnlyReplicaNodes(3);

    List.of(1, 2, 3).forEach(id -> assertThat(getNode(id).findUnreadyReason()).isNull());
    List.of(1, 2, 3).forEach(this::assertTrueTime);
    Map<String, ?> event =
        Map.of("event_id", 1, "event_time", nodes.timeline.getWallMillis(), "card", "c");
    assertThat(nodes.writeEvents(nodes.connectClient(), SimulatedPipeline.PAYMENTS, List.of(event)))
        .singleElement()
        .matches(WriteResult::isAcknowledged);
  }

  @Test
  void timeOfHalfOfTheMachinesServesNoRead() {
    restartOnlyReplicaNodes(3);
    List.of(1, 2, 3).forEach(id -> getMachine(id).setWallErrorMillis(7_200_000));
    nodes.timeline.runFor(15 * SECOND);

    List.of(4, 5, 6).forEach(id -> getMachine(id).startProcess());
    nodes.timeline.runFor(5 * SECOND);

    List.of(1, 4)
        .forEach(id -> assertThat(getNode(id).findUnreadyReason()).contains("wall clocks"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eightWrongClocksOfSeventeenChangeNoTime(boolean isColdStart) {
    nodes = new DirectedCluster(17, 17);
    if (isColdStart) {
      nodes.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    }
    for (int nodeId = 1; nodeId <= 8; nodeId++) {
      getMachine(nodeId).setWallErrorMillis(7_200_000);
      getMachine(nodeId).startProcess();
    }
    nodes.timeline.runFor(3 * SECOND);
    nodes.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    nodes.timeline.runFor(3 * SECOND);

    nodes.listNodesExcept(List.of()).forEach(this::assertReadyWithTrueTime);
  }

  @Test
  @ExpectedToFail(
      value = "a minority of the machines cannot tell whether all of their clocks are wrong",
      withExceptions = InvariantViolation.class)
  void replicaNodesStartWithoutMoreIndexNodes() {
    restartOnlyReplicaNodes(4);

    String reason = getNode(1).findUnreadyReason();

    if (reason != null && reason.contains("wall clocks")) {
      throw new InvariantViolation("progress", reason);
    }
  }

  @Test
  void failuresGiveAMinorityOfClocksNoMajority() {
    nodes = new DirectedCluster(5, 5);
    List<Integer> hostIds = nodes.cluster.getNewestMetadata().metadataPlacement().hosts();
    nodes.listNodesExcept(hostIds).forEach(id -> getMachine(id).killProcess());
    hostIds.subList(0, 2).forEach(id -> getMachine(id).setWallErrorMillis(7_200_000));

    nodes.timeline.runFor(20 * SECOND);

    hostIds.forEach(this::assertTrueTime);
  }

  @ParameterizedTest
  @CsvSource({"1, 1500", "2, 1500", "1, -3600000", "2, -3600000"})
  void restartBesideADeadNodeTakesThePeersTime(int wrongNodeId, long errorMillis) {
    nodes = new DirectedCluster(3, 2);
    getMachine(wrongNodeId).setWallErrorMillis(errorMillis);
    getMachine(3).killProcess();
    nodes.timeline.runFor(15 * SECOND);

    getMachine(1).killProcess();
    getMachine(1).startProcess();

    assertReadyWithTrueTime(1);
  }

  @Test
  void resumedNodeBesideADeadNodeTakesThePeersTime() {
    resumeNodeBesideDeadNode();

    List.of(1, 3).forEach(this::assertReadyWithTrueTime);
  }

  @Test
  @ExpectedToFail(
      value = "two starting nodes cannot tell which of their clocks is right",
      withExceptions = InvariantViolation.class)
  void pairWithDifferentClocksRestartsTogetherBesideADeadNode() {
    nodes = new DirectedCluster(3, 2);
    getMachine(2).setWallErrorMillis(1500);
    getMachine(3).killProcess();
    nodes.timeline.runFor(15 * SECOND);
    List.of(1, 2).forEach(id -> getMachine(id).killProcess());
    List.of(1, 2).forEach(id -> getMachine(id).startProcess());
    nodes.timeline.runFor(10 * SECOND);

    String reason = getNode(1).findUnreadyReason();

    if (reason != null && reason.contains("wall clocks")) {
      throw new InvariantViolation("progress", reason);
    }
  }

  @Test
  void readOnANodeWithNoTrustedTimeNamesTheClocks() {
    nodes = new DirectedCluster(3, 1);
    nodes.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    nodes.waitUntilReady("card", 1);
    nodes.timeline.runFor(5 * SECOND);
    nodes.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    getMachine(2).setWallErrorMillis(1500);
    List.of(1, 2).forEach(id -> getMachine(id).startProcess());
    nodes.timeline.runFor(SECOND);

    Response response =
        nodes.sendRequest(1, new Request.Read(1, 0, "card", 1, new byte[] {1}, 0, false, 0));

    assertThat(((Response.Failure) response).message()).contains("wall clocks");
  }

  @Test
  void readsAreRefusedUntilTheTimeReachesALogThatIsAhead() {
    nodes = new DirectedCluster(3, 1);
    nodes.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    nodes.waitUntilReady("card", 1);
    SimulatedClient client = nodes.connectClient();
    setAllClockErrors(20_000);
    nodes.writeEvents(
        client,
        SimulatedPipeline.PAYMENTS,
        List.of(Map.of("event_id", 1, "event_time", nodes.timeline.getWallMillis(), "card", "c")));
    setAllClockErrors(0);

    ReadResult result = nodes.readKey(client, new KeyRead("card", "c"));

    assertThat(result.status()).isEqualTo(ReadStatus.REFUSED);
    assertThat(result.error()).contains("ahead of cluster time");
    assertThat(getNode(1).collectMetrics().report().health().clockProblem())
        .contains("ahead of cluster time");
    nodes.timeline.runFor(20 * SECOND);
    assertThat(nodes.readKey(client, new KeyRead("card", "c")).status())
        .isEqualTo(ReadStatus.FRESH);
  }

  /** Stops both clocks of node 3 for 8 s, during which node 2 fails. */
  private void resumeNodeBesideDeadNode() {
    nodes = new DirectedCluster(SimulatedCluster.Shape.SINGLE_PARTITION);
    SimulatedProcess process = nodes.cluster.findProcess(3);
    long startNanos = nodes.timeline.getNowNanos();
    process.pause();
    getMachine(2).killProcess();
    nodes.timeline.runFor(8 * SECOND);
    process.getClock().omitTimeSince(startNanos);
    getMachine(3).setWallErrorMillis(-8000);
    process.resume();
    nodes.timeline.runFor(2 * SECOND);
  }

  private void restartOnlyReplicaNodes(int indexNodeCount) {
    nodes =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                3,
                indexNodeCount,
                4,
                Timeline.MILLISECOND,
                1L << 30,
                1L << 30,
                60_000,
                LogTuning.DEFAULT));
    nodes.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    nodes.waitUntilReady("card", 1);
    nodes.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    List.of(1, 2, 3).forEach(id -> getMachine(id).startProcess());
    nodes.timeline.runFor(20 * SECOND);
  }

  private void setAllClockErrors(long errorMillis) {
    nodes.cluster.getMachines().forEach(machine -> machine.setWallErrorMillis(errorMillis));
    nodes.timeline.runFor(SECOND);
  }

  private void assertReadyWithTrueTime(int nodeId) {
    nodes.waitUntil(() -> getNode(nodeId).findUnreadyReason() == null);
    assertTrueTime(nodeId);
  }

  private void assertTrueTime(int nodeId) {
    assertThat(NodeInspector.getClusterTimeMillis(getNode(nodeId)) - nodes.timeline.getWallMillis())
        .isBetween(-100L, 100L);
  }

  private SimulatedNode getNode(int nodeId) {
    return nodes.cluster.findProcess(nodeId).getNode();
  }

  private SimulatedMachine getMachine(int nodeId) {
    return nodes.cluster.getMachines().get(nodeId - 1);
  }
}
