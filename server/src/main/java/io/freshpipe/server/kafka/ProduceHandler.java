package io.freshpipe.server.kafka;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.Limits;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.client.routing.RoutingCore;
import io.freshpipe.core.metadata.report.BlockedProducer;
import io.freshpipe.core.metadata.topic.TopicKey;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.server.format.SchemaPendingException;
import io.freshpipe.server.gateway.RequestMemory;
import io.freshpipe.server.security.Principal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one connection's produce requests. It runs on the connection's event loop.
 *
 * <p>The requests that queued during one write form the next write. They thus share a commit and a
 * timeout: separate writes could time out one by one, and leave a gap in the producer's order. A
 * write stores the events and the invalid records, and then the sequence positions.
 */
final class ProduceHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProduceHandler.class);
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long SCHEMA_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final int MAX_DISPLAYED_ID_LENGTH = 100;
  private static final String NO_SEQUENCE_QUORUM =
      "no quorum of nodes confirmed the producer's sequence";

  private final KafkaBackend backend;
  private final KafkaLimits limits;
  private final Executor eventLoop;
  private final String remoteHost;
  private final SequenceGuard sequenceGuard;
  private final Map<TopicKey, List<Integer>> acceptedSchemaIds = new HashMap<>();
  private @Nullable Attempt runningAttempt;
  private Principal producer = Principal.LOCAL;
  private boolean isUrgent;
  private long writeStartNanos;
  private long lastRunningMillis;
  private boolean hasPaused;
  private long lastWarningNanos = System.nanoTime() - WARNING_INTERVAL_NANOS;

  ProduceHandler(KafkaBackend backend, KafkaLimits limits, Executor eventLoop, String remoteHost) {
    this.backend = backend;
    this.limits = limits;
    this.eventLoop = eventLoop;
    this.remoteHost = remoteHost;
    sequenceGuard = new SequenceGuard(backend, eventLoop);
    lastRunningMillis = backend.getMonotonicMillis();
  }

  /** Sets whose names limit the topics of the next writes. */
  void setProducer(Principal newProducer) {
    producer = newProducer;
  }

  /** Sets whether the next writes skip the pacing of the nodes. */
  void setUrgent(boolean newIsUrgent) {
    isUrgent = newIsUrgent;
  }

  /** Writes a non-empty prefix of {@code requests}. */
  CompletableFuture<Outcome> writeRequests(String clientId, List<ProduceRequestData> requests) {
    writeStartNanos = System.nanoTime();
    return backend
        .getRequestMemory()
        .runWrite(
            ProduceDecoder.estimateHeapBytes(requests),
            null,
            eventLoop,
            reservation -> new Attempt(clientId, requests, true, reservation::addBytes).start(),
            measurement -> new Attempt(clientId, requests, true, measurement).finishMeasurement(),
            () ->
                new Attempt(
                        clientId,
                        requests,
                        true,
                        _ -> {
                          throw new TimeoutException(RequestMemory.TIMEOUT_REASON);
                        })
                    .finishWithoutMemory());
  }

  /** Returns whether the process has had a long pause since the connection was accepted. */
  private boolean detectPause() {
    long nowMillis = backend.getMonotonicMillis();
    hasPaused |=
        TimeUnit.MILLISECONDS.toNanos(nowMillis - lastRunningMillis) > RoutingCore.LONG_PAUSE_NANOS;
    lastRunningMillis = nowMillis;
    return hasPaused;
  }

  /** Runs each second, and records the producer as blocked if its write has exceeded the budget. */
  void checkRunningWrite() {
    detectPause();
    if (runningAttempt != null
        && System.nanoTime() - writeStartNanos > Limits.STALENESS_BUDGET.toNanos()) {
      runningAttempt.recordBlockedProducer(
          "a batch is not yet acknowledged, and all later ones wait for it");
    }
  }

  /** One decoding of the requests, and its write. */
  private final class Attempt {
    private final String clientId;
    private final List<ProduceRequestData> requests;
    private final boolean isFirst;
    private final LongConsumer heapCounter;
    private final long catalogVersion = backend.getCatalogVersion();
    private final ProduceDecoder decoder;
    private final List<ProduceBatch> batches;

    Attempt(
        String clientId,
        List<ProduceRequestData> requests,
        boolean isFirst,
        LongConsumer heapCounter) {
      this(clientId, requests, isFirst, heapCounter, null);
    }

    Attempt(
        String clientId,
        List<ProduceRequestData> requests,
        boolean isFirst,
        LongConsumer heapCounter,
        @Nullable ProduceDecoder earlierDecoder) {
      this.heapCounter = heapCounter;
      this.clientId = clientId;
      this.requests = requests;
      this.isFirst = isFirst;
      decoder =
          new ProduceDecoder(backend, limits, producer, clientId, heapCounter, acceptedSchemaIds);
      if (earlierDecoder != null) {
        decoder.adoptReferenceResults(earlierDecoder);
      }
      batches = decoder.decodeRequests(requests);
    }

    CompletableFuture<Outcome> start() {
      runningAttempt = this;
      SchemaPendingException pendingSchema = decoder.getPendingSchema();
      if (pendingSchema != null) {
        return awaitSchema(pendingSchema);
      }
      if (isFirst && batches.stream().anyMatch(ProduceBatch::hasCatalogError)) {
        return refreshCatalog();
      }
      if (isFirst && batches.stream().anyMatch(ProduceBatch::hasProvisionalEvent)) {
        return sequenceGuard.hasKnownPositions(batches) ? proveCatalog() : refreshCatalog();
      }
      return eraseKeys();
    }

    private CompletableFuture<Outcome> refreshCatalog() {
      return confirmCatalog(version -> version > catalogVersion ? decodeAgain() : eraseKeys());
    }

    /** One round trip beside that for the epochs saves each leader its own, which takes flushes. */
    private CompletableFuture<Outcome> proveCatalog() {
      CompletableFuture<Boolean> proof = backend.proveCatalog(catalogVersion);
      return loadPositions(
          () ->
              proof.thenComposeAsync(
                  isProven -> {
                    if (!isProven) {
                      return refreshCatalog();
                    }
                    batches.forEach(ProduceBatch::confirmEvents);
                    return writeEvents();
                  },
                  eventLoop));
    }

    /**
     * Passes on a metadata version with every command that succeeded before the requests arrived.
     */
    private CompletableFuture<Outcome> confirmCatalog(
        LongFunction<CompletableFuture<Outcome>> nextStep) {
      return backend
          .confirmCatalog()
          .thenComposeAsync(
              version -> {
                if (version.isPresent()) {
                  return nextStep.apply(version.getAsLong());
                }
                batches.forEach(ProduceBatch::clearRecordErrors);
                return failWithTimeout("the node cannot confirm that its catalog is current");
              },
              eventLoop);
    }

    private CompletableFuture<Outcome> awaitSchema(SchemaPendingException pendingSchema) {
      long remainingNanos = writeStartNanos + SCHEMA_TIMEOUT_NANOS - System.nanoTime();
      if (remainingNanos <= 0) {
        String reason = String.valueOf(pendingSchema.getMessage());
        recordBlockedProducer(batches, reason);
        return failWithTimeout(reason);
      }
      TopicKey key = TopicKey.of(decoder.getPendingStream());
      CompletableFuture<?> acceptanceLoad =
          pendingSchema.getUnusableSchemaId() == null
              ? CompletableFuture.completedFuture(null)
              : backend
                  .loadAcceptedSchemaIds(key)
                  .thenAcceptAsync(ids -> acceptedSchemaIds.put(key, ids), eventLoop);
      return CompletableFuture.allOf(pendingSchema.getRetrySignal(), acceptanceLoad)
          .thenApply(_ -> true)
          .completeOnTimeout(false, remainingNanos, TimeUnit.NANOSECONDS)
          .thenComposeAsync(
              _ -> {
                decoder.discardRecords();
                return new Attempt(clientId, requests, isFirst, heapCounter).start();
              },
              eventLoop);
    }

    private CompletableFuture<Outcome> decodeAgain() {
      decoder.discardRecords();
      return new Attempt(clientId, requests, false, heapCounter, decoder).start();
    }

    /** Lets the batches time out that can fit once the node has more free memory. */
    CompletableFuture<Outcome> finishMeasurement() {
      for (ProduceBatch batch : batches) {
        if (batch.getError() != Errors.RECORD_LIST_TOO_LARGE) {
          batch.clearRecordErrors();
          batch.fail(Errors.REQUEST_TIMED_OUT, RequestMemory.TIMEOUT_REASON);
        }
      }
      return finishWithoutMemory();
    }

    /** Answers batches that have all failed, since they got no memory. */
    CompletableFuture<Outcome> finishWithoutMemory() {
      recordBlockedProducer(
          batches.stream().filter(batch -> batch.getError() == Errors.REQUEST_TIMED_OUT).toList(),
          RequestMemory.TIMEOUT_REASON);
      return finish(true);
    }

    private CompletableFuture<Outcome> eraseKeys() {
      List<ProduceBatch> invalidBatches =
          batches.stream()
              .filter(batch -> !batch.hasFailed() && !batch.getInvalidRecords().isEmpty())
              .toList();
      if (invalidBatches.isEmpty()) {
        return loadPositions(this::writeEvents);
      }
      Erasures erasures = Objects.requireNonNull(backend.getMetadata()).catalog().getErasures();
      // A connection runs one search at a time.
      CompletableFuture<Void> search = CompletableFuture.completedFuture(null);
      for (ProduceBatch batch : invalidBatches) {
        search = search.thenComposeAsync(_ -> batch.eraseKeys(erasures), eventLoop);
      }
      return search.thenComposeAsync(_ -> loadPositions(this::writeEvents), eventLoop);
    }

    private CompletableFuture<Outcome> loadPositions(
        Supplier<CompletableFuture<Outcome>> nextStep) {
      return sequenceGuard
          .loadPositions(batches)
          .thenComposeAsync(
              hasEpochs -> hasEpochs ? nextStep.get() : failWithTimeout(NO_SEQUENCE_QUORUM),
              eventLoop);
    }

    private CompletableFuture<Outcome> writeEvents() {
      // PauseGuard discards only the requests that the node had not yet read.
      if (detectPause()) {
        return failWithTimeout("the node was paused after it had read the request");
      }
      List<ProduceBatch> admittedBatches = admitBatches();
      List<EncodedEvent> events = new ArrayList<>();
      for (ProduceBatch batch : admittedBatches) {
        events.addAll(batch.getEvents());
        events.addAll(batch.encodeInvalidRecords(backend));
      }
      if (events.isEmpty()) {
        return publishPositions(admittedBatches);
      }
      return backend
          .writeEvents(
              remoteHost + "/" + clientId,
              events,
              admittedBatches.stream().anyMatch(batch -> batch.getSchema().rejectsInvalidBatch()),
              isUrgent)
          .thenComposeAsync(
              results -> {
                WriteResult failure =
                    results.stream()
                        .filter(result -> !result.isAcknowledged())
                        .findFirst()
                        .orElse(null);
                if (failure == null) {
                  return publishPositions(admittedBatches);
                }
                // Only a reference or a newer catalog rejects an event that was valid when it was
                // decoded.
                return isFirst && failure.status() == WriteStatus.REJECTED
                    ? confirmCatalog(_ -> decodeAgain())
                    : failWithTimeout(String.valueOf(failure.error()));
              },
              eventLoop);
    }

    private CompletableFuture<Outcome> publishPositions(List<ProduceBatch> storedBatches) {
      return sequenceGuard
          .publishPositions(storedBatches)
          .thenComposeAsync(
              isPublished -> isPublished ? finish(false) : failWithTimeout(NO_SEQUENCE_QUORUM),
              eventLoop);
    }

    private List<ProduceBatch> admitBatches() {
      sequenceGuard.refuseBatchesAfterGaps(batches);
      return batches.stream().filter(batch -> !batch.hasFailed()).toList();
    }

    private void recordBlockedProducer(String reason) {
      recordBlockedProducer(batches.stream().filter(batch -> !batch.hasFailed()).toList(), reason);
    }

    private void recordBlockedProducer(List<ProduceBatch> blockedBatches, String reason) {
      String name = formatName();
      long blockedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - writeStartNanos);
      blockedBatches.stream()
          .map(ProduceBatch::getTopic)
          .distinct()
          .forEach(
              stream ->
                  backend.recordBlockedProducer(
                      new BlockedProducer(
                          BlockedProducer.Protocol.KAFKA,
                          name,
                          stream,
                          blockedMillis,
                          reason,
                          findUnusableSchemaId(stream))));
    }

    private String formatName() {
      return clientId
          .substring(0, Math.min(clientId.length(), MAX_DISPLAYED_ID_LENGTH))
          .replaceAll("\\p{C}", "?");
    }

    private @Nullable Integer findUnusableSchemaId(String stream) {
      SchemaPendingException pendingSchema = decoder.getPendingSchema();
      return pendingSchema != null && decoder.getPendingStream().name().equals(stream)
          ? pendingSchema.getUnusableSchemaId()
          : null;
    }

    private CompletableFuture<Outcome> failWithTimeout(String reason) {
      recordBlockedProducer(reason);
      admitBatches().forEach(batch -> batch.fail(Errors.REQUEST_TIMED_OUT, reason));
      return finish(true);
    }

    private CompletableFuture<Outcome> finish(boolean closesConnection) {
      runningAttempt = null;
      if (batches.stream().noneMatch(ProduceBatch::hasFailed)) {
        batches.forEach(batch -> backend.recordAcknowledgment(this::formatName, batch.getTopic()));
      }
      recordBlockedProducer(
          sequenceGuard.findRepeatedRefusals(batches),
          "its batches are refused, since an earlier one is not known to be stored");
      batches.forEach(backend.getMetrics()::countBatch);
      batches.stream()
          .filter(ProduceBatch::hasFailed)
          .findFirst()
          .ifPresent(ProduceHandler.this::logFailure);
      return CompletableFuture.completedFuture(
          new Outcome(decoder.getResponses(), closesConnection || awaitsUnsequencedResend()));
    }

    /** librdkafka sends its next request before such a resend, even with one request in flight. */
    private boolean awaitsUnsequencedResend() {
      return batches.stream()
          .anyMatch(
              batch ->
                  batch.getRange() == null
                      && batch.getError().exception() instanceof RetriableException);
    }
  }

  /** Logs the error without the reason, which can quote a field value. */
  private void logFailure(ProduceBatch batch) {
    long now = System.nanoTime();
    if (now - lastWarningNanos >= WARNING_INTERVAL_NANOS) {
      lastWarningNanos = now;
      LOGGER.warn(
          "A Kafka batch from {} failed with {} on topic {}",
          remoteHost,
          batch.getError(),
          batch.getTopic().replaceAll("\\p{Cntrl}", "?"));
    }
  }
}
