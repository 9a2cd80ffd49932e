package io.freshpipe.core.compute.feature;

import java.util.Arrays;

/** Scratch space: distinct numbers in the order of their addition. Clearing it takes no loop. */
final class KeySet {
  private static final long GOLDEN_RATIO_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int SLOTS_PER_KEY = 4;

  private long[] keys = new long[16];
  private int size;
  // An open-addressing table of `origin` plus a key's index. Lower values are empty slots.
  private int[] slots = new int[keys.length * SLOTS_PER_KEY];
  private int origin = 1;

  void clear() {
    origin += size;
    size = 0;
    if (origin > Integer.MAX_VALUE / 2) {
      Arrays.fill(slots, 0);
      origin = 1;
    }
  }

  int getSize() {
    return size;
  }

  long getKey(int index) {
    return keys[index];
  }

  void addKey(long key) {
    int mask = slots.length - 1;
    int slot = (int) ((key * GOLDEN_RATIO_MULTIPLIER) >>> Long.numberOfLeadingZeros((long) mask));
    for (; slots[slot] >= origin; slot = (slot + 1) & mask) {
      if (keys[slots[slot] - origin] == key) {
        return;
      }
    }
    slots[slot] = origin + size;
    keys[size++] = key;
    if (size == keys.length) {
      growArrays();
    }
  }

  long estimateHeapBytes() {
    return (long) keys.length * Long.BYTES + (long) slots.length * Integer.BYTES;
  }

  private void growArrays() {
    long[] previousKeys = keys;
    keys = new long[2 * previousKeys.length];
    slots = new int[keys.length * SLOTS_PER_KEY];
    size = 0;
    for (long key : previousKeys) {
      addKey(key);
    }
  }
}
