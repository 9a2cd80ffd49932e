package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.RowEncoder;
import io.freshpipe.client.RowEncoder.TopicOrigin;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.base.runtime.MemoryObjectStore;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.operations.backup.RestorePoint;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Which row a table has, beside loads, topics, compaction, erasure, splits and restores. */
class TableTest {
  private static final int KEY_COUNT = 30;

  private final ObjectStorage storage = new ObjectStorage(new MemoryObjectStore(), 3_600_000, true);
  @AutoClose private final TableFixture nodes = new TableFixture(1, storage, null);

  @Test
  void lastAcceptedRowWinsAndItsPredecessorsResendChangesNothing() {
    EncodedEvent first = nodes.encodeCard("c", "first", null);
    nodes.runSeconds(1);
    nodes.writeRows(List.of(nodes.encodeCard("c", "encoded later", null), first));
    assertThat(nodes.readStatus("cards", "c")).isEqualTo("first");

    nodes.writeRows(List.of(nodes.encodeCard("c", null, null)));
    assertThat(nodes.writeRows(List.of(first)).getFirst().status())
        .isEqualTo(WriteStatus.DUPLICATE);
    assertThat(nodes.readStatus("cards", "c")).isNull();
  }

  @Test
  void laterSegmentsSupersedeRowsWhoseResendIsThenRejected() {
    List<EncodedEvent> stale = createCards("stale", 1500);
    nodes.writeRows(stale);
    nodes.writeRows(createCards("current", 1500));
    nodes.runSeconds(220);
    assertThat(nodes.countStoredRecords()).isLessThan(1600);

    List<WriteResult> results = nodes.writeRows(stale);

    assertThat(nodes.readStatus("cards", "c-7")).isEqualTo("current");
    nodes.eraseCard("other");
    nodes.waitUntilErased();
    assertThat(nodes.readStatus("cards", "c-7")).as("after a rebuild").isEqualTo("current");
    StreamSchema table = nodes.client.getCore().getRoutingTable().catalog().requireTable("cards");
    assertThat(RowEncoder.rejectLateRows(table, stale, results))
        .extracting(WriteResult::status)
        .contains(WriteStatus.REJECTED)
        .doesNotContain(WriteStatus.ACCEPTED);
  }

  @Test
  void resendStaysADuplicateWhileItCanHaveAnEffect() {
    // The erasure rewrites a segment that has both rows of a key.
    List<EncodedEvent> stale = createCards("stale", 10);
    nodes.writeRows(Stream.concat(stale.stream(), createCards("current", 1500).stream()).toList());
    nodes.eraseCard("other");
    nodes.waitUntilErased();
    long resendMillis = stale.getFirst().getEventTime() + 140_000;
    nodes.runSeconds((resendMillis - nodes.test.timeline.getWallMillis()) / 1000);
    for (SimulatedMachine machine : nodes.test.cluster.getMachines()) {
      machine.killProcess();
      machine.startProcess();
    }

    nodes.writeRows(stale);

    assertThat(nodes.readStatus("cards", "c-7")).isEqualTo("current");
  }

  @Test
  void loadReplacesOnlyRowsThatWereWrittenBeforeItBegan() {
    nodes.writeRows(createCards("before", 3));
    nodes.runSeconds(1);
    List<EncodedEvent> load = new ArrayList<>(createCards("duplicate line", 3));
    load.addAll(createCards("loaded", 3));
    nodes.runSeconds(1);
    nodes.writeRows(
        List.of(nodes.encodeCard("c-1", "during", null), nodes.encodeCard("c-2", null, null)));

    nodes.loadRows(load);

    assertThat(nodes.readStatus("cards", "c-0")).isEqualTo("loaded");
    assertThat(nodes.readStatus("cards", "c-1")).isEqualTo("during");
    assertThat(nodes.readStatus("cards", "c-2")).isNull();
    nodes.writeRows(createCards("filler", 1500).subList(3, 1500));
    nodes.eraseCard("other");
    nodes.waitUntilErased();
    assertThat(nodes.readStatus("cards", "c-1")).as("after a rebuild").isEqualTo("during");
  }

  @Test
  void highestOffsetWinsInAKafkaPartitionAndTheLaterTimeAcrossThem() {
    long nowMillis = nodes.test.timeline.getWallMillis();
    nodes.writeRows(
        List.of(
            nodes.encodeCard("c", "offset 9", new TopicOrigin(5, 9, nowMillis - 9000)),
            nodes.encodeCard("c", "offset 8", new TopicOrigin(5, 8, nowMillis - 1000))));
    assertThat(nodes.readStatus("cards", "c")).isEqualTo("offset 9");

    nodes.writeRows(
        List.of(
            nodes.encodeCard("c", "moved", new TopicOrigin(4, 0, nowMillis - 5000)),
            nodes.encodeCard("c", "older", new TopicOrigin(6, 99, nowMillis - 7000))));
    assertThat(nodes.readStatus("cards", "c")).isEqualTo("moved");
  }

  @Test
  void highestVersionWinsAndTheFirstOfEqualOnesStays() {
    nodes.writeRows(
        List.of(
            nodes.encodeLimit("c", "first", 5),
            nodes.encodeLimit("c", "equal", 5),
            nodes.encodeLimit("c", null, 4)));
    assertThat(nodes.readStatus("limits", "c")).isEqualTo("first");

    nodes.writeRows(List.of(nodes.encodeLimit("c", null, 7), nodes.encodeLimit("c", "late", 6)));
    assertThat(nodes.readStatus("limits", "c")).isNull();
  }

  @Test
  void addedFieldIsReadableAtOnceAndNullInEarlierRows() {
    nodes.writeRows(createCards("earlier", 2));

    nodes.test.applyPipeline(2, "tables: {cards: {fields: {tier: long}}}");
    nodes.writeRows(
        List.of(nodes.createEncoder("cards").encodeRow(Map.of("card", "c-1", "tier", 3), null)));

    assertThat(nodes.readRow("cards", "c-0").features().getValues())
        .containsOnlyKeys("card", "status", "score", "tier")
        .containsEntry("status", "earlier")
        .containsEntry("tier", null);
    assertThat(nodes.readRow("cards", "c-1").features().getValues())
        .containsEntry("status", null)
        .containsEntry("tier", 3L);
  }

  @Test
  void erasedRowStaysErasedAndALowerVersionCanFollowIt() throws IOException {
    String card = "4111-forgotten-card";
    TopicOrigin origin = new TopicOrigin(5, 9, nodes.test.timeline.getWallMillis());
    nodes.writeRows(List.of(nodes.encodeCard(card, "open", origin)));

    nodes.eraseCard(card);
    assertThat(nodes.readStatus("cards", card)).isNull();
    nodes.waitUntilErased();
    nodes.writeRows(List.of(nodes.encodeCard(card, "open", origin)));
    assertThat(nodes.readStatus("cards", card)).isNull();
    assertThat(KeySearch.findCopies(nodes.test.cluster, nodes.test.cluster.getMachines(), card))
        .isEmpty();

    nodes.writeRows(List.of(nodes.encodeLimit("c", "erased", 9)));
    // Its batch waits for a day, so compaction meets the erased row first.
    nodes.test.runCommand(1, new AdminCommand.Erase("card", "c", false, 17, 4712));
    nodes.runSeconds(1);
    nodes.writeRows(
        IntStream.range(0, 3000)
            .mapToObj(
                index -> nodes.encodeLimit(index == 0 ? "c" : "filler", "version " + index, index))
            .toList());
    nodes.runSeconds(220);
    assertThat(nodes.countStoredRecords()).isLessThan(1000);
    nodes.eraseCard("other");
    nodes.waitUntilErased();
    assertThat(nodes.readStatus("limits", "c")).isEqualTo("version 0");
  }

  @Test
  void rowsSurviveCrashesCompactionASplitARebuildAndARestore() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    Map<String, String> cards = new HashMap<>();
    Map<String, String> limits = new HashMap<>();
    Map<String, Long> revisions = new HashMap<>();
    for (int round = 0; round < 12; round++) {
      List<EncodedEvent> rows = new ArrayList<>();
      for (int i = 0; i < 500; i++) {
        String card = "c-" + random.nextInt(KEY_COUNT);
        String status = random.nextInt(4) == 0 ? null : round + "." + i;
        long revision = random.nextInt(10 * round + 10);
        rows.add(nodes.encodeCard(card, status, null));
        cards.put(card, status);
        rows.add(nodes.encodeLimit(card, status, revision));
        if (revision > revisions.getOrDefault(card, -1L)) {
          revisions.put(card, revision);
          limits.put(card, status);
        }
      }
      SimulatedMachine machine = nodes.test.cluster.getMachines().get(random.nextInt(3));
      nodes.test.timeline.schedule(
          random.nextLong(10) * Timeline.MILLISECOND, machine::killProcess);
      nodes.writeRows(rows);
      nodes.runSeconds(1);
      machine.startProcess();
      nodes.runSeconds(5);
      if (round == 6) {
        nodes.test.runCommand(1, new AdminCommand.SplitPartitions(2));
        nodes.test.waitUntil(
            () -> nodes.test.cluster.getNewestMetadata().getSplit().parentCount() == 2);
      }
    }
    assertRows(nodes, cards, limits);

    nodes.runSeconds(220);
    assertThat(nodes.countStoredRecords()).as("of 12,000").isLessThan(1200);
    nodes.eraseCard("other");
    nodes.waitUntilErased();
    assertRows(nodes, cards, limits);

    RestorePoint point =
        new SlowStore(storage.store(), () -> {}).openRepository().readRestorePoint("latest");
    try (TableFixture restored = new TableFixture(2, storage, point)) {
      assertRows(restored, cards, limits);
    }
  }

  private static void assertRows(
      TableFixture fixture, Map<String, String> cards, Map<String, String> limits) {
    cards.forEach(
        (card, status) -> assertThat(fixture.readStatus("cards", card)).isEqualTo(status));
    limits.forEach(
        (card, status) -> assertThat(fixture.readStatus("limits", card)).isEqualTo(status));
  }

  private List<EncodedEvent> createCards(String status, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> nodes.encodeCard("c-" + index, status, null))
        .toList();
  }
}
