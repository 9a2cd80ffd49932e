package io.freshpipe.client;

import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.StreamFingerprint;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordOrigin;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A validated event as one record for each of its keys, or the reason why it is invalid. Immutable.
 */
public final class EncodedEvent {
  // Approximate heap costs, so that the buffer limit also bounds small events.
  private static final int OVERHEAD_BYTES_PER_OBJECT = 64;

  /** The entity of the only record of an event that {@link #awaitsReference}. It is never sent. */
  static final String REFERENCE_ENTITY = "$reference";

  private final List<KeyRecord> records;
  private final long eventTime;
  private final @Nullable String error;
  private final int unknownFieldCount;
  private final @Nullable Input input;
  // Null if the event is invalid.
  private final @Nullable EventLayout layout;
  private final boolean hasConvertedValue;
  private final boolean isExpired;
  // The entities that a write of the event reaches, or null for all.
  private final @Nullable Predicate<String> selection;
  // Null until a write needs lookups, or divides an event of a stream that has some.
  private final @Nullable LookupValues lookupValues;

  /**
   * The event's copy for one key, in the format of {@code RecordCursor}.
   *
   * @param origin null unless a rekey has copied the record
   */
  @SuppressWarnings("ArrayRecordComponent") // The bytes are handed over, not copied or compared.
  public record KeyRecord(
      String entity,
      int partition,
      int partitionCount,
      byte[] bytes,
      @Nullable RecordOrigin origin) {
    public KeyRecord(String entity, int partition, int partitionCount, byte[] bytes) {
      this(entity, partition, partitionCount, bytes, null);
    }

    /** Returns the partition under {@code currentCount}, which a split raises. */
    public int computePartition(int currentCount) {
      if (currentCount == partitionCount) {
        return partition;
      }
      RecordCursor record = RecordCursor.openRecord(bytes);
      return Partitioner.computePartition(
          record.getEntityId(), bytes, record.getKeyStart(), record.getKeyLength(), currentCount);
    }
  }

  /**
   * The input of an event that a newer catalog may encode differently.
   *
   * @param isConfirmed see {@link #withConfirmedCatalog}
   */
  record Input(
      String stream,
      Supplier<Map<String, ? extends @Nullable Object>> source,
      long heapBytes,
      OptionalLong importStartMillis,
      boolean isConfirmed) {
    Input(
        String stream,
        Map<String, ? extends @Nullable Object> properties,
        OptionalLong importStartMillis) {
      this(
          stream,
          () -> properties,
          estimateMapBytes(properties, EventEncoder.MAX_COPIED_DEPTH),
          importStartMillis,
          false);
    }

    Map<String, ? extends @Nullable Object> properties() {
      return source.get();
    }
  }

  private EncodedEvent(
      List<KeyRecord> records,
      long eventTime,
      @Nullable String error,
      int unknownFieldCount,
      @Nullable Input input,
      @Nullable EventLayout layout,
      boolean hasConvertedValue,
      boolean isExpired,
      @Nullable Predicate<String> selection,
      @Nullable LookupValues lookupValues) {
    this.lookupValues = lookupValues;
    this.records = records;
    this.eventTime = eventTime;
    this.error = error;
    this.unknownFieldCount = unknownFieldCount;
    this.input = input;
    this.layout = layout;
    this.hasConvertedValue = hasConvertedValue;
    this.isExpired = isExpired;
    this.selection = selection;
  }

  /**
   * Creates an event that a write reports as {@code REJECTED}, such as a row that did not parse.
   */
  public static EncodedEvent createInvalid(String error) {
    return new EncodedEvent(List.of(), 0, error, 0, null, null, false, false, null, null);
  }

  static EncodedEvent createExpired(StreamSchema stream, long eventTime, long expiryTime) {
    String error =
        stream.eventTimeField()
            + " "
            + Instant.ofEpochMilli(eventTime)
            + " is older than the stream's retention, which starts at "
            + Instant.ofEpochMilli(expiryTime);
    return new EncodedEvent(List.of(), 0, error, 0, null, null, false, true, null, null);
  }

  static EncodedEvent createValid(List<KeyRecord> records, long eventTime) {
    return createValid(records, eventTime, null, false);
  }

  static EncodedEvent createValid(
      List<KeyRecord> records,
      long eventTime,
      @Nullable EventLayout layout,
      boolean hasConvertedValue) {
    return new EncodedEvent(
        List.copyOf(records),
        eventTime,
        null,
        0,
        null,
        layout,
        hasConvertedValue,
        false,
        null,
        null);
  }

  EncodedEvent withInput(Input newInput, int newUnknownFieldCount) {
    return new EncodedEvent(
        records,
        eventTime,
        error,
        newUnknownFieldCount,
        newInput,
        layout,
        hasConvertedValue,
        isExpired,
        selection,
        lookupValues);
  }

  /**
   * Returns the event with only its record for {@code entity}, so that keys can be resent apart.
   * Keys that the stream gains later go with the first record.
   */
  public EncodedEvent selectEntity(String entity) {
    for (int i = 0; i < records.size(); i++) {
      if (records.get(i).entity().equals(entity)) {
        return new EncodedEvent(
            List.of(records.get(i)),
            eventTime,
            null,
            i == 0 ? unknownFieldCount : 0,
            input,
            layout,
            hasConvertedValue,
            false,
            i == 0 ? selectWithNewKeys(entity, countWrittenKeys()) : entity::equals,
            lookupValues);
      }
    }
    return error == null ? createInvalid("the event has no key of entity '" + entity + "'") : this;
  }

  /** Returns how many keys of its stream producers wrote when a valid event was encoded. */
  public int countWrittenKeys() {
    return layout == null ? 0 : layout.getSchema().countWrittenKeys();
  }

  /**
   * Returns the event's parts, as {@link #selectEntity} does. The keys after the stream's first
   * {@code keyCount} go with the first record.
   */
  public List<EncodedEvent> splitByKey(int keyCount) {
    if (awaitsReference()) {
      return List.of(this);
    }
    if (lookupValues == null && layout != null && layout.getSchema().hasActiveLookups()) {
      return withLookupValues(new LookupValues()).splitByKey(keyCount);
    }
    if (layout == null || keyCount >= countWrittenKeys()) {
      return records.stream().map(record -> selectEntity(record.entity())).toList();
    }
    Predicate<String> isInFirstPart = selectWithNewKeys(records.get(0).entity(), keyCount);
    List<EncodedEvent> parts = new ArrayList<>(List.of(withSelection(isInFirstPart)));
    records.stream()
        .filter(record -> !isInFirstPart.test(record.entity()))
        .forEach(record -> parts.add(selectEntity(record.entity())));
    return parts;
  }

  /** For the client's routing. Returns the event, which takes its lookups from {@code values}. */
  public EncodedEvent withLookupValues(LookupValues values) {
    return values.equals(lookupValues)
        ? this
        : new EncodedEvent(
            records,
            eventTime,
            error,
            unknownFieldCount,
            input,
            layout,
            hasConvertedValue,
            isExpired,
            selection,
            values);
  }

  /**
   * Returns whether the event's keys are unknown until a write has resolved its stream's reference.
   * Its only record then has the referenced key.
   */
  public boolean awaitsReference() {
    return records.size() == 1 && records.get(0).entity().equals(REFERENCE_ENTITY);
  }

  public @Nullable LookupValues getLookupValues() {
    return lookupValues;
  }

  /**
   * Returns the event's stream in {@code catalog} if the records lack one of its lookups, or null.
   */
  public @Nullable StreamSchema findStreamWithMissingLookup(Catalog catalog) {
    StreamSchema stream = layout == null ? null : catalog.findStream(layout.getSchema().id());
    if (stream == null
        || !stream.hasActiveLookups()
        || awaitsReference()
        || !matchesCatalog(catalog)) {
      return null;
    }
    RecordCursor record = RecordCursor.openRecord(records.get(0).bytes());
    return record.findMissingLookup(stream) == null ? null : stream;
  }

  EncodedEvent withRecords(List<KeyRecord> newRecords, EventLayout newLayout) {
    return new EncodedEvent(
        List.copyOf(newRecords),
        eventTime,
        null,
        unknownFieldCount,
        input,
        newLayout,
        hasConvertedValue,
        false,
        selection,
        lookupValues);
  }

  /** Applies this event's {@link #selectEntity} to {@code newEncoding}. */
  EncodedEvent applySelection(EncodedEvent newEncoding) {
    return selection == null || newEncoding.error != null
        ? newEncoding
        : newEncoding.withSelection(selection);
  }

  EncodedEvent withSelection(Predicate<String> newSelection) {
    List<KeyRecord> selected =
        records.stream().filter(record -> newSelection.test(record.entity())).toList();
    return selected.isEmpty()
        ? createInvalid("a new field of the stream has removed one of the event's keys")
        : new EncodedEvent(
            selected,
            eventTime,
            null,
            newSelection.test(records.get(0).entity()) ? unknownFieldCount : 0,
            input,
            layout,
            hasConvertedValue,
            false,
            newSelection,
            lookupValues);
  }

  EncodedEvent withAddedRecords(EventLayout newLayout, List<KeyRecord> addedRecords) {
    List<KeyRecord> allRecords = new ArrayList<>(records);
    addedRecords.stream()
        .filter(record -> selection == null || selection.test(record.entity()))
        .forEach(allRecords::add);
    return new EncodedEvent(
        List.copyOf(allRecords),
        eventTime,
        null,
        unknownFieldCount,
        input,
        newLayout,
        hasConvertedValue,
        false,
        selection,
        lookupValues);
  }

  private Predicate<String> selectWithNewKeys(String entity, int keyCount) {
    List<StreamSchema.KeyBinding> keys = layout == null ? null : layout.getSchema().keys();
    return other ->
        other.equals(entity)
            || (keys != null
                && keys.stream().limit(keyCount).noneMatch(key -> key.entity().equals(other)));
  }

  /** Returns whether the event is invalid because it is older than its stream's retention. */
  public boolean isExpired() {
    return isExpired;
  }

  /** Returns why the event is invalid, or null if it is valid. */
  public @Nullable String getError() {
    return error;
  }

  /** Returns the event time of a valid event, in epoch milliseconds. */
  public long getEventTime() {
    return eventTime;
  }

  public int getUnknownFieldCount() {
    return unknownFieldCount;
  }

  public List<KeyRecord> getRecords() {
    return records;
  }

  /**
   * Returns whether the event names a stream or field that the client's catalog lacks, or is
   * invalid by that catalog. A write encodes it again if the cluster's catalog is newer.
   */
  public boolean isProvisional() {
    return input != null && !input.isConfirmed();
  }

  /**
   * For a node's gateway. Returns a valid event as no longer provisional, so that no leader checks
   * its catalog. The caller must have proven that its catalog was current when the event arrived.
   */
  public EncodedEvent withConfirmedCatalog() {
    return input == null || error != null
        ? this
        : withInput(
            new Input(
                input.stream(), input.source(), input.heapBytes(), input.importStartMillis(), true),
            unknownFieldCount);
  }

  /**
   * Returns the properties of an invalid event that a newer catalog or cluster time could make
   * valid, or null for any other event.
   */
  public @Nullable Map<String, ? extends @Nullable Object> findUnencodedProperties() {
    return error == null || input == null ? null : input.properties();
  }

  /** Returns whether the event is provisional, and {@code catalog} lacks its stream. */
  public boolean hasUnknownStream(Catalog catalog) {
    return input != null && catalog.findStream(input.stream()) == null;
  }

  /** Returns the event's stream, or null if it names none of {@code catalog}. */
  public @Nullable StreamSchema findStream(Catalog catalog) {
    if (layout != null) {
      StreamSchema schema = layout.getSchema();
      StreamSchema current = catalog.findStream(schema.id());
      // The encoding lacks the keys that producers do not write yet.
      return current != null
              && current.keys().size() > schema.keys().size()
              && matchesCatalog(catalog)
          ? schema.withKeys(current.keys())
          : schema;
    }
    return input == null ? null : catalog.findStream(input.stream());
  }

  /** Returns whether the event's records, if it has any, keep their meaning in {@code catalog}. */
  public boolean matchesCatalog(Catalog catalog) {
    return layout == null || layout.matchesCatalog(catalog);
  }

  /** Returns the fingerprint of the schema that encoded a valid event. */
  public StreamFingerprint getFingerprint() {
    return Objects.requireNonNull(layout).getFingerprint();
  }

  public boolean hasRecord(String entity) {
    for (KeyRecord record : records) {
      if (record.entity().equals(entity)) {
        return true;
      }
    }
    return false;
  }

  @Nullable EventLayout getLayout() {
    return layout;
  }

  /** Returns whether a value lost its input form, as the string "007" does in a long field. */
  boolean hasConvertedValue() {
    return hasConvertedValue;
  }

  @Nullable Input getInput() {
    return input;
  }

  /** Returns what the event counts toward the client's {@code maxBufferedBytes}. */
  public long estimateHeapBytes() {
    long byteCount = OVERHEAD_BYTES_PER_OBJECT + (error == null ? 0L : error.length());
    for (KeyRecord record : records) {
      byteCount += OVERHEAD_BYTES_PER_OBJECT + record.bytes().length;
    }
    return byteCount + (input == null ? 0 : input.heapBytes());
  }

  private static long estimateMapBytes(Map<?, ?> properties, int maxDepth) {
    long byteCount = OVERHEAD_BYTES_PER_OBJECT;
    for (Object value : properties.values()) {
      byteCount += OVERHEAD_BYTES_PER_OBJECT + (value instanceof String text ? text.length() : 0);
      if (value instanceof Map<?, ?> members && maxDepth > 0) {
        byteCount += estimateMapBytes(members, maxDepth - 1);
      }
    }
    return byteCount;
  }
}
