package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.ValueTag;
import java.util.List;

/** Chooses a {@link ColumnEncoding} for each column of a block, and writes its page. */
final class ColumnEncoder {
  /** Above this size, a column may have repetitions that only zstd finds. */
  private static final int MAX_BYTES_PER_PACKED_VALUE = 3;

  private final PageEncoder pageEncoder;
  private final ByteWriter raw = new ByteWriter();
  private final ByteWriter planesPage = new ByteWriter();
  private final StringList unrepeated = new StringList();
  private final byte[] tags = new byte[SegmentFormat.MAX_BLOCK_RECORDS];
  private final long[] scratch = new long[SegmentFormat.MAX_BLOCK_RECORDS];

  ColumnEncoder(PageEncoder pageEncoder) {
    this.pageEncoder = pageEncoder;
  }

  /** Appends the page of column {@code index} to {@code output}, and returns its length. */
  int writePage(List<ColumnBuilder> columns, int index, ByteWriter output) {
    ColumnBuilder column = columns.get(index);
    int count = column.valueCount;
    switch (index) {
      case SegmentFormat.KEY_COLUMN -> {
        writeHeader(column.tags, count, ColumnEncoding.SORTED_STRINGS);
        return pageEncoder.writePage(
            raw, SortedStrings.writeStrings(column.strings, scratch, raw), output);
      }
      case SegmentFormat.OFFSET_COLUMN -> {
        writeHeader(column.tags, count, ColumnEncoding.POSITIONS);
        PositionCodec.writePositions(column.numbers, count, scratch, raw);
      }
      case SegmentFormat.TIME_COLUMN -> writeTimes(columns, column);
      case SegmentFormat.LOG_APPEND_TIME_COLUMN -> writeLogAppendTimes(columns, column);
      default -> {
        return writeValues(column, output);
      }
    }
    return pageEncoder.writePage(raw, raw.getSize(), output);
  }

  private void writeTimes(List<ColumnBuilder> columns, ColumnBuilder column) {
    writeHeader(column.tags, column.valueCount, ColumnEncoding.TIMES);
    long[] positions = columns.get(SegmentFormat.OFFSET_COLUMN).numbers;
    PositionCodec.writeTimes(column.numbers, positions, column.valueCount, scratch, raw);
  }

  /**
   * Event times predict a punctual record's log append time; offsets predict a backfilled one's.
   */
  private void writeLogAppendTimes(List<ColumnBuilder> columns, ColumnBuilder column) {
    writeTimes(columns, column);
    int timesBytes = raw.getSize();
    writeHeader(column.tags, column.valueCount, ColumnEncoding.DELAYS);
    long[] eventTimes = columns.get(SegmentFormat.TIME_COLUMN).numbers;
    for (int i = 0; i < column.valueCount; i++) {
      scratch[i] = BytePlanes.encodeZigzag(column.numbers[i] - eventTimes[i]);
    }
    PackedNumbers.writeNumbers(scratch, column.valueCount, raw);
    if (timesBytes < raw.getSize()) {
      writeTimes(columns, column);
    }
  }

  private int writeValues(ColumnBuilder column, ByteWriter output) {
    writeHeader(column.tags, column.valueCount, ColumnEncoding.NUMBERS);
    int numberCount = 0;
    for (int i = 0; i < column.valueCount; i++) {
      scratch[numberCount] = column.numbers[i];
      numberCount += SegmentFormat.isStored(column.tags[i]) ? 1 : 0;
    }
    if (column.strings.getSize() == 0) {
      PackedNumbers.writeNumbers(scratch, numberCount, raw);
      return writeSmallerPage(column, output);
    }
    // A field has one type, but the format does not depend on that.
    if (numberCount == column.strings.getSize()) {
      writeHeader(column.tags, column.valueCount, ColumnEncoding.DICTIONARY);
      if (StringDictionary.writeStrings(column.strings, scratch, raw)) {
        return writeSmallerPage(column, output);
      }
      StringList stored = removeRepeats(column);
      writeHeader(tags, column.valueCount, ColumnEncoding.NUMBERED_STRINGS);
      if (NumberedStrings.writeStrings(stored, scratch, raw)) {
        return writeSmallerPage(column, output);
      }
      writeHeader(tags, column.valueCount, ColumnEncoding.HEX_STRINGS);
      if (HexStrings.writeStrings(stored, raw)) {
        return pageEncoder.writePage(raw, output);
      }
    }
    return writePlanes(column, output);
  }

  /** Writes {@link #raw} uncompressed, unless byte planes with zstd are clearly smaller. */
  private int writeSmallerPage(ColumnBuilder column, ByteWriter output) {
    int start = output.getSize();
    int length = pageEncoder.writePage(raw, raw.getSize(), output);
    if (length > MAX_BYTES_PER_PACKED_VALUE * column.valueCount) {
      planesPage.truncate(0);
      if (writePlanes(column, planesPage) < length - length / 16) {
        output.truncate(start);
        output.writeRaw(planesPage.getArray(), 0, planesPage.getSize());
      }
    }
    return output.getSize() - start;
  }

  private int writePlanes(ColumnBuilder column, ByteWriter output) {
    boolean hasMixedTags = writeHeader(column.tags, column.valueCount, ColumnEncoding.PLANES);
    int plainLength = BytePlanes.writeNumbers(column.numbers, column.valueCount, raw);
    raw.writeRaw(column.tags, 0, hasMixedTags ? column.valueCount : 0);
    StringList strings = column.strings;
    raw.writeRaw(strings.getArray(), 0, strings.getStart(strings.getSize()));
    return pageEncoder.writePage(raw, plainLength, output);
  }

  /** Fills {@link #tags}, and returns the strings that differ from their predecessors. */
  private StringList removeRepeats(ColumnBuilder column) {
    StringList strings = column.strings;
    System.arraycopy(column.tags, 0, tags, 0, column.valueCount);
    if (!hasRepeats(strings)) {
      return strings;
    }
    unrepeated.clear();
    for (int i = 0, index = 0; i < column.valueCount; i++) {
      if (tags[i] == ValueTag.STRING) {
        if (index > 0 && strings.isEqual(index - 1, index)) {
          tags[i] = SegmentFormat.REPEAT_TAG;
        } else {
          unrepeated.addString(
              strings.getArray(),
              strings.getStart(index),
              strings.getLength(index),
              strings.getSuffix(index));
        }
        index++;
      }
    }
    return unrepeated;
  }

  private static boolean hasRepeats(StringList strings) {
    for (int i = 1; i < strings.getSize(); i++) {
      if (strings.isEqual(i - 1, i)) {
        return true;
      }
    }
    return false;
  }

  /** Starts {@link #raw}, overwrites {@link #scratch}, and returns whether the tags differ. */
  private boolean writeHeader(byte[] valueTags, int count, ColumnEncoding encoding) {
    int tagDifferences = 0;
    for (int i = 0; i < count; i++) {
      tagDifferences |= valueTags[i] ^ valueTags[0];
    }
    raw.truncate(0);
    raw.writeVarLong(count);
    raw.writeByte(tagDifferences == 0 ? valueTags[0] : SegmentFormat.MIXED_TAGS);
    raw.writeCode(encoding);
    if (tagDifferences != 0 && encoding != ColumnEncoding.PLANES) {
      writeTags(valueTags, count);
    }
    return tagDifferences != 0;
  }

  /** Writes the distinct tags, then each value's index among them. */
  private void writeTags(byte[] valueTags, int count) {
    byte[] distinctTags = new byte[SegmentFormat.REPEAT_TAG + 1];
    byte[] indexesPlusOne = new byte[distinctTags.length];
    int distinctCount = 0;
    for (int i = 0; i < count; i++) {
      if (indexesPlusOne[valueTags[i]] == 0) {
        distinctTags[distinctCount++] = valueTags[i];
        indexesPlusOne[valueTags[i]] = (byte) distinctCount;
      }
      scratch[i] = indexesPlusOne[valueTags[i]] - 1L;
    }
    raw.writeBytes(distinctTags, 0, distinctCount);
    PackedNumbers.writeNumbers(scratch, count, raw);
  }
}
