package io.freshpipe.core.compute.feature;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive buckets of {@code stride} cells each, in ascending order. A bucket's {@code base} is
 * the index of its first cell, which holds the bucket number. A new bucket's other cells are 0.
 */
final class BucketPage {
  private static final int INITIAL_BUCKET_CAPACITY = 4;
  private static final int STRING_OVERHEAD_BYTES = 24;
  private static final int PACKED_OVERHEAD_BYTES = 96;

  long[] cells;

  /**
   * Parallel to {@link #cells} if any cell stands for a string or an {@link ExactSum}'s remainder,
   * and otherwise empty.
   */
  byte[][] strings;

  /** The number of cells in use. */
  int limit;

  final int stride;

  /**
   * The encoded buckets of a packed page, whose {@link #cells} have only the first one's number.
   */
  byte @Nullable [] packedBuckets;

  BucketPage(int stride, boolean hasStrings) {
    this.stride = stride;
    cells = new long[INITIAL_BUCKET_CAPACITY * stride];
    strings = new byte[hasStrings ? cells.length : 0][];
  }

  /** Returns the base of the first bucket at or after {@code bucket}, or {@link #limit}. */
  int findBase(long bucket) {
    if (limit == 0 || cells[0] >= bucket) {
      return 0;
    }
    if (cells[limit - stride] < bucket) {
      return limit;
    }
    // A busy key's buckets are consecutive.
    long guess = bucket - cells[0];
    if (guess < limit && guess * stride < limit && cells[(int) guess * stride] == bucket) {
      return (int) guess * stride;
    }
    int low = 0;
    int high = limit / stride;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (cells[middle * stride] < bucket) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low * stride;
  }

  void insertBucket(int base, long bucket) {
    ensureCapacity(limit + stride);
    if (base < limit) {
      copyCells(this, base, base + stride, limit - base);
    }
    limit += stride;
    cells[base] = bucket;
    Arrays.fill(cells, base + 1, base + stride, 0);
  }

  /** Leaves one bucket, without events. */
  void resetToEmptyBucket(long bucket) {
    limit = 0;
    insertBucket(0, bucket);
  }

  void removeBefore(int base) {
    limit -= base;
    copyCells(this, base, 0, limit);
  }

  /** Moves the buckets from {@code base} on to a new page. */
  BucketPage splitAt(int base) {
    BucketPage upper = new BucketPage(stride, strings.length > 0);
    upper.ensureCapacity(limit - base);
    upper.limit = limit - base;
    upper.copyCells(this, base, 0, upper.limit);
    limit = base;
    return upper;
  }

  long estimateHeapBytes() {
    if (packedBuckets != null) {
      return (long) packedBuckets.length + PACKED_OVERHEAD_BYTES;
    }
    long byteCount = (long) cells.length * Long.BYTES + (long) strings.length * Integer.BYTES;
    for (int i = 0; i < Math.min(limit, strings.length); i++) {
      byteCount += strings[i] == null ? 0 : STRING_OVERHEAD_BYTES + strings[i].length;
    }
    return byteCount;
  }

  /** Replaces the cells of a page that is not empty with {@code encodedBuckets}. */
  void packCells(byte[] encodedBuckets) {
    packedBuckets = encodedBuckets;
    cells = new long[] {cells[0]};
    strings = new byte[0][];
  }

  void allocateStrings() {
    if (strings.length == 0) {
      strings = new byte[cells.length][];
    }
  }

  /** Overwrites the bucket at {@code base}. */
  void copyBucket(BucketPage source, int sourceBase, int base) {
    if (source.strings.length > 0) {
      allocateStrings();
    }
    copyCells(source, sourceBase, base, stride);
  }

  void ensureCapacity(int cellCount) {
    if (cellCount > cells.length) {
      cells = Arrays.copyOf(cells, Math.max(cellCount, cells.length + cells.length / 4));
      if (strings.length > 0) {
        strings = Arrays.copyOf(strings, cells.length);
      }
    }
  }

  private void copyCells(BucketPage source, int sourceBase, int targetBase, int cellCount) {
    System.arraycopy(source.cells, sourceBase, cells, targetBase, cellCount);
    if (source.strings.length > 0) {
      System.arraycopy(source.strings, sourceBase, strings, targetBase, cellCount);
    }
  }
}
