package io.freshpipe.server.kafka;

import io.freshpipe.core.freshness.SourceWatermarks;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Reports the watermark of a Kafka producer whose {@code client.id} is a declared source of a
 * stream. It runs on the connection's event loop, and has at most one report in flight.
 */
final class ProducerSource {
  /** The key of a tombstone that advances the watermark to its timestamp. */
  static final ByteBuffer HEARTBEAT_KEY =
      StandardCharsets.UTF_8.encode("freshpipe-watermark").asReadOnlyBuffer();

  static final long NO_WATERMARK = Long.MIN_VALUE;

  private final KafkaBackend backend;
  private final Executor eventLoop;
  private final SourceWatermarks.SourceId id;
  private long watermark = NO_WATERMARK;
  private long reportedWatermark = NO_WATERMARK;
  private boolean isReporting;

  ProducerSource(KafkaBackend backend, Executor eventLoop, SourceWatermarks.SourceId id) {
    this.backend = backend;
    this.eventLoop = eventLoop;
    this.id = id;
  }

  /** Advances the watermark past a batch that is stored, as all earlier ones are. */
  void addStoredBatch(ProduceBatch batch) {
    backend
        .getMetrics()
        .countLateEvents(
            batch.getTopic(),
            id.source(),
            batch.getEvents().stream().filter(event -> event.getEventTime() <= watermark).count());
    watermark = Math.max(watermark, batch.getWatermark());
    reportWatermark();
  }

  private void reportWatermark() {
    if (isReporting || watermark == reportedWatermark) {
      return;
    }
    isReporting = true;
    reportedWatermark = watermark;
    CompletableFuture<?> _ =
        backend
            .reportSource(id, watermark)
            .whenCompleteAsync(
                (_, _) -> {
                  isReporting = false;
                  reportWatermark();
                },
                eventLoop);
  }
}
