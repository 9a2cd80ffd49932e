package io.freshpipe.core.raft;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Detects a pair that cannot elect a leader, and lets an operator override its membership. */
final class PairOverride {

  private static final long LEADERLESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int FORCED_VOTER_COUNT = 3;

  private final RaftHost host;
  private final GroupStorage storage;
  private final Election election;
  private long lastLeaderNanos;

  PairOverride(RaftHost host, GroupStorage storage, Election election) {
    this.host = host;
    this.storage = storage;
    this.election = election;
    lastLeaderNanos = host.getNowNanos();
  }

  void recordKnownLeader(long nowNanos) {
    lastLeaderNanos = nowNanos;
  }

  /** Returns why the pair is blocked, or null. */
  @Nullable String getBlockedReason() {
    return isBlocked()
        ? "the group has no quorum, and needs both of its remaining voters, nodes "
            + storage.getLog().getMembership().voters()
        : null;
  }

  /** Lets a blocked pair's voter campaign without the other, and returns whether it was blocked. */
  boolean forceElection(List<Integer> targetVoters) {
    if (!isBlocked()) {
      return false;
    }
    List<Integer> voters =
        Stream.concat(storage.getReportedMembership().getMembers().stream(), targetVoters.stream())
            .distinct()
            .limit(FORCED_VOTER_COUNT)
            .toList();
    election.forceMembership(
        new Membership(voters, List.of(), storage.getLog().getMembership().epoch()));
    return true;
  }

  private boolean isBlocked() {
    Membership membership = storage.getLog().getMembership();
    return membership.isPair()
        && membership.isVoter(host.getNodeId())
        && host.getNowNanos() - lastLeaderNanos > LEADERLESS_TIMEOUT_NANOS;
  }
}
