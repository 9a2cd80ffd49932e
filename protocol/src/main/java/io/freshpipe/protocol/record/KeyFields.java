package io.freshpipe.protocol.record;

import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;

/** Tells which keys a stored event has. */
public final class KeyFields {
  /** The limit on a key that a client or a rekey writes. */
  public static final int MAX_KEY_BYTES = 1024;

  private KeyFields() {}

  /** The field of an added key can also have a string that is empty, or too long for a key. */
  public static boolean hasKey(
      FieldValues record, StreamSchema stream, StreamSchema.KeyBinding key) {
    int index = key.fieldIndex();
    if (record.isNull(index) || stream.fields().get(index).type() != FieldType.STRING) {
      return !record.isNull(index);
    }
    int length = record.getStringLength(index);
    return length > 0 && length <= MAX_KEY_BYTES;
  }
}
