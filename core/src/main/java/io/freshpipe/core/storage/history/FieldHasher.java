package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.StoredFields;
import io.freshpipe.protocol.record.ValueTag;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Hashes a record's fields, with the same result for its encodings in the log and in history. */
public final class FieldHasher {
  private final ByteWriter fields = new ByteWriter();

  /**
   * Omits the looked-up fields of {@code stream}, in which a retry may differ without a conflict.
   */
  public static int hashFields(RecordCursor record, @Nullable StreamSchema stream) {
    if (stream != null && (!stream.getLookups().isEmpty() || stream.reference() != null)) {
      return new FieldHasher().hashStoredFields(record, stream);
    }
    int start = record.getEventIdStart() + record.getEventIdLength() + Long.BYTES;
    int end = record.getRecordStart() + record.getRecordLength();
    return applyKind(hashEncodedFields(record.getArray(), start, end), record.getKind());
  }

  /**
   * Returns the hashes of the record with null for its first empty added key, for the first two,
   * and so on. Release 0.3.0 stored null for all of them, and feature level 3 for the leading ones.
   */
  public static List<Integer> hashFormerEncodings(RecordCursor record, StreamSchema stream) {
    List<Integer> hashes = new ArrayList<>(0);
    BitSet clearedFields = new BitSet(0);
    for (StreamSchema.KeyBinding key : stream.keys()) {
      int index = key.fieldIndex();
      if (key.addedTime() != 0
          && record.getTag(index) == ValueTag.STRING
          && record.getStringLength(index) == 0) {
        clearedFields.set(index);
        hashes.add(
            new FieldHasher()
                .hashValues(
                    record,
                    record.getFieldCount(),
                    field ->
                        clearedFields.get(field) || stream.isFilled(field)
                            ? ValueTag.NULL
                            : record.getTag(field)));
      }
    }
    return hashes;
  }

  /** Changes the hash of a conflict's alias, so that its resends have other fields too. */
  public static int applyKind(int fieldsHash, RecordKind kind) {
    return kind.isConflict() ? ~fieldsHash : fieldsHash;
  }

  int hashStoredFields(StoredFields record, @Nullable StreamSchema stream) {
    return hashValues(
        record,
        record.getFieldCount(),
        field -> stream != null && stream.isFilled(field) ? ValueTag.NULL : record.getTag(field));
  }

  private int hashValues(FieldValues record, int fieldCount, IntUnaryOperator getTag) {
    fields.truncate(0);
    for (int i = 0; i < fieldCount; i++) {
      writeField(record, i, getTag.applyAsInt(i), fields);
    }
    return applyKind(hashEncodedFields(fields.getArray(), 0, fields.getSize()), record.getKind());
  }

  /** Writes a field with {@code tag} in the log's encoding. */
  static void writeField(FieldValues record, int index, int tag, ByteWriter output) {
    output.writeByte(tag);
    switch (tag) {
      case ValueTag.LONG -> output.writeSignedVarLong(record.getLong(index));
      case ValueTag.DOUBLE -> output.writeLong(Double.doubleToRawLongBits(record.getDouble(index)));
      case ValueTag.STRING ->
          output.writeBytes(
              record.getStringArray(index),
              record.getStringStart(index),
              record.getStringLength(index));
      default -> {}
    }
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
