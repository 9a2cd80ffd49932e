package io.freshpipe.core.node;

import io.freshpipe.protocol.message.ProducerSequence;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A node's copies of Kafka producers' sequence positions, in memory. A producer is evicted whole,
 * so one that still has its registration has lost no position, and starts every other sequence at
 * 0. Thread-safe.
 */
public final class SequenceTable {
  private static final int MAX_SEQUENCE_COUNT = 50_000;

  // In access order.
  private final LinkedHashMap<Long, Map<ProducerSequence, Integer>> positionsByProducer =
      new LinkedHashMap<>(16, 0.75f, true);
  private int sequenceCount;

  /** Advances {@code sequence} to {@code position} if that is later, and returns its position. */
  public synchronized int advanceSequence(ProducerSequence sequence, int position) {
    if (position >= 0) {
      Map<ProducerSequence, Integer> positions =
          positionsByProducer.computeIfAbsent(sequence.producerId(), _ -> new HashMap<>());
      sequenceCount += positions.containsKey(sequence) ? 0 : 1;
      positions.merge(sequence, position, ProducerSequence::selectLaterPosition);
      while (sequenceCount > MAX_SEQUENCE_COUNT) {
        sequenceCount -= positionsByProducer.pollFirstEntry().getValue().size();
      }
    }
    Map<ProducerSequence, Integer> positions =
        positionsByProducer.getOrDefault(sequence.producerId(), Map.of());
    boolean isRegistered =
        positions.containsKey(ProducerSequence.createRegistration(sequence.producerId()));
    return positions.getOrDefault(sequence, isRegistered ? 0 : ProducerSequence.UNKNOWN_POSITION);
  }
}
