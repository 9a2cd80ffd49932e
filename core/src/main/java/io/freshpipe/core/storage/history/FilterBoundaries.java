package io.freshpipe.core.storage.history;

import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * Divides a section's event times into ranges, each of which gets a filter. A range costs its
 * record count times its duration, which is proportional to the filter bytes that lookups must
 * cache. So a few late records are separated from the punctual ones, and so are the inputs of
 * parallel imports.
 */
final class FilterBoundaries {
  /** A range with at most this fraction of the records is sparse, and is not divided. */
  static final double MAX_SPARSE_FRACTION = 1.0 / 16;

  private static final int MIN_SAMPLE_COUNT = 128;
  private static final int MAX_BOUNDARY_COUNT = 16;

  /** Halving evenly spread times halves their cost, and spares no lookup a read. */
  private static final double MAX_COST_RATIO = 0.45;

  /** Added to each duration, so that short ranges are not divided. */
  private static final double BASE_DURATION_MILLIS = 60_000;

  private final long[] samples;
  private final TreeSet<Long> boundaries = new TreeSet<>();

  private FilterBoundaries(long[] samples) {
    this.samples = samples;
  }

  /** Returns the ascending start of each range but the first. {@code samples} are whole seconds. */
  static long[] selectBoundaries(LongStream samples) {
    FilterBoundaries selection = new FilterBoundaries(samples.sorted().toArray());
    selection.divideRange(0, selection.samples.length);
    return selection.boundaries.stream().mapToLong(Long::longValue).toArray();
  }

  private void divideRange(int start, int end) {
    if (end - start < MIN_SAMPLE_COUNT
        || isSparse(start, end)
        || boundaries.size() >= MAX_BOUNDARY_COUNT) {
      return;
    }
    int split = start;
    double lowestCost = computeCost(start, end) * MAX_COST_RATIO;
    for (int i = start + 1; i < end; i++) {
      double cost = computeCost(start, i) + computeCost(i, end);
      if (samples[i - 1] < samples[i] && cost < lowestCost) {
        lowestCost = cost;
        split = i;
      }
    }
    if (split == start) {
      return;
    }
    // The records between the two samples must not widen a dense range.
    if (!isSparse(start, split)) {
      boundaries.add(samples[split - 1] + 1000);
    }
    if (!isSparse(split, end)) {
      boundaries.add(samples[split]);
    }
    divideRange(start, split);
    divideRange(split, end);
  }

  private boolean isSparse(int start, int end) {
    return end - start <= samples.length * MAX_SPARSE_FRACTION;
  }

  private double computeCost(int start, int end) {
    return (end - start) * (BASE_DURATION_MILLIS + samples[end - 1] - samples[start]);
  }
}
