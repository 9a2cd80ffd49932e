package io.freshpipe.client;

import io.freshpipe.protocol.catalog.TableSchema;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One import of historical events. It has its own buffer, queues and connections, and the cluster
 * admits it only on slack, so it never delays the client's live writes. Thread-safe.
 */
public final class Backfill {
  private final FreshpipeClient client;
  private final EventEncoder encoder;
  private final long startTimeMillis;
  private final String writeId = RowEncoder.createWriteId();
  private final AtomicLong rowCount = new AtomicLong();

  Backfill(FreshpipeClient client, EventEncoder encoder, long startTimeMillis) {
    this.client = client;
    this.encoder = encoder;
    this.startTimeMillis = startTimeMillis;
  }

  /** Returns the cluster time at which the import began. A row dated after it is invalid. */
  public long getStartTimeMillis() {
    return startTimeMillis;
  }

  /** Validates and encodes a row without sending it. */
  public EncodedEvent encode(String stream, Map<String, ? extends @Nullable Object> properties) {
    return encoder.encode(stream, properties, OptionalLong.of(startTimeMillis));
  }

  /** Throws {@link IllegalArgumentException} for an unknown stream. */
  public EventBuilder newEventBuilder(String stream) {
    return encoder.newEventBuilder(stream, OptionalLong.of(startTimeMillis));
  }

  /** Returns a builder for the schema of {@code mapping}, even if fields were added since. */
  public EventBuilder newEventBuilder(InputMapping mapping) {
    return encoder.newEventBuilder(mapping, OptionalLong.of(startTimeMillis));
  }

  /**
   * Builds a table's row from the values of {@link InputMapping#getProperties}, whose internal ones
   * it overwrites. The row does not replace one that was written after the import began.
   */
  public EncodedEvent buildRow(EventBuilder builder, @Nullable Object[] values) {
    Arrays.fill(values, 0, TableSchema.INTERNAL_FIELDS.size(), null);
    InputMapping mapping = builder.getMapping();
    values[mapping.getEventId().index()] = writeId + "-" + rowCount.getAndIncrement();
    values[mapping.getEventTime().index()] = Instant.ofEpochMilli(startTimeMillis);
    return builder.buildFromValues(values);
  }

  /**
   * Writes rows that this import encoded, and blocks while the buffer is full. Throttled rows are
   * resent without a deadline. They are {@code UNKNOWN} only after the default write timeout has
   * passed with no node accepting or throttling backfill.
   */
  public CompletableFuture<List<WriteResult>> write(List<EncodedEvent> events) {
    return client.writeBackfill(events.stream().map(this::checkEventTime).toList());
  }

  /** A live encoding may be dated ahead, and as a row it would hide later live events. */
  private EncodedEvent checkEventTime(EncodedEvent event) {
    return event.getEventTime() <= startTimeMillis
        ? event
        : EncodedEvent.createInvalid(
            "the event time %s is after the import began at %s"
                .formatted(
                    Instant.ofEpochMilli(event.getEventTime()),
                    Instant.ofEpochMilli(startTimeMillis)));
  }
}
