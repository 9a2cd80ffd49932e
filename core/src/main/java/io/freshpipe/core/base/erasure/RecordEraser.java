package io.freshpipe.core.base.erasure;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ErasedEvents;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.rejected.RejectedFormat;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Applies the erasures of {@code catalog} through {@code maxId} to records. Thread-safe.
 *
 * @param batchId the keys that this batch precedes are not searched
 * @param endTimeMillis no erasure with this time or a later one applies
 */
public record RecordEraser(Catalog catalog, long maxId, long batchId, long endTimeMillis) {
  public static final RecordEraser NONE = new RecordEraser(Catalog.EMPTY, 0);

  public RecordEraser(Catalog catalog, long maxId) {
    this(catalog, maxId, Long.MAX_VALUE, Long.MAX_VALUE);
  }

  /**
   * Returns the eraser for stored records and rows. It leaves a key that was added after the
   * batch's last erasure to the next batch, which must first collect the ids of that key's erased
   * events.
   */
  public static RecordEraser forBatch(Catalog catalog, long batchId) {
    return new RecordEraser(catalog, batchId, batchId, Long.MAX_VALUE);
  }

  public static RecordEraser forAllErasures(Catalog catalog) {
    return new RecordEraser(catalog, catalog.getErasures().lastId());
  }

  /** Returns the eraser whose surrogates a reader must expect in the log. */
  public static RecordEraser forRequestedBatch(Catalog catalog) {
    Erasures erasures = catalog.getErasures();
    return forBatch(
        catalog, Math.max(erasures.progress().batchId(), erasures.getResendFilter().requestedId()));
  }

  /**
   * Returns the eraser whose surrogates a leader stores. Until then, records keep their keys for
   * the collection of event ids, and a replica may not know that it must count a key and its
   * surrogate once.
   */
  public static RecordEraser forCollectedBatch(Catalog catalog) {
    Erasures erasures = catalog.getErasures();
    return forBatch(
        catalog, Math.max(erasures.progress().batchId(), erasures.getResendFilter().collectedId()));
  }

  /** Omits the erasures from {@code timeMillis} on. An id can be minutes ahead of its time. */
  public RecordEraser withEndTime(long timeMillis) {
    return new RecordEraser(catalog, maxId, batchId, timeMillis);
  }

  /** Like {@link #eraseRecord}, for the record at a cursor. */
  public @Nullable FieldValues eraseLogRecord(RecordCursor record, long logAppendTime) {
    return mayCover(record, logAppendTime)
        ? eraseRecord(
            record.getStreamId(),
            record.getEntityId(),
            ByteBuffer.wrap(record.getArray(), record.getKeyStart(), record.getKeyLength()),
            ByteBuffer.wrap(record.getArray(), record.getEventIdStart(), record.getEventIdLength()),
            record,
            logAppendTime)
        : record;
  }

  /** Replaces each other entity's key that has an erasure, whatever the record's times. */
  public FieldValues replaceErasedFields(RecordCursor record) {
    return replaceErasedFields(record, 0);
  }

  /**
   * Replaces each other entity's key that is erased for an event with the record's id, whose event
   * time or log append time is {@code time}.
   */
  public FieldValues replaceErasedFields(RecordCursor record, long time) {
    // No erasure has an empty key.
    return Objects.requireNonNull(
        eraseRecord(
            record.getStreamId(),
            record.getEntityId(),
            ByteBuffer.allocate(0),
            ByteBuffer.wrap(record.getArray(), record.getEventIdStart(), record.getEventIdLength()),
            record,
            time));
  }

  /**
   * Returns null for a record of an erased key, {@link ErasedFields} if its fields have one, and
   * otherwise {@code record}. {@code key} and {@code eventId} must wrap arrays.
   */
  public @Nullable FieldValues eraseRecord(
      int streamId,
      int entityId,
      ByteBuffer key,
      ByteBuffer eventId,
      FieldValues record,
      long logAppendTime) {
    StreamSchema stream = mayCover(record, logAppendTime) ? catalog.findStream(streamId) : null;
    // An invalid Kafka record lacks the stream's fields. InvalidRecordEraser masks it in segments.
    if (stream == null || entityId == RejectedFormat.ENTITY_ID) {
      return record;
    }
    StreamSchema.KeyBinding recordBinding = stream.findKey(entityId);
    // Several entities can share a field, which gets the surrogate of the earliest erasure.
    Map<Integer, Erasure> erasuresByField = new TreeMap<>();
    for (StreamSchema.KeyBinding binding : stream.keys()) {
      if (binding.computeMinBatchId() > batchId) {
        continue;
      }
      boolean isRecordKey = hasSameField(binding, recordBinding);
      ByteBuffer value = isRecordKey ? key : findKeyField(stream, binding.fieldIndex(), record);
      Erasure erasure =
          value == null
              ? null
              : findErasure(stream, binding, value, eventId, record, logAppendTime);
      if (erasure == null) {
        continue;
      }
      if (isRecordKey) {
        return null;
      }
      erasuresByField.merge(
          binding.fieldIndex(),
          erasure,
          BinaryOperator.minBy(Comparator.comparingLong(Erasure::id)));
    }
    if (erasuresByField.isEmpty()) {
      return record;
    }
    ErasedFields erased = new ErasedFields(record);
    erasuresByField.forEach(
        (field, erasure) ->
            erased.replaceField(
                field,
                erasure.surrogate(),
                erasure.formatSurrogate().getBytes(StandardCharsets.UTF_8)));
    return erased;
  }

  /** Returns {@code record} with the {@code fields} that its erasure has given. */
  public RecordCursor encodeRecord(RecordCursor record, FieldValues fields) {
    return fields instanceof ErasedFields erased
        ? erased.encodeRecord(
            record, Objects.requireNonNull(catalog.findStream(record.getStreamId())))
        : record;
  }

  /**
   * Returns whether the record of the same event under {@code binding} may be erased, although
   * {@code record} has that key. Each partition decides by its own log append time and aliases.
   */
  public boolean mayEraseCopy(
      StreamSchema stream, StreamSchema.KeyBinding binding, FieldValues record) {

    ByteBuffer key = maxId == 0 ? null : findKeyField(stream, binding.fieldIndex(), record);
    return key != null
        && findErasures(key).stream().anyMatch(erasure -> appliesTo(erasure, binding));
  }

  private boolean appliesTo(Erasure erasure, StreamSchema.KeyBinding binding) {
    return erasure.id() <= maxId
        && erasure.timeMillis() < endTimeMillis
        && erasure.entity().equals(binding.entity());
  }

  private boolean mayCover(FieldValues record, long logAppendTime) {
    return maxId != 0
        && Math.min(record.getTimeMillis(), logAppendTime)
            <= Math.max(maxId, catalog.getErasures().getResendFilter().maxTimeMillis());
  }

  static @Nullable ByteBuffer findKeyField(StreamSchema stream, int field, FieldValues record) {
    if (record.isNull(field)) {
      return null;
    }
    return stream.fields().get(field).type() == FieldType.STRING
        ? ByteBuffer.wrap(
            record.getStringArray(field),
            record.getStringStart(field),
            record.getStringLength(field))
        : ByteBuffer.wrap(Long.toString(record.getLong(field)).getBytes(StandardCharsets.UTF_8));
  }

  /**
   * Returns the key's earliest erasure that covers the record, so that a resend gets the same
   * surrogate.
   */
  private @Nullable Erasure findErasure(
      StreamSchema stream,
      StreamSchema.KeyBinding binding,
      ByteBuffer key,
      ByteBuffer eventId,
      FieldValues record,
      long logAppendTime) {
    long time = Math.min(record.getTimeMillis(), logAppendTime);
    Erasure earliest = null;
    for (Erasure erasure : findErasures(key)) {
      if (appliesTo(erasure, binding)
          && (earliest == null || erasure.id() < earliest.id())
          && (time <= erasure.timeMillis()
              || isErasedResend(erasure, stream, eventId, record, logAppendTime))) {
        earliest = erasure;
      }
    }
    return earliest;
  }

  /**
   * Returns whether {@code record} is an erased resend for an erasure of one of its keys at {@code
   * erasureTime}. Other keys' erasures can have the same time, and their events the same ids.
   */
  public boolean isErasedResend(
      long erasureTime,
      StreamSchema stream,
      int entityId,
      ByteBuffer key,
      ByteBuffer eventId,
      FieldValues record) {
    StreamSchema.KeyBinding recordBinding = stream.findKey(entityId);
    for (StreamSchema.KeyBinding binding : stream.keys()) {
      ByteBuffer value =
          hasSameField(binding, recordBinding)
              ? key
              : findKeyField(stream, binding.fieldIndex(), record);
      for (Erasure erasure : value == null ? List.<Erasure>of() : findErasures(value)) {
        if (erasure.timeMillis() == erasureTime
            && erasure.entity().equals(binding.entity())
            && isErasedResend(erasure, stream, eventId, record, record.getLogAppendTimeMillis())) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean hasSameField(
      StreamSchema.KeyBinding binding, StreamSchema.@Nullable KeyBinding other) {
    return other != null && binding.fieldIndex() == other.fieldIndex();
  }

  private List<Erasure> findErasures(ByteBuffer key) {
    return catalog
        .getErasures()
        .findErasures(key.array(), key.arrayOffset() + key.position(), key.remaining());
  }

  /** An alias is never an event's first attempt, so no minimum log append time exempts it. */
  private boolean isErasedResend(
      Erasure erasure,
      StreamSchema stream,
      ByteBuffer eventId,
      FieldValues record,
      long logAppendTime) {
    ErasedEvents events = catalog.getErasures().getResendFilter().findEvents(erasure.id());
    long time = Math.min(logAppendTime, record.getTimeMillis());
    return events != null
        && time <= events.maxTimeMillis()
        && events.coversRecord(
            erasure.hashEventId(
                stream.name(),
                eventId.array(),
                eventId.arrayOffset() + eventId.position(),
                eventId.remaining()),
            record.isAlias() ? Long.MAX_VALUE : logAppendTime,
            time);
  }
}
