package io.freshpipe.core.transport;

import io.freshpipe.core.freshness.FreshnessBudget;
import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.core.raft.FrameStamp;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Compares this node's monotonic clock with its peers', to find time that it did not count, as in a
 * suspended virtual machine. Until a frame arrives, a resumed node cannot know that it was
 * suspended. So only a round trip shows that the age of a proof instant is right.
 */
public final class SuspensionDetector {
  static final long MIN_LOSS_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final Map<Integer, PeerClock> peers = new HashMap<>();
  private final Set<Integer> echoRequestPeerIds = new HashSet<>();
  private long recentLossEndNanos = Long.MIN_VALUE;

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
    long senderNanos;
    final MinOffsetHistory minOffsets = new MinOffsetHistory();

    long computeOffsetLimitNanos(long nowNanos) {
      return maxOffsetNanos + Math.ceilDiv(nowNanos - receivedNanos, Watermark.DRIFT_DIVISOR);
    }
  }

  /** Returns whether the peer's current clock was sampled by {@code nanos}, to measure a loss. */
  public boolean hasBaseline(int peerId, long nanos) {
    return getPeer(peerId).minOffsets.findSample(nanos) != null;
  }

  /**
   * Returns whether a peer with a baseline at {@code fromNanos} has echoed {@code toNanos}, and
   * shown no loss in between.
   */
  public boolean hasEchoWithoutLoss(int peerId, long fromNanos, long toNanos) {
    PeerClock peer = getPeer(peerId);
    return hasBaseline(peerId, fromNanos)
        && peer.lossDetectedNanos <= fromNanos
        && peer.echoNanos >= toNanos;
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
    MinOffsetHistory.Sample sample = getPeer(peerId).minOffsets.findSample(proofNanos);
    if (sample == null) {
      return OptionalLong.empty();
    }
    long limitNanos = sample.computeMaxClockNanos(proofNanos, nowNanos);
    // A peer that lost time after the sample gives no reading within this limit: see hasRecentLoss.
    return limitNanos - sample.senderNanos() > MinOffsetHistory.SAMPLE_LIFETIME_NANOS
        ? OptionalLong.empty()
        : OptionalLong.of(limitNanos);
  }

  /**
   * Returns the most that the age of {@code proofNanos} can omit, as of the last frame of a peer
   * that has a baseline. Detection misses a loss below a frame's transit time or the drift
   * allowance.
   */
  public long computeMaxLossNanos(int peerId, long proofNanos, long nowNanos) {
    PeerClock peer = getPeer(peerId);
    MinOffsetHistory.Sample sample = Objects.requireNonNull(peer.minOffsets.findSample(proofNanos));
    return Math.max(0, peer.senderNanos - sample.computeMaxClockNanos(proofNanos, nowNanos));
  }

  /** Returns whether a peer's limit on the local clock may precede a loss, and so be too high. */
  public boolean hasRecentLoss(long nowNanos) {
    return nowNanos <= recentLossEndNanos;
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
    getPeer(peerId).minOffsets.clear();
  }

  /** Discards the peer's offsets, since its loss could cancel a local one. */
  void onPeerLostTime(int peerId) {
    getPeer(peerId).minOffsets.clear();
  }

  /** Returns whether the frame shows that the local clock has lost time. */
  boolean recordFrame(FrameStamp stamp) {
    PeerClock peer = getPeer(stamp.senderId());
    long nowNanos = stamp.receivedNanos();
    peer.minOffsets.recordFrame(stamp, peer.lossDetectedNanos);
    peer.verifiedFromNanos = Math.max(peer.verifiedFromNanos, peer.minOffsets.getStartNanos());
    long limitNanos = peer.computeOffsetLimitNanos(nowNanos);
    boolean hasBaseline = peer.verifiedFromNanos != Long.MAX_VALUE;
    // The peer read its clock between the echoed reading and now, so transit never looks like loss.
    boolean hasLoss = hasBaseline && stamp.senderNanos() - nowNanos - limitNanos > MIN_LOSS_NANOS;
    peer.maxOffsetNanos = stamp.senderNanos() - stamp.echoNanos();
    if (hasLoss) {
      peer.lossDetectedNanos = nowNanos;
      recentLossEndNanos = nowNanos + MinOffsetHistory.SAMPLE_LIFETIME_NANOS;
    }
    // After a long time without a round trip, the drift allowance could hide a loss.
    if (hasLoss || !hasBaseline || nowNanos - peer.echoNanos > FreshnessBudget.NANOS) {
      peer.verifiedFromNanos = nowNanos;
    } else {
      peer.maxOffsetNanos = Math.min(peer.maxOffsetNanos, limitNanos);
    }
    peer.receivedNanos = nowNanos;
    peer.senderNanos = stamp.senderNanos();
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
