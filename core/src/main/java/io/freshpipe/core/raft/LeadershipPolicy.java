package io.freshpipe.core.raft;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Chooses when a leader transfers its leadership, and to whom. No safety rule depends on it. */
final class LeadershipPolicy {
  private static final long PREFERRED_LEADER_STABLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  record Transfer(FollowerProgress successor, TransferReason reason) {}

  private LeadershipPolicy() {}

  /**
   * Returns the transfer to the most preferred voter that would lead better, or null.
   *
   * @param impairment the leader's {@link RaftListener#findImpairment}
   */
  static @Nullable Transfer selectTransfer(
      int leaderId,
      @Nullable TransferReason impairment,
      Leadership leadership,
      Reconfiguration target,
      RaftLog log,
      long nowNanos) {
    Transfer best = null;
    for (FollowerProgress follower : leadership.getFollowers()) {
      int rank = target.getRank(follower.nodeId);
      TransferReason reason =
          findReason(
              impairment,
              follower,
              rank < target.getRank(leaderId) && leadership.allowsPreferredTransfer(nowNanos),
              nowNanos);
      // A pair commits over its one link, whichever end leads.
      if (reason != null
          && !(reason == TransferReason.FASTER_LINK && log.getMembership().isPair())
          && log.getMembership().isVoter(follower.nodeId)
          && Reconfiguration.isCaughtUp(follower, leadership, log)
          && (best == null || rank < target.getRank(best.successor().nodeId))) {
        best = new Transfer(follower, reason);
      }
    }
    return best;
  }

  private static @Nullable TransferReason findReason(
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
    return follower.hasFasterLink() ? TransferReason.FASTER_LINK : null;
  }
}
