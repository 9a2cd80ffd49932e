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
final class DistinctSketch {
  private static final int LEVEL_COUNT = 32;
  private static final int MAX_NEWTON_ITERATIONS = 64;
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final BucketLayout COUNT_LAYOUT = new BucketLayout();
  private static final int COUNT_COLUMN =
      COUNT_LAYOUT.addGroup(new Input(0, Input.NONE, Input.NONE, FieldType.LONG, 0)).countColumn;

  private final Window window;
  private final List<CouponTable> levels = new ArrayList<>();
  private final BucketSeries couponCounts;
  private final BucketPage total = COUNT_LAYOUT.createPage();
  private long firstBucket;

  DistinctSketch(Window window, long evictionTime) {
    this.window = window;
    couponCounts = new BucketSeries(COUNT_LAYOUT, window);
    setEvictionTime(evictionTime);
  }

  void setEvictionTime(long evictionTime) {
    firstBucket = window.computeFirstBucket(evictionTime);
    couponCounts.setEvictionTime(evictionTime);
  }

  void addOccurrence(long fingerprint, long bucket) {
    long hash = HASHER.hashLongLongToLong(fingerprint, 0);
    int level = Math.min(Long.numberOfLeadingZeros(hash), LEVEL_COUNT - 1);
    addCoupon(level, (int) hash & (CouponTable.REGISTER_COUNT - 1), bucket);
  }

  long estimateCount(long fromBucket) {
    couponCounts.computeTotal(fromBucket, total);
    double observed = (double) total.cells[COUNT_COLUMN] / CouponTable.REGISTER_COUNT;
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
    return Math.round(load * CouponTable.REGISTER_COUNT);
  }

  void writeTo(ByteWriter output) {
    output.writeSignedVarLong(firstBucket);
    output.writeVarLong(levels.size());
    for (CouponTable table : levels) {
      table.writeTo(firstBucket, output);
    }
  }

  void readFrom(ByteReader input) {
    long baseBucket = input.readSignedVarLong();
    int levelCount = input.readVarInt();
    for (int level = 0; level < levelCount; level++) {
      int couponCount = input.readVarInt();
      getLevel(level).reserveCapacity(couponCount, firstBucket);
      for (int i = 0; i < couponCount; i++) {
        int register = input.readByte() | input.readByte() << Byte.SIZE;
        addCoupon(level, register, baseBucket + input.readVarLong());
      }
    }
  }

  int getEntryCount() {
    int count = 0;
    for (CouponTable table : levels) {
      count += table.getSize();
    }
    return count;
  }

  long estimateHeapBytes() {
    long byteCount = couponCounts.estimateHeapBytes();
    for (CouponTable table : levels) {
      byteCount += table.estimateHeapBytes();
    }
    return byteCount;
  }

  private void addCoupon(int level, int register, long bucket) {
    long previousBucket = getLevel(level).raiseBucket(register, bucket, firstBucket);
    if (bucket > previousBucket) {
      couponCounts.addToCount(previousBucket, COUNT_COLUMN, -1);
      couponCounts.addToCount(bucket, COUNT_COLUMN, 1);
    }
  }

  private CouponTable getLevel(int level) {
    while (levels.size() <= level) {
      levels.add(new CouponTable());
    }
    return levels.get(level);
  }
}
