package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * A process is replaced while its group has a learner. Neither a voter's start nor the learner's
 * waits for the other's report, so the two can know different processes.
 */
class ReplacedProcessDuringMoveTest {
  private final DirectedCluster test = new DirectedCluster(3, 1);
  private final List<Integer> voterIds = test.cluster.getNewestMetadata().getPlacement(0).target();
  private final int leaderId = voterIds.get(0);
  private final int drainedId = voterIds.get(1);
  private final int keptId = voterIds.get(2);
  private final int learnerId = test.cluster.addMachine().getId();

  @AfterEach
  void closeCluster() {
    test.close();
  }

  @Test
  void learnerThatKnowsOnlyTheReplacedProcessFormsNoQuorumWithIt() {
    addLearnerWithoutLinksTo(List.of(leaderId));
    keepOnlyCut(learnerId, keptId);
    SimulatedProcess former = replaceProcess(keptId);
    test.timeline.runFor(5 * SECOND);

    assertNoSecondQuorum(former, learnerId);
  }

  @Test
  void replacedProcessFormsNoQuorumWithALearnerThatItNeverReached() {
    addLearnerWithoutLinksTo(List.of(leaderId, keptId));
    SimulatedProcess former = replaceProcess(keptId);
    test.restoreLinks();
    waitUntilMoved();

    assertNoSecondQuorum(former, learnerId);
  }

  @Test
  void voterThatKnowsOnlyTheReplacedLearnerFormsNoQuorumWithIt() {
    addLearnerWithoutLinksTo(List.of(leaderId));
    keepOnlyCut(learnerId, keptId);
    SimulatedProcess former = replaceProcess(learnerId);
    test.timeline.runFor(5 * SECOND);

    assertNoSecondQuorum(former, keptId);
  }

  @Test
  void replacedLearnerFormsNoQuorumWithAVoterThatItNeverReached() {
    test.cutLinks(List.of(learnerId), List.of(keptId));
    startMove();
    test.waitUntil(
        () -> findGroup(learnerId) != null && findGroup(learnerId).getBlockedReason() == null);
    SimulatedProcess former = replaceProcess(learnerId);
    test.restoreLinks();
    waitUntilMoved();

    assertNoSecondQuorum(former, keptId);
  }

  private void startMove() {
    getMachine(learnerId).startProcess();
    test.waitUntil(() -> test.cluster.getNewestMetadata().findNode(learnerId) != null);
    test.cluster.sendAdminCommand(getMachine(leaderId), new AdminCommand.Drain(drainedId), _ -> {});
  }

  private void addLearnerWithoutLinksTo(List<Integer> peerIds) {
    // The learner must reach the metadata leader until it has joined.
    test.cutLinks(List.of(learnerId), peerIds.stream().filter(id -> id != leaderId).toList());
    startMove();
    test.waitUntil(() -> !findGroup(keptId).getMembership().learners().isEmpty());
    test.cutLinks(List.of(learnerId), peerIds);
    test.timeline.runFor(SECOND);
    assertThat(findGroup(keptId).getMembership().learners()).containsExactly(learnerId);
  }

  private void keepOnlyCut(int firstId, int secondId) {
    test.restoreLinks();
    test.cutLinks(List.of(firstId), List.of(secondId));
  }

  private SimulatedProcess replaceProcess(int nodeId) {
    SimulatedMachine machine = getMachine(nodeId);
    machine.getProcess().pause();
    return machine.replaceProcess(machine.getDisk().copy());
  }

  private void waitUntilMoved() {
    test.waitUntil(() -> findGroup(drainedId) == null);
  }

  /** Resumes {@code former}, which reaches only {@code peerId}. The move must finish afterwards. */
  private void assertNoSecondQuorum(SimulatedProcess former, int peerId) {
    SimulatedMachine machine = getMachine(former.getNodeId());
    test.restoreLinks();
    test.cutLinks(List.of(peerId), List.of(leaderId, drainedId));
    machine.routeToFormerProcess(Set.of(peerId));
    former.resume();
    test.timeline.runFor(3 * SECOND);

    assertThat(findGroup(peerId).getLeaderId()).isNotIn(peerId, machine.getId());

    machine.killFormerProcess();
    machine.killProcess();
    machine.startProcess();
    test.restoreLinks();
    waitUntilMoved();
  }

  private SimulatedMachine getMachine(int nodeId) {
    return test.cluster.getMachines().get(nodeId - 1);
  }

  private RaftGroup findGroup(int nodeId) {
    return NodeInspector.findGroup(test.cluster.findProcess(nodeId).getNode(), 0);
  }
}
