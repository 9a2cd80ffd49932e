package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.ValueTag;
import java.util.Arrays;

/** The record at a cursor, which stays valid once that cursor has advanced. */
final class CopiedRecord implements SortedRecords {
  private final byte[] key;
  private final byte[] eventId;
  private final long offset;
  private final boolean isBackfill;
  private final long timeMillis;
  private final long logAppendTimeMillis;
  private final long orderCapMillis;
  private final RecordKind kind;
  private final int[] tags;
  private final long[] numbers;
  private final byte[][] strings;

  CopiedRecord(SortedRecords source) {
    key = source.copyKey();
    int idStart = source.getEventIdStart();
    eventId =
        Arrays.copyOfRange(source.getEventIdArray(), idStart, idStart + source.getEventIdLength());
    offset = source.getOffset();
    isBackfill = source.isBackfill();
    timeMillis = source.getTimeMillis();
    logAppendTimeMillis = source.getLogAppendTimeMillis();
    orderCapMillis = source.getOrderCapMillis();
    kind = source.getKind();
    tags = new int[source.getFieldCount()];
    numbers = new long[tags.length];
    strings = new byte[tags.length][];
    for (int field = 0; field < tags.length; field++) {
      tags[field] = source.getTag(field);
      if (tags[field] == ValueTag.STRING) {
        int start = source.getStringStart(field);
        strings[field] =
            Arrays.copyOfRange(
                source.getStringArray(field), start, start + source.getStringLength(field));
      } else if (tags[field] == ValueTag.LONG || tags[field] == ValueTag.DOUBLE) {
        numbers[field] = source.getLong(field);
      }
    }
  }

  @Override
  public boolean next() {
    return false;
  }

  @Override
  public byte[] getKeyArray() {
    return key;
  }

  @Override
  public int getKeyStart() {
    return 0;
  }

  @Override
  public int getKeyLength() {
    return key.length;
  }

  @Override
  public byte[] getEventIdArray() {
    return eventId;
  }

  @Override
  public int getEventIdStart() {
    return 0;
  }

  @Override
  public int getEventIdLength() {
    return eventId.length;
  }

  @Override
  public long getOffset() {
    return offset;
  }

  @Override
  public boolean isBackfill() {
    return isBackfill;
  }

  @Override
  public long getTimeMillis() {
    return timeMillis;
  }

  @Override
  public long getLogAppendTimeMillis() {
    return logAppendTimeMillis;
  }

  @Override
  public long getOrderCapMillis() {
    return orderCapMillis;
  }

  @Override
  public RecordKind getKind() {
    return kind;
  }

  @Override
  public int getFieldCount() {
    return tags.length;
  }

  @Override
  public int getTag(int fieldIndex) {
    return fieldIndex < tags.length ? tags[fieldIndex] : ValueTag.NULL;
  }

  @Override
  public boolean isNull(int fieldIndex) {
    return getTag(fieldIndex) == ValueTag.NULL;
  }

  @Override
  public long getLong(int fieldIndex) {
    return numbers[fieldIndex];
  }

  @Override
  public double getDouble(int fieldIndex) {
    return Double.longBitsToDouble(numbers[fieldIndex]);
  }

  @Override
  public boolean getBoolean(int fieldIndex) {
    return getTag(fieldIndex) == ValueTag.TRUE;
  }

  @Override
  public byte[] getStringArray(int fieldIndex) {
    return strings[fieldIndex];
  }

  @Override
  public int getStringStart(int fieldIndex) {
    return 0;
  }

  @Override
  public int getStringLength(int fieldIndex) {
    return strings[fieldIndex].length;
  }
}
