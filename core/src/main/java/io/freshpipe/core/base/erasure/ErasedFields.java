package io.freshpipe.core.base.erasure;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.RecordWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** A record with other values, of the same types, in some fields. */
public final class ErasedFields implements FieldValues {
  private final FieldValues record;
  private final Map<Integer, Replacement> replacements = new HashMap<>();

  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  private record Replacement(long number, byte[] text) {}

  ErasedFields(FieldValues record) {
    this.record = record;
  }

  void replaceField(int fieldIndex, long number, byte[] text) {
    replacements.put(fieldIndex, new Replacement(number, text));
  }

  /** Returns a cursor at a copy of {@code original}, the underlying record, with these fields. */
  public RecordCursor encodeRecord(RecordCursor original, StreamSchema stream) {
    RecordWriter writer = new RecordWriter();
    writer.beginEvent(
        copyBytes(original, original.getEventIdStart(), original.getEventIdLength()),
        getTimeMillis());
    for (int field = 0; field < original.getFieldCount(); field++) {
      writer.addField(this, field, stream.fields().get(field).type());
    }
    ByteWriter output = new ByteWriter();
    writer.writeRecord(
        stream.id(),
        original.getEntityId(),
        copyBytes(original, original.getKeyStart(), original.getKeyLength()),
        output);
    return RecordCursor.openRecord(output.toByteArray());
  }

  private static byte[] copyBytes(RecordCursor source, int start, int length) {
    return Arrays.copyOfRange(source.getArray(), start, start + length);
  }

  @Override
  public long getTimeMillis() {
    return record.getTimeMillis();
  }

  @Override
  public long getLogAppendTimeMillis() {
    return record.getLogAppendTimeMillis();
  }

  @Override
  public long getOrderCapMillis() {
    return record.getOrderCapMillis();
  }

  @Override
  public RecordKind getKind() {
    return record.getKind();
  }

  @Override
  public boolean isNull(int fieldIndex) {
    return record.isNull(fieldIndex);
  }

  @Override
  public double getDouble(int fieldIndex) {
    return record.getDouble(fieldIndex);
  }

  @Override
  public boolean getBoolean(int fieldIndex) {
    return record.getBoolean(fieldIndex);
  }

  @Override
  public long getLong(int fieldIndex) {
    Replacement replacement = replacements.get(fieldIndex);
    return replacement == null ? record.getLong(fieldIndex) : replacement.number();
  }

  @Override
  public byte[] getStringArray(int fieldIndex) {
    Replacement replacement = replacements.get(fieldIndex);
    return replacement == null ? record.getStringArray(fieldIndex) : replacement.text();
  }

  @Override
  public int getStringStart(int fieldIndex) {
    Replacement replacement = replacements.get(fieldIndex);
    return replacement == null ? record.getStringStart(fieldIndex) : 0;
  }

  @Override
  public int getStringLength(int fieldIndex) {
    Replacement replacement = replacements.get(fieldIndex);
    return replacement == null ? record.getStringLength(fieldIndex) : replacement.text().length;
  }
}
