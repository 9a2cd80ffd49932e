package io.freshpipe.server.kafka;

import io.freshpipe.protocol.message.ProducerSequence;
import io.freshpipe.protocol.record.RecordTimes;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;

/**
 * Passes the lead of a producer's clock to its later connections, through the nodes that hold its
 * sequences. Those keep the latest position, so the position is a version followed by the lead.
 */
final class SharedClockLead {
  // 17 minutes. An event is at most 5 minutes ahead, so a larger lead is stale in either case.
  private static final int LEAD_BITS = 20;
  private static final int MAX_LEAD_MILLIS = (1 << LEAD_BITS) - 1;

  private final KafkaBackend backend;
  private final ProducerSequence sequence;
  private int position;
  private CompletableFuture<?> publication = CompletableFuture.completedFuture(0);

  SharedClockLead(KafkaBackend backend, long producerId, int streamId) {
    this.backend = backend;
    // No batch has the stream id 0, and the producer's registration has the topic partition 0.
    int topicPartition = streamId;
    sequence = new ProducerSequence(producerId, 0, 0, topicPartition);
  }

  long getProducerId() {
    return sequence.producerId();
  }

  /** Calls {@code onChange} on {@code eventLoop} if another connection has published a lead. */
  CompletableFuture<Void> loadLead(Executor eventLoop, LongConsumer onChange) {
    return backend
        .advanceSequence(sequence, ProducerSequence.UNKNOWN_POSITION)
        .thenAcceptAsync(
            result -> {
              if (result.position() > 0
                  && (position == 0 || !ProducerSequence.hasReached(position, result.position()))) {
                position = result.position();
                onChange.accept(position & MAX_LEAD_MILLIS);
              }
            },
            eventLoop);
  }

  /** Also repeats an unchanged lead, since a node that restarts loses it. */
  void publishLead(long leadMillis) {
    int lead = (int) Math.min(leadMillis, MAX_LEAD_MILLIS);
    boolean isChanged =
        Math.abs(lead - (position & MAX_LEAD_MILLIS)) > RecordTimes.MAX_ORDER_LEAD_MILLIS;
    if (isChanged) {
      int version = (position >> LEAD_BITS) % (Integer.MAX_VALUE >> LEAD_BITS) + 1;
      position = (version << LEAD_BITS) | lead;
    }
    if (isChanged || (position != 0 && publication.isDone())) {
      publication = backend.advanceSequence(sequence, position);
    }
  }
}
