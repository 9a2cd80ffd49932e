package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.control.AdminCommand;
import io.freshpipe.core.partition.LogTuning;
import io.freshpipe.protocol.catalog.Catalog;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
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

  private final DirectedCluster test =
      new DirectedCluster(
          new SimulatedCluster.Shape(
              3, 0, 1, MILLISECOND, 1L << 30, 1L << 30, 3_600_000, new LogTuning(500, SECOND, 5)));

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
    assertThat(tryWriteEvent(expiredTime + 1000)).isFalse();
    assertThat(tryWriteEvent(test.timeline.getWallMillis() - 70_000)).isTrue();
    // The first event is still in the files.
    applyVersion("10m", 3, COUNT.formatted("10m"));
    assertThat(readTotal(3)).isEqualTo(2L);
    test.timeline.runFor(200 * SECOND);
    applyVersion("10m", 4, COUNT.formatted("9m"));
    assertThat(readTotal(4)).isEqualTo(2L);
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
    applyVersion("7d", 1, COUNT.formatted("1h"));
    test.timeline.runFor(5 * SECOND);
    String lastTime = "total: {stream: payments, function: last, value: event_time}";
    applyVersion("7d", 2, lastTime);

    applyVersion("90d", 3, COUNT.formatted("90d"));

    assertThat(tryWriteEvent(eventTime)).isTrue();
    test.timeline.runFor(10 * SECOND);
    assertThat(tryWriteEvent(eventTime)).isTrue();
    assertThat(readTotal(2)).isEqualTo(eventTime);
    assertThat(readTotal(3)).isEqualTo(1L);
    applyVersion("90d", 4, COUNT.formatted("80d"));
    assertThat(readTotal(4)).isEqualTo(1L);
  }

  @Test
  @ExpectedToFail(
      value =
          "Replicas may differ in the expired events, which nothing tells from later ones of that age",
      withExceptions = AssertionError.class)
  void longerRetentionOfAnOlderStreamAcceptsEarlierEvents() {
    applyVersion("20s", 1, COUNT.formatted("10s"));
    test.timeline.runFor(10 * SECOND);

    applyVersion("10m", 1, COUNT.formatted("10s"));

    assertThat(tryWriteEvent(test.timeline.getWallMillis() - 300_000)).isTrue();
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

  private void applyVersion(String retention, int version, String features) {
    test.applyPipeline(1, PIPELINE.formatted(retention, version, features));
    test.waitUntilReady("totals", version);
  }

  private boolean tryWriteEvent(long eventTime) {
    return test.writeEvents(
            test.connectClient(),
            "payments",
            List.of(Map.of("event_id", "e" + eventTime, "event_time", eventTime, "card", "c")))
        .getFirst()
        .isAcknowledged();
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
