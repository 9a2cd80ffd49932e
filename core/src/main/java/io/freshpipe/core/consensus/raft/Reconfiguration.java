package io.freshpipe.core.consensus.raft;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a leader's next step toward the placement that the control plane has set.
 *
 * <p>A replica is replaced in three steps: add a learner, promote it once it holds all data, and
 * remove the old voter. The group has four voters between the last two.
 *
 * <p>A voter that is down is removed, as long as two remain, so that the {@link RestartRule} does
 * not wait for it. It returns by the same steps as a new replica. A leaving voter that does not
 * store the membership, as on a full disk, is removed too, since it blocks the next step.
 *
 * @param voters the target voters, with the preferred leader first
 */
record Reconfiguration(List<Integer> voters, long epoch) {
  static final Reconfiguration NONE = new Reconfiguration(List.of(), -1);

  private static final long CAUGHT_UP_BYTES = 1 << 20;

  /** A process that has ended must pass the restart rule anyway, so its removal costs nothing. */
  private static final long STOPPED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * A paused or disconnected voter could form a quorum as soon as it returns, but a removed one
   * cannot.
   */
  static final long UNRESPONSIVE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  boolean isReachedBy(Membership membership) {
    return membership.learners().isEmpty()
        && membership.epoch() == epoch
        && membership.voters().size() == voters.size()
        && membership.voters().containsAll(voters);
  }

  /** Returns the next membership, or null. The current one must be committed in this term. */
  @Nullable Membership planMembership(Leadership leadership, RaftLog log, RaftHost host) {
    Membership current = log.getMembership();
    if (epoch < current.epoch()
        || (isReachedBy(current)
            && leadership.getFollowers().stream()
                .noneMatch(follower -> isDown(follower, leadership, host)))) {
      return null;
    }
    List<Integer> nextVoters = planVoters(leadership, log, host);
    for (FollowerProgress follower : leadership.getFollowers()) {
      boolean isKeptVoter =
          current.isVoter(follower.nodeId) && nextVoters.contains(follower.nodeId);
      if (isKeptVoter && follower.matchIndex < log.getMembershipIndex()) {
        return null;
      }
    }
    Membership next =
        new Membership(
            nextVoters,
            voters.stream().filter(voter -> !nextVoters.contains(voter)).toList(),
            epoch);
    if (next.isPair()) {
      // A pair's restart waits for its learner, so it has one at most, and none that is down.
      List<Integer> learners =
          leadership.getFollowers().stream()
              .filter(
                  follower ->
                      voters.contains(follower.nodeId)
                          && !nextVoters.contains(follower.nodeId)
                          && follower.reply != null
                          && !isDown(follower, leadership, host))
              .map(follower -> follower.nodeId)
              .limit(1)
              .toList();
      next = new Membership(nextVoters, learners, epoch);
    }
    return next.equals(current) ? null : next;
  }

  /**
   * Returns whether every follower holds all data, so that a replica that has left may delete its
   * own.
   */
  static boolean areFollowersComplete(Leadership leadership, RaftLog log, long nowNanos) {
    return leadership.getFollowers().stream()
        .allMatch(
            follower ->
                isCaughtUp(follower, leadership, log)
                    && !follower.getEligibility(nowNanos).isBelow(LeaderEligibility.COMPLETE));
  }

  /**
   * Returns whether the remaining voters form a quorum only with the leader, and none of them is
   * down. Stepping down would then only add an election to the load of a slow follower
   * (journal/bugs/memory-and-overload/starved-follower-blocks-writes.md). A voter does not remain
   * if it fell silent while the leader still had its quorum, or if it has kept running since then
   * without following.
   */
  static boolean isIrreplaceable(
      Leadership leadership, RaftLog log, long commitIndex, RaftHost host) {
    boolean isCommitted = commitIndex >= log.getMembershipIndex();
    boolean isCommittedPair = isCommitted && log.getMembership().isPair();
    long contactNanos = leadership.computeQuorumContactNanos();
    List<FollowerProgress> remaining =
        leadership.getFollowers().stream()
            // A voter whose removal is not committed can still vote.
            .filter(follower -> follower.isVoter || !isCommitted)
            .filter(follower -> isCommittedPair || !follower.wasLinkSilentAt(contactNanos))
            .filter(
                follower ->
                    isCommittedPair
                        || !follower.isLinkStableSince(contactNanos, host.getNowNanos()))
            .toList();
    return remaining.size() == log.getMembership().getQuorumSize() - 1
        && remaining.stream()
            .allMatch(follower -> follower.isVoter && !isDown(follower, leadership, host));
  }

  /** Returns the current voters with at most one removed or added. */
  private List<Integer> planVoters(Leadership leadership, RaftLog log, RaftHost host) {
    Membership current = log.getMembership();
    long nowNanos = host.getNowNanos();
    List<Integer> nextVoters = new ArrayList<>(current.voters());
    boolean hasExtraVoter = nextVoters.size() > voters.size();
    Optional<FollowerProgress> removed =
        leadership.getFollowers().stream()
            .filter(follower -> current.isVoter(follower.nodeId) && !current.isPair())
            .filter(
                follower ->
                    isDown(follower, leadership, host)
                        || (!voters.contains(follower.nodeId)
                            && (hasExtraVoter || isStalled(follower, nowNanos))))
            .min(Comparator.comparing(follower -> follower.getEligibility(nowNanos)));
    if (removed.isPresent()) {
      nextVoters.remove(Integer.valueOf(removed.get().nodeId));
    } else if (!hasExtraVoter) {
      // Adding to an even number of voters leaves the quorum size as it is, so any learner helps.
      boolean keepsQuorumSize = nextVoters.size() % 2 == 0;
      leadership.getFollowers().stream()
          .filter(
              follower ->
                  current.learners().contains(follower.nodeId) && voters.contains(follower.nodeId))
          .filter(
              follower ->
                  keepsQuorumSize
                      ? follower.isResponsive(nowNanos)
                      : (follower.getEligibility(nowNanos) == LeaderEligibility.SERVING
                          && isCaughtUp(follower, leadership, log)))
          .findFirst()
          .ifPresent(follower -> nextVoters.add(follower.nodeId));
    }
    return List.copyOf(nextVoters);
  }

  private static boolean isStalled(FollowerProgress follower, long nowNanos) {
    return nowNanos - follower.membershipStoredNanos > UNRESPONSIVE_TIMEOUT_NANOS;
  }

  private static boolean isDown(FollowerProgress follower, Leadership leadership, RaftHost host) {
    long unresponsiveNanos = follower.getUnresponsiveNanos(host.getNowNanos());
    return unresponsiveNanos > UNRESPONSIVE_TIMEOUT_NANOS
        || (unresponsiveNanos > STOPPED_TIMEOUT_NANOS
            && host.isRefusingConnections(follower.nodeId)
            // A firewall refuses connections too.
            && !leadership.hasCutOffVoter());
  }

  /** Returns a node's index in the order of preference for leading. */
  int getRank(int nodeId) {
    int index = voters.indexOf(nodeId);
    return index < 0 ? voters.size() : index;
  }

  static boolean isCaughtUp(FollowerProgress follower, Leadership leadership, RaftLog log) {
    return follower.matchIndex >= Math.max(leadership.getFirstIndex(), log.getSnapshot().index())
        && log.getBytesBetween(follower.matchIndex, log.getLastIndex()) < CAUGHT_UP_BYTES;
  }
}
