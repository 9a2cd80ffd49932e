package io.freshpipe.core.feature;

import static io.freshpipe.core.feature.EventSelectionTest.assertAnswer;
import static io.freshpipe.core.feature.EventSelectionTest.evaluateBySorting;
import static io.freshpipe.core.feature.TestView.MINUTE;
import static io.freshpipe.core.feature.TestView.NOW;
import static io.freshpipe.protocol.catalog.FeatureFunction.COUNT;
import static io.freshpipe.protocol.catalog.FeatureFunction.COUNT_DISTINCT;
import static io.freshpipe.protocol.catalog.FeatureFunction.FIRST;
import static io.freshpipe.protocol.catalog.FeatureFunction.LAST;
import static io.freshpipe.protocol.catalog.FeatureFunction.LAST_N;
import static io.freshpipe.protocol.catalog.FeatureFunction.SUM;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.view.SegmentReplay;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The effect of corrections on each function, live and in both kinds of replay. */
final class CorrectionFoldTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void correctionReplacesItsRowOnlyInOrderedFunctions(long seed) throws IOException {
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
    SplittableRandom random = new SplittableRandom(seed);
    for (int round = 0; round < 100; round++) {
      List<TestEvent> log = new ArrayList<>();
      List<TestEvent> corrected = new ArrayList<>();
      for (int i = 0; i < 12; i++) {
        long sourceTime = NOW + 200L * i;
        List<TestEvent> rows = corrected.stream().filter(TestEvent::backfill).toList();
        if (!rows.isEmpty() && random.nextInt(3) == 0) {
          TestEvent row = rows.get(random.nextInt(rows.size()));
          corrected.remove(row);
          log.add(createCorrection(row, 100L * random.nextInt(1, 10), sourceTime));
        } else if (random.nextBoolean()) {
          log.add(
              createRow((sourceTime - random.nextInt(1000)) / 1000 * 1000, sourceTime, "row" + i));
        } else {
          long eventTime = sourceTime + 100L * random.nextInt(-15, 15);
          log.add(new TestEvent(1, "a", eventTime, false, List.of(1L, "v" + i), sourceTime));
        }
        corrected.add(log.getLast());
      }
      List<TestEvent> counted = log.stream().filter(event -> !event.isCorrection()).toList();
      long evaluatedAt = NOW + random.nextInt(1000, 4000);

      assertAnswer(
          features,
          log,
          evaluatedAt,
          features.stream()
              .map(
                  feature ->
                      switch (feature.function()) {
                        case COUNT -> (Object) (long) counted.size();

                        default -> evaluateBySorting(feature, corrected, evaluatedAt);
                      })
              .toArray());
    }
  }

  @Test
  void correctionReplacesAValueThatDependsOnTheEventTime() throws IOException {
    TestEvent row = createRow(NOW, NOW + 1000, "x");

    assertAnswer(
        List.of(
            new Feature(
                "recent",
                1,
                LAST_N,
                "event_time % 1000 + length(merchant)",
                null,
                MINUTE,
                1000,
                3)),
        List.of(row, createRow(NOW, NOW + 1000, "xx"), createCorrection(row, 900, NOW + 1000)),
        NOW + 1000,
        List.of(901L, 2L));
  }

  @Test
  void firstIsIncompleteOnlyWhileItsValueIsBeyondTheKeptRows() throws IOException {
    int rowCount = FirstCandidates.MAX_ROWS_PER_BUCKET + 1;
    List<TestEvent> log = new ArrayList<>();
    for (int i = 0; i < rowCount; i++) {
      log.add(createRow(NOW, NOW + 1000, "row" + i));
    }
    for (int i = 0; i < rowCount; i++) {
      log.add(createCorrection(log.get(i), 900 - i, NOW + 1000));
    }
    List<Feature> features =
        List.of(new Feature("first", 1, FIRST, "merchant", null, MINUTE, 1000, 0));

    assertAnswer(features, log.subList(0, log.size() - 2), NOW + 1000, "row255");
    assertAnswer(features, log, NOW + 1000, "row256");
    assertAnswer(
        features,
        log.subList(0, log.size() - 1),
        NOW + 1000,
        "row255",
        new TestView.IncompleteFeatures(List.of(0)));
    log.add(rowCount, new TestEvent(1, "a", NOW + 50, false, List.of(1L, "live"), NOW + 1000));
    assertAnswer(
        features,
        log.subList(0, log.size() - 1),
        NOW + 1000,
        "live",
        new TestView.IncompleteFeatures(List.of(0)));
  }

  @Test
  void replayReplacesARowOfAnEarlierSegmentInFirst() throws IOException {
    TestEvent row = createRow(NOW, NOW + 1000, "corrected");
    SegmentReplay replay = new SegmentReplay();
    replay.sealSegment(
        List.of(row.createBatch(1), createRow(NOW, NOW + 1000, "other").createBatch(2)));
    replay.sealSegment(List.of(createCorrection(row, 900, NOW + 1000).createBatch(3)));
    try (TestView view =
        new TestView(new Feature("first", 1, FIRST, "merchant", null, MINUTE, 1000, 0))) {
      replay.runBuild(view.rows, 3, NOW);

      assertThat(view.readFeatures("a", NOW + 1000)).containsExactly("other");
    }
  }

  @Test
  void firstFollowsShuffledRowsAndCorrectionsOfManyMinutes() throws IOException {
    Feature feature = new Feature("first", 1, FIRST, "merchant", null, 10 * MINUTE, 300, 0);
    SplittableRandom random = new SplittableRandom(1);
    List<TestEvent> log = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      log.add(createRow(NOW - 1000L * random.nextInt(1, 300), NOW, "row" + i));
    }
    List<TestEvent> corrected = new ArrayList<>(log.subList(300, 400));
    for (int i = 0; i < 300; i++) {
      log.add(createCorrection(log.get(i), random.nextInt(1, 1000), NOW));
      corrected.add(log.getLast());
    }

    for (long time = NOW + 5 * MINUTE; time <= NOW + 10 * MINUTE; time += 3100) {
      assertAnswer(List.of(feature), log, time, evaluateBySorting(feature, corrected, time));
    }
  }

  @Test
  void replaceableRowsOfABusyKeyTakeLittleHeap() {
    ViewProgram program =
        TestView.compileView(
            List.of(new Feature("first", 1, FIRST, "amount", null, 600 * MINUTE, 1, 0)), List.of());
    RowSection candidates =
        program.sections.get(program.extensions.getFirst().candidateSectionIndex()).factory().get();
    candidates.reset(NOW);
    StreamProjector projector = new StreamProjector(program.streams[0], 1);
    SectionScratch scratch = program.createRewriteWorkspace().scratch;
    for (int i = 0; i < 10_000; i++) {
      projector.projectEvent(createRow(NOW - 1000L * i, NOW, "row"), true, NOW);
      candidates.addUpdates(projector.updates, 0, 1, scratch);
    }

    assertThat(candidates.estimateHeapBytes()).isBetween(10_000L, 120_000L);
  }

  @Test
  void combinedReplayCountsNoCorrection() throws IOException {
    SegmentReplay replay = new SegmentReplay();
    // A replay combines records only if they are in many segments.
    for (int i = 0; i < 200; i++) {
      TestEvent row = createRow(NOW, NOW + 1000, "row" + i);
      replay.sealSegment(
          List.of(
              row.createBatch(3L * i + 1),
              createCorrection(row, 900 - i, NOW + 1000).createBatch(3L * i + 2),
              createRow(NOW, NOW + 1000, "other").createBatch(3L * i + 3)));
    }
    try (TestView view =
        new TestView(
            new Feature("last", 1, LAST, "merchant", null, MINUTE, 1000, 0),
            new Feature("sum", 1, SUM, "amount", null, MINUTE, 1000, 0),
            new Feature("times", 1, COUNT_DISTINCT, "event_time", null, MINUTE, 1000, 0))) {
      assertThat(replay.findCombinedOffset(view.rows, 600, NOW)).isEqualTo(600);

      replay.runBuild(view.rows, 600, NOW);

      assertThat(view.readFeatures("a", NOW + 1000)).containsExactly("row0", 400L, 1L);
    }
  }

  private static TestEvent createRow(long eventTime, long sourceTime, String merchant) {
    return new TestEvent(1, "a", eventTime, true, List.of(1L, merchant), sourceTime);
  }

  private static TestEvent createCorrection(TestEvent row, long fractionMillis, long sourceTime) {
    return new TestEvent(
        1, "a", row.eventTime() + fractionMillis, false, row.fields(), sourceTime, true);
  }
}
