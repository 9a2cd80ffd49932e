package io.freshpipe.protocol.message;

/**
 * Identifies one sequence of an idempotent Kafka producer's records. Its position is the number of
 * the first record that is not yet stored; numbers wrap from {@code Integer.MAX_VALUE} to 0.
 *
 * @param topicPartition the partition that the producer names, which is unrelated to the cluster's
 */
public record ProducerSequence(long producerId, int epoch, int streamId, int topicPartition) {
  public static final int UNKNOWN_POSITION = -1;

  private static final int MAX_DISTANCE = 1 << 30;

  /** Returns the sequence that is set only when the id is issued. No stream has the id 0. */
  public static ProducerSequence createRegistration(long producerId) {
    return new ProducerSequence(producerId, 0, 0, 0);
  }

  /** Returns whether all records before {@code baseSequence} are stored at {@code position}. */
  public static boolean hasReached(int position, int baseSequence) {
    return position != UNKNOWN_POSITION
        && ((position - baseSequence) & Integer.MAX_VALUE) < MAX_DISTANCE;
  }

  public static int selectLaterPosition(int first, int second) {
    return second == UNKNOWN_POSITION || hasReached(first, second) ? first : second;
  }
}
