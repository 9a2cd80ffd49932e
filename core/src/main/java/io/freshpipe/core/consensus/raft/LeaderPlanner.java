package io.freshpipe.core.consensus.raft;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Schedules a leader's membership changes and transfers toward the group's target placement. */
final class LeaderPlanner {

  private static final long STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final RaftHost host;
  private final RaftLog log;
  private final RaftListener listener;
  private final LeadershipTransfer transfer;
  private final IncarnationCheck incarnationCheck;
  private final Consumer<Membership> membershipAppender;
  private final LongSupplier emptyEntryAppender;
  private Reconfiguration target = Reconfiguration.NONE;
  private long stepDeadlineNanos;

  // The entry that was appended when the pending change to a pair became due, or 0.
  private long probeIndex;

  // The voters that fail the incarnation check of the pending change, and the last step with none.
  private List<Integer> unverifiedIds = List.of();
  private long verifiedNanos;

  LeaderPlanner(
      RaftHost host,
      RaftLog log,
      RaftListener listener,
      LeadershipTransfer transfer,
      IncarnationCheck incarnationCheck,
      Consumer<Membership> membershipAppender,
      LongSupplier emptyEntryAppender) {
    this.host = host;
    this.log = log;
    this.listener = listener;
    this.transfer = transfer;
    this.incarnationCheck = incarnationCheck;
    this.membershipAppender = membershipAppender;
    this.emptyEntryAppender = emptyEntryAppender;
  }

  Reconfiguration getTarget() {
    return target;
  }

  /** Returns whether the target has changed. */
  boolean updateTarget(List<Integer> voters, long epoch) {
    Reconfiguration previousTarget = target;
    target = new Reconfiguration(voters, epoch);
    return !target.equals(previousTarget);
  }

  /** Returns the target's epoch while its voters are committed and hold all data, or else 0. */
  long computeSettledEpoch(Leadership leader, long commitIndex) {
    return isMembershipCommitted(leader, commitIndex)
            && target.isReachedBy(log.getMembership())
            && !listener.getEligibility().isBelow(LeaderEligibility.COMPLETE)
            && Reconfiguration.areFollowersComplete(leader, log, host.getNowNanos())
        ? target.epoch()
        : 0;
  }

  void onTick(Leadership leader, long commitIndex, long nowNanos) {
    transfer.cancelIfExpired(nowNanos);
    if (transfer.isActive()
        || nowNanos < stepDeadlineNanos
        || !isMembershipCommitted(leader, commitIndex)) {
      return;
    }
    stepDeadlineNanos = nowNanos + STEP_INTERVAL_NANOS;
    for (FollowerProgress follower : leader.getFollowers()) {
      if (follower.matchIndex >= log.getMembershipIndex()) {
        follower.membershipStoredNanos = nowNanos;
      }
    }
    Membership next = planVerifiedMembership(leader, nowNanos);
    boolean formsPair = next != null && next.isPair() && !log.getMembership().isPair();
    if (!formsPair) {
      probeIndex = 0;
    } else if (probeIndex < leader.getFirstIndex()) {
      probeIndex = emptyEntryAppender.getAsLong();
    }
    if (next != null && (!formsPair || isProbeStoredBy(next, leader))) {
      membershipAppender.accept(next);
    } else if (transfer.canStart(leader, nowNanos)) {
      TransferReason impairment = listener.findTransferReason();
      if (impairment == TransferReason.SLOW_LOOKUP) {
        host.getHeartbeats().getCapacity().recordSlowLookup(nowNanos);
      }
      LeadershipPolicy.Transfer selected =
          LeadershipPolicy.selectTransfer(host, impairment, leader, target, log, nowNanos);
      if (selected != null) {
        transfer.start(selected.successor(), selected.reason(), nowNanos);
      }
    }
  }

  @Nullable String findMoveBlockedReason(Leadership leader) {
    long nowNanos = host.getNowNanos();
    for (FollowerProgress follower : leader.getFollowers()) {
      if (follower.getUnresponsiveNanos(nowNanos) > Reconfiguration.UNRESPONSIVE_TIMEOUT_NANOS) {
        return "a move waits for node " + follower.nodeId + ", which does not answer this leader";
      }
    }
    return isCheckOverdue(leader, nowNanos)
        ? "a move waits until nodes " + unverifiedIds + " have reached all other replicas"
        : null;
  }

  /** Returns the next membership that the {@link IncarnationCheck} allows, or null. */
  private @Nullable Membership planVerifiedMembership(Leadership leader, long nowNanos) {
    Membership next = target.planMembership(leader, log, host);
    if (next == null || incarnationCheck.verifyChange(log, next)) {
      unverifiedIds = List.of();
      verifiedNanos = nowNanos;
      return next;
    }
    unverifiedIds = incarnationCheck.findUnverifiedVoters(next.voters());
    return isCheckOverdue(leader, nowNanos) ? planRemovalBefore(next) : null;
  }

  private boolean isCheckOverdue(Leadership leader, long nowNanos) {
    return !unverifiedIds.isEmpty()
        && nowNanos - Math.max(verifiedNanos, leader.getElectedNanos())
            > Reconfiguration.UNRESPONSIVE_TIMEOUT_NANOS;
  }

  /** Returns the pair without a leaving voter that alone blocks {@code promotion}, or null. */
  private @Nullable Membership planRemovalBefore(Membership promotion) {
    Membership current = log.getMembership();
    List<Integer> promotedIds =
        promotion.voters().stream().filter(id -> !current.isVoter(id)).toList();
    if (current.isPair() || promotedIds.isEmpty()) {
      return null;
    }
    return current.voters().stream()
        .filter(id -> id != host.getNodeId() && !target.voters().contains(id))
        .filter(
            id -> incarnationCheck.findUnverifiedVoters(promotion.listVotersExcept(id)).isEmpty())
        .findFirst()
        .map(id -> new Membership(current.listVotersExcept(id), promotedIds, promotion.epoch()))
        .orElse(null);
  }

  private boolean isMembershipCommitted(Leadership leader, long commitIndex) {
    return commitIndex >= Math.max(leader.getFirstIndex(), log.getMembershipIndex());
  }

  /**
   * A pair with a stalled or full disk could commit nothing, not even the return of its third
   * voter. A replica at a memory limit still stores the entries that a quorum needs.
   */
  private boolean isProbeStoredBy(Membership pair, Leadership leader) {
    return leader.getDurableIndex() >= probeIndex
        && !host.getWal().isLowOnSpace()
        && leader.getFollowers().stream()
            .filter(follower -> pair.isVoter(follower.nodeId))
            .allMatch(follower -> follower.matchIndex >= probeIndex && follower.hasWalSpace());
  }
}
