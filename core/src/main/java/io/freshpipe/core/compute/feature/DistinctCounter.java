package io.freshpipe.core.compute.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The state of {@code count_distinct}: the most recently seen values, and a sketch of all values
 * once there are more than {@link #MAX_EXACT_COUNT}.
 *
 * <p>A value leaves the map only while more than {@link #MAX_EXACT_COUNT} others are at least as
 * new. So a window with no more than that many in the map has no other values, even after a burst.
 * The answer is a function of the window's set of values alone.
 */
final class DistinctCounter extends RowSection {
  static final int MAX_EXACT_COUNT = 512;

  /** Below this, a row has so many counters that their filters would take too much memory. */
  private static final int MIN_PENDING_COUNT_FOR_FILTER = 2048;

  private final Input input;
  private final Window window;
  private final BucketMap recent = new BucketMap();
  private @Nullable DistinctSketch sketch;
  // Values that are in neither yet; see SectionScratch.maxPendingValueCount.
  private @Nullable BucketEntries pending;
  // The previous row's sketch, in a scratch row that is loaded again and again.
  private @Nullable DistinctSketch spareSketch;
  // More than MAX_EXACT_COUNT entries are in this bucket or a newer one.
  private long saturatedBucket = Long.MIN_VALUE;
  private long evictionTime;
  private long firstBucket;

  DistinctCounter(Input input, Window window) {
    this.input = input;
    this.window = window;
  }

  @Override
  void reset(long newEvictionTime) {
    recent.clear();
    if (pending != null) {
      pending.size = 0;
    }
    spareSketch = sketch == null ? spareSketch : sketch;
    sketch = null;
    saturatedBucket = Long.MIN_VALUE;
    setEvictionTime(newEvictionTime);
  }

  @Override
  void setEvictionTime(long newEvictionTime) {
    evictionTime = newEvictionTime;
    firstBucket = window.computeFirstBucket(newEvictionTime);
    if (sketch != null) {
      sketch.setEvictionTime(newEvictionTime);
    }
  }

  @Override
  void addUpdates(Updates updates, int start, int end, SectionScratch scratch) {

    long minEventTime = firstBucket * window.resolutionMillis();
    int count = scratch.repeats.selectUpdates(updates, input, start, end, minEventTime);
    BucketEntries values = scratch.values;
    values.reset(count);
    values.size = count;
    long resolution = window.resolutionMillis();
    long bucket = firstBucket;
    for (int selected = 0; selected < count; selected++) {
      int i = scratch.repeats.updateIndexes[selected];
      long eventTime = Updates.extractEventTime(updates.ranks[i]);
      if (Long.compareUnsigned(eventTime - bucket * resolution, resolution) >= 0) {
        bucket = window.computeBucket(eventTime);
      }
      values.keys[selected] = updates.computeFingerprint(input, i);
      values.buckets[selected] = bucket;
    }
    if (sketch != null) {
      sketch.removeRedundant(values, saturatedBucket, scratch);
    }
    for (int i = 0; i < values.size; i++) {
      addValue(values.keys[i], values.buckets[i], scratch);
    }
  }

  @Override
  long prefetchEntries() {
    return recent.prefetchEntries() + (sketch == null ? 0 : sketch.prefetchEntries());
  }

  @Override
  SectionCombiner createCombiner(long newEvictionTime) {
    return new DistinctCombiner(input, window, window.computeFirstBucket(newEvictionTime));
  }

  void addValue(long fingerprint, long bucket, SectionScratch scratch) {
    if (scratch.maxPendingValueCount == 0) {
      addOccurrence(fingerprint, bucket, scratch);
      return;
    }
    if (pending == null) {
      pending = new BucketEntries();
    }
    pending.addEntry(fingerprint, bucket);
    if (pending.size >= scratch.maxPendingValueCount) {
      repackRecent(scratch);
      if (sketch != null && scratch.maxPendingValueCount >= MIN_PENDING_COUNT_FOR_FILTER) {
        sketch.startFilter();
      }
    }
  }

  /** Does what {@link #addOccurrence} does for each value, at a fraction of the cost. */
  private void mergeValues(BucketEntries values, SectionScratch scratch) {
    scratch.sorter.removeDuplicates(values);
    if (sketch == null && values.size > MAX_EXACT_COUNT) {
      startSketch(scratch);
    }
    int maxCount = Integer.MAX_VALUE;
    if (sketch != null) {
      sketch.addOccurrences(values, scratch);
      maxCount = MAX_EXACT_COUNT + 1;
      values.retainNewest(Math.max(firstBucket, saturatedBucket + 1), maxCount);
    }
    scratch.sorter.sortByKey(values);
    recent.mergeEntries(values, 0, values.size, firstBucket, maxCount, (_, _) -> {}, scratch);
    values.size = 0;
    if (sketch == null && recent.getSize() > MAX_EXACT_COUNT) {
      startSketch(scratch);
      recent.listEntries(scratch.entries);
      recent.packEntries(scratch.entries, firstBucket, MAX_EXACT_COUNT + 1);
    }
  }

  private void addOccurrence(long fingerprint, long bucket, SectionScratch scratch) {
    if (bucket > saturatedBucket && recent.raiseBucket(fingerprint, bucket) >= bucket) {
      return;
    }
    if (sketch != null) {
      sketch.addOccurrence(fingerprint, bucket, scratch);
    } else if (recent.getSize() > MAX_EXACT_COUNT) {
      startSketch(scratch);
    }
    if (recent.isRepackDue()) {
      repackRecent(scratch);
    }
  }

  private void startSketch(SectionScratch scratch) {
    recent.listEntries(scratch.entries);
    sketch = createSketch();
    sketch.addOccurrences(scratch.entries, scratch);
  }

  private DistinctSketch createSketch() {
    DistinctSketch created = spareSketch == null ? new DistinctSketch(window) : spareSketch;
    spareSketch = null;
    created.reset(evictionTime);
    return created;
  }

  private void repackRecent(SectionScratch scratch) {
    if (pending != null && pending.size > 0) {
      mergeValues(pending, scratch);
    }
    recent.repack(firstBucket, MAX_EXACT_COUNT + 1, scratch.entries);
    if (recent.getSize() > MAX_EXACT_COUNT) {
      saturatedBucket = recent.getMinBucket();
    } else {
      sketch = null;
    }
  }

  long countFrom(long fromBucket) {
    int exactCount =
        saturatedBucket >= fromBucket ? Integer.MAX_VALUE : recent.countFrom(fromBucket);
    return exactCount <= MAX_EXACT_COUNT
        ? exactCount
        : estimateCount(Objects.requireNonNull(sketch).countCoupons(fromBucket));
  }

  /** Returns the answer for more than {@link #MAX_EXACT_COUNT} values. */
  static long estimateCount(long couponCount) {
    return Math.max(MAX_EXACT_COUNT + 1, DistinctSketch.estimateCount(couponCount));
  }

  /** Returns the fingerprints that {@link #countFrom} counts, or none if it estimates. */
  long[] listFingerprints(long fromBucket, BucketEntries entries) {
    if (countFrom(fromBucket) > MAX_EXACT_COUNT) {
      return new long[0];
    }
    recent.listEntries(entries);
    return IntStream.range(0, entries.size)
        .filter(i -> entries.buckets[i] >= fromBucket)
        .mapToLong(i -> entries.keys[i])
        .toArray();
  }

  @Override
  long removeExpired(SectionScratch scratch) {
    repackRecent(scratch);
    return recent.getPackedBytes() + (sketch == null ? 0 : sketch.removeExpired(scratch));
  }

  @Override
  void writeTo(ByteWriter output, SectionScratch scratch) {
    repackRecent(scratch);
    if (recent.getSize() > 0) {
      recent.writeTo(output);
    }
    if (sketch != null) {
      sketch.writeTo(output, scratch);
    }
  }

  @Override
  void readFrom(ByteReader source) {
    recent.readFrom(source);
    if (recent.getSize() > MAX_EXACT_COUNT) {
      saturatedBucket = recent.getMinBucket();
      sketch = createSketch();
      sketch.readFrom(source);
    }
  }

  @Override
  void releaseSpareMemory() {
    pending = null;
    spareSketch = null;
    recent.releaseSpareMemory();
    if (sketch != null) {
      sketch.releaseSpareMemory();
    }
  }

  @Override
  long estimateHeapBytes() {
    return recent.estimateHeapBytes() + (sketch == null ? 0 : sketch.estimateHeapBytes());
  }
}
