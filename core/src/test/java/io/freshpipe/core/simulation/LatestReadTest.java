package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.core.consensus.raft.CommitReport;
import io.freshpipe.core.consensus.raft.Membership;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.node.Fault;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.Stage;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code latest} read takes one round trip, and includes all that any replica has served. */
class LatestReadTest {
  private final DirectedCluster nodes = new DirectedCluster(3, 1);
  private final int leaderId = getGroup(1).getLeaderId();
  private final int firstId = nodes.listNodesExcept(List.of(leaderId)).getFirst();
  private final int secondId = nodes.listNodesExcept(List.of(leaderId)).getLast();

  @BeforeEach
  void applyPipeline() {
    nodes.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    nodes.waitUntilReady("card", 1);
  }

  @AfterEach
  void closeCluster() {
    nodes.close();
  }

  @Test
  void readDoesNotWaitForAnUncommittedWrite() {
    delayDisks(leaderId, firstId, secondId);
    startWrite();

    for (int nodeId : List.of(leaderId, firstId, secondId)) {
      assertThat(readOffset(nodeId, true)).isZero();
    }
  }

  @Test
  void boundCoversAnUncommittedWriteFromBeforeASuspension() {
    List<Integer> nodeIds = List.of(leaderId, firstId, secondId);
    nodeIds.forEach(nodeId -> getMachine(nodeId).setExtraDiskNanos(SECOND));
    startWrite();
    nodes.suspendNodes(List.of(firstId), 250);

    Response.Context answer = readKey(firstId, true);

    assertThat(answer.offset()).isZero();
    assertThat(answer.boundNanos()).isBetween(250 * MILLISECOND, 400 * MILLISECOND);
  }

  @Test
  void followersWithNoUncommittedEntryNeedNoLeader() {
    startWrite();
    nodes.cutLinks(List.of(leaderId), List.of(firstId, secondId));

    for (int index = 0; index < 10; index++) {
      long startNanos = nodes.timeline.getNowNanos();
      assertThat(readOffset(index % 2 == 0 ? firstId : secondId, true)).isEqualTo(1);
      assertThat(nodes.timeline.getNowNanos() - startNanos).isLessThan(10 * MILLISECOND);
      nodes.timeline.runFor(20 * MILLISECOND);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void readsBesideABusyLeaderThatIsCutOffWaitForNoElection(int cutDelayMillis) {
    SimulatedClient writer = nodes.connectClient();
    SimulatedClient reader = new SimulatedClient(nodes.cluster, 200, firstId);
    for (int index = 0; index < 400; index++) {
      Map<String, ?> event =
          Map.of("event_id", index, "event_time", nodes.timeline.getWallMillis(), "card", "c-1");
      nodes.timeline.schedule(
          index * MILLISECOND,
          () -> nodes.startWrite(writer, SimulatedPipeline.PAYMENTS, List.of(event)));
    }
    nodes.timeline.runFor((200 + cutDelayMillis) * MILLISECOND);
    nodes.cutLinks(List.of(leaderId), List.of(firstId, secondId, reader.getId()));

    for (int index = 0; index < 20; index++) {
      long startNanos = nodes.timeline.getNowNanos();
      assertThat(nodes.readKey(reader, new KeyRead("card", "c-1")).status())
          .isEqualTo(ReadStatus.FRESH);
      assertThat(nodes.timeline.getNowNanos() - startNanos)
          .as("read %d", index)
          .isLessThan(100 * MILLISECOND);
      nodes.timeline.runFor(20 * MILLISECOND);
    }
  }

  @Test
  void followerThatLacksItsPeersEntryReleasesNoRead() {
    nodes.cutLinks(List.of(secondId), List.of(leaderId));
    startWrite();
    Request read = new Request.Read(1, 0, "card", 1, "c-1".getBytes(UTF_8), 0, true, 50);

    assertThat(nodes.sendRequest(secondId, read)).isInstanceOf(Response.Failure.class);
  }

  @Test
  void deposedLeaderProvesNothing() {
    CommitReport leader = new CommitReport(0, 4, 10, 10, List.of(1, 2, 3));
    CommitReport follower = new CommitReport(0, 4, 9, 9, List.of());
    CommitReport laterFollower = new CommitReport(0, 5, 10, 10, List.of());

    assertThat(CommitReport.provesWatermark(10, Map.of(1, leader, 2, follower))).isTrue();
    assertThat(CommitReport.provesWatermark(10, Map.of(1, leader, 2, laterFollower))).isFalse();
  }

  @Test
  void lastIndexesOfAMinorityCoverNothing() {
    CommitReport report = new CommitReport(0, 4, 10, 10, List.of());
    Membership membership = new Membership(List.of(1, 2, 3), List.of(4), 0);

    assertThat(CommitReport.isCoveredByMajority(10, membership, Map.of(1, report, 4, report)))
        .isFalse();
    assertThat(CommitReport.isCoveredByMajority(10, membership, Map.of(1, report, 2, report)))
        .isTrue();
  }

  @Test
  void readIncludesWhatOnlyAnotherFollowerHasCommitted() {
    commitOnFirstFollowerOnly();
    long startNanos = nodes.timeline.getNowNanos();

    assertThat(readOffset(secondId, true)).isEqualTo(1);
    assertThat(nodes.timeline.getNowNanos() - startNanos).isLessThan(10 * MILLISECOND);
  }

  @Test
  void readWaitsForAStalledIndexThatHasEveryRecord() {
    nodes
        .cluster
        .findProcess(firstId)
        .getNode()
        .injectFault(new Fault.SlowStage(Stage.INDEX, 0, 3500, 3500));
    nodes.timeline.runFor(3 * SECOND);

    Request read = new Request.Read(1, 0, "card", 1, "c-1".getBytes(UTF_8), 0, true, 1000);
    assertThat(((Response.Context) nodes.sendRequest(firstId, read)).boundNanos())
        .isLessThan(SECOND);
  }

  @Test
  void reportsOfAMajorityReleaseNoRead() {
    commitOnFirstFollowerOnly();
    nodes.cutLinks(List.of(firstId), List.of(secondId));

    assertThat(readOffset(secondId, true)).isEqualTo(1);
  }

  @Test
  void restartedReplicaReportsOnlyAfterAProof() {
    commitOnFirstFollowerOnly();
    getMachine(firstId).killProcess();
    getMachine(firstId).startProcess();
    nodes.timeline.runFor(SECOND / 10);

    assertThat(getGroup(firstId).createCommitReport()).isNull();
  }

  /** Another process of its node may have acknowledged entries that it lacks. */
  @Test
  void replicaThatRepeatsTheRestartRuleReportsOnlyAfterALaterProof() {
    assertThat(getGroup(firstId).createCommitReport()).isNotNull();

    getMachine(firstId).getProcess().runOnLoop(() -> getGroup(firstId).repeatRestartRule());

    nodes.waitUntil(() -> getGroup(firstId).createCommitReport() == null);
    nodes.waitUntil(() -> getGroup(firstId).createCommitReport() != null);
  }

  @Test
  void newLeaderReportsOnlyAfterACommitInItsTerm() {
    delayDisks(firstId, secondId);
    getMachine(leaderId).killProcess();
    nodes.waitUntil(() -> getGroup(firstId).isLeader() || getGroup(secondId).isLeader());
    RaftGroup leader = getGroup(getGroup(firstId).isLeader() ? firstId : secondId);

    assertThat(leader.createCommitReport()).isNull();
    nodes.waitUntil(() -> leader.createCommitReport() != null);
  }

  @Test
  void voterInAnotherTermVoidsThePoll() {
    CommitReport leader = new CommitReport(0, 4, 10, 11, List.of(1, 2));

    assertThat(
            CommitReport.findCoveringIndex(
                Map.of(1, leader, 2, new CommitReport(0, 4, 11, 11, List.of()))))
        .hasValue(11);
    assertThat(
            CommitReport.findCoveringIndex(
                Map.of(1, leader, 2, new CommitReport(0, 5, 11, 11, List.of()))))
        .isEmpty();
  }

  private void commitOnFirstFollowerOnly() {
    delayDisks(secondId);
    nodes.cluster.getNetwork().cutLink(new Link(firstId, leaderId));
    startWrite();
    assertThat(readOffset(firstId, false)).isEqualTo(1);
    assertThat(getGroup(leaderId).getCommitIndex()).isLessThan(getGroup(firstId).getCommitIndex());
  }

  private void delayDisks(int... nodeIds) {
    for (int nodeId : nodeIds) {
      getMachine(nodeId).setExtraDiskNanos(100 * MILLISECOND);
    }
  }

  private void startWrite() {
    nodes.startWrite(
        nodes.connectClient(),
        SimulatedPipeline.PAYMENTS,
        List.of(
            Map.of("event_id", 1, "event_time", nodes.timeline.getWallMillis(), "card", "c-1")));
    nodes.timeline.runFor(35 * MILLISECOND);
  }

  private long readOffset(int nodeId, boolean isLatest) {
    return readKey(nodeId, isLatest).offset();
  }

  private Response.Context readKey(int nodeId, boolean isLatest) {
    Request read = new Request.Read(1, 0, "card", 1, "c-1".getBytes(UTF_8), 0, isLatest, 1000);
    return (Response.Context) nodes.sendRequest(nodeId, read);
  }

  private SimulatedMachine getMachine(int nodeId) {
    return nodes.cluster.getMachines().get(nodeId - 1);
  }

  private RaftGroup getGroup(int nodeId) {
    return NodeInspector.findGroup(nodes.cluster.findProcess(nodeId).getNode(), 0);
  }
}
