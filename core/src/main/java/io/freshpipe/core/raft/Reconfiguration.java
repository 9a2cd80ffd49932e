package io.freshpipe.core.raft;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a leader's next step toward the placement that the control plane has set.
 *
 * <p>A replica is replaced in three steps: add a learner, promote it once it holds all data, and
 * remove the old voter. The group has four voters between the last two, and never fewer than three.
 *
 * @param voters the target voters, with the preferred leader first
 */
record Reconfiguration(List<Integer> voters, long epoch) {
  static final Reconfiguration NONE = new Reconfiguration(List.of(), -1);

  private static final long PREFERRED_LEADER_STABLE_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long CAUGHT_UP_BYTES = 1 << 20;

  boolean isReachedBy(Membership membership) {
    return membership.learners().isEmpty()
        && membership.epoch() == epoch
        && membership.voters().size() == voters.size()
        && membership.voters().containsAll(voters);
  }

  /** Returns the next membership, or null. The current one must be committed in this term. */
  @Nullable Membership planMembership(Leadership leadership, RaftLog log, long nowNanos) {
    Membership current = log.getMembership();
    if (epoch < current.epoch()) {
      return null;
    }
    for (FollowerProgress follower : leadership.getFollowers()) {
      boolean isKeptVoter = current.isVoter(follower.nodeId) && voters.contains(follower.nodeId);
      if (isKeptVoter && follower.matchIndex < log.getMembershipIndex()) {
        return null;
      }
    }
    List<Integer> nextVoters = new ArrayList<>(current.voters());
    if (nextVoters.size() > voters.size()) {
      leadership.getFollowers().stream()
          .filter(follower -> current.isVoter(follower.nodeId) && !voters.contains(follower.nodeId))
          .min(Comparator.comparing(follower -> follower.getEligibility(nowNanos)))
          .ifPresent(follower -> nextVoters.remove(Integer.valueOf(follower.nodeId)));
    } else {
      leadership.getFollowers().stream()
          .filter(follower -> !current.isVoter(follower.nodeId) && voters.contains(follower.nodeId))
          .filter(
              follower ->
                  follower.getEligibility(nowNanos) == LeaderEligibility.SERVING
                      && isCaughtUp(follower, leadership, log))
          .findFirst()
          .ifPresent(follower -> nextVoters.add(follower.nodeId));
    }
    List<Integer> nextLearners =
        voters.stream().filter(voter -> !nextVoters.contains(voter)).toList();
    Membership next = new Membership(List.copyOf(nextVoters), nextLearners, epoch);
    return next.equals(current) ? null : next;
  }

  /** Returns the follower that should take over from the leader, or null. */
  @Nullable FollowerProgress selectSuccessor(
      int leaderId,
      LeaderEligibility leaderEligibility,
      Leadership leadership,
      RaftLog log,
      long nowNanos) {
    FollowerProgress successor = null;
    for (FollowerProgress follower : leadership.getFollowers()) {
      LeaderEligibility eligibility = follower.getEligibility(nowNanos);
      boolean isPreferred =
          getRank(follower.nodeId) < getRank(leaderId)
              && nowNanos - follower.stableSinceNanos > PREFERRED_LEADER_STABLE_NANOS;
      boolean winsTie =
          eligibility == leaderEligibility
              && eligibility != LeaderEligibility.STALLED
              && (isPreferred || follower.hasFasterLink());
      if ((leaderEligibility.isBelow(eligibility) || winsTie)
          && log.getMembership().isVoter(follower.nodeId)
          && isCaughtUp(follower, leadership, log)
          && (successor == null || getRank(follower.nodeId) < getRank(successor.nodeId))) {
        successor = follower;
      }
    }
    return successor;
  }

  /** Returns a node's index in the order of preference for leading. */
  int getRank(int nodeId) {
    int index = voters.indexOf(nodeId);
    return index < 0 ? voters.size() : index;
  }

  private static boolean isCaughtUp(FollowerProgress follower, Leadership leadership, RaftLog log) {
    return follower.matchIndex >= Math.max(leadership.getFirstIndex(), log.getSnapshot().index())
        && log.getBytesBetween(follower.matchIndex, log.getLastIndex()) < CAUGHT_UP_BYTES;
  }
}
