package io.freshpipe.core.history;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.record.ValueTag;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** One column of the current block, as {@link ColumnBuilder} encoded it. It starts all null. */
final class DecodedColumn {
  private static final VarHandle BIG_ENDIAN_LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  final byte[] tags;
  final long[] numbers;
  final int[] stringStarts;
  byte[] contents = new byte[0];

  /** Whether any value has {@link SegmentFormat#KEY_TAG}. */
  boolean hasKeyTags;

  DecodedColumn() {
    this(SegmentFormat.MAX_BLOCK_RECORDS);
  }

  DecodedColumn(int capacity) {
    tags = new byte[capacity];
    numbers = new long[capacity];
    stringStarts = new int[capacity];
  }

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
    hasKeyTags = commonTag == SegmentFormat.KEY_TAG;
    if (commonTag == SegmentFormat.MIXED_TAGS) {
      System.arraycopy(contents, reader.skipBytes(valueCount), tags, 0, valueCount);
      for (int i = 0; i < valueCount; i++) {
        hasKeyTags |= tags[i] == SegmentFormat.KEY_TAG;
      }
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

  /** Returns a string's first 8 bytes, padded with zeros. Unsigned order agrees with theirs. */
  long getStringPrefix(int index) {
    int start = stringStarts[index];
    int length = (int) numbers[index];
    if (length > 0 && start + Long.BYTES <= contents.length) {
      long mask = -1L << (Byte.SIZE * Math.max(0, Long.BYTES - length));
      return (long) BIG_ENDIAN_LONG_VIEW.get(contents, start) & mask;
    }
    long prefix = 0;
    for (int i = 0; i < Long.BYTES; i++) {
      prefix = prefix << Byte.SIZE | (i < length ? contents[start + i] & 0xFF : 0);
    }
    return prefix;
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
