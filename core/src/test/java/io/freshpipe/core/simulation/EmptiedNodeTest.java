package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteResult;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An emptied node serves from its peers' bases and recent history, before old history arrives. */
class EmptiedNodeTest {

  private final DirectedCluster directed =
      new DirectedCluster(
          new SimulatedCluster.Shape(
              3,
              0,
              1,
              MILLISECOND,
              1L << 30,
              1L << 30,
              3_600_000,
              new LogTuning(500, 5 * SECOND, 5)));
  private final SimulatedMachine machine = directed.cluster.getMachines().getLast();

  @AfterEach
  void closeCluster() {
    directed.close();
  }

  @Test
  void failedBaseCopyMakesNoOldHistoryUrgent() {
    writeOldHistory("payments");
    machine.setFileTransferBlocked(true);
    restartEmptyWithoutRepair();
    directed.waitUntil(
        () -> machine.getProcess().getNode().findUnreadyReason().contains("building its views"));
    directed.timeline.runFor(3 * SECOND);
    machine.setFileTransferBlocked(false);

    assertServesBeforeOldHistoryArrives();
  }

  @Test
  void nodeWithoutDiskSpaceSaysSo() {
    writeOldHistory("payments");
    restartEmptyWithoutRepair();
    machine.getDisk().getFiles().setCapacityBytes(0);

    directed.timeline.runFor(10 * SECOND);

    assertThat(machine.getProcess().getNode().findUnreadyReason()).contains("disk space");
  }

  @Test
  void pairTakesWritesBeforeItsEmptiedVoterHasCopiedHistory() {
    writeOldHistory("payments");
    directed.cluster.getMachines().getFirst().killProcess();
    directed.timeline.runFor(20 * SECOND);
    machine.setFileTransferBlocked(true);
    restartEmptyWithoutRepair();
    List<WriteResult> results =
        directed.writeEvents(
            directed.connectClient(),
            "payments",
            List.of(
                Map.of(
                    "event_id",
                    "new",
                    "event_time",
                    directed.timeline.getWallMillis(),
                    "card",
                    "c")));

    assertThat(results).singleElement().matches(WriteResult::isAcknowledged);
    assertThat(machine.getDisk().listHistoryFiles())
        .noneMatch(name -> name.contains("/000000000000000001-"));
  }

  @Test
  @ExpectedToFail(
      value = "No disk shows that the third log is complete, so an operator must decide",
      withExceptions = TimeoutException.class)
  void twoEmptiedReplicasResumeFromTheThirdLog() throws TimeoutException {
    writeOldHistory("payments");
    List<SimulatedMachine> emptied = directed.cluster.getMachines().subList(1, 3);
    emptied.forEach(SimulatedMachine::killProcess);
    emptied.forEach(each -> each.replaceDisk(new SimulatedDisk()));
    emptied.forEach(SimulatedMachine::startProcess);

    waitForProof(1);
  }

  private void waitForProof(int nodeId) throws TimeoutException {
    directed.timeline.runFor(SECOND);
    RaftGroup group = NodeInspector.findGroup(directed.cluster.findProcess(nodeId).getNode(), 0);
    long proofNanos = group.getProofNanos();
    if (!directed.timeline.runUntil(() -> group.getProofNanos() > proofNanos, 30 * SECOND)) {
      String reason =
          NodeInspector.findGroup(directed.cluster.findProcess(2).getNode(), 0).getBlockedReason();
      assertThat(reason).contains("started from old or empty disks");
      throw new TimeoutException(reason);
    }
  }

  @Test
  void viewWithoutEventsMakesNoOldHistoryUrgent() {
    writeOldHistory("closures");
    restartEmptyWithoutRepair();

    assertServesBeforeOldHistoryArrives();
  }

  @Test
  void deadPeerMakesNoOldHistoryUrgent() {
    writeOldHistory("payments");
    directed.cluster.getMachines().getFirst().killProcess();
    directed.timeline.runFor(20 * SECOND);
    restartEmptyWithoutRepair();

    assertServesBeforeOldHistoryArrives();
  }

  private void writeOldHistory(String viewStream) {
    directed.applyPipeline(
        1,
        """
      streams:
        payments: {retention: 2h, fields: {card: string}, keys: {card: card}}
        closures: {retention: 2h, fields: {card: string}, keys: {card: card}}
      views:
        card:
          version: 1
          entity: card
          features:
            event_count: {stream: %s, function: count, window: 1h}
      """
            .formatted(viewStream));
    directed.waitUntilReady("card", 1);
    SimulatedClient client = directed.connectClient();
    for (int i = 0; i < 200; i++) {
      long nowMillis = directed.timeline.getWallMillis();
      directed.writeEvents(
          client,
          "payments",
          List.of(Map.of("event_id", "e" + i, "event_time", nowMillis, "card", "c" + i)));
      directed.timeline.runFor(SECOND);
    }
  }

  private void restartEmptyWithoutRepair() {
    machine.killProcess();
    machine.replaceDisk(new SimulatedDisk());
    machine.startProcess();
    machine.getProcess().setWorkersStalled(WorkClass.REPAIR, true);
  }

  private void assertServesBeforeOldHistoryArrives() {
    directed.waitUntil(() -> machine.getProcess().getNode().findUnreadyReason() == null);
    assertThat(machine.getDisk().listHistoryFiles())
        .noneMatch(name -> name.contains("/000000000000000001-"));

    machine.getProcess().setWorkersStalled(WorkClass.REPAIR, false);
    directed.waitUntil(() -> NodeInspector.holdsAllData(machine.getProcess().getNode()));
  }
}
