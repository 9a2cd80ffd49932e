package io.freshpipe.core.controller;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a node may ask a peer for newer metadata. A peer that has not answered waits longer
 * than the others, so one that can only send does not take every request.
 */
final class FetchBackoff {
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long MAX_BACKOFF_NANOS = 16 * TIMEOUT_NANOS;

  private final Map<Integer, Attempt> attemptsByPeer = new HashMap<>();
  private long deadlineNanos;

  private record Attempt(long sentNanos, long backoffNanos) {}

  /** Returns whether to send a request to {@code peerId} now. */
  boolean tryStartFetch(int peerId, long nowNanos) {
    Attempt last = attemptsByPeer.get(peerId);
    if (nowNanos < deadlineNanos
        || (last != null && nowNanos - last.sentNanos() < last.backoffNanos())) {
      return false;
    }
    long backoffNanos = 2 * (last == null ? TIMEOUT_NANOS : last.backoffNanos());
    attemptsByPeer.put(peerId, new Attempt(nowNanos, Math.min(backoffNanos, MAX_BACKOFF_NANOS)));
    deadlineNanos = nowNanos + TIMEOUT_NANOS;
    return true;
  }

  /** Records that newer metadata has arrived. */
  void resetBackoff() {
    attemptsByPeer.clear();
    deadlineNanos = 0;
  }
}
