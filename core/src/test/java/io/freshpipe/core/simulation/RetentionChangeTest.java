package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ExpiredRecords;
import io.freshpipe.protocol.catalog.FeatureGroup;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RetentionChangeTest {
  private static final String PIPELINE =
      """
      streams: {payments: {retention: %s, fields: {card: string}, keys: {card: card}}}
      views:
        totals:
          version: %d
          entity: card
          features: {%s}
      """;
  private static final String COUNT = "total: {stream: payments, function: count, window: %s}";

  private static final SimulatedCluster.Shape SHAPE =
      new SimulatedCluster.Shape(
          3, 0, 1, MILLISECOND, 1L << 30, 1L << 30, 3_600_000, new LogTuning(500, SECOND, 5));

  private DirectedCluster test = new DirectedCluster(SHAPE);

  @AfterEach
  void closeCluster() {
    test.close();
  }

  @Test
  void longerRetentionKeepsCurrentEventsButRevivesNoExpiredOne() {
    applyVersion("20s", 1, COUNT.formatted("10s"));
    long expiredTime = test.timeline.getWallMillis();
    assertThat(tryWriteEvent(expiredTime)).isTrue();
    test.timeline.runFor(40 * SECOND);
    applyVersion("20s", 2, COUNT.formatted("15s"));
    assertThat(tryWriteEvent(test.timeline.getWallMillis())).isTrue();
    List<Long> minTimes = listMinEventTimes();

    applyVersion("10m", 2, COUNT.formatted("15s"));
    test.timeline.runFor(60 * SECOND);

    assertThat(listMinEventTimes()).isEqualTo(minTimes);
    assertThat(tryWriteEvent(expiredTime + 1000)).isTrue();
    assertThat(tryWriteEvent(test.timeline.getWallMillis() - 70_000)).isTrue();
    // The first event is still in the files.
    applyVersion("10m", 3, COUNT.formatted("10m"));
    assertThat(readTotal(3)).isEqualTo(3L);
    test.timeline.runFor(200 * SECOND);
    applyVersion("10m", 4, COUNT.formatted("9m"));
    assertThat(readTotal(4)).isEqualTo(3L);
  }

  @Test
  void repeatedApplyEndsALimitWhoseReasonHasEnded() {
    applyVersion("20s", 1, COUNT.formatted("10s"));
    test.timeline.runFor(40 * SECOND);
    applyVersion("20s", 2, "total: {stream: payments, function: last, value: card}");
    applyVersion("1h", 1, COUNT.formatted("10s"));
    long eventTime = test.timeline.getWallMillis() - TimeUnit.MINUTES.toMillis(30);
    assertThat(tryWriteEvent(eventTime)).isFalse();
    test.runCommand(1, new AdminCommand.Drop("totals", 2));
    test.timeline.runFor(5 * SECOND);

    applyVersion("1h", 1, COUNT.formatted("10s"));

    assertThat(tryWriteEvent(eventTime)).isTrue();
    Catalog extended = getCatalog();
    applyVersion("1h", 3, COUNT.formatted("1h"));
    assertThat(readTotal(3)).isEqualTo(1L);
    assertThat(getCatalog().findStream("payments").retentionGrowth())
        .isEqualTo(extended.findStream("payments").retentionGrowth());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedApplyEndsALimitBesideALongerWindow(boolean isFromThirdLevel) {
    applyVersion("20s", 1, COUNT.formatted("10s"));
    long expiredTime = test.timeline.getWallMillis();
    assertThat(tryWriteEvent(expiredTime)).isTrue();
    test.timeline.runFor(40 * SECOND);
    applyVersion("20s", 2, "total: {stream: payments, function: last, value: card}");
    assertThat(tryWriteEvent(test.timeline.getWallMillis())).isTrue();
    applyVersion("1h", 3, COUNT.formatted("1h"));
    test.runCommand(1, new AdminCommand.Drop("totals", 2));
    if (isFromThirdLevel) {
      ThirdLevelData.restartCluster(test, RetentionChangeTest::replaceExpiredRecords);
    }
    for (int second = 0; second < 200; second++) {
      assertThat(readTotal(3)).isEqualTo(1L);
      test.timeline.runFor(SECOND);
    }

    applyVersion("1h", 3, COUNT.formatted("1h"));

    assertThat(tryWriteEvent(test.timeline.getWallMillis() - TimeUnit.MINUTES.toMillis(30)))
        .isTrue();
    assertThat(readTotal(3)).isEqualTo(2L);
    assertThat(writeEvent(expiredTime).status()).isEqualTo(WriteStatus.ACCEPTED);
    assertThat(readTotal(3)).isEqualTo(3L);
    // This version inherits the history limits of version 3.
    test.runCommand(
        1,
        new AdminCommand.Apply(
            PIPELINE.formatted("1h", 4, COUNT.formatted("1h")), 0, /* rebuild= */ true, false));
    test.waitUntilReady("totals", 4);
    assertThat(readTotal(4)).isEqualTo(3L);
  }

  @Test
  void horizonPassesNoEventOfALongerWindowUnderALimitedExtension() {
    // The first window's resolution keeps the horizon low until that version is dropped.
    applyVersion("100s", 1, COUNT.formatted("100s, resolution: 100s"));
    long eventTime = test.timeline.getWallMillis();
    assertThat(tryWriteEvent(eventTime)).isTrue();
    test.timeline.runFor(150 * SECOND);
    applyVersion("100s", 2, "total: {stream: payments, function: last, value: card}");
    applyVersion("10m", 3, COUNT.formatted("10m, resolution: 1s"));
    test.runCommand(1, new AdminCommand.Promote("totals", 3, true));
    test.runCommand(1, new AdminCommand.Drop("totals", 1));
    test.runCommand(1, new AdminCommand.Drop("totals", 2));
    test.timeline.runFor(30 * SECOND);
    assertThat(readTotal(3)).isEqualTo(1L);
    assertThat(getCatalog().findStream("payments").retentionHorizon()).isLessThan(eventTime);

    applyVersion("10m", 3, COUNT.formatted("10m, resolution: 1s"));

    assertThat(writeEvent(eventTime).status()).isEqualTo(WriteStatus.DUPLICATE);
    assertThat(readTotal(3)).isEqualTo(1L);
  }

  @Test
  void versionKeepsTheWindowThatItTookFromTheRetention() {
    String feature = "upper: {stream: payments, function: last, value: upper(card)}";
    applyVersion("1h", 1, feature);
    applyVersion("2h", 1, feature);
    applyVersion("2h", 2, feature);

    assertThat(getCatalog().views())
        .extracting(view -> view.definition().features().getFirst().windowMillis())
        .containsExactly(3_600_000L, 7_200_000L);
  }

  @Test
  void shorterRetentionNeedsForce() {
    applyVersion("30d", 1, COUNT.formatted("1h"));
    test.timeline.runFor(5 * SECOND);
    String shorter = PIPELINE.formatted("1h", 1, COUNT.formatted("1h"));

    assertThat(test.runCommand(1, new AdminCommand.Apply(shorter, 0)).message())
        .contains("--force");
    test.runCommand(1, new AdminCommand.Apply(shorter, 0, false, false, true));

    assertThat(
            test.timeline.getWallMillis() - getCatalog().findStream("payments").retentionHorizon())
        .isBetween(TimeUnit.MINUTES.toMillis(119), TimeUnit.MINUTES.toMillis(121));
    assertThat(tryWriteEvent(test.timeline.getWallMillis() - 3_700_000)).isFalse();
  }

  @Test
  void longerRetentionOfAYoungStreamAcceptsEarlierEvents() {
    long eventTime = test.timeline.getWallMillis() - TimeUnit.DAYS.toMillis(30);
    applyVersion("7d", 1, "total: {stream: payments, function: last, value: event_time}");
    test.timeline.runFor(5 * SECOND);
    applyVersion("7d", 2, COUNT.formatted("1h"));

    applyVersion("90d", 3, COUNT.formatted("90d"));

    assertThat(tryWriteEvent(eventTime)).isTrue();
    test.timeline.runFor(10 * SECOND);
    assertThat(tryWriteEvent(eventTime)).isTrue();
    assertThat(readTotal(1)).isEqualTo(eventTime);
    assertThat(readTotal(3)).isEqualTo(1L);
    applyVersion("90d", 4, COUNT.formatted("80d"));
    assertThat(readTotal(4)).isEqualTo(1L);
  }

  @Test
  @ExpectedToFail(
      value = "A windowless feature's minimum event time limits a longer retention",
      withExceptions = RefusedEventError.class)
  void longerRetentionAcceptsEarlierEventsBesideALaterWindowlessFeature() {
    long eventTime = test.timeline.getWallMillis() - TimeUnit.DAYS.toMillis(30);
    applyVersion("7d", 1, COUNT.formatted("1h"));
    test.timeline.runFor(5 * SECOND);
    applyVersion("7d", 2, "total: {stream: payments, function: last, value: event_time}");

    applyVersion("90d", 3, COUNT.formatted("90d"));

    if (!tryWriteEvent(eventTime)) {
      throw new RefusedEventError();
    }
    assertThat(readTotal(2)).isEqualTo(eventTime);
  }

  @Test
  @ExpectedToFail(
      value = "A window starts at the horizon, which trails a limited extension's expiry time",
      withExceptions = ExpiredEventError.class)
  void newWindowIgnoresAnEventThatALimitedExtensionLeavesExpired() {
    applyVersion("7d", 1, COUNT.formatted("1h"));
    long eventTime = test.timeline.getWallMillis() - TimeUnit.DAYS.toMillis(7) + 5000;
    assertThat(tryWriteEvent(eventTime)).isTrue();
    test.timeline.runFor(10 * SECOND);
    applyVersion("7d", 2, "total: {stream: payments, function: last, value: event_time}");

    applyVersion("90d", 3, COUNT.formatted("60d"));

    if ((readTotal(2) == null) != readTotal(3).equals(0L)) {
      throw new ExpiredEventError();
    }
  }

  private static final class ExpiredEventError extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  private static final class RefusedEventError extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  @Test
  void longerRetentionOfAnOlderStreamAcceptsEarlierEvents() {
    applyVersion("20s", 1, COUNT.formatted("10s"));
    test.timeline.runFor(10 * SECOND);

    applyVersion("10m", 1, COUNT.formatted("10s"));

    assertThat(tryWriteEvent(test.timeline.getWallMillis() - 300_000)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 170})
  void resendOfAnExpiredEventCountsOnce(int ageSeconds) {
    applyVersion("5s", 1, COUNT.formatted("5s"));
    long eventTime = test.timeline.getWallMillis();
    assertThat(tryWriteEvent(eventTime)).isTrue();
    assertThat(tryWriteEvent(eventTime - 1)).isTrue();
    test.timeline.runFor(ageSeconds * SECOND);

    applyVersion("1h", 2, COUNT.formatted("1h"));
    assertThat(readTotal(2)).isEqualTo(0L);
    assertThat(scanEventTimes()).isEmpty();

    assertThat(writeEvent(eventTime).status()).isEqualTo(WriteStatus.ACCEPTED);
    assertThat(writeEvent(eventTime).status()).isEqualTo(WriteStatus.DUPLICATE);
    assertThat(readTotal(2)).isEqualTo(1L);
    // The segments are then old enough for a rewrite.
    test.timeline.runFor(200 * SECOND);
    assertThat(writeEvent(eventTime).status()).isEqualTo(WriteStatus.DUPLICATE);
    applyVersion("2h", 3, COUNT.formatted("2h"));
    assertThat(readTotal(3)).isEqualTo(1L);
    assertThat(scanEventTimes()).containsExactly(eventTime);
  }

  @Test
  void windowlessFeatureKeepsItsExpiredValueAndALaterOneHasTheAdmittedEvents() {
    String lastTime = "total: {stream: payments, function: last, value: event_time}";
    applyVersion("5s", 1, lastTime);
    long eventTime = test.timeline.getWallMillis();
    assertThat(tryWriteEvent(eventTime)).isTrue();
    test.timeline.runFor(20 * SECOND);

    applyVersion("1h", 2, lastTime.replace("event_time", "card"));
    assertThat(readTotal(2)).isNull();
    assertThat(tryWriteEvent(eventTime - 60_000)).isTrue();

    assertThat(readTotal(2)).isEqualTo("c");
    test.runCommand(
        1,
        new AdminCommand.Apply(
            PIPELINE.formatted("1h", 3, lastTime), 0, /* rebuild= */ true, false));
    test.waitUntilReady("totals", 3);
    assertThat(readTotal(3)).isEqualTo(eventTime);
  }

  @Test
  void longerRetentionRefusesTheEventsThatAWindowlessFeatureIgnores() {
    applyVersion("5s", 1, COUNT.formatted("5s"));
    test.timeline.runFor(10 * SECOND);
    long featureTime = test.timeline.getWallMillis();
    applyVersion("5s", 2, "total: {stream: payments, function: last, value: event_time}");
    test.timeline.runFor(30 * SECOND);

    AdminResult result =
        test.runCommand(1, new AdminCommand.Apply("streams: {payments: {retention: 1h}}", 0));

    assertThat(result.changes())
        .anyMatch(change -> change.contains("a feature that was applied earlier"));
    assertThat(tryWriteEvent(featureTime - 6000)).isFalse();
    assertThat(tryWriteEvent(featureTime)).isTrue();
    assertThat(readTotal(2)).isEqualTo(featureTime);
  }

  @Test
  void clientWithTheFormerCatalogCannotWritePastAShorterRetention() {
    applyVersion("30d", 1, COUNT.formatted("1h"));
    test.timeline.runFor(5 * SECOND);
    SimulatedClient client = test.connectClient();
    test.runCommand(
        1,
        new AdminCommand.Apply(
            PIPELINE.formatted("1h", 1, COUNT.formatted("1h")), 0, false, false, true));
    long now = test.timeline.getWallMillis();

    assertThat(
            test.writeEvents(
                client,
                "payments",
                List.of(
                    Map.of("event_id", "old", "event_time", now - 3_700_000, "card", "c"),
                    Map.of("event_id", "new", "event_time", now, "card", "c"))))
        .extracting(WriteResult::status)
        .containsExactly(WriteStatus.REJECTED, WriteStatus.ACCEPTED);
  }

  @Test
  void droppedVersionReturnsWithTheWindowOfItsRetention() {
    String feature = "upper: {stream: payments, function: last, value: upper(card)}";
    applyVersion("1h", 1, COUNT.formatted("1h"));
    applyVersion("1h", 2, feature);
    test.runCommand(1, new AdminCommand.Drop("totals", 2));
    applyVersion("2h", 1, COUNT.formatted("1h"));

    applyVersion("3h", 2, feature);

    assertThat(getCatalog().findView("totals", 2).definition().features().getFirst().windowMillis())
        .isEqualTo(3_600_000L);
  }

  /** Feature level 3 limited a window's history by a minimum event time. */
  private static Catalog replaceExpiredRecords(Catalog catalog) {
    return catalog
        .withGroups(
            catalog.groups().stream()
                .map(
                    group ->
                        new FeatureGroup(
                            replaceExpiredRecords(group.definition()),
                            group.state(),
                            group.active(),
                            group.maxReplayRate(),
                            group.unusedSinceMillis()))
                .toList())
        .withViews(
            catalog.views().stream()
                .map(
                    view ->
                        new ViewEntry(
                            replaceExpiredRecords(view.definition()),
                            view.state(),
                            view.active(),
                            view.maxReplayRate(),
                            view.failure(),
                            view.locations()))
                .toList());
  }

  private static ViewDefinition replaceExpiredRecords(ViewDefinition view) {
    return view.withFeatures(
        view.features().stream()
            .map(
                feature ->
                    feature.withHistoryLimits(
                        Math.max(
                            feature.minEventTime(), feature.getExpiredRecords().computeEndTime()),
                        ExpiredRecords.NONE))
            .toList(),
        view.derived());
  }

  private void applyVersion(String retention, int version, String features) {
    test.applyPipeline(1, PIPELINE.formatted(retention, version, features));
    test.waitUntilReady("totals", version);
  }

  private List<Long> scanEventTimes() {
    ScanQuery query =
        new ScanQuery(
            ScanQuery.Kind.EVENTS,
            1,
            List.of(),
            new EventSelection(1, 0, Long.MAX_VALUE),
            List.of());
    CompletableFuture<Response> page = new CompletableFuture<>();
    SimulatedClient client = test.connectClient();
    client.runOnLoop(
        () ->
            client
                .getCore()
                .openScan(new PartitionKeys(0, 1), query.encode(), new byte[0])
                .fetchPage(page));
    test.waitUntil(page::isDone);
    return ScanRow.decodeRows(((Response.ScanPage) page.join()).rows()).stream()
        .map(row -> RecordCursor.openRecord(row.record()).getTimeMillis())
        .toList();
  }

  private boolean tryWriteEvent(long eventTime) {
    return writeEvent(eventTime).isAcknowledged();
  }

  private WriteResult writeEvent(long eventTime) {
    return test.writeEvents(
            test.connectClient(),
            "payments",
            List.of(Map.of("event_id", "e" + eventTime, "event_time", eventTime, "card", "c")))
        .getFirst();
  }

  private Object readTotal(int version) {
    return test.readKey(test.connectClient(), new KeyRead("totals", version, "c"))
        .features()
        .getValue("total");
  }

  private List<Long> listMinEventTimes() {
    return getCatalog().views().stream()
        .map(view -> view.definition().features().getFirst().minEventTime())
        .toList();
  }

  private Catalog getCatalog() {
    return test.cluster.getNewestMetadata().catalog();
  }
}
