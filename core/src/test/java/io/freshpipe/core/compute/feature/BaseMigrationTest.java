package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestView.HOUR;
import static io.freshpipe.core.compute.feature.TestView.MINUTE;
import static io.freshpipe.core.compute.feature.TestView.NOW;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.serving.view.SegmentReplay;
import io.freshpipe.core.storage.history.HistorySnapshot;
import io.freshpipe.core.storage.migration.BaseMigrationTask;
import io.freshpipe.core.storage.rowstore.BaseDirectory;
import io.freshpipe.core.storage.rowstore.RowBase;
import io.freshpipe.core.storage.rowstore.RowMemory;
import io.freshpipe.core.storage.rowstore.UnmigratedBases;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.LegacyOrder;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The migration of a base whose rows have folded corrections. DataCompatibilityTest has real ones.
 */
final class BaseMigrationTest {
  private static final long HORIZON = NOW - HOUR + 500;
  private static final ViewDefinition DEFINITION =
      new ViewDefinition(
          1,
          "view",
          1,
          1,
          "card",
          List.of(
              new Feature("last", 1, FeatureFunction.LAST, "merchant", null, 0, 1, 0),
              new Feature("count", 1, FeatureFunction.COUNT, null, null, MINUTE, 1000, 0)),
          List.of());

  private final Catalog catalog = createCatalog(HORIZON, HORIZON);
  @AutoClose private final TestView view = new TestView(ViewProgram.compile(DEFINITION, catalog));
  private final Projector legacyProjector =
      ViewProgram.compile(DEFINITION, createCatalog(HORIZON, Long.MAX_VALUE)).createProjector();
  private final SegmentReplay history = new SegmentReplay();
  private final List<RecordBatch> tail = new ArrayList<>();
  private final SortedMap<String, byte[]> updatesByKey = new TreeMap<>();
  private long lastOffset;
  private long sealedOffset;
  private long baseOffset;

  @BeforeEach
  void writeData() throws IOException {
    for (String key : List.of("corrected", "corrected-in-tail", "expired")) {
      long second = key.equals("expired") ? NOW - HOUR : NOW - 1000;
      appendEvent(key, second, true, "row", RecordKind.EVENT);
      appendEvent(key, second + 100, false, "live", RecordKind.EVENT);
    }
    sealTail();
    for (int i = 0; i < 3000; i++) {
      appendEvent("d" + i, NOW, false, "ordinary", RecordKind.EVENT);
    }
    appendEvent("corrected", NOW - 100, false, "row", RecordKind.CORRECTION);
    appendEvent("expired", NOW - HOUR + 900, false, "row", RecordKind.CORRECTION);
    appendEvent(
        new TestEvent(
            1, "expired-capped", NOW - HOUR, false, List.of(1L, "future"), NOW - HOUR - 5000));
    appendEvent("expired-capped", NOW - HOUR - 300, true, "row", RecordKind.EVENT);
    appendEvent("retained-capped", NOW + 5000, false, "future", RecordKind.EVENT);
    appendEvent("retained-capped", NOW + 300, true, "row", RecordKind.EVENT);
    appendEvent("undecodable", NOW, false, "live", RecordKind.EVENT);
    updatesByKey.put("undecodable", new byte[] {Byte.MAX_VALUE});
    appendEvent("capped", NOW + 5000, false, "future", RecordKind.EVENT);
    // A row of c74e9a4 has no trace of the live event that a backfill row displaced.
    byte[] cappedUpdate = updatesByKey.get("capped");
    appendEvent(new TestEvent(1, "capped", NOW + 200, false, List.of(1L, "live"), NOW + 200));
    updatesByKey.put("capped", cappedUpdate);
    appendEvent("capped", NOW + 300, true, "row", RecordKind.EVENT);
    sealTail();
    appendEvent("corrected-in-tail", NOW - 100, false, "row", RecordKind.CORRECTION);
    writeBase();
    appendEvent("corrected", NOW, false, "after the base", RecordKind.EVENT);
  }

  @Test
  void crashAfterAnySliceLeadsToTheSameRows() throws IOException {
    List<MemoryFileStore> crashedDisks = new ArrayList<>();
    try (BaseMigrationTask task =
        createTask(openBase(view.rows.files), catalog, view.rows.memory)) {
      RowBase result;
      do {
        result = task.runSlice();
        crashedDisks.add(view.rows.files.copy());
      } while (result == null);
      result.close();
    }

    for (MemoryFileStore disk : crashedDisks) {
      RowBase base = openBase(disk);
      assertThat(base.getSummary().needsMigration())
          .isEqualTo(!disk.equals(crashedDisks.getLast()));
      view.rows.attachBase(
          base.getSummary().needsMigration()
              ? SlicedTask.runToCompletion(createTask(base, catalog, view.rows.memory))
              : base);

      assertThat(view.rows.getBase().getRowCount()).isEqualTo(updatesByKey.size());
      assertThat(view.readFeatures("corrected", NOW)).containsExactly("live", 2L);
      assertThat(view.readFeatures("corrected-in-tail", NOW)).containsExactly("live", 2L);
      assertThat(view.readFeatures("expired", NOW)).containsExactly("row", 0L);
      assertThat(view.readFeatures("capped", NOW)).containsExactly("row", 3L);
      assertThat(view.readFeatures("expired-capped", NOW)).containsExactly("row", 0L);
      assertThat(view.readFeatures("retained-capped", NOW)).containsExactly("future", 2L);
      assertThat(view.readFeatures("undecodable", NOW)).containsExactly("live", 1L);
      assertThat(view.readFeatures("d17", NOW)).containsExactly("ordinary", 1L);
    }
  }

  @Test
  void refoldsEveryRowWithASumOfDoubles() throws IOException {
    ViewDefinition definition =
        new ViewDefinition(
            1,
            "view",
            1,
            1,
            "card",
            List.of(new Feature("sum", 1, FeatureFunction.SUM, "0.5", null, MINUTE, 1000, 0)),
            List.of());
    try (TestView sums = new TestView(ViewProgram.compile(definition, catalog))) {
      // The base has another sum than the records of "d17", as after a different rounding.
      UpdateBatch update = new UpdateBatch();
      byte[] key = "d17".getBytes(UTF_8);
      TestEvent event = new TestEvent(1, "d17", NOW, false, List.of(1L, "ordinary"), NOW);
      ViewDefinition rounded =
          new ViewDefinition(
              1,
              "view",
              1,
              1,
              "card",
              List.of(
                  new Feature("sum", 1, FeatureFunction.SUM, "0.5000001", null, MINUTE, 1000, 0)),
              List.of());
      ViewProgram.compile(rounded, catalog)
          .createProjector()
          .projectEvent(1, key, 0, key.length, event, 1, false, update);
      int start = update.getUpdatesStart(0);
      byte[] row = Arrays.copyOfRange(update.getArray(), start, start + update.getUpdatesLength(0));
      UnmigratedBases.writeBase(
          sums.rows.directory,
          sums.rows.memory,
          1,
          baseOffset,
          NOW,
          new TreeMap<>(Map.of("d17", row)));
      HistorySnapshot snapshot = history.pinSnapshot();

      sums.rows.attachBase(
          SlicedTask.runToCompletion(
              new BaseMigrationTask(
                  sums.program,
                  catalog,
                  RowBase.openFile(sums.rows.directory, 1, baseOffset, sums.rows.memory),
                  new BaseMigrationTask.Records(
                      snapshot::close, snapshot.getRanges(0, sealedOffset), tail),
                  sums.rows.memory)));

      assertThat(sums.readFeatures("d17", NOW)).containsExactly(0.5);
    }
  }

  @Test
  void deletesTheBaseIfRetentionMayHaveRemovedACorrection() throws IOException {
    assertBaseIsDeleted(createCatalog(HORIZON + 1, HORIZON), view.rows.memory);
  }

  @Test
  void deletesTheBaseIfItsRefoldedRowsExceedTheHeapLimit() throws IOException {
    try (RowMemory memory = new RowMemory(1 << 30, 64 << 20)) {
      String value = "x".repeat(8000);
      for (int i = 0; i < memory.getMaxFoldBytes() / value.length(); i++) {
        appendEvent("large" + i, NOW - 1000, true, value, RecordKind.EVENT);
        appendEvent("large" + i, NOW - 100, false, value, RecordKind.CORRECTION);
      }
      writeBase();

      assertBaseIsDeleted(catalog, memory);
    }
  }

  private void assertBaseIsDeleted(Catalog currentCatalog, RowMemory memory) throws IOException {
    try (RowBase result =
        SlicedTask.runToCompletion(createTask(openBase(view.rows.files), currentCatalog, memory))) {
      assertThat(result.getOffset()).isZero();
      assertThat(view.rows.directory.listFiles()).isEmpty();
    }
  }

  private static Catalog createCatalog(long horizon, long upgradeHorizon) {
    StreamSchema stream =
        new StreamSchema(
            1, "stream", HOUR, TestView.FIELDS, List.of(), "event_id", "event_time", List.of());
    return new Catalog(
        List.of(
            stream
                .withRetentionHorizon(horizon)
                .withLegacyOrder(new LegacyOrder(upgradeHorizon, Long.MAX_VALUE))),
        List.of(),
        2);
  }

  private BaseMigrationTask createTask(RowBase base, Catalog currentCatalog, RowMemory memory) {
    HistorySnapshot snapshot = history.pinSnapshot();
    return new BaseMigrationTask(
        view.program,
        currentCatalog,
        base,
        new BaseMigrationTask.Records(snapshot::close, snapshot.getRanges(0, sealedOffset), tail),
        memory);
  }

  private RowBase openBase(MemoryFileStore files) throws IOException {
    return RowBase.openFile(
        BaseDirectory.forReplica(files, 0), DEFINITION.id(), baseOffset, view.rows.memory);
  }

  private void writeBase() throws IOException {
    baseOffset = lastOffset;
    UnmigratedBases.writeBase(
        view.rows.directory, view.rows.memory, DEFINITION.id(), baseOffset, NOW, updatesByKey);
  }

  private void sealTail() {
    history.sealSegment(List.copyOf(tail));
    tail.clear();
    sealedOffset = lastOffset;
  }

  private void appendEvent(
      String key, long eventTime, boolean isBackfill, String value, RecordKind kind) {
    appendEvent(new TestEvent(1, key, eventTime, isBackfill, List.of(1L, value), NOW, kind));
  }

  private void appendEvent(TestEvent event) {
    tail.add(event.createBatch(++lastOffset));
    UpdateBatch update = new UpdateBatch();
    byte[] key = event.key().getBytes(UTF_8);
    legacyProjector.projectEvent(
        1, key, 0, key.length, event, lastOffset, event.backfill(), update);
    byte[] previous = updatesByKey.getOrDefault(event.key(), new byte[0]);
    ByteWriter updates = new ByteWriter();
    updates.writeRaw(previous, 0, previous.length);
    updates.writeRaw(update.getArray(), update.getUpdatesStart(0), update.getUpdatesLength(0));
    updatesByKey.put(event.key(), updates.toByteArray());
  }
}
