package io.freshpipe.client;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.TableSchema;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordOrigin;
import io.freshpipe.protocol.record.RecordWriter;
import io.freshpipe.protocol.record.ScalarValues;
import io.freshpipe.protocol.rejected.RejectedFormat;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Validates and encodes events against the newest known catalog and cluster time. Thread-safe.
 * Where a method takes {@code importStartMillis}, it is empty for live events.
 */
public final class EventEncoder {
  // Ends the copy of a cyclic map.
  static final int MAX_COPIED_DEPTH = 8;

  private final Supplier<@Nullable RoutingTable> tableSupplier;
  private final LongSupplier clusterClockMillis;
  private final Map<String, InputMapping> mappingsByStream = new ConcurrentHashMap<>();

  /** Both suppliers must be thread-safe. The table is null until the first one has arrived. */
  public EventEncoder(
      Supplier<@Nullable RoutingTable> tableSupplier, LongSupplier clusterClockMillis) {
    this.tableSupplier = tableSupplier;
    this.clusterClockMillis = clusterClockMillis;
  }

  /** Encodes a live event. An invalid event has an error; this method does not throw. */
  public EncodedEvent encode(String stream, Map<String, ? extends @Nullable Object> properties) {
    return encode(stream, properties, OptionalLong.empty());
  }

  public EncodedEvent encode(
      String stream,
      Map<String, ? extends @Nullable Object> properties,
      OptionalLong importStartMillis) {
    StreamSchema schema = findStream(stream);
    EncodedEvent event;
    int unknownFieldCount = 0;
    if (schema == null) {
      event = EncodedEvent.createInvalid("unknown stream '" + stream + "'");
    } else if (schema.isTable() && !properties.containsKey(TableSchema.ID_PROPERTY)) {
      event = EncodedEvent.createInvalid(TableSchema.describeUseAsStream(stream));
    } else {
      InputMapping mapping = getMapping(schema);
      try {
        InputMapping.Match match = mapping.matchNames(properties);
        event = newEventBuilder(mapping, importStartMillis).buildFromValues(match.values());
        if (match.isExact() && event.getError() == null) {
          return event;
        }
        unknownFieldCount = match.unknownNames().size();
      } catch (InvalidInputException e) {
        event = EncodedEvent.createInvalid(String.valueOf(e.getMessage()));
      }
    }
    return event.withInput(
        properties instanceof ParsedProperties parsed
            ? new EncodedEvent.Input(
                stream, parsed.getParser(), parsed.getTextBytes(), importStartMillis, false)
            : new EncodedEvent.Input(
                stream, copyProperties(properties, MAX_COPIED_DEPTH), importStartMillis),
        unknownFieldCount);
  }

  /**
   * Encodes an event by its names against the current catalog, if that could change it, and fills
   * in its {@link LookupValues}. An event whose input cannot be recovered is returned unchanged,
   * and fails {@link EncodedEvent#matchesCatalog}.
   */
  public EncodedEvent encodeAgain(EncodedEvent event) {
    EncodedEvent current = encodeByNames(event);
    LookupValues values = event.getLookupValues();
    if (values == null || current.getError() != null) {
      return current;
    }
    if (current.awaitsReference()) {
      current = resolveReference(current, values);
      if (current.getError() != null) {
        return current;
      }
    }
    current = current.withLookupValues(values);
    StreamSchema stream =
        current.findStreamWithMissingLookup(Objects.requireNonNull(tableSupplier.get()).catalog());
    if (stream == null) {
      return current;
    }
    EventLayout layout = Objects.requireNonNull(current.getLayout());
    boolean hasAllFields = layout.getSchema().fields().size() == stream.fields().size();
    return values.fillEvent(
        current,
        stream,
        hasAllFields ? layout : new EventLayout(getMapping(stream), OptionalLong.empty()));
  }

  /** Returns the current encoding of {@code event} if that awaits its reference, or null. */
  public @Nullable EncodedEvent findUnresolvedEncoding(EncodedEvent event) {
    EncodedEvent current = event.getLookupValues() == null ? event : encodeByNames(event);
    return isResolvable(current) ? current : null;
  }

  private boolean isResolvable(EncodedEvent event) {
    return event.awaitsReference()
        && event.matchesCatalog(Objects.requireNonNull(tableSupplier.get()).catalog());
  }

  private EncodedEvent resolveReference(EncodedEvent event, LookupValues values) {
    String refusal = values.getRefusal();
    if (refusal != null) {
      return EncodedEvent.createInvalid(refusal);
    }
    byte[] referenced = values.getReferencedValues();
    Catalog catalog = Objects.requireNonNull(tableSupplier.get()).catalog();
    if (referenced == null || !event.matchesCatalog(catalog)) {
      return event;
    }
    StreamSchema stream =
        Objects.requireNonNull(catalog.findStream(event.getFingerprint().streamId()));
    EncodedEvent resolved =
        newEventBuilder(getMapping(stream), OptionalLong.empty())
            .resolveReference(event, RecordCursor.openRecord(referenced));
    EncodedEvent.Input input = event.getInput();
    return input == null || resolved.getError() != null
        ? resolved
        : resolved.withInput(input, event.getUnknownFieldCount());
  }

  private EncodedEvent encodeByNames(EncodedEvent event) {
    EncodedEvent.Input input = event.getInput();
    EventLayout layout = event.getLayout();
    if (layout != null) {
      if (event.getRecords().get(0).origin() != null) {
        // A rekey's copy keeps the encoding of its original.
        return event;
      }
      Catalog catalog = Objects.requireNonNull(tableSupplier.get()).catalog();
      StreamSchema current = catalog.findStream(layout.getSchema().id());
      if (current != null
          && current.retentionMillis() < layout.getSchema().retentionMillis()
          && layout.matchesCatalog(catalog)) {
        long expiryTime = current.computeExpiryTime(getClusterTimeMillis());
        if (event.getEventTime() < expiryTime) {
          return EncodedEvent.createExpired(current, event.getEventTime(), expiryTime);
        }
      }
      if (layout.matchesCatalog(catalog)
          && !(input == null
              ? layout.lacksIdentityField(catalog)
              : layout.hasChangedNames(catalog))) {
        return addNewKeys(event);
      }
      if (input == null) {
        input = layout.decodeInput(event.getRecords().get(0).bytes());
        if (input != null && event.hasConvertedValue() && layout.hasChangedType(input, catalog)) {
          return event;
        }
      }
    }
    return input == null
        ? addNewKeys(event)
        : event.applySelection(
            encode(input.stream(), input.properties(), input.importStartMillis()));
  }

  /**
   * Returns {@code event} with a record for each key that has become written since its encoding.
   */
  public EncodedEvent addNewKeys(EncodedEvent event) {
    EventLayout layout = event.getLayout();
    if (layout == null || event.awaitsReference()) {
      return event;
    }
    Catalog catalog = Objects.requireNonNull(tableSupplier.get()).catalog();
    StreamSchema current = catalog.findStream(layout.getSchema().id());
    int keyCount = event.countWrittenKeys();
    if (current == null
        || current.countWrittenKeys() == keyCount
        || !layout.matchesCatalog(catalog)) {
      return event;
    }
    return event.withAddedRecords(
        layout.withKeysOf(current),
        encodeMissingKeys(event, current, keyCount, current.countWrittenKeys()));
  }

  private List<EncodedEvent.KeyRecord> encodeMissingKeys(
      EncodedEvent event, StreamSchema stream, int startIndex, int endIndex) {
    RecordCursor source = RecordCursor.openRecord(event.getRecords().get(0).bytes());
    List<EncodedEvent.KeyRecord> records = new ArrayList<>(1);
    for (StreamSchema.KeyBinding key : stream.keys().subList(startIndex, endIndex)) {
      EncodedEvent.KeyRecord record =
          event.hasRecord(key.entity()) ? null : copyRecord(source, stream, key, null);
      if (record != null) {
        records.add(record);
      }
    }
    return records;
  }

  /**
   * Returns a function from a stored record to its event for {@code key} alone, or null if it lacks
   * that key.
   */
  public BiFunction<RecordCursor, RecordOrigin, @Nullable EncodedEvent> createRekeyEncoder(
      StreamSchema stream, StreamSchema.KeyBinding key) {
    EventLayout layout = new EventLayout(getMapping(stream), OptionalLong.empty());
    return (source, origin) -> {
      EncodedEvent.KeyRecord record = copyRecord(source, stream, key, origin);
      return record == null
          ? null
          : EncodedEvent.createValid(List.of(record), source.getTimeMillis(), layout, false);
    };
  }

  /** Returns null for a value that is null, or that a field can hold and a key cannot. */
  private EncodedEvent.@Nullable KeyRecord copyRecord(
      RecordCursor source,
      StreamSchema stream,
      StreamSchema.KeyBinding binding,
      @Nullable RecordOrigin origin) {
    int index = binding.fieldIndex();
    if (source.getEntityId() == RejectedFormat.ENTITY_ID || source.isNull(index)) {
      return null;
    }
    byte[] key =
        String.valueOf(ScalarValues.getField(source, index, stream.fields().get(index).type()))
            .getBytes(StandardCharsets.UTF_8);
    if (key.length == 0 || key.length > Limits.MAX_KEY_BYTES) {
      return null;
    }
    RecordWriter writer = new RecordWriter();
    ByteWriter output = new ByteWriter();
    writer.copyEvent(source);
    writer.writeRecord(stream.id(), binding.entityId(), key, output);
    int partitionCount = getPartitionCount();
    return new EncodedEvent.KeyRecord(
        binding.entity(),
        Partitioner.computePartition(binding.entityId(), key, partitionCount),
        partitionCount,
        output.toByteArray(),
        origin);
  }

  /**
   * Returns the records from which a decision takes its keys and request fields. For an invalid
   * event, they have the fields that are valid, and must not be written. For one that awaits its
   * reference, they lack the copied fields.
   */
  public List<EncodedEvent.KeyRecord> encodeValidFields(EncodedEvent event) {
    if (isResolvable(event)) {
      StreamSchema stream = Objects.requireNonNull(event.getLayout()).getSchema();
      return newEventBuilder(getMapping(stream), OptionalLong.empty())
          .resolveReference(event, null)
          .getRecords();
    }
    EncodedEvent.Input input = event.getError() == null ? null : event.getInput();
    StreamSchema schema = input == null ? null : findStream(input.stream());
    if (input == null || schema == null) {
      return addUnwrittenKeys(event);
    }
    InputMapping mapping = getMapping(schema);
    try {
      return newEventBuilder(mapping, OptionalLong.empty())
          .encodeValidFields(mapping.matchNames(input.properties()).values());
    } catch (IllegalArgumentException e) {
      // The event has no usable key, and its result says why.
      return List.of();
    }
  }

  /** A view of another stream can be read by a key that is still being rekeyed. */
  private List<EncodedEvent.KeyRecord> addUnwrittenKeys(EncodedEvent event) {
    EventLayout layout = event.getLayout();
    StreamSchema stream = layout == null ? null : findStream(layout.getSchema().name());
    if (stream == null
        || event.awaitsReference()
        || stream.countWrittenKeys() == stream.keys().size()
        || !event.matchesCatalog(Objects.requireNonNull(tableSupplier.get()).catalog())) {
      return event.getRecords();
    }
    List<EncodedEvent.KeyRecord> records = new ArrayList<>(event.getRecords());
    records.addAll(
        encodeMissingKeys(event, stream, stream.countWrittenKeys(), stream.keys().size()));
    return records;
  }

  /** Throws {@link IllegalArgumentException} if the catalog has no such stream. */
  public EventBuilder newEventBuilder(String stream, OptionalLong importStartMillis) {
    StreamSchema schema = findStream(stream);
    if (schema == null) {
      throw new IllegalArgumentException("unknown stream '" + stream + "'");
    }
    if (schema.isTable()) {
      throw new IllegalArgumentException(TableSchema.describeUseAsStream(stream));
    }
    return newEventBuilder(getMapping(schema), importStartMillis);
  }

  EventBuilder newEventBuilder(InputMapping mapping, OptionalLong importStartMillis) {
    return new EventBuilder(this, mapping, importStartMillis);
  }

  long getClusterTimeMillis() {
    return clusterClockMillis.getAsLong();
  }

  int getPartitionCount() {
    return Objects.requireNonNull(tableSupplier.get()).replicas().size();
  }

  /**
   * Returns the start of the stream's current retention, which may have changed since {@code
   * schema}. It is never before 1970, since replicas delete what precedes their horizon, which
   * starts at 0.
   */
  long computeExpiryTime(StreamSchema schema, long timeMillis) {
    Catalog catalog = Objects.requireNonNull(tableSupplier.get()).catalog();
    return Math.max(
        0,
        Objects.requireNonNullElse(catalog.findStream(schema.name()), schema)
            .computeExpiryTime(timeMillis));
  }

  private @Nullable StreamSchema findStream(String name) {
    RoutingTable table = tableSupplier.get();
    return table == null ? null : table.catalog().findStream(name);
  }

  @SuppressWarnings("ReferenceEquality") // Comparing all fields would cost more than encoding.
  private InputMapping getMapping(StreamSchema schema) {
    InputMapping mapping = mappingsByStream.get(schema.name());
    if (mapping == null || mapping.getSchema() != schema) {
      mapping = new InputMapping(schema);
      mappingsByStream.put(schema.name(), mapping);
    }
    return mapping;
  }

  /**
   * Copies nested maps and lists too, since the caller may reuse them before the event is encoded
   * again.
   */
  static Map<String, @Nullable Object> copyProperties(Map<?, ?> properties, int maxDepth) {
    Map<String, @Nullable Object> copy = new HashMap<>();
    properties.forEach(
        (name, value) ->
            copy.put(
                String.valueOf(name),
                value instanceof Map<?, ?> members && maxDepth > 0
                    ? copyProperties(members, maxDepth - 1)
                    : value instanceof List<?> elements ? new ArrayList<>(elements) : value));
    return copy;
  }
}
