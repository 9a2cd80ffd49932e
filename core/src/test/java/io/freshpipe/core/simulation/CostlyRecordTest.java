package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.log.state.LogTuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CostlyRecordTest {

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void workerEvaluatesACostlyRecordWhileOtherViewsAdvance(int indexNodeCount) {
    try (DirectedCluster fixture =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                3,
                indexNodeCount,
                1,
                MILLISECOND,
                1L << 30,
                1L << 30,
                3_600_000,
                LogTuning.DEFAULT))) {
      fixture.applyPipeline(
          1,
          """
      streams:
        payments: {retention: 35d, fields: {card: string, note: string}, keys: {card: card}}
      views:
        cheap: {version: 1, entity: card, features: {total: {stream: payments, function: count, window: 1h}}}
        costly:
          version: 1
          entity: card
          features: {lengths: {stream: payments, function: last_n, n: 9, value: length(note), window: 1h}, %s}
      """
              .formatted(
                  IntStream.range(0, 30)
                      .mapToObj(
                          index ->
                              "word%d: {stream: payments, function: count, window: 1h, where: \"note LIKE '%%w%<d%%'\"}"
                                  .formatted(index))
                      .collect(Collectors.joining(", "))));
      fixture.waitUntilReady("cheap", 1);
      fixture.waitUntilReady("costly", 1);
      SimulatedClient client = fixture.connectClient();
      List<Long> lengths = List.of(3L, 200_000L, 200_001L, 4L, 200_002L);
      long time = fixture.timeline.getWallMillis();
      setWorkersStalled(fixture, true);

      assertThat(
              fixture.writeEvents(
                  client,
                  "payments",
                  lengths.stream()
                      .map(
                          length ->
                              Map.of(
                                  "event_id",
                                  length,
                                  "event_time",
                                  time,
                                  "card",
                                  "c",
                                  "note",
                                  " ".repeat(length.intValue() - 2) + "w7"))
                      .toList()))
          .allMatch(WriteResult::isAcknowledged);
      fixture.timeline.runFor(3 * SECOND);

      assertThat(fixture.readKey(client, new KeyRead("cheap", "c")).features().getValue("total"))
          .isEqualTo(5L);
      assertThat(fixture.readKey(client, new KeyRead("costly", "c")).status())
          .isEqualTo(ReadStatus.REFUSED);
      setWorkersStalled(fixture, false);
      fixture.timeline.runFor(SECOND / 2);
      ReadResult result = fixture.readKey(client, new KeyRead("costly", "c"));
      assertThat(result.features().getValue("word7")).isEqualTo(5L);
      assertThat(result.features().getValue("lengths")).isEqualTo(lengths.reversed());
    }
  }

  @Test
  void importOfARowThatOnlyLooksCostlyIsNotThrottled() {
    try (DirectedCluster fixture = new DirectedCluster(3, 1)) {
      applyView(fixture, "note LIKE card || '%'" + " OR note LIKE card || '%'".repeat(30));
      SimulatedClient client = fixture.connectClient();
      List<WriteResult> results = new ArrayList<>();
      for (int id = 0; id < 3; id++) {
        var event = client.encodePayment(createEvent(fixture, id, 250_000));
        client.runOnLoop(
            () ->
                client
                    .getCore()
                    .writeBackfill(List.of(event), WriteOptions.DEFAULT, results::addAll));
      }
      fixture.timeline.runFor(3 * SECOND);

      assertThat(results).hasSize(3).allMatch(WriteResult::isAcknowledged);
    }
  }

  @Test
  void workerEvaluatesACostlyBackfillRow() {
    try (DirectedCluster fixture = new DirectedCluster(3, 1)) {
      applyView(fixture, "note LIKE '%x%' OR ".repeat(30) + "card = 'c'");
      SimulatedClient client = fixture.connectClient();
      setWorkersStalled(fixture, true);
      var events = List.of(client.encodePayment(createEvent(fixture, 1, 200_000)));
      List<WriteResult> results = new ArrayList<>();
      client.runOnLoop(
          () -> client.getCore().writeBackfill(events, WriteOptions.DEFAULT, results::addAll));
      fixture.waitUntil(() -> !results.isEmpty());

      KeyRead read = new KeyRead("notes", "c");
      assertThat(fixture.readKey(client, read).status()).isEqualTo(ReadStatus.REFUSED);
      setWorkersStalled(fixture, false);
      fixture.timeline.runFor(SECOND / 2);
      assertThat(fixture.readKey(client, read).features().getValue("total")).isEqualTo(1L);
    }
  }

  @Test
  void eachUseOfAFieldCountsAndEachFailureOnce() {
    try (DirectedCluster fixture = new DirectedCluster(3, 1)) {
      applyView(fixture, "note LIKE '%x%' OR ".repeat(30) + "CAST(card AS BIGINT) > 0");
      SimulatedClient client = fixture.connectClient();
      setWorkersStalled(fixture, true);
      assertThat(
              fixture.writeEvents(
                  client,
                  "payments",
                  List.of(createEvent(fixture, 1, 1), createEvent(fixture, 2, 200_000))))
          .allMatch(WriteResult::isAcknowledged);

      assertThat(fixture.readKey(client, new KeyRead("notes", "c")).status())
          .isEqualTo(ReadStatus.REFUSED);
      setWorkersStalled(fixture, false);
      fixture.timeline.runFor(SECOND);
      assertThat(
              fixture
                  .cluster
                  .findProcess(1)
                  .getNode()
                  .collectMetrics()
                  .report()
                  .replicas()
                  .getFirst()
                  .failedEventCounts()
                  .values())
          .containsExactly(2L);
    }
  }

  private static void applyView(DirectedCluster fixture, String condition) {
    fixture.applyPipeline(
        1,
        """
        streams: {payments: {retention: 35d, fields: {card: string, note: string}, keys: {card: card}}}
        views: {notes: {version: 1, entity: card, features: {total: {stream: payments, function: count, window: 1h, where: "%s"}}}}
        """
            .formatted(condition));
    fixture.waitUntilReady("notes", 1);
  }

  private static Map<String, Object> createEvent(DirectedCluster fixture, int id, int noteLength) {
    return Map.of(
        "event_id",
        id,
        "event_time",
        fixture.timeline.getWallMillis() - 1000,
        "card",
        "c",
        "note",
        " ".repeat(noteLength));
  }

  private static void setWorkersStalled(DirectedCluster fixture, boolean isStalled) {
    fixture
        .cluster
        .getMachines()
        .forEach(machine -> machine.getProcess().setWorkersStalled(WorkClass.SEALING, isStalled));
  }
}
