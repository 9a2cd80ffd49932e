package io.freshpipe.core.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The buckets that all features of one stream and resolution share. A window of many buckets has a
 * second, coarser level, so that a read merges a number in the order of the square root of them.
 */
final class BucketSeries implements RowSection {
  private static final int MAX_SINGLE_LEVEL_BUCKET_COUNT = 2048;

  private final BucketLayout layout;
  private final Window window;
  private final BucketList buckets;
  private final @Nullable BucketList rollups;
  // Bucket b belongs to rollup b >> rollupShift.
  private final int rollupShift;
  private long firstBucket;

  /** Creates a series that keeps the buckets of {@code window}, the longest of its features. */
  BucketSeries(BucketLayout layout, Window window) {
    this.layout = layout;
    this.window = window;
    buckets = new BucketList(layout);
    long bucketCount = window.windowMillis() / window.resolutionMillis();
    rollups = bucketCount > MAX_SINGLE_LEVEL_BUCKET_COUNT ? new BucketList(layout) : null;
    rollupShift = (Long.SIZE - Long.numberOfLeadingZeros(bucketCount)) / 2;
  }

  @Override
  public void clear() {
    buckets.clear();
    if (rollups != null) {
      rollups.clear();
    }
  }

  @Override
  public void setEvictionTime(long evictionTime) {
    firstBucket = window.computeFirstBucket(evictionTime);
  }

  @Override
  public void addUpdate(Update update) {
    long eventTime = update.getEventTime();
    if (eventTime < firstBucket * window.resolutionMillis() || !layout.isAffectedBy(update)) {
      return;
    }
    long bucket = window.computeBucket(eventTime);
    int previousBucketCount = buckets.getBucketCount();
    layout.addUpdate(buckets.openBucket(bucket), buckets.getOpenedBase(), update);
    if (rollups != null) {
      layout.addUpdate(rollups.openBucket(bucket >> rollupShift), rollups.getOpenedBase(), update);
    }
    if (buckets.getBucketCount() > previousBucketCount) {
      removeExpired();
    }
  }

  /** Adds {@code delta} to a count cell of {@code bucket}, unless that bucket has expired. */
  void addToCount(long bucket, int countColumn, int delta) {
    if (bucket >= firstBucket) {
      buckets.openBucket(bucket).cells[buckets.getOpenedBase() + countColumn] += delta;
      if (rollups != null) {
        rollups.openBucket(bucket >> rollupShift).cells[rollups.getOpenedBase() + countColumn] +=
            delta;
      }
    }
  }

  /** Makes the first bucket of {@code total} the merge of all buckets from {@code fromBucket}. */
  void computeTotal(long fromBucket, BucketPage total) {
    total.limit = 0;
    total.insertBucket(0, fromBucket);
    if (rollups == null) {
      buckets.mergeRange(fromBucket, Long.MAX_VALUE, total);
    } else {
      long firstWholeRollup = Math.ceilDiv(fromBucket, 1L << rollupShift);
      buckets.mergeRange(fromBucket, firstWholeRollup << rollupShift, total);
      rollups.mergeRange(firstWholeRollup, Long.MAX_VALUE, total);
    }
  }

  @Override
  public void removeExpired() {
    buckets.removeBefore(firstBucket);
    if (rollups != null) {
      rollups.removeBefore(Math.ceilDiv(firstBucket, 1L << rollupShift));
    }
  }

  @Override
  public void writeTo(ByteWriter output) {
    buckets.writeTo(output);
    if (rollups != null) {
      rollups.writeTo(output);
    }
  }

  @Override
  public void readFrom(ByteReader input) {
    buckets.readFrom(input);
    if (rollups != null) {
      rollups.readFrom(input);
    }
  }

  @Override
  public int getEntryCount() {
    return buckets.getBucketCount();
  }

  @Override
  public long estimateHeapBytes() {
    return buckets.estimateHeapBytes() + (rollups == null ? 0 : rollups.estimateHeapBytes());
  }
}
