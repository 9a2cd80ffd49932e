package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The runbook's procedures for lost nodes and full disks end. */
class OperatorRecoveryTest {
  private DirectedCluster test;
  private SimulatedClient client;
  private int eventCount;

  @AfterEach
  void closeCluster() {
    test.close();
  }

  @Test
  void pairRecoversWithItsRemovedVoterAfterTheLostOneIsDrained() {
    startCluster(5, 10);
    int partition =
        IntStream.range(0, 10)
            .filter(each -> getTarget(each).containsAll(List.of(4, 5)))
            .findFirst()
            .orElseThrow();
    int survivorId = getTarget(partition).stream().filter(id -> id < 4).findFirst().orElseThrow();
    // The lost node's replacement then precedes the removed voter in the placement.
    int lostId = getTarget(partition).stream().filter(id -> id >= 4).findFirst().orElseThrow();
    int removedId = 4 + 5 - lostId;
    for (int nodeId : List.of(removedId, lostId)) {
      getMachine(nodeId).killProcess();
      test.timeline.runFor(3 * SECOND);
    }
    getMachine(removedId).startProcess();
    test.timeline.runFor(3 * SECOND);
    test.runCommand(1, new AdminCommand.Drain(lostId));
    test.waitUntil(() -> !getTarget(partition).contains(lostId));
    test.timeline.runFor(SECOND);

    trustDisks(List.of(removedId, survivorId));

    long lastIndex = getGroup(survivorId, partition).getLastIndex();
    test.waitUntil(() -> getGroup(survivorId, partition).getCommitIndex() > lastIndex);
  }

  @Test
  void recoverLowersAVoteFloorThatOnlyTheLostNodeReaches() {
    startCluster(3, 1);
    int leaderId = getGroup(1, 0).getLeaderId();
    List<Integer> followerIds = test.listNodesExcept(List.of(leaderId));
    followerIds.forEach(nodeId -> getMachine(nodeId).killProcess());
    test.startWrite(client, SimulatedPipeline.PAYMENTS, List.of(createEvent()));
    test.timeline.runFor(SECOND);
    // It can report, but not win an election.
    getMachine(leaderId).getProcess().setWalStalled(true);
    followerIds.forEach(nodeId -> getMachine(nodeId).startProcess());
    test.waitUntil(
        () -> followerIds.stream().allMatch(id -> getGroup(id, 0).getBlockedReason() == null));
    getMachine(leaderId).killProcess();
    test.timeline.runFor(10 * SECOND);
    RaftGroup group = getGroup(followerIds.getFirst(), 0);
    assertThat(group.getBlockedReason()).endsWith("log entries from nodes [" + leaderId + "]");

    trustDisks(followerIds);

    long lastIndex = group.getLastIndex();
    test.waitUntil(() -> group.getCommitIndex() > lastIndex);
  }

  @Test
  void drainOfANodeWithAFullDiskEnds() {
    startCluster(4, 4);
    getMachine(4).getProcess().setWalStalled(true);

    test.runCommand(1, new AdminCommand.Drain(4));

    test.waitUntil(() -> test.cluster.getNewestMetadata().findNode(4).state() == NodeState.REMOVED);
  }

  @Test
  void receiversOfADrainStayReady() {
    startCluster(4, 8);
    test.timeline.runFor(SECOND);

    test.cluster.sendAdminCommand(getMachine(1), new AdminCommand.Drain(4), _ -> {});

    test.waitUntil(
        () -> {
          for (int nodeId : List.of(1, 2, 3)) {
            assertThat(getMachine(nodeId).getProcess().getNode().findUnreadyReason()).isNull();
          }
          return test.cluster.getNewestMetadata().findNode(4).state() == NodeState.REMOVED;
        });
  }

  @Test
  void replicaStopsIfItsGroupWasRecoveredWithoutItsCommits() {
    startCluster(3, 1);
    int returningId = getGroup(1, 0).getLeaderId();
    List<Integer> restoredIds = test.listNodesExcept(List.of(returningId));
    List<SimulatedDisk> backups =
        restoredIds.stream().map(nodeId -> getMachine(nodeId).getDisk().copy()).toList();
    Runnable rollback = test.cluster.getObserver().prepareRollback(0);
    long recoveredIndex = getGroup(returningId, 0).getLastIndex();
    // No entry of the recovered group can conflict with one that is in a snapshot.
    while (getGroup(returningId, 0).getSnapshot().index() < recoveredIndex + 20) {
      test.writeEvents(client, SimulatedPipeline.PAYMENTS, List.of(createEvent()));
    }
    test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    rollback.run();
    for (int nodeId : restoredIds) {
      getMachine(nodeId).replaceDisk(backups.get(restoredIds.indexOf(nodeId)));
      getMachine(nodeId).startProcess();
    }
    test.timeline.runFor(SECOND);
    for (int nodeId : restoredIds) {
      getMachine(nodeId).getProcess().getNode().trustDisk(groupId -> groupId == 0);
    }
    test.timeline.runFor(3 * SECOND);

    getMachine(returningId).startProcess();

    assertThatThrownBy(() -> test.timeline.runFor(3 * SECOND))
        .hasMessageContainingAll("ends at index", "recovered without this node");
  }

  private void startCluster(int nodeCount, int partitionCount) {
    LogTuning tuning = new LogTuning(300, 300 * MILLISECOND, 100);
    test =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                nodeCount, 0, partitionCount, MILLISECOND, 1L << 30, 1L << 30, 3_600_000, tuning));
    test.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    test.waitUntilReady("card", 1);
    client = test.connectClient();
  }

  private Map<String, ?> createEvent() {
    return Map.of(
        "event_id", "e-" + ++eventCount, "event_time", test.timeline.getWallMillis(), "card", "c");
  }

  private void trustDisks(List<Integer> nodeIds) {
    for (int nodeId : nodeIds) {
      SimulatedProcess process = test.cluster.findProcess(nodeId);
      process.runOnLoop(() -> process.getNode().trustDisk(_ -> true));
    }
  }

  private List<Integer> getTarget(int partition) {
    return test.cluster.getNewestMetadata().getPlacement(partition).target();
  }

  private SimulatedMachine getMachine(int nodeId) {
    return test.cluster.getMachines().get(nodeId - 1);
  }

  private RaftGroup getGroup(int nodeId, int partition) {
    return NodeInspector.findGroup(test.cluster.findProcess(nodeId).getNode(), partition);
  }
}
