package io.freshpipe.core.compute.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/**
 * Maps each key to the newest bucket in which it occurred. Most entries are packed, in two or three
 * bytes if the keys are dense. Changes collect in a hash table until the owner repacks the map.
 */
final class BucketMap {
  static final long NO_BUCKET = Long.MIN_VALUE;

  private static final int MIN_CHANGES_PER_REPACK = 512;
  private static final int MAX_ENTRIES_PER_CHANGE = 8;
  private static final int OBJECT_OVERHEAD_BYTES = 200;

  private final PackedBucketMap packed = new PackedBucketMap();
  private final BucketChanges changes = new BucketChanges();
  private int newKeyCount;

  interface RaiseListener {
    /** {@code previousBucket} is {@link #NO_BUCKET} for a new key. */
    void onBucketRaised(long previousBucket, long bucket);
  }

  void clear() {
    packed.clear();
    changes.clear();
    newKeyCount = 0;
  }

  /** Returns the number of entries, including expired ones that have not been removed. */
  int getSize() {
    return packed.getSize() + newKeyCount;
  }

  /**
   * Raises a key's bucket to {@code bucket}, and returns the previous one or {@link #NO_BUCKET}.
   */
  long raiseBucket(long key, long bucket) {
    int index = changes.findIndex(key);
    if (index < 0) {
      long packedBucket = packed.findBucket(key);
      // A small map keeps an unchanged entry too, where it is found faster the next time.
      if (packedBucket >= bucket && packed.getSize() > MIN_CHANGES_PER_REPACK) {
        return packedBucket;
      }
      newKeyCount += packedBucket == NO_BUCKET ? 1 : 0;
      index = changes.addEntry(key, packedBucket);
    }
    long previousBucket = changes.getBucket(index);
    changes.setBucket(index, Math.max(previousBucket, bucket));
    return previousBucket;
  }

  /** See {@link RowSection#prefetchEntries}. */
  long prefetchEntries() {
    return packed.prefetchEntries() + changes.prefetchEntries();
  }

  int countFrom(long firstBucket) {
    int count = packed.countFrom(firstBucket);
    for (int i = 0; i < changes.size; i++) {
      count +=
          changes.getBucket(i) >= firstBucket && changes.getPackedBucket(i) < firstBucket ? 1 : 0;
    }
    return count;
  }

  /** Returns whether the changes are so many that a repack costs a constant time for each. */
  boolean isRepackDue() {
    return changes.size >= MIN_CHANGES_PER_REPACK
        && changes.size * MAX_ENTRIES_PER_CHANGE >= packed.getSize();
  }

  /** Copies all entries to {@code entries}. */
  void listEntries(BucketEntries entries) {
    entries.reset(getSize());
    packed.decodeEntries(entries);
    entries.mergeChanges(changes, newKeyCount);
  }

  /**
   * Packs the newest {@code maxCount} entries from {@code firstBucket} on, and removes the rest.
   */
  void repack(long firstBucket, int maxCount, BucketEntries scratch) {
    if (changes.size > 0 || packed.hasBucketBefore(firstBucket)) {
      listEntries(scratch);
      packEntries(scratch, firstBucket, maxCount);
    }
  }

  /**
   * Does what {@link #raiseBucket} for many keys and then {@link #repack} would, in one pass.
   *
   * @param sorted has the additions from {@code start} to {@code end - 1}, in order of key. A key
   *     may occur several times.
   */
  void mergeEntries(
      BucketEntries sorted,
      int start,
      int end,
      long firstBucket,
      int maxCount,
      RaiseListener listener,
      SectionScratch scratch) {
    BucketEntries previous = scratch.entries;
    listEntries(previous);
    BucketEntries merged = scratch.mergedEntries;
    merged.reset(previous.size + end - start);
    long[] keys = merged.keys;
    long[] buckets = merged.buckets;
    int source = 0;
    int count = 0;
    for (int i = start; i < end; i++) {
      long key = sorted.keys[i];
      for (; source < previous.size && previous.keys[source] <= key; source++) {
        keys[count] = previous.keys[source];
        buckets[count++] = previous.buckets[source];
      }
      if (count == 0 || keys[count - 1] != key) {
        keys[count] = key;
        buckets[count++] = NO_BUCKET;
      }
      if (sorted.buckets[i] > buckets[count - 1]) {
        listener.onBucketRaised(buckets[count - 1], sorted.buckets[i]);
        buckets[count - 1] = sorted.buckets[i];
      }
    }
    System.arraycopy(previous.keys, source, keys, count, previous.size - source);
    System.arraycopy(previous.buckets, source, buckets, count, previous.size - source);
    merged.size = count + previous.size - source;
    packEntries(merged, firstBucket, maxCount);
  }

  /** Replaces the content with the newest {@code maxCount} entries from {@code firstBucket} on. */
  void packEntries(BucketEntries sorted, long firstBucket, int maxCount) {
    sorted.retainNewest(firstBucket, maxCount);
    clear();
    packed.encodeEntries(sorted);
  }

  /** Frees the table of changes if it is empty, and unused capacity. */
  void releaseSpareMemory() {
    packed.trimArrays();
    changes.releaseArrays();
  }

  /** Returns a lower bound of the buckets, after {@link #repack} has left some entries. */
  long getMinBucket() {
    return packed.getMinBucket();
  }

  /** Returns the size of the encoding as of the last {@link #repack}. */
  int getPackedBytes() {
    return packed.getByteCount();
  }

  /** Writes the entries as of the last {@link #repack}. */
  void writeTo(ByteWriter output) {
    packed.writeTo(output);
  }

  /** Loads an empty map. */
  void readFrom(ByteReader input) {
    int length = input.readVarInt();
    packed.load(input.getArray(), input.skipBytes(length), length);
  }

  long estimateHeapBytes() {
    return OBJECT_OVERHEAD_BYTES + packed.estimateHeapBytes() + changes.estimateHeapBytes();
  }
}
