package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.AttemptBudget.EARLY_SHARE;
import static io.freshpipe.client.routing.AttemptBudget.OPTIONAL_SHARE;
import static io.freshpipe.client.routing.AttemptBudget.UNLIMITED_SHARE;
import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static io.freshpipe.protocol.message.ClockReading.UNKNOWN_MACHINE;

import io.freshpipe.protocol.ClockHistory;
import io.freshpipe.protocol.message.ClockBaselines;
import java.util.ArrayList;
import java.util.List;

/**
 * Selects the clocks for a decision's attempts. Their answers are readings for each other, also for
 * later hedges, and so are the {@link RecentClocks}. Another node is asked only if those would add
 * an eighth of the read's maximum to a bound. The selection affects only the size of a bound, and
 * never its truth.
 */
final class ClockReadings {
  /**
   * A reading that is this much later than its answer is also requested from the other replicas.
   */
  static final long HEDGE_DELAY_NANOS = 3 * MILLISECOND;

  /** A client with less frequent reads may ask all replicas, since its frames cost little. */
  private static final long MAX_BUSY_INTERVAL_NANOS = 10 * MILLISECOND;

  /** An attempt that follows the first by more starts over, since the delay adds to its bound. */
  private static final long MAX_REUSE_NANOS = 60 * MILLISECOND;

  /** Limits the work for each answer of a decision with many keys. */
  private static final int MAX_SHARED_CLOCKS = 5;

  private final CoreContext context;
  private final RemoteClocks clocks;
  private final long startedAt;
  private final long hedgeDelayNanos;
  private final long maxGapNanos;
  private final List<RemoteClock> sharedClocks = new ArrayList<>(MAX_SHARED_CLOCKS);
  private final List<ReadAttempt> deferredAttempts = new ArrayList<>(0);
  // The instant of the newest attempts, and the index of their first clock in sharedClocks.
  private long sentAt;
  private int firstNewIndex;
  private int unansweredReadCount;
  private int requestCount;
  private long maxReuseNanos;

  ClockReadings(CoreContext context, long now, long hedgeDelayNanos, long maxBoundNanos) {
    this.hedgeDelayNanos = hedgeDelayNanos;
    this.context = context;
    maxGapNanos = maxBoundNanos / 8;
    maxReuseNanos = Math.min(MAX_REUSE_NANOS, maxGapNanos);
    clocks = context.remoteClocks();
    startedAt = clocks.createInstant(now);
    sentAt = startedAt;
  }

  /** Returns the instant that a reading must follow. It precedes every attempt. */
  long getStartedAt() {
    return startedAt;
  }

  /** Returns the instant that precedes the newest attempts. */
  long getSentAt() {
    return sentAt;
  }

  /** Returns the time after which a response is later than almost all others. */
  long getHedgeDelayNanos() {
    return hedgeDelayNanos;
  }

  /** Returns the most that old readings may add to a bound, before a frame is worth its cost. */
  long getMaxGapNanos() {
    return maxGapNanos;
  }

  /** Returns how many readings the budget has let this decision request. */
  int getRequestCount() {
    return requestCount;
  }

  /** For attempts that have no time to wait for new readings. */
  void extendReuse() {
    maxReuseNanos = maxGapNanos;
  }

  /** Prepares for further attempts at {@code now}, and returns false if they need new readings. */
  boolean tryReuse(long now) {
    if (now - startedAt > maxReuseNanos) {
      return false;
    }
    sentAt = clocks.createInstant(now);
    firstNewIndex = sharedClocks.size();
    return true;
  }

  /** Records a request whose response has a reading of {@code clock}. */
  void addClock(RemoteClock clock) {
    clock.recordRequest(sentAt);
    clocks.getStalls().recordRequest(clock.nodeId, sentAt);
    shareClock(clock);
  }

  private void shareClock(RemoteClock clock) {

    if (sharedClocks.size() < MAX_SHARED_CLOCKS && !sharedClocks.contains(clock)) {
      sharedClocks.add(clock);
    }
  }

  /** Records a read whose first response the decision needs in any case. */
  void addUnansweredRead() {
    unansweredReadCount++;
  }

  /** Checks the deferred answers once every read has a response, and thus a reading. */
  void removeUnansweredRead() {
    if (--unansweredReadCount == 0) {
      deferredAttempts.forEach(ReadAttempt::beginCheck);
      deferredAttempts.clear();
    }
  }

  /**
   * Defers the check of an answer while the decision waits for another key, whose answer will be a
   * reading. A decision of many keys has enough readings without that.
   */
  boolean tryDeferCheck(ReadAttempt attempt) {
    return unansweredReadCount > 0
        && unansweredReadCount + deferredAttempts.size() <= MAX_SHARED_CLOCKS
        && deferredAttempts.add(attempt);
  }

  boolean hasResponsivePeer(int partition, int nodeId) {
    for (int peerId : context.routing().getReplicas(partition)) {
      if (peerId != nodeId && isResponsive(peerId)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the time from the client's last contact with a node to its expected proof. */
  long estimateGapNanos(int nodeId) {
    RemoteClock node = clocks.getClock(nodeId);
    return measureGapNanos(node, estimateProofAt(node));
  }

  /** Requests the readings that an answer of {@code node} is expected to need. */
  void requestExpectedReadings(int partition, RemoteClock node) {
    long proofAt = estimateProofAt(node);
    long nodeGapNanos = measureGapNanos(node, proofAt);
    if (nodeGapNanos < maxGapNanos && expectsOtherReadings(node.estimateRoundTripNanos(sentAt))) {
      return;
    }
    List<Integer> replicaIds = context.routing().getReplicas(partition);
    long gapNanos = estimateSharedGapNanos(node, replicaIds, proofAt, nodeGapNanos);
    boolean needsThirdClock = node.hasOldProofSince(sentAt - RemoteClocks.OLD_PROOF_NANOS);
    if (gapNanos < maxGapNanos && !needsThirdClock) {
      return;
    }
    boolean isMachineKnown = node.getMachineId() != UNKNOWN_MACHINE;
    boolean isBusy = sentAt - clocks.getLastAttemptAt() < MAX_BUSY_INTERVAL_NANOS;
    boolean hasSecondClock = gapNanos < maxGapNanos;
    List<Integer> nearIds = NearClocks.selectNodes(context, node, replicaIds, sentAt);
    for (RemoteClock peer : listPeers(nearIds, node, nodeGapNanos < maxGapNanos)) {
      double share;
      if (hasSecondClock) {
        boolean isStalled = node.hasStalledProofSince(sentAt - RemoteClocks.OLD_PROOF_NANOS);
        share = isStalled && getEndpoint(peer).isIdle(sentAt) ? UNLIMITED_SHARE : OPTIONAL_SHARE;
      } else {
        share = gapNanos < 4 * maxGapNanos ? computeTighteningShare(peer) : UNLIMITED_SHARE;
      }
      if (tryRequestReading(peer, share)) {
        hasSecondClock |= isMachineKnown && peer.isOnOtherMachineThan(node.getMachineId());
        if (hasSecondClock && !needsThirdClock && isBusy && isFast(peer)) {
          return;
        }
      }
    }
  }

  /** Returns what the best of the decision's other clocks is expected to add to the bound. */
  private long estimateSharedGapNanos(
      RemoteClock node, List<Integer> replicaIds, long proofAt, long nodeGapNanos) {
    long gapNanos = Long.MAX_VALUE;
    for (int index = 0; index < sharedClocks.size(); index++) {
      RemoteClock other = sharedClocks.get(index);
      // A hedge does not rely on the nodes that made it necessary.
      if (node.getMachineId() != UNKNOWN_MACHINE
          && other.isOnOtherMachineThan(node.getMachineId())
          && (index >= firstNewIndex || other.hasReadingSince(startedAt))) {
        // An answer has a reading of each other replica from just before its proof.
        gapNanos =
            replicaIds.contains(other.nodeId)
                ? 0
                : Math.min(gapNanos, Math.max(nodeGapNanos, measureGapNanos(other, proofAt)));
      }
    }
    return gapNanos;
  }

  /** Lists the other machines' replicas that may answer, the fast ones first. */
  private List<RemoteClock> listPeers(
      List<Integer> replicaIds, RemoteClock node, boolean hasContact) {
    List<RemoteClock> peers = new ArrayList<>(replicaIds.size());
    for (int peerId : replicaIds) {
      RemoteClock peer = clocks.getClock(peerId);
      boolean isColocated =
          node.getMachineId() != UNKNOWN_MACHINE && peer.getMachineId() == node.getMachineId();
      boolean isLate = sentAt > startedAt && isPending(peer) && sharedClocks.contains(peer);
      if (peerId != node.nodeId && !isColocated && !isLate && isResponsive(peerId)) {
        // The preferred leader has the most recent baseline. A busy client needs none and
        // alternates, so that a slow read also gets the reading of the next decision.
        boolean isFirst =
            !peers.isEmpty()
                && (isFast(peer) == isFast(peers.get(0))
                    ? hasContact && peer.getRequestedAt() < peers.get(0).getRequestedAt()
                    : isFast(peer));
        peers.add(isFirst ? 0 : peers.size(), peer);
      }
    }
    return peers;
  }

  /**
   * Requests a reading from the first, or all, of the peers that have given none. Returns false if
   * the budget has refused one, or if farther peers remain.
   *
   * @param share the request's share of the budget, or 0 if it only lowers a bound by much
   */
  boolean requestMissingReadings(ProofAge age, boolean needsAll, double share) {
    // The node may know a new replica before the client does.
    List<Integer> peerIds =
        age.baselines().peers().stream()
            .map(ClockBaselines.Peer::nodeId)
            .filter(context.pool()::hasNode)
            .toList();
    List<Integer> nearIds = NearClocks.selectNodes(context, age.node(), peerIds, sentAt);
    if (share == 0
        || nearIds.stream().anyMatch(id -> clocks.getClock(id).getRequestedAt() < startedAt)) {
      return requestReadings(nearIds, needsAll, share) && nearIds.equals(peerIds);
    }
    return requestReadings(peerIds, needsAll, share);
  }

  /** Asks a node that has recently answered, since all of an answer's peers may be stalled. */
  void requestOutsideReading(RemoteClock node, ClockBaselines baselines) {
    RemoteClock outside =
        clocks
            .getRecentClocks()
            .findClock(
                clock ->
                    clock.isOnOtherMachineThan(node.getMachineId())
                        && isResponsive(clock.nodeId)
                        && baselines.peers().stream()
                            .noneMatch(peer -> peer.nodeId() == clock.nodeId));
    if (outside != null && !outside.hasReadingSince(startedAt)) {
      tryRequestReading(outside, UNLIMITED_SHARE);
    }
  }

  private boolean requestReadings(List<Integer> nodeIds, boolean needsAll, double share) {
    for (int nodeId : nodeIds) {
      RemoteClock clock = clocks.getClock(nodeId);
      if (!clock.hasReadingSince(startedAt) && isResponsive(clock.nodeId)) {
        if (!tryRequestReading(clock, share == 0 ? computeTighteningShare(clock) : share)) {
          return false;
        } else if (!needsAll) {
          break;
        }
      }
    }
    return true;
  }

  /** A much lower bound is worth a frame, unless the peer has no time for it. */
  private double computeTighteningShare(RemoteClock peer) {
    return getEndpoint(peer).isSaturated(sentAt) ? EARLY_SHARE : UNLIMITED_SHARE;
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
    clocks.getRecentClocks().collectClocks(startedAt, candidates);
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
  private boolean tryRequestReading(RemoteClock clock, double share) {
    if (clock.getRequestedAt() < startedAt) {
      if (!context.attemptBudget().tryAcquire(share, sentAt)) {
        return false;
      }
      requestCount++;
      clocks.requestReading(clock, sentAt);
    }
    shareClock(clock);
    return true;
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
    return clock.getRequestedAt() >= startedAt
        && !clock.hasReadingSince(startedAt)
        && isResponsive(clock.nodeId);
  }

  private long estimateProofAt(RemoteClock node) {
    return sentAt - clocks.estimateProofAgeNanos(node);
  }

  private boolean isResponsive(int nodeId) {
    return context.pool().getEndpoint(nodeId).isResponsive(sentAt);
  }

  private Endpoint getEndpoint(RemoteClock clock) {
    return context.pool().getEndpoint(clock.nodeId);
  }

  private static long measureGapNanos(RemoteClock clock, long instant) {
    ClockHistory.Reading reading = clock.history.findReadingBefore(instant);
    return reading == null ? Long.MAX_VALUE : instant - reading.receivedNanos();
  }
}
