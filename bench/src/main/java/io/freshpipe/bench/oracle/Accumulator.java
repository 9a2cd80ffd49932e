package io.freshpipe.bench.oracle;

import java.time.Duration;
import java.util.List;

/** One feature's state for one key. It holds the events that no later answer may omit. */
abstract class Accumulator {
  /** A value and the event that it came from. */
  record Sample(Object value, LoggedEvent source) {
    long getEventTime() {
      return source.event().eventTime();
    }
  }

  /** State is kept this long past its window, since the cluster's clock may be behind. */
  private static final long EVICTION_DELAY_MILLIS = Duration.ofMinutes(10).toMillis();

  final Feature feature;
  private long firstRetainedBucket = Long.MIN_VALUE;

  Accumulator(Feature feature) {
    this.feature = feature;
  }

  static Accumulator create(Feature feature) {
    return switch (feature.function()) {
      case "count_distinct" -> new DistinctAccumulator(feature);
      case "first", "last", "last_n" -> new OrderedAccumulator(feature);
      case "quantile", "top_k" -> new FrequencyAccumulator(feature);
      case "decayed_sum" -> new DecayAccumulator(feature);
      default -> new NumericAccumulator(feature);
    };
  }

  final void addEvent(LoggedEvent logged) {
    Object value = feature.extractValue(logged.event());
    if (value == null) {
      return;
    }
    addSample(new Sample(value, logged));
    long firstBucket =
        feature.computeFirstBucket(logged.event().eventTime() - EVICTION_DELAY_MILLIS);
    if (firstBucket > firstRetainedBucket) {
      firstRetainedBucket = firstBucket;
      evictBefore(firstBucket);
    }
  }

  abstract void addSample(Sample sample);

  /** Frees the state of buckets below {@code firstBucket}. */
  abstract void evictBefore(long firstBucket);

  /**
   * Evaluates the window at {@code evaluatedAt}, together with {@code recent}, whose samples are
   * all in the window. The state does not change.
   */
  abstract Expectation evaluate(long evaluatedAt, List<Sample> recent);
}
