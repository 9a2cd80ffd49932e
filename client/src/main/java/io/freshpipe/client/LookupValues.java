package io.freshpipe.client;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Lookup;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What one write of an event has looked up, by field name. All encodings and parts of that event
 * share an instance, so that its keys store equal values. Only the client's event loop uses it.
 */
public final class LookupValues {
  private static final LookupResult SKIPPED =
      new LookupResult(ReadStatus.SKIPPED, OptionalLong.empty(), null);

  private final Map<String, Entry> entries = new LinkedHashMap<>(4);
  private @Nullable String refusal;
  private byte @Nullable [] referencedValues;
  private boolean awaitsSources;
  private long firstSearchNanos = Long.MAX_VALUE;

  private record Entry(@Nullable Object value, LookupResult result) {}

  /** Returns values whose reference waits for the referenced stream's sources, however they lag. */
  public static LookupValues createForTopic() {
    LookupValues values = new LookupValues();
    values.awaitsSources = true;
    return values;
  }

  public boolean awaitsSources() {
    return awaitsSources;
  }

  public void recordSearch(long nowNanos) {
    firstSearchNanos = Math.min(firstSearchNanos, nowNanos);
  }

  public long getFirstSearchNanos() {
    return firstSearchNanos;
  }

  /** Takes a record with the copied values, unless the reference has a result. */
  public void putReferencedValues(byte[] record) {
    if (referencedValues == null && refusal == null) {
      referencedValues = record;
    }
  }

  /** Makes the event invalid, unless its reference has a result. */
  public void refuseReference(String error) {
    if (referencedValues == null && refusal == null) {
      refusal = error;
    }
  }

  /** Returns why the event is invalid, or null. */
  public @Nullable String getRefusal() {
    return refusal;
  }

  byte @Nullable [] getReferencedValues() {
    return referencedValues;
  }

  public boolean containsField(String field) {
    return entries.containsKey(field);
  }

  /**
   * {@code value} must have the field's type. Like the other setters, it keeps an earlier entry.
   */
  public void putValue(String field, @Nullable Object value, long stalenessBoundMillis) {
    entries.putIfAbsent(
        field,
        new Entry(
            value,
            new LookupResult(ReadStatus.FRESH, OptionalLong.of(stalenessBoundMillis), null)));
  }

  public void putSkipped(String field) {
    entries.putIfAbsent(field, new Entry(null, SKIPPED));
  }

  public void putFailure(String field, String error) {
    entries.putIfAbsent(field, createFailure(error));
  }

  /** Makes the event invalid. */
  public void refuseEvent(String field, String error) {
    putFailure(field, error);
    refusal = error;
  }

  public Map<String, LookupResult> getResults() {
    Map<String, LookupResult> results = new LinkedHashMap<>(4);
    entries.forEach((field, entry) -> results.put(field, entry.result()));
    return Collections.unmodifiableMap(results);
  }

  /**
   * Returns {@code event} with the values that its records lack, under the schema {@code stream}.
   */
  EncodedEvent fillEvent(EncodedEvent event, StreamSchema stream, EventLayout layout) {
    if (refusal != null) {
      return EncodedEvent.createInvalid(refusal);
    }
    RecordCursor source = RecordCursor.openRecord(event.getRecords().get(0).bytes());
    boolean lacksValue = false;
    for (Lookup lookup : stream.getLookups()) {
      lacksValue |= lookup.isMissingFrom(source) && containsField(getName(stream, lookup));
    }
    if (!lacksValue) {
      return event;
    }
    List<EncodedEvent.KeyRecord> records = encodeRecords(event, source, stream);
    if (records.stream().anyMatch(record -> record.bytes().length > Limits.MAX_EVENT_BYTES)) {
      Entry failure =
          createFailure("the event would exceed the limit of " + Limits.MAX_EVENT_BYTES + " bytes");
      entries.replaceAll((field, entry) -> entry.value() instanceof String ? failure : entry);
      records = encodeRecords(event, source, stream);
    }
    return event.withRecords(records, layout);
  }

  private List<EncodedEvent.KeyRecord> encodeRecords(
      EncodedEvent event, RecordCursor source, StreamSchema stream) {
    RecordWriter writer = new RecordWriter();
    writer.beginEvent(
        copyBytes(source, source.getEventIdStart(), source.getEventIdLength()),
        source.getTimeMillis());
    for (int index = 0; index < stream.fields().size(); index++) {
      Lookup lookup = stream.findLookup(index);
      if (lookup == null) {
        writer.addField(source, index, stream.fields().get(index).type());
        continue;
      }
      Entry entry = lookup.isRemoved() ? null : entries.get(getName(stream, lookup));
      if (entry == null) {
        writer.addNull();
      } else if (index == lookup.fieldIndex()) {
        writer.addValue(entry.value());
      } else {
        writer.addBoolean(entry.result().status() == ReadStatus.REFUSED);
      }
    }
    List<EncodedEvent.KeyRecord> records = new ArrayList<>(event.getRecords().size());
    ByteWriter output = new ByteWriter();
    for (EncodedEvent.KeyRecord record : event.getRecords()) {
      RecordCursor cursor = RecordCursor.openRecord(record.bytes());
      output.truncate(0);
      writer.writeRecord(
          stream.id(),
          cursor.getEntityId(),
          copyBytes(cursor, cursor.getKeyStart(), cursor.getKeyLength()),
          output);
      records.add(
          new EncodedEvent.KeyRecord(
              record.entity(), record.partition(), record.partitionCount(), output.toByteArray()));
    }
    return records;
  }

  private static Entry createFailure(String error) {
    return new Entry(null, new LookupResult(ReadStatus.REFUSED, OptionalLong.empty(), error));
  }

  private static String getName(StreamSchema stream, Lookup lookup) {
    return stream.fields().get(lookup.fieldIndex()).name();
  }

  private static byte[] copyBytes(RecordCursor record, int start, int length) {
    return Arrays.copyOfRange(record.getArray(), start, start + length);
  }
}
