package io.freshpipe.bench.oracle;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;

/** Computes first, last and last_n, from the best candidates of each bucket. */
final class OrderedAccumulator extends Accumulator {
  private static final Comparator<Sample> TIME_ORDER =
      Comparator.comparingLong(Sample::getEventTime)
          .thenComparing(sample -> !sample.source().event().backfill());
  private static final Comparator<Sample> OLDEST_FIRST =
      TIME_ORDER.thenComparingLong(sample -> sample.source().offset());

  private final Comparator<Sample> bestFirst;
  private final TreeMap<Long, List<Sample>> buckets = new TreeMap<>();

  OrderedAccumulator(Feature feature) {
    super(feature);
    bestFirst = feature.function().equals("first") ? OLDEST_FIRST : OLDEST_FIRST.reversed();
  }

  @Override
  void addSample(Sample sample) {
    long bucket = feature.computeBucket(sample.getEventTime());
    insertCandidate(buckets.computeIfAbsent(bucket, _ -> new ArrayList<>(2)), sample);
  }

  /** Keeps the best {@code length} samples, and those whose time equals the last one's. */
  private void insertCandidate(List<Sample> candidates, Sample sample) {
    int position = Collections.binarySearch(candidates, sample, bestFirst);
    candidates.add(position < 0 ? -position - 1 : position, sample);
    while (candidates.size() > feature.length()
        && TIME_ORDER.compare(candidates.getLast(), candidates.get(feature.length() - 1)) != 0) {
      candidates.removeLast();
    }
  }

  @Override
  void evictBefore(long firstBucket) {
    buckets.headMap(firstBucket).clear();
  }

  @Override
  Expectation evaluate(long evaluatedAt, List<Sample> recent) {
    long firstBucket = feature.computeFirstBucket(evaluatedAt);
    List<Sample> candidates = new ArrayList<>();
    for (List<Sample> bucket : buckets.tailMap(firstBucket).values()) {
      bucket.forEach(sample -> insertCandidate(candidates, sample));
    }
    recent.forEach(sample -> insertCandidate(candidates, sample));
    List<Expectation> elements =
        candidates.stream().limit(feature.length()).map(s -> expectValue(s, candidates)).toList();
    if (feature.function().equals("last_n")) {
      return new Expectation.Sequence(elements);
    }
    return elements.isEmpty() ? new Expectation.Exact(null) : elements.getFirst();
  }

  private static Expectation expectValue(Sample sample, List<Sample> candidates) {
    List<Sample> ties =
        candidates.stream().filter(c -> TIME_ORDER.compare(c, sample) == 0).toList();
    return ties.stream().allMatch(tie -> tie.source().exactOffset())
        ? new Expectation.Exact(sample.value())
        : new Expectation.AnyOf(ties.stream().map(Sample::value).toList());
  }
}
