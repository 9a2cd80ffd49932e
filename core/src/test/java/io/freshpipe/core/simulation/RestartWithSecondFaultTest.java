package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.node.Fault;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.node.VoterRemovalCheck;
import io.freshpipe.protocol.message.Stage;
import java.util.SplittableRandom;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node restarts, and a second fault affects the removal of a voter. */
class RestartWithSecondFaultTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(new SplittableRandom(1), SimulatedCluster.Shape.SINGLE_PARTITION);
  private final Timeline timeline = cluster.getTimeline();

  @BeforeEach
  void startCluster() {
    timeline.runFor(3 * SECOND);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"1, 2, 3", "1, 3, 2", "2, 1, 3", "2, 3, 1", "3, 1, 2", "3, 2, 1"})
  void shutdownWaitOutlastsAPauseOfTheHealthyPeer(int healthyId, int stoppingId, int failedId)
      throws TimeoutException {
    long deadlineNanos = timeline.getNowNanos() + VoterRemovalCheck.TIMEOUT.toNanos();
    SimulatedNode.RemovalCheck check = startShutdown(stoppingId, failedId);

    cluster.findProcess(healthyId).pause();
    assertThat(waitForRemoval(check, 700 * MILLISECOND)).isFalse();
    cluster.findProcess(healthyId).resume();
    assertThat(waitForRemoval(check, deadlineNanos - timeline.getNowNanos())).isTrue();
    getMachine(stoppingId).killProcess();
    getMachine(stoppingId).startProcess();

    waitForProof(stoppingId);
  }

  @Test
  void shutdownWaitOutlastsALateChangeOfLeader() throws TimeoutException {
    long deadlineNanos = timeline.getNowNanos() + VoterRemovalCheck.TIMEOUT.toNanos();
    SimulatedNode.RemovalCheck check = startShutdown(1, 3);
    assertThat(waitForRemoval(check, 4 * SECOND)).isFalse();
    assertThat(getGroup(1).isLeader()).isTrue();

    // The new leader waits anew for node 3.
    SimulatedProcess stopping = cluster.findProcess(1);
    stopping.runOnLoop(stopping.getNode()::beginShutdown);

    assertThat(waitForRemoval(check, deadlineNanos - timeline.getNowNanos())).isTrue();
    assertThat(getGroup(2).isLeader()).isTrue();
    getMachine(1).killProcess();
    getMachine(1).startProcess();
    waitForProof(1);
  }

  @Test
  void shutdownWaitOutlastsRepeatedChangesOfLeader() {
    cluster.findProcess(3).pause();
    SimulatedNode.RemovalCheck check = cluster.findProcess(2).getNode().createVoterRemovalCheck();
    long deadlineNanos = timeline.getNowNanos() + VoterRemovalCheck.TIMEOUT.toNanos();

    while (!waitForRemoval(check, 3 * SECOND)) {
      assertThat(timeline.getNowNanos()).isLessThan(deadlineNanos);
      SimulatedProcess leader = cluster.findProcess(getGroup(1).isLeader() ? 1 : 2);
      leader.runOnLoop(
          () -> leader.getNode().injectFault(new Fault.SlowStage(Stage.LOG, 0, 2000, 2000)));
    }

    assertThat(getGroup(2).getReportedMembership().voters()).containsOnly(1, 2);
  }

  @Test
  void shutdownWaitEndsWhenTheHealthyPeerExits() {
    SimulatedNode.RemovalCheck check = startShutdown(2, 3);

    getMachine(1).killProcess();

    assertThat(waitForRemoval(check, SECOND)).isTrue();
  }

  @Test
  void shutdownWaitOutlastsAPauseAtItsStart() throws TimeoutException {
    cluster.findProcess(3).pause();
    cluster.findProcess(1).pause();
    SimulatedNode.RemovalCheck check = cluster.findProcess(2).getNode().createVoterRemovalCheck();

    boolean hasEnded = waitForRemoval(check, 700 * MILLISECOND);
    cluster.findProcess(1).resume();
    if (!hasEnded) {
      waitForRemoval(check, VoterRemovalCheck.TIMEOUT.toNanos() - 700 * MILLISECOND);
    }
    getMachine(2).killProcess();
    getMachine(2).startProcess();

    waitForProof(2);
  }

  @Test
  void partitionResumesBesideAFullDiskWithPreallocatedWal() throws TimeoutException {
    getMachine(3).getDisk().getFiles().setCapacityBytes(0);
    getMachine(3).getDisk().limitWal(8 << 20);
    getMachine(2).killProcess();
    timeline.runFor(3 * SECOND);
    // The preallocated WAL files are exhausted.
    cluster.findProcess(3).setWalStalled(true);

    getMachine(2).startProcess();

    RaftGroup group = getGroup(1);
    long lastIndex = group.getLastIndex();
    if (!timeline.runUntil(
        () -> group.getReportedMembership().isVoter(2) && group.getCommitIndex() >= lastIndex,
        30 * SECOND)) {
      throw new TimeoutException("node 2 is not a voter of " + group.getReportedMembership());
    }
    waitForProof(2);
  }

  @Test
  void voterInACrashLoopIsRemoved() {
    // Each process ends before its first reply to an append, and the next starts within 1 s.
    for (int startCount = 0; startCount < 20; startCount++) {
      getMachine(3).killProcess();
      timeline.runFor(700 * MILLISECOND);
      getMachine(3).startProcess();
      RaftGroup group = getGroup(3);
      assertThat(
              timeline.runUntil(() -> group.getBlockedReason() == null, SECOND, MILLISECOND / 100))
          .isTrue();
    }

    assertThat(getGroup(1).getReportedMembership().voters()).containsOnly(1, 2);
  }

  /** Pauses {@code failedId}, and runs the first 4 s of the wait of {@code stoppingId}. */
  private SimulatedNode.RemovalCheck startShutdown(int stoppingId, int failedId) {
    cluster.findProcess(failedId).pause();
    SimulatedNode.RemovalCheck check =
        cluster.findProcess(stoppingId).getNode().createVoterRemovalCheck();
    assertThat(waitForRemoval(check, 4 * SECOND)).isFalse();
    return check;
  }

  private boolean waitForRemoval(SimulatedNode.RemovalCheck check, long timeoutNanos) {
    return timeline.runUntil(() -> !check.isRemovalPending(), timeoutNanos, 20 * MILLISECOND);
  }

  private void waitForProof(int nodeId) throws TimeoutException {
    RaftGroup group = getGroup(nodeId);
    if (!timeline.runUntil(() -> group.getProofNanos() != Watermark.NO_PROOF, 30 * SECOND)) {
      throw new TimeoutException(group.getBlockedReason());
    }
  }

  private SimulatedMachine getMachine(int nodeId) {
    return cluster.getMachines().get(nodeId - 1);
  }

  private RaftGroup getGroup(int nodeId) {
    return NodeInspector.findGroup(cluster.findProcess(nodeId).getNode(), 0);
  }
}
