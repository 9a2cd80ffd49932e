package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.Features;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Versions that share feature groups, and groups that fall behind the index. */
final class FeatureGroupsTest {
  private static final String NEW_FEATURE =
      "codes: {stream: payments, function: max, value: CAST(note AS BIGINT), window: 1h}";

  private static final String LARGE_FEATURE =
      "notes: {stream: payments, function: last, window: 1h, value: note%s}"
          .formatted(" || note".repeat(39));

  private DirectedCluster test;
  private SimulatedClient client;
  private long eventCount;

  @AfterEach
  void stopCluster() {
    test.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void reusedFeaturesEqualRebuiltOnesAndOutliveTheirVersion(int indexNodeCount) {
    startCluster(indexNodeCount);
    applyVersion(2, NEW_FEATURE, false);
    applyVersion(3, NEW_FEATURE, true);
    writeEvents(20, "not a number");
    assertThat(getCatalog().findView("card", 2).listGroupIds()).containsExactly(1, 2);
    assertThat(getCatalog().findGroup(2).definition().features()).hasSize(1);

    runCommand(new AdminCommand.Promote("card", 2));
    runCommand(new AdminCommand.Drop("card", 1));
    getMachine().killProcess();
    getMachine().startProcess();
    test.timeline.runFor(3 * SECOND);
    writeEvents(20, "9");

    Features reused = readFeatures(2);
    assertThat(reused.getValues()).containsExactlyEntriesOf(readFeatures(3).getValues());
    assertThat(reused.getValues())
        .containsEntry("codes", 9L)
        .containsEntry("doubled", 2 * eventCount);
    assertThat(reused.getIncompleteFeatures()).containsExactly("codes");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void laggingVersionsDoNotDelayTheActiveOneOrMixOffsets(int indexNodeCount) {
    startCluster(indexNodeCount);
    applyVersion(2, NEW_FEATURE, false);
    applyVersion(3, NEW_FEATURE, true);
    long stalledOffset = eventCount;
    stallInactiveGroups(SECOND);
    writeEvents(20, "9");
    test.timeline.runFor(300 * MILLISECOND);

    assertThat(readFeatures(1).getValue("payment_count")).isEqualTo(eventCount);
    assertThat(((Response.Failure) sendRead(2, 0)).code()).isEqualTo(ErrorCode.BEHIND);
    assertThat(((Response.Failure) sendRead(3, eventCount)).code()).isEqualTo(ErrorCode.BEHIND);
    Response.Context stale = (Response.Context) sendRead(3, 0);
    assertThat(stale.offset()).isEqualTo(stalledOffset);
    assertThat(stale.boundNanos()).isBetween(300 * MILLISECOND, SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void promotionWaitsUntilTheVersionHasCaughtUp(int indexNodeCount) {
    startCluster(indexNodeCount);
    applyVersion(2, NEW_FEATURE, false);
    stallInactiveGroups(100 * SECOND);
    writeEvents(20, "9");
    test.timeline.runFor(2 * SECOND);

    assertThat(test.runCommand(1, new AdminCommand.Promote("card", 2)).message())
        .contains("is behind live traffic in partition 0 on node");

    test.timeline.schedule(SECOND, () -> stallInactiveGroups(-100 * SECOND));
    runCommand(new AdminCommand.Promote("card", 2));
    assertThat(readFeatures(2).getValue("codes")).isEqualTo(9L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void forcedPromotionCatchesUpWithoutSlack(int indexNodeCount) {
    startCluster(indexNodeCount);
    applyVersion(2, NEW_FEATURE, false);
    stallInactiveGroups(100 * SECOND);
    writeEvents(20, "9");

    runCommand(new AdminCommand.Promote("card", 2, true));

    assertThat(readFeatures(2).getValue("codes")).isEqualTo(9L);
  }

  @Test
  void groupBehindTheCompactedLogCatchesUpFromHistory() {
    startCluster(0);
    applyVersion(2, NEW_FEATURE, false);
    stallInactiveGroups(100 * SECOND);
    writeEvents(400, " ".repeat(1000) + "9");
    test.timeline.runFor(3 * SECOND);
    assertThat(
            NodeInspector.findGroup(getNode(), 0)
                .getBytesBetween(0, NodeInspector.findGroup(getNode(), 0).getLastIndex()))
        .isLessThan(300_000);

    stallInactiveGroups(-100 * SECOND);
    test.timeline.runFor(2 * SECOND);

    assertThat(readFeatures(2).getValue("codes")).isEqualTo(9L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void inactiveGroupEvaluatesACostlyRecordInTheBackground(int indexNodeCount) {
    startCluster(indexNodeCount);
    String keywords =
        IntStream.range(0, 30)
            .mapToObj(
                i ->
                    "k%d: {stream: payments, function: count, window: 1h, where: note ILIKE '%%w%d'}"
                        .formatted(i, i))
            .collect(Collectors.joining("\n      "));
    applyVersion(2, keywords, false);
    setReplayWorkersStalled(true);

    writeEvents(1, "x".repeat(200_000) + "w7");
    test.timeline.runFor(2 * SECOND);

    assertThat(sendRead(1, eventCount)).isInstanceOf(Response.Context.class);
    assertThat(sendRead(2, eventCount)).isInstanceOf(Response.Failure.class);
    setReplayWorkersStalled(false);
    test.timeline.runFor(2 * SECOND);
    assertThat(readFeatures(2).getValue("k7")).isEqualTo(1L);
  }

  @Test
  void slowRecoveryOfAnInactiveGroupDoesNotDelayReadiness() {
    startCluster(0);
    applyVersion(2, LARGE_FEATURE, false);
    writeEvents(12_000, "x".repeat(200));
    getMachine().killProcess();
    getMachine().startProcess();
    // Only the next housekeeping would warm the active rows, and the other fold can end before it.
    test.waitUntil(() -> NodeInspector.getRowStores(getNode()).collectStatistics().baseBytes() > 0);
    getMachine().getProcess().setWorkersStalled(WorkClass.RECOVERY, true);
    test.timeline.runFor(SECOND);
    assertThat(isGroupServed(2)).isFalse();

    test.waitUntil(() -> getNode().findUnreadyReason() == null && isGroupServed(2));

    assertThat(readFeatures(2).getValue("notes")).isEqualTo("x".repeat(8000));
  }

  @Test
  void entryWithLargeComputedStringsIsAppliedOnceInParts() {
    startCluster(0);
    applyVersion(2, LARGE_FEATURE, true);
    runCommand(new AdminCommand.Promote("card", 2));

    writeEvents(500, "x".repeat(200));

    assertThat(readFeatures(2).getValues())
        .containsEntry("payment_count", eventCount)
        .containsEntry("notes", "x".repeat(8000));
  }

  private void startCluster(int indexNodeCount) {
    test =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                3,
                indexNodeCount,
                1,
                MILLISECOND,
                1L << 30,
                1L << 30,
                3_600_000,
                new LogTuning(300_000, 600 * SECOND, 100)));
    applyVersion(1, "", false);
    client = test.connectClient();
    writeEvents(50, "7");
  }

  private void applyVersion(int version, String firstFeature, boolean rebuild) {
    String yaml =
        """
        streams:
          payments: {retention: 2h, fields: {card: string, note: string, amount: long}, keys: {card: card}}
        views:
          card:
            version: %d
            entity: card
            features:
              %s
              payment_count: {stream: payments, function: count, window: 1h}
              amounts: {stream: payments, function: last_n, n: 3, value: amount, window: 1h}
              last_note: {stream: payments, function: last, value: note}
            derived: {doubled: payment_count * 2}
        """
            .formatted(version, firstFeature);
    runCommand(new AdminCommand.Apply(yaml, 0, rebuild, false));
    test.waitUntilReady("card", version);
  }

  private void runCommand(AdminCommand command) {
    AdminResult result = test.runCommand(1, command);
    assertThat(result.status()).as(result.message()).isEqualTo(AdminResult.Status.OK);
  }

  private void writeEvents(int count, String note) {
    List<Map<String, Object>> events = new ArrayList<>();
    while (events.size() < count) {
      eventCount++;
      events.add(
          Map.of(
              "event_id",
              "e" + eventCount,
              "event_time",
              test.timeline.getWallMillis(),
              "card",
              "c",
              "note",
              note,
              "amount",
              eventCount));
    }
    assertThat(test.writeEvents(client, "payments", events)).allMatch(WriteResult::isAcknowledged);
  }

  private boolean isGroupServed(int groupId) {
    return getNode().collectMetrics().report().views().stream()
        .filter(view -> view.viewId() == groupId)
        .flatMap(view -> view.partitions().stream())
        .anyMatch(NodeReport.ViewPartition::serving);
  }

  private void setReplayWorkersStalled(boolean isStalled) {
    test.cluster
        .getMachines()
        .forEach(machine -> machine.getProcess().setWorkersStalled(WorkClass.REPLAY, isStalled));
  }

  private void stallInactiveGroups(long chargedNanos) {
    if (getMachine().getId() == 3) {
      NodeInspector.chargeInactiveGroups(getNode(), chargedNanos);
    } else {
      test.cluster
          .getMachines()
          .forEach(
              machine ->
                  NodeInspector.chargeInactiveFeeds(machine.getProcess().getNode(), chargedNanos));
    }
  }

  private Features readFeatures(int version) {
    Response response = sendRead(version, eventCount);
    assertThat(response).isInstanceOf(Response.Context.class);
    return new Features(
        getCatalog().findView("card", version).definition(),
        ((Response.Context) response).features());
  }

  private Response sendRead(int version, long minOffset) {
    byte[] key = "c".getBytes(StandardCharsets.UTF_8);
    return test.sendRequest(
        getMachine().getId(), new Request.Read(1, 0, "card", version, key, minOffset, false, 100));
  }

  private Catalog getCatalog() {
    return test.cluster.getNewestMetadata().catalog();
  }

  private SimulatedMachine getMachine() {
    return test.cluster.getMachines().getLast();
  }

  private SimulatedNode getNode() {
    return getMachine().getProcess().getNode();
  }
}
