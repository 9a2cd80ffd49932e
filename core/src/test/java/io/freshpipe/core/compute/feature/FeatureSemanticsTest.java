package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestEvent.createBackfilled;
import static io.freshpipe.core.compute.feature.TestEvent.createLive;
import static io.freshpipe.core.compute.feature.TestView.HOUR;
import static io.freshpipe.core.compute.feature.TestView.MINUTE;
import static io.freshpipe.core.compute.feature.TestView.NOW;
import static io.freshpipe.core.compute.feature.TestView.compileView;
import static io.freshpipe.core.compute.feature.TestView.createFeature;
import static io.freshpipe.protocol.catalog.FeatureFunction.AVG;
import static io.freshpipe.protocol.catalog.FeatureFunction.COUNT;
import static io.freshpipe.protocol.catalog.FeatureFunction.COUNT_DISTINCT;
import static io.freshpipe.protocol.catalog.FeatureFunction.FIRST;
import static io.freshpipe.protocol.catalog.FeatureFunction.LAST;
import static io.freshpipe.protocol.catalog.FeatureFunction.LAST_N;
import static io.freshpipe.protocol.catalog.FeatureFunction.MAX;
import static io.freshpipe.protocol.catalog.FeatureFunction.MIN;
import static io.freshpipe.protocol.catalog.FeatureFunction.STDDEV;
import static io.freshpipe.protocol.catalog.FeatureFunction.SUM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.freshpipe.core.compute.feature.TestView.FeatureError;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Derived;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeatureSemanticsTest {
  @Test
  void eventTimeTakesPrecedenceOverBatchPosition() {
    try (TestView view = createOrderingView()) {
      view.applyEvents(
          NOW,
          createLive("k", NOW, 30),
          createLive("k", NOW - 1, 20),
          createLive("k", NOW - 2, 10));
      assertThat(view.readFeatures("k", NOW)).containsExactly(10L, 30L, List.of(30L, 20L, 10L));
    }
  }

  @Test
  void backfillNeverReplacesANewerOrSimultaneousLiveValue() {
    try (TestView view = createOrderingView()) {
      view.applyEvents(NOW, createLive("k", NOW, 1));
      view.applyEvents(NOW, createBackfilled("k", NOW - MINUTE, 2), createBackfilled("k", NOW, 3));
      assertThat(view.readFeatures("k", NOW)).containsExactly(2L, 1L, List.of(1L, 3L, 2L));
    }
  }

  @Test
  void futureEventDoesNotExpireCurrentOrLateEvents() {
    try (TestView view = new TestView(createFeature(COUNT, null, HOUR))) {
      view.applyEvents(NOW, createLive("k", NOW + 24 * HOUR));
      view.rows.compactRows(NOW);
      view.applyEvents(NOW, Collections.nCopies(10, createLive("k", NOW)));
      view.rows.compactRows(NOW);
      view.applyEvents(NOW, createLive("k", NOW - MINUTE));
      assertThat(view.readFeatures("k", NOW)).containsExactly(12L);
    }
  }

  @Test
  void expiredWindowHasTheValuesOfAnUnknownKeyWithoutAnyUpdate() {
    Feature[] features =
        Arrays.stream(FeatureFunction.values())
            .map(
                function ->
                    new Feature(
                        function.name(),
                        1,
                        function,
                        "amount",
                        null,
                        1000,
                        1,
                        3,
                        false,
                        0,
                        0.5,
                        999))
            .toArray(Feature[]::new);
    try (TestView view = new TestView(features)) {
      view.applyEvents(NOW, createLive("k", NOW, 5));
      assertThat(view.readFeatures("k", NOW + 999))
          .containsExactly(
              1L, 5L, 5.0, 5L, 5L, null, 5L, 5L, List.of(5L), 1L, 5L, List.of(5L), 2.5);
      assertThat(view.readFeatures("k", NOW + 1000))
          .containsExactly(
              0L, 0L, null, null, null, null, null, null, List.of(), 0L, null, List.of(), 0.0)
          .isEqualTo(view.readFeatures("unknown", NOW));
    }
  }

  @Test
  void unknownKeyNullValueAndZeroValueDiffer() {
    try (TestView view =
        new TestView(createFeature(COUNT, null, HOUR), createFeature(LAST, "amount", HOUR))) {
      view.applyEvents(NOW, createLive("null", NOW), createLive("zero", NOW, 0));
      assertThat(view.readFeatures("unknown", NOW)).containsExactly(0L, null);
      assertThat(view.readFeatures("null", NOW)).containsExactly(1L, null);
      assertThat(view.readFeatures("zero", NOW)).containsExactly(1L, 0L);
    }
  }

  @Test
  void unboundedLastSurvivesEviction() {
    try (TestView view =
        new TestView(createFeature(LAST, "merchant", ViewDefinition.UNBOUNDED_WINDOW))) {
      view.applyEvents(NOW, createLive("k", -5, null, "m"));
      view.rows.compactRows(2 * NOW);
      assertThat(view.readFeatures("k", 2 * NOW)).containsExactly("m");
      assertThat(view.program.computeMinEventTime(1, NOW)).isEqualTo(Long.MIN_VALUE);
    }
  }

  @Test
  void programNamesTheInputThatReplayNeeds() {
    Feature sum = new Feature("sum", 2, SUM, "score", "approved", HOUR, MINUTE, 0);
    ViewProgram program = compileView(List.of(sum), List.of());
    assertThat(program.getStreamIds()).containsExactly(2);
    assertThat(program.getFieldIndexes(2, NOW - HOUR, NOW)).containsExactly(2, 3);
    assertThat(program.getFieldIndexes(2, NOW - 2 * HOUR, NOW)).isEmpty();
    assertThat(program.computeMinEventTime(2, NOW + 30_000)).isEqualTo(NOW - HOUR);
    try (TestView view = new TestView(program)) {
      view.applyEvents(NOW, createLive("k", NOW, 1, "m", 1.0, true));
      assertThat(view.rows.getBase().getRowCount()).isZero();
    }
  }

  @Test
  void sumBeyondLongIsExactAndMakesDerivedFeaturesErrors() {
    List<Derived> derived =
        List.of(
            new Derived("previous", "sum_60000 - 1"),
            new Derived("doubled", "previous * 2"),
            new Derived("time", "evaluated_at"));
    try (TestView view =
        new TestView(compileView(List.of(createFeature(SUM, "amount", MINUTE)), derived))) {
      view.applyEvents(NOW, Collections.nCopies(3, createLive("k", NOW, Long.MAX_VALUE)));
      view.rows.compactRows(NOW);
      BigInteger sum = BigInteger.valueOf(Long.MAX_VALUE).multiply(BigInteger.valueOf(3));
      FeatureError error =
          new FeatureError("feature sum_60000 is outside the 64-bit integer range");
      assertThat(view.readFeatures("k", NOW)).containsExactly(sum, error, error, NOW);

      view.applyEvents(NOW, Collections.nCopies(3, createLive("k", NOW - 9000, Long.MIN_VALUE)));
      assertThat(view.readFeatures("k", NOW)).containsExactly(-3L, -4L, -8L, NOW);
    }
  }

  @Test
  void guardProtectsADerivedFeatureFromAFailedInput() {
    List<Derived> derived =
        List.of(
            new Derived("remainder", "5 % sum_60000"),
            new Derived("guarded", "sum_60000 > 0 AND remainder = 0"),
            new Derived("selected", "coalesce(sum_60000, remainder)"),
            new Derived("tested", "remainder IS NULL"),
            new Derived("converted", "TRY_CAST(remainder AS DOUBLE)"));
    try (TestView view =
        new TestView(compileView(List.of(createFeature(SUM, "amount", MINUTE)), derived))) {
      FeatureError error = new FeatureError("division by zero in %");
      assertThat(view.readFeatures("k", NOW)).containsExactly(0L, error, false, 0L, error, error);
    }
  }

  @Test
  void failedEventIsLeftOutAndCountedOnce() {
    try (TestView view =
        new TestView(
            createFeature(COUNT, null, HOUR),
            createFeature(SUM, "amount * 2", HOUR),
            createFeature(MAX, "amount * 2", HOUR))) {
      view.applyEvents(NOW, createLive("k", NOW, Long.MAX_VALUE), createLive("k", NOW, 4));
      assertThat(view.readFeatures("k", NOW))
          .containsExactly(2L, 8L, 8L, new TestView.IncompleteFeatures(List.of(1, 2)));
      assertThat(view.projector.getFailedEventCount()).isEqualTo(1);
    }
  }

  @Test
  void stddevKeepsItsPrecisionAroundALargeMean() {
    try (TestView view =
        new TestView(
            createFeature(STDDEV, "amount", HOUR), createFeature(STDDEV, "score", MINUTE))) {
      for (int i = 0; i < 999; i++) {
        view.applyEvents(
            NOW, createLive("k", NOW - 50L * i, Long.MAX_VALUE - i % 3, null, 1e15 + i % 3));
      }
      assertThat(view.readFeatures("k", NOW))
          .hasSize(2)
          .allSatisfy(
              value -> assertThat((Double) value).isCloseTo(Math.sqrt(666.0 / 998), within(1e-12)));
    }
  }

  @Test
  void doubleSumKeepsSmallTermsBesideLargeOnes() {
    try (TestView view =
        new TestView(createFeature(SUM, "score", HOUR), createFeature(AVG, "score", HOUR))) {
      for (double score : new double[] {1e35, 1, 1, -1e35}) {
        view.applyEvents(NOW, createLive("k", NOW, null, null, score));
        view.rows.compactRows(NOW);
      }
      assertThat(view.readFeatures("k", NOW)).containsExactly(2.0, 0.5);
    }
  }

  @Test
  void nonFiniteDoublesFollowSqlAndLeaveWithTheirBucket() {
    try (TestView view =
        new TestView(
            createFeature(SUM, "score", HOUR),
            createFeature(MIN, "score", HOUR),
            createFeature(MAX, "score", HOUR),
            createFeature(COUNT_DISTINCT, "score", HOUR))) {
      double infinity = Double.POSITIVE_INFINITY;
      double[] scores = {Double.NaN, infinity, 0.0, -0.0, -1};
      for (int i = 0; i < scores.length; i++) {
        view.applyEvents(NOW, createLive("k", NOW + (2 * i - 58) * MINUTE, null, null, scores[i]));
      }
      assertThat(view.readFeatures("k", NOW)).containsExactly(Double.NaN, -1.0, Double.NaN, 4L);
      assertThat(view.readFeatures("k", NOW + 4 * MINUTE))
          .containsExactly(infinity, -1.0, infinity, 3L);
      assertThat(view.readFeatures("k", NOW + 6 * MINUTE)).containsExactly(-1.0, -1.0, 0.0, 2L);
    }
  }

  private static TestView createOrderingView() {
    return new TestView(
        createFeature(FIRST, "amount", HOUR),
        createFeature(LAST, "amount", HOUR),
        createFeature(LAST_N, "amount", HOUR));
  }
}
