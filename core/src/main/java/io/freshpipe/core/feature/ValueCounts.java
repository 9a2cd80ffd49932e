package io.freshpipe.core.feature;

import org.jspecify.annotations.Nullable;

/** Counts values in each bucket. A row that stays decoded also keeps the window's total current. */
abstract class ValueCounts extends BucketedSection<CountTable> {
  private @Nullable CountTable total;
  private long totalFirstBucket;

  ValueCounts(Input input, Window window) {
    super(input, window);
  }

  /** Returns the counts of the window at {@code time}, of which some may be 0. */
  final CountTable computeTotal(long time) {
    if (total == null) {
      total = new CountTable();
      totalFirstBucket = Long.MAX_VALUE;
    }
    long firstBucket = window.computeFirstBucket(time);
    int sign = firstBucket < totalFirstBucket ? 1 : -1;
    for (CountTable counts :
        statesByBucket
            .subMap(
                Math.min(firstBucket, totalFirstBucket), Math.max(firstBucket, totalFirstBucket))
            .values()) {
      total.addTable(counts, sign);
    }
    totalFirstBucket = firstBucket;
    return total;
  }

  /** See {@link CountTable#addCount}. */
  final void countValue(
      long bucket, CountTable counts, long key, byte[] array, int start, int length) {
    counts.addCount(key, array, start, length, 1);
    if (total != null && bucket >= totalFirstBucket) {
      total.addCount(key, array, start, length, 1);
    }
  }

  final void addToTotal(long bucket, CountTable counts, int sign) {
    if (total != null && bucket >= totalFirstBucket) {
      total.addTable(counts, sign);
      // Otherwise a row that is no longer read would collect values without limit.
      total = total.zeroCount > total.size / 2 ? null : total;
    }
  }

  @Override
  final void handleRemoval(long bucket, CountTable counts) {
    addToTotal(bucket, counts, -1);
  }

  @Override
  final void reset(long evictionTime) {
    total = null;
    super.reset(evictionTime);
  }

  @Override
  final CountTable createState() {
    return new CountTable();
  }

  @Override
  final long estimateStateBytes(CountTable counts) {
    return counts.estimateHeapBytes();
  }

  @Override
  final long estimateHeapBytes() {
    return super.estimateHeapBytes() + (total == null ? 0 : total.estimateHeapBytes());
  }
}
