package io.freshpipe.core.compute.feature;

import io.freshpipe.protocol.BitPacking;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/**
 * Encodes a page of integer cells by column, since a cell varies little from bucket to bucket. Each
 * column is a width with two flags, its lowest value unless that is 0, and the differences from
 * that value. Bucket numbers are stored minus their index, so that consecutive ones take no bits. A
 * column is stored minus its {@link BucketLayout#getSimilarColumn} if that is narrower.
 */
final class BucketColumns {
  private static final int HAS_BASE = 1;
  private static final int IS_RELATIVE = 2;
  private static final int FLAG_COUNT = 2;
  private static final int SAMPLE_STEP = 4;

  private BucketColumns() {}

  /** Writes all buckets of {@code page}, and overwrites {@code values}. */
  static void writePage(BucketPage page, BucketLayout layout, long[] values, ByteWriter output) {
    int stride = page.stride;
    int count = page.limit / stride;
    for (int column = 0; column < stride; column++) {
      int similarColumn = layout.getSimilarColumn(column);
      boolean isRelative = similarColumn != 0 && isDifferenceNarrower(page, column, similarColumn);
      long min = Long.MAX_VALUE;
      long max = Long.MIN_VALUE;
      for (int i = 0; i < count; i++) {
        long predicted = isRelative ? page.cells[i * stride + similarColumn] : column == 0 ? i : 0;
        values[i] = page.cells[i * stride + column] - predicted;
        min = Math.min(min, values[i]);
        max = Math.max(max, values[i]);
      }
      int width = BitPacking.computeWidth(max - min);
      long base = BitPacking.computeWidth(max | min) == width ? 0 : min;
      output.writeVarLong(
          width << FLAG_COUNT | (isRelative ? IS_RELATIVE : 0) | (base == 0 ? 0 : HAS_BASE));
      if (base != 0) {
        output.writeSignedVarLong(base);
      }
      BitPacking.writeValues(values, 0, count, base, width, output);
    }
  }

  /** Reads {@code count} buckets into an empty page. */
  static void readPage(BucketPage page, BucketLayout layout, int count, ByteReader input) {
    int stride = page.stride;
    page.ensureCapacity(count * stride);
    page.limit = count * stride;
    long[] cells = page.cells;
    for (int column = 0; column < stride; column++) {
      int prefix = input.readVarInt();
      int width = prefix >> FLAG_COUNT;
      long base = (prefix & HAS_BASE) == 0 ? 0 : input.readSignedVarLong();
      int start = input.skipBytes(BitPacking.computeByteCount(count, width));
      BitPacking.readValues(input.getArray(), start, count, base, width, cells, column, stride);
      if ((prefix & IS_RELATIVE) != 0) {
        int similarColumn = layout.getSimilarColumn(column);
        for (int i = 0; i < count; i++) {
          cells[i * stride + column] += cells[i * stride + similarColumn];
        }
      }
    }
    for (int i = 0; i < count; i++) {
      cells[i * stride] += i;
    }
  }

  /** Compares the magnitudes in a sample of the buckets. A wrong result only costs space. */
  private static boolean isDifferenceNarrower(BucketPage page, int column, int similarColumn) {
    long plainSum = 0;
    long differenceSum = 0;
    for (int base = 0; base < page.limit; base += SAMPLE_STEP * page.stride) {
      plainSum += Math.abs(page.cells[base + column]);
      differenceSum += Math.abs(page.cells[base + column] - page.cells[base + similarColumn]);
    }
    return differenceSum < plainSum;
  }
}
