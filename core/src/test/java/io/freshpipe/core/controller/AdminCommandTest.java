package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminCommand.Apply;
import io.freshpipe.core.metadata.cluster.AdminCommand.Cancel;
import io.freshpipe.core.metadata.cluster.AdminCommand.Drain;
import io.freshpipe.core.metadata.cluster.AdminCommand.Drop;
import io.freshpipe.core.metadata.cluster.AdminCommand.Pause;
import io.freshpipe.core.metadata.cluster.AdminCommand.Promote;
import io.freshpipe.core.metadata.cluster.AdminCommand.Resume;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.AdminResult.Status;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AdminCommandTest {
  static final String VIEW = "card_activity";

  private static final int PARTITION_COUNT = 12;

  private final TestCluster cluster = new TestCluster(6, PARTITION_COUNT, 1);
  private final TestNode origin = cluster.getNonMember();

  static Apply createApply(int version) {
    return new Apply(
        """
        streams:
          payments: {retention: 35d, fields: {card_id: string}, keys: {card: card_id}}
        views:
          card_activity:
            version: %d
            entity: card
            features:
              payment_count: {stream: payments, function: count, window: 1h}
        """
            .formatted(version),
        0,
        /* rebuild= */ true,
        /* dryRun= */ false);
  }

  @Test
  void applyReturnsOnlyAfterEveryNodeHasTheView() {
    cluster.isMessageDropped =
        (recipientId, message) ->
            recipientId != origin.getNodeId()
                && message instanceof ControlMessage.Deltas
                && cluster.nowMillis < 3000;

    AdminResult result = cluster.runCommand(origin, createApply(1));

    assertThat(result.status()).isEqualTo(Status.OK);
    assertThat(result.changes()).isNotEmpty();
    assertThat(result.views()).containsExactly(new AdminResult.ViewVersion(VIEW, 1));
    assertThat(cluster.nodes.values())
        .allMatch(node -> node.control.getMetadata().catalog().findView(VIEW, 1) != null);
    assertThat(cluster.runCommand(origin, createApply(1)).changes()).isEmpty();
  }

  @Test
  void invalidInputIsABadRequest() {
    assertAnswer(new Apply("views: [", 0), Status.BAD_REQUEST, "");
    assertAnswer(new Apply(" ".repeat(2 << 20), 0), Status.BAD_REQUEST, "the limit is");
    assertAnswer(new Promote("missing", -1), Status.BAD_REQUEST, "does not exist");
    assertAnswer(new Drain(99), Status.BAD_REQUEST, "node 99 does not exist");
    assertThat(cluster.getMetadata().catalog()).isEqualTo(Catalog.EMPTY);
  }

  @Test
  void viewCommandsRespectTheViewState() {
    finishReplay(applyVersion(1));
    int viewId = applyVersion(2);

    assertAnswer(new Drop(VIEW, 0), Status.BAD_REQUEST, "does not exist");
    assertAnswer(new Promote(VIEW, 2), Status.CONFLICT, "is REPLAYING");
    assertAnswer(new Pause(VIEW, 1), Status.CONFLICT, "is READY");
    assertAnswer(new Cancel(VIEW, 1), Status.CONFLICT, "use drop");
    assertAnswer(new Drop(VIEW, 1), Status.CONFLICT, "is active");
    assertAnswer(new Pause(VIEW, 2), Status.OK, "paused");
    setReplayedCount(viewId, TestNode.RECORDS_PER_PARTITION);
    cluster.runFor(2000);
    assertThat(getView(viewId).state()).isEqualTo(ViewState.PAUSED);
    assertAnswer(new Resume(VIEW, 2), Status.OK, "replaying");
    finishReplay(viewId);
    assertAnswer(new Promote(VIEW, 2), Status.OK, "active");
    assertAnswer(new Drop(VIEW, 1), Status.OK, "dropped");

    assertThat(cluster.getMetadata().catalog().views()).containsExactly(getView(viewId));
    assertThat(getView(viewId).active()).isTrue();
    assertThat(cluster.getMetadata().replayedEventCounts()).containsOnlyKeys(viewId);
  }

  @Test
  void cancellingTheActiveVersionActivatesAReadyOne() {
    applyVersion(1);
    int readyViewId = applyVersion(2);
    finishReplay(readyViewId);
    applyVersion(3);

    assertAnswer(new Cancel(VIEW, 1), Status.OK, "cancelled");

    assertThat(cluster.getMetadata().catalog().views().stream().filter(ViewEntry::active))
        .containsExactly(getView(readyViewId));
  }

  @Test
  void commandResentToANewLeaderRunsOnce() {
    applyVersion(1);
    List<AdminResult> results = new ArrayList<>();
    cluster.isMessageDropped = (_, message) -> message instanceof ControlMessage.AdminReply;
    origin.control.handleAdmin(new Cancel(VIEW, 1), results::add);
    cluster.waitUntil(() -> cluster.getMetadata().catalog().views().isEmpty());

    cluster.killNode(cluster.getLeader().getNodeId());
    cluster.isMessageDropped = (_, _) -> false;
    cluster.runFor(12_000);

    // A second run would have answered that the version does not exist.
    assertThat(results).extracting(AdminResult::status).containsExactly(Status.OK);
  }

  @Test
  void withoutAQuorumCommandsAreUnavailableAndStatusIsLocal() {
    applyVersion(1);
    cluster.getMetadata().metadataPlacement().target().subList(0, 2).forEach(cluster::killNode);

    assertAnswer(new Pause(VIEW, 1), Status.UNAVAILABLE, "no leader of the metadata group");
    ClusterStatus status = cluster.getStatus(origin);

    assertThat(status.warning()).contains("what node " + origin.getNodeId() + " knows");
    assertThat(status.views())
        .extracting(ClusterStatus.View::state)
        .containsExactly(ViewState.REPLAYING);
    assertThat(status.partitions()).hasSize(PARTITION_COUNT);
  }

  @Test
  void viewBecomesReadyPromptlyAfterTheLastReplica() {
    int viewId = applyVersion(1);
    setReplayedCount(viewId, TestNode.RECORDS_PER_PARTITION);
    origin.replayedCounts.put(viewId, TestNode.RECORDS_PER_PARTITION - 1);
    cluster.runFor(5000);
    assertThat(getView(viewId).state()).isEqualTo(ViewState.REPLAYING);
    long startMillis = cluster.nowMillis;

    finishReplay(viewId);

    assertThat(cluster.nowMillis - startMillis).as("virtual milliseconds").isLessThan(100);
    assertThat(cluster.getStatus(origin).views().getFirst().replayedEventCount())
        .isEqualTo(PARTITION_COUNT * TestNode.RECORDS_PER_PARTITION);
  }

  @Test
  void reportFromBeforeARestartDoesNotMakeAViewReady() {
    int viewId = applyVersion(1);
    origin.replayedCounts.put(viewId, TestNode.RECORDS_PER_PARTITION);
    cluster.runFor(1000);
    cluster.killNode(origin.getNodeId());
    setReplayedCount(viewId, TestNode.RECORDS_PER_PARTITION);
    cluster.runFor(500);

    cluster.restartNode(origin);
    cluster.runFor(5000);

    assertThat(getView(viewId).state()).isEqualTo(ViewState.REPLAYING);
    finishReplay(viewId);
  }

  @Test
  void readyNeedsTwoReplicasButNoDeadOne() {
    int viewId = applyVersion(1);
    List<TestNode> killedNodes =
        cluster.nodes.values().stream().filter(node -> node.group == null).toList();
    killedNodes.forEach(node -> cluster.killNode(node.getNodeId()));
    setReplayedCount(viewId, TestNode.RECORDS_PER_PARTITION);
    cluster.runFor(6000);
    assertThat(getView(viewId).state()).isEqualTo(ViewState.REPLAYING);

    killedNodes.subList(1, 3).forEach(cluster::restartNode);

    finishReplay(viewId);
    assertThat(cluster.getMetadata().findHostIds()).contains(killedNodes.getFirst().getNodeId());
  }

  @Test
  void failureFailsAReplayButNotAReadyVersion() {
    int readyViewId = applyVersion(1);
    finishReplay(readyViewId);
    int viewId = applyVersion(2);

    origin.failures.putAll(Map.of(readyViewId, "out of memory", viewId, "out of memory"));
    cluster.runFor(1000);

    assertThat(getView(readyViewId).state()).isEqualTo(ViewState.READY);
    assertThat(getView(viewId).failure())
        .isEqualTo("node " + origin.getNodeId() + ": out of memory");
    assertAnswer(new Resume(VIEW, 2), Status.CONFLICT, "is FAILED");
    assertAnswer(new Cancel(VIEW, 2), Status.OK, "cancelled");
  }

  @Test
  void statusShowsProgressThatNeverDecreases() {
    int viewId = applyVersion(1);
    origin.throttleReason = "no slack";
    for (long count = 1; count <= 600; count++) {
      setReplayedCount(viewId, count);
      cluster.runFor(10);
    }
    ClusterStatus.View running = cluster.getStatus(origin).views().getFirst();
    assertThat(running.eventsPerSecond()).isBetween(1050L, 1350L);
    assertThat(running.remainingMillis()).isBetween(3500L, 5500L);
    assertThat(running.totalEventCount()).isEqualTo(12_000);
    assertThat(running.throttleReason()).isEqualTo("node " + origin.getNodeId() + ": no slack");
    cluster.runFor(2000);

    cluster.killNode(cluster.getLeader().getNodeId());
    setReplayedCount(viewId, 0);
    cluster.runFor(3000);

    for (TestNode node : cluster.nodes.values()) {
      ClusterStatus status = cluster.getStatus(node);
      assertThat(status.warning()).isNull();
      assertThat(status.views().getFirst().replayedEventCount()).isEqualTo(600L * PARTITION_COUNT);
    }
  }

  private int applyVersion(int version) {
    assertAnswer(createApply(version), Status.OK, "applied");
    return cluster.getMetadata().catalog().findView(VIEW, version).definition().id();
  }

  private void assertAnswer(AdminCommand command, Status expectedStatus, String expectedText) {
    AdminResult result = cluster.runCommand(origin, command);
    assertThat(result.status()).as(result.message()).isEqualTo(expectedStatus);
    assertThat(result.message()).isNotBlank().contains(expectedText);
  }

  private void setReplayedCount(int viewId, long count) {
    cluster.nodes.values().forEach(node -> node.replayedCounts.put(viewId, count));
  }

  private void finishReplay(int viewId) {
    setReplayedCount(viewId, TestNode.RECORDS_PER_PARTITION);
    cluster.waitUntil(() -> getView(viewId).state() == ViewState.READY);
  }

  private ViewEntry getView(int viewId) {
    return cluster.getMetadata().catalog().findView(viewId);
  }
}
