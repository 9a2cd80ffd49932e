package io.freshpipe.core.consensus.raft;

import io.freshpipe.core.consensus.raft.RaftMessage.Report;
import io.freshpipe.core.consensus.raft.RaftMessage.ReportRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a starting replica through the {@link RestartRule}. The replica is first blocked, then
 * participates with a vote floor, and has completed its recovery once its log reaches that floor.
 */
final class RestartRecovery {
  private final RaftHost host;
  private final GroupStorage storage;
  private final RaftLog log;
  private final RollbackCheck rollbackCheck;
  private final Supplier<List<Integer>> substituteVoters;
  // The peers that have exchanged a report with this replica, or that its reports have named.
  private final Set<Integer> contactedPeerIds = new HashSet<>();
  // Null once the recovery is complete.
  private @Nullable RestartRule rule;

  /**
   * {@code substituteVoters} returns those that the {@link PairOverride} adds for a revoked one.
   */
  RestartRecovery(RaftHost host, GroupStorage storage, Supplier<List<Integer>> substituteVoters) {
    this.substituteVoters = substituteVoters;
    this.host = host;
    this.storage = storage;
    this.log = storage.getLog();
    rollbackCheck = new RollbackCheck(host, storage);
    startRule();
  }

  /** Blocks the replica until it has new reports. */
  void startRule() {
    rule =
        new RestartRule(
            host.getNodeId(),
            host.getRandom().nextLong(),
            rollbackCheck,
            host::isRevokedSinceRestore,
            substituteVoters);
  }

  /**
   * Returns whether a node is a member in the newest membership that the replica knows. If either
   * is no voter in its own log, the two must have had contact; otherwise their link could not have
   * retired this process.
   */
  boolean isKnownMember(int peerId) {
    Membership membership =
        rule == null ? storage.getReportedMembership() : rule.findNewestMembership(storage);
    return log.getMembership().voters().containsAll(List.of(peerId, host.getNodeId()))
        || (membership.getMembers().contains(peerId) && contactedPeerIds.contains(peerId));
  }

  /** Returns whether a peer takes part in a quorum that may have started from old disks. */
  boolean isInUnverifiedPair(int peerId) {
    return rollbackCheck.isInUnverifiedPair(peerId);
  }

  /** Returns null unless two other voters have restarted, and have not passed the rule since. */
  @Nullable String describeUnverifiedPair() {
    List<Integer> voterIds = rollbackCheck.listUnverifiedVoters();
    return voterIds.size() < 2
        ? null
        : "nodes %s restarted and have not rejoined; their /readyz gives the reason, and says whether they need recover --trust-disk"
            .formatted(voterIds);
  }

  void recordContact(int peerId) {
    contactedPeerIds.add(peerId);
  }

  boolean isParticipating() {
    return rule == null || rule.getVoteFloor() != null;
  }

  boolean isComplete() {
    return rule == null;
  }

  boolean isVoteFloorReachedBy(LogPosition position) {
    if (rule == null) {
      return true;
    }
    LogPosition voteFloor = rule.getVoteFloor();
    return voteFloor != null && position.compareTo(voteFloor) >= 0;
  }

  /** Returns why the replica is blocked, or null. */
  @Nullable String getBlockedReason() {
    if (rule != null && rule.isFloorUnreachable(storage)) {
      return "the replica restarted, and waits for log entries from nodes "
          + rule.listUnresponsiveReporters();
    }
    return rule == null || isParticipating() ? null : rule.describeWait(storage);
  }

  /**
   * Completes the recovery, or requests reports unless a leader is supplying the missing entries.
   */
  void onTick(List<Integer> hostPeerIds, boolean hasLeader, long nowNanos) {
    if (rule == null) {
      return;
    }
    if (isVoteFloorReachedBy(log.getLastPosition())) {
      if (rollbackCheck.isRolledBack(rule.getReports())) {
        recordRepair(rule, hostPeerIds);
      }
      rule = null;
    } else if (hasLeader && isParticipating()) {
      rule.resetUnansweredRounds();
    } else if (rule.isRoundDue(nowNanos)) {
      requestReports(rule.startRound(storage, hostPeerIds, nowNanos), rule.getRequestId());
    }
  }

  void onPeerRestarted(int peerId) {
    rollbackCheck.onPeerRestarted(peerId);
    if (rule != null) {
      rule.expireRound();
    }
  }

  void onReportRequest(ReportRequest request, int peerId, List<Integer> hostPeerIds) {
    rollbackCheck.storeAnnouncedIds(
        peerId,
        request.startIds(),
        isParticipating(),
        () -> sendReport(request, peerId, hostPeerIds));
  }

  private void sendReport(ReportRequest request, int peerId, List<Integer> hostPeerIds) {
    // A learner's log may have no membership yet.
    Set<Integer> memberIds = new TreeSet<>(hostPeerIds);
    memberIds.addAll(storage.getReportedMembership().getMembers());
    List<Integer> nodeIds = new ArrayList<>(List.of(host.getNodeId()));
    for (int memberId : memberIds) {
      if (memberId != host.getNodeId() && memberId != peerId) {
        nodeIds.add(memberId);
        // Two followers may exchange no other frames, and so miss each other's restarts.
        host.requestFrame(memberId);
      }
    }
    Map<Integer, Long> incarnations = host.getIncarnations(nodeIds);
    contactedPeerIds.add(peerId);
    contactedPeerIds.addAll(incarnations.keySet());
    host.sendMessage(
        peerId,
        storage.getGroupId(),
        new Report(
            request.requestId(),
            storage.getTerm(),
            log.getLastPosition(),
            storage.getReportedMembership(),
            incarnations,
            rollbackCheck.getReportedIds(),
            rollbackCheck.hasStarted()));
  }

  /** Records a peer's report, and returns whether it unblocked the replica. */
  boolean addReport(Report report, int peerId) {
    // A later report may answer a superseded process that has resumed.
    if (!isParticipating()) {
      recordContact(peerId);
    }
    if (rule == null) {
      return false;
    }
    boolean wasParticipating = isParticipating();
    rule.addReport(peerId, report, storage);
    if (wasParticipating || !isParticipating()) {
      return false;
    }
    adoptHighestTerm(rule);
    return true;
  }

  /** Stops waiting for unresponsive peers, and returns whether that unblocked the replica. */
  boolean trustDisk(List<Integer> hostPeerIds) {
    if (rule == null
        || getBlockedReason() == null
        || rule.hasUnrecoverableConflict(storage)
        || rule.findNewestMembership(storage).voters().isEmpty()) {
      return false;
    }
    if (!isParticipating()) {
      adoptHighestTerm(rule);
    }
    rule.trustDisk(storage);
    recordRepair(rule, hostPeerIds);
    contactedPeerIds.addAll(rule.findNewestMembership(storage).getMembers());
    return true;
  }

  /** Ends the replica's rolled-back state, and announces its new start id. */
  private void recordRepair(RestartRule satisfiedRule, List<Integer> hostPeerIds) {
    rollbackCheck.addStart(
        satisfiedRule.getReports(),
        /* isComplete= */ false,
        () ->
            requestReports(
                satisfiedRule.listPeers(storage, hostPeerIds), satisfiedRule.getRequestId()));
  }

  private void requestReports(Set<Integer> peerIds, long requestId) {
    ReportRequest request = new ReportRequest(requestId, rollbackCheck.getAnnouncedIds());
    peerIds.forEach(peerId -> host.sendMessage(peerId, storage.getGroupId(), request));
  }

  private void adoptHighestTerm(RestartRule satisfiedRule) {
    // A vote for itself stands for any vote that an earlier incarnation cast in this term.
    storage.setVote(Math.max(storage.getTerm(), satisfiedRule.getHighestTerm()), host.getNodeId());
  }
}
