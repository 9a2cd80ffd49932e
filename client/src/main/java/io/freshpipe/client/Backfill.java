package io.freshpipe.client;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One import of historical events. It has its own buffer, queues and connections, and the cluster
 * admits it only on slack, so it never delays the client's live writes. Thread-safe.
 */
public final class Backfill {
  private final FreshpipeClient client;
  private final EventEncoder encoder;
  private final long startTimeMillis;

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
