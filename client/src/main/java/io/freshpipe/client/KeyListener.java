package io.freshpipe.client;

/** Learns of each key's acknowledgment before the whole write has a result. It must not block. */
@FunctionalInterface
public interface KeyListener {
  /**
   * Reports that the event at {@code eventIndex} of the write is durable for its key of {@code
   * entity}.
   */
  void onKeyAcknowledged(int eventIndex, String entity);
}
