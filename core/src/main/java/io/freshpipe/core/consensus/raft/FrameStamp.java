package io.freshpipe.core.consensus.raft;

import io.freshpipe.core.base.runtime.ShardId;

/**
 * The clock readings of a received frame.
 *
 * @param senderNanos the sender's monotonic clock when it built the frame, or a later reading that
 *     arrived earlier from another of its shards
 * @param echoNanos the latest reading of this node's clock that the sender had then received
 * @param receivedNanos this node's clock on receipt
 */
public record FrameStamp(
    int senderId, ShardId senderShard, long senderNanos, long echoNanos, long receivedNanos) {
  /** Describes a frame of a node with one shard. */
  public FrameStamp(int senderId, long senderNanos, long echoNanos, long receivedNanos) {
    this(senderId, ShardId.SINGLE, senderNanos, echoNanos, receivedNanos);
  }

  /** Returns whether the sender has received a frame that this node sent in the last second. */
  public boolean hasRecentEcho() {
    return computeRoundTripNanos() < 1_000_000_000L;
  }

  /** Returns the age of the echo at the frame's receipt. */
  long computeRoundTripNanos() {
    return receivedNanos - echoNanos;
  }
}
