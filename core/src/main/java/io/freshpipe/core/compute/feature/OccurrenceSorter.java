package io.freshpipe.core.compute.feature;

import io.freshpipe.protocol.BitPacking;
import java.util.Arrays;

/** Scratch space that prepares unordered entries for {@link BucketMap#mergeEntries}. */
final class OccurrenceSorter {
  private static final long GOLDEN_RATIO_MULTIPLIER = 0x9E3779B97F4A7C15L;

  // An open-addressing table of entry index + 1.
  private int[] slots = new int[0];
  private long[] sortKeys = new long[0];
  private long[] unsortedKeys = new long[0];
  private long[] unsortedBuckets = new long[0];

  /** Leaves one entry for each key, with the key's highest bucket. */
  void removeDuplicates(BucketEntries entries) {
    int slotCount = 8 * Integer.highestOneBit(entries.size);
    if (slots.length < slotCount) {
      slots = new int[slotCount];
    }
    int[] table = slots;
    Arrays.fill(table, 0, slotCount, 0);
    int shift = Long.numberOfLeadingZeros(slotCount - 1L);
    long[] keys = entries.keys;
    long[] buckets = entries.buckets;
    int keptCount = 0;
    for (int i = 0; i < entries.size; i++) {
      long key = keys[i];
      int slot = (int) ((key * GOLDEN_RATIO_MULTIPLIER) >>> shift);
      while (table[slot] != 0 && keys[table[slot] - 1] != key) {
        slot = (slot + 1) & (slotCount - 1);
      }
      if (table[slot] == 0) {
        keys[keptCount] = key;
        buckets[keptCount] = buckets[i];
        table[slot] = ++keptCount;
      } else {
        buckets[table[slot] - 1] = Math.max(buckets[table[slot] - 1], buckets[i]);
      }
    }
    entries.size = keptCount;
  }

  /**
   * Sorts the entries by key. The JDK sorts only plain numbers fast, so each entry becomes one: the
   * high bits of its key, then its index. An insertion sort orders the keys that share those bits.
   */
  void sortByKey(BucketEntries entries) {
    int count = entries.size;
    long[] keys = entries.keys;
    long[] buckets = entries.buckets;
    if (sortKeys.length < count) {
      sortKeys = new long[keys.length];
      unsortedKeys = new long[keys.length];
      unsortedBuckets = new long[keys.length];
    }
    System.arraycopy(keys, 0, unsortedKeys, 0, count);
    System.arraycopy(buckets, 0, unsortedBuckets, 0, count);
    long minKey = Long.MAX_VALUE;
    long maxKey = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      minKey = Math.min(minKey, keys[i]);
      maxKey = Math.max(maxKey, keys[i]);
    }
    int indexWidth = BitPacking.computeWidth(count);
    int droppedWidth =
        Math.max(0, BitPacking.computeWidth(maxKey - minKey) + indexWidth - (Long.SIZE - 1));
    for (int i = 0; i < count; i++) {
      sortKeys[i] = ((keys[i] - minKey) >>> droppedWidth) << indexWidth | i;
    }
    Arrays.sort(sortKeys, 0, count);
    for (int i = 0; i < count; i++) {
      int source = (int) sortKeys[i] & ((1 << indexWidth) - 1);
      int target = i;
      for (; target > 0 && keys[target - 1] > unsortedKeys[source]; target--) {
        keys[target] = keys[target - 1];
        buckets[target] = buckets[target - 1];
      }
      keys[target] = unsortedKeys[source];
      buckets[target] = unsortedBuckets[source];
    }
  }
}
