package io.freshpipe.core.compute.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts one input's values in each bucket. A bucket stays encoded until it takes an update, and a
 * row that stays decoded also keeps the window's total current. The encoding is each bucket's
 * difference from the previous one, its number of values, and their entries.
 */
abstract class ValueCounts extends RowSection {
  private static final int MAP_ENTRY_BYTES = 64;
  private static final int HEAP_BYTES_PER_ENCODED_BYTE = 16;

  final Input input;
  private final Window window;
  private final NavigableMap<Long, Bucket> buckets = new TreeMap<>();
  private long firstBucket;
  // The heap that the buckets would take if all were decoded.
  private long bucketBytes;
  private @Nullable CountTable total;
  private long totalFirstBucket;

  private static final class Bucket {
    // Null while the bucket is the other two fields.
    @Nullable CountTable counts;
    byte[] entries = Updates.NO_BYTES;
    int entryCount;

    long estimateHeapBytes() {
      return counts == null
          ? CountTable.estimateHeapBytes(entryCount, entries.length)
          : counts.estimateHeapBytes();
    }
  }

  ValueCounts(Input input, Window window) {
    this.input = input;
    this.window = window;
  }

  /** Returns the index of an update's value in {@code counts}; see {@link CountTable#openValue}. */
  abstract int openValue(CountTable counts, Updates updates, int index);

  abstract void writeEntries(CountTable counts, ByteWriter output);

  /** Adds the entries of {@code source} to {@code counts}, multiplied by {@code sign}. */
  abstract void readEntries(ByteReader source, CountTable counts, int sign);

  abstract void skipEntries(ByteReader source, int entryCount);

  /** Returns how many values a bucket may have before {@link #removeRareValues} is called. */
  int getMaxValueCount() {
    return Integer.MAX_VALUE;
  }

  void removeRareValues(CountTable counts) {}

  /** Returns the counts of the window at {@code time}, of which some may be 0. */
  final CountTable computeTotal(long time) {
    if (total == null) {
      total = new CountTable();
      totalFirstBucket = Long.MAX_VALUE;
    }
    long fromBucket = window.computeFirstBucket(time);
    int sign = fromBucket < totalFirstBucket ? 1 : -1;
    for (Bucket bucket :
        buckets
            .subMap(Math.min(fromBucket, totalFirstBucket), Math.max(fromBucket, totalFirstBucket))
            .values()) {
      addBucket(total, bucket, sign);
    }
    totalFirstBucket = fromBucket;
    return total;
  }

  @Override
  final void reset(long evictionTime) {
    total = null;
    buckets.clear();
    bucketBytes = 0;
    setEvictionTime(evictionTime);
  }

  @Override
  final void setEvictionTime(long evictionTime) {
    firstBucket = window.computeFirstBucket(evictionTime);
    while (!buckets.isEmpty() && buckets.firstKey() < firstBucket) {
      Map.Entry<Long, Bucket> oldest = buckets.pollFirstEntry();
      bucketBytes -= oldest.getValue().estimateHeapBytes();
      addToTotal(oldest.getKey(), oldest.getValue(), -1);
    }
  }

  @Override
  final void addUpdates(Updates updates, int start, int end, SectionScratch scratch) {
    byte[] presence = updates.presence[input.index()];
    long resolution = window.resolutionMillis();
    for (int i = start; i < end; ) {
      long number = window.computeBucket(Updates.extractEventTime(updates.ranks[i]));
      if (presence[i] == 0 || number < firstBucket) {
        i++;
        continue;
      }
      CountTable counts = beginChange(number);
      for (int runEnd = updates.findBucketEnd(i + 1, end, number * resolution, resolution);
          i < runEnd;
          i++) {
        if (presence[i] != 0) {
          countValue(number, counts, openValue(counts, updates, i), 1);
        }
      }
      endChange(counts);
    }
  }

  /** Returns the counts of a bucket that has not expired, for {@link #endChange}. */
  final CountTable beginChange(long number) {
    Bucket bucket = buckets.get(number);
    if (bucket == null) {
      bucket = new Bucket();
      buckets.put(number, bucket);
    } else {
      bucketBytes -= bucket.estimateHeapBytes();
    }
    CountTable counts = bucket.counts;
    if (counts == null) {
      counts = new CountTable();
      addBucket(counts, bucket, 1);
      bucket.counts = counts;
      bucket.entries = Updates.NO_BYTES;
    }
    return counts;
  }

  /** Adds {@code count} to the value at {@code index} of the counts of bucket {@code number}. */
  final void countValue(long number, CountTable counts, int index, long count) {
    counts.addCount(index, count);
    if (total != null && number >= totalFirstBucket) {
      total.addCount(total.openValue(counts, index), count);
    }
    if (counts.size > getMaxValueCount()) {
      Bucket bucket = buckets.floorEntry(number).getValue();
      addToTotal(number, bucket, -1);
      removeRareValues(counts);
      addToTotal(number, bucket, 1);
    }
  }

  final void endChange(CountTable counts) {
    bucketBytes += counts.estimateHeapBytes();
  }

  @Override
  final SectionCombiner createCombiner(long evictionTime) {
    return new CountCombiner(this, window, window.computeFirstBucket(evictionTime));
  }

  @Override
  final long removeExpired(SectionScratch scratch) {
    return bucketBytes / HEAP_BYTES_PER_ENCODED_BYTE;
  }

  @Override
  final void writeTo(ByteWriter output, SectionScratch scratch) {
    long previousNumber = 0;
    for (Map.Entry<Long, Bucket> entry : buckets.entrySet()) {
      output.writeSignedVarLong(entry.getKey() - previousNumber);
      previousNumber = entry.getKey();
      Bucket bucket = entry.getValue();
      if (bucket.counts == null) {
        output.writeVarLong(bucket.entryCount);
        output.writeRaw(bucket.entries, 0, bucket.entries.length);
      } else {
        output.writeVarLong(bucket.counts.size);
        writeEntries(bucket.counts, output);
      }
    }
  }

  @Override
  final void readFrom(ByteReader source) {
    for (long number = 0; source.hasRemaining(); ) {
      number += source.readSignedVarLong();
      Bucket bucket = new Bucket();
      bucket.entryCount = source.readVarInt();
      int start = source.getPosition();
      skipEntries(source, bucket.entryCount);
      if (number >= firstBucket) {
        bucket.entries = Arrays.copyOfRange(source.getArray(), start, source.getPosition());
        buckets.put(number, bucket);
        bucketBytes += bucket.estimateHeapBytes();
      }
    }
  }

  @Override
  final long estimateHeapBytes() {
    return bucketBytes
        + (long) buckets.size() * MAP_ENTRY_BYTES
        + (total == null ? 0 : total.estimateHeapBytes());
  }

  @Override
  final int getExtraGrowthBytes() {
    return MAP_ENTRY_BYTES + (int) CountTable.estimateHeapBytes(0, 0);
  }

  private void addToTotal(long number, Bucket bucket, int sign) {
    if (total != null && number >= totalFirstBucket) {
      addBucket(total, bucket, sign);
      // Otherwise a row that is no longer read would collect values without limit.
      total = total.zeroCount > total.size / 2 ? null : total;
    }
  }

  private void addBucket(CountTable target, Bucket bucket, int sign) {
    if (bucket.counts == null) {
      readEntries(new ByteReader(bucket.entries), target, sign);
    } else {
      target.addTable(bucket.counts, sign);
    }
  }
}
