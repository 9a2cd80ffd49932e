package io.freshpipe.core.raft;

import io.freshpipe.core.raft.RaftMessage.Report;
import io.freshpipe.core.raft.RaftMessage.ReportRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Takes a starting replica through the {@link RestartRule}. The replica is first blocked, then
 * participates with a vote floor, and has completed its recovery once its log reaches that floor.
 */
final class RestartRecovery {
  private final RaftHost host;
  private final GroupStorage storage;
  private final RaftLog log;
  // The peers that have exchanged a report with this replica, or that its reports have named.
  private final Set<Integer> contactedPeerIds = new HashSet<>();
  // Null once the recovery is complete.
  private @Nullable RestartRule rule;

  RestartRecovery(RaftHost host, GroupStorage storage) {
    this.host = host;
    this.storage = storage;
    this.log = storage.getLog();
    startRule();
  }

  /** Blocks the replica until it has new reports. */
  void startRule() {
    rule = new RestartRule(host.getNodeId(), host.getRandom().nextLong());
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
    if (rule == null || isVoteFloorReachedBy(log.getLastPosition())) {
      rule = null;
    } else if (hasLeader && isParticipating()) {
      rule.resetUnansweredRounds();
    } else if (rule.isRoundDue(nowNanos)) {
      for (int peerId : rule.startRound(storage, hostPeerIds, nowNanos)) {
        host.sendMessage(peerId, storage.getGroupId(), new ReportRequest(rule.getStartId()));
      }
    }
  }

  void onPeerRestarted() {
    if (rule != null) {
      rule.expireRound();
    }
  }

  void sendReport(ReportRequest request, int peerId, List<Integer> hostPeerIds) {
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
            request.startId(),
            storage.getTerm(),
            log.getLastPosition(),
            storage.getReportedMembership(),
            incarnations));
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
  boolean trustDisk() {
    if (rule == null
        || getBlockedReason() == null
        || rule.findNewestMembership(storage).voters().isEmpty()) {
      return false;
    }
    if (!isParticipating()) {
      adoptHighestTerm(rule);
    }
    rule.trustDisk(storage);
    contactedPeerIds.addAll(rule.findNewestMembership(storage).getMembers());
    return true;
  }

  private void adoptHighestTerm(RestartRule satisfiedRule) {
    // A vote for itself stands for any vote that an earlier incarnation cast in this term.
    storage.setVote(Math.max(storage.getTerm(), satisfiedRule.getHighestTerm()), host.getNodeId());
  }
}
