package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The value of a {@code last} when the clock of a producer or of the leader is wrong. */
class EventOrderTest {
  private static final String PIPELINE =
      """
      streams: {accounts: {retention: 1h, fields: {status: string, card: string}, keys: {card: card}}}
      views:
        account:
          version: 1
          entity: card
          features: {status: {stream: accounts, function: last, value: status}}
      """;

  @AutoClose private DirectedCluster nodes;
  private SimulatedClient client;

  @ParameterizedTest
  @ValueSource(longs = {200, 60_000})
  void futureDatedEventHidesNoEventCreatedAfterIt(long leadMillis) {
    startCluster();
    writeEvent("punctual", nodes.timeline.getWallMillis());
    importRow("imported", nodes.timeline.getWallMillis());
    long startMillis = nodes.timeline.getWallMillis();
    WriteResult capped = writeEvent("earlier", startMillis + leadMillis);
    long sentMillis = nodes.timeline.getWallMillis();
    WriteResult later = writeEvent("later", sentMillis);

    assertThat(readStatus()).isEqualTo("later");
    assertThat(capped.sourceTime()).isBetween(startMillis, sentMillis);
    assertThat(later.sourceTime()).isGreaterThanOrEqualTo(sentMillis);
  }

  @Test
  void eventTimesKeepTheirOrderAcrossTheTolerance() {
    startCluster();
    long nowMillis = nodes.timeline.getWallMillis();
    writeEvent("earlier", nowMillis + 95);
    writeEvent("delayed", nowMillis + 60);
    assertThat(readStatus()).isEqualTo("earlier");
    writeEvent("later", nowMillis + 200);

    assertThat(readStatus()).isEqualTo("later");
  }

  @ParameterizedTest
  @CsvSource({"-3600000", "-140"})
  void leaderWithASlowClockAndSlowLinksKeepsCorrectEventsInOrder(long errorMillis) {
    startCluster();
    int leaderId = nodes.cluster.getNewestMetadata().getPlacement(0).target().getFirst();
    for (int fromId = 1; fromId <= 3; fromId++) {
      for (int toId = 1; toId <= 3; toId++) {
        nodes
            .cluster
            .getNetwork()
            .delayLink(new Link(fromId, toId), 150 * MILLISECOND, 600 * SECOND);
      }
    }
    SimulatedMachine leader = nodes.cluster.getMachines().get(leaderId - 1);
    leader.setWallErrorMillis(errorMillis);
    leader.killProcess();
    leader.startProcess();
    nodes.waitUntil(() -> NodeInspector.findGroup(leader.getProcess().getNode(), 0).isLeader());
    writeEvent("routed", nodes.timeline.getWallMillis());

    long nowMillis = nodes.timeline.getWallMillis();
    nodes.writeEvents(
        client,
        "accounts",
        List.of(createEvent("newer", nowMillis), createEvent("older", nowMillis - 10)));

    assertThat(readStatus()).isEqualTo("newer");
  }

  @Test
  void lastEqualsNewestOfLastNWithARowBetweenFutureDatedEvents() {
    startCluster(
        PIPELINE.replace(
            "features: {",
            "features: {all: {stream: accounts, function: last_n, n: 5, window: 1h, value: status},"));
    long nowMillis = nodes.timeline.getWallMillis();
    writeEvent("first", nowMillis + 4000);
    writeEvent("second", nowMillis + 2000);
    nodes.timeline.runFor(4 * SECOND);
    importRow("imported", nowMillis + 3000);

    var values = nodes.readKey(client, new KeyRead("account", "c")).features().getValues();
    List<?> statuses = (List<?>) values.get("all");
    assertThat(statuses).hasSize(3);
    if (!statuses.getFirst().equals(values.get("status"))) {
      throw new InconsistentOrderError();
    }
  }

  @Test
  void futureDatedEventHidesNoLaterEventBesideAnotherKeysFastProducer() {
    startCluster();
    writeEvent("routed", nodes.timeline.getWallMillis());
    nodes.writeEvents(
        client,
        "accounts",
        List.of(
            Map.of(
                "event_id",
                "a",
                "event_time",
                nodes.timeline.getWallMillis() + 90,
                "card",
                "other")));
    writeEvent("earlier", nodes.timeline.getWallMillis() + 60_000);
    writeEvent("later", nodes.timeline.getWallMillis());

    if (readStatus().equals("earlier")) {
      throw new InvariantViolation("event order", "last has the earlier event's value");
    }
  }

  @Test
  void eachKeyOfAWriteHasItsOwnCap() {
    startCluster();
    writeEvent("routed", nodes.timeline.getWallMillis());
    long nowMillis = nodes.timeline.getWallMillis();
    List<WriteResult> results =
        nodes.writeEvents(
            client,
            "accounts",
            List.of(
                Map.of("event_id", "a", "event_time", nowMillis + 90, "card", "other"),
                createEvent("fast", nowMillis + 40),
                createEvent("capped", nowMillis + 60_000)));

    assertThat(results)
        .allSatisfy(
            result ->
                assertThat(result.sourceTime())
                    .isBetween(nowMillis, nodes.timeline.getWallMillis()));
    writeEvent("delayed", nowMillis + 39);
    assertThat(readStatus()).isEqualTo("capped");
    writeEvent("tied", nowMillis + 40);
    assertThat(readStatus()).isEqualTo("tied");
  }

  @Test
  @ExpectedToFail(
      value = "A row from a fast clock has the same bytes as a newer row from a correct clock",
      withExceptions = InconsistentOrderError.class)
  void olderRowFromAFastClockDoesNotReplaceALiveValue() {
    startCluster();
    long rowTime = nodes.timeline.getWallMillis() + 3000;
    nodes.timeline.runFor(SECOND);
    writeEvent("newer", nodes.timeline.getWallMillis());
    nodes.timeline.runFor(3 * SECOND);

    importRow("older", rowTime);

    if (!readStatus().equals("newer")) {
      throw new InconsistentOrderError();
    }
  }

  @Test
  void futureDatedEventKeepsItsOffsetOrderBetweenEqualTimes() {
    startCluster(
        PIPELINE.replace(
            "features: {",
            "features: {all: {stream: accounts, function: last_n, n: 5, window: 1h, value: status},"));
    long nowMillis = nodes.timeline.getWallMillis();

    nodes.writeEvents(
        client,
        "accounts",
        List.of(
            createEvent("a", nowMillis + 90),
            createEvent("future", nowMillis + 60_000),
            createEvent("b", nowMillis + 90)));

    Object statuses = nodes.readKey(client, new KeyRead("account", "c")).features().getValue("all");
    assertThat(statuses).isEqualTo(List.of("b", "future", "a"));
  }

  @Test
  void newerRowReplacesALiveValue() {
    startCluster();
    writeEvent("older", nodes.timeline.getWallMillis());
    nodes.timeline.runFor(3 * SECOND);

    importRow("newer", nodes.timeline.getWallMillis() - 1000);

    assertThat(readStatus()).isEqualTo("newer");
  }

  private static final class InconsistentOrderError extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  private void startCluster() {
    startCluster(PIPELINE);
  }

  private void startCluster(String pipeline) {
    nodes = new DirectedCluster(SimulatedCluster.Shape.SINGLE_PARTITION);
    nodes.applyPipeline(1, pipeline);
    nodes.waitUntilReady("account", 1);
    client = nodes.connectClient();
  }

  private WriteResult writeEvent(String status, long eventTime) {
    WriteResult result =
        nodes.writeEvents(client, "accounts", List.of(createEvent(status, eventTime))).getFirst();
    assertThat(result.isAcknowledged()).isTrue();
    return result;
  }

  private void importRow(String status, long eventTime) {
    List<WriteResult> results = new ArrayList<>();
    var row = client.getCore().getEncoder().encode("accounts", createEvent(status, eventTime));
    client.runOnLoop(
        () -> client.getCore().writeBackfill(List.of(row), WriteOptions.DEFAULT, results::addAll));
    nodes.waitUntil(() -> !results.isEmpty());
    assertThat(results).allMatch(WriteResult::isAcknowledged);
  }

  private Object readStatus() {
    return nodes.readKey(client, new KeyRead("account", "c")).features().getValues().get("status");
  }

  private static Map<String, Object> createEvent(String status, long eventTime) {
    return Map.of("event_id", status, "event_time", eventTime, "card", "c", "status", status);
  }
}
