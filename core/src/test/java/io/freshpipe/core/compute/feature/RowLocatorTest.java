package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestView.HOUR;
import static io.freshpipe.core.compute.feature.TestView.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.storage.rowstore.LiveRows;
import io.freshpipe.core.storage.rowstore.RowBase;
import io.freshpipe.protocol.catalog.FeatureFunction;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowLocatorTest {
  // Enough for absent keys to share the 16 stored bits of a hash with a row.
  private static final int KEY_COUNT = 100_000;

  @Test
  void baseThatIsReadOftenGetsALocatorThatFindsExactlyItsRows() {
    try (TestView view =
        new TestView(TestView.createFeature(FeatureFunction.LAST, "merchant", HOUR))) {
      view.applyEvents(
          NOW,
          IntStream.range(0, KEY_COUNT)
              .filter(index -> createValue(index) != null)
              .mapToObj(index -> TestEvent.createLive(formatKey(index), NOW, 0, createValue(index)))
              .toList());
      view.rows.compactRows(NOW);
      view.rows.runHousekeeping(1);
      long unreadBytes = view.rows.getMemoryBytes();

      assertAllKeys(view);
      view.rows.runHousekeeping(1);

      assertThat(view.rows.getMemoryBytes()).isGreaterThan(unreadBytes + KEY_COUNT / 4 * 12L);
      assertAllKeys(view);

      // An unread version of the view gets its locator before its promotion.
      try (LiveRows nextVersion = view.rows.openSecondStore(false)) {
        for (int i = 0; i < 3; i++) {
          view.rows.runHousekeeping(1);
        }
        assertThat(nextVersion.getBase().isResident()).isTrue();
        assertThat(nextVersion.getBase().lacksLocator()).isFalse();
      }
    }
  }

  @Test
  void housekeepingStartsOneLocatorOfLargeBases() {
    assertBasesWithoutLocator(9 << 20, 2, 1, 0);
  }

  @Test
  void locatorsOfSmallBasesFollowEachOther() {
    assertBasesWithoutLocator(1, 0);
  }

  /** {@code expectedCounts} has, for each housekeeping, how many of three bases lack a locator. */
  private static void assertBasesWithoutLocator(int baseBytes, int... expectedCounts) {
    try (TestView view =
        new TestView(TestView.createFeature(FeatureFunction.LAST, "merchant", HOUR))) {
      String value = "v".repeat(1 << 14);
      for (int index = 0; index * value.length() < baseBytes; index++) {
        view.applyEvents(NOW, List.of(TestEvent.createLive("key" + index, NOW, 0, value)));
      }
      view.rows.compactRows(NOW);
      try (LiveRows first = view.rows.openSecondStore(false);
          LiveRows second = view.rows.openSecondStore(false)) {
        view.rows.runHousekeeping(1);
        for (int i = 0; i < 100; i++) {
          view.readFeatures("key0", NOW);
        }

        List<RowBase> bases = List.of(view.rows.getBase(), first.getBase(), second.getBase());
        for (int expectedCount : expectedCounts) {
          view.rows.runHousekeeping(1);
          assertThat(bases).filteredOn(RowBase::lacksLocator).hasSize(expectedCount);
        }
      }
    }
  }

  private static void assertAllKeys(TestView view) {
    for (int index = 0; index < KEY_COUNT; index++) {
      assertThat(view.readFeatures(formatKey(index), NOW).getFirst()).isEqualTo(createValue(index));
    }
  }

  private static String formatKey(int index) {
    return index + (index % 100 == 0 ? "k".repeat(200) : "");
  }

  private static String createValue(int index) {
    return index % 4 != 0 ? null : index + "v".repeat(index % 20_000 == 0 ? index : 1);
  }
}
