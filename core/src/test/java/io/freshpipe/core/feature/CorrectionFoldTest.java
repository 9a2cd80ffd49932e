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

import io.freshpipe.core.expression.Value;
import io.freshpipe.core.view.SegmentReplay;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  void correctionRemovesItsOwnRowAmongEqualValues() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 40; round++) {
      List<TestEvent> log = new ArrayList<>();
      for (long i = 0; i < 8; i++) {
        log.add(new TestEvent(1, "a", NOW, true, List.of(i, "v" + random.nextInt(2)), NOW + 1000));
      }
      List<TestEvent> corrected = new ArrayList<>(log);
      for (int i = 0; i < 2; i++) {
        log.add(createCorrection(corrected.remove(random.nextInt(8 - i)), 900, NOW + 1000));
        corrected.add(log.getLast());
      }

      for (Feature feature :
          List.of(
              new Feature("first", 1, FIRST, "merchant", null, MINUTE, 1000, 0),
              new Feature("recent", 1, LAST_N, "merchant", null, MINUTE, 1000, 6))) {
        assertAnswer(
            List.of(feature), log, NOW + 1000, evaluateBySorting(feature, corrected, NOW + 1000));
      }
    }
  }

  @Test
  void rowFromBeforeFinalizationMatchesByValue() throws IOException {
    assertOldestUnmarkedRowIsReplaced("DE");
  }

  @Test
  @ExpectedToFail(
      value = "a row from before finalization has no id hash",
      withExceptions = AssertionError.class)
  void rowFromBeforeFinalizationIsFoundAmongEqualValues() throws IOException {
    assertOldestUnmarkedRowIsReplaced("US");
  }

  @Test
  void encodedLastNKeepsItsIdHashes() {
    ViewProgram program =
        TestView.compileView(
            List.of(new Feature("recent", 1, LAST_N, "amount % 2", null, MINUTE, 1000, 3)),
            List.of());
    RecentValues recent = (RecentValues) program.sections.getFirst().factory().get();
    StreamProjector projector = new StreamProjector(program.streams[0], 1);
    SectionScratch scratch = program.createRewriteWorkspace().scratch;
    List<TestEvent> rows = new ArrayList<>();
    recent.reset(NOW);
    for (long i = 0; i < 3; i++) {
      rows.add(new TestEvent(1, "a", NOW, true, List.of(i), NOW + 1000));
      projector.projectEvent(rows.getLast(), true, NOW);
      recent.addUpdates(projector.updates, 0, 1, scratch);
    }
    ByteWriter encoded = new ByteWriter();
    recent.writeTo(encoded, scratch);
    recent.reset(NOW);
    recent.readFrom(new ByteReader(encoded.toByteArray()));

    projector.projectEvent(createCorrection(rows.getFirst(), 900, NOW + 1000), false, NOW);
    recent.addCorrection(projector.updates, 0, scratch);

    assertThat(recent.countValues(NOW)).isEqualTo(3);
    Value oldest = new Value();
    recent.loadValue(2, oldest);
    assertThat(oldest.getLong()).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      value = "a row stays in a feature whose where rejects its correction",
      withExceptions = AssertionError.class)
  void correctionOutsideTheFilterRemovesItsRow() throws IOException {
    TestEvent row = createRow(NOW, NOW + 2000, "replaced");

    assertAnswer(
        List.of(
            new Feature(
                "first", 1, FIRST, "merchant", "event_time % 1000 < 500", MINUTE, MINUTE, 0)),
        List.of(
            row, createRow(NOW + 1000, NOW + 2000, "next"), createCorrection(row, 900, NOW + 2000)),
        NOW + 2000,
        "next");
  }

  @Test
  void longStringsOfOneSecondTakeLittleHeap() {
    assertThat(
            measureCandidateBytes("merchant", 256, i -> createRow(NOW, NOW, "x".repeat(3000) + i)))
        .isBetween(3000L, 8000L);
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
    assertThat(measureCandidateBytes("amount", 10_000, i -> createRow(NOW - 1000L * i, NOW, "row")))
        .isBetween(10_000L, 120_000L);
  }

  private static long measureCandidateBytes(
      String value, int rowCount, IntFunction<TestEvent> rowFactory) {
    ViewProgram program =
        TestView.compileView(
            List.of(new Feature("first", 1, FIRST, value, null, 600 * MINUTE, 1, 0)), List.of());
    RowSection candidates =
        program.sections.get(program.extensions.getFirst().candidateSectionIndex()).factory().get();
    candidates.reset(NOW);
    StreamProjector projector = new StreamProjector(program.streams[0], 1);
    SectionScratch scratch = program.createRewriteWorkspace().scratch;
    for (int i = 0; i < rowCount; i++) {
      projector.projectEvent(rowFactory.apply(i), true, NOW);
      candidates.addUpdates(projector.updates, 0, 1, scratch);
    }
    return candidates.estimateHeapBytes();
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

  private static void assertOldestUnmarkedRowIsReplaced(String newestValue) throws IOException {
    TestEvent row = createRow(NOW, 0, "US");
    assertAnswer(
        List.of(new Feature("recent", 1, LAST_N, "merchant", null, MINUTE, 1000, 5)),
        List.of(
            row,
            createRow(NOW, 0, "FR"),
            createRow(NOW, 0, newestValue),
            createCorrection(row, 900, NOW + 1000)),
        NOW + 1000,
        List.of("US", newestValue, "FR"));
  }

  private static TestEvent createRow(long eventTime, long sourceTime, String merchant) {
    return new TestEvent(1, "a", eventTime, true, List.of(1L, merchant), sourceTime);
  }

  private static TestEvent createCorrection(TestEvent row, long fractionMillis, long sourceTime) {
    return new TestEvent(
        1, "a", row.eventTime() + fractionMillis, false, row.fields(), sourceTime, true);
  }
}
