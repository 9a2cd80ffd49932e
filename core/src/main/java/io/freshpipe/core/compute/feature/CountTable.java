package io.freshpipe.core.compute.feature;

import io.freshpipe.protocol.catalog.FieldType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Counts values, which keep the index of their first addition. A value is a key, and for a string
 * also its bytes, whose fingerprint the key is.
 */
final class CountTable {
  private static final int MAX_SCANNED_COUNT = 8;
  private static final int TABLE_BYTES = 128;

  /** With arrays that are half empty. */
  private static final int ENTRY_BYTES = 64;

  private static final int[] NO_SLOTS = new int[0];

  long[] keys = new long[2];
  long[] counts = new long[2];
  byte[][] strings = new byte[2][];
  int size;

  /** The number of values whose count has returned to 0. */
  int zeroCount;

  private long stringBytes;
  // A hash index of the first indexedCount values, each as its index plus 1.
  private int[] slots = NO_SLOTS;
  private int indexedCount;
  private int[] sortedIndexes = NO_SLOTS;
  private @Nullable TopValues topValues;

  /** Returns the index of a value. A new one is added with the count 0, and its string copied. */
  int openValue(long key, byte[] array, int start, int length) {
    int index = findIndex(key, array, start, length);
    if (index >= 0) {
      return index;
    }
    appendValue(
        key, length == 0 ? Updates.NO_BYTES : Arrays.copyOfRange(array, start, start + length), 0);
    zeroCount++;
    return size - 1;
  }

  int openValue(long key) {
    return openValue(key, Updates.NO_BYTES, 0, 0);
  }

  int openValue(CountTable other, int index) {
    return openValue(other.keys[index], other.strings[index], 0, other.strings[index].length);
  }

  void addCount(int index, long count) {
    zeroCount -= counts[index] == 0 ? 1 : 0;
    counts[index] += count;
    zeroCount += counts[index] == 0 ? 1 : 0;
    if (topValues != null && count > 0) {
      topValues.onCountRaised(index);
    }
  }

  /** Returns a selection that follows {@link #addCount} until {@link #clear}. */
  TopValues getTopValues(FieldType type) {
    if (topValues == null) {
      topValues = new TopValues(this, type);
    }
    return topValues;
  }

  /** Adds each count of {@code other}, multiplied by {@code sign}. */
  void addTable(CountTable other, int sign) {
    for (int i = 0; i < other.size; i++) {
      addCount(openValue(other, i), sign * other.counts[i]);
    }
  }

  /** Adds a value that the table lacks. */
  void appendValue(long key, byte[] string, long count) {
    if (size == keys.length) {
      keys = Arrays.copyOf(keys, 2 * size);
      counts = Arrays.copyOf(counts, 2 * size);
      strings = Arrays.copyOf(strings, 2 * size);
    }
    keys[size] = key;
    counts[size] = count;
    strings[size++] = string;
    stringBytes += string.length;
  }

  void clear() {
    Arrays.fill(strings, Updates.NO_BYTES);
    size = 0;
    zeroCount = 0;
    stringBytes = 0;
    slots = NO_SLOTS;
    indexedCount = 0;
    sortedIndexes = NO_SLOTS;
    topValues = null;
  }

  /** Returns the indexes by ascending key. Every key must fit an int. */
  int[] sortIndexesByKey() {
    if (sortedIndexes.length != size) {
      long[] entries = new long[size];
      Arrays.setAll(entries, i -> keys[i] << Integer.SIZE | i);
      Arrays.sort(entries);
      sortedIndexes = new int[size];
      Arrays.setAll(sortedIndexes, i -> (int) entries[i]);
    }
    return sortedIndexes;
  }

  long estimateHeapBytes() {
    return estimateHeapBytes(size, stringBytes);
  }

  static long estimateHeapBytes(int valueCount, long stringBytes) {
    return TABLE_BYTES + (long) valueCount * ENTRY_BYTES + stringBytes;
  }

  private int findIndex(long key, byte[] array, int start, int length) {
    if (size <= MAX_SCANNED_COUNT) {
      for (int i = 0; i < size; i++) {
        if (hasValue(i, key, array, start, length)) {
          return i;
        }
      }
      return -1;
    }
    if (indexedCount < size) {
      updateIndex();
    }
    int slot = computeSlot(key);
    while (slots[slot] != 0 && !hasValue(slots[slot] - 1, key, array, start, length)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slots[slot] - 1;
  }

  private boolean hasValue(int index, long key, byte[] array, int start, int length) {
    return keys[index] == key
        && ((length | stringBytes) == 0
            || Arrays.equals(
                strings[index], 0, strings[index].length, array, start, start + length));
  }

  private void updateIndex() {
    if (slots.length < 2 * keys.length) {
      slots = new int[2 * keys.length];
      indexedCount = 0;
    }
    while (indexedCount < size) {
      int slot = computeSlot(keys[indexedCount]);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = ++indexedCount;
    }
  }

  /** Fibonacci hashing. */
  private int computeSlot(long key) {
    return (int) ((key * 0x9E3779B97F4A7C15L) >>> Long.numberOfLeadingZeros(slots.length - 1L));
  }
}
