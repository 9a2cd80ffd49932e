package io.freshpipe.server.kafka;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.Limits;
import io.freshpipe.client.routing.FutureEventFilter;
import io.freshpipe.core.freshness.SourceWatermarks;
import io.freshpipe.protocol.record.RecordTimes;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports the watermark of a Kafka producer whose {@code client.id} is a declared source of a
 * stream. It runs on the connection's event loop, and has at most one report in flight.
 */
final class ProducerSource {
  /** The key of a tombstone that advances the watermark to its timestamp. */
  static final ByteBuffer HEARTBEAT_KEY =
      StandardCharsets.UTF_8.encode("freshpipe-watermark").asReadOnlyBuffer();

  static final long NO_WATERMARK = Long.MIN_VALUE;

  private static final Logger LOGGER = LoggerFactory.getLogger(ProducerSource.class);

  private final KafkaBackend backend;
  private final Executor eventLoop;
  private final SourceWatermarks.SourceId id;
  private final FutureEventFilter futureFilter = new FutureEventFilter();
  private final ProducerClock producerClock = new ProducerClock();
  private @Nullable SharedClockLead sharedLead;
  // The argument of a loadClockLead whose write has not yet been stored.
  private SequenceGuard.@Nullable Range resumedRange;
  private long previousTimestamp;
  private long holdEndMillis = NO_WATERMARK;
  private long acceptedHeartbeatTime;
  private long watermark = NO_WATERMARK;
  private long reportedWatermark = NO_WATERMARK;
  private boolean isReporting;
  private boolean hasLoggedWarning;

  ProducerSource(KafkaBackend backend, Executor eventLoop, SourceWatermarks.SourceId id) {
    this.backend = backend;
    this.eventLoop = eventLoop;
    this.id = id;
  }

  /** Prepares for a batch with {@code range} that does not directly follow this connection's. */
  CompletableFuture<Void> loadClockLead(SequenceGuard.Range range) {
    resumedRange = range;
    return getSharedLead(range)
        .loadLead(
            range,
            eventLoop,
            (leadMillis, lastTimestamp) ->
                producerClock.setLeadMillis(
                    leadMillis,
                    lastTimestamp,
                    backend.getClusterTimeMillis(),
                    backend.getMonotonicMillis()));
  }

  /** Repeats the last {@link #loadClockLead} once, if it had no quorum. */
  CompletableFuture<Void> reloadClockLead() {
    CompletableFuture<Void> reload =
        (resumedRange == null || getSharedLead(resumedRange).hasLoadQuorum())
            ? CompletableFuture.allOf()
            : loadClockLead(resumedRange);
    resumedRange = null;
    return reload;
  }

  /** Starts the longest hold, and shortens it once the source's watermark is known. */
  void startHold() {
    long startMillis = backend.getClusterTimeMillis();
    long maxEndMillis = RetryHold.computeEndMillis(0, startMillis);
    holdEndMillis = maxEndMillis;
    CompletableFuture<?> _ =
        backend
            .fetchSourceWatermark(id)
            .thenAcceptAsync(
                knownWatermark -> {
                  if (holdEndMillis == maxEndMillis) {
                    holdEndMillis = RetryHold.computeEndMillis(knownWatermark, startMillis);
                  }
                },
                eventLoop);
  }

  private SharedClockLead getSharedLead(SequenceGuard.Range range) {
    long producerId = range.sequence().producerId();
    if (sharedLead == null || sharedLead.getProducerId() != producerId) {
      sharedLead = new SharedClockLead(backend, producerId, id.streamId());
    }
    return sharedLead;
  }

  /**
   * Advances the watermark past a batch that is stored, as all earlier ones are. A batch without a
   * producer id has no such order, and advances nothing.
   *
   * @param mayBeDatedLate whether the client may set a timestamp long after the record was sent
   */
  void addStoredBatch(ProduceBatch batch, boolean mayBeDatedLate) {
    long gapMillis = batch.getHeartbeatTime() - previousTimestamp;
    long lastTimestamp = Math.max(batch.getHeartbeatTime(), batch.getLastTimestamp());
    if (lastTimestamp > 0) {
      previousTimestamp = lastTimestamp;
    }
    if (mayBeDatedLate && gapMillis > Limits.STALENESS_BUDGET.toMillis()) {
      // The events of the gap may be waiting behind this heartbeat.
      batch.setHeartbeatTime(0);
    }
    // After cluster time has stepped back, the watermark would suppress all reports.
    if (FutureEventFilter.isFuture(watermark, backend.getClusterTimeMillis())) {
      watermark = NO_WATERMARK;
    }
    backend
        .getMetrics()
        .countLateEvents(
            batch.getTopic(),
            id.source(),
            batch.getEvents().stream().filter(event -> event.getEventTime() <= watermark).count());
    if (batch.getRange() == null) {
      logMissingIdempotence(batch.getTopic());
      return;
    }
    long batchWatermark = computeWatermark(batch);
    getSharedLead(batch.getRange())
        .publishLead(
            producerClock.computeLeadMillis(
                backend.getClusterTimeMillis(), backend.getMonotonicMillis()),
            previousTimestamp,
            batch.getRange());
    // An event from after the hold entered the client's queue behind all retries.
    if (batchWatermark >= holdEndMillis) {
      holdEndMillis = NO_WATERMARK;
      watermark = Math.max(watermark, batchWatermark);
      reportWatermark();
    }
  }

  /**
   * Returns the cluster time that a source has reached with a record. Its {@code timestamp} is from
   * the producer's clock, so the event is no later than that, and the clock's lead would hide as
   * much lag.
   */
  static long convertToClusterTime(long eventTime, long timestamp, long nowMillis) {
    long leadMillis = Math.max(0, timestamp - nowMillis - RecordTimes.MAX_ORDER_LEAD_MILLIS);
    return Math.min(eventTime, timestamp) - leadMillis;
  }

  private long computeWatermark(ProduceBatch batch) {
    long nowMillis = backend.getClusterTimeMillis();
    long limit = NO_WATERMARK;
    boolean hasWrongTime = false;
    for (EncodedEvent event : batch.getEvents()) {
      if (futureFilter.checkEvent(event.getEventTime(), nowMillis)) {
        limit = Math.max(limit, event.getEventTime() - 1);
      } else {
        hasWrongTime = true;
      }
    }
    long eventWatermark =
        hasWrongTime ? Math.min(limit, batch.getWatermark()) : batch.getWatermark();
    if (!batch.getEvents().isEmpty()) {
      long clockLeadMillis = measureClockLead(batch.getLastTimestamp(), nowMillis);
      long producerTime = Math.max(0, Math.min(limit, batch.getMaxTimestamp() - 1));
      eventWatermark = Math.min(eventWatermark, Math.max(0, producerTime - clockLeadMillis));
    }
    return Math.max(eventWatermark, computeHeartbeatWatermark(batch, nowMillis));
  }

  private long computeHeartbeatWatermark(ProduceBatch batch, long nowMillis) {
    long heartbeatTime = batch.getHeartbeatTime();
    // A repeat shows no progress, though its lead over cluster time has decreased.
    if (heartbeatTime <= 0 || heartbeatTime == acceptedHeartbeatTime) {
      return NO_WATERMARK;
    }
    // A heartbeat that precedes an event of its batch is no step back of the clock.
    long timestamp =
        batch.getEvents().isEmpty()
            ? heartbeatTime
            : Math.max(heartbeatTime, batch.getLastTimestamp());
    long clockLeadMillis = measureClockLead(timestamp, nowMillis);
    if (!futureFilter.checkEvent(heartbeatTime, nowMillis)) {
      return NO_WATERMARK;
    }
    acceptedHeartbeatTime = heartbeatTime;
    long clusterTime = convertToClusterTime(heartbeatTime, heartbeatTime, nowMillis);
    return Math.min(clusterTime, heartbeatTime - clockLeadMillis) - 1;
  }

  /** Returns the lead that the connection has shown, which a queued record understates. */
  private long measureClockLead(long timestamp, long nowMillis) {
    long monotonicMillis = backend.getMonotonicMillis();
    producerClock.addTimestamp(timestamp, nowMillis, monotonicMillis);
    return producerClock.computeLeadMillis(nowMillis, monotonicMillis);
  }

  private void logMissingIdempotence(String stream) {
    if (!hasLoggedWarning) {
      hasLoggedWarning = true;
      LOGGER.warn(
          "The Kafka producer of source {}/{} is not idempotent: its events are stored, but its"
              + " watermark does not advance, so views stay stale; set enable.idempotence=true",
          stream,
          id.source());
    }
  }

  private void reportWatermark() {
    if (isReporting || watermark == NO_WATERMARK || watermark == reportedWatermark) {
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
