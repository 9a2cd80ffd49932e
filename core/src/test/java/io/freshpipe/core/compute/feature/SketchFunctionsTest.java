package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestView.HOUR;
import static io.freshpipe.core.compute.feature.TestView.MINUTE;
import static io.freshpipe.core.compute.feature.TestView.NOW;
import static io.freshpipe.protocol.catalog.FeatureFunction.DECAYED_SUM;
import static io.freshpipe.protocol.catalog.FeatureFunction.LAST;
import static io.freshpipe.protocol.catalog.FeatureFunction.LAST_N;
import static io.freshpipe.protocol.catalog.FeatureFunction.QUANTILE;
import static io.freshpipe.protocol.catalog.FeatureFunction.TOP_K;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.freshpipe.core.serving.view.SegmentReplay;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.ViewDefinition.Derived;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.record.RecordBatch;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The extremes of quantile, top_k and decayed_sum, and the scalar functions that DuckDB lacks. */
class SketchFunctionsTest {
  @ParameterizedTest
  @ValueSource(
      doubles = {
        0,
        -1e-320,
        Double.MIN_VALUE,
        Double.MIN_NORMAL,
        2.22e-308,
        -12.5,
        1e300,
        Double.MAX_VALUE,
        Double.NEGATIVE_INFINITY,
        Double.NaN
      })
  void quantileOfAnyDoubleIsWithinOnePercent(double score) {
    try (TestView view = new TestView(createFeature(QUANTILE, "score"))) {
      view.applyEvents(NOW, createEvent(NOW, 0, "m", score));

      assertThat((Double) view.readFeatures("k", NOW).getFirst())
          .isCloseTo(score, within(Double.isFinite(score) ? Math.abs(score) / 100 : 0));
    }
  }

  @Test
  void quantileUsesTheDecimalShare() {
    try (TestView view = new TestView(createFeature(QUANTILE, "amount"))) {
      view.applyEvents(
          NOW,
          LongStream.rangeClosed(1, 100)
              .mapToObj(amount -> createEvent(NOW, amount, "m", 0))
              .toList());

      assertThat(view.readFeatures("k", NOW)).containsExactly(7L);
    }
  }

  @Test
  void valueThatBecomesFrequentInAFullBucketIsFound() {
    try (TestView view = new TestView(createFeature(TOP_K, "amount"))) {
      view.applyEvents(
          NOW,
          LongStream.range(0, 5000)
              .mapToObj(index -> createEvent(NOW, index % 500, "m", 0))
              .toList());
      view.applyEvents(
          NOW,
          LongStream.range(1000, 21_000)
              .mapToObj(index -> createEvent(NOW, index % 100 == 0 ? 99_999 : index, "m", 0))
              .toList());

      assertThat(((List<?>) view.readFeatures("k", NOW).getFirst()).getFirst()).isEqualTo(99_999L);
    }
  }

  @Test
  void busyKeyHasEqualBitsLiveAndReplayed() throws IOException {
    ViewProgram program =
        TestView.compileView(
            List.of(
                createFeature(QUANTILE, "score"),
                createFeature(TOP_K, "merchant"),
                createFeature(DECAYED_SUM, "score")),
            List.of());
    SplittableRandom random = new SplittableRandom(1);
    SegmentReplay segments = new SegmentReplay();
    try (TestView live = new TestView(program)) {
      long offset = 0;
      for (long time = NOW; time < NOW + 2 * HOUR; time += 10 * MINUTE) {
        List<RecordBatch> batches = new ArrayList<>();
        for (int i = 0; i < 3000; i++) {
          TestEvent event =
              createEvent(
                  time - random.nextLong(15 * MINUTE),
                  0,
                  "m" + random.nextInt(2000),
                  random.nextGaussian());
          batches.add(RecordBatch.create(++offset, 1, time, false, event.encodeRecord()));
          live.applyEvents(time, event);
          if (i % 100 == 0) {
            live.readFeatures("k", time + random.nextLong(HOUR));
            live.rows.advanceMerge();
          }
        }
        segments.sealSegment(batches);
        try (TestView replayed = new TestView(program)) {
          segments.foldOffsets(program, replayed.rows, 0, offset, time);
          assertThat(replayed.readFeatures("k", time)).isEqualTo(live.readFeatures("k", time));
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      list_contains(top_k, 'Asia/Tokyo') | true
      list_contains(top_k, 'Asia') | false
      list_contains(top_k, NULL) | null
      list_contains(last_n, 5) | true
      list_contains(last_n, 5.0) | true
      list_contains(last_n, 5.5) | false
      date_part('hour', evaluated_at, last) | 21
      date_part('DOW', 0, 'America/New_York') | 3
      date_part('hour', 0, concat(last, 'x')) | FeatureError[reason=the zone is not an IANA time zone]
      round(haversine_km(52.52, 13.405, 48.8566, 2.3522)) | 877.0
      round(haversine_km(10, 20, -10, -160)) | 20015.0
      sin(0) + cos(0) | 1.0
      """)
  void evaluatesScalarFunction(String sql, String expectedValue) {
    assertThat(String.valueOf(evaluateDerived(sql))).isEqualTo(expectedValue);
  }

  @ParameterizedTest
  @CsvSource({
    "day, 2026-03-29T12:00:00Z, Europe/Berlin, 2026-03-28T23:00:00Z",
    "hour, 2026-10-25T01:30:00Z, Europe/Berlin, 2026-10-25T01:00:00Z",
    "hour, 2026-01-01T01:10:00Z, Asia/Kolkata, 2026-01-01T00:30:00Z",
    "day, 2018-11-04T12:00:00Z, America/Sao_Paulo, 2018-11-04T03:00:00Z",
    "week, 2027-01-03T12:00:00Z, UTC, 2026-12-28T00:00:00Z",
    "quarter, 1969-12-31T23:59:59Z, UTC, 1969-10-01T00:00:00Z"
  })
  void truncatesInTheZone(String unit, Instant time, String zone, Instant expectedTime) {
    assertThat(
            evaluateDerived(
                "date_trunc('%s', %d, '%s')".formatted(unit, time.toEpochMilli(), zone)))
        .isEqualTo(expectedTime.toEpochMilli());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      date_part('fortnight', 0, 'UTC') | must be one of
      list_contains(last, 'a') | last_n or top_k
      list_contains(top_k, 5) | cannot combine
      """)
  void refusesInvalidCall(String sql, String expectedError) {
    assertThatThrownBy(() -> evaluateDerived(sql)).hasMessageContaining(expectedError);
  }

  private static Object evaluateDerived(String sql) {
    try (TestView view =
        new TestView(
            List.of(
                createFeature(TOP_K, "merchant"),
                createFeature(LAST_N, "amount"),
                createFeature(LAST, "merchant")),
            List.of(new Derived("result", sql)))) {
      view.applyEvents(NOW, createEvent(NOW, 5, "Asia/Tokyo", 0));
      return view.readFeatures("k", NOW).getLast();
    }
  }

  private static Feature createFeature(FeatureFunction function, String value) {
    return new Feature(
        function.name(), 1, function, value, null, HOUR, 10 * MINUTE, 100, false, 0, 0.07, MINUTE);
  }

  private static TestEvent createEvent(long time, long amount, String merchant, double score) {
    return new TestEvent(1, "k", time, false, Arrays.asList(amount, merchant, score, true));
  }
}
