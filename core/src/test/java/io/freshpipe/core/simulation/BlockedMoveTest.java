package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new node, 4, cannot reach a node that stays in the cluster. */
class BlockedMoveTest {
  @AutoClose private final DirectedCluster test = new DirectedCluster(3, 1);

  @Test
  void newNodeNamesTheMetadataLeaderThatItCannotReach() {
    SimulatedMachine machine = test.cluster.addMachine();
    test.cutLinks(List.of(4), List.of(1));
    machine.startProcess();

    test.timeline.runFor(5 * SECOND);

    SimulatedNode node = machine.getProcess().getNode();
    assertThat(node.findUnreadyReason()).contains("metadata leader, node 1,");
    test.restoreLinks();
    test.waitUntil(() -> node.findUnreadyReason() == null);
  }

  @ParameterizedTest
  @CsvSource({
    "3, 'a move waits until nodes [3, 4] have reached all other replicas'",
    "1, 'a move waits for node 4, which does not answer this leader'"
  })
  void leaderReportsTheLinkAndKeepsThreeVoters(int peerId, String expectedReason) {
    SimulatedMachine replacement = test.cluster.addMachine();
    test.cutLinks(List.of(4), List.of(3));
    replacement.startProcess();
    test.waitUntil(() -> test.cluster.getNewestMetadata().findNode(4) != null);
    test.cluster.sendAdminCommand(
        test.cluster.getMachines().getFirst(), new AdminCommand.Drain(2), _ -> {});
    test.waitUntil(() -> test.cluster.getNewestMetadata().getPlacement(0).isMoving());
    test.restoreLinks();
    test.cutLinks(List.of(4), List.of(peerId));

    test.timeline.runFor(20 * SECOND);

    SimulatedNode leader = test.cluster.findProcess(1).getNode();
    NodeReport.Replica report = leader.collectMetrics().report().replicas().getFirst();
    assertThat(report.blockedReason()).isEqualTo(expectedReason);
    assertThat(report.serving()).isTrue();
    assertThat(NodeInspector.findGroup(leader, 0).getMembership().voters()).containsOnly(1, 2, 3);
    test.restoreLinks();
    test.waitUntil(() -> !test.cluster.getNewestMetadata().getPlacement(0).isMoving());
    assertThat(leader.collectMetrics().report().replicas().getFirst().blockedReason()).isNull();
  }
}
