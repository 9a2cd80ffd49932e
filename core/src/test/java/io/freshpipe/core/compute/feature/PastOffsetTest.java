package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestView.HOUR;
import static io.freshpipe.core.compute.feature.TestView.NOW;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.freshness.FreshnessBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.storage.rowstore.LiveRows;
import io.freshpipe.core.storage.rowstore.TestRows;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.record.ValueTag;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of rows at offsets that later updates have passed. */
class PastOffsetTest {
  private static final long MERGE_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(10);

  // The key of each record.
  private final List<String> log = new ArrayList<>();
  private int sliceCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void everyRetainedOffsetHasExactlyItsUpdates(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    try (TestView view = createView(1 << 30)) {
      for (int step = 0; step < 300; step++) {
        List<String> keys = new ArrayList<>();
        for (int i = random.nextInt(1 << random.nextInt(11)); i >= 0; i--) {
          keys.add(drawKey(random));
        }
        appendRecords(view, keys);
        switch (random.nextInt(12)) {
          case 0, 1 -> view.rows.advanceMerge();
          case 2 -> view.rows.restartFromDisk();
          case 3 -> view.rows.runHousekeeping(random.nextLong(FreshnessBudget.NANOS));
          default -> {}
        }
        for (int i = 0; i < 6; i++) {
          String key = drawKey(random);
          int offset = random.nextInt((int) view.rows.getStore().getMinOffset(), log.size() + 1);

          assertThat(readCount(view, key, offset))
              .isEqualTo(Collections.frequency(log.subList(0, offset), key));
        }
      }
    }
  }

  @Test
  void waitingReadsOfABusyKeyNeedNoLoad() {
    try (TestView view = createView(1 << 30)) {
      appendRecords(view, Collections.nCopies(5000, "busy"));
      view.rows.runHousekeeping(1);
      view.rows.minReadOffset = 5000;
      appendRecords(view, Collections.nCopies(1000, "busy"));

      for (int offset = 5000; offset <= 6000; offset++) {
        assertThat(readCount(view, "busy", offset)).isEqualTo(offset);
      }
      assertThat(view.rows.manager.collectStatistics().rowLoadCount()).isZero();
    }
  }

  @Test
  void readsBehindACachedRowShareOneLoad() {
    try (TestView view = createView(1 << 30)) {
      appendRecords(view, Collections.nCopies(6000, "busy"));
      view.rows.runHousekeeping(1);

      for (int offset = 5000; offset <= 6000; offset++) {
        assertThat(readCount(view, "busy", offset)).isEqualTo(offset);
      }
      assertThat(view.rows.manager.collectStatistics().rowLoadCount()).isOne();
    }
  }

  @Test
  void readsInReverseOrderFoldTheOlderUpdatesOnce() {
    try (TestView view = createView(1 << 30)) {
      for (int i = 0; i < 50; i++) {
        appendRecords(view, Collections.nCopies(2000, "busy"));
        view.rows.runHousekeeping(FreshnessBudget.NANOS);
      }
      appendRecords(view, Collections.nCopies(2000, "busy"));
      assertThat(readCount(view, "busy", log.size())).isEqualTo(log.size());
      assertThat(readCount(view, "busy", log.size() - 1)).isEqualTo(log.size() - 1);
      int firstSliceCount = sliceCount;

      for (int offset = log.size() - 2; offset > log.size() - 7; offset--) {
        assertThat(readCount(view, "busy", offset)).isEqualTo(offset);
      }

      assertThat(sliceCount - firstSliceCount).isLessThan(firstSliceCount);
    }
  }

  @Test
  void hotRowStaysDecodedAndHasEveryUpdate() {
    try (TestView view = createView(1 << 30)) {
      appendRecords(view, Collections.nCopies(200, "hot"));
      assertThat(readCount(view, "hot", log.size())).isEqualTo(log.size());
      long packedHeapBytes = view.rows.memory.getHeapBytes();

      for (int i = 0; i < 10; i++) {
        appendRecords(view, List.of("hot"));
        assertThat(readCount(view, "hot", log.size())).isEqualTo(log.size());
      }

      assertThat(view.rows.memory.getHeapBytes()).isGreaterThan(packedHeapBytes);
    }
  }

  @Test
  void workerComputesTheTotalOfAPastTopK() {
    ViewProgram program =
        TestView.compileView(
            List.of(TestView.createFeature(FeatureFunction.TOP_K, "amount", HOUR)), List.of());
    try (TestView view = new TestView(new TestRows(program, 1 << 30, 1 << 30))) {
      UpdateBatch batch = new UpdateBatch();
      for (int i = 0; i < 12_000; i++) {
        view.projectEvent(TestEvent.createLive("busy", NOW - i % 30 * (HOUR / 31), i), batch);
        batch.endRecord(i + 1);
      }
      view.rows.applyUpdates(batch, NOW, 12_000);
      byte[] expected = readFeatures(view, "busy", 12_000);
      batch.clear();
      view.projectEvent(TestEvent.createLive("busy", NOW, 11_999), batch);
      batch.endRecord(12_001);
      view.rows.applyUpdates(batch, NOW, 12_001);
      assertThat(readFeatures(view, "busy", 12_001)).isNotEqualTo(expected);

      assertThat(readFeatures(view, "busy", 12_000)).isEqualTo(expected);
      // A row is measured before its evaluation, so the next read would count a new total.
      long heapBytes = view.rows.memory.getHeapBytes();
      assertThat(readFeatures(view, "busy", 12_000)).isEqualTo(expected);
      assertThat(view.rows.memory.getHeapBytes()).isEqualTo(heapBytes);
    }
  }

  @Test
  void loadsOfALargePastRowPause() {
    Feature topAmounts =
        new Feature("top_amounts", 1, FeatureFunction.TOP_K, "amount", null, HOUR, HOUR / 600, 3);
    ViewProgram program = TestView.compileView(List.of(topAmounts), List.of());
    try (TestView view = new TestView(new TestRows(program, 1 << 30, 1 << 30))) {
      int recordCount = 150_000;
      UpdateBatch batch = new UpdateBatch();
      for (int i = 0; i < recordCount; i++) {
        view.projectEvent(TestEvent.createLive("busy", NOW - i % 500 * (HOUR / 600), i), batch);
        batch.endRecord(i + 1);
      }
      view.rows.applyUpdates(batch, NOW, recordCount);
      readFeatures(view, "busy", recordCount);
      readFeatures(view, "busy", recordCount - 1);

      assertThat(view.rows.getStore().prepareRow("busy".getBytes(UTF_8), recordCount - 2, () -> {}))
          .isFalse();
      assertThat(view.rows.runTasks(WorkClass.ROW_LOAD)).isZero();

      view.rows.runHousekeeping(FreshnessBudget.NANOS / 2);
      assertThat(readFeatures(view, "busy", recordCount - 2)).isNotEmpty();
    }
  }

  @Test
  void aMergeKeepsTheOffsetsOfTheLastBudget() {
    try (TestView view = createView(1 << 30)) {
      appendRecords(view, Collections.nCopies(10, "key"));
      view.rows.runHousekeeping(MERGE_INTERVAL_NANOS);
      view.rows.runHousekeeping(FreshnessBudget.NANOS * 9 / 10);

      assertThat(view.rows.manager.collectStatistics().mergedBytes()).isPositive();
      assertThat(view.rows.getStore().getMinOffset()).isZero();
      assertThat(readCount(view, "key", 4)).isEqualTo(4);

      view.rows.runHousekeeping(FreshnessBudget.NANOS / 10);

      assertThat(view.rows.getBase().getOffset()).isEqualTo(10);
    }
  }

  @Test
  void aReadBeforeTheBaseDoesNotChangeTheRowOfABusyKey() {
    try (TestView view = createView(1 << 30)) {
      appendRecords(view, Collections.nCopies(5000, "busy"));
      view.rows.minReadOffset = 4000;
      view.rows.advanceMerge();
      view.rows.advanceMerge();
      assertThat(view.rows.getBase().getOffset()).isEqualTo(5000);
      assertThat(view.rows.getStore().getMinOffset()).isEqualTo(5000);

      for (int i = 0; i < 10; i++) {
        appendRecords(view, Collections.nCopies(1000, "busy"));
        view.rows.runHousekeeping(1);

        assertThat(readCount(view, "busy", log.size())).isEqualTo(log.size());
      }
    }
  }

  @Test
  void aSmallHeapKeepsOnlyTheNewestOffsets() {
    int heapBytes = 16 << 20;
    try (TestView view = createView(heapBytes)) {
      for (int i = 0; i < 100; i++) {
        appendRecords(view, Collections.nCopies(1000, "key"));
      }
      int minOffset = (int) view.rows.getStore().getMinOffset();

      assertThat(
              view.rows
                  .memory
                  .getHeapBudget()
                  .getAccount(HeapShare.RECENT_POSITIONS)
                  .getUsedBytes())
          .isLessThan(heapBytes / 32);
      assertThat(minOffset).isBetween(1, log.size() - 1000);
      assertThat(readCount(view, "key", minOffset)).isEqualTo(minOffset);
    }
  }

  private static String drawKey(SplittableRandom random) {
    return "k" + random.nextInt(1 << (2 * random.nextInt(4)));
  }

  private static TestView createView(long heapBytes) {
    ViewProgram program =
        TestView.compileView(
            List.of(TestView.createFeature(FeatureFunction.COUNT, "amount", HOUR)), List.of());
    return new TestView(new TestRows(program, 1 << 30, heapBytes));
  }

  private void appendRecords(TestView view, List<String> keys) {
    UpdateBatch batch = new UpdateBatch();
    for (String key : keys) {
      log.add(key);
      view.projectEvent(TestEvent.createLive(key, NOW, 1), batch);
      batch.endRecord(log.size());
    }
    view.rows.applyUpdates(batch, NOW, log.size());
  }

  private long readCount(TestView view, String key, long offset) {
    ByteReader features = new ByteReader(readFeatures(view, key, offset));
    assertThat(features.readByte()).isEqualTo(ValueTag.LONG);
    return features.readSignedVarLong();
  }

  private byte[] readFeatures(TestView view, String key, long offset) {
    LiveRows store = view.rows.getStore();
    byte[] keyBytes = key.getBytes(UTF_8);
    // A waiting read tries again after a load, which may have been that of a checkpoint.
    if (!store.prepareRow(keyBytes, offset, () -> store.prepareRow(keyBytes, offset, () -> {}))) {
      sliceCount += view.rows.runTasks(WorkClass.ROW_LOAD);
      assertThat(store.prepareRow(keyBytes, offset, () -> {})).isTrue();
    }
    ByteWriter output = new ByteWriter();
    store.writeFeatures(keyBytes, offset, NOW, _ -> true, output);
    return output.toByteArray();
  }
}
