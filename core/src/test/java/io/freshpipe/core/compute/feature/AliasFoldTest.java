package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.EventSelectionTest.assertAnswer;
import static io.freshpipe.core.compute.feature.EventSelectionTest.evaluateBySorting;
import static io.freshpipe.core.compute.feature.TestView.MINUTE;
import static io.freshpipe.core.compute.feature.TestView.NOW;
import static io.freshpipe.protocol.catalog.FeatureFunction.COUNT;
import static io.freshpipe.protocol.catalog.FeatureFunction.COUNT_DISTINCT;
import static io.freshpipe.protocol.catalog.FeatureFunction.FIRST;
import static io.freshpipe.protocol.catalog.FeatureFunction.LAST;
import static io.freshpipe.protocol.catalog.FeatureFunction.LAST_N;
import static io.freshpipe.protocol.catalog.FeatureFunction.SUM;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.serving.view.SegmentReplay;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.record.RecordKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No function folds an alias or a stored correction, live or in either kind of replay. */
final class AliasFoldTest {
  @ParameterizedTest
  @EnumSource(names = {"ALIAS", "CORRECTION", "CONFLICT_ALIAS"})
  void everyFunctionKeepsTheFirstStoredCopy(RecordKind kind) throws IOException {
    List<Feature> features =
        List.of(
            new Feature("status", 1, LAST, "merchant", null, 0, 1, 0),
            new Feature("last", 1, LAST, "merchant", null, 2000, 500, 0),
            new Feature("two", 1, LAST_N, "merchant", null, 2000, 500, 2),
            new Feature("five", 1, LAST_N, "merchant", null, 2000, 500, 5),
            new Feature("first", 1, FIRST, "merchant", null, 2000, 500, 0),
            new Feature("coarse", 1, FIRST, "merchant", null, 3000, 3000, 0),
            new Feature("exact", 1, FIRST, "merchant", null, 3000, 1, 0),
            new Feature("count", 1, COUNT, null, null, MINUTE, 500, 0));
    SplittableRandom random = new SplittableRandom(kind.getCode());
    for (int round = 0; round < 130; round++) {
      List<TestEvent> log = new ArrayList<>();
      for (int i = 0; i < 12; i++) {
        long logAppendTime = NOW + 200L * i;
        List<TestEvent> rows = log.stream().filter(TestEvent::backfill).toList();
        if (!rows.isEmpty() && random.nextInt(3) == 0) {
          log.add(
              createCopy(
                  rows.get(random.nextInt(rows.size())),
                  100L * random.nextInt(1, 10),
                  logAppendTime,
                  kind));
        } else if (random.nextBoolean()) {
          log.add(
              createRow(
                  (logAppendTime - random.nextInt(1000)) / 1000 * 1000,
                  logAppendTime,
                  "row" + i % 3));
        } else {
          long eventTime = logAppendTime + 100L * random.nextInt(-15, 15);
          log.add(new TestEvent(1, "a", eventTime, false, List.of(1L, "v" + i), logAppendTime));
        }
      }
      List<TestEvent> events = log.stream().filter(event -> !event.isAlias()).toList();
      long evaluatedAt = NOW + random.nextInt(1000, 4000);

      assertAnswer(
          features,
          log,
          evaluatedAt,
          features.stream()
              .map(
                  feature ->
                      feature.function() == COUNT
                          ? (Object) (long) events.size()
                          : evaluateBySorting(feature, events, evaluatedAt))
              .toArray());
    }
  }

  @Test
  void expressionsSeeOnlyTheTimeOfTheFirstCopy() throws IOException {
    TestEvent row = createRow(NOW, NOW + 2000, "row");
    assertAnswer(
        List.of(
            new Feature(
                "first", 1, FIRST, "merchant", "event_time % 1000 < 500", MINUTE, MINUTE, 0),
            new Feature("last", 1, LAST, "merchant", "event_time % 1000 > 500", MINUTE, MINUTE, 0),
            new Feature("count", 1, COUNT, null, "event_time % 1000 < 500", MINUTE, MINUTE, 0),
            new Feature(
                "overflowing",
                1,
                SUM,
                "event_time % 1000 * 4000000000000000000",
                null,
                MINUTE,
                MINUTE,
                0)),
        List.of(row, createCopy(row, 900, NOW + 2000, RecordKind.CORRECTION)),
        NOW + 2000,
        "row",
        null,
        1L,
        0L);
  }

  @Test
  void longRunOfOneBucketCountsNoAlias() throws IOException {
    List<TestEvent> log = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      log.add(createRow(NOW, NOW + 1000, "row"));
    }
    log.add(100, createCopy(log.getFirst(), 900, NOW + 1000, RecordKind.ALIAS));

    assertAnswer(
        List.of(new Feature("count", 1, COUNT, null, null, MINUTE, 1000, 0)),
        log,
        NOW + 1000,
        200L);
  }

  @Test
  void combinedReplayFoldsNoCopy() throws IOException {
    SegmentReplay replay = new SegmentReplay();
    // A replay combines records only if they are in many segments.
    for (int i = 0; i < 200; i++) {
      TestEvent row = createRow(NOW, NOW + 1000, "row" + i);
      replay.sealSegment(
          List.of(
              row.createBatch(3L * i + 1),
              createCopy(row, 900 - i, NOW + 1000, RecordKind.CORRECTION).createBatch(3L * i + 2),
              createRow(NOW, NOW + 1000, "other").createBatch(3L * i + 3)));
    }
    try (TestView view =
        new TestView(
            new Feature("last", 1, LAST, "merchant", null, MINUTE, 1000, 0),
            new Feature("sum", 1, SUM, "amount", null, MINUTE, 1000, 0),
            new Feature("times", 1, COUNT_DISTINCT, "event_time", null, MINUTE, 1000, 0))) {
      assertThat(replay.findCombinedOffset(view.rows, 600, NOW)).isEqualTo(600);
      replay.runBuild(view.rows, 600, NOW);

      assertThat(view.readFeatures("a", NOW + 1000)).containsExactly("other", 400L, 1L);
    }
  }

  private static TestEvent createRow(long eventTime, long logAppendTime, String merchant) {
    return new TestEvent(1, "a", eventTime, true, List.of(1L, merchant), logAppendTime);
  }

  private static TestEvent createCopy(
      TestEvent row, long fractionMillis, long logAppendTime, RecordKind kind) {
    return new TestEvent(
        1, "a", row.eventTime() + fractionMillis, false, row.fields(), logAppendTime, kind);
  }
}
