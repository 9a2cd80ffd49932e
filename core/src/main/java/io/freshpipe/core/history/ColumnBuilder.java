package io.freshpipe.core.history;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.ValueTag;

/**
 * Collects one column of a block. Each value is a tag and a number, which for a string is its
 * length. Numbers are zigzag-encoded and stored as byte planes, least significant first.
 */
final class ColumnBuilder {
  private final byte[] tags = new byte[SegmentFormat.MAX_BLOCK_RECORDS];
  private final long[] numbers = new long[SegmentFormat.MAX_BLOCK_RECORDS];
  private final ByteWriter strings = new ByteWriter();
  private int valueCount;

  void addValue(int tag, long number) {
    tags[valueCount] = (byte) tag;
    numbers[valueCount++] = (number << 1) ^ (number >> 63);
  }

  void addString(byte[] source, int start, int length) {
    addValue(ValueTag.STRING, length);
    strings.writeRaw(source, start, length);
  }

  /** Adds nulls until the column has {@code targetCount} values. */
  void padWithNulls(int targetCount) {
    while (valueCount < targetCount) {
      addValue(ValueTag.NULL, 0);
    }
  }

  /** Encodes the column, and empties it for the next block. */
  void flushTo(ByteWriter output) {
    long combinedBits = 0;
    int tagDifferences = 0;
    for (int i = 0; i < valueCount; i++) {
      combinedBits |= numbers[i];
      tagDifferences |= tags[i] ^ tags[0];
    }
    output.writeVarLong(valueCount);
    output.writeByte(tagDifferences == 0 ? tags[0] : SegmentFormat.MIXED_TAGS);
    if (tagDifferences != 0) {
      output.writeRaw(tags, 0, valueCount);
    }
    int planeCount = Long.BYTES - Long.numberOfLeadingZeros(combinedBits) / Byte.SIZE;
    output.writeByte(planeCount);
    byte[] plane = tags;
    for (int shift = 0; shift < planeCount * Byte.SIZE; shift += Byte.SIZE) {
      for (int i = 0; i < valueCount; i++) {
        plane[i] = (byte) (numbers[i] >>> shift);
      }
      output.writeRaw(plane, 0, valueCount);
    }
    output.writeRaw(strings.getArray(), 0, strings.getSize());
    strings.truncate(0);
    valueCount = 0;
  }
}
