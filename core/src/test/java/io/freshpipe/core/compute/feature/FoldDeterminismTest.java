package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestView.HOUR;
import static io.freshpipe.core.compute.feature.TestView.MINUTE;
import static io.freshpipe.core.compute.feature.TestView.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.serving.view.SegmentReplay;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every function's answer has the same bits in live rows, in replayed rows, and in a fold of that
 * feature alone that takes one record at a time and never evicts or encodes.
 */
class FoldDeterminismTest {
  private static final int SEGMENT_COUNT = 80;
  private static final List<String> KEYS = List.of("busy", "quiet");
  private static final String[] NUMBERS = {"score", "score", "amount", "amount * 4612000000000000"};
  private static final String[] VALUES = {"merchant", "merchant", "score", "amount"};
  private static final String[] CONDITIONS = {null, null, "approved", "event_time % 3 = 0"};
  private static final long[] HALF_LIVES = {7, MINUTE, 5 * HOUR};
  // Pairs of window and resolution. The last needs rollups, and shares them with the one before.
  private static final long[][] WINDOWS = {
    {20 * MINUTE, 7 * MINUTE}, {3 * HOUR, 10 * MINUTE}, {10 * MINUTE, 5000}, {3 * HOUR, 5000}
  };

  private SplittableRandom random;
  private int maxExponent;
  private int merchantCount;
  private boolean isMostlyOutOfOrder;

  static IntStream listSeeds() {
    return IntStream.range(0, 39);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void answersDoNotDependOnBatchesMergesOrEvictions(int seed) {
    random = new SplittableRandom(seed);
    List<Feature> features = generateFeatures(seed);
    ViewProgram program = TestView.compileView(features, List.of());
    List<KeyFold> folds = KEYS.stream().map(key -> new KeyFold(key, features)).toList();
    SegmentReplay segments = new SegmentReplay();
    maxExponent = random.nextInt(3) == 0 ? 200 : 30;
    isMostlyOutOfOrder = random.nextBoolean();
    merchantCount = random.nextBoolean() ? 12 : 20_000;
    int maxEventCount = random.nextBoolean() ? 20 : 500;
    long offset = 0;
    try (TestView live = new TestView(program);
        TestView replayed = new TestView(program)) {
      int replayedSegment = random.nextInt(SEGMENT_COUNT - 10, SEGMENT_COUNT);
      for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
        long endTime = NOW + (segment + 1) * MINUTE;
        List<TestEvent> events = new ArrayList<>();
        List<RecordBatch> batches = new ArrayList<>();
        int eventCount = 1 + random.nextInt(maxEventCount);
        for (long logAppendTime :
            random.longs(eventCount, endTime - 3000, endTime).sorted().toArray()) {
          TestEvent event = generateEvent(logAppendTime);
          events.add(event);
          batches.add(event.createBatch(++offset));
          folds.get(KEYS.indexOf(event.key())).addEvent(event);
        }
        segments.sealSegment(batches);
        applyInRandomBatches(live, events);
        compareAnswers(live, folds, endTime);
        if (segment == replayedSegment) {
          segments.runBuild(replayed.rows, offset, endTime - random.nextLong(HOUR));
        } else if (segment > replayedSegment) {
          applyInRandomBatches(replayed, events);
        }
        if (segment >= replayedSegment) {
          compareAnswers(replayed, folds, endTime);
        }
      }
    }
  }

  private void applyInRandomBatches(TestView view, List<TestEvent> events) {
    for (int start = 0; start < events.size(); ) {
      int end = Math.min(events.size(), start + 1 + random.nextInt(random.nextBoolean() ? 3 : 200));
      long evictionTime = events.get(start).logAppendTime() - random.nextLong(2 * MINUTE);
      view.projector.setEvictionTime(evictionTime);
      view.applyEvents(evictionTime, events.subList(start, end));
      switch (random.nextInt(24)) {
        case 0, 1, 2 -> view.rows.advanceMerge();
        case 3 -> view.rows.compactRows(evictionTime);
        case 4 -> view.rows.restartFromDisk();
        case 5, 6 ->
            view.readFeatures(
                KEYS.getFirst(), events.get(start).logAppendTime() + random.nextLong(HOUR));
        default -> {}
      }
      start = end;
    }
  }

  private void compareAnswers(TestView view, List<KeyFold> folds, long minTime) {
    for (KeyFold fold : folds) {
      for (long time : new long[] {minTime + random.nextLong(3 * HOUR), minTime}) {
        assertThat(view.readFeatures(fold.key, time))
            .as("key %s at %d, of %s", fold.key, time, view.program.getDefinition().features())
            .isEqualTo(fold.readFeatures(time));
      }
    }
  }

  /** A replay combines partial aggregates only without some functions, so most views have few. */
  private List<Feature> generateFeatures(int seed) {
    FeatureFunction[] functions = FeatureFunction.values();
    List<Feature> features = new ArrayList<>();
    for (int i = random.nextInt(4) == 0 ? 12 : 3; i > 0; i--) {
      FeatureFunction function =
          i <= 3 ? functions[seed % functions.length] : drawElement(functions);
      String value =
          switch (function) {
            case COUNT -> null;
            case SUM, AVG, STDDEV, QUANTILE, DECAYED_SUM -> drawElement(NUMBERS);
            default -> drawElement(VALUES);
          };
      boolean isLast = function == FeatureFunction.LAST;
      long[] window = isLast && random.nextBoolean() ? new long[2] : drawElement(WINDOWS);
      features.add(
          new Feature(
              "f" + i,
              1,
              function,
              value,
              drawElement(CONDITIONS),
              window[0],
              window[1],
              function == FeatureFunction.TOP_K ? 200 : 3,
              isLast && random.nextBoolean(),
              0,
              random.nextDouble(),
              HALF_LIVES[random.nextInt(HALF_LIVES.length)]));
    }
    return features;
  }

  /** Events may be late or ahead of their log append time, and many have equal times. */
  private TestEvent generateEvent(long logAppendTime) {
    long eventTime =
        switch (random.nextInt(isMostlyOutOfOrder ? 3 : 16)) {
          case 0 -> logAppendTime - random.nextLong(4 * HOUR);
          case 1 -> logAppendTime + random.nextLong(random.nextInt(8) == 0 ? 30 * MINUTE : 3000);
          default -> logAppendTime - random.nextLong(500);
        };
    List<Object> fields =
        Arrays.asList(
            random.nextLong(2001),
            "m" + random.nextInt(1 + random.nextInt(merchantCount)),
            Math.scalb(random.nextGaussian(), random.nextInt(-maxExponent, maxExponent)),
            random.nextBoolean());
    fields.replaceAll(field -> random.nextInt(10) == 0 ? null : field);
    return new TestEvent(
        1,
        KEYS.get(random.nextInt(20) == 0 ? 1 : 0),
        eventTime / 20 * 20,
        random.nextInt(isMostlyOutOfOrder ? 2 : 8) == 0 && eventTime < logAppendTime + 3000,
        fields,
        logAppendTime);
  }

  private <T> T drawElement(T[] elements) {
    return elements[random.nextInt(elements.length)];
  }

  /** One key's features, each in a row of its own. */
  private static final class KeyFold {
    private final String key;
    private final List<FeatureFold> features;

    KeyFold(String key, List<Feature> features) {
      this.key = key;
      this.features = features.stream().map(FeatureFold::new).toList();
    }

    void addEvent(TestEvent event) {
      features.forEach(feature -> feature.addEvent(event));
    }

    List<Object> readFeatures(long time) {
      List<Object> values = new ArrayList<>();
      List<Integer> incompleteIndexes = new ArrayList<>();
      for (FeatureFold feature : features) {
        List<Object> answer = feature.readAnswer(time);
        if (answer.size() > 1) {
          incompleteIndexes.add(values.size());
        }
        values.add(answer.getFirst());
      }
      if (!incompleteIndexes.isEmpty()) {
        values.add(new TestView.IncompleteFeatures(incompleteIndexes));
      }
      return values;
    }
  }

  private static final class FeatureFold {
    private final UpdateBatch batch = new UpdateBatch();
    private final Projector projector;
    private final RowWorkspace workspace;
    private final RowState row;

    FeatureFold(Feature feature) {
      ViewProgram program = TestView.compileView(List.of(feature), List.of());
      projector = program.createProjector();
      workspace = program.acquireWorkspace();
      row = workspace.decodeRow(Updates.NO_BYTES, 0, 0, 0, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    void addEvent(TestEvent event) {
      batch.clear();
      RecordCursor record = new RecordCursor();
      event.createBatch(1).resetCursor(record);
      record.next();
      projector.projectEvent(1, Updates.NO_BYTES, 0, 0, record, 0, event.backfill(), batch);
      workspace.addUpdates(row, batch.getArray(), 0, batch.getByteCount());
    }

    List<Object> readAnswer(long time) {
      ByteWriter answer = new ByteWriter();
      workspace.writeAnswer(row, time, _ -> true, answer);
      return TestView.decodeValues(answer);
    }
  }
}
