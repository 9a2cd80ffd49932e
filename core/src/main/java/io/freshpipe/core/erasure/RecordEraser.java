package io.freshpipe.core.erasure;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.FieldValues;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Applies the erasures of {@code catalog} through {@code maxId} to records. Thread-safe. */
public record RecordEraser(Catalog catalog, long maxId) {
  public static final RecordEraser NONE = new RecordEraser(Catalog.EMPTY, 0);

  public static RecordEraser forAllErasures(Catalog catalog) {
    return new RecordEraser(catalog, catalog.getErasures().lastId());
  }

  /** Like {@link #eraseRecord}, for a record of the log or of history. */
  public @Nullable FieldValues eraseStoredRecord(
      int streamId,
      int entityId,
      byte[] keyArray,
      int keyStart,
      int keyLength,
      FieldValues record) {
    return maxId == 0
        ? record
        : eraseRecord(
            streamId,
            entityId,
            keyArray,
            keyStart,
            keyLength,
            record,
            record.getSourceTimeMillis());
  }

  /**
   * Returns null for a record of an erased key, {@link ErasedFields} if its fields have one, and
   * otherwise {@code record}.
   */
  public @Nullable FieldValues eraseRecord(
      int streamId,
      int entityId,
      byte[] keyArray,
      int keyStart,
      int keyLength,
      FieldValues record,
      long sourceTime) {
    long time = Math.min(record.getTimeMillis(), sourceTime);
    StreamSchema stream = time > maxId ? null : catalog.findStream(streamId);
    if (stream == null) {
      return record;
    }
    ErasedFields erased = null;
    for (StreamSchema.KeyBinding key : stream.keys()) {
      if (key.entityId() == entityId) {
        if (findErasure(key, keyArray, keyStart, keyLength, time) != null) {
          return null;
        }
        continue;
      }
      Erasure erasure = findFieldErasure(stream, key, record, time);
      if (erasure != null) {
        erased = erased == null ? new ErasedFields(record) : erased;
        erased.replaceField(
            key.fieldIndex(),
            erasure.surrogate(),
            erasure.formatSurrogate().getBytes(StandardCharsets.UTF_8));
      }
    }
    return erased == null ? record : erased;
  }

  private @Nullable Erasure findFieldErasure(
      StreamSchema stream, StreamSchema.KeyBinding key, FieldValues record, long time) {
    int field = key.fieldIndex();
    if (record.isNull(field)) {
      return null;
    }
    if (stream.fields().get(field).type() == FieldType.STRING) {
      return findErasure(
          key,
          record.getStringArray(field),
          record.getStringStart(field),
          record.getStringLength(field),
          time);
    }
    byte[] text = Long.toString(record.getLong(field)).getBytes(StandardCharsets.UTF_8);
    return findErasure(key, text, 0, text.length, time);
  }

  /**
   * Returns the key's earliest erasure that covers {@code time}, so that a resend gets the same
   * surrogate.
   */
  private @Nullable Erasure findErasure(
      StreamSchema.KeyBinding key, byte[] array, int start, int length, long time) {
    Erasure earliest = null;
    for (Erasure erasure : catalog.getErasures().findErasures(array, start, length)) {
      if (erasure.id() <= maxId
          && time <= erasure.timeMillis()
          && erasure.entity().equals(key.entity())
          && (earliest == null || erasure.id() < earliest.id())) {
        earliest = erasure;
      }
    }
    return earliest;
  }
}
