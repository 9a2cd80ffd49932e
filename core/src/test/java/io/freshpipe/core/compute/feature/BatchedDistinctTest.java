package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestView.HOUR;
import static io.freshpipe.core.compute.feature.TestView.MINUTE;
import static io.freshpipe.core.compute.feature.TestView.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.catalog.FeatureFunction;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchedDistinctTest {
  private static final Window WINDOW = new Window(HOUR, 10 * MINUTE);
  private static final StreamPlan STREAM =
      TestView.compileView(
              List.of(TestView.createFeature(FeatureFunction.COUNT_DISTINCT, "amount", HOUR)),
              List.of())
          .streams[0];

  /** The newest bucket has few values, so its count stays exact beside a full sketch. */
  @ParameterizedTest
  @CsvSource({"400, 7", "700, 100", "3000, 1000", "600000, 30000", "700000, 30000", "800000, 9000"})
  void equalsAddingOneValueAtATime(int valueCount, int maxPendingValueCount) {
    SplittableRandom random = new SplittableRandom(valueCount);
    DistinctCounter single = createCounter();
    DistinctCounter batched = createCounter();
    SectionScratch singleScratch = new SectionScratch();
    SectionScratch batchScratch = new SectionScratch();
    batchScratch.maxPendingValueCount = maxPendingValueCount;
    Updates update = new Updates(STREAM, 1);
    update.presence[0][0] = 1;
    long firstBucket = WINDOW.computeFirstBucket(NOW);
    long lastBucket = WINDOW.computeBucket(NOW);
    for (int i = 0; i < valueCount + 500; i++) {
      // Values at both ends of the range agree in the bits by which they are first sorted.
      update.values[0][0] = Long.MAX_VALUE + random.nextLong(-valueCount / 2, valueCount / 2);
      long bucket = i < valueCount ? random.nextLong(firstBucket, lastBucket) : lastBucket;
      update.ranks[0] = Updates.computeRank(bucket * WINDOW.resolutionMillis(), false);
      single.addUpdates(update, 0, 1, singleScratch);
      batched.addUpdates(update, 0, 1, batchScratch);
    }
    batched.removeExpired(batchScratch);
    for (long bucket = firstBucket; bucket <= lastBucket; bucket++) {
      assertThat(batched.countFrom(bucket)).isEqualTo(single.countFrom(bucket));
    }
  }

  private static DistinctCounter createCounter() {
    DistinctCounter counter = new DistinctCounter(STREAM.inputs[0], WINDOW);
    counter.reset(NOW);
    return counter;
  }
}
