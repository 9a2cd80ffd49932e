package io.freshpipe.bench.oracle;

import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Computes count, sum, avg, min, max and stddev. */
final class NumericAccumulator extends Accumulator {
  private final TreeMap<Long, Moments> buckets = new TreeMap<>();
  // The buckets from windowStart on, combined, since a busy key is read many times in each bucket.
  private Moments window = new Moments();
  private long windowStart = Long.MAX_VALUE;
  // The last sample's bucket, which most samples share.
  private long lastBucket = Long.MIN_VALUE;
  private Moments lastMoments = window;

  NumericAccumulator(Feature feature) {
    super(feature);
  }

  @Override
  void addSample(Sample sample) {
    long bucket = feature.computeBucket(sample.source().event().computeWindowTime());
    if (bucket != lastBucket) {
      lastBucket = bucket;
      lastMoments = buckets.computeIfAbsent(bucket, _ -> new Moments());
    }
    lastMoments.addValue(sample.value());
    if (bucket >= windowStart) {
      window.addValue(sample.value());
    }
  }

  @Override
  void evictBefore(long firstBucket) {
    buckets.headMap(firstBucket).clear();
    lastBucket = Long.MIN_VALUE;
  }

  @Override
  Expectation evaluate(long evaluatedAt, List<Sample> recent) {
    long firstBucket = feature.computeFirstBucket(evaluatedAt);
    if (firstBucket != windowStart) {
      windowStart = firstBucket;
      window = new Moments();
      buckets.tailMap(firstBucket).values().forEach(window::addMoments);
    }
    Moments total = new Moments();
    if (window.count > 0) {
      total.addMoments(window);
    }
    recent.forEach(sample -> total.addValue(sample.value()));
    return switch (feature.function()) {
      case "count" -> new Expectation.Exact(total.count);
      case "min" -> new Expectation.Exact(total.min);
      case "max" -> new Expectation.Exact(total.max);
      case "sum" ->
          total.min instanceof Long
              ? new Expectation.Exact(total.integerSum)
              : Expectation.Approximate.withRoundingError(total.mean * total.count);
      case "avg" ->
          total.count == 0
              ? new Expectation.Exact(null)
              : Expectation.Approximate.withRoundingError(total.mean);
      default -> total.count < 2 ? new Expectation.Exact(null) : computeDeviation(total);
    };
  }

  private static Expectation computeDeviation(Moments total) {
    double deviation = Math.sqrt(total.squaredDeviationSum / (total.count - 1));
    return new Expectation.Approximate(deviation, 1e-6 * (deviation + Math.abs(total.mean)));
  }

  private static final class Moments {
    long count;
    long integerSum;
    double mean;
    double squaredDeviationSum;
    @Nullable Object min;
    @Nullable Object max;

    void addValue(Object value) {
      integerSum += value instanceof Long integer ? integer : 0;
      combine(1, value instanceof Number number ? number.doubleValue() : 0, 0);
      extendRange(value);
    }

    void addMoments(Moments other) {
      integerSum += other.integerSum;
      combine(other.count, other.mean, other.squaredDeviationSum);
      extendRange(Objects.requireNonNull(other.min));
      extendRange(Objects.requireNonNull(other.max));
    }

    private void combine(long otherCount, double otherMean, double otherDeviationSum) {
      double difference = otherMean - mean;
      double weight = (double) otherCount / (count + otherCount);
      squaredDeviationSum += otherDeviationSum + difference * difference * count * weight;
      mean += difference * weight;
      count += otherCount;
    }

    private void extendRange(Object value) {
      if (min == null || ExpressionParser.compareValues(value, min) < 0) {
        min = value;
      }
      if (max == null || ExpressionParser.compareValues(value, max) > 0) {
        max = value;
      }
    }
  }
}
