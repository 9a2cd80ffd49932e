package io.freshpipe.core.node;

import io.freshpipe.core.base.runtime.NodeClock;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The peers that a drill has cut off. Any thread may ask. */
public final class NetworkFaults {
  private final NodeClock clock;
  private final Map<Integer, Long> expiryNanosByPeerId = new ConcurrentHashMap<>();

  NetworkFaults(NodeClock clock) {
    this.clock = clock;
  }

  public boolean isPeerBlocked(int peerId) {
    Long expiryNanos = expiryNanosByPeerId.get(peerId);
    return expiryNanos != null && clock.getMonotonicNanos() < expiryNanos;
  }

  void blockPeer(int peerId, long expiryNanos) {
    expiryNanosByPeerId.put(peerId, expiryNanos);
  }
}
