package io.freshpipe.client;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.StreamFingerprint;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.ScalarValues;
import io.freshpipe.protocol.rejected.RejectedFormat;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The schema that encoded an event. Records hold only ids and field indexes, which a restore or a
 * recreated stream assigns anew, so the names here define what the event means. Thread-safe.
 */
final class EventLayout {
  private final StreamSchema schema;
  private final StreamFingerprint fingerprint;
  private final OptionalLong importStartMillis;
  // A builder's events share a layout, so its fields are compared once for each catalog.
  private volatile StreamSchema lastCompatibleSchema;
  private volatile EventLayout extendedLayout = this;

  EventLayout(InputMapping mapping, OptionalLong importStartMillis) {
    this(mapping.getSchema(), mapping.getFingerprint(), importStartMillis);
  }

  private EventLayout(
      StreamSchema schema, StreamFingerprint fingerprint, OptionalLong importStartMillis) {
    this.schema = schema;
    this.fingerprint = fingerprint;
    this.importStartMillis = importStartMillis;
    lastCompatibleSchema = schema;
  }

  StreamSchema getSchema() {
    return schema;
  }

  StreamFingerprint getFingerprint() {
    return fingerprint;
  }

  /** Returns whether every id and index of the schema has the same name in {@code catalog}. */
  @SuppressWarnings("ReferenceEquality") // It only avoids a repeated comparison.
  boolean matchesCatalog(Catalog catalog) {
    StreamSchema current = catalog.findStream(schema.id());
    if (current == lastCompatibleSchema) {
      return true;
    }
    if (current == null || !isExtendedBy(current)) {
      return false;
    }
    lastCompatibleSchema = current;
    return true;
  }

  /**
   * Returns the layout with these fields, and the keys of {@code current}, which extends the
   * schema.
   */
  EventLayout withKeysOf(StreamSchema current) {
    EventLayout extended = extendedLayout;
    if (!extended.schema.keys().equals(current.keys())) {
      extended =
          new EventLayout(
              schema.withKeys(current.keys()),
              StreamFingerprint.of(current, schema.fields().size()),
              importStartMillis);
      extendedLayout = extended;
    }
    return extended;
  }

  /** Returns whether {@code catalog} may take or reject a name that the schema ignores. */
  boolean hasChangedNames(Catalog catalog) {
    StreamSchema current = catalog.findStream(schema.id());
    return current != null
        && (current.fields().size() > schema.fields().size()
            || current.rejectsUnknownFields() != schema.rejectsUnknownFields());
  }

  /** Returns whether {@code catalog} has a new field for the event's id or time. */
  boolean lacksIdentityField(Catalog catalog) {
    StreamSchema current = catalog.findStream(schema.id());
    return current != null && current.hasIdentityFieldFrom(schema.fields().size());
  }

  /** Returns whether {@code catalog} gives a property of {@code input} another type. */
  boolean hasChangedType(EncodedEvent.Input input, Catalog catalog) {
    StreamSchema current = catalog.findStream(schema.name());
    if (current == null) {
      return false;
    }
    Map<String, StreamSchema.Field> currentFields = new HashMap<>();
    current.fields().forEach(field -> currentFields.put(field.name(), field));
    return schema.fields().stream()
        .filter(field -> input.properties().containsKey(field.name()))
        .anyMatch(field -> currentFields.getOrDefault(field.name(), field).type() != field.type());
  }

  /** Returns the input that gives {@code record}, or null if none does. */
  EncodedEvent.@Nullable Input decodeInput(byte[] record) {
    RecordCursor cursor = new RecordCursor();
    cursor.reset(record, 0, record.length);
    cursor.next();
    if (cursor.getEntityId() == RejectedFormat.ENTITY_ID) {
      return null;
    }
    return createInput(
        decodeText(record, cursor.getEventIdStart(), cursor.getEventIdLength()),
        cursor.getTimeMillis(),
        index -> ScalarValues.getField(cursor, index, schema.fields().get(index).type()));
  }

  /**
   * Returns an event's values by name. The result is null if the event id or time is also a field,
   * to which a builder gave another value.
   */
  EncodedEvent.@Nullable Input createInput(
      String eventId, long eventTime, IntFunction<@Nullable Object> valueByIndex) {
    Map<String, Object> properties = new HashMap<>();
    for (int i = 0; i < schema.fields().size(); i++) {
      Object value = valueByIndex.apply(i);
      if (value != null) {
        properties.put(schema.fields().get(i).name(), value);
      }
    }
    Object id = properties.putIfAbsent(schema.eventIdField(), eventId);
    Object time =
        properties.putIfAbsent(schema.eventTimeField(), Instant.ofEpochMilli(eventTime).toString());
    return (id == null || id.toString().equals(eventId))
            && (time == null || isSameTime(time, eventTime))
        ? new EncodedEvent.Input(schema.name(), properties, importStartMillis)
        : null;
  }

  private boolean isSameTime(Object value, long eventTime) {
    try {
      return InputTimes.toEpochMillis(schema.eventTimeField(), value) == eventTime;
    } catch (InvalidInputException e) {
      return false;
    }
  }

  private boolean isExtendedBy(StreamSchema other) {
    if (!other.name().equals(schema.name())
        || other.keys().size() < schema.keys().size()
        || other.countWrittenKeys() < schema.countWrittenKeys()
        || !IntStream.range(0, schema.keys().size())
            .allMatch(i -> other.keys().get(i).hasSameDefinition(schema.keys().get(i)))
        || !other.eventIdField().equals(schema.eventIdField())
        || !other.eventTimeField().equals(schema.eventTimeField())
        || other.fields().size() < schema.fields().size()) {
      return false;
    }
    for (int i = 0; i < schema.fields().size(); i++) {
      StreamSchema.Field field = schema.fields().get(i);
      StreamSchema.Field otherField = other.fields().get(i);
      if (!otherField.name().equals(field.name()) || otherField.type() != field.type()) {
        return false;
      }
    }
    return true;
  }

  private static String decodeText(byte[] array, int start, int length) {
    return new String(array, start, length, StandardCharsets.UTF_8);
  }
}
