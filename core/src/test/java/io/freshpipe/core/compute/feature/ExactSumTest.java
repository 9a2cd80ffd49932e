package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestView.HOUR;
import static io.freshpipe.core.compute.feature.TestView.NOW;
import static io.freshpipe.protocol.catalog.FeatureFunction.AVG;
import static io.freshpipe.protocol.catalog.FeatureFunction.SUM;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.serving.view.SegmentReplay;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ExactSumTest {
  private static final List<Feature> FEATURES =
      List.of(
          new Feature("sum", 1, SUM, "score", null, HOUR, HOUR, 0),
          new Feature("fine_sum", 1, SUM, "score", null, HOUR, 100, 0),
          new Feature("avg", 1, AVG, "score", null, HOUR, 10_000, 0));
  private static final ViewProgram PROGRAM = TestView.compileViewWithExactSums(FEATURES);

  @ParameterizedTest
  @CsvSource({
    "1e100, 1, -1e100, 2",
    "1, 1e-300, -1, 2e-300",
    "1.7e308, 4.9e-324, -1.7e308, 1e-323",
    "1e100, 1, Infinity, Infinity",
    "Infinity, 1, -Infinity, NaN",
    "1e-100, 1.7e308, 0, Infinity"
  })
  void keepsEveryTerm(double first, double repeated, double last, double expectedSum) {
    try (TestView view = new TestView(PROGRAM)) {
      for (double value : new double[] {first, repeated, repeated, last}) {
        view.applyEvents(NOW, createEvent(NOW, value));
      }

      assertThat(view.readFeatures("a", NOW))
          .containsExactly(expectedSum, expectedSum, expectedSum / 4);
    }
  }

  @Test
  void liveAndReplayedRowsHaveTheRoundedExactSum() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    for (int maxExponent : new int[] {10, 70, 100, 130, 200, 1000}) {
      List<Double> values = new ArrayList<>();
      for (int i = 0; i < 1500; i++) {
        int exponent = random.nextInt(-maxExponent, maxExponent);
        values.add(Math.scalb(random.nextGaussian(), exponent));
        if (exponent > -maxExponent / 2) {
          values.add(-values.getLast());
        }
      }
      Collections.shuffle(values, random);
      double expectedSum =
          values.stream().map(BigDecimal::new).reduce(BigDecimal::add).orElseThrow().doubleValue();
      List<TestEvent> events =
          values.stream()
              .map(value -> createEvent(NOW - random.nextLong(HOUR / 2), value))
              .toList();
      SegmentReplay replay = new SegmentReplay();
      try (TestView live = new TestView(PROGRAM);
          TestView replayed = new TestView(PROGRAM)) {
        for (int start = 0; start < events.size(); start += 20) {
          int end = Math.min(events.size(), start + 20);
          live.applyEvents(NOW, events.subList(start, end));
          replay.sealSegment(
              IntStream.range(start, end).mapToObj(i -> events.get(i).createBatch(i + 1)).toList());
        }
        live.rows.compactRows(NOW);
        assertThat(replay.findCombinedOffset(replayed.rows, events.size(), NOW)).isPositive();
        replay.runBuild(replayed.rows, events.size(), NOW);

        for (TestView view : List.of(live, replayed)) {
          assertThat(view.readFeatures("a", NOW))
              .containsExactly(expectedSum, expectedSum, expectedSum / values.size());
        }
      }
    }
  }

  private static TestEvent createEvent(long eventTime, double score) {
    return TestEvent.createLive("a", eventTime, null, null, score);
  }
}
