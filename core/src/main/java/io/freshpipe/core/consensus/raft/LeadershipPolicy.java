package io.freshpipe.core.consensus.raft;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Chooses when a leader transfers its leadership, and to whom. No safety rule depends on it. */
final class LeadershipPolicy {
  private static final long PREFERRED_LEADER_STABLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  record Transfer(FollowerProgress successor, TransferReason reason) {}

  private LeadershipPolicy() {}

  /**
   * Returns the transfer to the most preferred voter that would lead better, or null. An impaired
   * leader first prefers a voter that has spare capacity.
   *
   * @param impairment the leader's {@link RaftListener#findTransferReason}
   */
  static @Nullable Transfer selectTransfer(
      RaftHost host,
      @Nullable TransferReason impairment,
      Leadership leadership,
      Reconfiguration target,
      RaftLog log,
      long nowNanos) {
    int leaderId = host.getNodeId();
    ZoneLayout zones = host.getHeartbeats().getZones();
    Transfer best = null;
    int bestRank = Integer.MAX_VALUE;
    for (FollowerProgress follower : leadership.getFollowers()) {
      int rank = target.getRank(follower.nodeId);
      // A move cannot end while the leaving voter leads.
      boolean isLeaving = !target.voters().contains(leaderId);
      // The second choice would lead no better, and soon pass the leadership on.
      boolean isPreferred =
          rank < target.getRank(leaderId)
              && (rank == 0
                  || isLeaving
                  || zones.getRank(follower.nodeId) < zones.getRank(leaderId))
              && leadership.allowsPreferredTransfer(nowNanos)
              && (isLeaving
                  || (!isTooBusy(follower, host)
                      && host.getHeartbeats().allowsReturn(follower.nodeId, nowNanos)));
      TransferReason reason =
          findReason(host.getHeartbeats(), impairment, follower, isPreferred, nowNanos);
      if (reason == null) {
        continue;
      }
      // A node's own partitions need no spare capacity, and nor do those of its zone.
      if (reason != TransferReason.PREFERRED_LEADER && !follower.hasSpareCapacity(nowNanos)) {
        if (reason.needsSpareCapacity()) {
          continue;
        }
        rank += target.voters().size() + 1;
      }
      // A pair commits over its one link, whichever end leads.
      if (!(reason == TransferReason.FASTER_LINK && log.getMembership().isPair())
          && log.getMembership().isVoter(follower.nodeId)
          && isWalFastEnough(follower, reason, host, target)
          && Reconfiguration.isCaughtUp(follower, leadership, log)
          && rank < bestRank) {
        bestRank = rank;
        best = new Transfer(follower, reason);
      }
    }
    return best;
  }

  /**
   * A leader zone is busier than the others by design, so only saturation keeps a leadership from
   * it. Even that costs less than a leader outside the leader zones.
   */
  private static boolean isTooBusy(FollowerProgress follower, RaftHost host) {
    ZoneLayout zones = host.getHeartbeats().getZones();
    int loadPercent = follower.getLoadPercent();
    return host.getHeartbeats().getCapacity().isLessBusyThan(loadPercent)
        && (zones.getRank(follower.nodeId) == zones.getRank(host.getNodeId())
            || (zones.isListed(host.getNodeId()) && LeadershipCapacity.isSaturated(loadPercent)));
  }

  /** A transfer stops writes for up to three of the successor's syncs, so it must gain more. */
  private static boolean isWalFastEnough(
      FollowerProgress successor, TransferReason reason, RaftHost host, Reconfiguration target) {
    long peakNanos = successor.getWalPeakNanos();
    return switch (reason) {
      case SLOW_WAL ->
          host.getWal().isLowOnSpace()
              || host.getWal().getLatency().isSlowerThan(peakNanos, host.getNowNanos());
      // A move cannot end while the leaving voter leads.
      case PREFERRED_LEADER ->
          !WalLatency.isNearStall(peakNanos) || !target.voters().contains(host.getNodeId());
      default -> true;
    };
  }

  private static @Nullable TransferReason findReason(
      Heartbeats heartbeats,
      @Nullable TransferReason impairment,
      FollowerProgress follower,
      boolean isPreferred,
      long nowNanos) {
    LeaderEligibility ownEligibility =
        impairment == null ? LeaderEligibility.SERVING : impairment.getEligibility();
    LeaderEligibility eligibility = follower.getEligibility(nowNanos);
    if (ownEligibility.isBelow(eligibility)) {
      return impairment;
    }
    if (eligibility != ownEligibility || eligibility == LeaderEligibility.STALLED) {
      return null;
    }
    if (isPreferred && nowNanos - follower.getStableSinceNanos() > PREFERRED_LEADER_STABLE_NANOS) {
      return TransferReason.PREFERRED_LEADER;
    }
    if (heartbeats.getStalls().stallsMoreThan(follower.getStallMillis())) {
      return TransferReason.CPU_STALLS;
    }
    if (follower.hasFasterLink() && !heartbeats.isOverloaded()) {
      return TransferReason.FASTER_LINK;
    }
    LeadershipCapacity capacity = heartbeats.getCapacity();
    boolean isOverloaded =
        follower.hasFasterLink() || capacity.isBusierThan(follower.getLoadPercent(), nowNanos);
    return isOverloaded && capacity.allowsShedding(nowNanos) ? TransferReason.OVERLOAD : null;
  }
}
