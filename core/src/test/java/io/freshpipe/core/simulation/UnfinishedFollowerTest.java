package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** With index nodes, a version is {@code READY} before the replicas that feed no copy have it. */
class UnfinishedFollowerTest {
  private static final String PIPELINE =
      """
      streams: {payments: {retention: 35d, fields: {card: string}, keys: {card: card}}}
      views: {cards: {version: %d, entity: card, features: {total: {stream: payments, function: count, window: %<dd}}}}
      """;

  @AutoClose
  private final DirectedCluster fixture =
      new DirectedCluster(
          new SimulatedCluster.Shape(
              3, 2, 1, MILLISECOND, 1L << 30, 1L << 30, 3_600_000, LogTuning.DEFAULT));

  private SimulatedProcess follower;

  @BeforeEach
  void replayWithoutOneFollower() {
    fixture.applyPipeline(1, PIPELINE.formatted(1));
    fixture.waitUntilReady("cards", 1);
    SimulatedClient client = fixture.connectClient();
    fixture.writeEvents(
        client,
        "payments",
        List.of(
            Map.of("event_id", 1, "event_time", fixture.timeline.getWallMillis(), "card", "c")));
    int leaderId =
        NodeInspector.findGroup(fixture.cluster.findProcess(1).getNode(), 0).getLeaderId();
    follower = fixture.cluster.findProcess(leaderId == 3 ? 2 : 3);
    follower.setReplayStalled(true);
    fixture.applyPipeline(1, PIPELINE.formatted(2));
    fixture.waitUntilReady("cards", 2);
    fixture.runCommand(1, new AdminCommand.Promote("cards", 2, true));
    fixture.timeline.runFor(SECOND);
  }

  @Test
  void followerFinishesOnSlackAndStaysReady() {
    SimulatedNode node = follower.getNode();
    assertThat(NodeInspector.getLocallyFoldedCount(node, 2)).isZero();
    assertThat(node.findUnreadyReason()).isNull();

    follower.setReplayStalled(false);

    fixture.waitUntil(() -> NodeInspector.getLocallyFoldedCount(node, 2) == 1);
  }

  @Test
  void indexCopyThatNeedsTheRowsDoesNotWaitForSlack() {
    fixture.cutLinks(List.of(4), fixture.listNodesExcept(List.of(4, follower.getNodeId())));
    SimulatedMachine indexNode = fixture.cluster.getMachines().get(3);
    indexNode.killProcess();
    indexNode.startProcess();

    fixture.waitUntil(() -> NodeInspector.getLocallyFoldedCount(follower.getNode(), 2) == 1);
  }
}
