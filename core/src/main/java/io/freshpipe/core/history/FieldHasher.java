package io.freshpipe.core.history;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.ValueTag;

/** Hashes a record's fields, with the same result for its encodings in the log and in history. */
public final class FieldHasher {
  private final ByteWriter fields = new ByteWriter();

  public static int hashFields(RecordCursor record) {
    int start = record.getEventIdStart() + record.getEventIdLength() + Long.BYTES;
    int end = record.getRecordStart() + record.getRecordLength();
    return applyKind(hashEncodedFields(record.getArray(), start, end), record.getKind());
  }

  /** Changes the hash of a conflict's alias, so that its resends have other fields too. */
  public static int applyKind(int fieldsHash, RecordKind kind) {
    return kind.isConflict() ? ~fieldsHash : fieldsHash;
  }

  int hashStoredFields(SortedRecords record) {
    fields.truncate(0);
    for (int i = 0; i < record.getFieldCount(); i++) {
      int tag = record.getTag(i);
      fields.writeByte(tag);
      switch (tag) {
        case ValueTag.LONG -> fields.writeSignedVarLong(record.getLong(i));
        case ValueTag.DOUBLE -> fields.writeLong(record.getLong(i));
        case ValueTag.STRING ->
            fields.writeBytes(
                record.getStringArray(i), record.getStringStart(i), record.getStringLength(i));
        default -> {}
      }
    }
    return applyKind(hashEncodedFields(fields.getArray(), 0, fields.getSize()), record.getKind());
  }

  /** Ignores trailing zero bytes, since a null field equals one that the record lacks. */
  private static int hashEncodedFields(byte[] array, int start, int end) {
    int length = end - start;
    while (length > 0 && array[start + length - 1] == ValueTag.NULL) {
      length--;
    }
    return (int) EventFilter.hashBytes(array, start, length);
  }
}
