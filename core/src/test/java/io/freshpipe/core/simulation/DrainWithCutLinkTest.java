package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;

import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A draining follower and its replacement reach every node except each other. */
class DrainWithCutLinkTest {
  private final DirectedCluster test = new DirectedCluster(3, 1);
  private final List<Integer> voterIds = test.cluster.getNewestMetadata().getPlacement(0).target();
  private final int drainedId = voterIds.get(1);

  @BeforeEach
  void startDrain() {
    SimulatedMachine replacement = test.cluster.addMachine();
    test.cutLinks(List.of(replacement.getId()), List.of(drainedId));
    replacement.startProcess();
    test.waitUntil(() -> test.cluster.getNewestMetadata().findNode(replacement.getId()) != null);
    SimulatedMachine leader = test.cluster.getMachines().get(voterIds.getFirst() - 1);
    test.cluster.sendAdminCommand(leader, new AdminCommand.Drain(drainedId), _ -> {});
    test.waitUntil(() -> findGroup(replacement.getId()) != null);
    test.timeline.runFor(20 * SECOND);
  }

  @AfterEach
  void closeCluster() {
    test.close();
  }

  @Test
  void replicaMovesWhileTheLinkIsCut() throws TimeoutException {
    if (findGroup(drainedId) != null) {
      throw new TimeoutException("node " + drainedId + " still has its replica after 20 s");
    }
  }

  @Test
  void replicaMovesOnceTheLinkIsRestored() {
    test.restoreLinks();
    test.waitUntil(() -> findGroup(drainedId) == null);
  }

  private RaftGroup findGroup(int nodeId) {
    return NodeInspector.findGroup(test.cluster.findProcess(nodeId).getNode(), 0);
  }
}
