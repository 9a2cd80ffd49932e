package io.freshpipe.core.history;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.ValueTag;

/**
 * Collects one column of a block. Each value is a tag and a number, which for a string is its
 * length, or its index in a dictionary. Numbers are zigzag-encoded and stored as byte planes, least
 * significant first.
 */
final class ColumnBuilder {
  // Compressing a plane with this many distinct bytes saves too little (journal/segment-format.md).
  private static final int MIN_DISTINCT_BYTES_OF_RANDOM_PLANE = 48;

  private final byte[] plane = new byte[SegmentFormat.MAX_BLOCK_RECORDS];
  private final StringDictionary dictionary = new StringDictionary();
  private final byte[] tags = new byte[SegmentFormat.MAX_BLOCK_RECORDS];
  private final long[] numbers = new long[SegmentFormat.MAX_BLOCK_RECORDS];
  private final ByteWriter strings = new ByteWriter();
  private int valueCount;

  void addValue(int tag, long number) {
    tags[valueCount] = (byte) tag;
    numbers[valueCount++] = number;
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

  /** Encodes and empties the column. Returns the size of the output's incompressible prefix. */
  int flushTo(ByteWriter output) {
    boolean hasDictionary =
        strings.getSize() > 0
            && dictionary.replaceLengths(tags, numbers, valueCount, strings.getArray());
    long combinedBits = 0;
    int tagDifferences = 0;
    for (int i = 0; i < valueCount; i++) {
      numbers[i] = (numbers[i] << 1) ^ (numbers[i] >> 63);
      combinedBits |= numbers[i];
      tagDifferences |= tags[i] ^ tags[0];
    }
    output.writeVarLong(valueCount);
    output.writeByte(tagDifferences == 0 ? tags[0] : SegmentFormat.MIXED_TAGS);
    output.writeBoolean(hasDictionary);
    int plainLength =
        writePlanes(Long.BYTES - Long.numberOfLeadingZeros(combinedBits) / Byte.SIZE, output);
    output.writeRaw(tags, 0, tagDifferences == 0 ? 0 : valueCount);
    if (hasDictionary) {
      dictionary.writeEntries(strings.getArray(), output);
    } else {
      output.writeRaw(strings.getArray(), 0, strings.getSize());
    }
    strings.truncate(0);
    valueCount = 0;
    return plainLength;
  }

  private int writePlanes(int planeCount, ByteWriter output) {
    output.writeByte(planeCount);
    int plainLength = output.getSize();
    for (int shift = 0; shift < planeCount * Byte.SIZE; shift += Byte.SIZE) {
      for (int i = 0; i < valueCount; i++) {
        plane[i] = (byte) (numbers[i] >>> shift);
      }
      if (plainLength == output.getSize()
          && countDistinctBytes() >= MIN_DISTINCT_BYTES_OF_RANDOM_PLANE) {
        plainLength += valueCount;
      }
      output.writeRaw(plane, 0, valueCount);
    }
    return plainLength;
  }

  private int countDistinctBytes() {
    byte[] isPresent = new byte[256];
    for (int i = 0; i < valueCount; i++) {
      isPresent[plane[i] & 0xFF] = 1;
    }
    int distinctCount = 0;
    for (byte flag : isPresent) {
      distinctCount += flag;
    }
    return distinctCount;
  }
}
