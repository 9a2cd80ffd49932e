package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestView.HOUR;
import static io.freshpipe.core.compute.feature.TestView.MINUTE;
import static io.freshpipe.core.compute.feature.TestView.NOW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistinctCountTest {
  /** Alternates bursts and quiet periods, so that the count crosses the exact limit repeatedly. */
  @ParameterizedTest
  @ValueSource(longs = {1, 1000, 2 * MINUTE})
  void countIsExactWhenSmallAndIndependentOfEviction(long resolution) {
    SplittableRandom random = new SplittableRandom(resolution);
    Map<Integer, Long> newestTimes = new HashMap<>();
    List<Long> expectedCounts = new ArrayList<>();
    try (TestView evicted = createView(resolution);
        TestView retained = createView(resolution)) {
      for (int step = 0; step < 150; step++) {
        long time = NOW + step * 4L * MINUTE + random.nextInt(1000);
        List<TestEvent> events = new ArrayList<>();
        for (int i = step % 30 == 0 ? 300 << (step / 20) : random.nextInt(30); i > 0; i--) {
          int value = random.nextInt(random.nextBoolean() ? 400 : 100_000);
          long eventTime = time - random.nextLong(random.nextInt(10) == 0 ? 2 * HOUR : MINUTE);
          events.add(TestEvent.createLive("k", eventTime, null, "card-" + value));
          newestTimes.merge(value, eventTime, Math::max);
        }
        retained.applyEvents(Long.MIN_VALUE, events);
        evicted.applyEvents(time, events);
        if (random.nextInt(3) > 0) {
          evicted.rows.compactRows(time);
        }
        if (step % 7 == 0) {
          evicted.rows.restartFromDisk();
        }
        long windowStart = (time - HOUR + 1) / resolution * resolution;
        long expected = newestTimes.values().stream().filter(t -> t >= windowStart).count();
        List<Object> actual = evicted.readFeatures("k", time);
        assertThat((Long) actual.getFirst())
            .isCloseTo(expected, within(expected <= 256 ? 0 : expected * 3 / 100));
        assertThat(retained.readFeatures("k", time)).isEqualTo(actual);
        expectedCounts.add(expected);
      }
    }
    assertThat(expectedCounts).anyMatch(count -> count > 5000);
    assertThat(expectedCounts.subList(135, 150)).anyMatch(count -> count <= 256);
  }

  @Test
  void millionsOfValuesStayWithinHalfTheToleranceInBoundedMemory() {
    try (TestView view = createView(2 * MINUTE)) {
      int count = 0;
      while (count < 2_000_000) {
        List<TestEvent> events = new ArrayList<>();
        for (int i = Math.min(20_000, count / 10 + 1); i > 0; i--) {
          events.add(TestEvent.createLive("k", NOW + count, null, "card-" + count++));
        }
        view.applyEvents(NOW, events);
        assertThat((Long) view.readFeatures("k", NOW).getFirst())
            .isCloseTo(count, within(count * 15L / 1000));
      }
      view.rows.compactRows(NOW);
      assertThat(view.rows.getMemoryBytes()).isLessThan(3 << 19);
      List<Object> expected = view.readFeatures("k", NOW + HOUR + 9 * MINUTE);
      view.rows.restartFromDisk();
      assertThat(view.readFeatures("k", NOW + HOUR + 9 * MINUTE)).isEqualTo(expected);
    }
  }

  private static TestView createView(long resolution) {
    FeatureFunction function = FeatureFunction.COUNT_DISTINCT;
    return new TestView(new Feature("cards", 1, function, "merchant", null, HOUR, resolution, 0));
  }
}
