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
final class DistinctCounter implements RowSection {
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
  public void clear() {
    recent.clear();
    sketch = null;
    saturatedBucket = Long.MIN_VALUE;
  }

  @Override
  public void setEvictionTime(long newEvictionTime) {
    evictionTime = newEvictionTime;
    firstBucket = window.computeFirstBucket(newEvictionTime);
    if (sketch != null) {
      sketch.setEvictionTime(newEvictionTime);
    }
  }

  @Override
  public void addUpdate(Update update) {
    if (!update.isPresent(input)
        || update.getEventTime() < firstBucket * window.resolutionMillis()) {
      return;
    }
    long bucket = window.computeBucket(update.getEventTime());
    long fingerprint = computeFingerprint(update);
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
  public void removeExpired() {
    recent.removeBefore(firstBucket);
    if (recent.getSize() <= MAX_EXACT_COUNT) {
      sketch = null;
    }
  }

  @Override
  public void writeTo(ByteWriter output) {
    recent.writeTo(output);
    if (recent.getSize() > MAX_EXACT_COUNT) {
      Objects.requireNonNull(sketch).writeTo(output);
    }
  }

  @Override
  public void readFrom(ByteReader source) {
    recent.readFrom(source);
    if (recent.getSize() > MAX_EXACT_COUNT) {
      sketch = new DistinctSketch(window, evictionTime);
      sketch.readFrom(source);
    }
  }

  @Override
  public int getEntryCount() {
    return recent.getSize() + (sketch == null ? 0 : sketch.getEntryCount());
  }

  @Override
  public long estimateHeapBytes() {
    return recent.estimateHeapBytes() + (sketch == null ? 0 : sketch.estimateHeapBytes());
  }

  /** Returns the value itself if it fits in 64 bits, and otherwise a 64-bit hash. */
  private long computeFingerprint(Update update) {
    if (input.type() == FieldType.DOUBLE) {
      // Adding zero turns -0.0 into 0.0, which SQL treats as the same value.
      return Double.doubleToLongBits(Double.longBitsToDouble(update.getBits(input)) + 0.0);
    }
    if (input.type() != FieldType.STRING) {
      return update.getBits(input);
    }
    byte[] array = update.getStringArray();
    int start = update.getStringStart(input);
    int length = update.getStringLength(input);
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
