package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestView.HOUR;
import static io.freshpipe.core.compute.feature.TestView.NOW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.freshpipe.core.storage.rowstore.TestRows;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row's limit is 4 MiB, and the decoded sums of doubles in these buckets would take 7 MB. */
class PackedBucketsTest {
  private static final int BUCKET_COUNT = 36_000;
  private static final long WINDOW_MILLIS = 12 * HOUR;

  @AutoClose
  private final TestView view =
      new TestView(
          new TestRows(
              TestView.compileView(
                  List.of(
                      new Feature(
                          "sum",
                          1,
                          FeatureFunction.SUM,
                          "amount * 0.5",
                          null,
                          WINDOW_MILLIS,
                          1000,
                          0),
                      new Feature(
                          "stddev",
                          1,
                          FeatureFunction.STDDEV,
                          "amount * 0.5",
                          null,
                          WINDOW_MILLIS,
                          1000,
                          0)),
                  List.of()),
              1 << 30,
              128 << 20));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeRowOfDoublesKeepsEveryValue(boolean isShuffled) {
    List<TestEvent> events = new ArrayList<>();
    // The events beyond BUCKET_COUNT are late ones, in buckets that exist.
    for (int index = 0; index < BUCKET_COUNT + 1000; index++) {
      long age = index < BUCKET_COUNT ? BUCKET_COUNT - index : index * 31L % BUCKET_COUNT;
      events.add(new TestEvent(1, "k", NOW - 1000 * age, false, List.of(index % 97L, "m"), NOW));
    }
    if (isShuffled) {
      Collections.shuffle(events.subList(BUCKET_COUNT / 2, events.size()), new SplittableRandom(1));
    }

    view.applyEvents(NOW, events);

    assertFeatures(events, NOW);
    view.rows.restartFromDisk();
    assertFeatures(events, NOW);
    long laterTime = NOW + 5 * HOUR;
    events.add(new TestEvent(1, "k", laterTime, false, List.of(5L, "m"), laterTime));
    view.applyEvents(laterTime, List.of(events.getLast()));
    assertFeatures(events, laterTime);
  }

  private void assertFeatures(List<TestEvent> events, long time) {
    long minEventTime = new Window(WINDOW_MILLIS, 1000).computeMinEventTime(time);
    double[] values =
        events.stream()
            .filter(event -> event.eventTime() >= minEventTime)
            .mapToDouble(event -> (Long) event.fields().getFirst() * 0.5)
            .toArray();
    double sum = Arrays.stream(values).sum();
    double squaredDeviations =
        Arrays.stream(values).map(value -> Math.pow(value - sum / values.length, 2)).sum();

    List<?> features = view.readFeatures("k", time);

    assertThat(features.getFirst()).isEqualTo(sum);
    assertThat((Double) features.getLast())
        .isCloseTo(Math.sqrt(squaredDeviations / (values.length - 1)), withinPercentage(1e-7));
  }
}
