package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestView.HOUR;
import static io.freshpipe.core.compute.feature.TestView.MINUTE;
import static io.freshpipe.core.compute.feature.TestView.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.storage.rowstore.TestRows;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A row whose sections grow in separate merges, so that each merge decodes only one of them. */
class LargeRowHeapTest {
  private static final int SECTION_COUNT = 2;
  private static final byte[] KEY = {'k'};

  @AutoClose
  private final TestView view =
      new TestView(
          new TestRows(
              TestView.compileView(
                  IntStream.range(0, SECTION_COUNT)
                      .mapToObj(
                          index ->
                              new Feature(
                                  "f" + index,
                                  1 + index,
                                  FeatureFunction.LAST_N,
                                  "merchant",
                                  "amount = " + index,
                                  HOUR,
                                  MINUTE,
                                  100))
                      .toList(),
                  List.of()),
              1 << 30,
              128 << 20));

  @Test
  void sectionsOfAnotherStreamCountTowardTheLimit() {
    fillSection(0, NOW);
    fillSection(1, NOW);

    assertThat(view.rows.getBase().getSizeBytes()).isLessThan(view.rows.memory.getMaxRowBytes());
    assertThat(view.rows.writeFeatures(KEY, NOW, new ByteWriter())).isFalse();
  }

  @Test
  void expiredValuesOfAnotherStreamDoNotCount() {
    fillSection(0, NOW);
    fillSection(1, NOW + 2 * HOUR);

    assertThat((List<?>) view.readFeatures("k", NOW + 2 * HOUR).get(1)).hasSize(100);
  }

  @Test
  void onlyTheLoadOfALargeRowReservesHeap() {
    fillSection(0, NOW);

    assertThat(view.rows.estimateLoadHeapBytes(KEY))
        .isGreaterThan(view.rows.getBase().getSizeBytes());
    assertThat(view.rows.estimateLoadHeapBytes(new byte[] {'a'})).isZero();
  }

  /** Gives a section three quarters of the row's limit, and merges it. */
  private void fillSection(int index, long time) {
    view.applyEvents(
        time,
        Collections.nCopies(
            100, new TestEvent(1 + index, "k", time, false, List.of(index, "x".repeat(30_000)))));
    view.rows.restartFromDisk();
  }
}
