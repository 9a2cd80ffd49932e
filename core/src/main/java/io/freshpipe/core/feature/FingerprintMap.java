package io.freshpipe.core.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Arrays;

/** Maps the fingerprints of distinct values to the newest bucket in which each occurred. */
final class FingerprintMap {
  private static final int MAX_LINEAR_SEARCH_SIZE = 24;

  /** A fingerprint of more bits than this is stored in fixed width instead of as a varint. */
  private static final int MAX_VARINT_BITS = 42;

  private static final long GOLDEN_RATIO_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private long[] fingerprints = new long[8];
  private long[] buckets = new long[8];
  private int size;
  // An open-addressing table of entry index + 1, which covers the first indexedCount entries.
  // It is built on demand, since most decoded rows are small or get no update.
  private char[] slots = new char[0];
  private int slotCount;
  private int indexedCount;

  void clear() {
    size = 0;
    indexedCount = 0;
  }

  int getSize() {
    return size;
  }

  long getFingerprint(int index) {
    return fingerprints[index];
  }

  long getBucket(int index) {
    return buckets[index];
  }

  void addOccurrence(long fingerprint, long bucket) {
    int index = findIndex(fingerprint);
    if (index < 0) {
      appendEntry(fingerprint, bucket);
    } else if (bucket > buckets[index]) {
      buckets[index] = bucket;
    }
  }

  int countFrom(long firstBucket) {
    int count = 0;
    for (int i = 0; i < size; i++) {
      count += buckets[i] >= firstBucket ? 1 : 0;
    }
    return count;
  }

  void removeBefore(long firstBucket) {
    retainEntries(firstBucket, size);
  }

  /** Keeps the {@code count} entries with the newest buckets, and returns the oldest of those. */
  long retainNewest(int count) {
    long[] sorted = Arrays.copyOf(buckets, size);
    Arrays.sort(sorted);
    long oldestBucket = sorted[size - count];
    retainEntries(oldestBucket, count - countFrom(oldestBucket + 1));
    return oldestBucket;
  }

  void writeTo(ByteWriter output) {
    output.writeVarLong(size);
    for (int i = 0; i < size; i++) {
      boolean isWide = fingerprints[i] >>> MAX_VARINT_BITS != 0;
      long bucketDelta = buckets[i] - (i == 0 ? 0 : buckets[i - 1]);
      output.writeSignedVarLong(bucketDelta << 1 | (isWide ? 1 : 0));
      if (isWide) {
        output.writeLong(fingerprints[i]);
      } else {
        output.writeVarLong(fingerprints[i]);
      }
    }
  }

  void readFrom(ByteReader input) {
    long bucket = 0;
    for (int remaining = input.readVarInt(); remaining > 0; remaining--) {
      long prefix = input.readSignedVarLong();
      bucket += prefix >> 1;
      appendEntry((prefix & 1) != 0 ? input.readLong() : input.readVarLong(), bucket);
    }
  }

  long estimateHeapBytes() {
    return 2L * fingerprints.length * Long.BYTES + (long) slots.length * Character.BYTES;
  }

  /** Keeps the entries after {@code oldestBucket}, and at most {@code tieCount} entries in it. */
  private void retainEntries(long oldestBucket, int tieCount) {
    int remainingTieCount = tieCount;
    int newSize = 0;
    for (int i = 0; i < size; i++) {
      if (buckets[i] > oldestBucket || (buckets[i] == oldestBucket && remainingTieCount-- > 0)) {
        fingerprints[newSize] = fingerprints[i];
        buckets[newSize++] = buckets[i];
      }
    }
    if (newSize < size) {
      size = newSize;
      indexedCount = 0;
    }
  }

  private void appendEntry(long fingerprint, long bucket) {
    if (size == fingerprints.length) {
      fingerprints = Arrays.copyOf(fingerprints, 2 * size);
      buckets = Arrays.copyOf(buckets, 2 * size);
    }
    fingerprints[size] = fingerprint;
    buckets[size++] = bucket;
  }

  private int findIndex(long fingerprint) {
    if (size <= MAX_LINEAR_SEARCH_SIZE) {
      int index = size - 1;
      while (index >= 0 && fingerprints[index] != fingerprint) {
        index--;
      }
      return index;
    }
    if (indexedCount == 0 || 2 * size > slotCount) {
      slotCount = 4 * Integer.highestOneBit(size);
      if (slots.length < slotCount) {
        slots = new char[slotCount];
      }
      Arrays.fill(slots, 0, slotCount, (char) 0);
      indexedCount = 0;
    }
    while (indexedCount < size) {
      int slot = findSlot(fingerprints[indexedCount]);
      slots[slot] = (char) ++indexedCount;
    }
    return slots[findSlot(fingerprint)] - 1;
  }

  private int findSlot(long fingerprint) {
    int mask = slotCount - 1;
    int slot = (int) ((fingerprint * GOLDEN_RATIO_MULTIPLIER) >>> Long.numberOfLeadingZeros(mask));
    while (slots[slot] != 0 && fingerprints[slots[slot] - 1] != fingerprint) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
