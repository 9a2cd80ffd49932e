package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static io.freshpipe.protocol.message.ClockReading.UNKNOWN_MACHINE;

import io.freshpipe.protocol.ClockHistory;
import io.freshpipe.protocol.message.ClockBaselines;
import java.util.ArrayList;
import java.util.List;

/**
 * Selects the clocks for the attempts that a decision sends at one instant. Their answers are
 * readings for each other, and so are the {@link RecentClocks}. Another node is asked only if those
 * would give a loose bound. The selection affects only the size of a bound, and never its truth.
 */
final class ClockReadings {
  /** The most that old readings may add to a bound, before another frame is worth its cost. */
  static final long MAX_GAP_NANOS = 60 * MILLISECOND;

  /** Leaves a margin for the error in the expected age of a proof. */
  private static final long MAX_EXPECTED_GAP_NANOS = 45 * MILLISECOND;

  /**
   * A reading that is this much later than its answer is also requested from the other replicas.
   */
  static final long HEDGE_DELAY_NANOS = 3 * MILLISECOND;

  /** A client with less frequent reads asks all replicas, since its frames cost little. */
  private static final long MAX_BUSY_INTERVAL_NANOS = 10 * MILLISECOND;

  /** From this age, a third clock keeps a bound under 100 ms for a third longer. */
  static final long OLD_PROOF_NANOS = 35 * MILLISECOND;

  /** Limits the work for each answer of a decision with many keys. */
  private static final int MAX_SHARED_CLOCKS = 4;

  private final CoreContext context;
  private final RemoteClocks clocks;
  private final long sentAt;
  private final long hedgeDelayNanos;
  private final List<RemoteClock> sharedClocks = new ArrayList<>(MAX_SHARED_CLOCKS);

  ClockReadings(CoreContext context, long now, long hedgeDelayNanos) {
    this.hedgeDelayNanos = hedgeDelayNanos;
    this.context = context;
    clocks = context.remoteClocks();
    sentAt = clocks.createInstant(now);
  }

  long getSentAt() {
    return sentAt;
  }

  /** Records a request whose response has a reading of {@code clock}. */
  void addClock(RemoteClock clock) {
    clock.recordRequest(sentAt);
    if (sharedClocks.size() < MAX_SHARED_CLOCKS && !sharedClocks.contains(clock)) {
      sharedClocks.add(clock);
    }
  }

  boolean hasResponsivePeer(int partition, int nodeId) {
    for (int peerId : context.routing().getReplicas(partition)) {
      if (peerId != nodeId && isResponsive(peerId)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the client has had contact with a node just before its expected proof. */
  boolean hasRecentContact(int nodeId) {
    RemoteClock node = clocks.getClock(nodeId);
    return hasReadingJustBefore(node, estimateProofAt(node));
  }

  /** Requests the readings that an answer of {@code node} is expected to need. */
  void requestExpectedReadings(int partition, RemoteClock node) {
    long proofAt = estimateProofAt(node);
    boolean hasContact = hasReadingJustBefore(node, proofAt);
    if (hasContact && expectsOtherReadings(node.estimateRoundTripNanos(sentAt))) {
      return;
    }
    boolean needsThirdClock = hasContact && sentAt - clocks.getLastOldProofAt() < OLD_PROOF_NANOS;
    boolean isMachineKnown = node.getMachineId() != UNKNOWN_MACHINE;
    List<Integer> replicaIds = context.routing().getReplicas(partition);
    for (RemoteClock other : sharedClocks) {
      if (isMachineKnown
          && other.isOnOtherMachineThan(node.getMachineId())
          && (replicaIds.contains(other.nodeId)
              ? !needsThirdClock
              : hasContact && hasReadingJustBefore(other, proofAt))) {
        return;
      }
    }

    List<RemoteClock> peers = new ArrayList<>(replicaIds.size());
    for (int peerId : replicaIds) {
      RemoteClock peer = clocks.getClock(peerId);
      boolean isColocated = isMachineKnown && peer.getMachineId() == node.getMachineId();
      if (peerId != node.nodeId && !isColocated && isResponsive(peerId)) {
        // The preferred leader has the most recent baseline. A busy client needs none and
        // alternates,
        // so that a slow read also gets the reading of the next decision.
        boolean isFirst =
            hasContact && !peers.isEmpty() && peer.getRequestedAt() < peers.get(0).getRequestedAt();
        peers.add(isFirst ? 0 : peers.size(), peer);
      }
    }
    if (isMachineKnown && !peers.isEmpty() && expectsOtherReadings(MAX_BUSY_INTERVAL_NANOS)) {
      // Other answers still give a looser bound if this peer is late.
      RemoteClock peer = peers.stream().filter(this::isFast).findFirst().orElse(peers.get(0));
      requestReading(peer);
      addClock(peer);
      return;
    }
    boolean isBusy = sentAt - clocks.getLastAttemptAt() < MAX_BUSY_INTERVAL_NANOS;
    for (RemoteClock peer : peers) {
      requestReading(peer);
      addClock(peer);
      if (isMachineKnown
          && !needsThirdClock
          && isBusy
          && isFast(peer)
          && peer.isOnOtherMachineThan(node.getMachineId())) {
        return;
      }
    }
  }

  /** Requests a reading from the first, or all, of the peers that have given none. */
  void requestMissingReadings(ClockBaselines baselines, boolean needsAll) {
    for (ClockBaselines.Peer peer : baselines.peers()) {
      RemoteClock clock = clocks.getClock(peer.nodeId());
      if (!clock.hasReadingSince(sentAt) && isResponsive(clock.nodeId)) {
        requestReading(clock);
        if (!needsAll) {
          return;
        }
      }
    }
  }

  /** Returns the clocks that may limit the age of an answer with {@code baselines}. */
  List<RemoteClock> listClocks(ClockBaselines baselines) {
    List<RemoteClock> candidates = new ArrayList<>(sharedClocks.size() + baselines.peers().size());
    candidates.addAll(sharedClocks);
    for (ClockBaselines.Peer peer : baselines.peers()) {
      RemoteClock clock = clocks.getClock(peer.nodeId());
      if (!candidates.contains(clock)) {
        candidates.add(clock);
      }
    }
    clocks.getRecentClocks().collectClocks(sentAt, candidates);
    return candidates;
  }

  /** Returns whether other decisions' answers bring several readings in {@code waitNanos}. */
  private boolean expectsOtherReadings(long waitNanos) {
    return clocks
        .getRecentClocks()
        .isRenewedSince(sentAt - Math.min(waitNanos, MAX_BUSY_INTERVAL_NANOS));
  }

  private boolean isFast(RemoteClock clock) {
    return clock.estimateRoundTripNanos(sentAt) < hedgeDelayNanos;
  }

  /** A repeated request would only add to the load of a node that is slow to answer. */
  private void requestReading(RemoteClock clock) {
    if (clock.getRequestedAt() < sentAt) {
      clocks.requestReading(clock, sentAt);
    }
  }

  boolean hasPendingReading(List<RemoteClock> candidates) {
    for (RemoteClock clock : candidates) {
      if (isPending(clock)) {
        return true;
      }
    }
    return false;
  }

  boolean areAllPending(List<RemoteClock> candidates) {
    for (RemoteClock clock : candidates) {
      if (!isPending(clock)) {
        return false;
      }
    }
    return true;
  }

  private boolean isPending(RemoteClock clock) {
    return clock.getRequestedAt() >= sentAt
        && !clock.hasReadingSince(sentAt)
        && isResponsive(clock.nodeId);
  }

  private long estimateProofAt(RemoteClock node) {
    return sentAt - Math.min(node.getProofAgeNanos(), ReplicaSelector.LAG_THRESHOLD_NANOS);
  }

  private boolean isResponsive(int nodeId) {
    return context.pool().getEndpoint(nodeId).assessPenalty(sentAt) == 0;
  }

  private static boolean hasReadingJustBefore(RemoteClock clock, long instant) {
    ClockHistory.Reading reading = clock.history.findReadingBefore(instant);
    return reading != null && instant - reading.receivedNanos() < MAX_EXPECTED_GAP_NANOS;
  }
}
