package io.freshpipe.core.history;

import io.freshpipe.protocol.record.ValueTag;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits the records of a section's current block into columns. */
final class BlockBuilder {
  private static final int MAX_RAW_BYTES = 128 << 10;

  private final List<ColumnBuilder> columns = new ArrayList<>();
  private final long[] eventHashes = new long[SegmentFormat.MAX_BLOCK_RECORDS];
  private int recordCount;
  private long rawBytes;
  private long minTime;
  private long maxTime;
  private long minOffset;
  private long maxOffset;
  private byte[] firstKey = new byte[0];
  private byte[] lastKey = new byte[0];
  private long keyHash;
  private int runLength;

  BlockBuilder() {
    ensureColumnCount(SegmentFormat.FIRST_FIELD_COLUMN);
  }

  /** Adds a record. If {@code retainedFields} is given, all other fields become null. */
  void addRecord(SortedRecords record, @Nullable BitSet retainedFields) {
    long time = record.getTimeMillis();
    long offset = record.getOffset();
    if (recordCount == 0) {
      startRun(record);
      firstKey = lastKey;
      minTime = time;
      maxTime = time;
      minOffset = offset;
      maxOffset = offset;
    } else if (!record.hasKey(lastKey, 0, lastKey.length)) {
      endRun();
      startRun(record);
    }
    minTime = Math.min(minTime, time);
    maxTime = Math.max(maxTime, time);
    minOffset = Math.min(minOffset, offset);
    maxOffset = Math.max(maxOffset, offset);
    long position = offset << 1 | (record.isBackfill() ? 1 : 0);
    columns.get(SegmentFormat.OFFSET_COLUMN).addValue(ValueTag.LONG, position);
    columns.get(SegmentFormat.TIME_COLUMN).addValue(ValueTag.LONG, time);
    columns
        .get(SegmentFormat.SOURCE_TIME_COLUMN)
        .addValue(ValueTag.LONG, record.getSourceTimeMillis());
    byte[] idArray = record.getEventIdArray();
    int idStart = record.getEventIdStart();
    int idLength = record.getEventIdLength();
    columns.get(SegmentFormat.EVENT_ID_COLUMN).addString(idArray, idStart, idLength);
    eventHashes[recordCount] =
        EventFilter.hashEvent(
            keyHash,
            EventFilter.hashBytes(idArray, idStart, idLength),
            EventFilter.truncateToSecond(time));
    addFields(record, retainedFields);
    rawBytes += idLength + 2L * columns.size();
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

  /** Ends the block. Each of {@link #getColumns} must be cleared before the next record. */
  BlockSummary finishBlock() {
    endRun();
    BlockSummary summary =
        new BlockSummary(recordCount, minTime, maxTime, minOffset, maxOffset, firstKey, lastKey);
    for (int i = SegmentFormat.FIRST_FIELD_COLUMN; i < columns.size(); i++) {
      columns.get(i).padWithNulls(recordCount);
    }
    recordCount = 0;
    rawBytes = 0;
    return summary;
  }

  List<ColumnBuilder> getColumns() {
    return columns;
  }

  private void startRun(SortedRecords record) {
    lastKey = record.copyKey();
    keyHash = EventFilter.hashBytes(lastKey, 0, lastKey.length);
    columns.get(SegmentFormat.KEY_COLUMN).addString(lastKey, 0, lastKey.length);
    rawBytes += lastKey.length;
  }

  private void endRun() {
    columns.get(SegmentFormat.RUN_LENGTH_COLUMN).addValue(ValueTag.LONG, runLength);
    runLength = 0;
  }

  private void addFields(SortedRecords record, @Nullable BitSet retainedFields) {
    int fieldCount = record.getFieldCount();
    ensureColumnCount(SegmentFormat.FIRST_FIELD_COLUMN + fieldCount);
    for (int field = 0; field < fieldCount; field++) {
      int tag =
          retainedFields == null || retainedFields.get(field)
              ? record.getTag(field)
              : ValueTag.NULL;
      ColumnBuilder column = columns.get(SegmentFormat.FIRST_FIELD_COLUMN + field);
      column.padWithNulls(recordCount);
      switch (tag) {
        case ValueTag.STRING -> addStringField(record, field, column);
        case ValueTag.LONG, ValueTag.DOUBLE -> column.addValue(tag, record.getLong(field));
        default -> column.addValue(tag, 0);
      }
    }
  }

  private void addStringField(SortedRecords record, int field, ColumnBuilder column) {
    byte[] array = record.getStringArray(field);
    int start = record.getStringStart(field);
    int length = record.getStringLength(field);
    if (Arrays.equals(array, start, start + length, lastKey, 0, lastKey.length)) {
      column.addValue(SegmentFormat.KEY_TAG, 0);
    } else {
      column.addString(array, start, length);
      rawBytes += length;
    }
  }

  private void ensureColumnCount(int columnCount) {
    while (columns.size() < columnCount) {
      columns.add(new ColumnBuilder());
    }
  }
}
