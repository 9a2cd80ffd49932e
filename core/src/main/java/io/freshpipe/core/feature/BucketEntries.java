package io.freshpipe.core.feature;

import io.freshpipe.protocol.ByteWriter;
import java.util.Arrays;

/** Scratch space: keys with a bucket each, such as those of a {@link BucketMap} in a repack. */
final class BucketEntries {
  final ByteWriter encoding = new ByteWriter();
  long[] keys = new long[0];
  long[] buckets = new long[0];
  int size;

  private long[] sorted = new long[0];

  /** Empties the list, and ensures space for {@code capacity} entries. */
  void reset(int capacity) {
    size = 0;
    if (keys.length < capacity) {
      keys = new long[capacity + capacity / 2];
      buckets = new long[keys.length];
      sorted = new long[keys.length];
    }
  }

  void addEntry(long key, long bucket) {
    if (size == keys.length) {
      keys = Arrays.copyOf(keys, Math.max(16, 2 * size));
      buckets = Arrays.copyOf(buckets, keys.length);
      sorted = new long[keys.length];
    }
    keys[size] = key;
    buckets[size++] = bucket;
  }

  /** Merges in {@code changes}, of whose keys {@code newKeyCount} are not in the list. */
  void mergeChanges(BucketChanges changes, int newKeyCount) {
    System.arraycopy(changes.keys, 0, sorted, 0, changes.size);
    Arrays.sort(sorted, 0, changes.size);
    int source = size - 1;
    size += newKeyCount;
    int target = size - 1;
    for (int i = changes.size - 1; i >= 0; i--) {
      long key = sorted[i];
      for (; source >= 0 && keys[source] > key; source--, target--) {
        keys[target] = keys[source];
        buckets[target] = buckets[source];
      }
      source -= source >= 0 && keys[source] == key ? 1 : 0;
      keys[target] = key;
      buckets[target--] = changes.buckets[changes.findIndex(key)];
    }
  }

  /** Keeps the entries from {@code firstBucket} on, and of those the newest {@code maxCount}. */
  void retainNewest(long firstBucket, int maxCount) {
    retainEntries(firstBucket, size);
    if (size > maxCount) {
      System.arraycopy(buckets, 0, sorted, 0, size);
      Arrays.sort(sorted, 0, size);
      int start = size - maxCount;
      int tieCount = 1;
      while (tieCount < maxCount && sorted[start + tieCount] == sorted[start]) {
        tieCount++;
      }
      retainEntries(sorted[start], tieCount);
    }
  }

  /** Keeps the entries after {@code oldestBucket}, and at most {@code tieCount} entries in it. */
  private void retainEntries(long oldestBucket, int tieCount) {
    int remainingTieCount = tieCount;
    int newSize = 0;
    for (int i = 0; i < size; i++) {
      if (buckets[i] > oldestBucket || (buckets[i] == oldestBucket && remainingTieCount-- > 0)) {
        keys[newSize] = keys[i];
        buckets[newSize++] = buckets[i];
      }
    }
    size = newSize;
  }
}
