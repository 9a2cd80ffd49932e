package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestView.HOUR;
import static io.freshpipe.core.compute.feature.TestView.MINUTE;
import static io.freshpipe.core.compute.feature.TestView.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.serving.view.SegmentReplay;
import io.freshpipe.core.storage.rowstore.TestRows;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.record.RecordBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares replays of many segments, which use partial aggregates, with the live fold. */
class DenseReplayTest {
  private static final int SEGMENT_COUNT = 100;
  private static final int KEY_COUNT = 50;
  private static final long START_TIME = NOW - SEGMENT_COUNT * MINUTE;
  // Both lists have an expression that overflows for some events, and one that uses the time.
  private static final String[] VALUES = {
    "amount",
    "score",
    "amount * 4612000000000000",
    "event_time",
    "merchant",
    "merchant",
    "approved",
    "merchant || 'y'"
  };
  private static final int NUMERIC_VALUE_COUNT = 4;
  private static final String[] CONDITIONS = {
    null, null, null, "approved", "amount * 4612000000000000 > 0", "event_time % 2000 = 0"
  };
  // Pairs of window and resolution. The last one needs rollups.
  private static final long[][] WINDOWS = {
    {90 * MINUTE, 10 * MINUTE}, {3 * HOUR, 10 * MINUTE}, {20 * MINUTE, 7 * MINUTE}, {3 * HOUR, 5000}
  };

  private final SegmentReplay segments = new SegmentReplay();
  private final List<TestEvent> events = new ArrayList<>();

  static IntStream listSeeds() {
    return IntStream.range(0, 24);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void equalsTheLiveFold(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
      sealRandomSegment(random, START_TIME + segment * MINUTE, seed % 2 == 0);
    }
    List<Feature> features = new ArrayList<>();
    features.add(createFeature(FeatureFunction.COUNT, null, null));
    features.add(new Feature("other", 2, FeatureFunction.COUNT, null, null, HOUR, 10 * MINUTE, 0));
    for (int i = seed % 3 == 0 ? 12 : 3; i > 0; i--) {
      features.add(generateFeature(random, "f" + i));
    }
    features.add(TestView.createFeature(FeatureFunction.FIRST, "amount", 5 * MINUTE));
    long heapBytes = seed % 4 == 0 ? 128L << 20 : 4L << 30;
    assertThat(replayAndCompare(features, heapBytes)).isPositive();
  }

  @Test
  void usesExactTimesWhereAFeatureDependsOnThem() throws IOException {
    for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
      // Times descend within a segment, and in some cross the start of a bucket.
      long time = START_TIME + segment * MINUTE + (segment % 20 == 10 ? 0 : 30_000);
      sealSegment(10, i -> TestEvent.createLive(formatKey(0), time + 5000 - 1000L * i, i));
    }
    Feature sum = createFeature(FeatureFunction.SUM, "amount", null);
    for (Feature feature :
        List.of(
            sum,
            sum.withMinEventTime(START_TIME + 30_000),
            createFeature(FeatureFunction.FIRST, "amount", null),
            createFeature(FeatureFunction.LAST, "amount", null),
            createFeature(FeatureFunction.SUM, "event_time", null),
            createFeature(FeatureFunction.SUM, "amount", "event_time % 2000 = 0"))) {
      replayAndCompare(List.of(feature), 4L << 30);
    }
  }

  @Test
  void usesExactTimesForTheLastValueOfAWholeSegment() throws IOException {
    for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
      // The replay covers the final segment only in part, and so reads its times in any case.
      String key = formatKey(segment < SEGMENT_COUNT / 2 ? 0 : 1);
      long time = START_TIME + segment * MINUTE + 30_000;
      sealSegment(10, i -> TestEvent.createLive(key, time + 1000L * (i * 3 % 10), i));
    }

    replayAndCompare(List.of(createFeature(FeatureFunction.LAST, "amount", null)), 4L << 30);
  }

  @Test
  void foldsABlockWithoutAColumnAfterASmallerBlockWithIt() throws IOException {
    for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
      long time = segment % 3 == 2 ? NOW - HOUR : NOW - MINUTE;
      sealSegment(segment % 3 == 1 ? 1 : 10, i -> TestEvent.createLive(formatKey(0), time, i));
    }
    // The features share their buckets, but only the count reaches the older segments.
    replayAndCompare(
        List.of(
            new Feature("count", 1, FeatureFunction.COUNT, null, null, 3 * HOUR, 10 * MINUTE, 0),
            new Feature(
                "sum", 1, FeatureFunction.SUM, "amount", null, 20 * MINUTE, 10 * MINUTE, 0)),
        4L << 30);
  }

  @Test
  void prefersTheLaterOfTwoValuesWithEqualTimes() throws IOException {
    for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
      sealSegment(4, _ -> TestEvent.createLive(formatKey(0), START_TIME, events.size()));
    }
    replayAndCompare(List.of(createFeature(FeatureFunction.LAST, "amount", null)), 4L << 30);
  }

  @Test
  void foldsEachRecordOnceAfterPartialRowsOverflow() throws IOException {
    for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
      sealSegment(
          segment == 5 ? 30_000 : 10,
          i -> TestEvent.createLive(formatKey(i % KEY_COUNT), START_TIME, events.size()));
    }
    List<Feature> features =
        List.of(
            createFeature(FeatureFunction.COUNT, null, null),
            createFeature(FeatureFunction.COUNT_DISTINCT, "amount", null));
    assertThat(replayAndCompare(features, 32L << 20)).isZero();
    assertThat(replayAndCompare(features, 4L << 30)).isPositive();
  }

  @Test
  void combinesQuantilesAndFrequentValues() throws IOException {
    for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
      long time = START_TIME + segment * MINUTE;
      sealSegment(40, i -> TestEvent.createLive(formatKey(i / 38), time, events.size() % 97 % 60));
    }

    assertThat(replayAndCompare(listCountingFeatures(), 4L << 30)).isPositive();
  }

  @Test
  void foldsInOrderAgainIfCombinedCountsOverflowABucketOfAnEarlierPass() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    for (int segment = 0; segment < 2 * SEGMENT_COUNT; segment++) {
      // The first pass has 64 segments and 400 values, and the second has 400 other values.
      int minValue = segment < 64 ? 0 : 400;
      // Only an event in the window of the `first` keeps a pass from being combined.
      long time = segment == 0 ? NOW : START_TIME;
      sealSegment(
          50, _ -> TestEvent.createLive(formatKey(0), time, minValue + random.nextInt(400)));
    }
    List<Feature> features = new ArrayList<>(listCountingFeatures());
    features.add(TestView.createFeature(FeatureFunction.FIRST, "amount", 5 * MINUTE));

    assertThat(replayAndCompare(features, 4L << 30)).isZero();
  }

  private static List<Feature> listCountingFeatures() {
    return Stream.of(FeatureFunction.QUANTILE, FeatureFunction.TOP_K)
        .map(
            function ->
                new Feature(
                    function.name(),
                    1,
                    function,
                    "amount",
                    null,
                    3 * HOUR,
                    10 * MINUTE,
                    200,
                    false,
                    0,
                    0.9,
                    0))
        .toList();
  }

  /** Omits the last event, so that a range is partial. Returns the first pass's combined offset. */
  private long replayAndCompare(List<Feature> features, long heapBytes) throws IOException {
    ViewProgram program = TestView.compileView(features, List.of());
    int eventCount = events.size() - 1;
    try (TestView live = new TestView(program);
        TestView replayed = new TestView(new TestRows(program, 1L << 30, heapBytes))) {
      live.applyEvents(NOW, events.subList(0, eventCount));
      segments.runBuild(replayed.rows, eventCount, NOW);
      for (int key = 0; key < KEY_COUNT; key++) {
        for (long time = NOW; time < NOW + 3 * HOUR; time += 10 * MINUTE) {
          assertThat(replayed.readFeatures(formatKey(key), time))
              .as("%s", features)
              .isEqualTo(live.readFeatures(formatKey(key), time));
        }
      }
      return segments.findCombinedOffset(replayed.rows, eventCount, NOW);
    }
  }

  private void sealRandomSegment(SplittableRandom random, long startTime, boolean hasFewMerchants) {
    boolean isPunctual = random.nextBoolean();
    int firstMerchant = hasFewMerchants ? 0 : random.nextInt(100);
    int merchantCount = hasFewMerchants || random.nextBoolean() ? 4 : 5000;
    sealSegment(
        1 + random.nextInt(random.nextInt(30) == 0 ? 3000 : 200),
        _ -> {
          long time = startTime + random.nextInt(60) * 1000L;
          boolean isSkewed = !isPunctual && random.nextInt(20) == 0;
          List<Object> fields =
              Arrays.asList(
                  random.nextLong(2001),
                  "m" + (firstMerchant + random.nextInt(merchantCount)),
                  random.nextDouble(),
                  random.nextBoolean());
          fields.replaceAll(field -> random.nextInt(10) == 0 ? null : field);
          return new TestEvent(
              random.nextInt(4) == 0 ? 2 : 1,
              formatKey(random.nextBoolean() ? 0 : random.nextInt(KEY_COUNT)),
              isSkewed ? time + random.nextLong(-2 * HOUR, 10 * MINUTE) : time,
              random.nextInt(10) == 0,
              fields,
              startTime + MINUTE);
        });
  }

  private void sealSegment(int eventCount, IntFunction<TestEvent> createEvent) {
    List<RecordBatch> batches = new ArrayList<>();
    for (int i = 0; i < eventCount; i++) {
      TestEvent event = createEvent.apply(i);
      events.add(event);
      batches.add(
          RecordBatch.create(
              events.size(), 1, event.logAppendTime(), event.backfill(), event.encodeRecord()));
    }
    segments.sealSegment(batches);
  }

  private static Feature generateFeature(SplittableRandom random, String name) {
    List<FeatureFunction> functions =
        List.of(
            FeatureFunction.SUM,
            FeatureFunction.AVG,
            FeatureFunction.STDDEV,
            FeatureFunction.MIN,
            FeatureFunction.MAX,
            FeatureFunction.COUNT_DISTINCT,
            FeatureFunction.COUNT_DISTINCT,
            FeatureFunction.COUNT_DISTINCT,
            FeatureFunction.LAST,
            FeatureFunction.LAST);
    FeatureFunction function = functions.get(random.nextInt(functions.size()));
    boolean isLast = function == FeatureFunction.LAST;
    boolean takesAnyType = isLast || function == FeatureFunction.COUNT_DISTINCT;
    long[] window =
        isLast && random.nextBoolean() ? new long[2] : WINDOWS[random.nextInt(WINDOWS.length)];
    return new Feature(
        name,
        random.nextInt(4) == 0 ? 2 : 1,
        function,
        VALUES[random.nextInt(takesAnyType ? VALUES.length : NUMERIC_VALUE_COUNT)],
        CONDITIONS[random.nextInt(CONDITIONS.length)],
        window[0],
        window[1],
        0,
        isLast && random.nextBoolean(),
        random.nextInt(5) == 0 ? START_TIME + random.nextLong(HOUR) : 0);
  }

  private static Feature createFeature(FeatureFunction function, String value, String condition) {
    return new Feature(function.name(), 1, function, value, condition, 3 * HOUR, 10 * MINUTE, 0);
  }

  private static String formatKey(int index) {
    return "key-é-" + index;
  }
}
