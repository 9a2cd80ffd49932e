package io.freshpipe.bench.oracle;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Computes count_distinct exactly, from the newest bucket of each value. */
final class DistinctAccumulator extends Accumulator {
  private static final int MAX_EXACT_COUNT = 256;
  private static final double MAX_RELATIVE_ERROR = 0.03;

  private final Map<Object, Long> newestBuckets = new HashMap<>();
  private final TreeMap<Long, Long> valueCounts = new TreeMap<>();
  // The values in the buckets from windowStart on.
  private long windowCount;
  private long windowStart = Long.MAX_VALUE;

  DistinctAccumulator(Feature feature) {
    super(feature);
  }

  @Override
  void addSample(Sample sample) {
    long bucket = feature.computeBucket(sample.getEventTime());
    Long previous = newestBuckets.get(sample.value());
    if (previous == null || previous < bucket) {
      newestBuckets.put(sample.value(), bucket);
      valueCounts.merge(bucket, 1L, Long::sum);
      if (bucket >= windowStart && (previous == null || previous < windowStart)) {
        windowCount++;
      }
      if (previous != null) {
        valueCounts.computeIfPresent(previous, (_, count) -> count == 1 ? null : count - 1);
      }
    }
  }

  @Override
  void evictBefore(long firstBucket) {
    // A scan is linear in the value count, so it waits until it can free half of them.
    if (2 * countValues(firstBucket) <= newestBuckets.size()) {
      newestBuckets.values().removeIf(bucket -> bucket < firstBucket);
      valueCounts.headMap(firstBucket).clear();
    }
  }

  @Override
  Expectation evaluate(long evaluatedAt, List<Sample> recent) {
    long firstBucket = feature.computeFirstBucket(evaluatedAt);
    if (firstBucket != windowStart) {
      windowStart = firstBucket;
      windowCount = countValues(firstBucket);
    }
    long count =
        recent.isEmpty()
            ? windowCount
            : windowCount
                + recent.stream()
                    .map(Sample::value)
                    .filter(
                        value -> newestBuckets.getOrDefault(value, Long.MIN_VALUE) < firstBucket)
                    .distinct()
                    .count();
    return count <= MAX_EXACT_COUNT
        ? new Expectation.Exact(count)
        : new Expectation.Approximate((double) count, MAX_RELATIVE_ERROR * count);
  }

  private long countValues(long firstBucket) {
    return valueCounts.tailMap(firstBucket).values().stream().mapToLong(Long::longValue).sum();
  }
}
