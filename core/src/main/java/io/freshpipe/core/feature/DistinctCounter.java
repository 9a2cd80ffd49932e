package io.freshpipe.core.feature;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FieldType;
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

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private final Input input;
  private final Window window;
  private final FingerprintMap recent = new FingerprintMap();
  private @Nullable DistinctSketch sketch;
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
  void addUpdates(Updates updates, int start, int end, BucketTargets targets) {
    byte[] presence = updates.presence[input.index()];
    long[] values = updates.values[input.valueIndex()];
    byte[] strings = updates.stringArrays[input.valueIndex()];
    long minEventTime = firstBucket * window.resolutionMillis();
    // Going backward, a repeated value is usually older than its neighbor, and changes nothing.
    long previousValue = 0;
    long previousTime = Long.MIN_VALUE;
    for (int i = end - 1; i >= start; i--) {
      long eventTime = Updates.extractEventTime(updates.ranks[i]);
      if (presence[i] != 0
          && eventTime >= minEventTime
          && (values[i] != previousValue || eventTime > previousTime)) {
        previousValue = values[i];
        previousTime = eventTime;
        addOccurrence(computeFingerprint(values[i], strings), window.computeBucket(eventTime));
      }
    }
  }

  private void addOccurrence(long fingerprint, long bucket) {
    if (bucket > saturatedBucket) {
      recent.addOccurrence(fingerprint, bucket);
    }
    if (sketch != null) {
      sketch.addOccurrence(fingerprint, bucket);
      if (recent.getSize() >= 2 * MAX_EXACT_COUNT) {
        saturatedBucket = recent.retainNewest(MAX_EXACT_COUNT + 1);
      }
    } else if (recent.getSize() > MAX_EXACT_COUNT) {
      sketch = new DistinctSketch(window, evictionTime);
      for (int i = 0; i < recent.getSize(); i++) {
        sketch.addOccurrence(recent.getFingerprint(i), recent.getBucket(i));
      }
    }
  }

  long countFrom(long fromBucket) {
    int exactCount = recent.countFrom(fromBucket);
    return exactCount <= MAX_EXACT_COUNT
        ? exactCount
        : Math.max(MAX_EXACT_COUNT + 1, Objects.requireNonNull(sketch).estimateCount(fromBucket));
  }

  @Override
  long removeExpired() {
    recent.removeBefore(firstBucket);
    if (recent.getSize() <= MAX_EXACT_COUNT) {
      sketch = null;
    }
    return 2L * recent.getSize() + (sketch == null ? 0 : 3L * sketch.getEntryCount());
  }

  @Override
  void writeTo(ByteWriter output) {
    if (recent.getSize() > 0) {
      recent.writeTo(output);
    }
    if (recent.getSize() > MAX_EXACT_COUNT) {
      Objects.requireNonNull(sketch).writeTo(output);
    }
  }

  @Override
  void readFrom(ByteReader source) {
    recent.readFrom(source);
    if (recent.getSize() > MAX_EXACT_COUNT) {
      sketch = new DistinctSketch(window, evictionTime);
      sketch.readFrom(source);
    }
  }

  @Override
  long estimateHeapBytes() {
    return recent.estimateHeapBytes() + (sketch == null ? 0 : sketch.estimateHeapBytes());
  }

  /** Returns the value itself if it fits in 64 bits, and otherwise a 64-bit hash. */
  private long computeFingerprint(long value, byte[] array) {
    if (input.type() == FieldType.DOUBLE) {
      // Adding zero turns -0.0 into 0.0, which SQL treats as the same value.
      return Double.doubleToLongBits(Double.longBitsToDouble(value) + 0.0);
    }
    if (input.type() != FieldType.STRING) {
      return value;
    }
    int start = Updates.extractStringStart(value);
    int length = Updates.extractStringLength(value);
    if (length >= Long.BYTES) {
      return HASHER.hashBytesToLong(array, start, length);
    }
    long fingerprint = 1;
    for (int i = start; i < start + length; i++) {
      fingerprint = fingerprint << Byte.SIZE | (array[i] & 0xFF);
    }
    return fingerprint;
  }
}
