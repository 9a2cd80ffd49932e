package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.record.ValueTag;

/** Collects one column of a block. Each value is a tag and a number: for a string, its length. */
final class ColumnBuilder {
  /** The arrays of a builder and of its {@link StringList}, without the strings. */
  static final long HEAP_BYTES =
      (1L + 2 * Long.BYTES + Integer.BYTES) * SegmentFormat.MAX_BLOCK_RECORDS;

  final byte[] tags = new byte[SegmentFormat.MAX_BLOCK_RECORDS];
  final long[] numbers = new long[SegmentFormat.MAX_BLOCK_RECORDS];

  /** The values with {@link ValueTag#STRING}. */
  final StringList strings = new StringList();

  int valueCount;

  void clear() {
    strings.clear();
    valueCount = 0;
  }

  void addValue(int tag, long number) {
    tags[valueCount] = (byte) tag;
    numbers[valueCount++] = number;
  }

  void addString(byte[] source, int start, int length) {
    addString(source, start, length, StringList.loadSuffix(source, start, length));
  }

  void addString(byte[] source, int start, int length, long suffix) {
    addValue(ValueTag.STRING, length);
    strings.addString(source, start, length, suffix);
  }

  /** Adds nulls until the column has {@code targetCount} values. */
  void padWithNulls(int targetCount) {
    while (valueCount < targetCount) {
      addValue(ValueTag.NULL, 0);
    }
  }
}
