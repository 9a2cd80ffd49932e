package io.freshpipe.client;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.Lookup;
import io.freshpipe.protocol.catalog.StreamReference;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.TableSchema;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordWriter;
import io.freshpipe.protocol.record.ScalarValues;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Builds the events of one stream by field index, with no map and no boxing. Every input path ends
 * here. A builder is reusable, and is for one thread.
 */
public final class EventBuilder {
  private final EventEncoder encoder;
  private final OptionalLong importStartMillis;
  private final InputMapping mapping;
  private final StreamSchema schema;
  private final EventLayout layout;
  private final RecordWriter recordWriter = new RecordWriter();
  private final ByteWriter output = new ByteWriter();
  private final boolean[] isPresent;
  // A long, a boolean as 0 or 1, or the bits of a double.
  private final long[] numbers;
  private final String[] strings;
  private String eventId = "";
  private long eventTime;
  // Whether the fields have the values of the stream's reference.
  private boolean isReferenceResolved;

  EventBuilder(EventEncoder encoder, InputMapping mapping, OptionalLong importStartMillis) {
    this.encoder = encoder;
    this.mapping = mapping;
    this.schema = mapping.getSchema();
    this.importStartMillis = importStartMillis;
    layout = new EventLayout(mapping, importStartMillis);
    isPresent = new boolean[schema.fields().size()];
    numbers = new long[isPresent.length];
    strings = new String[isPresent.length];
  }

  /**
   * Returns a field's index, which never changes for this builder.
   *
   * @throws IllegalArgumentException if the stream had no such field when this builder was created
   */
  public int getFieldIndex(String name) {
    for (int i = 0; i < isPresent.length; i++) {
      if (schema.fields().get(i).name().equals(name)) {
        return i;
      }
    }
    throw new IllegalArgumentException(
        "stream '" + schema.name() + "' has no field '" + name + "'");
  }

  InputMapping getMapping() {
    return mapping;
  }

  /** Starts an event in which every field is null. */
  public EventBuilder begin(String newEventId, long eventTimeMillis) {
    eventId = newEventId;
    eventTime = eventTimeMillis;
    Arrays.fill(isPresent, false);
    isReferenceResolved = false;
    return this;
  }

  /**
   * Sets a field. Every setter throws {@link IllegalArgumentException} for a field of another type.
   */
  public EventBuilder setString(int fieldIndex, @Nullable String value) {
    setNumber(fieldIndex, FieldType.STRING, 0);
    if (value == null) {
      isPresent[fieldIndex] = false;
    } else {
      strings[fieldIndex] = value;
    }
    return this;
  }

  public EventBuilder setLong(int fieldIndex, long value) {
    return setNumber(fieldIndex, FieldType.LONG, value);
  }

  public EventBuilder setDouble(int fieldIndex, double value) {
    return setNumber(fieldIndex, FieldType.DOUBLE, Double.doubleToRawLongBits(value));
  }

  public EventBuilder setBoolean(int fieldIndex, boolean value) {
    return setNumber(fieldIndex, FieldType.BOOLEAN, value ? 1 : 0);
  }

  /**
   * Validates and encodes the event. An invalid event has an error, and is later {@code REJECTED}.
   */
  public EncodedEvent build() {
    EncodedEvent event = encodeEvent(false);
    EncodedEvent.Input input =
        event.getError() == null ? null : layout.createInput(eventId, eventTime, this::getValue);
    return input == null ? event : event.withInput(input, 0);
  }

  private @Nullable Object getValue(int fieldIndex) {
    if (!isPresent[fieldIndex]) {
      return null;
    }
    return switch (schema.fields().get(fieldIndex).type()) {
      case STRING -> strings[fieldIndex];
      case LONG -> numbers[fieldIndex];
      case DOUBLE -> Double.longBitsToDouble(numbers[fieldIndex]);
      case BOOLEAN -> numbers[fieldIndex] != 0;
    };
  }

  private EncodedEvent encodeEvent(boolean hasConvertedValue) {
    try {
      if (eventId.isEmpty()) {
        throw new IllegalArgumentException(schema.eventIdField() + " must not be empty");
      }
      Limits.checkText(schema.eventIdField(), eventId, Limits.MAX_EVENT_ID_BYTES);
      long clusterTime = encoder.getClusterTimeMillis();
      checkTimeNotInFuture(clusterTime);
      long retentionStart = encoder.computeExpiryTime(schema, clusterTime);
      if (eventTime < retentionStart) {
        return EncodedEvent.createExpired(schema, eventTime, retentionStart);
      }
      requireVersion();
      for (Lookup lookup :
          importStartMillis.isPresent() ? List.<Lookup>of() : schema.getLookups()) {
        isPresent[lookup.fieldIndex()] = false;
        isPresent[lookup.failureFieldIndex()] = false;
      }
      StreamReference reference =
          importStartMillis.isPresent() || isReferenceResolved ? null : schema.reference();
      if (reference != null) {
        reference.copies().forEach(copy -> isPresent[copy.fieldIndex()] = false);
      }
      clearEmptyKeys();
      recordWriter.beginEvent(eventId.getBytes(StandardCharsets.UTF_8), eventTime);
      for (int i = 0; i < isPresent.length; i++) {
        encodeField(i);
      }
      if (reference != null) {
        return EncodedEvent.createValid(
            List.of(encodeReferenceRecord(reference)), eventTime, layout, hasConvertedValue);
      }
      return encoder.addNewKeys(
          EncodedEvent.createValid(
              encodeRecords(schema.countWrittenKeys()), eventTime, layout, hasConvertedValue));
    } catch (IllegalArgumentException e) {
      return EncodedEvent.createInvalid(String.valueOf(e.getMessage()));
    }
  }

  /**
   * Converts and builds an event from the values of {@link InputMapping#getProperties}, by index.
   */
  public EncodedEvent buildFromValues(@Nullable Object[] values) {
    return buildFromValues(values, InputTimes::toEpochMillis);
  }

  /**
   * Like {@link #buildFromValues(Object[])}. If the event time is also a string field, {@code
   * timeParser} gets that field's name and text, and returns epoch milliseconds.
   */
  public EncodedEvent buildFromValues(
      @Nullable Object[] values, ToLongBiFunction<String, String> timeParser) {
    boolean hasConvertedValue = false;
    try {
      begin(convertId(values), convertTime(values, timeParser));
      for (int i = 0; i < isPresent.length; i++) {
        Object value = convertField(i, values[i]);
        hasConvertedValue |=
            value != null
                && !value.equals(values[i])
                && !(value instanceof Long && values[i] instanceof Number);
        setValue(i, value);
      }
    } catch (InvalidInputException e) {
      return EncodedEvent.createInvalid(String.valueOf(e.getMessage()));
    }
    return encodeEvent(hasConvertedValue);
  }

  /**
   * See {@link EventEncoder#encodeValidFields}. Throws {@link IllegalArgumentException} without a
   * key.
   */
  List<EncodedEvent.KeyRecord> encodeValidFields(@Nullable Object[] values) {
    begin(findValidId(values), findValidTime(values));
    recordWriter.beginEvent(eventId.getBytes(StandardCharsets.UTF_8), eventTime);
    for (int i = 0; i < isPresent.length; i++) {
      try {
        setValue(i, convertField(i, values[i]));
        clearEmptyKeys();
        encodeField(i);
      } catch (IllegalArgumentException e) {
        isPresent[i] = false;
        encodeField(i);
      }
    }
    return encodeRecords(schema.keys().size());
  }

  private String findValidId(@Nullable Object[] values) {
    try {
      String id = convertId(values);
      Limits.checkText(schema.eventIdField(), id, Limits.MAX_EVENT_ID_BYTES);
      return id;
    } catch (IllegalArgumentException e) {
      return "";
    }
  }

  /** An event without a readable time is taken to happen now. */
  private long findValidTime(@Nullable Object[] values) {
    try {
      return convertTime(values, InputTimes::toEpochMillis);
    } catch (InvalidInputException e) {
      return encoder.getClusterTimeMillis();
    }
  }

  private String convertId(@Nullable Object[] values) {
    return InputValues.toText(schema.eventIdField(), convertRequired(mapping.getEventId(), values));
  }

  private long convertTime(@Nullable Object[] values, ToLongBiFunction<String, String> timeParser) {
    InputProperty time = mapping.getEventTime();
    return time.isStoredAsTime()
        ? (Long) convertRequired(time, values)
        : parseTimeField(time.name(), convertRequired(time, values), timeParser);
  }

  /** Only {@link #clearEmptyKeys} turns an empty string of a string field into null. */
  private @Nullable Object convertField(int fieldIndex, @Nullable Object value) {
    if (importStartMillis.isEmpty() && schema.isFilled(fieldIndex)) {
      return null;
    }
    InputProperty property = mapping.getProperties().get(fieldIndex);
    return property.type() == FieldType.STRING && "".equals(value)
        ? value
        : property.convertValue(value);
  }

  private void setValue(int fieldIndex, @Nullable Object value) {
    if (value instanceof String text) {
      setString(fieldIndex, text);
    } else if (value instanceof Long number) {
      setLong(fieldIndex, number);
    } else if (value instanceof Double number) {
      setDouble(fieldIndex, number);
    } else if (value instanceof Boolean flag) {
      setBoolean(fieldIndex, flag);
    }
  }

  private static long parseTimeField(
      String name, Object value, ToLongBiFunction<String, String> timeParser) {
    return value instanceof String text
        ? timeParser.applyAsLong(name, text)
        : InputTimes.toEpochMillis(name, value);
  }

  private static Object convertRequired(InputProperty property, @Nullable Object[] values) {
    Object value = property.convertValue(values[property.index()]);
    if (value == null) {
      throw new InvalidInputException(property.name() + " is required");
    }
    return value;
  }

  /**
   * Producers write an absent key as the empty string, which must not become one shared key. The
   * field of an added key keeps that value, as in the stream's earlier events.
   */
  private void clearEmptyKeys() {

    for (StreamSchema.KeyBinding binding : schema.keys()) {
      if (binding.addedTime() == 0 && "".equals(strings[binding.fieldIndex()])) {
        isPresent[binding.fieldIndex()] = false;
      }
    }
  }

  private EventBuilder setNumber(int fieldIndex, FieldType type, long value) {
    StreamSchema.Field field = schema.fields().get(fieldIndex);
    if (field.type() != type) {
      throw new IllegalArgumentException(
          "field '" + field.name() + "' has type " + field.type() + ", not " + type);
    }
    isPresent[fieldIndex] = true;
    numbers[fieldIndex] = value;
    return this;
  }

  private void requireVersion() {
    TableSchema table = schema.table();
    if (table != null && table.hasVersionField() && !isPresent[table.versionFieldIndex()]) {
      throw new InvalidInputException(
          schema.fields().get(table.versionFieldIndex()).name()
              + " is required, since it is the table's version_field");
    }
  }

  private void checkTimeNotInFuture(long clusterTime) {
    if (importStartMillis.isPresent() && eventTime > importStartMillis.getAsLong()) {
      throw new IllegalArgumentException(
          describeTimeError(
              "is after the import began at "
                  + Instant.ofEpochMilli(importStartMillis.getAsLong())));
    } else if (eventTime > clusterTime + Limits.MAX_EVENT_TIME_LEAD_MILLIS) {
      throw new IllegalArgumentException(
          describeTimeError(
              "is over 5 minutes ahead of the cluster time " + Instant.ofEpochMilli(clusterTime)));
    }
  }

  private String describeTimeError(String reason) {
    return schema.eventTimeField() + " " + Instant.ofEpochMilli(eventTime) + " " + reason;
  }

  private void encodeField(int fieldIndex) {
    if (!isPresent[fieldIndex]) {
      recordWriter.addNull();
      return;
    }
    StreamSchema.Field field = schema.fields().get(fieldIndex);
    switch (field.type()) {
      case LONG -> recordWriter.addLong(numbers[fieldIndex]);
      case BOOLEAN -> recordWriter.addBoolean(numbers[fieldIndex] != 0);
      case DOUBLE -> {
        double value = Double.longBitsToDouble(numbers[fieldIndex]);
        if (!Double.isFinite(value)) {
          throw new InvalidInputException(field.name(), value, "but must be a finite double");
        }
        recordWriter.addDouble(value);
      }
      case STRING -> {
        Limits.checkText(field.name(), strings[fieldIndex], Limits.MAX_EVENT_BYTES);
        recordWriter.addString(strings[fieldIndex]);
      }
    }
  }

  /** Validates every key, and returns the records of the first {@code keyCount}, or else one. */
  private List<EncodedEvent.KeyRecord> encodeRecords(int keyCount) {
    int partitionCount = encoder.getPartitionCount();
    List<EncodedEvent.KeyRecord> records = new ArrayList<>(schema.keys().size());
    for (int i = 0; i < schema.keys().size(); i++) {
      StreamSchema.KeyBinding binding = schema.keys().get(i);
      if (!isPresent[binding.fieldIndex()] || "".equals(strings[binding.fieldIndex()])) {
        continue;
      }
      byte[] key = encodeKey(binding.fieldIndex());
      output.truncate(0);
      recordWriter.writeRecord(schema.id(), binding.entityId(), key, output);
      if (output.getSize() > Limits.MAX_EVENT_BYTES) {
        throw new IllegalArgumentException(
            "the event takes "
                + output.getSize()
                + " bytes; the limit is "
                + Limits.MAX_EVENT_BYTES);
      }
      if (i >= keyCount && !records.isEmpty()) {
        continue;
      }
      int partition = Partitioner.computePartition(binding.entityId(), key, partitionCount);
      records.add(
          new EncodedEvent.KeyRecord(
              binding.entity(), partition, partitionCount, output.toByteArray()));
    }
    if (records.isEmpty()) {
      throw new IllegalArgumentException(
          "the event has no key: expected a value in one of "
              + schema.keys().stream()
                  .map(key -> schema.fields().get(key.fieldIndex()).name())
                  .toList());
    }
    return records;
  }

  private EncodedEvent.KeyRecord encodeReferenceRecord(StreamReference reference) {
    int index = reference.keyFieldIndex();
    if (!isPresent[index] || "".equals(strings[index])) {
      throw new IllegalArgumentException(
          schema.fields().get(index).name()
              + " is required, since it refers to stream "
              + reference.stream());
    }
    byte[] key = encodeKey(index);
    output.truncate(0);
    recordWriter.writeRecord(schema.id(), reference.entityId(), key, output);
    int partitionCount = encoder.getPartitionCount();
    return new EncodedEvent.KeyRecord(
        EncodedEvent.REFERENCE_ENTITY,
        Partitioner.computePartition(reference.entityId(), key, partitionCount),
        partitionCount,
        output.toByteArray());
  }

  /**
   * Returns the event that {@code awaiting} becomes with the copied {@code values}, or with nulls.
   */
  EncodedEvent resolveReference(EncodedEvent awaiting, @Nullable RecordCursor values) {
    RecordCursor own = RecordCursor.openRecord(awaiting.getRecords().get(0).bytes());
    begin(own.decodeEventId(), own.getTimeMillis());
    for (int i = 0; i < isPresent.length; i++) {
      setValue(i, ScalarValues.getField(own, i, schema.fields().get(i).type()));
    }
    List<StreamReference.Copy> copies = Objects.requireNonNull(schema.reference()).copies();
    for (int i = 0; values != null && i < copies.size(); i++) {
      int index = copies.get(i).fieldIndex();
      setValue(index, ScalarValues.getField(values, i, schema.fields().get(index).type()));
    }
    isReferenceResolved = true;
    return encodeEvent(awaiting.hasConvertedValue());
  }

  private byte[] encodeKey(int fieldIndex) {
    StreamSchema.Field field = schema.fields().get(fieldIndex);
    // A pipeline's key fields are strings or longs.
    String key =
        field.type() == FieldType.STRING ? strings[fieldIndex] : Long.toString(numbers[fieldIndex]);
    Limits.checkText(field.name(), key, Limits.MAX_KEY_BYTES);
    return key.getBytes(StandardCharsets.UTF_8);
  }
}
