package io.freshpipe.core.compute.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The buckets that all features of one stream and resolution share. A window of many buckets has a
 * second, coarser level, so that a read merges a number in the order of the square root of them.
 */
final class BucketSeries extends RowSection {
  private static final int MAX_SINGLE_LEVEL_BUCKET_COUNT = 2048;
  private static final int MIN_RUN_LENGTH = 4;

  /**
   * Starts an encoding with {@link BinnedSum}s. Earlier releases stored rounded sums, after a
   * varint of minimal length, which this is not.
   */
  private static final byte[] BINNED_SUMS_TAG = {(byte) 0x80, 0};

  private final BucketLayout layout;
  private final Window window;
  private final BucketList buckets;
  private final @Nullable BucketList rollups;
  // Bucket b belongs to rollup b >> rollupShift.
  private final int rollupShift;
  private long evictionTime = Long.MIN_VALUE;
  private long firstBucket;

  /** Creates a series that keeps the buckets of {@code window}, the longest of its features. */
  BucketSeries(BucketLayout layout, Window window) {
    this.layout = layout;
    this.window = window;
    buckets = new BucketList(layout);
    long bucketCount = window.windowMillis() / window.resolutionMillis();
    rollups = bucketCount > MAX_SINGLE_LEVEL_BUCKET_COUNT ? new BucketList(layout) : null;
    firstBucket = window.computeFirstBucket(evictionTime);
    rollupShift = (Long.SIZE - Long.numberOfLeadingZeros(bucketCount)) / 2;
  }

  @Override
  void reset(long newEvictionTime) {
    buckets.clear();
    if (rollups != null) {
      rollups.clear();
    }
    setEvictionTime(newEvictionTime);
  }

  @Override
  void setEvictionTime(long newEvictionTime) {
    if (newEvictionTime != evictionTime) {
      evictionTime = newEvictionTime;
      long previousFirstBucket = firstBucket;
      firstBucket = window.computeFirstBucket(newEvictionTime);
      if (firstBucket != previousFirstBucket) {
        removeExpiredBuckets();
      }
    }
  }

  @Override
  long prefetchEntries() {
    return buckets.prefetchLastPage();
  }

  @Override
  void addUpdates(Updates updates, int start, int end, SectionScratch scratch) {
    addToLevel(buckets, 0, updates, start, end, scratch.targets);
    if (rollups != null) {
      addToLevel(rollups, rollupShift, updates, start, end, scratch.targets);
    }
  }

  /** Finds the buckets of many updates, and adds those whenever a further one could move them. */
  @SuppressWarnings("ReferenceEquality")
  private void addToLevel(
      BucketList level, int shift, Updates updates, int start, int end, BucketTargets targets) {
    long resolution = window.resolutionMillis();
    long minEventTime = firstBucket * resolution;
    BucketPage page = level.getLastPage();
    long bucketStartTime = Long.MAX_VALUE;
    int base = 0;
    for (int i = start; i < end; i++) {
      long eventTime = Updates.extractEventTime(updates.ranks[i]);
      if (eventTime < bucketStartTime || eventTime - bucketStartTime >= resolution) {
        if (eventTime < minEventTime || !layout.isAffectedBy(updates, i)) {
          continue;
        }
        long bucket = window.computeBucket(eventTime);
        if (targets.size > 0
            && !(page == level.getLastPage() && level.isAppendable(bucket >> shift))) {
          layout.addUpdates(page, updates, targets);
        }
        page = level.openBucket(bucket >> shift);
        base = level.getOpenedSnapshot();
        bucketStartTime = bucket * resolution;
        int runEnd =
            layout.canAddRuns()
                ? updates.findBucketEnd(i + 1, end, bucketStartTime, resolution)
                : i;
        if (runEnd - i >= MIN_RUN_LENGTH || (runEnd == end && targets.size == 0)) {
          layout.addRun(page, base, updates, i, runEnd);
          i = runEnd - 1;
          continue;
        }
      }
      targets.updateIndexes[targets.size] = i;
      targets.bases[targets.size] = base;
      if (++targets.size == BucketTargets.CAPACITY) {
        layout.addUpdates(page, updates, targets);
      }
    }
    if (targets.size > 0) {
      layout.addUpdates(page, updates, targets);
    }
  }

  @Override
  @Nullable SectionCombiner createCombiner(long newEvictionTime) {
    return layout.canCombine()
        ? new SeriesCombiner(layout, window, window.computeFirstBucket(newEvictionTime))
        : null;
  }

  /** Adds a bucket of {@code source}, and overwrites {@code total}. */
  void addBucket(BucketPage source, int sourceBase, BucketPage total) {
    long bucket = source.cells[sourceBase];
    addToBucket(buckets, bucket, source, sourceBase, total);
    if (rollups != null) {
      addToBucket(rollups, bucket >> rollupShift, source, sourceBase, total);
    }
  }

  private void addToBucket(
      BucketList level, long bucket, BucketPage source, int sourceBase, BucketPage total) {
    BucketPage page = level.openBucket(bucket);
    int base = level.getOpenedSnapshot();
    total.copyBucket(page, base, 0);
    layout.mergeBuckets(total, source, sourceBase, sourceBase + layout.getStride());
    page.copyBucket(total, 0, base);
  }

  /** Adds {@code delta} to a count cell of {@code bucket}, unless that bucket has expired. */
  void addToCount(long bucket, int countColumn, int delta) {
    if (bucket >= firstBucket) {
      buckets.openBucket(bucket).cells[buckets.getOpenedSnapshot() + countColumn] += delta;
      if (rollups != null) {
        rollups.openBucket(bucket >> rollupShift)
                .cells[rollups.getOpenedSnapshot() + countColumn] +=
            delta;
      }
    }
  }

  /** Copies {@code bucket} to {@code emptyPage}. Its counts are 0 if the series lacks it. */
  void loadBucket(long bucket, BucketPage emptyPage) {
    emptyPage.insertBucket(0, bucket);
    buckets.mergeRange(bucket, bucket + 1, emptyPage);
  }

  /** Makes the first bucket of {@code total} the merge of all buckets from {@code fromBucket}. */
  void computeTotal(long fromBucket, BucketPage total) {
    total.resetToEmptyBucket(fromBucket);
    if (rollups == null) {
      buckets.mergeRange(fromBucket, Long.MAX_VALUE, total);
    } else {
      long firstWholeRollup = Math.ceilDiv(fromBucket, 1L << rollupShift);
      buckets.mergeRange(fromBucket, firstWholeRollup << rollupShift, total);
      rollups.mergeRange(firstWholeRollup, Long.MAX_VALUE, total);
    }
  }

  @Override
  long removeExpired(SectionScratch scratch) {
    removeExpiredBuckets();
    return 2L * buckets.getBucketCount();
  }

  private void removeExpiredBuckets() {
    buckets.removeBefore(firstBucket);
    if (rollups != null) {
      rollups.removeBefore(Math.ceilDiv(firstBucket, 1L << rollupShift));
    }
  }

  @Override
  void writeTo(ByteWriter output, SectionScratch scratch) {
    if (buckets.getBucketCount() > 0) {
      if (layout.hasBinnedSums()) {
        output.writeRaw(BINNED_SUMS_TAG, 0, BINNED_SUMS_TAG.length);
      }
      buckets.writeTo(output, scratch);
      if (rollups != null) {
        rollups.writeTo(output, scratch);
      }
    }
  }

  @Override
  void readFrom(ByteReader input) {
    boolean isRounded = layout.hasBinnedSums() && !trySkipTag(input);
    DecayedSum decayedSum = layout.getDecayedSum();
    if (isRounded && decayedSum != null) {
      decayedSum.readRoundedSection(this, layout, window.resolutionMillis(), input);
      return;
    }
    buckets.readFrom(input, isRounded);
    if (rollups != null) {
      rollups.readFrom(input, isRounded);
    }
  }

  private static boolean trySkipTag(ByteReader input) {
    int start = input.getPosition();
    int length = BINNED_SUMS_TAG.length;
    boolean hasTag =
        Arrays.equals(input.getArray(), start, start + length, BINNED_SUMS_TAG, 0, length);
    input.skipBytes(hasTag ? length : 0);
    return hasTag;
  }

  @Override
  long estimateHeapBytes() {
    return buckets.estimateHeapBytes() + (rollups == null ? 0 : rollups.estimateHeapBytes());
  }
}
