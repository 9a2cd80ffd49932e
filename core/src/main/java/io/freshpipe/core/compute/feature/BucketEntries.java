package io.freshpipe.core.compute.feature;

import io.freshpipe.protocol.ByteWriter;
import java.util.Arrays;

/** Scratch space: keys with a bucket each, such as those of a {@link BucketMap} in a repack. */
final class BucketEntries {
  /** Covers a window of the default resolution. */
  private static final int HISTOGRAM_BUCKET_COUNT = 64;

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
    for (int i = 0; i < changes.size; i++) {
      sorted[i] = changes.getKey(i);
    }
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
      buckets[target--] = changes.getBucket(changes.findIndex(key));
    }
  }

  /** Keeps the entries from {@code firstBucket} on, and of those the newest {@code maxCount}. */
  void retainNewest(long firstBucket, int maxCount) {
    retainEntries(firstBucket, size);
    if (size > maxCount && !tryRetainByHistogram(maxCount)) {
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

  /** Returns false if the newest {@code maxCount} entries span too many buckets. */
  private boolean tryRetainByHistogram(int maxCount) {
    long newestBucket = Long.MIN_VALUE;
    for (int i = 0; i < size; i++) {
      newestBucket = Math.max(newestBucket, buckets[i]);
    }
    int[] countsByAge = new int[HISTOGRAM_BUCKET_COUNT + 1];
    for (int i = 0; i < size; i++) {
      countsByAge[(int) Math.min(newestBucket - buckets[i], HISTOGRAM_BUCKET_COUNT)]++;
    }
    int remainingCount = maxCount;
    for (int age = 0; age < HISTOGRAM_BUCKET_COUNT; age++) {
      if (countsByAge[age] >= remainingCount) {
        retainEntries(newestBucket - age, remainingCount);
        return true;
      }
      remainingCount -= countsByAge[age];
    }
    return false;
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
