package io.freshpipe.client;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.RoutingTable;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Validates and encodes events against the newest known catalog and cluster time. Thread-safe.
 * Where a method takes {@code importStartMillis}, it is empty for live events.
 */
public final class EventEncoder {
  private final Supplier<@Nullable RoutingTable> tableSupplier;
  private final LongSupplier clusterClockMillis;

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
    } else {
      event = new EventBuilder(this, schema, importStartMillis).buildFromProperties(properties);
      unknownFieldCount = schema.countUnknownProperties(properties.keySet());
      if (unknownFieldCount == 0) {
        return event;
      }
    }
    Map<String, @Nullable Object> copy = new HashMap<>(properties);
    return event.withInput(
        new EncodedEvent.Input(stream, copy, importStartMillis), unknownFieldCount);
  }

  /** Encodes a provisional event against the current catalog, and returns any other unchanged. */
  public EncodedEvent encodeAgain(EncodedEvent event) {
    EncodedEvent.Input input = event.getInput();
    return input == null
        ? event
        : encode(input.stream(), input.properties(), input.importStartMillis());
  }

  /** Throws {@link IllegalArgumentException} if the catalog has no such stream. */
  public EventBuilder newEventBuilder(String stream, OptionalLong importStartMillis) {
    StreamSchema schema = findStream(stream);
    if (schema == null) {
      throw new IllegalArgumentException("unknown stream '" + stream + "'");
    }
    return new EventBuilder(this, schema, importStartMillis);
  }

  long getClusterTimeMillis() {
    return clusterClockMillis.getAsLong();
  }

  int getPartitionCount() {
    return Objects.requireNonNull(tableSupplier.get()).replicas().size();
  }

  /** Returns the stream's current retention, which may have changed since {@code schema}. */
  long getRetentionMillis(StreamSchema schema) {
    Catalog catalog = Objects.requireNonNull(tableSupplier.get()).catalog();
    return Objects.requireNonNull(catalog.findStream(schema.id())).retentionMillis();
  }

  private @Nullable StreamSchema findStream(String name) {
    RoutingTable table = tableSupplier.get();
    return table == null ? null : table.catalog().findStream(name);
  }
}
