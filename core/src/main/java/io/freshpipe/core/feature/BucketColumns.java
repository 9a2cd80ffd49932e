package io.freshpipe.core.feature;

import io.freshpipe.protocol.BitPacking;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/**
 * Encodes a page of integer cells by column, since a cell varies little from bucket to bucket. Each
 * column is a width byte, its lowest value unless that is 0, and the differences from that value.
 * Bucket numbers are stored minus their index, so that consecutive ones take no bits.
 */
final class BucketColumns {
  private static final int HAS_BASE = 0x80;

  private BucketColumns() {}

  /** Writes all buckets of {@code page}, and overwrites {@code values}. */
  static void writePage(BucketPage page, int stride, long[] values, ByteWriter output) {
    int count = page.limit / stride;
    long[] cells = page.cells;
    for (int column = 0; column < stride; column++) {
      int step = column == 0 ? 1 : 0;
      long min = Long.MAX_VALUE;
      long max = Long.MIN_VALUE;
      for (int i = 0; i < count; i++) {
        long value = cells[i * stride + column] - (long) i * step;
        values[i] = value;
        min = Math.min(min, value);
        max = Math.max(max, value);
      }
      int width = BitPacking.computeWidth(max - min);
      long base = BitPacking.computeWidth(max | min) == width ? 0 : min;
      output.writeByte(width | (base == 0 ? 0 : HAS_BASE));
      if (base != 0) {
        output.writeSignedVarLong(base);
      }
      BitPacking.writeValues(values, 0, count, base, width, output);
    }
  }

  /** Reads {@code count} buckets into an empty page. */
  static void readPage(BucketPage page, int stride, int count, ByteReader input) {
    page.ensureCapacity(count * stride);
    page.limit = count * stride;
    long[] cells = page.cells;
    byte[] array = input.getArray();
    for (int column = 0; column < stride; column++) {
      int prefix = input.readByte();
      int width = prefix & ~HAS_BASE;
      long base = prefix == width ? 0 : input.readSignedVarLong();
      int start = input.skipBytes(BitPacking.computeByteCount(count, width));
      BitPacking.readValues(array, start, count, base, width, cells, column, stride);
    }
    for (int i = 0; i < count; i++) {
      cells[i * stride] += i;
    }
  }
}
