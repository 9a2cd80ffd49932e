package io.freshpipe.core.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Arrays;
import java.util.Objects;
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

  private final Input input;
  private final Window window;
  private final BucketMap recent = new BucketMap();
  private @Nullable DistinctSketch sketch;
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

    long[] values = updates.values[input.valueIndex()];
    byte[] strings = updates.stringArrays[input.valueIndex()];
    long minEventTime = firstBucket * window.resolutionMillis();
    for (int chunkEnd = end; chunkEnd > start; chunkEnd -= RepeatFilter.CAPACITY) {
      int chunkStart = Math.max(start, chunkEnd - RepeatFilter.CAPACITY);
      int count = scratch.repeats.selectUpdates(updates, input, chunkStart, chunkEnd, minEventTime);
      for (int selected = 0; selected < count; selected++) {
        int i = scratch.repeats.updateIndexes[selected];
        long eventTime = Updates.extractEventTime(updates.ranks[i]);
        long fingerprint = Fingerprints.computeFingerprint(input.type(), values[i], strings);
        addOccurrence(fingerprint, window.computeBucket(eventTime), scratch);
      }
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
    long[] fingerprints = Arrays.copyOf(scratch.entries.keys, scratch.entries.size);
    long[] buckets = Arrays.copyOf(scratch.entries.buckets, scratch.entries.size);
    sketch = createSketch();
    for (int i = 0; i < fingerprints.length; i++) {
      sketch.addOccurrence(fingerprints[i], buckets[i], scratch);
    }
  }

  private DistinctSketch createSketch() {
    DistinctSketch created = spareSketch == null ? new DistinctSketch(window) : spareSketch;
    spareSketch = null;
    created.reset(evictionTime);
    return created;
  }

  private void repackRecent(SectionScratch scratch) {
    recent.repack(firstBucket, MAX_EXACT_COUNT + 1, scratch.entries);
    if (recent.getSize() > MAX_EXACT_COUNT) {
      saturatedBucket = recent.getMinBucket();
    } else {
      sketch = null;
    }
  }

  long countFrom(long fromBucket) {
    int exactCount = recent.countFrom(fromBucket);
    return exactCount <= MAX_EXACT_COUNT
        ? exactCount
        : Math.max(MAX_EXACT_COUNT + 1, Objects.requireNonNull(sketch).estimateCount(fromBucket));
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
