package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.record.ValueTag;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One column of the current block, as {@link ColumnEncoder} encoded it. It starts all null. */
final class DecodedColumn {
  /** The arrays that have an element for each value. */
  static final int BYTES_PER_VALUE = 2 + Long.BYTES + Integer.BYTES;

  private static final VarHandle BIG_ENDIAN_LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  final byte[] tags;
  final long[] numbers;
  final int[] stringStarts;

  /** The array that holds the strings: {@link #page} or {@link #text}. */
  byte[] contents = new byte[0];

  /** Whether any value has {@link SegmentFormat#KEY_TAG}. */
  boolean hasKeyTags;

  int decodedCount;

  private byte[] page = contents;
  private byte[] text = contents;
  private ColumnEncoding encoding = ColumnEncoding.NUMBERS;
  private byte[] entryIndexes = contents;
  private boolean hasEntryIndexes;

  DecodedColumn() {
    this(SegmentFormat.MAX_BLOCK_RECORDS);
  }

  DecodedColumn(int capacity) {
    tags = new byte[capacity];
    numbers = new long[capacity];
    stringStarts = new int[capacity];
  }

  long getBufferBytes() {
    return (long) page.length + text.length;
  }

  void releaseBuffers() {
    contents = new byte[0];
    page = contents;
    text = contents;
  }

  void fillWithNulls() {
    hasEntryIndexes = false;
    Arrays.fill(tags, (byte) ValueTag.NULL);
    Arrays.fill(numbers, 0);
  }

  /** {@code positions} are the block's decoded positions, which only time columns need. */
  void decodePage(PageDecoder decoder, byte[] source, int start, int length, long[] positions) {
    page = decoder.decodePage(source, start, length, page);
    contents = page;
    hasEntryIndexes = false;
    ByteReader reader = new ByteReader(page);
    int valueCount = reader.readVarInt();
    decodedCount = valueCount;
    int commonTag = reader.readByte();
    encoding = reader.readCode(ColumnEncoding.CONSTANTS);
    if (hasPlanes()) {
      decodePlanes(reader, valueCount, commonTag);
      return;
    }
    int storedCount = readTags(reader, valueCount, commonTag);
    switch (encoding) {
      case POSITIONS -> PositionCodec.readPositions(reader, numbers, storedCount);
      case TIMES -> PositionCodec.readTimes(reader, numbers, positions, storedCount);
      case SORTED_STRINGS -> SortedStrings.readStrings(reader, storedCount, this);
      case NUMBERED_STRINGS -> NumberedStrings.readStrings(reader, storedCount, this);
      case HEX_STRINGS -> HexStrings.readStrings(reader, storedCount, this);
      default -> PackedNumbers.readNumbers(reader, numbers, storedCount);
    }
    if (encoding == ColumnEncoding.DICTIONARY) {
      hasEntryIndexes = true;
      StringDictionary.resolveIndexes(reader, storedCount, this);
    }
    if (storedCount == 0) {
      Arrays.fill(numbers, 0, valueCount, 0);
    } else if (storedCount < valueCount) {
      spreadValues(storedCount, valueCount);
    }
  }

  /** Returns each value's index in the page's dictionary, or null if it has none. */
  byte @Nullable [] findEntryIndexes() {
    return hasEntryIndexes ? entryIndexes : null;
  }

  byte[] allocateEntryIndexes() {
    if (entryIndexes.length < tags.length) {
      entryIndexes = new byte[tags.length];
    }
    return entryIndexes;
  }

  /** Sums the differences that version 1 has in its offset and time columns. */
  void resolveDeltas(int valueCount) {
    for (int i = 1; hasPlanes() && i < valueCount; i++) {
      numbers[i] += numbers[i - 1];
    }
  }

  /** Adds the event times to a column of {@link ColumnEncoding#DELAYS}. */
  void resolveDelays(long[] eventTimes, int valueCount) {
    for (int i = 0; encoding == ColumnEncoding.DELAYS && i < valueCount; i++) {
      numbers[i] = eventTimes[i] + BytePlanes.decodeZigzag(numbers[i]);
    }
  }

  /** Makes {@link #contents} an array with 8 bytes more than {@code length}, and returns it. */
  byte[] allocateText(int length) {
    if (text.length < length + Long.BYTES) {
      text = new byte[length + length / 8 + Long.BYTES];
    }
    contents = text;
    return text;
  }

  /** Copies bytes, and may read and overwrite up to 8 more. A call of arraycopy costs more. */
  static void copyShortBytes(
      byte[] source, int sourceStart, byte[] target, int targetStart, int length) {
    int copiedCount = 0;
    do {
      long word = (long) BIG_ENDIAN_LONG_VIEW.get(source, sourceStart + copiedCount);
      BIG_ENDIAN_LONG_VIEW.set(target, targetStart + copiedCount, word);
      copiedCount += Long.BYTES;
    } while (copiedCount < length);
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

  private boolean hasPlanes() {
    return encoding == ColumnEncoding.PLANES || encoding == ColumnEncoding.PLANES_WITH_DICTIONARY;
  }

  /** Sets the tags, and returns how many of them are {@link SegmentFormat#isStored}. */
  private int readTags(ByteReader reader, int valueCount, int commonTag) {
    hasKeyTags = commonTag == SegmentFormat.KEY_TAG;
    if (commonTag != SegmentFormat.MIXED_TAGS) {
      Arrays.fill(tags, 0, valueCount, (byte) commonTag);
      return SegmentFormat.isStored(commonTag) ? valueCount : 0;
    }
    byte[] distinctTags = reader.readBytes();
    int storedMask = 0;
    for (int index = 0; index < distinctTags.length; index++) {
      hasKeyTags |= distinctTags[index] == SegmentFormat.KEY_TAG;
      storedMask |= (SegmentFormat.isStored(distinctTags[index]) ? 1 : 0) << index;
    }
    PackedNumbers.readNumbers(reader, numbers, valueCount);
    int storedCount = 0;
    for (int i = 0; i < valueCount; i++) {
      tags[i] = distinctTags[(int) numbers[i]];
      storedCount += (storedMask >> (int) numbers[i]) & 1;
    }
    return storedCount;
  }

  /** Moves the stored values from the start of the arrays to their tags' indexes. */
  private void spreadValues(int storedCount, int valueCount) {
    int source = storedCount - 1;
    for (int i = valueCount - 1; i >= 0; i--) {
      boolean isRepeat = tags[i] == SegmentFormat.REPEAT_TAG;
      boolean isStored = SegmentFormat.isStored(tags[i]);
      numbers[i] = isRepeat || isStored ? numbers[source] : 0;
      stringStarts[i] = isRepeat || isStored ? stringStarts[source] : 0;
      if (hasEntryIndexes) {
        entryIndexes[i] = isStored ? entryIndexes[source] : 0;
      }
      tags[i] = isRepeat ? (byte) ValueTag.STRING : tags[i];
      source -= isStored ? 1 : 0;
    }
  }

  private void decodePlanes(ByteReader reader, int valueCount, int commonTag) {
    BytePlanes.readNumbers(reader, numbers, valueCount);
    hasKeyTags = commonTag == SegmentFormat.KEY_TAG;
    if (commonTag == SegmentFormat.MIXED_TAGS) {
      System.arraycopy(contents, reader.skipBytes(valueCount), tags, 0, valueCount);
      for (int i = 0; i < valueCount; i++) {
        hasKeyTags |= tags[i] == SegmentFormat.KEY_TAG;
      }
    } else {
      Arrays.fill(tags, 0, valueCount, (byte) commonTag);
    }
    if (encoding == ColumnEncoding.PLANES_WITH_DICTIONARY) {
      // The other values are nulls and keys, whose numbers are 0 and are not used.
      StringDictionary.resolveIndexes(reader, valueCount, this);
    } else if (commonTag == ValueTag.STRING || commonTag == SegmentFormat.MIXED_TAGS) {
      int position = reader.getPosition();
      for (int i = 0; i < valueCount; i++) {
        stringStarts[i] = position;
        position += tags[i] == ValueTag.STRING ? (int) numbers[i] : 0;
      }
    }
  }
}
