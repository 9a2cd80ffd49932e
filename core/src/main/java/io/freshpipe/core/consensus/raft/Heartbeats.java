package io.freshpipe.core.consensus.raft;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's {@link Heartbeat}s: one for each peer, whatever the number of groups that they share.
 */
public final class Heartbeats {
  /** A link that no group has polled for this long, beyond an idle tick, sends no heartbeats. */
  static final long UNUSED_LINK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Two of the longest ticks, in which a running peer sends a heartbeat. */
  private static final long MAX_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** With one more quiescent tick, this is below every timeout of a group. */
  private static final long MAX_TIMELY_ECHO_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** A loss rate near the transport's threshold exceeds it only intermittently. */
  private static final long PACKET_LOSS_COOLDOWN_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final IntPredicate isLosingPackets;
  private final Map<Integer, HeartbeatLink> links = new HashMap<>();

  private final List<HeartbeatLink> dueLinks = new ArrayList<>();
  private final RoundTripMonitor roundTrips = new RoundTripMonitor();
  private final LeadershipBackoff backoff = new LeadershipBackoff();
  private final LeadershipCapacity capacity = new LeadershipCapacity();
  private final StallDetector stalls = new StallDetector();
  private ZoneLayout zones = ZoneLayout.NONE;
  private int nodeId;
  private long pacingIntervalNanos;
  private long silenceEndNanos = Long.MAX_VALUE;
  private long graceEndNanos;
  private long stallEndNanos = Long.MIN_VALUE;
  private boolean hasLoss;
  private boolean isWarmingUp;
  private boolean hasBeenWarm;
  private boolean isColderThanPeers;
  private long walPeakMillis;
  private boolean hasPeerWithFasterWal;
  private long packetLossExpiryNanos = Long.MIN_VALUE;
  private boolean hasRecentPacketLoss;

  /** {@code isLosingPackets} takes a peer's id. */
  public Heartbeats(IntPredicate isLosingPackets) {
    this.isLosingPackets = isLosingPackets;
  }

  public ZoneLayout getZones() {
    return zones;
  }

  /** Takes the layout of each metadata version. Distances are measured anew if it has changed. */
  public void setZones(ZoneLayout newZones, int ownId) {
    if (!newZones.leaderZones().equals(zones.leaderZones())) {
      links.values().forEach(HeartbeatLink::resetDistance);
    }
    zones = newZones;
    nodeId = ownId;
    capacity.setLeaderShare(
        zones.leaderZones().isEmpty()
            ? LeadershipCapacity.BALANCED_SHARE
            : zones.isListed(ownId) ? 1 : 0);
  }

  public void setWarmingUp(boolean isWarmingUp) {
    this.isWarmingUp = isWarmingUp;
    hasBeenWarm |= !isWarmingUp;
  }

  /**
   * Returns whether the node is loaded and has not been warm since its start, while most peers are.
   * They should then keep its reads and leaderships.
   */
  public boolean isColderThanPeers() {
    return isColderThanPeers;
  }

  /**
   * Takes the time for which the shard may hold a message back, and the share of time in which its
   * event loop is not asleep.
   */
  public void setPacing(long intervalNanos, double loopLoad) {
    pacingIntervalNanos = intervalNanos;
    capacity.setLoopLoad(loopLoad);
  }

  /** Returns the longest time for which a running peer may hold a message back. */
  public long getMaxPeerIntervalNanos(long nowNanos) {
    long intervalNanos = 0;
    for (HeartbeatLink link : links.values()) {
      if (link.hasRecentHeartbeat(nowNanos)) {
        intervalNanos = Math.max(intervalNanos, link.getPeerPacingNanos());
      }
    }
    return intervalNanos;
  }

  LeadershipCapacity getCapacity() {
    return capacity;
  }

  public StallDetector getStalls() {
    return stalls;
  }

  /**
   * See {@link StallDetector#recordTick}. The stalls of a start end with it, so they do not count.
   */
  public void recordStall(long latenessNanos, long cpuNanos, long nowNanos) {
    stalls.recordTick(isWarmingUp && !hasBeenWarm ? 0 : latenessNanos, cpuNanos, nowNanos);
  }

  /** See {@link RoundTripMonitor#isOverloaded}. */
  boolean isOverloaded() {
    return roundTrips.isOverloaded();
  }

  /** Returns whether this node stalls, or is saturated and a peer may be far less busy. */
  boolean hasLessCpuThan(List<Integer> peerIds, long nowNanos) {
    return stalls.isStalling()
        || peerIds.stream()
            .map(this::getLink)
            .mapToInt(link -> link.hasRecentHeartbeat(nowNanos) ? link.getPeerLoadPercent() : 0)
            .anyMatch(capacity::isSaturatedBeside);
  }

  /** Returns whether another leadership may return to its preferred leader {@code peerId} now. */
  boolean allowsReturn(int peerId, long nowNanos) {
    return getLink(peerId).returns.allowsReturn(capacity.getSustainedPercent(), nowNanos);
  }

  /** Records that a group of this shard begins a transfer. */
  void recordTransfer(int successorId, TransferReason reason, long nowNanos) {
    getLink(successorId).reserveLeadership(nowNanos);
    if (reason == TransferReason.PREFERRED_LEADER) {
      getLink(successorId).returns.recordReturn(nowNanos);
    }
    if (reason == TransferReason.OVERLOAD) {
      capacity.recordShedding(nowNanos);
    }
    if (reason == TransferReason.OVERLOAD || reason == TransferReason.SLOW_LOOKUP) {
      backoff.recordSlowness(nowNanos);
    }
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
    stalls.compareWithPeers(() -> computeMedianStallMillis(nowNanos));
    if (stalls.isStalling()) {
      backoff.recordSlowness(nowNanos);
    }
    capacity.onTick(stalls.isStalling(), nowNanos);
    roundTrips.recordLoopState(latenessNanos, capacity.isSaturated());
    detectPacketLoss(nowNanos);
    isColderThanPeers =
        isWarmingUp && !hasBeenWarm && pacingIntervalNanos > 0 && areMostPeersWarm(nowNanos);
    for (HeartbeatLink link : links.values()) {
      if (link.isUsed(nowNanos)) {
        scheduleHeartbeat(link.peerId);
      }
      if (link.isPeerFaster() && link.hasRecentHeartbeat(nowNanos)) {
        backoff.recordSlowness(nowNanos);
      }
    }
  }

  /**
   * Samples the latency of {@code wal} for the next heartbeats, and compares it with the peers'.
   * The result of a sync may be waiting for a late event loop, so that lateness does not count.
   */
  public void compareWalLatency(SharedWal wal, long nowNanos) {
    walPeakMillis = TimeUnit.NANOSECONDS.toMillis(wal.getLatency().computePeakNanos(nowNanos));
    hasPeerWithFasterWal = false;
    for (HeartbeatLink link : links.values()) {
      if (link.hasRecentHeartbeat(nowNanos)) {
        hasPeerWithFasterWal |=
            wal.getLatency()
                .isSlowerThan(link.getPeerWalPeakNanos(), computeSilenceEndNanos(nowNanos));
        if (WalLatency.isNearStall(link.getPeerWalPeakNanos())) {
          // The peer may soon select a successor, and an idle disk would seem fast.
          wal.probeLatency();
        }
      }
    }
  }

  /** Returns why the node's disk or network makes it a worse leader than a peer, or null. */
  public @Nullable TransferReason findTransferReason() {
    if (hasPeerWithFasterWal) {
      return TransferReason.SLOW_WAL;
    }
    return hasRecentPacketLoss ? TransferReason.PACKET_LOSS : null;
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
              roundTrips.getMinMillis(),
              walPeakMillis,
              isRecovering
                  || isColderThanPeers
                  || stalls.isStalling()
                  || backoff.isActive(nowNanos),
              isWarmingUp,
              capacity,
              stalls.getStallMillis(),
              pacingIntervalNanos,
              nowNanos),
          link.peerId);
    }
    dueLinks.clear();
  }

  public void onHeartbeat(Heartbeat heartbeat, FrameStamp stamp) {
    long echoNanos = Math.max(stamp.echoNanos(), heartbeat.load().pacedEchoNanos());
    long roundTripNanos = stamp.receivedNanos() - echoNanos;
    HeartbeatLink link = getLink(stamp.senderId());
    if (zones.areRemote(nodeId, link.peerId) && stamp.echoNanos() != 0) {
      link.measureDistance(roundTripNanos);
    }
    roundTrips.addSample(roundTripNanos - link.getDistanceNanos(), stamp.receivedNanos());
    hasLoss |= link.receiveHeartbeat(heartbeat, stamp);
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

  /** Returns {@link RoundTripMonitor#computeTimeoutExtensionNanos} plus the longest distance. */
  long computeTimeoutExtensionNanos() {
    return roundTrips.computeTimeoutExtensionNanos()
        + links.values().stream().mapToLong(HeartbeatLink::getDistanceNanos).max().orElse(0);
  }

  /** Returns the upper median. It includes silent peers, since this node may just have stalled. */
  private int computeMedianStallMillis(long nowNanos) {
    int[] stallMillis =
        links.values().stream()
            .filter(link -> link.isUsed(nowNanos))
            .mapToInt(HeartbeatLink::getPeerStallMillis)
            .sorted()
            .toArray();
    return stallMillis.length == 0 ? stalls.getStallMillis() : stallMillis[stallMillis.length / 2];
  }

  private boolean areMostPeersWarm(long nowNanos) {
    int balance = 0;
    for (HeartbeatLink link : links.values()) {
      if (link.hasRecentHeartbeat(nowNanos)) {
        balance += link.isPeerWarmingUp(nowNanos) ? -1 : 1;
      }
    }
    return balance > 0;
  }

  /** Loss on most links is this node's own, and so affects its clients too. */
  private void detectPacketLoss(long nowNanos) {
    int linkCount = 0;
    int lossyCount = 0;
    for (HeartbeatLink link : links.values()) {
      boolean isActive = link.hasRecentHeartbeat(nowNanos);
      link.isLosingPackets = isActive && isLosingPackets.test(link.peerId);
      linkCount += isActive ? 1 : 0;
      lossyCount += isActive && link.isLossy() ? 1 : 0;
    }
    if (lossyCount > Math.max(1, linkCount / 2)) {
      packetLossExpiryNanos = nowNanos + PACKET_LOSS_COOLDOWN_NANOS;
    }
    hasRecentPacketLoss = nowNanos < packetLossExpiryNanos;
  }

  HeartbeatLink getLink(int peerId) {
    return links.computeIfAbsent(peerId, id -> new HeartbeatLink(id, roundTrips));
  }

  /** Returns whether {@code heartbeat} will detach the groups, which must first apply the last. */
  public boolean revealsLoss(Heartbeat heartbeat, FrameStamp stamp) {
    return getLink(stamp.senderId()).revealsLoss(heartbeat, stamp);
  }

  /** Returns whether a link is silent or slow, so that its idle groups must run their timers. */
  public boolean hasLateLink(long nowNanos) {
    long minEchoNanos =
        computeSilenceEndNanos(nowNanos) - MAX_TIMELY_ECHO_NANOS - pacingIntervalNanos;
    for (HeartbeatLink link : links.values()) {
      if (link.isUsed(nowNanos)
          && (!link.hasEchoesSince(minEchoNanos, nowNanos) || link.isPeerFaster())) {
        return true;
      }
    }
    return false;
  }
}
