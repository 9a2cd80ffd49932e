package io.freshpipe.core.history;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.record.ValueTag;
import java.util.Arrays;

/** One column of the current block, as {@link ColumnBuilder} encoded it. It starts all null. */
final class DecodedColumn {
  final byte[] tags = new byte[SegmentFormat.MAX_BLOCK_RECORDS];
  final long[] numbers = new long[SegmentFormat.MAX_BLOCK_RECORDS];
  final int[] stringStarts = new int[SegmentFormat.MAX_BLOCK_RECORDS];
  byte[] contents = new byte[0];

  void fillWithNulls() {
    Arrays.fill(tags, (byte) ValueTag.NULL);
    Arrays.fill(numbers, 0);
  }

  void decodePage(PageDecoder decoder, byte[] source, int start, int length) {
    contents = decoder.decodePage(source, start, length, contents);
    ByteReader reader = new ByteReader(contents);
    int valueCount = reader.readVarInt();
    int commonTag = reader.readByte();
    boolean hasDictionary = reader.readBoolean();
    Arrays.fill(numbers, 0, valueCount, 0);
    int planeCount = reader.readByte();
    for (int plane = 0; plane < planeCount; plane++) {
      addPlane(reader.skipBytes(valueCount), valueCount, plane * Byte.SIZE);
    }
    for (int i = 0; i < valueCount; i++) {
      numbers[i] = (numbers[i] >>> 1) ^ -(numbers[i] & 1);
    }
    if (commonTag == SegmentFormat.MIXED_TAGS) {
      System.arraycopy(contents, reader.skipBytes(valueCount), tags, 0, valueCount);
    } else {
      Arrays.fill(tags, 0, valueCount, (byte) commonTag);
    }
    if (hasDictionary) {
      resolveDictionary(reader, valueCount);
    } else if (commonTag == ValueTag.STRING || commonTag == SegmentFormat.MIXED_TAGS) {
      locateStrings(reader.getPosition(), valueCount);
    }
  }

  /** Replaces each number with the sum of it and all before it. */
  void accumulateDeltas(int valueCount) {
    long sum = 0;
    for (int i = 0; i < valueCount; i++) {
      sum += numbers[i];
      numbers[i] = sum;
    }
  }

  boolean isStringEqual(int index, byte[] other, int start, int length) {
    int ownStart = stringStarts[index];
    return Arrays.equals(
        contents, ownStart, ownStart + (int) numbers[index], other, start, start + length);
  }

  private void addPlane(int planeStart, int valueCount, int shift) {
    for (int i = 0; i < valueCount; i++) {
      numbers[i] |= (contents[planeStart + i] & 0xFFL) << shift;
    }
  }

  private void resolveDictionary(ByteReader reader, int valueCount) {
    int[] lengths = new int[reader.readVarInt()];
    int[] starts = new int[lengths.length];
    for (int entry = 0; entry < lengths.length; entry++) {
      lengths[entry] = reader.readVarInt();
      starts[entry] = reader.skipBytes(lengths[entry]);
    }
    for (int i = 0; i < valueCount; i++) {
      if (tags[i] == ValueTag.STRING) {
        stringStarts[i] = starts[(int) numbers[i]];
        numbers[i] = lengths[(int) numbers[i]];
      }
    }
  }

  private void locateStrings(int firstStart, int valueCount) {
    int position = firstStart;
    for (int i = 0; i < valueCount; i++) {
      stringStarts[i] = position;
      position += tags[i] == ValueTag.STRING ? (int) numbers[i] : 0;
    }
  }
}
