package io.freshpipe.server.kafka;

import io.freshpipe.client.routing.SequenceQuorum;
import io.freshpipe.protocol.message.ProducerSequence;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.kafka.common.protocol.Errors;

/**
 * Admits an idempotent producer's batch only if all earlier records of its sequence are stored.
 * librdkafka takes one batch's success as proof of its predecessors'.
 *
 * <p>A position reaches a quorum of nodes before its batch is acknowledged, so any connection can
 * read it. Restarts of two of those nodes lose it. Then a batch is refused until the producer
 * returns to the lowest refused sequence, since a producer resends from its oldest unacknowledged
 * batch. A repeated batch is written again: the log removes duplicates by event id.
 */
final class SequenceGuard {
  private static final int MAX_TRACKED_SEQUENCES = 1024;

  private final KafkaBackend backend;
  private final Executor eventLoop;
  private final Map<ProducerSequence, Integer> storedPositions = new HashMap<>();
  private final Map<ProducerSequence, Integer> lowestRefusedSequences = new HashMap<>();

  /** The sequence numbers of one batch. {@code nextSequence} follows its last record's. */
  record Range(ProducerSequence sequence, int baseSequence, int nextSequence) {}

  SequenceGuard(KafkaBackend backend, Executor eventLoop) {
    this.eventLoop = eventLoop;
    this.backend = backend;
  }

  /** Reads from the quorum each sequence whose first batch does not continue this connection's. */
  CompletableFuture<Void> loadPositions(List<ProduceBatch> batches) {
    if (storedPositions.size() + lowestRefusedSequences.size() > MAX_TRACKED_SEQUENCES) {
      storedPositions.clear();
      lowestRefusedSequences.clear();
    }
    // Such a batch may be the one that the producer resent first.
    boolean hasUnidentifiedBatch =
        batches.stream().anyMatch(batch -> batch.getRange() == null && batch.hasFailed());
    if (hasUnidentifiedBatch) {
      lowestRefusedSequences.clear();
    }
    Map<ProducerSequence, Range> firstRanges = new HashMap<>();
    listRanges(batches).forEach(range -> firstRanges.putIfAbsent(range.sequence(), range));
    return CompletableFuture.allOf(
        firstRanges.values().stream()
            .filter(range -> !isAdmissible(getStoredPosition(range.sequence()), range))
            .map(
                range ->
                    backend
                        .advanceSequence(range.sequence(), ProducerSequence.UNKNOWN_POSITION)
                        .thenAcceptAsync(result -> adoptPosition(range, result), eventLoop))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Fails each batch that follows a gap, which a failed batch leaves too. */
  void refuseBatchesAfterGaps(List<ProduceBatch> batches) {
    Map<ProducerSequence, Integer> positions = new HashMap<>();
    for (ProduceBatch batch : batches) {
      Range range = batch.getRange();
      if (range == null || batch.hasFailed()) {
        continue;
      }
      int position = positions.computeIfAbsent(range.sequence(), this::getStoredPosition);
      if (isAdmissible(position, range)) {
        positions.put(
            range.sequence(), ProducerSequence.selectLaterPosition(position, range.nextSequence()));
      } else {
        // librdkafka can treat OUT_OF_ORDER_SEQUENCE_NUMBER as fatal.
        batch.fail(
            Errors.NOT_ENOUGH_REPLICAS,
            "the records before sequence "
                + range.baseSequence()
                + " are not known to be stored; resend from the oldest unacknowledged batch");
      }
    }
  }

  /** Advances the positions past {@code storedBatches}, and returns whether a quorum has them. */
  CompletableFuture<Boolean> publishPositions(List<ProduceBatch> storedBatches) {
    Map<ProducerSequence, Integer> positions = new HashMap<>();
    listRanges(storedBatches)
        .forEach(
            range ->
                positions.put(
                    range.sequence(), advancePosition(range.sequence(), range.nextSequence())));
    CompletableFuture<Boolean> isPublished = CompletableFuture.completedFuture(true);
    for (Map.Entry<ProducerSequence, Integer> entry : positions.entrySet()) {
      lowestRefusedSequences.remove(entry.getKey());
      isPublished =
          isPublished.thenCombine(
              backend.advanceSequence(entry.getKey(), entry.getValue()),
              (hasOthers, result) -> hasOthers && result.hasQuorum());
    }
    return isPublished;
  }

  private void adoptPosition(Range range, SequenceQuorum.Result result) {
    int position = advancePosition(range.sequence(), result.position());
    Integer lowestRefused = lowestRefusedSequences.remove(range.sequence());
    if (result.hasQuorum() || isAdmissible(position, range)) {
      return;
    }
    if (lowestRefused != null && lowestRefused == range.baseSequence()) {
      storedPositions.put(range.sequence(), range.baseSequence());
    } else if (lowestRefused != null
        && ProducerSequence.hasReached(range.baseSequence(), lowestRefused)) {
      lowestRefusedSequences.put(range.sequence(), lowestRefused);
    } else {
      lowestRefusedSequences.put(range.sequence(), range.baseSequence());
    }
  }

  private static boolean isAdmissible(int position, Range range) {
    return position == ProducerSequence.UNKNOWN_POSITION
        ? range.baseSequence() == 0
        : ProducerSequence.hasReached(position, range.baseSequence());
  }

  private int advancePosition(ProducerSequence sequence, int position) {
    return storedPositions.merge(sequence, position, ProducerSequence::selectLaterPosition);
  }

  private int getStoredPosition(ProducerSequence sequence) {
    return storedPositions.getOrDefault(sequence, ProducerSequence.UNKNOWN_POSITION);
  }

  private static List<Range> listRanges(List<ProduceBatch> batches) {
    return batches.stream().map(ProduceBatch::getRange).filter(Objects::nonNull).toList();
  }
}
