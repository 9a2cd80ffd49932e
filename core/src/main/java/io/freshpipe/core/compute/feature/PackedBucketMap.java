package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.BucketMap.NO_BUCKET;

import io.freshpipe.protocol.BitPacking;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Arrays;

/**
 * A sorted map from key to bucket that is searched in its encoded form. An empty one has no bytes.
 *
 * <pre>
 * varint  entry count
 * varint  lowest bucket, signed
 * byte    width, then each entry's bucket minus the lowest
 * block*  up to 32 keys: the first minus the previous block's first, as a signed varint;
 *         a width; and for each further key, the number of absent keys before it
 * </pre>
 */
final class PackedBucketMap {
  private static final int BLOCK_SIZE = 32;
  private static final byte[] NO_BYTES = new byte[0];
  private static final long[] NO_BLOCKS = new long[0];

  private byte[] array = NO_BYTES;
  private int length;
  private int size;
  private long minBucket;
  private int bucketWidth;
  private int bucketsStart;
  // Each block's first key and the position of its width. Built at the first search.
  private long[] blocks = NO_BLOCKS;
  private int blockCount;

  void clear() {
    length = 0;
    size = 0;
    blockCount = 0;
  }

  /** Replaces the content with a copy of an encoding. */
  void load(byte[] source, int start, int sourceLength) {
    clear();
    int capacity = sourceLength + Long.BYTES;
    if (array.length < capacity) {
      array = new byte[capacity + capacity / 16];
    }
    System.arraycopy(source, start, array, 0, sourceLength);
    readHeader(0, sourceLength);
  }

  /**
   * Replaces the content with the next result of {@link #writeTo} in {@code source}, without a
   * copy. The map must only be searched from then on.
   */
  void referToNext(ByteReader source) {
    clear();
    array = source.getArray();
    int encodingLength = source.readVarInt();
    readHeader(source.skipBytes(encodingLength), encodingLength);
  }

  private void readHeader(int start, int encodingLength) {
    length = encodingLength;
    if (length > 0) {
      ByteReader reader = new ByteReader(array, start, length);
      size = reader.readVarInt();
      minBucket = reader.readSignedVarLong();
      bucketWidth = reader.readByte();
      bucketsStart = reader.getPosition();
    }
  }

  /** Replaces the content with {@code entries}, whose keys it overwrites. */
  void encodeEntries(BucketEntries entries) {
    ByteWriter output = entries.encoding;
    output.truncate(0);
    if (entries.size > 0) {
      writeBuckets(entries.buckets, entries.size, output);
      long previousFirstKey = 0;
      for (int start = 0; start < entries.size; start += BLOCK_SIZE) {
        output.writeSignedVarLong(entries.keys[start] - previousFirstKey);
        previousFirstKey = entries.keys[start];
        writeGaps(entries.keys, start, Math.min(BLOCK_SIZE, entries.size - start) - 1, output);
      }
    }
    load(output.getArray(), 0, output.getSize());
  }

  /** Fills {@code entries}, which must be empty and have the capacity. */
  void decodeEntries(BucketEntries entries) {
    indexBlocks();
    long[] keys = entries.keys;
    for (int block = 0; block < blockCount; block++) {
      int start = block * BLOCK_SIZE;
      int gapCount = Math.min(BLOCK_SIZE, size - start) - 1;
      int position = (int) blocks[2 * block + 1];
      int width = array[position];
      BitPacking.readValues(array, position + 1, gapCount, 1, width, keys, start + 1, 1);
      long key = blocks[2 * block];
      keys[start] = key;
      for (int i = start + 1; i <= start + gapCount; i++) {
        key += keys[i];
        keys[i] = key;
      }
    }
    BitPacking.readValues(array, bucketsStart, size, minBucket, bucketWidth, entries.buckets, 0, 1);
    entries.size = size;
  }

  /** Returns the bucket of {@code key}, or {@link BucketMap#NO_BUCKET}. */
  long findBucket(long key) {
    indexBlocks();
    if (blockCount == 0) {
      return NO_BUCKET;
    }
    // The last block that starts at or before the key, or else the first.
    int block = 0;
    for (int count = blockCount; count > 1; count -= count / 2) {
      int middle = block + count / 2;
      block = blocks[2 * middle] <= key ? middle : block;
    }
    int start = block * BLOCK_SIZE;
    int gapCount = Math.min(BLOCK_SIZE, size - start) - 1;
    int position = (int) blocks[2 * block + 1];
    int width = array[position];
    long current = blocks[2 * block];
    int index = 0;
    if (BitPacking.isSingleLoad(array, position + 1, gapCount, width)) {
      long mask = (1L << width) - 1;
      for (int bitIndex = 0; index < gapCount && current < key; index++, bitIndex += width) {
        current += (BitPacking.loadBits(array, position + 1, bitIndex) & mask) + 1;
      }
    }
    for (; index < gapCount && current < key; index++) {
      current += BitPacking.readValue(array, position + 1, index, width) + 1;
    }
    return current == key ? getBucket(start + index) : NO_BUCKET;
  }

  /** See {@link RowSection#prefetchEntries}. */
  long prefetchEntries() {
    return (long) array.length + blocks.length;
  }

  int countFrom(long firstBucket) {
    if (!hasBucketBefore(firstBucket)) {
      return size;
    }
    int count = 0;
    if (BitPacking.isSingleLoad(array, bucketsStart, size, bucketWidth)) {
      long mask = (1L << bucketWidth) - 1;
      long lastExcluded = firstBucket - minBucket - 1;
      for (int i = 0, bitIndex = 0; i < size; i++, bitIndex += bucketWidth) {
        long value = BitPacking.loadBits(array, bucketsStart, bitIndex) & mask;
        count += (int) ((lastExcluded - value) >>> (Long.SIZE - 1));
      }
      return count;
    }
    for (int i = 0; i < size; i++) {
      count += getBucket(i) >= firstBucket ? 1 : 0;
    }
    return count;
  }

  boolean hasBucketBefore(long bucket) {
    return size > 0 && minBucket < bucket;
  }

  /** Returns the lowest bucket of a map that is not empty. */
  long getMinBucket() {
    return minBucket;
  }

  int getSize() {
    return size;
  }

  int getByteCount() {
    return length;
  }

  /** Writes the encoding with its length. */
  void writeTo(ByteWriter output) {
    output.writeBytes(array, 0, length);
  }

  /** Frees the capacity that larger contents have left. */
  void trimArrays() {
    int capacity = length + Long.BYTES;
    if (array.length > capacity + capacity / 8) {
      array = Arrays.copyOf(array, capacity);
      blocks = blockCount == 0 ? NO_BLOCKS : Arrays.copyOf(blocks, 2 * blockCount);
    }
  }

  long estimateHeapBytes() {
    return array.length + (long) blocks.length * Long.BYTES;
  }

  private long getBucket(int index) {
    return minBucket + BitPacking.readValue(array, bucketsStart, index, bucketWidth);
  }

  private void indexBlocks() {
    if (blockCount > 0 || size == 0) {
      return;
    }
    blockCount = Math.ceilDiv(size, BLOCK_SIZE);
    if (blocks.length < 2 * blockCount) {
      blocks = new long[2 * (blockCount + blockCount / 8)];
    }
    ByteReader reader = new ByteReader(array, bucketsStart, array.length - bucketsStart);
    reader.skipBytes(BitPacking.computeByteCount(size, bucketWidth));
    long key = 0;
    for (int block = 0; block < blockCount; block++) {
      key += reader.readSignedVarLong();
      blocks[2 * block] = key;
      blocks[2 * block + 1] = reader.getPosition();
      int gapCount = Math.min(BLOCK_SIZE, size - block * BLOCK_SIZE) - 1;
      reader.skipBytes(BitPacking.computeByteCount(gapCount, reader.readByte()));
    }
  }

  private static void writeBuckets(long[] buckets, int count, ByteWriter output) {
    long min = buckets[0];
    long max = min;
    for (int i = 1; i < count; i++) {
      min = Math.min(min, buckets[i]);
      max = Math.max(max, buckets[i]);
    }
    int width = BitPacking.computeWidth(max - min);
    output.writeVarLong(count);
    output.writeSignedVarLong(min);
    output.writeByte(width);
    BitPacking.writeValues(buckets, 0, count, min, width, output);
  }

  private static void writeGaps(long[] keys, int start, int gapCount, ByteWriter output) {
    long combinedBits = 0;
    for (int i = start; i < start + gapCount; i++) {
      keys[i] = keys[i + 1] - keys[i] - 1;
      combinedBits |= keys[i];
    }
    int width = BitPacking.computeWidth(combinedBits);
    output.writeByte(width);
    BitPacking.writeValues(keys, start, gapCount, 0, width, output);
  }
}
