package io.freshpipe.core.raft;

import io.freshpipe.core.raft.RaftMessage.Report;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Protects a group from a replica that restarted with an empty or old disk, which no replica can
 * rule out about itself.
 *
 * <p>The replica takes no part in the group until all other voters of the newest membership have
 * reported. It then adopts their highest term with its vote spent, and their highest position as
 * its vote floor. Reports keep coming until its own log reaches the floor, and each replaces the
 * sender's previous one, since a reported entry may not have been synced.
 *
 * <p>A voter of a pair also waits for the pair's learner: it may have promoted that learner, and
 * formed a quorum with it, without the other voter's knowledge.
 */
final class RestartRule {
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final int nodeId;
  private final long startId;
  private final Map<Integer, Report> reports = new TreeMap<>();
  private @Nullable LogPosition voteFloor;
  private long roundDeadlineNanos;

  RestartRule(int nodeId, long startId) {
    this.nodeId = nodeId;
    this.startId = startId;
  }

  long getStartId() {
    return startId;
  }

  /** Returns the vote floor, or null while the replica must stay out of the group. */
  @Nullable LogPosition getVoteFloor() {
    return voteFloor;
  }

  boolean isRoundDue(long nowNanos) {
    return nowNanos >= roundDeadlineNanos;
  }

  /** Makes the next round of report requests due at once. */
  void expireRound() {
    roundDeadlineNanos = 0;
  }

  /** Starts a round of report requests, and returns the peers to ask. */
  Set<Integer> startRound(GroupStorage storage, List<Integer> hostPeerIds, long nowNanos) {
    roundDeadlineNanos = nowNanos + ROUND_INTERVAL_NANOS;
    Set<Integer> peerIds = new TreeSet<>(findNewestMembership(storage).getMembers());
    peerIds.addAll(hostPeerIds);
    peerIds.remove(nodeId);
    return peerIds;
  }

  /** Returns what a replica with no vote floor waits for. */
  String describeWait(GroupStorage storage) {
    Membership membership = findNewestMembership(storage);
    return membership.voters().isEmpty()
        ? "the replica is empty, and no peer has reported the group's members"
        : "the replica restarted, and waits for reports from nodes "
            + findUnresponsiveVoters(membership);
  }

  void addReport(int peerId, Report report, GroupStorage storage) {
    if (report.startId() != startId) {
      return;
    }
    reports.put(peerId, report);
    if (hasEnoughReports(findNewestMembership(storage))) {
      setFloorFromReports(storage);
    }
  }

  /** Sets the floor from the reports so far. Only an operator may do so before there are enough. */
  void setFloorFromReports(GroupStorage storage) {
    // A learner may hold entries that its leader never synced, which no candidate could reach.
    voteFloor =
        findNewestMembership(storage).voters().stream()
            .filter(reports::containsKey)
            .map(reports::get)
            .map(Report::position)
            .max(Comparator.naturalOrder())
            .orElse(LogPosition.EMPTY);
  }

  long getHighestTerm() {
    return reports.values().stream().mapToLong(Report::term).max().orElse(0);
  }

  /** Returns the membership of the most advanced log among the replica's own and the reported. */
  Membership findNewestMembership(GroupStorage storage) {
    LogPosition position = storage.getLog().getLastPosition();
    Membership membership = storage.getReportedMembership();
    for (Report report : reports.values()) {
      if (report.position().compareTo(position) > 0) {
        position = report.position();
        membership = report.membership();
      } else if (report.position().equals(position)
          && report.membership().learners().size() < membership.learners().size()) {
        // This peer knows that the membership is committed.
        membership = report.membership();
      }
    }
    return membership;
  }

  private List<Integer> findUnresponsiveVoters(Membership membership) {
    boolean needsLearners = membership.isPair() && membership.isVoter(nodeId);
    return (needsLearners ? membership.getMembers() : membership.voters())
        .stream().filter(voter -> voter != nodeId && !reports.containsKey(voter)).toList();
  }

  private boolean hasEnoughReports(Membership membership) {
    int unresponsiveCount = findUnresponsiveVoters(membership).size();
    if (membership.isVoter(nodeId)) {
      return unresponsiveCount == 0;
    }
    // Any majority would reveal a committed promotion of this replica. It cannot wait for all,
    // since it may be the replacement for a dead voter.
    return membership.voters().size() - unresponsiveCount >= membership.getQuorumSize();
  }
}
