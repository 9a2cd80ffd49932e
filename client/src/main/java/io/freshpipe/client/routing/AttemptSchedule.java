package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.PendingRead.BUDGET_NANOS;
import static io.freshpipe.client.routing.PendingRead.OVERDUE_DELAY_NANOS;
import static io.freshpipe.client.routing.Scheduler.MILLISECOND;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.MissedPosition.Fallback;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * When and where a {@link PendingRead} makes its attempts. A round tries each replica once: the
 * next after the hedge delay, or at once after a failure or a stale answer. Rounds repeat with a
 * backoff. The {@link AttemptBudget} limits the attempts that load can cause.
 */
final class AttemptSchedule {
  private static final long MIN_BACKOFF_NANOS = 5 * MILLISECOND;
  private static final long MAX_BACKOFF_NANOS = 50 * MILLISECOND;
  private static final long MAX_SHED_BACKOFF_NANOS = 500 * MILLISECOND;

  /** A read with no pending attempt retries after this long, even if the budget is used up. */
  private static final long MAX_REFUSED_NANOS = 250 * MILLISECOND;

  private final CoreContext context;
  private final ReplicaSelector selector;
  private final PendingRead read;
  private final KeyRead keyRead;
  private final List<ReadAttempt> pendingAttempts = new ArrayList<>(1);
  private final NodeIdSet triedNodes = new NodeIdSet();
  private final NodeIdSet respondedNodes = new NodeIdSet();
  private int attemptCount;
  private int lastNodeId;
  private boolean wasShed;
  private boolean wasFirstAttemptRefused;
  private long firstAttemptAt;
  private long lastAttemptAt;
  private long nextAttemptAt;
  private long backoff;

  AttemptSchedule(
      CoreContext context, ReplicaSelector selector, PendingRead read, KeyRead keyRead) {
    this.context = context;
    this.selector = selector;
    this.read = read;
    this.keyRead = keyRead;
  }

  boolean isSent() {
    return attemptCount > 0;
  }

  long getFirstAttemptAt() {
    return firstAttemptAt;
  }

  long getNextAttemptAt() {
    return nextAttemptAt;
  }

  List<ReadAttempt> getPendingAttempts() {
    return pendingAttempts;
  }

  boolean hasResponded(int nodeId) {
    return respondedNodes.contains(nodeId);
  }

  boolean haveAllResponded() {
    return listReplicas().stream().allMatch(respondedNodes::contains);
  }

  /** Returns why a fallback has no answer. */
  Fallback classifyWait() {
    if (!isSent()) {
      return wasFirstAttemptRefused ? Fallback.NO_BUDGET : Fallback.UNSENT;
    } else if (pendingAttempts.stream().anyMatch(ReadAttempt::hasUnverifiedAnswer)) {
      return Fallback.CLOCKS;
    }
    return pendingAttempts.size() == attemptCount ? Fallback.UNANSWERED : Fallback.FAILED;
  }

  void restartRound(long attemptAt) {
    triedNodes.clear();
    respondedNodes.clear();
    nextAttemptAt = attemptAt;
  }

  void recordAttempt(ReadAttempt attempt, long now) {
    nextAttemptAt = now + selector.getHedgeDelay(read.isLatest());
    if (attemptCount++ > 0) {
      context.counters().hedgedReadCount.increment();
      nextAttemptAt =
          Math.min(nextAttemptAt, Math.max(getOverdueAt(), now + OVERDUE_DELAY_NANOS / 2));
    } else {
      firstAttemptAt = now;
      context.attemptBudget().recordRead(now);
    }
    lastNodeId = attempt.getNodeId();
    lastAttemptAt = now;
    triedNodes.add(lastNodeId);
    pendingAttempts.add(attempt);
  }

  void recordResponse(ReadAttempt attempt, long now) {
    pendingAttempts.remove(attempt);
    respondedNodes.add(attempt.getNodeId());
    if (triedNodes.contains(attempt.getNodeId())) {
      nextAttemptAt = now;
    }
  }

  /** Records whether the last failure was that of an overloaded node. */
  void setShed(boolean isShed) {
    wasShed = isShed;
  }

  /**
   * Returns the best replicas for an attempt now. If there are none, sets the next attempt's time.
   */
  List<Integer> selectCandidates(long now) {
    // A hedge would go to a replica that has not even answered the request for its clock.
    if (isSent() && pendingAttempts.stream().anyMatch(ReadAttempt::isAwaitingReadings)) {
      nextAttemptAt = now + selector.getHedgeDelay(read.isLatest());
      return List.of();
    }
    if (isSent() && isDelayedByClientStall(now)) {
      return List.of();
    }
    int partition = read.getPartition();
    PositionRead position = read.findPendingPosition();
    List<Integer> untriedIds =
        position == null ? listUntriedReplicas() : position.preferOtherNodes(listUntriedReplicas());
    List<Integer> candidates =
        isSent() && (wasShed || expectsResponse(now))
            ? selector.selectHedgeTargets(untriedIds, partition, now - firstAttemptAt, now)
            : selector.selectHealthiest(untriedIds, partition, now);
    candidates = selector.getColdReplicas().preferWarm(candidates, keyRead, partition, now);
    if (untriedIds.isEmpty()) {
      triedNodes.clear();
      backoff = Math.min(MAX_BACKOFF_NANOS, Math.max(MIN_BACKOFF_NANOS, backoff * 2));
      nextAttemptAt = now + backoff;
    } else if (!isSent() && position != null && !tryAcquireAttempt(candidates, now)) {
      wasFirstAttemptRefused = true;
      nextAttemptAt =
          now + Math.max(AttemptBudget.RAMP_NANOS, position.measureOverdueNanos(now)) / 2;
      return List.of();
    } else if (isSent() && !tryAcquireAttempt(candidates, now)) {
      nextAttemptAt = now < getOverdueAt() ? getOverdueAt() : now + recordOverdueAttempts(now);
      if (pendingAttempts.isEmpty()) {
        read.onRepeatRefused(
            selector.areAllSaturated(untriedIds, now)
                && untriedIds.stream().allMatch(nodeId -> isKnownStale(nodeId, now)),
            now);
      }
      return List.of();
    }
    return candidates;
  }

  private boolean isDelayedByClientStall(long now) {
    if (!expectsResponse(now)) {
      return false;
    }
    ClientStalls stalls = context.remoteClocks().getStalls();
    stalls.recordLateness(now - nextAttemptAt, now);
    long hedgeAt = stalls.findHedgeTime(listReplicas(), now);
    nextAttemptAt = Math.max(nextAttemptAt, hedgeAt);
    return hedgeAt > now;
  }

  List<Integer> listUntriedReplicas() {
    return isSent()
        ? listReplicas().stream()
            .filter(nodeId -> !triedNodes.contains(nodeId) && !isPending(nodeId))
            .toList()
        : listReplicas();
  }

  private List<Integer> listReplicas() {
    return context.routing().getReadReplicas(read.getPartition());
  }

  private boolean isPending(int nodeId) {
    return pendingAttempts.stream().anyMatch(attempt -> attempt.getNodeId() == nodeId);
  }

  private boolean tryAcquireAttempt(List<Integer> candidates, long now) {
    if (candidates.isEmpty() || isPrematureColdHedge(candidates, now)) {
      return false;
    }
    boolean isAcquired = context.attemptBudget().tryAcquire(computeShare(candidates, now), now);
    if (!isAcquired) {
      context.counters().refusedHedgeCount.increment();
    }
    return isAcquired;
  }

  /** A cold replica would rarely overtake a warm one, and its disk is busy loading the rows. */
  private boolean isPrematureColdHedge(List<Integer> candidates, long now) {
    ColdReplicas cold = selector.getColdReplicas();
    int partition = read.getPartition();
    return isSent()
        && now < getOverdueAt()
        && cold.areAllCold(candidates, keyRead, partition, now)
        && expectsResponse(now)
        && !cold.areAllCold(
            pendingAttempts.stream().map(ReadAttempt::getNodeId).toList(), keyRead, partition, now);
  }

  /** Returns the share of the budget that an attempt on one of {@code candidates} may use. */
  private double computeShare(List<Integer> candidates, long now) {
    if (!isSent()) {
      return computeFallbackShare(candidates, now);
    }
    boolean isSaturated = selector.areAllSaturated(candidates, now);
    boolean isHedge = expectsResponse(now);
    if (!isHedge
        && !wasShed
        && (!isResponsive(lastNodeId, now) || now - lastAttemptAt >= MAX_REFUSED_NANOS)) {
      return AttemptBudget.UNLIMITED_SHARE;
    } else if (read.hasFreshAnswer(now)) {
      return AttemptBudget.EARLY_SHARE;
    } else if (wasShed || backoff > 0 || (isSaturated && isKnownStale(candidates.get(0), now))) {
      return AttemptBudget.RETRY_SHARE;
    } else if (!isHedge && !isSaturated) {
      // The cause is then not load, and each replica is asked only once.
      return AttemptBudget.UNLIMITED_SHARE;
    } else if (isHedge && now < getOverdueAt()) {
      return isSaturated ? 0 : AttemptBudget.EARLY_SHARE;
    }
    // During an election, the hedges of latest reads cannot win, but those of session reads can.
    return AttemptBudget.computeOverdueShare(read.isLatest() ? 0 : now - getOverdueAt());
  }

  /** In a general overload, fallbacks are late too, and only slow the positions further. */
  private double computeFallbackShare(List<Integer> candidates, long now) {
    if (read.isLatest()) {
      if (candidates.stream().allMatch(nodeId -> context.admission().isLimited(nodeId, now))) {
        return 0;
      } else if (selector.areAllSaturated(candidates, now)) {
        return AttemptBudget.RETRY_SHARE;
      }
    }
    long overdueNanos = Objects.requireNonNull(read.findPendingPosition()).measureOverdueNanos(now);
    // With a long timeout, the other keys' futile fallbacks must not cost this one its answer.
    return overdueNanos > MAX_BACKOFF_NANOS
        ? AttemptBudget.UNLIMITED_SHARE
        : AttemptBudget.computeOverdueShare(overdueNanos);
  }

  /** Returns whether a replica has recently failed, or given a bound that the sum makes stale. */
  private boolean isKnownStale(int nodeId, long now) {
    return selector.getPartitionLagNanos(nodeId, read.getPartition(), now) >= BUDGET_NANOS / 2;
  }

  /**
   * Returns the delay until the next hedge. It grows fast for a read that was shed, since an
   * overload leaves thousands of those waiting.
   */
  private long recordOverdueAttempts(long now) {
    boolean isShed = wasShed;
    for (ReadAttempt attempt : pendingAttempts) {
      isShed |=
          !read.isLatest()
              && !attempt.hasUnverifiedAnswer()
              && selector.tryRecordShedRead(attempt.getNodeId(), attempt.getSentAt(), now);
    }
    long waitedNanos = now - firstAttemptAt;
    if (isShed) {
      return Math.min(MAX_SHED_BACKOFF_NANOS, 8 * waitedNanos + MIN_BACKOFF_NANOS);
    }
    return now - getOverdueAt() < AttemptBudget.RAMP_NANOS
        ? AttemptBudget.RAMP_NANOS / 3
        : Math.min(MAX_BACKOFF_NANOS, waitedNanos / 2);
  }

  /** Returns whether a node that is not known to be silent may still answer the read. */
  private boolean expectsResponse(long now) {
    return pendingAttempts.stream().anyMatch(attempt -> isResponsive(attempt.getNodeId(), now));
  }

  private boolean isResponsive(int nodeId, long now) {
    return context.pool().getEndpoint(nodeId).isResponsive(now);
  }

  private long getOverdueAt() {
    return firstAttemptAt + selector.getOverdueDelay(read.isLatest());
  }
}
