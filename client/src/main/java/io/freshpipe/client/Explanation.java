package io.freshpipe.client;

import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.CatalogCodec;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.ScalarValues;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A past answer, computed again from history.
 *
 * @param events the events in the features' windows, by ascending offset
 * @param hasEarlierEvents whether {@code events} has only the newest 10,000, or as many as take 2
 *     MiB as stored or 16 MiB with their fields' names
 */
public record Explanation(
    KeyRead read,
    long offset,
    long evaluatedAt,
    Features features,
    List<Event> events,
    boolean hasEarlierEvents) {
  private static final int MAX_EVENT_COUNT = 10_000;
  private static final int MAX_EVENT_BYTES = 2 << 20;

  /** A null field takes one stored byte, but has a map entry and a name in every decoded event. */
  private static final int MAX_FIELD_BYTES = 16 << 20;

  private static final int FIELD_ENTRY_BYTES = 48;

  /** A stored event. */
  public record Event(
      String stream,
      long offset,
      long sourceTime,
      String eventId,
      long eventTime,
      Map<String, @Nullable Object> fields) {
    private static Event decode(ScanRow row, Catalog catalog) {
      RecordCursor record = RecordCursor.openRecord(row.record());
      StreamSchema stream = Objects.requireNonNull(catalog.findStream(record.getStreamId()));
      Map<String, @Nullable Object> fields = new LinkedHashMap<>();
      for (StreamSchema.Field field : stream.fields()) {
        fields.put(field.name(), ScalarValues.getField(record, fields.size(), field.type()));
      }
      return new Event(
          stream.name(),
          row.offset(),
          row.time(),
          record.decodeEventId(),
          record.getTimeMillis(),
          fields);
    }

    private Map<String, Object> toProperties() {
      Map<String, Object> properties = new LinkedHashMap<>();
      properties.put("offset", offset);
      properties.put("stream", stream);
      properties.put("event_id", eventId);
      properties.put("event_time", eventTime);
      properties.put("source_time", sourceTime);
      properties.put("fields", fields);
      return properties;
    }
  }

  static Explanation fetch(
      FreshpipeClient client,
      KeyRead read,
      long offset,
      long evaluatedAt,
      Map<String, @Nullable Object> request)
      throws InterruptedException {
    RoutingTable table =
        ViewLookup.fetchTable(client, List.of(new ViewLookup.Version(read.view(), read.version())));
    ViewDefinition view = resolveView(client, table, read);
    String key =
        read.key() == null ? null : StoredKeys.findStoredKey(table.catalog(), view, read.key());
    if (key == null || read.hasNullKeyPart()) {
      throw new IllegalArgumentException(
          "the key has a null part, or differs between the view's streams");
    }
    String featureError = ReadArgumentEncoder.describeUnknownFeature(view, read);
    if (featureError != null) {
      throw new IllegalArgumentException(featureError);
    }
    ScanQuery.Key selectedKey =
        new ScanQuery.Key(key, ReadArgumentEncoder.encode(view, read, request));
    ScanQuery query =
        new ScanQuery(
            ScanQuery.Kind.EXPLANATION,
            view.entityId(),
            List.of(view.id()),
            EventSelection.NONE,
            List.of(selectedKey),
            offset,
            evaluatedAt);
    int partition =
        Partitioner.computePartition(
            view.entityId(), selectedKey.toBytes(), table.replicas().size());
    Collector rows = new Collector(table.catalog());
    client
        .openScan(new PartitionKeys(partition, table.replicas().size()), query, new byte[0])
        .forEachRow(rows::addRow);
    if (rows.answer.isOversized()) {
      throw new IllegalArgumentException(
          "the key's row had exceeded the size limit at offset " + offset);
    }
    return new Explanation(
        new KeyRead(view.name(), view.version(), key)
            .withGroup(selectedKey.arguments().group().toArray()),
        offset,
        evaluatedAt,
        new Features(view, rows.answer.features(), read.features()),
        rows.eventsByOffset.values().stream()
            .map(row -> Event.decode(row, table.catalog()))
            .toList(),
        rows.hasEarlierEvents);
  }

  /** A client's catalog lacks the dropped versions, so a node is asked for one. */
  private static ViewDefinition resolveView(
      FreshpipeClient client, RoutingTable table, KeyRead read) throws InterruptedException {
    if (read.version() != Catalog.ACTIVE_VERSION
        && table.catalog().findView(read.view(), read.version()) == null) {
      ScanQuery query =
          new ScanQuery(
              ScanQuery.Kind.DROPPED_VIEW,
              0,
              List.of(),
              EventSelection.NONE,
              List.of(new ScanQuery.Key(read.view())),
              ScanQuery.LATEST_OFFSET,
              read.version());
      List<ScanRow> rows =
          client
              .openScan(new PartitionKeys(0, table.replicas().size()), query, new byte[0])
              .fetchPage()
              .decodeRows();
      if (!rows.isEmpty()) {
        return CatalogCodec.decodeDefinition(rows.get(0).record());
      }
    }
    return table.catalog().requireReadyView(read.view(), read.version());
  }

  /** Returns the properties of the JSON form. */
  public Map<String, Object> toProperties() {
    List<@Nullable Object> keyParts = new ArrayList<>(read.group());
    keyParts.add(0, read.key());
    Map<String, Object> properties = new LinkedHashMap<>();
    properties.put("view", read.view());
    properties.put("version", read.version());
    properties.put("key", read.group().isEmpty() ? Objects.requireNonNull(read.key()) : keyParts);
    properties.put("offset", offset);
    properties.put("evaluated_at", evaluatedAt);
    properties.put("features", features.getValues());
    properties.put("incomplete_features", features.getIncompleteFeatures());
    properties.put("feature_errors", features.getErrors());
    properties.put("events", events.stream().map(Event::toProperties).toList());
    properties.put("has_earlier_events", hasEarlierEvents);
    return properties;
  }

  static final class Collector {
    final Catalog catalog;
    final Map<Integer, Long> fieldBytesByStreamId = new HashMap<>();
    // A scan that continues at another replica repeats its events.
    final TreeMap<Long, ScanRow> eventsByOffset = new TreeMap<>();
    ScanRow.Answer answer = ScanRow.Answer.OVERSIZED;
    long byteCount;
    long fieldBytes;
    long droppedOffset;
    boolean hasEarlierEvents;

    Collector(Catalog catalog) {
      this.catalog = catalog;
    }

    private long estimateFieldBytes(ScanRow row) {
      return fieldBytesByStreamId.computeIfAbsent(
          RecordCursor.openRecord(row.record()).getStreamId(),
          id ->
              Objects.requireNonNull(catalog.findStream(id)).fields().stream()
                  .mapToLong(field -> FIELD_ENTRY_BYTES + (long) field.name().length())
                  .sum());
    }

    void addRow(ScanRow row) {
      if (!row.answers().isEmpty()) {
        answer = row.answers().get(0);
      } else if (row.offset() > droppedOffset && eventsByOffset.put(row.offset(), row) == null) {
        byteCount += row.record().length;
        fieldBytes += estimateFieldBytes(row);
      }
      while (byteCount > MAX_EVENT_BYTES
          || fieldBytes > MAX_FIELD_BYTES
          || eventsByOffset.size() > MAX_EVENT_COUNT) {
        ScanRow dropped = eventsByOffset.pollFirstEntry().getValue();
        byteCount -= dropped.record().length;
        fieldBytes -= estimateFieldBytes(dropped);
        droppedOffset = dropped.offset();
        hasEarlierEvents = true;
      }
    }
  }
}
