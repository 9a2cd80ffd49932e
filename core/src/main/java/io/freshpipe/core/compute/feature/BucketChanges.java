package io.freshpipe.core.compute.feature;

import java.util.Arrays;

/** The entries of a {@link BucketMap} that have been used since it was last packed. */
final class BucketChanges {
  private static final int MAX_LINEAR_SEARCH_SIZE = 12;
  private static final long GOLDEN_RATIO_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long[] NO_VALUES = new long[0];
  private static final char[] NO_SLOTS = new char[0];

  // An entry's cells.
  private static final int KEY = 0;
  private static final int BUCKET = 1;
  private static final int PACKED_BUCKET = 2;
  private static final int STRIDE = 3;

  private long[] cells = NO_VALUES;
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
      cells = NO_VALUES;
      slots = NO_SLOTS;
    }
  }

  /** Adds a new key, and returns its index. The size must stay below 2^16. */
  int addEntry(long key, long packedBucket) {
    int base = size * STRIDE;
    if (base == cells.length) {
      cells = Arrays.copyOf(cells, Math.max(4 * STRIDE, 2 * base));
    }
    cells[base + KEY] = key;
    cells[base + BUCKET] = packedBucket;
    cells[base + PACKED_BUCKET] = packedBucket;
    return size++;
  }

  long getKey(int index) {
    return cells[index * STRIDE + KEY];
  }

  long getBucket(int index) {
    return cells[index * STRIDE + BUCKET];
  }

  void setBucket(int index, long bucket) {
    cells[index * STRIDE + BUCKET] = bucket;
  }

  /** Returns the bucket that the key has in the packed entries, or {@link BucketMap#NO_BUCKET}. */
  long getPackedBucket(int index) {
    return cells[index * STRIDE + PACKED_BUCKET];
  }

  /** Returns the index of {@code key}, or -1. */
  int findIndex(long key) {
    if (size <= MAX_LINEAR_SEARCH_SIZE) {
      int index = 0;
      while (index < size && getKey(index) != key) {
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
      int slot = findSlot(getKey(indexedCount));
      slots[slot] = (char) ++indexedCount;
    }
    return slots[findSlot(key)] - 1;
  }

  /** See {@link RowSection#prefetchEntries}. */
  long prefetchEntries() {
    return size == 0 ? 0 : cells[size * STRIDE - 1] + slots.length;
  }

  long estimateHeapBytes() {
    return (long) cells.length * Long.BYTES + (long) slots.length * Character.BYTES;
  }

  private int findSlot(long key) {
    int mask = slotCount - 1;
    int slot = (int) ((key * GOLDEN_RATIO_MULTIPLIER) >>> Long.numberOfLeadingZeros((long) mask));
    while (slots[slot] != 0 && getKey(slots[slot] - 1) != key) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
