package io.freshpipe.core.consensus.transport;

import io.freshpipe.core.consensus.raft.FrameStamp;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Relates cluster time to each peer's monotonic clock, which keeps counting while this node is
 * suspended.
 */
final class TimeLossEstimator {
  static final long NO_ESTIMATE = Long.MIN_VALUE;

  // A lower limit on cluster time minus the peer's monotonic clock.
  private final Map<Integer, Long> leadNanosByPeer = new HashMap<>();

  /**
   * Records that cluster time is {@code offsetMillis} ahead of the local monotonic clock, and the
   * peer's monotonic clock at most {@code maxPeerOffsetNanos}.
   */
  void recordOffsets(int peerId, long offsetMillis, long maxPeerOffsetNanos) {
    leadNanosByPeer.put(peerId, TimeUnit.MILLISECONDS.toNanos(offsetMillis) - maxPeerOffsetNanos);
  }

  void removePeer(int peerId) {
    leadNanosByPeer.remove(peerId);
  }

  /**
   * Returns the least offset of cluster time from the local monotonic clock that a frame implies.
   */
  long estimateOffsetMillis(FrameStamp stamp) {
    Long leadNanos = leadNanosByPeer.get(stamp.senderId());
    return leadNanos == null
        ? NO_ESTIMATE
        : TimeUnit.NANOSECONDS.toMillis(leadNanos + stamp.senderNanos() - stamp.receivedNanos());
  }
}
