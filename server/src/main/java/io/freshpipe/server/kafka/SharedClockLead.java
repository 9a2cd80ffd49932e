package io.freshpipe.server.kafka;

import io.freshpipe.client.routing.SequenceQuorum;
import io.freshpipe.protocol.message.ProducerSequence;
import io.freshpipe.protocol.record.RecordTimes;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/**
 * Passes the lead of a producer's clock to its later connections, through the nodes that hold its
 * sequences. Those keep the latest position, so the position is a version followed by the lead.
 */
final class SharedClockLead {
  // 17 minutes. An event is at most 5 minutes ahead, so a larger lead is stale in either case.
  private static final int LEAD_BITS = 20;
  private static final int MAX_LEAD_MILLIS = (1 << LEAD_BITS) - 1;
  private static final int CHECKPOINT_EPOCH = 2;
  private static final int CHECKSUM_EPOCH = 3;

  private final KafkaBackend backend;
  private final ProducerSequence sequence;
  // Its position is the low 31 bits of the last timestamp minus the published lead, plus the lead's
  // version bits. A position cannot decrease. A step back of either clock changes the lead, and
  // the next version adds more than any lead.
  private final ProducerSequence timestampSequence;
  private int position;
  private boolean hasLoadQuorum;
  private CompletableFuture<?> publication = CompletableFuture.completedFuture(0);

  SharedClockLead(KafkaBackend backend, long producerId, int streamId) {
    this.backend = backend;
    sequence = ProducerSequence.createClockLead(producerId, streamId);
    // No batch has the stream id 0.
    timestampSequence = new ProducerSequence(producerId, 1, 0, sequence.topicPartition());
  }

  long getProducerId() {
    return sequence.producerId();
  }

  /** Returns whether a majority of the nodes had a position at the last {@link #loadLead}. */
  boolean hasLoadQuorum() {
    return hasLoadQuorum;
  }

  /**
   * Calls {@code onChange} on {@code eventLoop} with the lead that another connection has
   * published, and a timestamp from before {@code range}, or 0.
   */
  CompletableFuture<Void> loadLead(
      SequenceGuard.Range range, Executor eventLoop, BiConsumer<Integer, Long> onChange) {
    return readPosition(sequence)
        .thenComposeAsync(
            result -> {
              hasLoadQuorum = result.hasQuorum();
              if (result.position() <= 0
                  || (position != 0 && ProducerSequence.hasReached(position, result.position()))) {
                return CompletableFuture.allOf();
              }
              position = result.position();
              return loadTimestampBefore(range)
                  .thenAcceptAsync(
                      timestamp -> onChange.accept(position & MAX_LEAD_MILLIS, timestamp),
                      eventLoop);
            },
            eventLoop);
  }

  /** Returns 0 if {@code range} may be a resend, whose earlier timestamps are no step back. */
  private CompletableFuture<Long> loadTimestampBefore(SequenceGuard.Range range) {
    // A batch's position is published before its timestamp, so it is read afterwards.
    return readPosition(timestampSequence)
        .thenCompose(
            timestamp ->
                checkFollowsTimestamp(range, timestamp.position())
                    .thenApply(isLater -> isLater ? restoreTimestamp(timestamp.position()) : 0L));
  }

  private CompletableFuture<Boolean> checkFollowsTimestamp(
      SequenceGuard.Range range, int timestampPosition) {
    return readPosition(range.sequence())
        .thenCombine(
            checkFollowsCheckpoint(range, timestampPosition),
            (stored, followsCheckpoint) ->
                followsCheckpoint
                    || (stored.hasQuorum() && stored.position() == range.baseSequence()));
  }

  /**
   * The checkpoint is the {@code nextSequence} of the last timestamp's batch. Unlike the producer's
   * position, it survives a restart of all nodes. The nodes' files differ in age, so a checksum
   * shows whether the lead, the timestamp and the checkpoint are from one publication.
   */
  private CompletableFuture<Boolean> checkFollowsCheckpoint(
      SequenceGuard.Range range, int timestampPosition) {
    return readPosition(createBatchKey(range, CHECKPOINT_EPOCH))
        .thenCombine(
            readPosition(createBatchKey(range, CHECKSUM_EPOCH)),
            (checkpoint, checksum) ->
                checkpoint.position() != ProducerSequence.UNKNOWN_POSITION
                    && checksum.position()
                        == computeChecksum(timestampPosition, checkpoint.position())
                    && ProducerSequence.hasReached(range.baseSequence(), checkpoint.position()));
  }

  /** Returns a sum, since a position cannot decrease. */
  private int computeChecksum(int timestampPosition, int checkpoint) {
    return (position + timestampPosition + checkpoint) & Integer.MAX_VALUE;
  }

  /** Returns a key for each topic partition and producer epoch, which number their own records. */
  private static ProducerSequence createBatchKey(SequenceGuard.Range range, int keyEpoch) {
    ProducerSequence records = range.sequence();
    int positiveHash =
        Math.floorMod(records.topicPartition() + records.epoch(), Integer.MAX_VALUE) + 1;
    return new ProducerSequence(records.producerId(), keyEpoch, 0, positiveHash);
  }

  private long restoreTimestamp(int lowBits) {
    // A position of a later version exceeds the limit, and wraps to a time that is no step back.
    long limit = backend.getClusterTimeMillis() + RecordTimes.MAX_ORDER_LEAD_MILLIS;
    long clusterTime = limit - ((limit + getVersionBits() - lowBits) & Integer.MAX_VALUE);
    return lowBits > 0 ? clusterTime + (position & MAX_LEAD_MILLIS) : 0;
  }

  private int getVersionBits() {
    return position & ~MAX_LEAD_MILLIS;
  }

  private CompletableFuture<SequenceQuorum.Result> readPosition(ProducerSequence key) {
    return backend.advanceSequence(key, ProducerSequence.UNKNOWN_POSITION);
  }

  /** Also repeats an unchanged lead, since a node may have missed or lost it. */
  void publishLead(long leadMillis, long lastTimestamp, SequenceGuard.Range range) {
    int lead = (int) Math.min(leadMillis, MAX_LEAD_MILLIS);
    boolean isChanged =
        Math.abs(lead - (position & MAX_LEAD_MILLIS)) > RecordTimes.MAX_ORDER_LEAD_MILLIS;
    if (isChanged) {
      int version = (position >> LEAD_BITS) % (Integer.MAX_VALUE >> LEAD_BITS) + 1;
      position = (version << LEAD_BITS) | lead;
    }
    if (isChanged || (position != 0 && publication.isDone())) {
      // One wrongly dated record must not supersede the later timestamps.
      long clusterTime =
          Math.max(
              0,
              Math.min(
                  lastTimestamp - (position & MAX_LEAD_MILLIS), backend.getClusterTimeMillis()));
      int timestampPosition = (int) ((clusterTime + getVersionBits()) & Integer.MAX_VALUE);
      publication =
          CompletableFuture.allOf(
              backend.advanceSequence(sequence, position),
              backend.advanceSequence(timestampSequence, timestampPosition),
              backend.advanceSequence(
                  createBatchKey(range, CHECKPOINT_EPOCH), range.nextSequence()),
              backend.advanceSequence(
                  createBatchKey(range, CHECKSUM_EPOCH),
                  computeChecksum(timestampPosition, range.nextSequence())));
    }
  }
}
