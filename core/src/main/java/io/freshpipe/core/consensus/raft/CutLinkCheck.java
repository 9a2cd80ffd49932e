package io.freshpipe.core.consensus.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The voters that a replica did not reach when it lost its leadership. Until they answer it, the
 * leadership should not return. No safety rule depends on it.
 */
final class CutLinkCheck {
  private static final long UNRESPONSIVE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final RaftHost host;
  private final List<Integer> unreachedIds = new ArrayList<>();
  private long resignedNanos;
  private long nextProbeNanos;

  CutLinkCheck(RaftHost host) {
    this.host = host;
  }

  void recordResignation(Leadership leadership) {
    resignedNanos = host.getNowNanos();
    unreachedIds.clear();
    leadership.getFollowers().stream()
        .filter(follower -> follower.getUnresponsiveNanos(resignedNanos) > UNRESPONSIVE_NANOS)
        .forEach(follower -> unreachedIds.add(follower.nodeId));
  }

  void onTick(Membership membership, long nowNanos) {
    if (unreachedIds.isEmpty() || nowNanos < nextProbeNanos) {
      return;
    }
    nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
    unreachedIds.removeIf(
        peerId -> !membership.isVoter(peerId) || host.hasAnsweredSince(peerId, resignedNanos));
    // Two followers may exchange no other frames.
    unreachedIds.forEach(host::requestFrame);
  }

  boolean hasCutLink() {
    return !unreachedIds.isEmpty();
  }
}
