package io.freshpipe.server.kafka;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Keeps an idempotent producer's order when it moves to this connection while earlier batches are
 * still in flight elsewhere.
 *
 * <p>Nodes share no producer state, so a batch that does not continue this connection's sequence is
 * refused once, with a retriable error. A producer resends a batch only after or behind all earlier
 * ones, so the second copy is safe. Duplicates need no state here: the log removes them by event
 * id.
 */
final class SequenceGuard {
  private static final int MAX_TRACKED_PARTITIONS = 1024;
  private static final int MAX_REFUSED_SEQUENCES = 16;

  private final LinkedHashMap<Key, State> states = new LinkedHashMap<>(16, 0.75f, true);

  private record Key(long producerId, short epoch, int streamId, int partition) {}

  private static final class State {
    final LinkedHashSet<Integer> refusedSequences = new LinkedHashSet<>();
    int nextSequence;
  }

  /** Returns whether the batch may be written now. */
  boolean admitBatch(int streamId, int partition, RecordBatch batch) {
    if (!batch.hasProducerId()) {
      return true;
    }
    State state =
        states.computeIfAbsent(
            new Key(batch.producerId(), batch.producerEpoch(), streamId, partition),
            _ -> new State());
    if (states.size() > MAX_TRACKED_PARTITIONS) {
      states.pollFirstEntry();
    }
    if (batch.baseSequence() == state.nextSequence
        || !state.refusedSequences.add(batch.baseSequence())) {
      state.nextSequence = DefaultRecordBatch.incrementSequence(batch.lastSequence(), 1);
      state.refusedSequences.clear();
      return true;
    }
    if (state.refusedSequences.size() > MAX_REFUSED_SEQUENCES) {
      state.refusedSequences.removeFirst();
    }
    return false;
  }
}
