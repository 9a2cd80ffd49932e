package io.freshpipe.protocol.record;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FieldType;
import org.jspecify.annotations.Nullable;

/** Encodes one event, and writes its record for each key, as {@link RecordCursor} reads it. */
public final class RecordWriter {
  private final ByteWriter event = new ByteWriter();
  private final ByteWriter header = new ByteWriter();

  /** Starts an event. Its fields follow in schema order. */
  public void beginEvent(byte[] eventId, long eventTime) {
    event.truncate(0);
    event.writeBytes(eventId);
    event.writeLong(eventTime);
  }

  /** Makes the event of {@code record}, with all of its fields, the current one. */
  public void copyEvent(RecordCursor record) {
    int start = record.getKeyStart() + record.getKeyLength();
    event.truncate(0);
    event.writeRaw(
        record.getArray(), start, record.getRecordStart() + record.getRecordLength() - start);
  }

  public void addNull() {
    event.writeByte(ValueTag.NULL);
  }

  public void addBoolean(boolean value) {
    event.writeByte(value ? ValueTag.TRUE : ValueTag.FALSE);
  }

  public void addLong(long value) {
    event.writeByte(ValueTag.LONG);
    event.writeSignedVarLong(value);
  }

  public void addDouble(double value) {
    event.writeByte(ValueTag.DOUBLE);
    event.writeDouble(value);
  }

  public void addString(String value) {
    event.writeByte(ValueTag.STRING);
    event.writeString(value);
  }

  /** Adds a string field whose bytes need not be UTF-8. */
  public void addBytes(byte[] array, int start, int length) {
    event.writeByte(ValueTag.STRING);
    event.writeBytes(array, start, length);
  }

  /** Adds a String, Long, Double, Boolean or null. */
  public void addValue(@Nullable Object value) {
    ScalarValues.writeValue(value, event);
  }

  /** Adds a field of another record. */
  public void addField(FieldValues record, int index, FieldType type) {
    if (record.isNull(index)) {
      addNull();
      return;
    }
    switch (type) {
      case STRING ->
          addBytes(
              record.getStringArray(index),
              record.getStringStart(index),
              record.getStringLength(index));
      case LONG -> addLong(record.getLong(index));
      case DOUBLE -> addDouble(record.getDouble(index));
      case BOOLEAN -> addBoolean(record.getBoolean(index));
    }
  }

  /** Appends the current event's record for one key to {@code output}. */
  public void writeRecord(int streamId, int entityId, byte[] key, ByteWriter output) {
    header.truncate(0);
    header.writeVarLong(streamId);
    header.writeVarLong(entityId);
    header.writeBytes(key);
    output.writeVarLong((long) header.getSize() + event.getSize());
    output.writeRaw(header.getArray(), 0, header.getSize());
    output.writeRaw(event.getArray(), 0, event.getSize());
  }
}
