package io.freshpipe.protocol.record;

import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;

/** Tells which keys a stored event has. */
public final class KeyFields {
  /** The limit on a key that a client or a rekey writes. */
  public static final int MAX_KEY_BYTES = 1024;

  private KeyFields() {}

  /** Returns the entity of the first key that an event has, or 0. */
  public static int findFirstEntityId(FieldValues record, StreamSchema stream) {
    for (StreamSchema.KeyBinding key : stream.keys()) {
      if (hasKey(record, stream, key)) {
        return key.entityId();
      }
    }
    return 0;
  }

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
