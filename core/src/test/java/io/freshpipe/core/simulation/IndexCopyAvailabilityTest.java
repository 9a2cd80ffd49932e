package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 1 to 3 hold one partition's replicas, and nodes 4 and 5 its index copies. */
class IndexCopyAvailabilityTest {
  private static final long CAPACITY_WITHOUT_MERGES_BYTES = 200 << 20;
  private static final long CAPACITY_WITHOUT_REPLAYS_BYTES = 1 << 30;

  @AutoClose
  private final DirectedCluster fixture =
      new DirectedCluster(
          new SimulatedCluster.Shape(
              3,
              2,
              1,
              MILLISECOND,
              1L << 30,
              1L << 30,
              3_600_000,
              new LogTuning(10_000, 2 * SECOND, 500)));

  private SimulatedClient client;
  private long eventCount;

  @BeforeEach
  void loadEvents() {
    applyVersion(1);
    fixture.waitUntilReady("card", 1);
    client = fixture.connectClient();
    writeEvents(2000);
    fixture.timeline.runFor(3 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void restartedCopyLoadsFromTheOnlyReplicaWithDiskSpace(int healthyId) {
    Stream.of(1, 2, 3)
        .filter(nodeId -> nodeId != healthyId)
        .forEach(nodeId -> setCapacity(nodeId, CAPACITY_WITHOUT_MERGES_BYTES));

    restartOneCopyAndStopTheOther();

    requireCurrentAnswer(4, 1);
  }

  @Test
  void restartedCopyLeavesAFeederWhoseMergesFail() {
    getMachine(getLeaderId()).setIoErrorProbability(1);

    restartOneCopyAndStopTheOther();

    requireCurrentAnswer(4, 1);
  }

  @Test
  void copyNamesTheCauseUntilAReplicaHasDiskSpace() {
    Stream.of(1, 2, 3).forEach(nodeId -> setCapacity(nodeId, CAPACITY_WITHOUT_MERGES_BYTES));
    restartOneCopyAndStopTheOther();
    fixture.timeline.runFor(10 * SECOND);
    assertThat(getNode(4).findUnreadyReason())
        .containsPattern("node [123] cannot supply a base: free disk space");

    setCapacity(getLeaderId(), 1L << 40);

    requireCurrentAnswer(4, 1);
  }

  @Test
  void versionIsReadyOnlyOnceTwoReplicasCanAnswerItsDecisions() {
    List<Integer> followerIds = Stream.of(1, 2, 3).filter(id -> id != getLeaderId()).toList();
    followerIds.forEach(nodeId -> setCapacity(nodeId, CAPACITY_WITHOUT_REPLAYS_BYTES));

    applyVersion(2);
    fixture.timeline.runFor(20 * SECOND);

    assertThat(fixture.cluster.getNewestMetadata().catalog().findView("card", 2).state())
        .isEqualTo(ViewState.REPLAYING);
    setCapacity(followerIds.getFirst(), 1L << 40);
    fixture.waitUntilReady("card", 2);
  }

  @Test
  void replayEndsAlthoughTheLeaderLacksDiskSpace() {
    setCapacity(getLeaderId(), CAPACITY_WITHOUT_REPLAYS_BYTES);

    applyVersion(2);

    fixture.waitUntilReady("card", 2);
    getMachine(5).killProcess();
    requireCurrentAnswer(4, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void versionIsPromotedWithoutOneIndexNodeWhichLoadsItLater(boolean isKilled) {
    fixture.cutLinks(List.of(5), fixture.listNodesExcept(List.of(5)));
    if (isKilled) {
      getMachine(5).killProcess();
    }
    fixture.timeline.runFor(5 * SECOND);

    applyVersion(2);
    fixture.waitUntilReady("card", 2);
    assertThat(fixture.runCommand(1, new AdminCommand.Promote("card", 2)).status())
        .isEqualTo(AdminResult.Status.OK);
    requireCurrentAnswer(4, 2);

    fixture.restoreLinks();
    getMachine(5).startProcess();
    getMachine(4).killProcess();
    requireCurrentAnswer(5, 2);
  }

  @Test
  void versionIsNotReadyWithoutAnyIndexNode() {
    getMachine(4).killProcess();
    getMachine(5).killProcess();
    fixture.timeline.runFor(5 * SECOND);

    applyVersion(2);
    fixture.timeline.runFor(30 * SECOND);

    assertThat(fixture.cluster.getNewestMetadata().catalog().findView("card", 2).state())
        .isEqualTo(ViewState.REPLAYING);
  }

  private void applyVersion(int version) {
    fixture.applyPipeline(
        1,
        """
        streams: {payments: {retention: 35d, fields: {card: string}, keys: {card: card}}}
        views:
          card:
            version: %d
            entity: card
            features:
              event_count: {stream: payments, function: count, window: %dd}
        """
            .formatted(version, version));
  }

  private void writeEvents(int count) {
    List<Map<String, Object>> events =
        Stream.generate(
                () ->
                    Map.<String, Object>of(
                        "event_id",
                        ++eventCount,
                        "event_time",
                        fixture.timeline.getWallMillis(),
                        "card",
                        "c"))
            .limit(count)
            .toList();
    assertThat(fixture.writeEvents(client, "payments", events))
        .allMatch(WriteResult::isAcknowledged);
  }

  private void restartOneCopyAndStopTheOther() {
    // No base is recent after these, so each offer needs a merge.
    writeEvents(1000);
    getMachine(5).killProcess();
    getMachine(4).killProcess();
    getMachine(4).startProcess();
  }

  private void requireCurrentAnswer(int nodeId, int version) {
    fixture.waitUntil(() -> getNode(nodeId).findUnreadyReason() == null);
    writeEvents(1);
    ReadResult result = fixture.readKey(fixture.connectClient(), new KeyRead("card", version, "c"));
    assertThat(result.status()).as(String.valueOf(result.error())).isEqualTo(ReadStatus.FRESH);
    assertThat(result.nodeId()).isEqualTo(nodeId);
    assertThat(result.features().getValues()).containsEntry("event_count", eventCount);
  }

  private void setCapacity(int nodeId, long capacityBytes) {
    getMachine(nodeId).getDisk().getFiles().setCapacityBytes(capacityBytes);
  }

  private int getLeaderId() {
    return NodeInspector.findGroup(getNode(1), 0).getLeaderId();
  }

  private SimulatedNode getNode(int nodeId) {
    return fixture.cluster.findProcess(nodeId).getNode();
  }

  private SimulatedMachine getMachine(int nodeId) {
    return fixture.cluster.getMachines().get(nodeId - 1);
  }
}
