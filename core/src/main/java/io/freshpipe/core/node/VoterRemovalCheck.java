package io.freshpipe.core.node;

import io.freshpipe.core.consensus.raft.Membership;
import io.freshpipe.core.consensus.raft.RaftGroup;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Tells a stopping node whether its groups are about to remove an unresponsive member. If it exited
 * before that, its next start would wait for that member's report.
 */
public final class VoterRemovalCheck {
  /** Covers two leaders, since each node waits for an unresponsive voter for 10 s in total. */
  public static final Duration TIMEOUT = Duration.ofSeconds(24);

  private static final long ANSWER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ShardContext context;
  private final ReplicaSet replicaSet;
  private final long startNanos;
  private long leadersAskedNanos;

  VoterRemovalCheck(ShardContext context, ReplicaSet replicaSet) {
    this.context = context;
    this.replicaSet = replicaSet;
    startNanos = context.getNowNanos();
    leadersAskedNanos = startNanos;
  }

  /** Also asks the peers for a frame, so the event loop must call it every few milliseconds. */
  public boolean isRemovalPending() {
    // Two followers may exchange no other frames.
    replicaSet.findPeerIds().forEach(context.getNetwork()::requestFrame);
    List<RaftGroup> pendingGroups =
        replicaSet.getGroups().stream().filter(this::isRemovalPending).toList();
    if (context.getNowNanos() - leadersAskedNanos > ANSWER_TIMEOUT_NANOS) {
      leadersAskedNanos = context.getNowNanos();
      // The leader of an idle group sends an append only on request.
      pendingGroups.forEach(RaftGroup::requestProof);
    }
    return !pendingGroups.isEmpty();
  }

  private boolean isRemovalPending(RaftGroup group) {
    Membership membership = group.getReportedMembership();
    List<Integer> reporterIds = membership.listRestartReporters(context.getNodeId());
    // A committed pair removes neither of its voters.
    if (!membership.isVoter(context.getNodeId())
        || reporterIds.size() == 1
        || group.getBlockedReason() != null
        || reporterIds.stream()
            .allMatch(nodeId -> isResponsive(nodeId) || isReachedByLeader(group, nodeId))) {
      return false;
    }
    // Until a quorum has answered, it is unknown which of the peers has failed.
    List<Integer> answeringIds =
        membership.voters().stream()
            .filter(nodeId -> hasAnsweredSince(nodeId, startNanos))
            .toList();
    List<Integer> candidateIds =
        answeringIds.size() < membership.getQuorumSize() ? membership.voters() : answeringIds;
    return context.getNowNanos() - startNanos < ANSWER_TIMEOUT_NANOS
        || candidateIds.stream().filter(this::canJoinQuorum).count() >= membership.getQuorumSize();
  }

  /**
   * Returns whether a peer went on answering the leader, so that only its link to this node is cut.
   */
  private boolean isReachedByLeader(RaftGroup group, int nodeId) {
    long answeredNanos = Math.max(startNanos, context.getNetwork().getReceivedEchoNanos(nodeId));
    return group.hasLeaderReachedAllSince(answeredNanos + ANSWER_TIMEOUT_NANOS);
  }

  /** An unresponsive peer may only be paused, unless its process has ended. */
  private boolean canJoinQuorum(int nodeId) {
    return isResponsive(nodeId) || !context.getReplication().isRefusingConnections(nodeId);
  }

  private boolean isResponsive(int nodeId) {
    return hasAnsweredSince(
        nodeId, Math.max(startNanos, context.getNowNanos() - ANSWER_TIMEOUT_NANOS));
  }

  private boolean hasAnsweredSince(int nodeId, long sinceNanos) {
    return nodeId == context.getNodeId()
        || context.getNetwork().getReceivedEchoNanos(nodeId) > sinceNanos;
  }
}
