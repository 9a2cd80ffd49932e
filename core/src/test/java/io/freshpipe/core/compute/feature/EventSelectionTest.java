package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestView.MINUTE;
import static io.freshpipe.core.compute.feature.TestView.NOW;
import static io.freshpipe.protocol.catalog.FeatureFunction.FIRST;
import static io.freshpipe.protocol.catalog.FeatureFunction.LAST;
import static io.freshpipe.protocol.catalog.FeatureFunction.LAST_N;
import static io.freshpipe.protocol.catalog.FeatureFunction.SUM;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.compute.expression.CompiledExpression;
import io.freshpipe.core.compute.feature.TestView.IncompleteFeatures;
import io.freshpipe.core.serving.view.SegmentReplay;
import io.freshpipe.protocol.catalog.ViewDefinition.Derived;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.record.RecordBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Order times, kept nulls, minimum event times and failed evaluations, live and in a replay. */
final class EventSelectionTest {
  private static final Feature LAST_STATUS =
      new Feature("status", 1, LAST, "merchant", null, 0, 1, 0);

  @Test
  void futureDatedValueDoesNotHideALaterOne() throws IOException {
    List<TestEvent> events =
        List.of(
            createEvent(NOW + 4 * MINUTE, NOW, "active"),
            createEvent(NOW + 1000, NOW + 1000, "blocked"));

    assertAnswer(List.of(LAST_STATUS), events, NOW + 1000, "blocked");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 101, 800, 1000})
  void backfillRowIsOlderThanAFutureDatedEventWithNoLowerEventTime(long rowMillis)
      throws IOException {
    List<Feature> features =
        List.of(
            LAST_STATUS,
            new Feature("first", 1, FIRST, "merchant", null, MINUTE, 1000, 0),
            new Feature("recent", 1, LAST_N, "merchant", null, MINUTE, 1000, 3));
    TestEvent live = createEvent(NOW + 1000, NOW, "live");

    for (List<TestEvent> events :
        List.of(
            List.of(live, createRow(NOW + rowMillis)), List.of(createRow(NOW + rowMillis), live))) {
      assertAnswer(features, events, NOW + 2000, "live", "row", List.of("live", "row"));
    }
    assertAnswer(
        features,
        List.of(live, createRow(NOW + 1001)),
        NOW + 2000,
        "row",
        "live",
        List.of("row", "live"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void backfillRowDisplacesNoLiveEventWithAHigherEventTime(int limit) {
    SplittableRandom random = new SplittableRandom(limit);
    for (int round = 0; round < 200; round++) {
      try (TestView view =
          new TestView(new Feature("recent", 1, LAST_N, "event_time", null, MINUTE, 1000, limit))) {
        for (int i = 0; i < 5; i++) {
          view.applyEvents(NOW, createEvent(NOW + random.nextInt(1000), NOW + 100L * i, "live"));
        }
        long rowTime = NOW + random.nextInt(1000);
        // The row is newer than an event with a lower event time, and than all that precede that.
        List<Long> newerTimes =
            readTimes(view).stream().takeWhile(time -> time >= rowTime).toList();

        view.applyEvents(NOW, createRow(rowTime));

        assertThat(readTimes(view)).containsAll(newerTimes);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backfillRowRestoresNoSupersededValue(boolean isRowFirst) throws IOException {
    List<Feature> features =
        List.of(
            LAST_STATUS,
            new Feature("last", 1, LAST, "merchant", null, MINUTE, 1000, 0),
            new Feature("recent", 1, LAST_N, "merchant", null, MINUTE, 1000, 3));
    List<TestEvent> events = new ArrayList<>();
    events.add(createEvent(NOW + 3000, NOW, "old"));
    events.add(createEvent(NOW + 400, NOW + 400, "new"));
    events.add(isRowFirst ? 1 : 2, createRow(NOW + 410, NOW + 400, "row"));

    assertAnswer(features, events, NOW + 4000, "row", "row", List.of("row", "new", "old"));
  }

  @Test
  void combinedReplayRestoresNoSupersededValue() throws IOException {
    List<TestEvent> events = new ArrayList<>();
    // A replay combines records only if they are in many segments.
    IntStream.range(0, 200).forEach(_ -> events.add(createRow(NOW - 1, NOW, "oldest")));
    events.add(createEvent(NOW + 3000, NOW, "old"));
    events.add(createEvent(NOW + 400, NOW + 400, "new"));
    events.add(createRow(NOW + 410, NOW + 400, "row"));
    SegmentReplay replay = new SegmentReplay();
    for (int i = 0; i < events.size(); i++) {
      TestEvent event = events.get(i);
      replay.sealSegment(
          List.of(
              RecordBatch.create(
                  i + 1, 1, event.logAppendTime(), event.backfill(), event.encodeRecord())));
    }
    try (TestView view =
        new TestView(
            LAST_STATUS, new Feature("last", 1, LAST, "merchant", null, MINUTE, 1000, 0))) {
      assertThat(replay.findCombinedOffset(view.rows, events.size(), NOW)).isEqualTo(events.size());
      replay.runBuild(view.rows, events.size(), NOW);

      assertThat(view.readFeatures("a", NOW + 4000)).containsExactly("row", "row");
    }
  }

  @Test
  void liveEventSupersedesACappedValueOnlyWhileItIsInTheWindow() throws IOException {
    List<Feature> features = List.of(new Feature("last", 1, LAST, "merchant", null, 1000, 1, 0));
    List<TestEvent> events =
        List.of(
            createEvent(NOW + 3000, NOW, "old"),
            createEvent(NOW + 400, NOW + 400, "new"),
            createRow(NOW + 410, NOW + 400, "row"));

    assertAnswer(features, events, NOW + 1399, "row");
    assertAnswer(features, events, NOW + 1400, "old");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void backfillRowsKeepTheOrderOfLiveEvents(int limit) throws IOException {
    Feature feature = new Feature("recent", 1, LAST_N, "merchant", null, MINUTE, 1000, limit);
    SplittableRandom random = new SplittableRandom(limit);
    for (int round = 0; round < 60; round++) {
      List<TestEvent> events = new ArrayList<>();
      for (int i = 0; i < 7; i++) {
        long logAppendTime = NOW + 100L * i;
        long eventTime =
            logAppendTime + 100L * (random.nextBoolean() ? -random.nextInt(3) : random.nextInt(9));
        events.add(
            random.nextInt(3) == 0
                ? createRow(eventTime, logAppendTime, "row")
                : createEvent(eventTime, logAppendTime, "v" + i));
      }
      List<TestEvent> liveEvents = events.stream().filter(event -> !event.backfill()).toList();
      List<?> expected = (List<?>) evaluateBySorting(feature, liveEvents, NOW + 2000);
      try (TestView view = new TestView(feature)) {
        events.forEach(event -> view.applyEvents(NOW, event));
        List<?> values = (List<?>) view.readFeatures("a", NOW + 2000).getFirst();
        List<?> liveValues = values.stream().filter(value -> !value.equals("row")).toList();

        assertThat(liveValues).isEqualTo(expected.subList(0, liveValues.size()));
        assertAnswer(List.of(feature), events, NOW + 2000, values);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void allFunctionsAndLimitsUseOneOrderOfRowsAndLiveEvents(long seed) throws IOException {
    List<Feature> features =
        List.of(
            LAST_STATUS,
            new Feature("first", 1, FIRST, "merchant", null, 2000, 500, 0),
            new Feature("last", 1, LAST, "merchant", null, 2000, 500, 0),
            new Feature("two", 1, LAST_N, "merchant", null, 2000, 500, 2),
            new Feature("all", 1, LAST_N, "merchant", null, 2000, 500, 10));
    SplittableRandom random = new SplittableRandom(seed);
    for (int round = 0; round < 100; round++) {
      List<TestEvent> events = new ArrayList<>();
      for (int i = 0; i < 7; i++) {
        long logAppendTime = NOW + 100L * i;
        long eventTime = logAppendTime + 100L * random.nextInt(-2, 15);
        events.add(
            random.nextInt(3) == 0
                ? createRow(eventTime, logAppendTime, "row" + i)
                : createEvent(eventTime, logAppendTime, "v" + i));
      }
      long evaluatedAt = NOW + random.nextInt(1000, 3500);

      assertAnswer(
          features,
          events,
          evaluatedAt,
          features.stream().map(each -> evaluateBySorting(each, events, evaluatedAt)).toArray());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void copiesUnderAnAddedKeyMayArriveInAnyOrder(long seed) throws IOException {
    List<Feature> features =
        List.of(
            LAST_STATUS,
            new Feature("first", 1, FIRST, "merchant", null, 2000, 500, 0),
            new Feature("last", 1, LAST, "merchant", null, 2000, 500, 0),
            new Feature("two", 1, LAST_N, "merchant", null, 2000, 500, 2));
    ViewProgram program = TestView.compileViewOfAddedKey(features);
    SplittableRandom random = new SplittableRandom(seed);
    for (int round = 0; round < 200; round++) {
      List<TestEvent> events = new ArrayList<>();
      for (int i = 0; i < 7; i++) {
        long logAppendTime = NOW + 100L * i;
        long eventTime = logAppendTime + 100L * (random.nextBoolean() ? 0 : random.nextInt(15)) + i;
        events.add(
            random.nextInt(3) == 0
                ? createRow(eventTime, logAppendTime, "row" + i)
                : createEvent(eventTime, logAppendTime, "v" + i));
      }
      long evaluatedAt = NOW + random.nextInt(1000, 3500);
      Object[] expected =
          features.stream().map(each -> evaluateBySorting(each, events, evaluatedAt)).toArray();
      Collections.shuffle(events, random);

      assertAnswerOfCopies(program, events, random.nextInt(1, 7), evaluatedAt, expected);
    }
  }

  @Test
  void lateCopyOfAFutureDatedEventPrecedesADisplacedLiveEvent() throws IOException {
    List<Feature> features =
        List.of(LAST_STATUS, new Feature("two", 1, LAST_N, "merchant", null, MINUTE, 1000, 2));
    List<TestEvent> events =
        List.of(
            createEvent(NOW + 400, NOW + 400, "live"),
            createRow(NOW + 410, NOW + 400, "row1"),
            createRow(NOW + 420, NOW + 400, "row2"),
            createEvent(NOW + 3000, NOW, "old"));

    assertAnswerOfCopies(
        TestView.compileViewOfAddedKey(features),
        events,
        3,
        NOW + 4000,
        "row2",
        List.of("row2", "row1"));
  }

  /** Folds the events live, and in a replay that stores its row after {@code storedCount}. */
  private static void assertAnswerOfCopies(
      ViewProgram program,
      List<TestEvent> copies,
      int storedCount,
      long evaluatedAt,
      Object... expected)
      throws IOException {
    // A row with few updates stores them unfolded.
    List<TestEvent> events = new ArrayList<>(Collections.nCopies(200, createRow(NOW - 5000)));
    int storedOffset = events.size() + storedCount;
    events.addAll(copies);
    SegmentReplay replay = new SegmentReplay();
    replay.sealSegment(
        IntStream.range(0, events.size()).mapToObj(i -> events.get(i).createBatch(i + 1)).toList());
    try (TestView live = new TestView(program);
        TestView replayed = new TestView(program)) {
      events.forEach(event -> live.applyEvents(NOW, event));
      replay.foldOffsets(program, replayed.rows, 0, storedOffset, NOW);
      replay.foldOffsets(program, replayed.rows, storedOffset, events.size(), NOW);

      assertThat(live.readFeatures("a", evaluatedAt)).containsExactly(expected);
      assertThat(replayed.readFeatures("a", evaluatedAt)).containsExactly(expected);
    }
  }

  @Test
  void rowBetweenFutureDatedEventsFollowsBoth() throws IOException {
    assertAnswer(
        List.of(
            new Feature("first", 1, FIRST, "merchant", null, MINUTE, 10_000, 0),
            new Feature("recent", 1, LAST_N, "merchant", null, MINUTE, 10_000, 3)),
        List.of(
            createEvent(NOW + 4000, NOW, "v1"),
            createEvent(NOW + 2000, NOW, "v2"),
            createRow(NOW + 3000)),
        NOW + 5000,
        "v1",
        List.of("row", "v2", "v1"));
  }

  @Test
  void keptNullClearsTheLastValue() throws IOException {
    Feature cleared = new Feature("cleared", 1, LAST, "merchant", null, 0, 1, 0, true, 0);
    List<TestEvent> events =
        List.of(createEvent(NOW, NOW, "blocked"), createEvent(NOW + 1, NOW + 1, null));

    assertAnswer(List.of(LAST_STATUS, cleared), events, NOW + 1, "blocked", null);
  }

  @Test
  void windowlessLastIgnoresOrderTimesBeforeItsMinimum() throws IOException {
    List<Feature> features =
        List.of(LAST_STATUS.withMinEventTime(NOW + 100), LAST_STATUS.withMinEventTime(NOW + 101));

    assertAnswer(features, List.of(createEvent(NOW + MINUTE, NOW, "old")), NOW, "old", null);
  }

  @Test
  void failedEventMarksItsFeaturesWhileItIsInTheWindow() {
    Feature total = new Feature("total", 1, SUM, "CAST(merchant AS DOUBLE)", null, 1000, 1, 0);
    Feature excluded =
        new Feature("excluded", 1, SUM, total.value(), "merchant = '5.00'", 1000, 1, 0);
    List<Derived> derived =
        List.of(new Derived("doubled", "total * 2"), new Derived("other", "excluded * 2"));
    try (TestView view = new TestView(List.of(total, excluded), derived)) {
      view.applyEvents(NOW, createEvent(NOW, NOW, "9,000.00"), createEvent(NOW + 1, NOW, "5.00"));

      assertThat(view.readFeatures("a", NOW + 999))
          .containsExactly(5.0, 5.0, 10.0, 10.0, new IncompleteFeatures(List.of(0, 2)));
      assertThat(view.readFeatures("a", NOW + 1000)).containsExactly(5.0, 5.0, 10.0, 10.0);
      assertThat(view.projector.getFailedEventCount()).isEqualTo(1);
    }
  }

  @Test
  void computedStringAboveTheLimitIsAFailedEvaluation() throws IOException {
    Feature doubled = new Feature("doubled", 1, LAST, "merchant || merchant", null, MINUTE, 1, 0);
    String longest = "x".repeat(CompiledExpression.MAX_COMPUTED_STRING_BYTES / 2);
    List<TestEvent> events = new ArrayList<>();
    // These strings exceed what a replay evaluates at once.
    IntStream.range(0, 100)
        .forEach(
            i ->
                events.add(
                    createEvent(
                        NOW - Math.abs(i - 70),
                        NOW,
                        (i + longest).substring(0, longest.length()))));
    events.add(createEvent(NOW + 1, NOW, longest + "x"));

    assertAnswer(
        List.of(doubled),
        events,
        NOW,
        ((String) events.get(70).fields().get(1)).repeat(2),
        new IncompleteFeatures(List.of(0)));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void orderedFeaturesEqualASortOfTheLog(long seed) throws IOException {
    List<Feature> features =
        List.of(
            LAST_STATUS,
            new Feature("first", 1, FIRST, "merchant", null, 60, 1, 0),
            new Feature("coarse_first", 1, FIRST, "merchant", null, 200, 20, 0, false, NOW + 150),
            new Feature("last", 1, LAST, "merchant", null, 30, 1, 0),
            new Feature("cleared", 1, LAST, "merchant", null, 50, 10, 0, true, 0),
            new Feature("recent", 1, LAST_N, "merchant", null, 40, 5, 3));
    SplittableRandom random = new SplittableRandom(seed);
    List<TestEvent> events = new ArrayList<>();
    long logAppendTime = NOW;
    try (TestView view = new TestView(features, List.of())) {
      for (int i = 0; i < 400; i++) {
        logAppendTime += 10L * random.nextInt(2);
        events.add(
            createEvent(
                logAppendTime + 10L * random.nextInt(-2, 20),
                logAppendTime,
                random.nextInt(4) == 0 ? null : "v" + i));
        view.applyEvents(logAppendTime, events.getLast());
        long evaluatedAt = logAppendTime + random.nextInt(260);
        Object[] expected =
            features.stream()
                .map(feature -> evaluateBySorting(feature, events, evaluatedAt))
                .toArray();
        assertThat(view.readFeatures("a", evaluatedAt)).containsExactly(expected);
        if (i % 40 == 0) {
          assertAnswer(features, events, evaluatedAt, expected);
        }
      }
    }
  }

  static Object evaluateBySorting(Feature feature, List<TestEvent> events, long time) {
    long resolution = feature.resolutionMillis();
    long windowStart =
        feature.windowMillis() == 0
            ? 0
            : (time - feature.windowMillis() + 1) / resolution * resolution;
    List<TestEvent> selected =
        events.stream()
            .filter(event -> event.eventTime() >= Math.max(windowStart, feature.minEventTime()))
            .toList();
    List<Object> values =
        sortEvents(selected).stream()
            .map(event -> event.fields().get(1))
            .filter(value -> value != null || feature.keepsNulls())
            .toList();
    if (feature.function() == LAST_N) {
      return values.reversed().stream().limit(feature.limit()).toList();
    }
    return values.isEmpty()
        ? null
        : values.get(feature.function() == FIRST ? 0 : values.size() - 1);
  }

  /** Returns the events in the manual's order, oldest first. */
  private static List<TestEvent> sortEvents(List<TestEvent> events) {
    List<TestEvent> sorted = new ArrayList<>(events);
    sorted.removeIf(TestEvent::backfill);
    sorted.sort(
        Comparator.comparingLong(
            event -> Math.min(event.eventTime(), event.logAppendTime() + event.orderLeadMillis())));
    for (TestEvent row : events.stream().filter(TestEvent::backfill).toList()) {
      int index = 0;
      for (int i = 0; i < sorted.size(); i++) {
        TestEvent other = sorted.get(i);
        index = other.eventTime() < row.eventTime() + (other.backfill() ? 1 : 0) ? i + 1 : index;
      }
      sorted.add(index, row);
    }
    return sorted;
  }

  private static TestEvent createEvent(long eventTime, long logAppendTime, String merchant) {
    return new TestEvent(1, "a", eventTime, false, Arrays.asList(null, merchant), logAppendTime);
  }

  private static TestEvent createRow(long eventTime) {
    return createRow(eventTime, NOW, "row");
  }

  private static TestEvent createRow(long eventTime, long logAppendTime, String merchant) {
    return new TestEvent(1, "a", eventTime, true, Arrays.asList(null, merchant), logAppendTime);
  }

  private static List<Long> readTimes(TestView view) {
    return ((List<?>) view.readFeatures("a", NOW + 1000).getFirst())
        .stream().map(Long.class::cast).toList();
  }

  /** Checks the answer after live updates, and after a replay from a segment. */
  static void assertAnswer(
      List<Feature> features, List<TestEvent> events, long evaluatedAt, Object... expected)
      throws IOException {
    try (TestView live = new TestView(features, List.of());
        TestView replayed = new TestView(features, List.of())) {
      live.applyEvents(NOW, events);
      SegmentReplay replay = new SegmentReplay();
      replay.sealSegment(
          IntStream.range(0, events.size())
              .mapToObj(i -> events.get(i).createBatch(i + 1))
              .toList());
      replay.foldOffsets(replayed.program, replayed.rows, 0, events.size(), NOW);

      assertThat(live.readFeatures("a", evaluatedAt)).containsExactly(expected);
      assertThat(replayed.readFeatures("a", evaluatedAt)).containsExactly(expected);
    }
  }
}
