package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.log.state.LogTuning;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** One log entry's updates can be hundreds of times its size. Index nodes must get all of them. */
class LargeFeedTest {
  private static final int EVENT_COUNT = 250;
  private static final String NOTE = "x".repeat(4000);
  private static final String STREAMS =
      """
      streams:
        payments: {retention: 35d, fields: {card: string, note: string}, keys: {card: card}}
      """;
  private static final String VIEW = "notes_%d: {version: 1, entity: card, features: {%s}}";

  @AutoClose
  private final DirectedCluster directed =
      new DirectedCluster(
          new SimulatedCluster.Shape(
              3, 2, 1, MILLISECOND, 64 << 20, 1L << 30, 3_600_000, LogTuning.DEFAULT));

  @Test
  void updatesOfManyViewsAreSplitIntoFrames() {

    applyViews(
        joinEntries(
            100,
            index ->
                VIEW.formatted(
                    index,
                    "note: {stream: payments, function: last, value: note, window: %dh}"
                        .formatted(index + 1))));

    SimulatedClient client = writeEvents(_ -> "hot");

    for (int index = 0; index < 100; index++) {
      assertFeature(
          client, new KeyRead("notes_" + index, 1, "hot"), "note", NOTE + (EVENT_COUNT - 1));
    }
    assertFramesAreBounded();
  }

  @Test
  void computedStringsOfEveryEventAreKept() {
    String feature = "note_%d: {stream: payments, function: last, value: \"note || '-%<d'\"}";
    applyViews(VIEW.formatted(0, joinEntries(20, feature::formatted)));

    SimulatedClient client = writeEvents(index -> "c-" + index);

    for (int index : List.of(0, EVENT_COUNT - 1)) {
      assertFeature(
          client, new KeyRead("notes_0", 1, "c-" + index), "note_19", NOTE + index + "-19");
    }
    assertFramesAreBounded();
  }

  private void assertFramesAreBounded() {
    assertThat(directed.cluster.getMachines())
        .map(machine -> machine.getProcess().takeTraffic().getMaxSentFrameBytes())
        .allMatch(frameBytes -> frameBytes < 16 << 20);
  }

  private static String joinEntries(int count, IntFunction<String> entryFactory) {
    return IntStream.range(0, count).mapToObj(entryFactory).collect(Collectors.joining(", "));
  }

  private void applyViews(String views) {
    directed.applyPipeline(1, STREAMS + "views: {" + views + "}");
    directed.waitUntilReady("notes_0", 1);
    directed.timeline.runFor(3 * SECOND);
  }

  private SimulatedClient writeEvents(IntFunction<String> keyFactory) {
    SimulatedClient client = directed.connectClient();
    List<Map<String, Object>> events =
        IntStream.range(0, EVENT_COUNT)
            .<Map<String, Object>>mapToObj(
                index ->
                    Map.of(
                        "event_id",
                        index,
                        "event_time",
                        directed.timeline.getWallMillis(),
                        "card",
                        keyFactory.apply(index),
                        "note",
                        NOTE + index))
            .toList();
    assertThat(directed.writeEvents(client, "payments", events))
        .allMatch(WriteResult::isAcknowledged);
    directed.timeline.runFor(SECOND);
    return client;
  }

  private void assertFeature(SimulatedClient client, KeyRead read, String name, String expected) {
    ReadResult result = directed.readKey(client, read);
    assertThat(result.status()).as(result.error()).isEqualTo(ReadStatus.FRESH);
    assertThat(result.features().getValues()).containsEntry(name, expected);
  }
}
