package io.freshpipe.core.raft;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjIntConsumer;

/**
 * A node's {@link Heartbeat}s: one for each peer, whatever the number of groups that they share.
 */
public final class Heartbeats {
  /** A link that no group has polled for this long sends no more heartbeats. */
  static final long UNUSED_LINK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Two of the longest ticks, in which a running peer sends a heartbeat. */
  private static final long MAX_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Map<Integer, HeartbeatLink> links = new HashMap<>();
  private final List<HeartbeatLink> dueLinks = new ArrayList<>();
  private final RoundTripMonitor roundTrips = new RoundTripMonitor();
  private long silenceEndNanos = Long.MAX_VALUE;
  private long graceEndNanos;
  private long stallEndNanos = Long.MIN_VALUE;
  private boolean hasLoss;
  private boolean isWarmingUp;
  private long walPeakMillis;
  private boolean hasPeerWithFasterWal;

  public void setWarmingUp(boolean isWarmingUp) {
    this.isWarmingUp = isWarmingUp;
  }

  public boolean hasWarmingPeer(long nowNanos) {
    return links.values().stream().anyMatch(link -> link.isPeerWarmingUp(nowNanos));
  }

  /** Must be called for every Raft message to {@code peerId}. */
  public void scheduleHeartbeat(int peerId) {
    HeartbeatLink link = getLink(peerId);
    if (!link.isDue) {
      link.isDue = true;
      dueLinks.add(link);
    }
  }

  public void onTick(long nowNanos, long latenessNanos) {
    roundTrips.recordLoopLateness(latenessNanos);
    for (HeartbeatLink link : links.values()) {
      if (nowNanos - link.lastUsedNanos < UNUSED_LINK_NANOS) {
        scheduleHeartbeat(link.peerId);
      }
    }
  }

  /**
   * Samples the latency of {@code wal} for the next heartbeats, and compares it with the peers'.
   */
  public void compareWalLatency(SharedWal wal, long nowNanos) {
    walPeakMillis = TimeUnit.NANOSECONDS.toMillis(wal.getLatency().computePeakNanos(nowNanos));
    hasPeerWithFasterWal = false;
    for (HeartbeatLink link : links.values()) {
      if (link.hasRecentHeartbeat(nowNanos)) {
        hasPeerWithFasterWal |= wal.getLatency().isSlowerThan(link.getPeerWalPeakNanos(), nowNanos);
        if (WalLatency.isNearStall(link.getPeerWalPeakNanos())) {
          // The peer may soon select a successor, and an idle disk would seem fast.
          wal.probeLatency();
        }
      }
    }
  }

  /** Returns whether the WAL was stalled at the last comparison, and a peer's was far faster. */
  public boolean hasPeerWithFasterWal() {
    return hasPeerWithFasterWal;
  }

  public boolean hasDueHeartbeats() {
    return !dueLinks.isEmpty();
  }

  /**
   * Returns whether a frame was lost since the previous call, so that groups must repeat their
   * messages.
   */
  public boolean takeLossFlag() {
    boolean hadLoss = hasLoss;
    hasLoss = false;
    return hadLoss;
  }

  /**
   * Passes each due heartbeat and its peer's id to {@code sender}. All groups must have been
   * flushed.
   */
  public void sendHeartbeats(
      boolean isRecovering, long nowNanos, ObjIntConsumer<Heartbeat> sender) {
    for (HeartbeatLink link : dueLinks) {
      link.isDue = false;
      sender.accept(
          link.createHeartbeat(
              roundTrips.getMinMillis(), walPeakMillis, isRecovering, isWarmingUp, nowNanos),
          link.peerId);
    }
    dueLinks.clear();
  }

  public void onHeartbeat(Heartbeat heartbeat, FrameStamp stamp) {
    roundTrips.addSample(stamp);
    hasLoss |= getLink(stamp.senderId()).receiveHeartbeat(heartbeat, stamp);
    if (heartbeat.requestsAnswer()) {
      scheduleHeartbeat(stamp.senderId());
    }
  }

  /**
   * Keeps {@code latenessNanos} out of the peers' silence until their frames have had time to
   * arrive.
   */
  public void startTick(long nowNanos, long latenessNanos) {
    if (nowNanos >= graceEndNanos) {
      silenceEndNanos = nowNanos - latenessNanos;
      graceEndNanos = nowNanos + Math.min(latenessNanos, MAX_GRACE_NANOS);
    }
    if (latenessNanos > MAX_GRACE_NANOS) {
      stallEndNanos = nowNanos;
    }
  }

  /**
   * Returns whether this node's event loop has lengthened the round trips since {@code sinceNanos}.
   */
  boolean hasStalledSince(long sinceNanos) {
    return stallEndNanos > sinceNanos;
  }

  /**
   * Returns the time up to which a peer's silence counts. While a tick is late, the peer's frames
   * wait for the event loop too.
   */
  long computeSilenceEndNanos(long nowNanos) {
    return Math.min(nowNanos, silenceEndNanos);
  }

  /** See {@link RoundTripMonitor#computeTimeoutExtensionNanos}. */
  long computeTimeoutExtensionNanos() {
    return roundTrips.computeTimeoutExtensionNanos();
  }

  HeartbeatLink getLink(int peerId) {
    return links.computeIfAbsent(peerId, id -> new HeartbeatLink(id, roundTrips));
  }
}
