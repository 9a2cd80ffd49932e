package io.freshpipe.server.kafka;

import io.freshpipe.protocol.message.ProducerSequence;

/** Finds a producer's oldest unacknowledged batch from its resends on one connection. */
final class SequenceGap {
  /** Exceeds the write timeout, so that a write of the missing records has ended on any node. */
  private static final long TIMEOUT_MILLIS = 6000;

  private final long startMillis;
  private int lowestSequence;
  private long lowestSentMillis;
  private int previousSequence;

  SequenceGap(int baseSequence, long timeMillis) {
    startMillis = timeMillis;
    lowestSequence = baseSequence;
    lowestSentMillis = timeMillis;
    previousSequence = baseSequence;
  }

  /**
   * Records a further batch after the gap, and returns whether the sequence resumes at it.
   *
   * @param isCertain whether a quorum knows that the records before the gap are not stored
   */
  boolean tryResume(int baseSequence, boolean isCertain, long timeMillis) {
    // A round of resends starts with the oldest batch that the producer has not discarded.
    boolean startsRound = ProducerSequence.hasReached(previousSequence, baseSequence);
    previousSequence = baseSequence;
    if (!ProducerSequence.hasReached(lowestSequence, baseSequence)) {
      return startsRound && timeMillis - lowestSentMillis > TIMEOUT_MILLIS;
    }
    boolean isResent = baseSequence == lowestSequence;
    lowestSequence = baseSequence;
    lowestSentMillis = timeMillis;
    return isResent && (!isCertain || timeMillis - startMillis > TIMEOUT_MILLIS);
  }
}
