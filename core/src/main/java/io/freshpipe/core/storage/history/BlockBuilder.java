package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.ValueTag;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits the records of a section's current block into columns. */
final class BlockBuilder {
  static final int MAX_RAW_BYTES = 128 << 10;

  /** What each value counts toward {@link #MAX_RAW_BYTES}, besides its string. */
  static final int RAW_BYTES_PER_VALUE = 2;

  private static final int MAX_REUSED_STRING_BYTES = 16 * MAX_RAW_BYTES;

  private final List<ColumnBuilder> columnPool;
  private ColumnBuilder[] columns = new ColumnBuilder[0];
  private final StringList keys;
  private final long[] eventHashes = new long[SegmentFormat.MAX_BLOCK_RECORDS];
  private final long[] keyHashes = new long[SegmentFormat.MAX_BLOCK_RECORDS];
  // The records whose key is their event id.
  private int idKeyCount;
  private int recordCount;
  private long rawBytes;
  private long minTime;
  private long maxTime;
  private long minOffset;
  private long maxOffset;
  private long keyHash;
  private int runLength;

  /** Takes empty builders from {@code columnPool}, and extends it, so that sections share them. */
  BlockBuilder(List<ColumnBuilder> columnPool) {
    this.columnPool = columnPool;
    ensureColumnCount(SegmentFormat.FIRST_FIELD_COLUMN);
    keys = columns[SegmentFormat.KEY_COLUMN].strings;
  }

  /**
   * Adds a record with the values of {@code fields}. If {@code retainedFields} is given, all other
   * fields become null.
   */
  void addRecord(SortedRecords record, FieldValues fields, @Nullable BitSet retainedFields) {
    long time = record.getTimeMillis();
    long offset = record.getOffset();
    if (recordCount == 0) {
      minTime = time;
      maxTime = time;
      minOffset = offset;
      maxOffset = offset;
    }
    addKey(record.getKeyArray(), record.getKeyStart(), record.getKeyLength());
    minTime = Math.min(minTime, time);
    maxTime = Math.max(maxTime, time);
    minOffset = Math.min(minOffset, offset);
    maxOffset = Math.max(maxOffset, offset);
    long position = offset << 1 | (record.isBackfill() ? 1 : 0);
    columns[SegmentFormat.OFFSET_COLUMN].addValue(ValueTag.LONG, position);
    columns[SegmentFormat.TIME_COLUMN].addValue(ValueTag.LONG, time);
    columns[SegmentFormat.LOG_APPEND_TIME_COLUMN].addValue(
        ValueTag.LONG, SegmentFormat.encodeLogAppendTime(record));
    byte[] idArray = record.getEventIdArray();
    int idStart = record.getEventIdStart();
    int idLength = record.getEventIdLength();
    columns[SegmentFormat.EVENT_ID_COLUMN].addString(idArray, idStart, idLength);
    long idHash = EventFilter.hashBytes(idArray, idStart, idLength);
    keyHashes[recordCount] = keyHash;
    idKeyCount += idHash == keyHash ? 1 : 0;
    eventHashes[recordCount] =
        EventFilter.hashEvent(keyHash, idHash, EventFilter.truncateToSecond(time));
    addFields(record, fields, retainedFields);
    rawBytes += idLength + (long) RAW_BYTES_PER_VALUE * columns.length;
    runLength++;
    recordCount++;
  }

  boolean isEmpty() {
    return recordCount == 0;
  }

  boolean isFull() {
    return recordCount == SegmentFormat.MAX_BLOCK_RECORDS || rawBytes >= MAX_RAW_BYTES;
  }

  /** Returns the hashes of the block's events. Call it before {@link #finishBlock}. */
  long[] copyEventHashes() {
    return Arrays.copyOf(eventHashes, recordCount);
  }

  /** Returns the hash of each record's key. Call it before {@link #finishBlock}. */
  long[] copyKeyHashes() {
    return Arrays.copyOf(keyHashes, recordCount);
  }

  /** Returns whether the block is full, and most of its keys are their records' event ids. */
  boolean isFullOfIdKeys() {
    return isFull() && 2 * idKeyCount > recordCount;
  }

  /** Ends the block. Call {@link #clearColumns} before the next record. */
  BlockSummary finishBlock() {
    endRun();
    BlockSummary summary =
        new BlockSummary(
            recordCount,
            minTime,
            maxTime,
            minOffset,
            maxOffset,
            copyKey(0),
            copyKey(keys.getSize() - 1));
    for (int i = SegmentFormat.FIRST_FIELD_COLUMN; i < columns.length; i++) {
      columns[i].padWithNulls(recordCount);
    }
    recordCount = 0;
    rawBytes = 0;
    idKeyCount = 0;
    return summary;
  }

  List<ColumnBuilder> getColumns() {
    return Arrays.asList(columns);
  }

  /** Limits the reused arrays, since each column may have had a large string in another block. */
  void clearColumns() {
    long arrayBytes = 0;
    for (ColumnBuilder column : columnPool) {
      column.clear();
      arrayBytes += column.strings.getArray().length;
    }
    if (arrayBytes > MAX_REUSED_STRING_BYTES) {
      columnPool.forEach(column -> column.strings.releaseArray());
    }
  }

  private void addKey(byte[] array, int start, int length) {
    long suffix = StringList.loadSuffix(array, start, length);
    if (recordCount > 0) {
      if (keys.isEqual(keys.getSize() - 1, array, start, length, suffix)) {
        return;
      }
      endRun();
    }
    keyHash = EventFilter.hashBytes(array, start, length);
    columns[SegmentFormat.KEY_COLUMN].addString(array, start, length, suffix);
    rawBytes += length;
  }

  private byte[] copyKey(int runIndex) {
    return Arrays.copyOfRange(keys.getArray(), keys.getStart(runIndex), keys.getEnd(runIndex));
  }

  private void endRun() {
    columns[SegmentFormat.RUN_LENGTH_COLUMN].addValue(ValueTag.LONG, runLength);
    runLength = 0;
  }

  private void addFields(
      SortedRecords record, FieldValues fields, @Nullable BitSet retainedFields) {
    int fieldCount = record.getFieldCount();
    ensureColumnCount(SegmentFormat.FIRST_FIELD_COLUMN + fieldCount);
    for (int field = 0; field < fieldCount; field++) {
      int tag =
          retainedFields == null || retainedFields.get(field)
              ? record.getTag(field)
              : ValueTag.NULL;
      ColumnBuilder column = columns[SegmentFormat.FIRST_FIELD_COLUMN + field];
      column.padWithNulls(recordCount);
      switch (tag) {
        case ValueTag.STRING -> addStringField(fields, field, column);
        case ValueTag.LONG, ValueTag.DOUBLE -> column.addValue(tag, fields.getLong(field));
        default -> column.addValue(tag, 0);
      }
    }
  }

  private void addStringField(FieldValues record, int field, ColumnBuilder column) {
    byte[] array = record.getStringArray(field);
    int start = record.getStringStart(field);
    int length = record.getStringLength(field);
    long suffix = StringList.loadSuffix(array, start, length);
    if (keys.isEqual(keys.getSize() - 1, array, start, length, suffix)) {
      column.addValue(SegmentFormat.KEY_TAG, 0);
    } else {
      column.addString(array, start, length, suffix);
      rawBytes += length;
    }
  }

  private void ensureColumnCount(int columnCount) {
    if (columns.length < columnCount) {
      while (columnPool.size() < columnCount) {
        columnPool.add(new ColumnBuilder());
      }
      columns = columnPool.subList(0, columnCount).toArray(ColumnBuilder[]::new);
    }
  }
}
