package io.freshpipe.core.compute.feature;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.ExpiredRecords;
import io.freshpipe.protocol.catalog.FieldType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A Flajolet-Martin bitmap sketch over a sliding window. A value hashes to a coupon: one of 2^15
 * registers, and level {@code l} with probability 2^-(l+1). Each coupon keeps the newest bucket in
 * which it occurred, and each bucket the number of such coupons, so a read sums bucket counts.
 *
 * <p>The estimate is the count whose expected number of coupons is the observed one. Its relative
 * standard error is at most 0.39%, so 3% is more than 7 standard errors.
 */
final class DistinctSketch implements BucketMap.RaiseListener {
  static final int REGISTER_COUNT = 1 << 15;
  private static final int LEVEL_COUNT = 32;

  /** Bounds the time of {@link #removeExpired}, at about 5 ns an entry. */
  private static final int MAX_SWEPT_ENTRY_COUNT = 2 * REGISTER_COUNT;

  /** All but 1 in 4,096 values have a coupon below this. */
  private static final int FILTERED_COUPON_COUNT = 12 * REGISTER_COUNT;

  /** Merging a level costs about as much for this many entries as adding one value by itself. */
  private static final int MAX_ENTRIES_PER_MERGED_VALUE = 32;

  /** All but 1 in 16 values have a coupon in these levels. */
  private static final int PREFETCHED_LEVEL_COUNT = 4;

  private static final int MAX_NEWTON_ITERATIONS = 64;

  /** The estimate for each number of coupons, or 0 until a thread has stored it. */
  private static final int[] ESTIMATES = new int[REGISTER_COUNT];

  private static final Hasher64 HASHER = Hashing.komihash5_0();
  static final BucketLayout COUNT_LAYOUT = new BucketLayout(/* hasExactSums= */ false);
  static final int COUNT_COLUMN =
      COUNT_LAYOUT.addGroup(
              new Input(
                  0,
                  Input.NONE,
                  Input.NONE,
                  FieldType.LONG,
                  0,
                  Long.MIN_VALUE,
                  Long.MIN_VALUE,
                  ExpiredRecords.NONE,
                  false))
          .countColumn;

  private final Window window;
  private final List<BucketMap> levels = new ArrayList<>();
  // Where there is one, it has the level's entries.
  private final @Nullable DenseRegisters[] denseLevels = new DenseRegisters[PREFETCHED_LEVEL_COUNT];
  private final BucketSeries couponCounts;
  private final BucketPage total = COUNT_LAYOUT.createPage();
  private long firstBucket;
  // For each coupon, the highest bucket that removeRedundant has seen, minus filterBaseBucket.
  private byte @Nullable [] filter;
  private long filterBaseBucket;

  DistinctSketch(Window window) {
    this.window = window;
    couponCounts = new BucketSeries(COUNT_LAYOUT, window);
  }

  /** Empties the sketch. */
  void reset(long evictionTime) {
    levels.forEach(BucketMap::clear);
    Arrays.fill(denseLevels, null);
    filter = null;
    couponCounts.reset(evictionTime);
    setEvictionTime(evictionTime);
  }

  void releaseSpareMemory() {
    while (!levels.isEmpty() && levels.getLast().getSize() == 0) {
      levels.removeLast();
    }
    levels.forEach(BucketMap::releaseSpareMemory);
  }

  void setEvictionTime(long evictionTime) {
    firstBucket = window.computeFirstBucket(evictionTime);
    couponCounts.setEvictionTime(evictionTime);
  }

  /** See {@link RowSection#prefetchEntries}. */
  long prefetchEntries() {
    long checksum = couponCounts.prefetchEntries() + total.cells[0];
    for (int level = 0; level < Math.min(levels.size(), PREFETCHED_LEVEL_COUNT); level++) {
      checksum += denseLevels[level] == null ? levels.get(level).prefetchEntries() : 0;
    }
    return checksum;
  }

  void addOccurrence(long fingerprint, long bucket, SectionScratch scratch) {
    int coupon = computeCoupon(fingerprint);
    int level = coupon / REGISTER_COUNT;
    DenseRegisters dense = level < denseLevels.length ? denseLevels[level] : null;
    if (dense != null && dense.canStore(bucket)) {
      long previousBucket = dense.raiseBucket(coupon % REGISTER_COUNT, bucket);
      if (bucket > previousBucket) {
        onBucketRaised(previousBucket, bucket);
      }
      return;
    }
    if (dense != null) {
      packDenseLevels(scratch);
    }
    BucketMap registers = getLevel(level);
    raiseRegister(registers, coupon % REGISTER_COUNT, bucket);
    if (registers.isRepackDue() && level < denseLevels.length) {
      denseLevels[level] = DenseRegisters.tryTakeEntries(registers, firstBucket, scratch.entries);
    }
    repackIfDue(registers, scratch);
  }

  private void packDenseLevels(SectionScratch scratch) {
    for (int level = 0; level < denseLevels.length; level++) {
      DenseRegisters dense = denseLevels[level];
      if (dense != null) {
        dense.packInto(getLevel(level), firstBucket, scratch.entries);
        denseLevels[level] = null;
      }
    }
  }

  private void raiseRegister(BucketMap level, long register, long bucket) {
    long previousBucket = level.raiseBucket(register, bucket);
    if (bucket > previousBucket) {
      onBucketRaised(previousBucket, bucket);
    }
  }

  private void repackIfDue(BucketMap level, SectionScratch scratch) {
    if (level.isRepackDue()) {
      level.repack(firstBucket, REGISTER_COUNT, scratch.entries);
    }
  }

  /** Enables {@link #removeRedundant} until the next reset, if most values repeat a coupon. */
  void startFilter() {
    if (filter == null && getLevel(0).getSize() > REGISTER_COUNT * 15 / 16) {
      filter = new byte[FILTERED_COUPON_COUNT];
      filterBaseBucket = firstBucket - 1;
    }
  }

  /**
   * Removes the values up to {@code maxBucket} whose coupon an earlier value had in the same or a
   * later bucket. The caller must add the others.
   */
  void removeRedundant(BucketEntries values, long maxBucket, SectionScratch scratch) {
    byte[] highestBuckets = filter;
    if (highestBuckets == null) {
      return;
    }
    // A separate loop lets the next one overlap its cache misses.
    long[] coupons = computeCoupons(values, scratch).keys;
    int keptCount = 0;
    for (int i = 0; i < values.size; i++) {
      int coupon = (int) coupons[i];
      long relativeBucket = values.buckets[i] - filterBaseBucket;
      if (coupon < highestBuckets.length && relativeBucket <= Byte.MAX_VALUE) {
        if (highestBuckets[coupon] < relativeBucket) {
          highestBuckets[coupon] = (byte) relativeBucket;
        } else if (values.buckets[i] <= maxBucket) {
          continue;
        }
      }
      values.keys[keptCount] = values.keys[i];
      values.buckets[keptCount++] = values.buckets[i];
    }
    values.size = keptCount;
  }

  /** Adds many fingerprints, with one pass over each level of which they change enough. */
  void addOccurrences(BucketEntries occurrences, SectionScratch scratch) {
    packDenseLevels(scratch);
    BucketEntries coupons = computeCoupons(occurrences, scratch);
    scratch.sorter.sortByKey(coupons);
    for (int end = 0; end < coupons.size; ) {
      int start = end;
      int level = (int) (coupons.keys[start] / REGISTER_COUNT);
      for (; end < coupons.size && coupons.keys[end] / REGISTER_COUNT == level; end++) {
        coupons.keys[end] %= REGISTER_COUNT;
      }
      BucketMap registers = getLevel(level);
      if ((end - start) * MAX_ENTRIES_PER_MERGED_VALUE >= registers.getSize()) {
        registers.mergeEntries(coupons, start, end, firstBucket, REGISTER_COUNT, this, scratch);
        continue;
      }
      for (int i = start; i < end; i++) {
        raiseRegister(registers, coupons.keys[i], coupons.buckets[i]);
        repackIfDue(registers, scratch);
      }
    }
  }

  @Override
  public void onBucketRaised(long previousBucket, long bucket) {
    couponCounts.addToCount(previousBucket, COUNT_COLUMN, -1);
    couponCounts.addToCount(bucket, COUNT_COLUMN, 1);
  }

  long countCoupons(long fromBucket) {
    couponCounts.computeTotal(fromBucket, total);
    return total.cells[COUNT_COLUMN];
  }

  static long estimateCount(long couponCount) {
    if (couponCount >= ESTIMATES.length) {
      return solveCount(couponCount);
    }
    int estimate = ESTIMATES[(int) couponCount];
    if (estimate == 0) {
      estimate = (int) solveCount(couponCount);
      ESTIMATES[(int) couponCount] = estimate;
    }
    return estimate;
  }

  private static long solveCount(long couponCount) {
    double observed = (double) couponCount / REGISTER_COUNT;
    // The expectation is concave in the values per register, so Newton's method rises to the root.
    double load = observed;
    for (int iteration = 0; iteration < MAX_NEWTON_ITERATIONS; iteration++) {
      double probability = Math.scalb(1.0, -LEVEL_COUNT);
      double fill = -StrictMath.expm1(-load * probability);
      double expected = 0;
      double slope = 0;
      for (int level = LEVEL_COUNT - 1; level >= 0; level--) {
        expected += fill;
        slope += probability * (1 - fill);
        fill *= 2 - fill;
        probability *= 2;
      }
      double step = (observed - expected) / slope;
      load += step;
      if (step <= load * 1e-6) {
        break;
      }
    }
    return Math.round(load * REGISTER_COUNT);
  }

  /** Repacks the sparsest levels, which is all of them in most sketches, and returns the size. */
  long removeExpired(SectionScratch scratch) {
    packDenseLevels(scratch);
    long byteCount = 0;
    int entryCount = 0;
    for (BucketMap level : levels.reversed()) {
      entryCount += level.getSize();
      if (entryCount <= MAX_SWEPT_ENTRY_COUNT) {
        level.repack(firstBucket, REGISTER_COUNT, scratch.entries);
      }
      byteCount += level.getPackedBytes();
    }
    return byteCount;
  }

  void writeTo(ByteWriter output, SectionScratch scratch) {
    packDenseLevels(scratch);
    int levelCount = 0;
    for (int level = 0; level < levels.size(); level++) {
      levels.get(level).repack(firstBucket, REGISTER_COUNT, scratch.entries);
      levelCount = levels.get(level).getSize() > 0 ? level + 1 : levelCount;
    }
    output.writeVarLong(levelCount);
    levels.subList(0, levelCount).forEach(level -> level.writeTo(output));
    couponCounts.writeTo(output, scratch);
  }

  /** Loads all of {@code input} into an empty sketch. */
  void readFrom(ByteReader input) {
    int levelCount = input.readVarInt();
    for (int level = 0; level < levelCount; level++) {
      getLevel(level).readFrom(input);
    }
    if (input.hasRemaining()) {
      couponCounts.readFrom(input);
    }
  }

  long estimateHeapBytes() {
    long byteCount = couponCounts.estimateHeapBytes();
    for (DenseRegisters dense : denseLevels) {
      byteCount += dense == null ? 0 : REGISTER_COUNT;
    }
    for (BucketMap level : levels) {
      byteCount += level.estimateHeapBytes();
    }
    return byteCount;
  }

  private BucketMap getLevel(int level) {
    while (levels.size() <= level) {
      levels.add(new BucketMap());
    }
    return levels.get(level);
  }

  private static BucketEntries computeCoupons(BucketEntries values, SectionScratch scratch) {
    BucketEntries coupons = scratch.coupons;
    coupons.reset(values.size);
    coupons.size = values.size;
    for (int i = 0; i < values.size; i++) {
      coupons.keys[i] = computeCoupon(values.keys[i]);
    }
    System.arraycopy(values.buckets, 0, coupons.buckets, 0, values.size);
    return coupons;
  }

  /** Returns the level times {@link #REGISTER_COUNT}, plus the register. */
  static int computeCoupon(long fingerprint) {
    long hash = HASHER.hashLongLongToLong(fingerprint, 0);
    int level = Math.min(Long.numberOfLeadingZeros(hash), LEVEL_COUNT - 1);
    return level * REGISTER_COUNT + ((int) hash & (REGISTER_COUNT - 1));
  }
}
