package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;

import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.node.NodeInspector;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Node 2 shuts down cleanly while node 3 is paused. */
class StoppedPairVoterTest {
  @AutoClose private final DirectedCluster test = new DirectedCluster(3, 1);
  private final SimulatedMachine stopped = test.cluster.getMachines().get(1);

  @BeforeEach
  void stopNodeBesidePausedPeer() {
    test.cluster.findProcess(3).pause();
    SimulatedNode.RemovalCheck check = stopped.getProcess().getNode().createVoterRemovalCheck();
    test.waitUntil(() -> !check.isRemovalPending());
    stopped.killProcess();
    test.timeline.runFor(SECOND);
  }

  @Test
  void partitionResumesWithTheStoppedNode() throws TimeoutException {
    stopped.startProcess();

    waitForProof();
  }

  @Test
  @ExpectedToFail(
      value = "The paused node was removed, so the group needs the stopped one",
      withExceptions = TimeoutException.class)
  void partitionResumesWithThePausedNode() throws TimeoutException {
    test.cluster.findProcess(3).resume();

    waitForProof();
  }

  private void waitForProof() throws TimeoutException {
    RaftGroup group = NodeInspector.findGroup(test.cluster.findProcess(1).getNode(), 0);
    long proofNanos = group.getProofNanos();
    if (!test.timeline.runUntil(() -> group.getProofNanos() > proofNanos, 10 * SECOND)) {
      throw new TimeoutException(group.getBlockedReason());
    }
  }
}
