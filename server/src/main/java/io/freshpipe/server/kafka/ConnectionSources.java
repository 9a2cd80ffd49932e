package io.freshpipe.server.kafka;

import io.freshpipe.core.freshness.SourceWatermarks.SourceId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;

/** The declared sources of one connection. It runs on the connection's event loop. */
final class ConnectionSources {
  private final KafkaBackend backend;
  private final Executor eventLoop;
  private final Map<SourceId, ProducerSource> sources = new HashMap<>();
  // Each source's last stored batch.
  private final Map<SourceId, SequenceGuard.Range> lastRanges = new HashMap<>();
  // The id that this connection issued.
  private long issuedProducerId = RecordBatch.NO_PRODUCER_ID;
  private boolean mayBeKafkaJs;

  ConnectionSources(KafkaBackend backend, Executor eventLoop) {
    this.backend = backend;
    this.eventLoop = eventLoop;
  }

  void setIssuedProducerId(long producerId) {
    issuedProducerId = producerId;
  }

  /** KafkaJS needs a {@link RetryHold}, and dates a record only when it transmits it. */
  void setMayBeKafkaJs(boolean value) {
    mayBeKafkaJs = value;
  }

  /** Resumes each source that may have used another connection, or skipped a batch. */
  CompletableFuture<Void> resumeSources(String clientId, List<ProduceBatch> batches) {
    Set<SourceId> visitedIds = new HashSet<>();
    List<CompletableFuture<?>> resumptions = new ArrayList<>();
    for (ProduceBatch batch : batches) {
      SequenceGuard.Range range = batch.getRange();
      if (range != null && isSourceBatch(clientId, batch)) {
        SourceId id = new SourceId(batch.getSchema().id(), clientId);
        if (visitedIds.add(id) && !isContinuation(id, range)) {
          resumptions.add(getSource(id).loadClockLead(range));
        }
      }
    }
    return CompletableFuture.allOf(resumptions.toArray(CompletableFuture<?>[]::new));
  }

  /**
   * Runs once a quorum has a write's sequences. Those nodes hold the clock leads too, and may have
   * been unreachable during {@link #resumeSources}.
   */
  CompletableFuture<Void> reloadClockLeads() {
    return CompletableFuture.allOf(
        sources.values().stream()
            .map(ProducerSource::reloadClockLead)
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Advances the sources past the stored batches of a finished write. */
  void advanceSources(String clientId, List<ProduceBatch> batches) {
    for (ProduceBatch batch : batches) {
      if (isSourceBatch(clientId, batch)) {
        SourceId id = new SourceId(batch.getSchema().id(), clientId);
        SequenceGuard.Range range = batch.getRange();
        if (mayBeKafkaJs && range != null && !isContinuation(id, range)) {
          getSource(id).startHold();
        }
        getSource(id).addStoredBatch(batch, /* mayBeDatedLate= */ mayBeKafkaJs);
        lastRanges.compute(id, (_, _) -> range);
      } else if (batch.getError() == Errors.NOT_ENOUGH_REPLICAS) {
        // Every other retriable error closes the connection.
        lastRanges.clear();
      }
    }
  }

  private static boolean isSourceBatch(String clientId, ProduceBatch batch) {
    return !batch.hasFailed() && batch.getSchema().sources().contains(clientId);
  }

  private boolean isContinuation(SourceId id, SequenceGuard.Range range) {
    SequenceGuard.Range last = lastRanges.get(id);
    return (last != null && last.sequence().equals(range.sequence()))
        ? range.baseSequence() == last.nextSequence()
        : range.baseSequence() == 0 && range.sequence().producerId() == issuedProducerId;
  }

  private ProducerSource getSource(SourceId id) {
    return sources.computeIfAbsent(id, _ -> new ProducerSource(backend, eventLoop, id));
  }
}
