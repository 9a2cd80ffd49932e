package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestEvent.createLive;
import static io.freshpipe.core.compute.feature.TestView.HOUR;
import static io.freshpipe.core.compute.feature.TestView.MINUTE;
import static io.freshpipe.core.compute.feature.TestView.NOW;
import static io.freshpipe.core.compute.feature.TestView.createFeature;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.storage.rowstore.RowBase;
import io.freshpipe.core.storage.rowstore.RowStore;
import io.freshpipe.core.storage.rowstore.TestRows;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowStoreTest {
  private static final Feature SUM = createFeature(FeatureFunction.SUM, "amount", HOUR);
  private static final Feature EXACT_SUM =
      new Feature("exact", 1, FeatureFunction.SUM, "amount", null, 10 * MINUTE, 1, 0);
  private static final long MERGE_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(10);
  private static final byte[] KEY = {'k'};

  private TestView view = new TestView(SUM);

  @AfterEach
  void closeView() {
    view.close();
  }

  @Test
  void periodicMergeRemovesExpiredRowsOfKeysWithoutUpdates() {
    int keyCount = 200_000;
    view.applyEvents(
        NOW,
        IntStream.range(0, keyCount)
            .mapToObj(i -> createLive("card-" + i, i % 2 == 0 ? NOW : NOW + HOUR, i + 1))
            .toList());
    view.rows.restartFromDisk();
    assertThat(view.rows.getBase().getRowCount()).isEqualTo(keyCount);

    long later = NOW + 90 * MINUTE;
    view.applyEvents(later, createLive("other", later, 1));
    view.rows.runHousekeeping(MERGE_INTERVAL_NANOS);
    view.rows.runHousekeeping(1);

    assertThat(view.rows.getBase().getRowCount()).isEqualTo(keyCount / 2 + 1);
    assertThat(IntStream.range(0, keyCount).mapToLong(i -> readSum("card-" + i, later)).toArray())
        .isEqualTo(IntStream.range(0, keyCount).mapToLong(i -> i % 2 * (i + 1L)).toArray());
    assertThat(view.rows.manager.collectStatistics().rowLoadCount()).isZero();
  }

  @Test
  void longWindowsHaveTheirExpiredRowsRemovedOnceAnHour() {
    replaceView(1 << 30, 1 << 30, createFeature(FeatureFunction.SUM, "amount", 48 * HOUR));
    List<Long> rowCounts = new ArrayList<>();
    for (int round = 0; round < 18; round++) {
      long time = NOW + round * 100L * HOUR;
      view.applyEvents(time, createLive("k" + round, time, 1));
      view.rows.runHousekeeping(MERGE_INTERVAL_NANOS);
      rowCounts.add(view.rows.getBase().getRowCount());
    }

    assertThat(rowCounts.subList(12, 18)).containsExactlyInAnyOrder(1L, 2L, 3L, 4L, 5L, 6L);
  }

  @Test
  void mergesReuseTheirMemory() {
    List<Long> reservedBytes = new ArrayList<>();
    for (int round = 1; round <= 40; round++) {
      applyToKeys(3000);
      view.rows.runHousekeeping(MERGE_INTERVAL_NANOS);
      assertThat(readSum("k2999", NOW)).isEqualTo(round * 2999L);
      assertThat(view.rows.memory.getUsedBytes()).isEqualTo(view.rows.getMemoryBytes());
      reservedBytes.add(view.rows.memory.getReservedBytes());
    }
    assertThat(reservedBytes.subList(10, 40)).containsOnly(reservedBytes.getLast());
  }

  @Test
  void rowsOfManyTimesTheLimitStayWithinItAndAreAllReadable() {
    long limitBytes = 256 << 10;
    replaceView(limitBytes, 1 << 30, SUM);
    int keyCount = 100_000;
    for (int first = 0; first < keyCount; first += 1000) {
      view.applyEvents(
          NOW,
          IntStream.range(first, first + 1000).mapToObj(i -> createLive("k" + i, NOW, i)).toList());
      view.rows.runHousekeeping(1);
      assertThat(view.rows.memory.getUsedBytes()).isLessThan(limitBytes);
    }
    assertThat(view.rows.getBase().getSizeBytes()).isGreaterThan(4 * limitBytes);

    for (int i = 0; i < keyCount; i += 7) {
      assertThat(readSum("k" + i, NOW)).isEqualTo(i);
      view.rows.runHousekeeping(1);
      assertThat(view.rows.memory.getUsedBytes()).isLessThan(limitBytes);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void loadedRowHasTheUpdatesThatArriveDuringItsLoad(int mergeStepCount) {
    view.applyEvents(NOW, createLive("k", NOW, 1));
    view.rows.restartFromDisk();
    view.applyEvents(NOW, createLive("k", NOW, 10));
    long readCount = view.rows.files.getReadCount();
    List<Boolean> callbacks = new ArrayList<>();

    assertThat(
            view.rows.getStore().prepareRow(KEY, RowStore.NEWEST_OFFSET, () -> callbacks.add(true)))
        .isFalse();
    assertThat(view.rows.files.getReadCount()).isEqualTo(readCount);
    view.applyEvents(NOW, createLive("k", NOW, 100));
    // The load must find its file, as it does if it has opened it before the merge ends.
    view.rows.keepsOldBases = true;
    for (int step = 0; step < mergeStepCount; step++) {
      view.rows.advanceMerge();
      view.applyEvents(NOW, createLive("k", NOW, 1000));
    }
    view.rows.runTasks(WorkClass.ROW_LOAD);

    assertThat(callbacks).hasSize(1);
    assertThat(readSum("k", NOW)).isEqualTo(111 + 1000L * mergeStepCount);
  }

  @Test
  void cachedRowTakesEachUpdateOnceAcrossAMerge() {
    view.applyEvents(NOW, Collections.nCopies(500, createLive("k", NOW, 1)));
    assertThat(readSum("k", NOW)).isEqualTo(500);
    view.applyEvents(NOW, createLive("k", NOW, 1));
    view.rows.runHousekeeping(MERGE_INTERVAL_NANOS);
    view.applyEvents(NOW, createLive("k", NOW, 1));

    assertThat(view.rows.manager.collectStatistics().cachedRowBytes()).isPositive();
    assertThat(readSum("k", NOW)).isEqualTo(502);
    assertThat(readSum("k", NOW)).isEqualTo(502);
  }

  @Test
  void largeRowStaysDecodedUntilItIsNoLongerRead() {
    replaceView(1 << 30, 1 << 30, EXACT_SUM);
    applyConsecutiveEvents("k", 90_000);
    view.rows.runHousekeeping(MERGE_INTERVAL_NANOS);

    assertThat(readSum("k", NOW + 10 * MINUTE + 1233)).isEqualTo(90_000L - 1234);
    assertThat(view.rows.memory.getHeapBytes()).isGreaterThan(1 << 19);

    for (int round = 0; round < 2; round++) {
      applyConsecutiveEvents("k", 1);
      view.rows.runHousekeeping(MERGE_INTERVAL_NANOS);
    }
    assertThat(view.rows.memory.getHeapBytes()).isZero();
  }

  @Test
  void manyLargeRowsStayWithinTheHeapLimit() {
    replaceView(1 << 30, 10 << 20, EXACT_SUM);
    for (int key = 0; key < 100; key++) {
      applyConsecutiveEvents("merchant-" + key, 6000 + key);
      assertThat(readSum("merchant-" + key, NOW)).isEqualTo(6000 + key);
      assertThat(view.rows.memory.getHeapFraction()).isBetween(0.01, 1.0);
    }
  }

  @Test
  void oversizedRowIsRefusedUntilItsLostEventsExpireAndAffectsNoOtherKey() {
    replaceView(
        1 << 30, 32 << 20, EXACT_SUM, createFeature(FeatureFunction.COUNT, null, 30 * HOUR));
    applyConsecutiveEvents("k", 200_000);
    applyConsecutiveEvents("other", 3);

    for (int round = 0; round < 2; round++) {
      assertThat(view.rows.writeFeatures(KEY, NOW + 12 * MINUTE, new ByteWriter())).isFalse();
      assertThat(view.readFeatures("other", NOW)).containsExactly(3L, 3L);
      assertThat(view.rows.memory.getHeapBytes()).isLessThan(2 << 20);
      view.rows.restartFromDisk();
    }

    long later = NOW + 2 * HOUR;
    view.applyEvents(later, createLive("k", later, 7));
    assertThat(view.readFeatures("k", later)).containsExactly(7L, 200_001L);
  }

  private void replaceViewWithComputedStrings(int featureCount) {
    replaceView(
        1 << 30,
        4L << 30,
        IntStream.range(0, featureCount)
            .mapToObj(
                i ->
                    new Feature(
                        "f" + i,
                        1,
                        FeatureFunction.LAST,
                        "merchant || '" + i + "'",
                        null,
                        HOUR,
                        MINUTE,
                        0))
            .toArray(Feature[]::new));
  }

  @Test
  void computedStringsBeyondTheLimitOfAnEventMakeOnlyTheirRowOversized() {
    replaceViewWithComputedStrings(300);
    view.applyEvents(
        NOW,
        List.of(createLive("l", NOW, null, "x".repeat(8000)), createLive("other", NOW, null, "y")));
    assertThat(view.rows.writeFeatures(new byte[] {'l'}, NOW, new ByteWriter())).isFalse();
    assertThat(view.readFeatures("other", NOW)).startsWith("y0", "y1");
  }

  @Test
  void computedStringsDoNotDependOnTheSizeOfTheirBatch() {
    replaceViewWithComputedStrings(10);
    List<TestEvent> events =
        new ArrayList<>(Collections.nCopies(600, createLive("l", NOW, null, "x".repeat(8000))));
    events.add(createLive("other", NOW, null, "y"));
    view.applyEvents(NOW, events);
    assertThat(view.readFeatures("l", NOW)).startsWith("x".repeat(8000) + "0");
    assertThat(view.readFeatures("other", NOW)).startsWith("y0", "y1");
  }

  @Test
  void oneLongStringCountsOnlyItsOwnBytes() {
    replaceView(
        1 << 30,
        1 << 30,
        new Feature("list", 1, FeatureFunction.LAST_N, "merchant", null, HOUR, MINUTE, 1000));
    view.applyEvents(NOW, Collections.nCopies(1200, createLive("k", NOW, null, "short")));
    view.applyEvents(NOW, createLive("k", NOW, null, "x".repeat(250_000)));

    assertThat((List<?>) view.readFeatures("k", NOW).getFirst()).hasSize(1000);
    assertThat(view.rows.memory.getHeapBytes()).isBetween(250_000L, 400_000L);
  }

  @Test
  void keysAndValuesMayBeEmptyOrLargerThanAPage() {
    String longText = "x".repeat(300_000);
    replaceView(1 << 30, 1 << 30, createFeature(FeatureFunction.LAST, "merchant", HOUR));
    view.applyEvents(NOW, createLive(longText, NOW, null, ""), createLive("", NOW, null, longText));
    view.rows.restartFromDisk();

    assertThat(view.readFeatures(longText, NOW)).containsExactly("");
    assertThat(view.readFeatures("", NOW)).containsExactly(longText);
  }

  @Test
  void mergeThatFindsTheDiskFullIsRepeatedAndLosesNothing() {
    applyToKeys(10);
    view.rows.startMerge();
    view.rows.files.setCapacityBytes(0);
    view.rows.runTasks(WorkClass.SEALING);
    applyToKeys(10);
    assertThat(view.rows.getBase().getRowCount()).isZero();
    assertThat(readSum("k9", NOW)).isEqualTo(18);

    view.rows.files.setCapacityBytes(1L << 40);
    view.rows.runHousekeeping(MERGE_INTERVAL_NANOS);

    assertThat(view.rows.getBase().getOffset()).isEqualTo(1);
    assertThat(readSum("k9", NOW)).isEqualTo(18);
  }

  @Test
  void chainsThatCannotBeMergedAreDiscardedAtTheLimit() {
    replaceView(4 << 20, 1 << 20, SUM);
    view.rows.files.setCapacityBytes(0);
    for (int round = 0; round < 30; round++) {
      applyToKeys(10_000);
      view.rows.runHousekeeping(1);
      assertThat(view.rows.memory.getChainBytes()).isLessThanOrEqualTo(4 << 20);
    }
    assertThat(view.rows.manager.collectStatistics().rebuildCount()).isEqualTo(1);
  }

  @Test
  void everyDamagedByteOfABaseIsDetected() {
    applyToKeys(3);
    view.rows.restartFromDisk();
    long fileBytes = view.rows.files.listAllFiles().getFirst().sizeBytes();
    for (int position = 0; position < fileBytes; position++) {
      replaceView(1 << 30, 1 << 30, SUM);
      applyToKeys(3);
      view.rows.restartFromDisk();
      view.rows.files.corruptByte(view.rows.files.listAllFiles().getFirst().name(), position);

      if (position < view.rows.getBase().getSizeBytes()) {
        view.rows.runHousekeeping(1);
        assertThat(view.rows.manager.collectStatistics().rebuildCount()).isEqualTo(1);
      } else {
        assertThatThrownBy(() -> RowBase.openFile(view.rows.directory, 1, 1, view.rows.memory))
            .isInstanceOf(MalformedDataException.class);
      }
      assertThat(view.rows.files.listAllFiles()).isEmpty();
    }
  }

  @Test
  void readBeforeTheStoredEvictionTimeThrows() {
    view.applyEvents(NOW, createLive("k", NOW, 1));
    view.rows.restartFromDisk();

    assertThatThrownBy(() -> readSum("k", NOW - 1)).hasMessageContaining("eviction time");
  }

  private void replaceView(long limitBytes, long heapBytes, Feature... features) {
    view.close();
    ViewProgram program = TestView.compileView(List.of(features), List.of());
    view = new TestView(new TestRows(program, limitBytes, heapBytes));
  }

  private void applyToKeys(int keyCount) {
    view.applyEvents(
        NOW, IntStream.range(0, keyCount).mapToObj(i -> createLive("k" + i, NOW, i)).toList());
  }

  private void applyConsecutiveEvents(String key, int eventCount) {
    view.applyEvents(
        NOW, IntStream.range(0, eventCount).mapToObj(i -> createLive(key, NOW + i, 1)).toList());
  }

  private long readSum(String key, long evaluatedAt) {
    return (Long) view.readFeatures(key, evaluatedAt).getFirst();
  }
}
