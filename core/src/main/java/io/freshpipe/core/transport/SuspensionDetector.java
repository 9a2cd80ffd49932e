package io.freshpipe.core.transport;

import io.freshpipe.core.freshness.FreshnessBudget;
import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.core.raft.FrameStamp;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Compares this node's monotonic clock with its peers', to find time that it did not count, as in a
 * suspended virtual machine. Until a frame arrives, a resumed node cannot know that it was
 * suspended. So only a round trip shows that the age of a proof instant is right.
 */
public final class SuspensionDetector {
  private static final long MIN_LOSS_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long SAMPLE_LIFETIME_NANOS = 2 * FreshnessBudget.NANOS;

  private final Map<Integer, PeerClock> peers = new HashMap<>();
  private final Set<Integer> echoRequestPeerIds = new HashSet<>();

  private record EchoListener(long addedNanos, Runnable action) {}

  private static final class PeerClock {
    final Queue<EchoListener> listeners = new ArrayDeque<>();
    // The peer's clock minus the local one is at most this, unless the local one has lost time.
    long maxOffsetNanos;
    long receivedNanos;
    // The local clock has lost no time against the peer's between these two local readings.
    long verifiedFromNanos = Long.MAX_VALUE;
    long echoNanos;
    long lossDetectedNanos;
    long lastEchoWaitNanos;
    // The peer's clock minus the local one is at least this, unless the peer has lost time.
    long minOffsetNanos;
    final NavigableMap<Long, Long> minOffsetsByInstant = new TreeMap<>();

    void recordMinOffset(FrameStamp stamp) {
      long nowNanos = stamp.receivedNanos();
      long previousNanos =
          minOffsetNanos - Math.ceilDiv(nowNanos - receivedNanos, Watermark.DRIFT_DIVISOR);
      if (previousNanos > stamp.senderNanos() - stamp.echoNanos()) {
        minOffsetsByInstant.clear();
      }
      minOffsetNanos = stamp.senderNanos() - nowNanos;
      if (!minOffsetsByInstant.isEmpty()) {
        minOffsetNanos = Math.max(minOffsetNanos, previousNanos);
      }
      if (minOffsetsByInstant.isEmpty()
          || nowNanos - minOffsetsByInstant.lastKey() >= SAMPLE_INTERVAL_NANOS) {
        minOffsetsByInstant.headMap(nowNanos - SAMPLE_LIFETIME_NANOS).clear();
        minOffsetsByInstant.put(nowNanos, minOffsetNanos);
      }
    }

    long computeOffsetLimitNanos(long nowNanos) {
      return maxOffsetNanos + Math.ceilDiv(nowNanos - receivedNanos, Watermark.DRIFT_DIVISOR);
    }
  }

  /**
   * Returns whether a peer has echoed {@code toNanos}, and shown no loss since {@code fromNanos}.
   */
  public boolean hasEchoWithoutLoss(int peerId, long fromNanos, long toNanos) {
    PeerClock peer = getPeer(peerId);
    return peer.lossDetectedNanos <= fromNanos && peer.echoNanos >= toNanos;
  }

  /** Returns whether a peer's frames show that the local clock ran between two of its readings. */
  public boolean isVerified(int peerId, long fromNanos, long toNanos) {
    PeerClock peer = getPeer(peerId);
    return peer.verifiedFromNanos <= fromNanos && peer.echoNanos >= toNanos;
  }

  /**
   * Returns a lower limit on a peer's clock at {@code proofNanos}, plus the local time since. While
   * that clock is within the result, the proof's age omits no time. Only earlier frames count,
   * since a later one may follow a loss that its transit time hides.
   */
  public OptionalLong findMaxClockNanos(int peerId, long proofNanos, long nowNanos) {
    Map.Entry<Long, Long> sample = getPeer(peerId).minOffsetsByInstant.floorEntry(proofNanos);
    if (sample == null || nowNanos - sample.getKey() > SAMPLE_LIFETIME_NANOS) {
      return OptionalLong.empty();
    }
    long driftNanos = (proofNanos - sample.getKey()) / Watermark.DRIFT_DIVISOR;
    return OptionalLong.of(nowNanos + sample.getValue() - driftNanos + MIN_LOSS_NANOS);
  }

  /** Runs {@code action} when the peer echoes the present, or never if that takes too long. */
  public void awaitEcho(int peerId, long nowNanos, Runnable action) {
    Queue<EchoListener> listeners = getPeer(peerId).listeners;
    while (!listeners.isEmpty()
        && nowNanos - listeners.element().addedNanos() > FreshnessBudget.NANOS) {
      listeners.remove();
    }
    listeners.add(new EchoListener(nowNanos, action));
    echoRequestPeerIds.add(peerId);
  }

  /** Returns how far the oldest wait for a peer's echo exceeds twice the last completed wait. */
  public long computeOverdueNanos(int peerId, long nowNanos) {
    PeerClock peer = getPeer(peerId);
    return peer.listeners.isEmpty()
        ? 0
        : nowNanos - peer.listeners.element().addedNanos() - 2 * peer.lastEchoWaitNanos;
  }

  public boolean hasEchoRequests() {
    return !echoRequestPeerIds.isEmpty();
  }

  /** Returns the peers that {@link #awaitEcho} has named since the last call. */
  public List<Integer> takeEchoRequests() {
    List<Integer> peerIds = List.copyOf(echoRequestPeerIds);
    echoRequestPeerIds.clear();
    return peerIds;
  }

  /**
   * Returns an upper limit on a peer's monotonic clock minus the local one, as of its last frame.
   */
  long getMaxOffsetNanos(int peerId) {
    return getPeer(peerId).maxOffsetNanos;
  }

  void onPeerRestarted(int peerId) {
    getPeer(peerId).verifiedFromNanos = Long.MAX_VALUE;
    getPeer(peerId).minOffsetsByInstant.clear();
  }

  /** Returns whether the frame shows that the local clock has lost time. */
  boolean recordFrame(FrameStamp stamp) {
    PeerClock peer = getPeer(stamp.senderId());
    peer.recordMinOffset(stamp);
    long nowNanos = stamp.receivedNanos();
    long limitNanos = peer.computeOffsetLimitNanos(nowNanos);
    boolean hasBaseline = peer.verifiedFromNanos != Long.MAX_VALUE;
    // The peer read its clock between the echoed reading and now, so transit never looks like loss.
    boolean hasLoss = hasBaseline && stamp.senderNanos() - nowNanos - limitNanos > MIN_LOSS_NANOS;
    peer.maxOffsetNanos = stamp.senderNanos() - stamp.echoNanos();
    if (hasLoss) {
      peer.lossDetectedNanos = nowNanos;
    }
    // After a long time without a round trip, the drift allowance could hide a loss.
    if (hasLoss || !hasBaseline || nowNanos - peer.echoNanos > FreshnessBudget.NANOS) {
      peer.verifiedFromNanos = nowNanos;
    } else {
      peer.maxOffsetNanos = Math.min(peer.maxOffsetNanos, limitNanos);
    }
    peer.receivedNanos = nowNanos;
    peer.echoNanos = stamp.echoNanos();
    while (!peer.listeners.isEmpty() && peer.listeners.element().addedNanos() <= peer.echoNanos) {
      peer.lastEchoWaitNanos = nowNanos - peer.listeners.element().addedNanos();
      peer.listeners.remove().action().run();
    }
    return hasLoss;
  }

  private PeerClock getPeer(int peerId) {
    return peers.computeIfAbsent(peerId, _ -> new PeerClock());
  }
}
