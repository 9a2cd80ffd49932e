package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestEvent.createLive;
import static io.freshpipe.core.compute.feature.TestView.HOUR;
import static io.freshpipe.core.compute.feature.TestView.NOW;
import static io.freshpipe.core.compute.feature.TestView.createFeature;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.storage.rowstore.LiveRows;
import io.freshpipe.core.storage.rowstore.RowStore;
import io.freshpipe.core.storage.rowstore.TestRows;
import io.freshpipe.protocol.catalog.FeatureFunction;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rows that nothing has read, as those of a version before its promotion. */
class RowPreloadTest {
  private static final String LARGE_VALUE = "x".repeat(100_000);

  @Test
  void firstReadOfABusyKeyDoesNotWait() {
    try (TestView view = createView(1 << 30, 1 << 30)) {
      applyEvents(view, "busy", 5000);
      view.rows.runHousekeeping(1);
      applyEvents(view, "busy", 5000);

      assertThat(view.readFeatures("busy", NOW)).startsWith(10_000L);
      assertThat(countLoads(view)).isZero();
    }
  }

  @Test
  void rowsAreWarmOnlyWithTheirLargeRowsAndTheirBaseInMemory() {
    try (TestView view = createView(1 << 30, 1 << 30)) {
      view.applyEvents(NOW, createLive("large", NOW, 1, LARGE_VALUE), createLive("small", NOW, 2));
      for (List<WorkClass> order :
          List.of(
              List.of(WorkClass.RECOVERY, WorkClass.SEALING),
              List.of(WorkClass.SEALING, WorkClass.RECOVERY))) {
        view.rows.restartFromDisk();
        view.rows.manager.runHousekeeping();
        for (WorkClass workClass : order) {
          assertThat(view.rows.getStore().isWarm()).isFalse();
          view.rows.runTasks(workClass);
        }

        assertThat(view.rows.getStore().isWarm()).isTrue();
        assertThat(view.readFeatures("large", NOW)).containsExactly(1L, LARGE_VALUE);
        assertThat(view.readFeatures("small", NOW)).startsWith(2L);
        assertThat(countLoads(view)).isZero();
      }
    }
  }

  @Test
  void baseThatAReadWaitedForIsLoadedWithoutSlackAndReplacesTheCachedRows() {
    try (TestView view = createView(1 << 30, 1 << 30)) {
      applyEvents(view, "k", 1);
      view.rows.restartFromDisk();
      view.rows.runHousekeeping(1);
      view.rows.evictImage();
      view.readFeatures("k", NOW);
      view.rows.manager.runHousekeeping();
      view.rows.runTasks(WorkClass.SEALING);

      assertThat(view.rows.getBase().isResident()).isTrue();
      assertThat(view.rows.manager.collectStatistics().cachedRowBytes()).isPositive();
      view.rows.runHousekeeping(TimeUnit.SECONDS.toNanos(11));
      assertThat(view.rows.manager.collectStatistics().cachedRowBytes()).isZero();
    }
  }

  @Test
  void baseDisplacesOnlyOneThatIsReadFarLess() {
    try (TestView view = createView(4 << 20, 1 << 30)) {
      String value = "x".repeat(1000);
      view.applyEvents(
          NOW, IntStream.range(0, 2500).mapToObj(i -> createLive("k" + i, NOW, i, value)).toList());
      view.rows.restartFromDisk();
      view.rows.runHousekeeping(1);
      LiveRows first = view.rows.getStore();
      try (LiveRows second = view.rows.openSecondStore(/* isActive= */ true)) {
        prepareReads(first, 100);
        prepareReads(second, 150);
        view.rows.runHousekeeping(1);
        assertThat(first.getBase().isResident()).isTrue();
        assertThat(second.getBase().isResident()).isFalse();

        prepareReads(second, 150);
        view.rows.runHousekeeping(1);
        assertThat(first.getBase().isResident()).isFalse();
        assertThat(second.getBase().isResident()).isTrue();
      }
    }
  }

  @Test
  void inactiveRowsArePreloadedWhileReadsFromDiskFillTheCache() {
    try (TestView view = createView(4 << 20, 1 << 30)) {
      String value = "x".repeat(1000);
      view.applyEvents(
          NOW, IntStream.range(0, 3200).mapToObj(i -> createLive("k" + i, NOW, i, value)).toList());
      view.applyEvents(NOW, createLive("large", NOW, 1, LARGE_VALUE));
      view.rows.restartFromDisk();
      for (int i = 0; view.rows.memory.getUsedBytes() < 0.87 * (4 << 20); i++) {
        assertThat(view.readFeatures("k" + i, NOW)).endsWith(value);
      }

      try (LiveRows inactive = view.rows.openSecondStore(/* isActive= */ false)) {
        view.rows.runHousekeeping(1);
        assertThat(inactive.isWarm()).isTrue();
        assertThat(inactive.prepareRow("large".getBytes(UTF_8), RowStore.NEWEST_OFFSET, () -> {}))
            .isTrue();
      }
    }
  }

  @Test
  void waitForABaseWhoseLoadNeverRunsTimesOut() {
    try (TestView view = createView(1 << 30, 1 << 30)) {
      applyEvents(view, "k", 1);
      view.rows.restartFromDisk();
      view.rows.manager.runHousekeeping();
      view.rows.advanceTime(TimeUnit.SECONDS.toNanos(19));
      assertThat(view.rows.getStore().isWarm()).isFalse();
      view.rows.advanceTime(TimeUnit.SECONDS.toNanos(2));

      assertThat(view.rows.getBase().isResident()).isFalse();
      assertThat(view.rows.getStore().isWarm()).isTrue();
    }
  }

  @Test
  void baseWhosePagesWouldBeEvictedAtOnceIsNotLoaded() {
    try (TestView view = createView(32 << 10, 1 << 30)) {
      view.applyEvents(NOW, createLive("k", NOW, 1, "x".repeat(17_000)));
      view.rows.restartFromDisk();
      long readCount = view.rows.files.getReadCount();
      view.rows.runHousekeeping(1);

      assertThat(view.rows.files.getReadCount()).isEqualTo(readCount);
      assertThat(view.rows.getStore().isWarm()).isTrue();
    }
  }

  @Test
  void unreadLargeRowIsCachedAgainAfterAMerge() {
    try (TestView view = createView(1 << 30, 1 << 30)) {
      view.applyEvents(NOW, createLive("large", NOW, 1, LARGE_VALUE));
      for (int round = 0; round < 3; round++) {
        view.rows.runHousekeeping(TimeUnit.MINUTES.toNanos(10));
      }

      assertThat(view.readFeatures("large", NOW)).containsExactly(1L, LARGE_VALUE);
      assertThat(countLoads(view)).isZero();
    }
  }

  @Test
  void rowsThatDoNotFitBecomeWarmWithinTheLimits() {
    try (TestView view = createView(4 << 20, 10 << 20)) {
      view.applyEvents(
          NOW,
          IntStream.range(0, 35).mapToObj(i -> createLive("k" + i, NOW, i, LARGE_VALUE)).toList());
      view.rows.restartFromDisk();
      view.applyEvents(
          NOW,
          IntStream.range(35, 70).mapToObj(i -> createLive("k" + i, NOW, i, LARGE_VALUE)).toList());
      view.rows.restartFromDisk();
      assertThat(view.rows.getStore().isWarm()).isFalse();
      view.rows.runHousekeeping(1);

      assertThat(view.rows.getStore().isWarm()).isTrue();
      assertThat(view.rows.getBase().isResident()).isFalse();
      assertThat(view.rows.memory.getHeapFraction()).isBetween(0.5, 0.9);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 1", "1, 2", "100000, 0", "100000, 1", "100000, 2"})
  void loadFoldsEachOfManyConcurrentUpdatesOnce(int valueLength, int mergeStepCount) {
    try (TestView view = createView(1 << 30, 1 << 30)) {
      view.applyEvents(NOW, createLive("busy", NOW, 0, "x".repeat(valueLength)));
      applyEvents(view, "busy", 5000);
      assertThat(
              view.rows
                  .getStore()
                  .prepareRow("busy".getBytes(UTF_8), RowStore.NEWEST_OFFSET, () -> {}))
          .isFalse();
      applyEvents(view, "busy", 2000);
      for (int step = 0; step < mergeStepCount; step++) {
        view.rows.advanceMerge();
        applyEvents(view, "busy", 1000);
      }
      view.rows.runTasks(WorkClass.ROW_LOAD);

      assertThat(view.readFeatures("busy", NOW)).startsWith(7000 + 1000L * mergeStepCount);
    }
  }

  private static TestView createView(long limitBytes, long heapBytes) {
    ViewProgram program =
        TestView.compileView(
            List.of(
                createFeature(FeatureFunction.SUM, "amount", HOUR),
                createFeature(FeatureFunction.MAX, "merchant", HOUR)),
            List.of());
    return new TestView(new TestRows(program, limitBytes, heapBytes));
  }

  private static void applyEvents(TestView view, String key, int eventCount) {
    view.applyEvents(NOW, Collections.nCopies(eventCount, createLive(key, NOW, 1)));
  }

  private static void prepareReads(LiveRows store, int readCount) {
    for (int i = 0; i < readCount; i++) {
      store.prepareRow("k1".getBytes(UTF_8), RowStore.NEWEST_OFFSET, () -> {});
    }
  }

  private static long countLoads(TestView view) {
    return view.rows.manager.collectStatistics().rowLoadCount();
  }
}
