package io.freshpipe.bench.oracle;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Computes decayed_sum. */
final class DecayAccumulator extends Accumulator {
  private record TimedSum(long time, double sum) {}

  private final TreeMap<Long, TimedSum> buckets = new TreeMap<>();

  DecayAccumulator(Feature feature) {
    super(feature);
  }

  @Override
  void addSample(Sample sample) {
    buckets.merge(
        feature.computeBucket(sample.getEventTime()),
        convertSample(sample),
        (first, second) -> {
          long time = Math.max(first.time, second.time);
          return new TimedSum(time, decayTo(time, first) + decayTo(time, second));
        });
  }

  @Override
  void evictBefore(long firstBucket) {
    buckets.headMap(firstBucket).clear();
  }

  @Override
  Expectation evaluate(long evaluatedAt, List<Sample> recent) {
    return Expectation.Approximate.withRoundingError(
        Stream.concat(
                buckets.tailMap(feature.computeFirstBucket(evaluatedAt)).values().stream(),
                recent.stream().map(DecayAccumulator::convertSample))
            .mapToDouble(sum -> decayTo(evaluatedAt, sum))
            .sum());
  }

  private double decayTo(long time, TimedSum sum) {
    return sum.sum * Math.pow(0.5, (double) (time - sum.time) / feature.halfLifeMillis());
  }

  private static TimedSum convertSample(Sample sample) {
    return new TimedSum(sample.getEventTime(), ((Number) sample.value()).doubleValue());
  }
}
