package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.DistinctCounter.MAX_EXACT_COUNT;
import static io.freshpipe.core.compute.feature.DistinctSketch.REGISTER_COUNT;

import io.freshpipe.protocol.ByteReader;

/**
 * One answer of a {@link DistinctCounter}. It searches the encoding in place for each new value,
 * and searches either the exact values or the sketch, where the counter must update both.
 */
final class DistinctAnswer extends AnswerSection {
  private final Input input;
  private final Window window;
  private final KeySet fingerprints = new KeySet();
  private final KeySet coupons = new KeySet();
  private final PackedBucketMap map = new PackedBucketMap();
  private final ByteReader encoding = new ByteReader(Updates.NO_BYTES);
  private final BucketSeries couponCounts;
  private final BucketPage total = DistinctSketch.COUNT_LAYOUT.createPage();
  private long answerTime;
  private long firstBucket;
  private int encodingStart;
  private int encodingLength;

  DistinctAnswer(Input input, Window window) {
    this.input = input;
    this.window = window;
    couponCounts = new BucketSeries(DistinctSketch.COUNT_LAYOUT, window);
  }

  @Override
  void reset(long newAnswerTime) {
    answerTime = newAnswerTime;
    firstBucket = window.computeFirstBucket(newAnswerTime);
    fingerprints.clear();
    encodingLength = 0;
  }

  /** The array of {@code source} must not change until {@link #countValues} has returned. */
  @Override
  void readFrom(ByteReader source) {
    encodingLength = source.getRemainingCount();
    encodingStart = source.skipBytes(encodingLength);
    encoding.reset(source.getArray(), encodingStart, encodingLength);
  }

  @Override
  void addUpdates(Updates updates, int start, int end, SectionScratch scratch) {
    long minEventTime = firstBucket * window.resolutionMillis();
    byte[] presence = updates.presence[input.index()];
    for (int i = start; i < end; i++) {
      if (presence[i] != 0 && Updates.extractEventTime(updates.ranks[i]) >= minEventTime) {
        fingerprints.addKey(updates.computeFingerprint(input, i));
      }
    }
  }

  /** Returns what {@link DistinctCounter#countFrom} would. */
  long countValues(BucketEntries scratch) {
    map.clear();
    if (encodingLength > 0) {
      encoding.reset(encoding.getArray(), encodingStart, encodingLength);
      map.referToNext(encoding);
    }
    int exactCount = map.countFrom(firstBucket);
    for (int i = 0; i < fingerprints.getSize() && exactCount <= MAX_EXACT_COUNT; i++) {
      exactCount += map.findBucket(fingerprints.getKey(i)) < firstBucket ? 1 : 0;
    }
    return exactCount <= MAX_EXACT_COUNT
        ? exactCount
        : DistinctCounter.estimateCount(countCoupons(scratch));
  }

  private long countCoupons(BucketEntries scratch) {
    coupons.clear();
    for (int i = 0; i < fingerprints.getSize(); i++) {
      coupons.addKey(DistinctSketch.computeCoupon(fingerprints.getKey(i)));
    }
    if (map.getSize() > MAX_EXACT_COUNT) {
      return countCouponsWithSketch();
    }

    scratch.reset(map.getSize());
    map.decodeEntries(scratch);
    for (int i = 0; i < scratch.size; i++) {
      if (scratch.buckets[i] >= firstBucket) {
        coupons.addKey(DistinctSketch.computeCoupon(scratch.keys[i]));
      }
    }
    return coupons.getSize();
  }

  /** Reads the rest of the encoding, which {@link DistinctSketch#writeTo} wrote. */
  private long countCouponsWithSketch() {
    int newCount = coupons.getSize();
    int levelCount = encoding.readVarInt();
    for (int level = 0; level < levelCount; level++) {
      map.referToNext(encoding);
      for (int i = 0; i < coupons.getSize(); i++) {
        int register = (int) coupons.getKey(i) - level * REGISTER_COUNT;
        if (register >= 0 && register < REGISTER_COUNT) {
          newCount -= map.findBucket(register) >= firstBucket ? 1 : 0;
        }
      }
    }

    couponCounts.reset(answerTime);
    if (encoding.hasRemaining()) {
      couponCounts.readFrom(encoding);
    }
    couponCounts.computeTotal(firstBucket, total);
    return total.cells[DistinctSketch.COUNT_COLUMN] + newCount;
  }

  @Override
  long estimateHeapBytes() {
    return fingerprints.estimateHeapBytes() + coupons.estimateHeapBytes();
  }
}
