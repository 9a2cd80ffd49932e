package io.freshpipe.bench.oracle;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Computes quantile and top_k from exact counts. */
final class FrequencyAccumulator extends Accumulator {
  private static final int MAX_EXACT_VALUE_COUNT = 256;
  private static final double MAX_COUNT_ERROR_SHARE = 0.004;
  private static final double MAX_QUANTILE_ERROR = 0.01;

  private final TreeMap<Long, Map<Object, Long>> countsByBucket = new TreeMap<>();
  // The sum of all buckets.
  private final TreeMap<Object, Long> totalCounts = new TreeMap<>(ExpressionParser::compareValues);

  FrequencyAccumulator(Feature feature) {
    super(feature);
  }

  @Override
  void addSample(Sample sample) {
    countsByBucket
        .computeIfAbsent(feature.computeBucket(sample.getEventTime()), _ -> new HashMap<>())
        .merge(sample.value(), 1L, Long::sum);
    totalCounts.merge(sample.value(), 1L, Long::sum);
  }

  @Override
  void evictBefore(long firstBucket) {
    subtractBuckets(totalCounts, firstBucket);
    countsByBucket.headMap(firstBucket).clear();
  }

  @Override
  Expectation evaluate(long evaluatedAt, List<Sample> recent) {
    long firstBucket = feature.computeFirstBucket(evaluatedAt);
    TreeMap<Object, Long> counts = totalCounts;
    if (!recent.isEmpty() || !countsByBucket.headMap(firstBucket).isEmpty()) {
      counts = new TreeMap<>(totalCounts);
      subtractBuckets(counts, firstBucket);
      for (Sample sample : recent) {
        counts.merge(sample.value(), 1L, Long::sum);
      }
    }
    long eventCount = counts.values().stream().mapToLong(Long::longValue).sum();
    return feature.function().equals("quantile")
        ? expectQuantile(counts, eventCount)
        : expectMostFrequent(counts, eventCount);
  }

  private void subtractBuckets(Map<Object, Long> counts, long firstBucket) {
    for (Map<Object, Long> bucket : countsByBucket.headMap(firstBucket).values()) {
      bucket.forEach(
          (value, count) ->
              counts.computeIfPresent(
                  value, (_, total) -> total.equals(count) ? null : total - count));
    }
  }

  private Expectation expectQuantile(Map<Object, Long> counts, long eventCount) {
    long rank =
        BigDecimal.valueOf(feature.quantile())
            .multiply(BigDecimal.valueOf(eventCount))
            .setScale(0, RoundingMode.CEILING)
            .longValue();
    long cumulativeCount = 0;
    for (Map.Entry<Object, Long> entry : counts.entrySet()) {
      cumulativeCount += entry.getValue();
      if (cumulativeCount >= rank) {
        double value = ((Number) entry.getKey()).doubleValue();
        return new Expectation.Approximate(value, MAX_QUANTILE_ERROR * Math.abs(value));
      }
    }
    return new Expectation.Exact(null);
  }

  private Expectation expectMostFrequent(Map<Object, Long> counts, long eventCount) {
    // The sort is stable, so ties stay in the order of their values.
    List<Map.Entry<Object, Long>> entries =
        counts.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .toList();
    return new Expectation.Sequence(
        entries.stream()
            .limit(feature.length())
            .<Expectation>map(
                entry ->
                    entries.size() <= MAX_EXACT_VALUE_COUNT
                        ? new Expectation.Exact(entry.getKey())
                        : new Expectation.AnyOf(
                            entries.stream()
                                .filter(
                                    other ->
                                        Math.abs(other.getValue() - entry.getValue())
                                            <= MAX_COUNT_ERROR_SHARE * eventCount)
                                .map(Map.Entry::getKey)
                                .toList()))
            .toList());
  }
}
