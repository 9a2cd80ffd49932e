package io.freshpipe.core.consensus.raft;

import io.freshpipe.core.consensus.raft.RaftMessage.Report;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
 *
 * <p>A restored replica does not wait for one voter that it has refused ever since the restore,
 * since the two have formed no quorum. In a pair with that voter, it waits for those that the
 * {@link PairOverride} adds instead. See
 * journal/bugs/backup-and-restore/revocation-blocks-restore.md.
 *
 * <p>A node can have two live processes, which must never both have a quorum. So the reports must
 * agree on each voter's incarnation, and a second set is requested once the first is complete. A
 * peer never returns to a replaced incarnation, so all had adopted this one between the two sets.
 * The second request also carries the new start id of the {@link RollbackCheck}.
 */
final class RestartRule {
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_UNANSWERED_ROUND_COUNT = 20;

  private final int nodeId;
  private final RollbackCheck rollbackCheck;
  private final IntPredicate isRevokedSinceRestore;
  private final Supplier<List<Integer>> substituteVoters;

  private final Map<Integer, Report> reports = new TreeMap<>();
  private final Map<Integer, Integer> unansweredRoundCounts = new TreeMap<>();
  private final Set<Integer> confirmedPeerIds = new TreeSet<>();
  // The peers that had reported when requestId last changed.
  private Set<Integer> earlierPeerIds = Set.of();
  private long requestId;
  private @Nullable LogPosition voteFloor;
  private long roundDeadlineNanos;
  private boolean isDiskTrusted;

  RestartRule(
      int nodeId,
      long requestId,
      RollbackCheck rollbackCheck,
      IntPredicate isRevokedSinceRestore,
      Supplier<List<Integer>> substituteVoters) {
    this.substituteVoters = substituteVoters;
    this.isRevokedSinceRestore = isRevokedSinceRestore;
    this.rollbackCheck = rollbackCheck;
    this.nodeId = nodeId;
    this.requestId = requestId;
  }

  long getRequestId() {
    return requestId;
  }

  /** Returns the vote floor, or null while the replica must stay out of the group. */
  @Nullable LogPosition getVoteFloor() {
    return voteFloor;
  }

  boolean isRoundDue(long nowNanos) {
    return nowNanos >= roundDeadlineNanos && !rollbackCheck.isSyncingStart();
  }

  /** Makes the next round of report requests due at once. */
  void expireRound() {
    roundDeadlineNanos = 0;
  }

  /** Starts a round of report requests, and returns the peers to ask. */
  Set<Integer> startRound(GroupStorage storage, List<Integer> hostPeerIds, long nowNanos) {
    roundDeadlineNanos = nowNanos + ROUND_INTERVAL_NANOS;
    unansweredRoundCounts.replaceAll((_, roundCount) -> roundCount + 1);
    return listPeers(storage, hostPeerIds);
  }

  Collection<Report> getReports() {
    return reports.values();
  }

  Set<Integer> listPeers(GroupStorage storage, List<Integer> hostPeerIds) {
    Set<Integer> peerIds = new TreeSet<>(findNewestMembership(storage).getMembers());
    peerIds.addAll(hostPeerIds);
    peerIds.remove(nodeId);
    return peerIds;
  }

  /** Returns what a replica with no vote floor waits for. */
  String describeWait(GroupStorage storage) {
    Membership membership = findNewestMembership(storage);
    if (membership.voters().isEmpty()) {
      return "the replica is empty, and no peer has reported the group's members";
    }
    RollbackCheck.Conflict conflict = rollbackCheck.findConflict(reports, membership);
    if (conflict != null) {
      return conflict.reason();
    }
    if (rollbackCheck.isSyncingStart()) {
      return "the replica restarted, and waits for its write-ahead log; the disk is slow or full";
    }
    List<Integer> disputedIds = findDisputedPeers(membership);
    if (!disputedIds.isEmpty()) {
      return "the replica restarted, and its peers know different processes of nodes "
          + disputedIds;
    }
    Set<Integer> reporterIds =
        hasEnoughReports(membership, reports.keySet()) ? confirmedPeerIds : reports.keySet();
    return "the replica restarted, and waits for reports from nodes "
        + findUnresponsiveVoters(membership, reporterIds);
  }

  void addReport(int peerId, Report report, GroupStorage storage) {
    if (report.requestId() != requestId) {
      return;
    }
    reports.put(peerId, report);
    unansweredRoundCounts.put(peerId, 0);
    if (earlierPeerIds.contains(peerId)) {
      confirmedPeerIds.add(peerId);
    }
    Membership membership = findNewestMembership(storage);
    if (!isDiskTrusted && !hasEnoughReports(membership, reports.keySet())) {
      return;
    }
    if (voteFloor != null) {
      setFloorFromReports(storage);
    } else if (rollbackCheck.findConflict(reports, membership) != null) {
      earlierPeerIds = Set.of();
      confirmedPeerIds.clear();
    } else if (isConfirmed(membership)) {
      rollbackCheck.storePeerIds(reports);
      setFloorFromReports(storage);
    } else if (!earlierPeerIds.containsAll(listRequiredReporters(membership))) {
      earlierPeerIds = Set.copyOf(reports.keySet());
      confirmedPeerIds.clear();
      requestId++;
      expireRound();
      if (!membership.isVoter(nodeId) || !rollbackCheck.isRolledBack(getReports())) {
        List<Integer> otherVoters = membership.listVotersExcept(nodeId);
        rollbackCheck.addStart(
            getReports(),
            otherVoters.size() >= 2 && reports.keySet().containsAll(otherVoters),
            () -> {});
      }
    }
  }

  /** Makes no peer count as unresponsive, since none is being asked. */
  void resetUnansweredRounds() {
    unansweredRoundCounts.replaceAll((_, _) -> 0);
  }

  /** Returns the peers that reported, but have stopped answering. */
  List<Integer> listUnresponsiveReporters() {
    return unansweredRoundCounts.entrySet().stream()
        .filter(entry -> entry.getValue() > MAX_UNANSWERED_ROUND_COUNT)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns whether only unresponsive peers could be elected, given the vote floor. */
  boolean isFloorUnreachable(GroupStorage storage) {
    LogPosition floor = voteFloor;
    List<Integer> unresponsiveIds = listUnresponsiveReporters();
    return floor != null
        && !unresponsiveIds.isEmpty()
        && storage.getLog().getLastPosition().compareTo(floor) < 0
        && findNewestMembership(storage).voters().stream()
            .filter(voter -> reports.containsKey(voter) && !unresponsiveIds.contains(voter))
            .map(reports::get)
            .allMatch(report -> report.position().compareTo(floor) < 0);
  }

  /** Returns whether the responsive peers show a conflict that no trust in this disk resolves. */
  boolean hasUnrecoverableConflict(GroupStorage storage) {
    Map<Integer, Report> currentReports = new TreeMap<>(reports);
    listUnresponsiveReporters().forEach(currentReports::remove);
    RollbackCheck.Conflict conflict =
        rollbackCheck.findConflict(currentReports, findNewestMembership(storage));
    return voteFloor == null && conflict != null && !conflict.isRecoverable();
  }

  /** Takes the floor from the responsive peers alone, which only an operator may decide. */
  void trustDisk(GroupStorage storage) {
    for (Integer peerId : listUnresponsiveReporters()) {
      reports.remove(peerId);
      unansweredRoundCounts.remove(peerId);
    }
    isDiskTrusted = true;
    rollbackCheck.storePeerIds(reports);
    setFloorFromReports(storage);
  }

  private void setFloorFromReports(GroupStorage storage) {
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

  private boolean isConfirmed(Membership membership) {
    return hasEnoughReports(membership, confirmedPeerIds)
        && findDisputedPeers(membership).isEmpty();
  }

  /** Returns the peers for which the reports name more than one incarnation. */
  private List<Integer> findDisputedPeers(Membership membership) {
    List<Integer> peerIds = listRequiredReporters(membership);
    List<Map<Integer, Long>> incarnations =
        peerIds.stream().map(reports::get).map(Report::incarnations).toList();
    return peerIds.stream()
        .filter(
            peerId ->
                incarnations.stream()
                        .map(byNode -> byNode.get(peerId))
                        .filter(Objects::nonNull)
                        .distinct()
                        .count()
                    > 1)
        .toList();
  }

  private List<Integer> listRequiredReporters(Membership membership) {
    return streamRequiredPeers(membership).filter(reports::containsKey).toList();
  }

  private List<Integer> findUnresponsiveVoters(Membership membership, Set<Integer> reporterIds) {
    return streamRequiredPeers(membership).filter(peerId -> !reporterIds.contains(peerId)).toList();
  }

  private Stream<Integer> streamRequiredPeers(Membership membership) {
    return Objects.requireNonNullElseGet(
        findPeersWithoutRevokedOne(membership), () -> membership.listRestartReporters(nodeId))
        .stream();
  }

  /** Returns the peers that must all report instead of a revoked one, or null if none can. */
  private @Nullable List<Integer> findPeersWithoutRevokedOne(Membership membership) {
    boolean hasRevokedPairVoter =
        membership.isPair()
            && membership.listVotersExcept(nodeId).stream().anyMatch(isRevokedSinceRestore::test);
    List<Integer> peerIds =
        hasRevokedPairVoter
            ? Stream.concat(membership.getMembers().stream(), substituteVoters.get().stream())
                .filter(id -> id != nodeId)
                .distinct()
                .toList()
            : membership.listRestartReporters(nodeId);
    List<Integer> admittedIds =
        peerIds.stream().filter(id -> !isRevokedSinceRestore.test(id)).toList();
    boolean hasQuorum =
        hasRevokedPairVoter
            ? !admittedIds.isEmpty()
            : membership.isVoter(nodeId)
                && admittedIds.stream().filter(membership::isVoter).count() + 1
                    >= membership.getQuorumSize();
    // A disk that its peer shows to be old may be from another backup, or restored a second time.
    boolean omitsRevokedPeer =
        admittedIds.size() == peerIds.size() - 1
            && hasQuorum
            && !rollbackCheck.isRolledBack(getReports());
    return omitsRevokedPeer ? admittedIds : null;
  }

  private boolean hasEnoughReports(Membership membership, Set<Integer> reporterIds) {
    int unresponsiveCount = findUnresponsiveVoters(membership, reporterIds).size();
    if (membership.isVoter(nodeId) || findPeersWithoutRevokedOne(membership) != null) {
      return unresponsiveCount == 0;
    }
    // Any majority would reveal a committed promotion of this replica. It cannot wait for all,
    // since it may be the replacement for a dead voter.
    return membership.voters().size() - unresponsiveCount >= membership.getQuorumSize();
  }
}
