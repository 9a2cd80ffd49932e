package io.freshpipe.core.compute.feature;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.RecordTimes;
import io.freshpipe.protocol.record.RecordWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** An event of either test stream. Both have the fields of {@link TestView#FIELDS}. */
record TestEvent(
    int streamId,
    String key,
    long eventTime,
    boolean backfill,
    List<Object> fields,
    long logAppendTime,
    RecordKind kind,
    long orderLeadMillis)
    implements FieldValues {
  TestEvent(
      int streamId,
      String key,
      long eventTime,
      boolean backfill,
      List<Object> fields,
      long logAppendTime,
      RecordKind kind) {
    this(
        streamId,
        key,
        eventTime,
        backfill,
        fields,
        logAppendTime,
        kind,
        RecordTimes.MAX_ORDER_LEAD_MILLIS);
  }

  TestEvent(
      int streamId,
      String key,
      long eventTime,
      boolean backfill,
      List<Object> fields,
      long logAppendTime) {
    this(streamId, key, eventTime, backfill, fields, logAppendTime, RecordKind.EVENT);
  }

  TestEvent(int streamId, String key, long eventTime, boolean backfill, List<Object> fields) {
    this(streamId, key, eventTime, backfill, fields, eventTime);
  }

  /** Creates a live event of stream 1. Omitted trailing fields are null. */
  static TestEvent createLive(String key, long eventTime, Object... fields) {
    return new TestEvent(1, key, eventTime, false, Arrays.asList(fields));
  }

  static TestEvent createBackfilled(String key, long eventTime, Object... fields) {
    return new TestEvent(1, key, eventTime, true, Arrays.asList(fields));
  }

  TestEvent withOrderLead(long leadMillis) {
    return new TestEvent(
        streamId, key, eventTime, backfill, fields, logAppendTime, kind, leadMillis);
  }

  @Override
  public RecordKind getKind() {
    return kind;
  }

  @Override
  public long getOrderCapMillis() {
    return backfill || logAppendTime == RecordTimes.UNKNOWN_LOG_APPEND_TIME
        ? RecordTimes.NO_ORDER_CAP
        : logAppendTime + orderLeadMillis;
  }

  RecordBatch createBatch(long offset) {
    RecordBatch.Options options = new RecordBatch.Options();
    options.kind = kind;
    options.orderLeadMillis = orderLeadMillis;
    return RecordBatch.create(offset, 1, logAppendTime, backfill, options, encodeRecord());
  }

  /** Returns the event's record for entity 1. */
  ByteWriter encodeRecord() {
    RecordWriter writer = new RecordWriter();
    writer.beginEvent(new byte[] {1}, getTimeMillis());
    for (Object field : fields) {
      switch (field) {
        case null -> writer.addNull();
        case Double value -> writer.addDouble(value);
        case Number value -> writer.addLong(value.longValue());
        case Boolean value -> writer.addBoolean(value);
        default -> writer.addString((String) field);
      }
    }
    ByteWriter output = new ByteWriter();
    writer.writeRecord(streamId, 1, key.getBytes(StandardCharsets.UTF_8), output);
    return output;
  }

  @Override
  public long getTimeMillis() {
    return eventTime;
  }

  @Override
  public long getLogAppendTimeMillis() {
    return logAppendTime;
  }

  @Override
  public boolean isNull(int fieldIndex) {
    return fieldIndex >= fields.size() || fields.get(fieldIndex) == null;
  }

  @Override
  public long getLong(int fieldIndex) {
    return ((Number) fields.get(fieldIndex)).longValue();
  }

  @Override
  public double getDouble(int fieldIndex) {
    return (Double) fields.get(fieldIndex);
  }

  @Override
  public boolean getBoolean(int fieldIndex) {
    return (Boolean) fields.get(fieldIndex);
  }

  @Override
  public byte[] getStringArray(int fieldIndex) {
    return ("#" + fields.get(fieldIndex)).getBytes(StandardCharsets.UTF_8);
  }

  @Override
  public int getStringStart(int fieldIndex) {
    return 1;
  }

  @Override
  public int getStringLength(int fieldIndex) {
    return getStringArray(fieldIndex).length - 1;
  }
}
