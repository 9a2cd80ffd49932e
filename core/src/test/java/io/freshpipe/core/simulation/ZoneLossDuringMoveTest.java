package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replica moves from node 3 to node 4, and their zone fails while both are voters. */
final class ZoneLossDuringMoveTest {
  private static final List<Integer> ZONE_NODE_IDS = List.of(3, 4);
  private static final List<Integer> SURVIVOR_IDS = List.of(1, 2);

  @AutoClose
  private final DirectedCluster test =
      new DirectedCluster(
          SimulatedCluster.createInZones(
              new SplittableRandom(1),
              SimulatedCluster.Shape.SINGLE_PARTITION,
              0,
              nodeId -> "zone-" + Math.min(nodeId, 3)));

  @BeforeEach
  void isolateZoneDuringMove() {
    test.cluster.addMachine().startProcess();
    test.waitUntil(() -> test.cluster.getNewestMetadata().findNode(4) != null);
    test.cluster.sendAdminCommand(
        test.cluster.getMachines().getFirst(), new AdminCommand.Drain(3), _ -> {});
    assertThat(
            test.timeline.runUntil(
                () -> getGroup(2).getMembership().voters().size() == 4, 30 * SECOND, MILLISECOND))
        .isTrue();
    test.cutLinks(SURVIVOR_IDS, ZONE_NODE_IDS);
    test.timeline.runFor(20 * SECOND);
  }

  @Test
  @ExpectedToFail(
      value = "Two of four voters are no quorum",
      withExceptions = TimeoutException.class)
  void partitionCommitsWithoutTheZone() throws TimeoutException {
    if (!hasRecentProof()) {
      throw new TimeoutException("the partition has had no quorum for 20 s");
    }
  }

  @Test
  void partitionCommitsOnceTheZoneReturns() {
    test.restoreLinks();

    test.waitUntil(this::hasRecentProof);
  }

  private boolean hasRecentProof() {
    long nowNanos = test.cluster.findProcess(2).getClock().getMonotonicNanos();
    return getGroup(2).getProofNanos() > nowNanos - 5 * SECOND;
  }

  private RaftGroup getGroup(int nodeId) {
    return NodeInspector.findGroup(test.cluster.findProcess(nodeId).getNode(), 0);
  }
}
