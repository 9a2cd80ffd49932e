package io.freshpipe.core.consensus.raft;

import io.freshpipe.protocol.message.NodeAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Detects a pair that cannot elect a leader, and lets an operator override its membership.
 *
 * <p>The operator may do so on both voters, whose placements can differ, and whose logs can be one
 * membership apart. The override therefore adds the removed voter, as the other voter would, and
 * the learner, which the other voter may have promoted. Any two quorums then intersect.
 *
 * <p>A restored voter needs no operator if the other one has been revoked since the restore.
 */
final class PairOverride {

  private static final long LEADERLESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A majority of five voters could be disjoint from a majority of three of them. */
  private static final int MAX_ADDED_VOTER_COUNT = 2;

  private final RaftHost host;
  private final GroupStorage storage;
  private final Election election;
  private long lastLeaderNanos;
  private List<Integer> hostPeerIds = List.of();
  private long hostsEpoch = -1;

  PairOverride(RaftHost host, GroupStorage storage, Election election) {
    this.host = host;
    this.storage = storage;
    this.election = election;
    lastLeaderNanos = host.getNowNanos();
  }

  void recordKnownLeader(long nowNanos) {
    lastLeaderNanos = nowNanos;
  }

  /** Sets the placement's other hosts, which include all members as of {@code epoch}. */
  void setHosts(List<Integer> peerIds, long epoch) {
    hostPeerIds = peerIds;
    hostsEpoch = epoch;
  }

  /** Returns why the pair is blocked, or null. */
  @Nullable String getBlockedReason() {
    if (!isBlocked()) {
      return null;
    }
    List<Integer> addedIds = selectAddedVoters();
    return "the group has no quorum, and needs both of its remaining voters, nodes "
        + storage.getLog().getMembership().voters()
        + (addedIds.isEmpty()
            ? "; recover cannot replace either"
            : "; recover needs nodes " + addedIds + " instead of one");
  }

  /** Lets a blocked pair's voter campaign without the other, and returns whether it now does. */
  boolean forceElection() {
    List<Integer> addedIds = isBlocked() ? selectAddedVoters() : List.of();
    if (addedIds.isEmpty()) {
      return false;
    }
    Membership pair = storage.getLog().getMembership();
    List<Integer> voters = Stream.concat(pair.voters().stream(), addedIds.stream()).toList();
    election.forceMembership(new Membership(voters, List.of(), pair.epoch()));
    return true;
  }

  /** Returns whether this replica is in a pair with a node that it has refused since a restore. */
  boolean hasRevokedPeer() {
    Membership membership = storage.getLog().getMembership();
    return membership.isPair()
        && membership.listVotersExcept(host.getNodeId()).stream()
            .anyMatch(host::isRevokedSinceRestore);
  }

  List<Integer> selectAddedVoters() {
    return selectAddedVoters(storage.getLog(), hostPeerIds, hostsEpoch);
  }

  /** Returns the removed voter and the learner, or no node if no selection is known to be safe. */
  static List<Integer> selectAddedVoters(RaftLog log, List<Integer> hostPeerIds, long hostsEpoch) {
    Membership pair = log.getMembership();
    int removedVoterId = log.getRemovedVoterId();
    // An earlier release's snapshot does not name the removed voter, so every host counts as it.
    boolean isRemovedVoterKnown = removedVoterId != NodeAddress.NO_NODE;
    if (!isRemovedVoterKnown && hostsEpoch < pair.epoch()) {
      return List.of();
    }
    List<Integer> removedIds = isRemovedVoterKnown ? List.of(removedVoterId) : hostPeerIds;
    List<Integer> addedIds =
        Stream.concat(removedIds.stream(), pair.learners().stream())
            .filter(nodeId -> !pair.isVoter(nodeId))
            .distinct()
            .toList();
    return addedIds.size() > MAX_ADDED_VOTER_COUNT ? List.of() : addedIds;
  }

  private boolean isBlocked() {
    Membership membership = storage.getLog().getMembership();
    return membership.isPair()
        && membership.isVoter(host.getNodeId())
        && host.getNowNanos() - lastLeaderNanos > LEADERLESS_TIMEOUT_NANOS;
  }
}
