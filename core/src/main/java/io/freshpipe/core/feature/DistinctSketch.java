package io.freshpipe.core.feature;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FieldType;
import java.util.ArrayList;
import java.util.List;

/**
 * A Flajolet-Martin bitmap sketch over a sliding window. A value hashes to a coupon: one of 2^15
 * registers, and level {@code l} with probability 2^-(l+1). Each coupon keeps the newest bucket in
 * which it occurred, and each bucket the number of such coupons, so a read sums bucket counts.
 *
 * <p>The estimate is the count whose expected number of coupons is the observed one. Its relative
 * standard error is at most 0.39%, so 3% is more than 7 standard errors.
 */
final class DistinctSketch implements BucketMap.RaiseListener {
  private static final int REGISTER_COUNT = 1 << 15;
  private static final int LEVEL_COUNT = 32;

  /** Bounds the time of {@link #removeExpired}, at about 5 ns an entry. */
  private static final int MAX_SWEPT_ENTRY_COUNT = 2 * REGISTER_COUNT;

  private static final int MAX_NEWTON_ITERATIONS = 64;
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final BucketLayout COUNT_LAYOUT = new BucketLayout();
  private static final int COUNT_COLUMN =
      COUNT_LAYOUT.addGroup(
              new Input(
                  0,
                  Input.NONE,
                  Input.NONE,
                  FieldType.LONG,
                  0,
                  Long.MIN_VALUE,
                  Long.MIN_VALUE,
                  false))
          .countColumn;

  private final Window window;
  private final List<BucketMap> levels = new ArrayList<>();
  private final BucketSeries couponCounts;
  private final BucketPage total = COUNT_LAYOUT.createPage();
  private long firstBucket;

  DistinctSketch(Window window) {
    this.window = window;
    couponCounts = new BucketSeries(COUNT_LAYOUT, window);
  }

  /** Empties the sketch. */
  void reset(long evictionTime) {
    levels.forEach(BucketMap::clear);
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

  void addOccurrence(long fingerprint, long bucket, SectionScratch scratch) {
    int coupon = computeCoupon(fingerprint);
    BucketMap level = getLevel(coupon / REGISTER_COUNT);
    long previousBucket = level.raiseBucket(coupon % REGISTER_COUNT, bucket);
    if (bucket > previousBucket) {
      onBucketRaised(previousBucket, bucket);
    }
    if (level.isRepackDue()) {
      level.repack(firstBucket, REGISTER_COUNT, scratch.entries);
    }
  }

  /** Adds many fingerprints, with one pass over each level that they change. */
  void addOccurrences(BucketEntries occurrences, SectionScratch scratch) {
    BucketEntries coupons = scratch.coupons;
    coupons.reset(occurrences.size);
    coupons.size = occurrences.size;
    for (int i = 0; i < coupons.size; i++) {
      coupons.keys[i] = computeCoupon(occurrences.keys[i]);
      coupons.buckets[i] = occurrences.buckets[i];
    }
    scratch.sorter.sortByKey(coupons);
    for (int end = 0; end < coupons.size; ) {
      int start = end;
      int level = (int) (coupons.keys[start] / REGISTER_COUNT);
      for (; end < coupons.size && coupons.keys[end] / REGISTER_COUNT == level; end++) {
        coupons.keys[end] %= REGISTER_COUNT;
      }
      getLevel(level).mergeEntries(coupons, start, end, firstBucket, REGISTER_COUNT, this, scratch);
    }
  }

  @Override
  public void onBucketRaised(long previousBucket, long bucket) {
    couponCounts.addToCount(previousBucket, COUNT_COLUMN, -1);
    couponCounts.addToCount(bucket, COUNT_COLUMN, 1);
  }

  long estimateCount(long fromBucket) {
    couponCounts.computeTotal(fromBucket, total);
    double observed = (double) total.cells[COUNT_COLUMN] / REGISTER_COUNT;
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

  /** Returns the level times {@link #REGISTER_COUNT}, plus the register. */
  private static int computeCoupon(long fingerprint) {
    long hash = HASHER.hashLongLongToLong(fingerprint, 0);
    int level = Math.min(Long.numberOfLeadingZeros(hash), LEVEL_COUNT - 1);
    return level * REGISTER_COUNT + ((int) hash & (REGISTER_COUNT - 1));
  }
}
