package io.freshpipe.client;

/** Learns of each key's acknowledgment before the whole write has a result. It must not block. */
@FunctionalInterface
public interface KeyListener {
  /**
   * Reports that the event at {@code eventIndex} of the write is durable for its key of {@code
   * entity}.
   */
  void onKeyAcknowledged(int eventIndex, String entity);

  /**
   * Reports that a newer catalog has encoded the event at {@code eventIndex} as {@code event},
   * which may have other keys and partitions. It precedes the sending of any new record, and the
   * acknowledgments that were reported for the event remain valid.
   */
  default void onEventEncodedAgain(int eventIndex, EncodedEvent event) {}

  /** Reports that the event at {@code eventIndex} is invalid under a confirmed catalog. */
  default void onEventRejected(int eventIndex) {}
}
