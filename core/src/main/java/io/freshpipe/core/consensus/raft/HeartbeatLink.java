package io.freshpipe.core.consensus.raft;

import io.freshpipe.core.base.runtime.ShardId;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The {@link Heartbeat}s between this shard and one peer. */
final class HeartbeatLink {
  /** Leaves a peer 1 s to answer a new leader, since followers may exchange no heartbeats. */
  private static final long MAX_EARLIER_WAIT_NANOS =
      Reconfiguration.UNRESPONSIVE_TIMEOUT_NANOS - TimeUnit.SECONDS.toNanos(1);

  /** A cold JVM or a lossy link shows in longer gaps between heartbeats. */
  private static final long MAX_STABLE_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Only an immediate answer measures the round trip. */
  private static final long ANSWER_INTERVAL_NANOS = RoundTripMonitor.WINDOW_NANOS / 3;

  private static final long MAX_POLL_INTERVAL_NANOS =
      Heartbeats.UNUSED_LINK_NANOS + RaftGroup.IDLE_TICK_NANOS;

  /** Within this time, the peer's heartbeats count a leadership that was transferred to it. */
  private static final long RESERVATION_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A longer round trip is a fault on any route. */
  private static final long MAX_DISTANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(350);

  final int peerId;
  final LeadershipSlowStart returns = new LeadershipSlowStart();
  private final RoundTripMonitor roundTrips;
  boolean isDue;
  long lastUsedNanos;
  boolean isLosingPackets;

  private long minRoundTripNanos = Long.MAX_VALUE;
  private long sentCount;
  private long answerDeadlineNanos;
  private long gapCount;
  private final Map<ShardId, PeerShard> peerShards = new HashMap<>();
  private Heartbeat received =
      new Heartbeat(0, 0, 0, 0, false, false, false, false, Heartbeat.Load.UNKNOWN, 0);
  private FrameStamp stamp;
  private long receivedCount;
  // The first heartbeat since which no frame from the peer is known to be lost.
  private long firstLosslessCount;
  private long waitStartNanos = Long.MIN_VALUE;
  private long stableSinceNanos;
  // The last heartbeat at which this node's round trips were not far longer than the peer's.
  private long comparableLinkNanos;
  // The peer's spare leaderships after the last transfer to it.
  private int unreservedCount;
  private long reservationExpiryNanos = Long.MIN_VALUE;

  /**
   * The heartbeats of one of the peer's shards, which repeat only the messages of its own groups.
   */
  private static final class PeerShard {
    long sequence;
    long gapCount;
    // The link's receivedCount at the last heartbeat, and at the last one that reported a loss.
    long lastCount;
    long firstLosslessCount;
    long lastUsedNanos;
    @Nullable FrameStamp stamp;
  }

  /**
   * One group's use of the link. While it is attached, heartbeats repeat the group's last message.
   */
  final class Attachment {
    private static final long DETACHED = -1;

    private long attachedCount = DETACHED;
    private long polledCount;
    private PeerShard sender = new PeerShard();

    /** Must precede {@link #attach}, with the stamp of the same frame. */
    void selectSender(FrameStamp messageStamp) {
      sender = getPeerShard(messageStamp);
    }

    /** Must be called for a message in the current frame, whose heartbeat is still to come. */
    void attach() {
      attachedCount = receivedCount + 1;
      polledCount = attachedCount;
    }

    void detach() {
      attachedCount = DETACHED;
    }

    boolean isAttached() {
      return attachedCount >= Math.max(firstLosslessCount, sender.firstLosslessCount);
    }

    /**
     * Keeps the link's heartbeats running, and returns the stamp of the latest if it is new and
     * applies.
     */
    @Nullable FrameStamp pollStamp(long nowNanos) {
      lastUsedNanos = nowNanos;
      sender.lastUsedNanos = nowNanos;
      if (!isAttached() || polledCount >= sender.lastCount) {
        return null;
      }
      polledCount = sender.lastCount;
      return sender.stamp;
    }
  }

  HeartbeatLink(int peerId, RoundTripMonitor roundTrips) {
    this.roundTrips = roundTrips;
    this.peerId = peerId;
    stamp = new FrameStamp(peerId, 0, 0, 0);
  }

  Heartbeat createHeartbeat(
      int roundTripMillis,
      long walPeakMillis,
      boolean defersLeadership,
      boolean isWarmingUp,
      LeadershipCapacity capacity,
      int stallMillis,
      long pacingIntervalNanos,
      long nowNanos) {
    long heldNanos = Math.min(pacingIntervalNanos, nowNanos - stamp.receivedNanos());
    boolean requestsAnswer = nowNanos >= answerDeadlineNanos && isUsed(nowNanos);
    answerDeadlineNanos = requestsAnswer ? nowNanos + ANSWER_INTERVAL_NANOS : answerDeadlineNanos;
    return new Heartbeat(
        ++sentCount,
        gapCount,
        roundTripMillis,
        walPeakMillis,
        defersLeadership,
        requestsAnswer,
        isWarmingUp,
        isLosingPackets,
        new Heartbeat.Load(
            capacity.computeSpareCount(nowNanos),
            capacity.getLoadPercent(),
            (int) TimeUnit.NANOSECONDS.toMillis(pacingIntervalNanos),
            heldNanos == 0 ? 0 : stamp.senderNanos() + heldNanos),
        stallMillis);
  }

  /**
   * Returns whether a frame was lost, which detaches every group that has no message in this one.
   */
  boolean receiveHeartbeat(Heartbeat heartbeat, FrameStamp newStamp) {
    int ownRoundTripMillis = roundTrips.getMinMillis();
    PeerShard sender = getPeerShard(newStamp);
    if (newStamp.receivedNanos() - stamp.receivedNanos() > ElectionTimer.ELECTION_TIMEOUT_NANOS) {
      returns.recordAbsence(
          sender.sequence > 0 && heartbeat.sequence() > sender.sequence, newStamp.receivedNanos());
    }
    boolean hasGap = revealsGap(heartbeat, newStamp);
    boolean hasLoss = revealsLoss(heartbeat, newStamp);
    gapCount += hasGap ? 1 : 0;
    receivedCount++;
    // All of the peer's shards see a new gapCount, so a gap detaches the groups of all.
    firstLosslessCount = hasGap ? receivedCount : firstLosslessCount;
    sender.firstLosslessCount = hasLoss ? receivedCount : sender.firstLosslessCount;
    sender.sequence = heartbeat.sequence();
    sender.gapCount = heartbeat.gapCount();
    sender.lastCount = receivedCount;
    sender.stamp = newStamp;

    long nowNanos = newStamp.receivedNanos();
    long gapNanos = nowNanos - stamp.receivedNanos();
    if (gapNanos > Heartbeats.UNUSED_LINK_NANOS
        || !RoundTripMonitor.exceedsLatencyRatio(ownRoundTripMillis, heartbeat.roundTripMillis())) {
      comparableLinkNanos = nowNanos;
    }
    if (gapNanos > MAX_STABLE_GAP_NANOS + getPeerPacingNanos()
        || heartbeat.defersLeadership()
        || RoundTripMonitor.exceedsLatencyRatio(heartbeat.roundTripMillis(), ownRoundTripMillis)) {
      stableSinceNanos = nowNanos;
    }
    received = heartbeat;
    stamp = newStamp;
    return hasLoss;
  }

  void measureDistance(long roundTripNanos) {
    minRoundTripNanos = Math.clamp(roundTripNanos, 0, minRoundTripNanos);
  }

  void resetDistance() {
    minRoundTripNanos = Long.MAX_VALUE;
  }

  /**
   * Returns the part of a round trip that is no sign of a fault: for a remote peer, the shortest
   * since the leader zones were set.
   */
  long getDistanceNanos() {
    return minRoundTripNanos <= MAX_DISTANCE_NANOS ? minRoundTripNanos : 0;
  }

  private PeerShard getPeerShard(FrameStamp frameStamp) {
    return peerShards.computeIfAbsent(frameStamp.senderShard(), _ -> new PeerShard());
  }

  /** Returns since when the peer has sent heartbeats promptly, and not deferred leadership. */
  long getStableSinceNanos() {
    return stableSinceNanos;
  }

  boolean isPeerWarmingUp(long nowNanos) {
    return received.isWarmingUp() && hasRecentHeartbeat(nowNanos);
  }

  /**
   * Records that a leader on this link begins to wait for the peer's reply. Returns the first such
   * time since the peer's last heartbeat, whatever the group and term.
   */
  long beginWait(long nowNanos) {
    if (waitStartNanos <= stamp.receivedNanos()) {
      waitStartNanos = nowNanos;
    }
    return Math.max(waitStartNanos, nowNanos - MAX_EARLIER_WAIT_NANOS);
  }

  /** Returns when the last heartbeat arrived, or 0 if none has. */
  long getReceivedNanos() {
    return stamp.receivedNanos();
  }

  boolean hasRecentHeartbeat(long nowNanos) {
    return receivedCount > 0 && nowNanos - stamp.receivedNanos() < Heartbeats.UNUSED_LINK_NANOS;
  }

  /** Returns whether packets are lost in either direction. */
  boolean isLossy() {
    return isLosingPackets || received.isLosingPackets();
  }

  long getPeerWalPeakNanos() {
    return TimeUnit.MILLISECONDS.toNanos(received.walPeakMillis());
  }

  /** Returns the time for which the peer may hold a message back, which is no sign of a fault. */
  long getPeerPacingNanos() {
    return TimeUnit.MILLISECONDS.toNanos(received.load().pacingIntervalMillis());
  }

  int getPeerStallMillis() {
    return received.stallMillis();
  }

  int getPeerLoadPercent() {
    return received.load().loopLoadPercent();
  }

  int computeSpareLeadershipCount(long nowNanos) {
    int reportedCount = received.load().spareLeadershipCount();
    return nowNanos < reservationExpiryNanos
        ? Math.min(reportedCount, unreservedCount)
        : reportedCount;
  }

  void reserveLeadership(long nowNanos) {
    unreservedCount = computeSpareLeadershipCount(nowNanos) - 1;
    reservationExpiryNanos = nowNanos + RESERVATION_NANOS;
  }

  /** The two nodes' windows are not aligned, so only a difference that outlasts one counts. */
  boolean isPeerFaster() {
    return roundTrips.isPersistentlySlow()
        && stamp.receivedNanos() - comparableLinkNanos > RoundTripMonitor.WINDOW_NANOS;
  }

  boolean revealsLoss(Heartbeat heartbeat, FrameStamp newStamp) {
    return revealsGap(heartbeat, newStamp)
        || heartbeat.gapCount() != getPeerShard(newStamp).gapCount;
  }

  private boolean revealsGap(Heartbeat heartbeat, FrameStamp newStamp) {
    return heartbeat.sequence() != getPeerShard(newStamp).sequence + 1
        || (receivedCount > 0
            && newStamp.senderShard().shardCount() != stamp.senderShard().shardCount());
  }

  /** Returns whether a group still polls the link. An idle one does so rarely. */
  boolean isUsed(long nowNanos) {
    return nowNanos - lastUsedNanos < MAX_POLL_INTERVAL_NANOS;
  }

  /**
   * Returns whether each of the peer's shards that a group polls has echoed {@code minNanos}, less
   * its pacing interval and distance.
   */
  boolean hasEchoesSince(long minNanos, long nowNanos) {
    for (PeerShard sender : peerShards.values()) {
      if (nowNanos - sender.lastUsedNanos < MAX_POLL_INTERVAL_NANOS
          && (sender.stamp == null
              || sender.stamp.echoNanos() < minNanos - getPeerPacingNanos() - getDistanceNanos())) {
        return false;
      }
    }
    return true;
  }
}
