package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node starts while one of the other two is unresponsive, and not yet removed. */
class UnresponsiveVoterTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(new SplittableRandom(1), SimulatedCluster.Shape.SINGLE_PARTITION);
  private final Timeline timeline = cluster.getTimeline();

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "1, 3", "2, 1", "2, 3", "3, 1", "3, 2"})
  void shutdownWaitsForTheRemoval(int pausedId, int restartedId) throws TimeoutException {
    timeline.runFor(3 * SECOND);
    cluster.findProcess(pausedId).pause();

    assertThat(measureShutdownWaitNanos(restartedId)).isLessThan(12 * SECOND);
    restartNode(restartedId);

    waitForProof(restartedId);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "1, 3", "2, 1", "2, 3", "3, 1", "3, 2"})
  void shutdownDoesNotWaitForAPeerBehindACutLink(int peerId, int stoppingId) {
    timeline.runFor(3 * SECOND);
    cluster.getNetwork().cutLink(new Link(peerId, stoppingId));
    cluster.getNetwork().cutLink(new Link(stoppingId, peerId));

    assertThat(measureShutdownWaitNanos(stoppingId)).isLessThan(3 * SECOND);
  }

  @Test
  void shutdownDoesNotWaitForThePausedVoterOfAPair() {
    timeline.runFor(3 * SECOND);
    cluster.getMachines().getLast().killProcess();
    timeline.runFor(3 * SECOND);
    cluster.findProcess(1).pause();

    assertThat(measureShutdownWaitNanos(2)).isLessThan(SECOND);
  }

  @Test
  void shutdownIsPromptIfNoRemovalIsNeededOrPossible() {
    timeline.runFor(3 * SECOND);
    assertThat(measureShutdownWaitNanos(2)).isLessThan(100 * MILLISECOND);

    cluster.getMachines().getFirst().killProcess();
    cluster.getMachines().getLast().killProcess();
    assertThat(measureShutdownWaitNanos(2)).isLessThan(SECOND);
  }

  @Test
  @ExpectedToFail(
      value =
          "The unresponsive voter may hold the only copy of a commit that the restarted one lost",
      withExceptions = TimeoutException.class)
  void partitionResumesAfterACrashBeforeTheRemoval() throws TimeoutException {
    timeline.runFor(3 * SECOND);
    cluster.findProcess(3).pause();
    timeline.runFor(3 * SECOND);

    restartNode(2);

    waitForProof(2);
  }

  @Test
  @ExpectedToFail(
      value = "A new disk cannot be told from a restored copy, so a first start needs all reports",
      withExceptions = TimeoutException.class)
  void twoOfThreeFoundingNodesElectALeader() throws TimeoutException {
    cluster.getMachines().getLast().killProcess();

    waitForProof(2);
  }

  @Test
  void recoverFoundsAGroupWithoutItsThirdNode() throws TimeoutException {
    cluster.getMachines().getLast().killProcess();
    timeline.runFor(SECOND);

    for (int nodeId : List.of(1, 2)) {
      SimulatedProcess process = cluster.findProcess(nodeId);
      process.runOnLoop(() -> process.getNode().trustDisk(_ -> true));
    }

    waitForProof(2);
  }

  private long measureShutdownWaitNanos(int nodeId) {
    long startNanos = timeline.getNowNanos();
    SimulatedNode.RemovalCheck check =
        cluster.findProcess(nodeId).getNode().createVoterRemovalCheck();
    timeline.runUntil(() -> !check.isRemovalPending(), 30 * SECOND, 20 * MILLISECOND);
    return timeline.getNowNanos() - startNanos;
  }

  private void restartNode(int nodeId) {
    SimulatedMachine machine = cluster.getMachines().get(nodeId - 1);
    machine.killProcess();
    machine.startProcess();
  }

  private void waitForProof(int nodeId) throws TimeoutException {
    RaftGroup group = NodeInspector.findGroup(cluster.findProcess(nodeId).getNode(), 0);
    if (!timeline.runUntil(() -> group.getProofNanos() != Watermark.NO_PROOF, 30 * SECOND)) {
      throw new TimeoutException(group.getBlockedReason());
    }
  }
}
