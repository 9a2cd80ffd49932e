package io.freshpipe.bench.oracle;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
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
    NavigableMap<Long, List<Sample>> window = buckets.tailMap(firstBucket, true);
    for (List<Sample> bucket :
        (feature.function().equals("first") ? window : window.descendingMap()).values()) {
      if (candidates.size() >= feature.length()) {
        break;
      }
      bucket.forEach(sample -> insertCandidate(candidates, sample));
    }
    recent.forEach(sample -> insertCandidate(candidates, sample));
    List<Expectation> elements = new ArrayList<>();
    for (Sample sample : candidates.subList(0, Math.min(candidates.size(), feature.length()))) {
      elements.add(expectValue(sample, candidates));
    }
    if (feature.function().equals("last_n")) {
      return new Expectation.Sequence(elements);
    }
    return elements.isEmpty() ? new Expectation.Exact(null) : elements.getFirst();
  }

  private static Expectation expectValue(Sample sample, List<Sample> candidates) {
    List<Object> tiedValues = new ArrayList<>();
    boolean isOrderKnown = true;
    for (Sample candidate : candidates) {
      if (TIME_ORDER.compare(candidate, sample) == 0) {
        tiedValues.add(candidate.value());
        isOrderKnown &= candidate.source().exactOffset();
      }
    }
    return isOrderKnown ? new Expectation.Exact(sample.value()) : new Expectation.AnyOf(tiedValues);
  }
}
