package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestView.NOW;
import static io.freshpipe.protocol.catalog.FeatureFunction.FIRST;
import static io.freshpipe.protocol.catalog.FeatureFunction.LAST;
import static io.freshpipe.protocol.catalog.FeatureFunction.LAST_N;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.serving.view.SegmentReplay;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.record.RecordTimes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random histories in which many capped and uncapped events have equal order times. */
final class OrderTiesTest {
  private static final List<Feature> COMBINABLE_FEATURES =
      List.of(
          new Feature("newest", 1, LAST, "merchant", null, 0, 1, 0),
          new Feature("last", 1, LAST, "merchant", null, 200, 1, 0),
          new Feature("cleared", 1, LAST, "merchant", null, 200, 50, 0, true, 0));
  private static final List<Feature> FEATURES =
      List.of(
          COMBINABLE_FEATURES.get(0),
          COMBINABLE_FEATURES.get(1),
          COMBINABLE_FEATURES.get(2),
          new Feature("first", 1, FIRST, "merchant", null, 200, 1, 0),
          new Feature("coarse_first", 1, FIRST, "merchant", null, 200, 50, 0),
          new Feature("two", 1, LAST_N, "merchant", null, 200, 1, 2),
          new Feature("three", 1, LAST_N, "merchant", null, 200, 50, 3),
          new Feature("all", 1, LAST_N, "merchant", null, 200, 1, 20));

  /** A row with fewer updates stores them unfolded, and a replay of fewer segments merges them. */
  private static final List<TestEvent> PADDING =
      Collections.nCopies(200, new TestEvent(1, "a", NOW - 5000, true, List.of(0, "old"), NOW));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void liveAndStoredRowsEqualASortOfTheLog(boolean isAddedKey) throws IOException {
    ViewProgram program =
        isAddedKey
            ? TestView.compileViewOfAddedKey(FEATURES)
            : TestView.compileView(FEATURES, List.of());
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 500; round++) {
      List<TestEvent> events = createHistory(random);
      SegmentReplay replay = new SegmentReplay();
      sealSegment(replay, events, 0, events.size());
      int storedOffset = random.nextInt(PADDING.size(), events.size());
      try (TestView live = new TestView(program);
          TestView replayed = new TestView(program)) {
        events.forEach(event -> live.applyEvents(NOW, event));
        replay.foldOffsets(program, replayed.rows, 0, storedOffset, NOW);
        replay.foldOffsets(program, replayed.rows, storedOffset, events.size(), NOW);

        assertAnswers(live, events);
        assertAnswers(replayed, events);
      }
    }
  }

  @Test
  void combinedReplayEqualsASortOfTheLog() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 60; round++) {
      List<TestEvent> events = createHistory(random);
      SegmentReplay replay = new SegmentReplay();
      for (int start = 0, end; start < events.size(); start = end) {
        end = Math.min(events.size(), start + (start < PADDING.size() ? 1 : random.nextInt(1, 6)));
        sealSegment(replay, events, start, end);
      }
      try (TestView view = new TestView(COMBINABLE_FEATURES, List.of())) {
        assertThat(replay.findCombinedOffset(view.rows, events.size(), NOW))
            .isEqualTo(events.size());
        replay.runBuild(view.rows, events.size(), NOW);

        assertAnswers(view, events);
      }
    }
  }

  @Test
  void copyFromBeforeFeatureLevelFourPrecedesAnEarlierCopyOfItsOrderTime() throws IOException {
    long orderTime = NOW + RecordTimes.MAX_ORDER_LEAD_MILLIS;
    List<TestEvent> events =
        List.of(
            new TestEvent(1, "a", orderTime, false, List.of(0, "punctual"), orderTime),
            new TestEvent(1, "a", NOW + 3000, false, List.of(0, "future"), NOW));

    EventSelectionTest.assertAnswer(
        List.of(FEATURES.getLast()), events, orderTime, List.of("punctual", "future"));
  }

  /** Assigns order caps as a leader does. */
  private static List<TestEvent> createHistory(SplittableRandom random) {
    List<TestEvent> events = new ArrayList<>(PADDING);
    long[] leadsMillis = {40, 40, 40, 80, 120, 160, 300};
    long maxOrderTime = NOW;
    for (int i = random.nextInt(2, 12); i > 0; i--) {
      long eventTime = NOW + leadsMillis[random.nextInt(leadsMillis.length)];
      boolean isBackfill = random.nextInt(4) == 0;
      List<Object> fields = Arrays.asList(null, random.nextInt(6) == 0 ? null : "v" + i);
      TestEvent event = new TestEvent(1, "a", eventTime, isBackfill, fields, NOW);
      if (event.isCapped()) {
        event = event.withOrderLead(maxOrderTime - NOW);
      } else if (!isBackfill) {
        maxOrderTime = Math.max(maxOrderTime, eventTime);
      }
      events.add(event);
    }
    return events;
  }

  private static void sealSegment(
      SegmentReplay replay, List<TestEvent> events, int start, int end) {
    replay.sealSegment(
        IntStream.range(start, end).mapToObj(i -> events.get(i).createBatch(i + 1)).toList());
  }

  private static void assertAnswers(TestView view, List<TestEvent> events) {
    for (long evaluatedAt : new long[] {NOW + 100, NOW + 250, NOW + 290, NOW + 330}) {
      assertThat(view.readFeatures("a", evaluatedAt))
          .as("%s at %d", events.subList(PADDING.size(), events.size()), evaluatedAt)
          .containsExactly(
              view.program.getDefinition().features().stream()
                  .map(feature -> evaluateFeature(feature, events, evaluatedAt))
                  .toArray());
    }
  }

  /** An event whose value the feature skips has no effect on the position of a backfill row. */
  private static Object evaluateFeature(Feature feature, List<TestEvent> events, long time) {
    return EventSelectionTest.evaluateBySorting(
        feature,
        events.stream().filter(event -> feature.keepsNulls() || !event.isNull(1)).toList(),
        time);
  }
}
