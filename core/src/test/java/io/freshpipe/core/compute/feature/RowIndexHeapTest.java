package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestView.HOUR;
import static io.freshpipe.core.compute.feature.TestView.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.freshpipe.core.storage.rowstore.RowBase;
import io.freshpipe.core.storage.rowstore.TestRows;
import io.freshpipe.protocol.catalog.FeatureFunction;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Rows and the indexes of bases are off the heap, but the indexes of chains are on it. */
class RowIndexHeapTest {
  private static final long HEAP_BYTES = 1 << 20;
  private static final String LONG_PREFIX = "k".repeat(1010);

  @AutoClose
  private final TestView view =
      new TestView(
          new TestRows(
              TestView.compileView(
                  List.of(TestView.createFeature(FeatureFunction.COUNT, null, HOUR)), List.of()),
              1 << 30,
              HEAP_BYTES));

  @Test
  void keysWithALongCommonPrefixHaveASmallBaseIndex() {
    addKeys(LONG_PREFIX, 2000);
    view.rows.compactRows(NOW);

    assertThat(view.rows.getBase().getIndexBytes())
        .isLessThan(view.rows.getBase().getSizeBytes() / 25);
    for (int index = 0; index < 2000; index++) {
      assertThat(view.readFeatures(LONG_PREFIX + index, NOW)).containsExactly(1L);
    }
  }

  @Test
  void chainsReachTheirLimitBeforeTheirIndexFillsTheHeap() {
    for (int batch = 0;
        view.rows.memory.getChainBytes() < view.rows.memory.getMaxChainBytes();
        batch++) {
      assertThat(view.rows.memory.getIndexBytes()).isLessThanOrEqualTo(HEAP_BYTES / 2);
      addKeys(batch + "-", 100);
    }
  }

  @Test
  void baseIndexFitsInTheHeapAtAnySizeOfTheBase() throws IOException {
    for (int batch = 0; batch < 2; batch++) {
      addKeys(batch + LONG_PREFIX, 20_000);
      view.rows.compactRows(NOW);
    }

    assertThat(view.rows.memory.getIndexBytes()).isLessThan(HEAP_BYTES);
    for (int index = 0; index < 20_000; index += 7) {
      assertThat(view.readFeatures(index % 2 + LONG_PREFIX + index, NOW)).containsExactly(1L);
    }

    // A restart opens the file.
    RowBase base = view.rows.getBase();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    try (RowBase reopened =
        RowBase.openFile(
            base.getDirectory(),
            base.getSummary().programId(),
            base.getOffset(),
            view.rows.memory)) {
      assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(HEAP_BYTES);
      assertThat(reopened.getIndexBytes()).isGreaterThan(HEAP_BYTES);
      assertThat(reopened.getSizeBytes()).isEqualTo(base.getSizeBytes());
    }
  }

  @Test
  void baseIndexStaysWithinTheMemoryLimit() {
    long limitBytes = 64 << 10;
    try (TestView limitedView =
        new TestView(new TestRows(view.rows.getProgram(), limitBytes, 1 << 30))) {
      limitedView.applyEvents(
          NOW,
          IntStream.range(0, 5000)
              .mapToObj(index -> TestEvent.createLive(LONG_PREFIX + index, NOW))
              .toList());
      limitedView.rows.compactRows(NOW);
      limitedView.rows.runHousekeeping(1);

      assertThat(limitedView.rows.memory.getUsedBytes()).isLessThanOrEqualTo(limitBytes);
    }
  }

  private void addKeys(String prefix, int keyCount) {
    view.applyEvents(
        NOW,
        IntStream.range(0, keyCount)
            .mapToObj(index -> TestEvent.createLive(prefix + index, NOW))
            .toList());
  }
}
