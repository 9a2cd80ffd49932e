package io.freshpipe.core.raft;

/**
 * The clock readings of a received frame.
 *
 * @param senderNanos the sender's monotonic clock when it built the frame
 * @param echoNanos the latest reading of this node's clock that the sender had then received
 * @param receivedNanos this node's clock on receipt
 */
public record FrameStamp(int senderId, long senderNanos, long echoNanos, long receivedNanos) {
  /** Returns whether the sender has received a frame that this node sent in the last second. */
  public boolean hasRecentEcho() {
    return computeRoundTripNanos() < 1_000_000_000L;
  }

  /** Returns the age of the echo at the frame's receipt. */
  long computeRoundTripNanos() {
    return receivedNanos - echoNanos;
  }
}
