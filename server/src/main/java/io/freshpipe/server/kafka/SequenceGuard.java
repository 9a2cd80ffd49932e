package io.freshpipe.server.kafka;

import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.client.routing.SequenceQuorum;
import io.freshpipe.protocol.message.ProducerSequence;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
 *
 * <p>The same applies to a certain gap that lasts, since librdkafka skips the numbers of records
 * that it has failed or purged.
 *
 * <p>As in Kafka, a stored batch fences the earlier epochs of its sequence, whose records are
 * older.
 */
final class SequenceGuard {
  private static final int MAX_TRACKED_SEQUENCES = 1024;

  /** Above the id of any stream. */
  private static final int MIN_TOPIC_ID = 1 << 30;

  /** Above the epoch of any batch. */
  private static final int EPOCH_SEQUENCE_EPOCH = Short.MAX_VALUE + 1;

  private final KafkaBackend backend;
  private final Executor eventLoop;
  private final Map<ProducerSequence, Integer> storedPositions = new HashMap<>();
  private final Map<ProducerSequence, SequenceGap> gaps = new HashMap<>();
  private final Set<Range> refusedRanges = new HashSet<>();

  /**
   * The sequence numbers of one batch. {@code nextSequence} follows its last record's.
   *
   * @param sequence identifies the topic by its name, since a producer continues its numbers when
   *     the stream is created again
   * @param streamSequence identifies it by the stream's id, which shows that the stream was created
   *     again
   */
  record Range(
      ProducerSequence sequence,
      ProducerSequence streamSequence,
      int baseSequence,
      int nextSequence) {
    Range(String topic, ProducerSequence streamSequence, int baseSequence, int nextSequence) {
      this(createTopicSequence(topic, streamSequence), streamSequence, baseSequence, nextSequence);
    }

    /** Returns the sequence whose position is the highest stored epoch, if that is above 0. */
    ProducerSequence createEpochSequence() {
      return new ProducerSequence(
          sequence.producerId(),
          EPOCH_SEQUENCE_EPOCH,
          sequence.streamId(),
          sequence.topicPartition());
    }

    /** Replaces the stream id and the topic's partition by 62 bits of a hash. */
    private static ProducerSequence createTopicSequence(String topic, ProducerSequence sequence) {
      long hash =
          Hashing.komihash5_0()
              .hashStream()
              .putString(topic)
              .putInt(sequence.topicPartition())
              .getAsLong();
      return new ProducerSequence(
          sequence.producerId(), sequence.epoch(), MIN_TOPIC_ID | (int) (hash >>> 34), (int) hash);
    }
  }

  SequenceGuard(KafkaBackend backend, Executor eventLoop) {
    this.eventLoop = eventLoop;
    this.backend = backend;
  }

  /**
   * Reads from the quorum each sequence's stored epoch, and its position if its first batch does
   * not continue this connection's. Returns whether a majority has reported each epoch.
   */
  CompletableFuture<Boolean> loadPositions(List<ProduceBatch> batches) {
    if (storedPositions.size() + gaps.size() > MAX_TRACKED_SEQUENCES) {
      storedPositions.clear();
      gaps.clear();
    }
    // Such a batch may be the one that the producer resent first.
    boolean hasUnidentifiedBatch =
        batches.stream().anyMatch(batch -> batch.getRange() == null && batch.hasFailed());
    if (hasUnidentifiedBatch) {
      gaps.clear();
    }
    CompletableFuture<Boolean> hasEpochs = CompletableFuture.completedFuture(true);
    for (Range range : selectFirstRanges(batches)) {
      hasEpochs =
          hasEpochs
              .thenCombine(loadEpoch(range), Boolean::logicalAnd)
              .thenCombine(loadPosition(range), (hasEpoch, _) -> hasEpoch);
    }
    return hasEpochs;
  }

  /** Returns whether {@link #loadPositions} reads only epochs, so that it may be repeated. */
  boolean hasKnownPositions(List<ProduceBatch> batches) {
    return selectFirstRanges(batches).stream()
        .allMatch(range -> isAdmissible(getStoredPosition(range.sequence()), range));
  }

  private static Collection<Range> selectFirstRanges(List<ProduceBatch> batches) {
    Map<ProducerSequence, Range> firstRanges = new HashMap<>();
    listRanges(batches).forEach(range -> firstRanges.putIfAbsent(range.sequence(), range));
    return firstRanges.values();
  }

  /** Unlike a read, an advance to 0 does not wait for a minority of the nodes. */
  private CompletableFuture<Boolean> loadEpoch(Range range) {
    ProducerSequence epochSequence = range.createEpochSequence();
    return backend
        .advanceSequence(epochSequence, 0)
        .thenApplyAsync(
            result -> {
              advancePosition(epochSequence, result.position());
              return result.hasQuorum();
            },
            eventLoop);
  }

  private CompletableFuture<Void> loadPosition(Range range) {
    return isAdmissible(getStoredPosition(range.sequence()), range)
        ? CompletableFuture.completedFuture(null)
        : advanceQuorum(range, ProducerSequence.UNKNOWN_POSITION)
            .thenAcceptAsync(result -> adoptPosition(range, result), eventLoop);
  }

  /** Fails each batch that is fenced or follows a gap, which a failed batch leaves too. */
  void refuseBatchesAfterGaps(List<ProduceBatch> batches) {
    Map<ProducerSequence, Integer> positions = new HashMap<>();
    for (ProduceBatch batch : batches) {
      Range range = batch.getRange();
      if (range == null || batch.hasFailed()) {
        continue;
      }
      int position = positions.computeIfAbsent(range.sequence(), this::getStoredPosition);
      ProducerSequence epochSequence = range.createEpochSequence();
      int epoch = range.sequence().epoch();
      int storedEpoch = positions.computeIfAbsent(epochSequence, this::getStoredPosition);
      if (storedEpoch > 0 && epoch < storedEpoch) {
        batch.fail(
            Errors.INVALID_PRODUCER_EPOCH,
            "the batch has the epoch %d, but later records with the epoch %d are stored"
                .formatted(epoch, storedEpoch));
      } else if (isAdmissible(position, range)) {
        positions.put(epochSequence, epoch);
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

  /**
   * Returns the finished batches that follow a gap, and that this connection has refused before.
   */
  List<ProduceBatch> findRepeatedRefusals(List<ProduceBatch> batches) {
    if (refusedRanges.size() > MAX_TRACKED_SEQUENCES) {
      refusedRanges.clear();
    }
    List<ProduceBatch> repeatedBatches = new ArrayList<>();
    for (ProduceBatch batch : batches) {
      if (batch.getError() == Errors.NOT_ENOUGH_REPLICAS && !refusedRanges.add(batch.getRange())) {
        repeatedBatches.add(batch);
      }
    }
    return repeatedBatches;
  }

  /** Advances the positions past {@code storedBatches}, and returns whether a quorum has them. */
  CompletableFuture<Boolean> publishPositions(List<ProduceBatch> storedBatches) {
    Map<ProducerSequence, Range> lastRanges = new HashMap<>();
    for (Range range : listRanges(storedBatches)) {
      advancePosition(range.sequence(), range.nextSequence());
      lastRanges.put(range.sequence(), range);
    }
    List<CompletableFuture<SequenceQuorum.Result>> advances = new ArrayList<>();
    for (Range range : lastRanges.values()) {
      gaps.remove(range.sequence());
      advances.add(advanceQuorum(range, getStoredPosition(range.sequence())));
      if (range.sequence().epoch() > 0) {
        ProducerSequence epochSequence = range.createEpochSequence();
        advances.add(
            backend.advanceSequence(
                epochSequence, advancePosition(epochSequence, range.sequence().epoch())));
      }
    }
    CompletableFuture<Boolean> isPublished = CompletableFuture.completedFuture(true);
    for (CompletableFuture<SequenceQuorum.Result> advance : advances) {
      isPublished =
          isPublished.thenCombine(advance, (hasOthers, result) -> hasOthers && result.hasQuorum());
    }
    return isPublished;
  }

  /** Advances or reads both sequences of {@code range}, and returns the later position. */
  private CompletableFuture<SequenceQuorum.Result> advanceQuorum(Range range, int position) {
    return backend
        .advanceSequence(range.sequence(), position)
        .thenCombine(
            backend.advanceSequence(range.streamSequence(), position), SequenceGuard::mergeResults);
  }

  private static SequenceQuorum.Result mergeResults(
      SequenceQuorum.Result first, SequenceQuorum.Result second) {
    // An unused sequence is at 0, which would count as later than a position that is about to wrap.
    int position =
        Math.min(first.position(), second.position()) == 0
            ? Math.max(first.position(), second.position())
            : ProducerSequence.selectLaterPosition(first.position(), second.position());
    // librdkafka fails records while their topic is absent, and then skips their numbers. So the
    // position counts as lost until the recreated stream has a batch.
    boolean isStreamRecreated = first.position() > 0 && second.position() == 0;
    return new SequenceQuorum.Result(
        position, first.hasQuorum() && second.hasQuorum() && !isStreamRecreated);
  }

  private void adoptPosition(Range range, SequenceQuorum.Result result) {
    int position = advancePosition(range.sequence(), result.position());
    SequenceGap gap = gaps.remove(range.sequence());
    if (isAdmissible(position, range)) {
      return;
    }
    long timeMillis = backend.getMonotonicMillis();
    if (gap == null) {
      gaps.put(range.sequence(), new SequenceGap(range.baseSequence(), timeMillis));
    } else if (gap.tryResume(
        range.baseSequence(), /* isCertain= */ result.hasQuorum(), timeMillis)) {
      storedPositions.put(range.sequence(), range.baseSequence());
    } else {
      gaps.put(range.sequence(), gap);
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
