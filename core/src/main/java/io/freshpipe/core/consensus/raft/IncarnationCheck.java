package io.freshpipe.core.consensus.raft;

import io.freshpipe.core.consensus.raft.RaftMessage.Report;
import io.freshpipe.core.consensus.raft.RaftMessage.ReportRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A leader's check that the voters of its next membership have adopted the same process of each
 * other. The {@link RestartRule} ensures that only among the nodes that were voters at a start. Two
 * voters that knew different processes of a third could each form a quorum with one of them.
 */
final class IncarnationCheck {
  private final RaftHost host;
  private final int groupId;
  private final Map<Integer, Map<Integer, Long>> incarnationsByReporter = new HashMap<>();
  private long membershipIndex = -1;
  private long requestId;

  IncarnationCheck(RaftHost host, int groupId) {
    this.host = host;
    this.groupId = groupId;
  }

  /**
   * Returns whether {@code next} may follow the log's membership, which its kept voters must have
   * stored. Otherwise it requests their reports.
   */
  boolean verifyChange(RaftLog log, Membership next) {
    // Every quorum of a pair has both voters.
    if (next.isPair() || next.voters().equals(log.getMembership().voters())) {
      return true;
    }
    if (membershipIndex != log.getMembershipIndex()) {
      membershipIndex = log.getMembershipIndex();
      requestId = host.getRandom().nextLong();
      incarnationsByReporter.clear();
    }
    List<Integer> unverifiedIds = findUnverifiedVoters(next.voters());
    unverifiedIds.forEach(
        id -> host.sendMessage(id, groupId, new ReportRequest(requestId, StartIds.NONE)));
    return unverifiedIds.isEmpty();
  }

  /** Returns whether the report answers this check. */
  boolean addReport(int peerId, Report report) {
    boolean isRequested = report.requestId() == requestId;
    if (isRequested) {
      incarnationsByReporter.put(peerId, report.incarnations());
    }
    return isRequested;
  }

  /** Returns those of {@code voterIds} that lack a report, or have not adopted the others. */
  List<Integer> findUnverifiedVoters(List<Integer> voterIds) {
    List<Integer> peerIds = voterIds.stream().filter(id -> id != host.getNodeId()).toList();
    Map<Integer, Long> expected = host.getIncarnations(peerIds);
    return peerIds.stream().filter(peerId -> !hasReported(peerId, expected)).toList();
  }

  private boolean hasReported(int peerId, Map<Integer, Long> expected) {
    Map<Integer, Long> reported = incarnationsByReporter.get(peerId);

    return reported != null && reported.entrySet().containsAll(expected.entrySet());
  }
}
