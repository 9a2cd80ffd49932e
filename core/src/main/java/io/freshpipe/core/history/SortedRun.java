package io.freshpipe.core.history;

import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A few records of one section from in-memory batches, which are sorted in one slice. */
final class SortedRun implements SortedRecords {
  private static final int MAX_RECORD_COUNT = 512;

  private final List<Entry> entries = new ArrayList<>();
  private final RecordCursor cursor = new RecordCursor();
  private int nextIndex;
  private long offset;
  private boolean backfill;

  private record Entry(
      RecordBatch batch, int start, int length, int keyStart, int keyEnd, long offset) {}

  /** Adds the record at which {@code record} is positioned in {@code batch}, in offset order. */
  void addRecord(RecordBatch batch, RecordCursor record, long recordOffset) {
    entries.add(
        new Entry(
            batch,
            record.getRecordStart(),
            record.getRecordLength(),
            record.getKeyStart(),
            record.getKeyStart() + record.getKeyLength(),
            recordOffset));
  }

  boolean isFull() {
    return entries.size() == MAX_RECORD_COUNT;
  }

  /** The first call sorts the run. The sort is stable, so equal keys stay in offset order. */
  @Override
  public boolean next() {
    if (nextIndex == 0) {
      entries.sort(SortedRun::compareKeys);
    }
    if (nextIndex == entries.size()) {
      return false;
    }
    Entry entry = entries.get(nextIndex++);
    offset = entry.offset();
    backfill = entry.batch().backfill();
    cursor.reset(entry.batch().payload(), entry.start(), entry.length());
    return cursor.next();
  }

  @Override
  public byte[] getKeyArray() {
    return cursor.getArray();
  }

  @Override
  public int getKeyStart() {
    return cursor.getKeyStart();
  }

  @Override
  public int getKeyLength() {
    return cursor.getKeyLength();
  }

  @Override
  public byte[] getEventIdArray() {
    return cursor.getArray();
  }

  @Override
  public int getEventIdStart() {
    return cursor.getEventIdStart();
  }

  @Override
  public int getEventIdLength() {
    return cursor.getEventIdLength();
  }

  @Override
  public long getOffset() {
    return offset;
  }

  @Override
  public boolean isBackfill() {
    return backfill;
  }

  @Override
  public int getFieldCount() {
    return cursor.getFieldCount();
  }

  @Override
  public int getTag(int fieldIndex) {
    return cursor.getTag(fieldIndex);
  }

  @Override
  public long getTimeMillis() {
    return cursor.getTimeMillis();
  }

  @Override
  public boolean isNull(int fieldIndex) {
    return cursor.isNull(fieldIndex);
  }

  @Override
  public long getLong(int fieldIndex) {
    return cursor.getLong(fieldIndex);
  }

  @Override
  public double getDouble(int fieldIndex) {
    return cursor.getDouble(fieldIndex);
  }

  @Override
  public boolean getBoolean(int fieldIndex) {
    return cursor.getBoolean(fieldIndex);
  }

  @Override
  public byte[] getStringArray(int fieldIndex) {
    return cursor.getStringArray(fieldIndex);
  }

  @Override
  public int getStringStart(int fieldIndex) {
    return cursor.getStringStart(fieldIndex);
  }

  @Override
  public int getStringLength(int fieldIndex) {
    return cursor.getStringLength(fieldIndex);
  }

  private static int compareKeys(Entry left, Entry right) {
    return Arrays.compareUnsigned(
        left.batch().payload(),
        left.keyStart(),
        left.keyEnd(),
        right.batch().payload(),
        right.keyStart(),
        right.keyEnd());
  }
}
