package io.freshpipe.core.feature;

import java.util.Arrays;

/** The entries of a {@link BucketMap} that have been used since it was last packed. */
final class BucketChanges {
  private static final int MAX_LINEAR_SEARCH_SIZE = 12;
  private static final long GOLDEN_RATIO_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long[] NO_VALUES = new long[0];
  private static final char[] NO_SLOTS = new char[0];

  long[] keys = NO_VALUES;
  long[] buckets = NO_VALUES;

  /** The bucket that each key has in the packed entries, or {@link BucketMap#NO_BUCKET}. */
  long[] packedBuckets = NO_VALUES;

  int size;

  // An open-addressing table of entry index + 1, which covers the first indexedCount entries.
  private char[] slots = NO_SLOTS;
  private int slotCount;
  private int indexedCount;

  void clear() {
    size = 0;
    indexedCount = 0;
  }

  /** Frees the arrays if they are unused. */
  void releaseArrays() {
    if (size == 0) {
      keys = NO_VALUES;
      buckets = NO_VALUES;
      packedBuckets = NO_VALUES;
      slots = NO_SLOTS;
    }
  }

  /** Adds a new key, and returns its index. The size must stay below 2^16. */
  int addEntry(long key, long packedBucket) {
    if (size == keys.length) {
      int capacity = Math.max(4, 2 * size);
      keys = Arrays.copyOf(keys, capacity);
      buckets = Arrays.copyOf(buckets, capacity);
      packedBuckets = Arrays.copyOf(packedBuckets, capacity);
    }
    keys[size] = key;
    buckets[size] = packedBucket;
    packedBuckets[size] = packedBucket;
    return size++;
  }

  /** Returns the index of {@code key}, or -1. */
  int findIndex(long key) {
    if (size <= MAX_LINEAR_SEARCH_SIZE) {
      int index = 0;
      while (index < size && keys[index] != key) {
        index++;
      }
      return index < size ? index : -1;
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
      int slot = findSlot(keys[indexedCount]);
      slots[slot] = (char) ++indexedCount;
    }
    return slots[findSlot(key)] - 1;
  }

  long estimateHeapBytes() {
    return 3L * keys.length * Long.BYTES + (long) slots.length * Character.BYTES;
  }

  private int findSlot(long key) {
    int mask = slotCount - 1;
    int slot = (int) ((key * GOLDEN_RATIO_MULTIPLIER) >>> Long.numberOfLeadingZeros((long) mask));
    while (slots[slot] != 0 && keys[slots[slot] - 1] != key) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
