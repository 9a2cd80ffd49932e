package io.freshpipe.core.consensus.raft;

import io.freshpipe.core.consensus.raft.RaftMessage.Append;
import io.freshpipe.core.consensus.raft.RaftMessage.AppendReply;
import io.freshpipe.core.consensus.raft.RaftMessage.InstallSnapshot;
import io.freshpipe.core.consensus.raft.RaftMessage.Report;
import io.freshpipe.core.consensus.raft.RaftMessage.ReportRequest;
import io.freshpipe.core.consensus.raft.RaftMessage.TimeoutNow;
import io.freshpipe.core.consensus.raft.RaftMessage.VoteReply;
import io.freshpipe.core.consensus.raft.RaftMessage.VoteRequest;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a Raft group, with pre-vote, check-quorum, leadership transfer, the {@link
 * RestartRecovery} and the log's watermark proof. The event loop owns it. {@link RaftRoles} has its
 * role, and {@link CommitTracker} its commits.
 *
 * <p>Appends and their replies are created only in {@link #flush}, after the echo that their frame
 * carries was received. The watermark proof depends on that order.
 */
public final class RaftGroup {

  private static final long MILLISECOND = 1_000_000;

  /** The longest interval between the ticks of a group that {@link #isQuiescent}. */
  public static final long QUIESCENT_TICK_NANOS = 50 * MILLISECOND;

  /** The same for a group that is {@linkplain #setIdle idle}. */
  public static final long IDLE_TICK_NANOS = 4000 * MILLISECOND;

  /** The time of two urgent flushes, after which followers commit without their leader. */
  public static final long LEADER_SILENCE_NANOS = 20 * MILLISECOND;

  private final RaftHost host;
  private final GroupStorage storage;
  private final RaftLog log;
  private final RaftListener listener;
  private final int nodeId;
  private final RestartRecovery recovery;
  private final RaftRoles roles;
  private final CommitTracker commits;
  private final Election election;
  private final LeaderPlanner planner;
  private final PairOverride pairOverride;
  private List<Integer> hostPeerIds = List.of();
  private boolean isFlushScheduled;
  private long previousTickIndex;
  private long requestedSealOffset;
  private boolean needsNextTick;
  private boolean isIdle;

  public RaftGroup(RaftHost host, GroupStorage storage, RaftListener listener) {
    this.host = host;
    this.storage = storage;
    this.log = storage.getLog();
    this.listener = listener;
    nodeId = host.getNodeId();
    recovery = new RestartRecovery(host, storage, this::listSubstituteVoters);
    roles = new RaftRoles(host, storage, listener, recovery, this::scheduleFlush);
    commits = roles.commits;
    election = roles.election;
    planner = roles.planner;
    pairOverride = new PairOverride(host, storage, election);
    host.getHeartbeats().getCapacity().addReplicas(1);
  }

  public int getGroupId() {
    return storage.getGroupId();
  }

  public long getTerm() {
    return storage.getTerm();
  }

  public boolean isLeader() {
    return roles.leadership != null;
  }

  /**
   * Returns whether {@link #propose} may be called: this replica leads, and is not handing over.
   */
  public boolean canPropose() {
    return roles.leadership != null && !roles.transfer.isActive();
  }

  /** Returns whether this replica is handing over, or has just done so and knows no leader yet. */
  public boolean isTransferPending() {
    return roles.transfer.isActive()
        || (getLeaderId() == NodeAddress.NO_NODE && roles.transfer.isRecent(host.getNowNanos()));
  }

  /** Returns the leader's id, or {@link NodeAddress#NO_NODE}. */
  public int getLeaderId() {
    if (roles.leadership != null) {
      return nodeId;
    }
    return roles.followership == null ? NodeAddress.NO_NODE : roles.followership.getLeaderId();
  }

  /** Returns when a follower last heard from its leader, or {@link Long#MAX_VALUE}. */
  public long getLeaderContactNanos() {
    return roles.followership == null ? Long.MAX_VALUE : roles.followership.getContactNanos();
  }

  /** Returns the index of a leader's first entry in its term. */
  public long getTermStartIndex() {
    return Objects.requireNonNull(roles.leadership).getFirstIndex();
  }

  public long getCommitIndex() {
    return commits.getCommitIndex();
  }

  /**
   * Returns the highest index that may be served. A leader serves only what its followers can
   * commit without it, so that its failure leaves no session without a replica.
   */
  public long getReadableIndex() {
    return commits.getReadableIndex();
  }

  /** Returns the proof instant for {@link #getReadableIndex}. */
  public long getProofNanos() {
    return commits.getProofNanos();
  }

  public long getLastIndex() {
    return log.getLastIndex();
  }

  /**
   * Returns the commit index that a restart would recover. A later entry may have been replaced in
   * a part of the WAL that is then lost.
   */
  public long getDurableCommitIndex() {
    return storage.getDurableCommitIndex();
  }

  public LogSnapshot getSnapshot() {
    return log.getSnapshot();
  }

  /** Returns an entry after the base. */
  public LogEntry getEntry(long index) {
    return log.getEntry(index);
  }

  /** Returns the entries from the base to {@code throughIndex}. Any thread may read the list. */
  public List<LogEntry> getEntriesThrough(long throughIndex) {
    long baseIndex = log.getSnapshot().index();
    return log.getEntriesAfter(baseIndex)
        .subList(0, Math.toIntExact(Math.max(0, throughIndex - baseIndex)));
  }

  /** Returns the memory of the entries that the log holds in {@code (afterIndex, throughIndex]}. */
  public long getBytesBetween(long afterIndex, long throughIndex) {
    return log.getBytesBetween(afterIndex, throughIndex);
  }

  public Membership getMembership() {
    return log.getMembership();
  }

  /** Returns the membership that the restart rule applies to. */
  public Membership getReportedMembership() {
    return storage.getReportedMembership();
  }

  /** Returns whether the log has reached the restart rule's vote floor. */
  public boolean isLogRecovered() {
    return recovery.isComplete();
  }

  /** Sets the voters, preferred leader first, toward which a leader moves the group. */
  public void setTarget(List<Integer> voters, long epoch) {
    if (planner.updateTarget(voters, epoch) && roles.leadership != null) {
      roles.leadership.updateFollowers(voters);
    }
  }

  /**
   * Sets the nodes that may hold a replica as of the last {@link #setTarget}. One with an empty or
   * old disk asks them first.
   */
  public void setHosts(List<Integer> hostIds) {
    hostPeerIds = hostIds.stream().filter(hostId -> hostId != nodeId).toList();
    pairOverride.setHosts(hostPeerIds, planner.getTarget().epoch());
  }

  /** Returns the other nodes that may hold a replica. */
  public List<Integer> getHostPeerIds() {
    return hostPeerIds;
  }

  /**
   * Returns the epoch of a move while this replica leads, and the target voters are committed and
   * hold all data; or else 0.
   */
  public long getSettledEpoch() {
    return roles.leadership != null && isMoving()
        ? planner.computeSettledEpoch(roles.leadership, getCommitIndex())
        : 0;
  }

  /** Returns which link a move has long been waiting for, if this replica leads; or null. */
  public @Nullable String findMoveBlockedReason() {
    return roles.leadership != null && isMoving()
        ? planner.findMoveBlockedReason(roles.leadership)
        : null;
  }

  private boolean isMoving() {
    return hostPeerIds.size() >= planner.getTarget().voters().size();
  }

  /**
   * Returns whether a leader has reported, after {@code sinceNanos}, that all its followers
   * respond.
   */
  public boolean hasLeaderReachedAllSince(long sinceNanos) {
    return roles.getFollowersReachedNanos() > sinceNanos;
  }

  /** Returns whether the group has too few voters, and this replica is to become one. */
  public boolean isAwaitingPromotion() {
    Membership membership = log.getMembership();
    List<Integer> targetVoters = planner.getTarget().voters();
    return membership.voters().size() < targetVoters.size()
        && targetVoters.contains(nodeId)
        && !membership.isVoter(nodeId);
  }

  /** Returns the lowest index that a responsive follower has, or the commit index if lower. */
  public long getReplicatedIndex() {
    return roles.leadership == null
        ? getCommitIndex()
        : Math.min(getCommitIndex(), roles.leadership.computeMinMatchIndex());
  }

  /** Returns whether this replica leads, and no quorum has memory to spare for more writes. */
  public boolean isQuorumUnderMemoryPressure() {
    return roles.leadership != null && roles.leadership.isQuorumUnderMemoryPressure();
  }

  /**
   * Returns whether this replica leads and all its responsive followers report {@code
   * acceptsBackfill}.
   */
  public boolean doFollowersAcceptBackfill() {
    return roles.leadership != null && roles.leadership.doFollowersAcceptBackfill();
  }

  /** Returns which restarted peers a replica with no leader waits for, or null. */
  public @Nullable String findRestartedPeerReason() {
    return getLeaderId() == NodeAddress.NO_NODE ? recovery.describeUnverifiedPair() : null;
  }

  /** Returns which peer this replica cannot proceed without, and why; or null. */
  public @Nullable String getBlockedReason() {
    String reason = recovery.getBlockedReason();
    return reason == null ? pairOverride.getBlockedReason() : reason;
  }

  /**
   * Lets a blocked replica take part without the missing reports, and a pair's voter campaign
   * without the other. If its disk is empty or old, acknowledged writes can be lost. Returns
   * whether it was blocked.
   */
  public boolean trustDisk() {
    boolean wasBlocked = recovery.trustDisk(hostPeerIds);
    if (wasBlocked) {
      election.resetTimer();
    }
    boolean isForced = pairOverride.forceElection();
    if (isForced) {
      // A pair's leader may have outlasted its quorum.
      roles.clearRole();
    }
    return isForced || wasBlocked;
  }

  private List<Integer> listSubstituteVoters() {
    return pairOverride.hasRevokedPeer() ? pairOverride.selectAddedVoters() : List.of();
  }

  /** Appends an entry, and returns its index; or 0 unless {@link #canPropose}. */
  public long propose(byte[] payload) {
    return propose(LogEntry.Kind.DATA, payload);
  }

  public long propose(LogEntry.Kind kind, byte[] payload) {
    return canPropose() ? roles.appendOwnEntry(kind, payload) : 0;
  }

  /** Replaces the committed entries up to {@code index} by {@code state}. */
  public void compact(long index, byte[] state) {
    if (index > getCommitIndex()) {
      throw new IllegalArgumentException(
          "index " + index + " exceeds commit index " + getCommitIndex());
    }
    if (index > log.getSnapshot().index()) {
      storage.compactThrough(index, state);
      commits.advanceReadableIndex(index);
    }
  }

  /** Asks the peers to seal their logs through {@code offset}. It needs feature level 4. */
  public void requestPeerSeals(long offset) {
    hostPeerIds.forEach(peerId -> sendMessage(peerId, new RaftMessage.SealRequest(offset)));
  }

  /**
   * Passes {@code payload} to the peers' listeners, unless it is lost. It needs feature level 5.
   */
  public void offerSegment(byte[] payload) {
    hostPeerIds.forEach(peerId -> sendMessage(peerId, new RaftMessage.SegmentOffer(payload)));
  }

  /** Returns the highest offset through which a peer has asked this replica to seal, or 0. */
  public long getRequestedSealOffset() {
    return requestedSealOffset;
  }

  /** Asks for a proof instant later than now, without waiting for the next heartbeat. */
  public void requestProof() {
    if (roles.leadership != null) {
      roles.leadership.requestHeartbeats();
    } else if (roles.followership != null) {
      roles.followership.requestProof();
    }
    scheduleFlush();
  }

  /**
   * Returns null unless the commit index covers all that the replica has acknowledged or served:
   * after a restart or {@link #repeatRestartRule}, only a later proof shows that. A leader's must
   * also cover the earlier terms and memberships, whose replicas are not asked.
   */
  public @Nullable CommitReport createCommitReport() {
    return commits.createReport(roles.leadership, roles.followership);
  }

  /**
   * Commits what another replica of this term has committed, a flush before it would say so. Two
   * followers also commit what both have synced, which needs no leader. If that is silent, one
   * forwards the entries that the other lacks.
   */
  public void adoptCommitIndex(int peerId, CommitReport report) {
    roles.onCommitReport(peerId, report);
  }

  /** Voids the votes and acknowledgments of a peer's earlier incarnation. */
  public void onPeerRestarted(int peerId) {
    leaveIdleState();
    roles.onPeerRestarted(peerId);
    recovery.onPeerRestarted(peerId);
  }

  /** Treats the replica as restarted, since another process of its node may have acted for it. */
  public void repeatRestartRule() {
    leaveIdleState();
    roles.enterTerm(getTerm(), nodeId);
    commits.onRestartRuleRepeated();
    recovery.startRule();
  }

  public void onMessage(RaftMessage message, FrameStamp stamp) {
    leaveIdleState();
    int peerId = stamp.senderId();
    boolean isRestartMessage = message instanceof ReportRequest || message instanceof Report;
    if (!isRestartMessage && recovery.isParticipating() && recovery.isInUnverifiedPair(peerId)) {
      repeatRestartRule();
    }
    if (isFromUnknownVoter(message, peerId)) {
      repeatRestartRule();
    }

    if (!recovery.isParticipating() && !isRestartMessage) {
      return;
    }
    switch (message) {
      case Append append -> {
        // The append's own claim waits for its commit, and replaces the one that heartbeats repeat.
        applyHeartbeats(stamp.receivedNanos());
        roles.onAppend(append, stamp);
      }
      case AppendReply reply -> roles.onAppendReply(reply, stamp);
      case RaftMessage.ForwardedEntries forwarded -> roles.onForwardedEntries(forwarded);
      case InstallSnapshot install -> roles.onInstallSnapshot(install, stamp);
      case RaftMessage.Detach _ -> roles.onDetach(peerId);
      case VoteRequest request -> {
        applyHeartbeats(stamp.receivedNanos());
        election.onVoteRequest(request, stamp);
      }
      case VoteReply reply -> election.onVoteReply(reply, stamp);
      case RaftMessage.SealRequest request ->
          requestedSealOffset = Math.max(requestedSealOffset, request.offset());
      case RaftMessage.SegmentOffer offer -> listener.onSegmentOffer(peerId, offer.payload());
      case TimeoutNow timeout -> election.onTimeoutNow(timeout.term());
      case ReportRequest request -> {
        // The peer's replica may have been deleted and created again within one incarnation.
        if (roles.leadership != null) {
          roles.leadership.resetFollower(peerId);
        }
        recovery.onReportRequest(request, peerId, hostPeerIds);
      }
      case Report report -> {
        if (roles.incarnationCheck.addReport(peerId, report)) {
          recovery.recordContact(peerId);
        }
        if (recovery.addReport(report, peerId)) {
          election.resetTimer();
        }
      }
    }
  }

  /**
   * Advances the proof instant and the contact times to the latest heartbeats of the group's links.
   */
  public void applyHeartbeats(long nowNanos) {
    roles.applyHeartbeats(nowNanos);
  }

  /**
   * Returns whether, just after a tick, messages and heartbeats alone maintain the group, and no
   * timer is near.
   */
  public boolean isQuiescent(long nowNanos) {
    if (needsNextTick || !recovery.isComplete()) {
      return false;
    }
    if (roles.leadership != null) {
      return !roles.transfer.isActive()
          && roles.leadership.hasQuorumContactWithin(QUIESCENT_TICK_NANOS, nowNanos);
    }
    return roles.followership != null
        && !roles.followership.isThrottlingLeader()
        && nowNanos - roles.followership.getContactNanos()
            < QUIESCENT_TICK_NANOS + roles.followership.getLeaderPacingNanos();
  }

  /** Returns whether all replicas have every entry, and the group is at its target placement. */
  public boolean isSettled() {
    List<Integer> targetVoters = planner.getTarget().voters();
    return getReadableIndex() == log.getLastIndex()
        && !isFlushScheduled
        && !isMoving()
        && !log.getMembership().isPair()
        && !targetVoters.isEmpty()
        && getLeaderId() == targetVoters.getFirst()
        && (roles.leadership == null
            ? !election.hasRecentPreVote(host.getNowNanos())
            : roles.leadership.getFollowers().stream()
                    .allMatch(follower -> follower.matchIndex == getReadableIndex())
                && planner.getTarget().isReachedBy(log.getMembership()));
  }

  /** An idle group applies its links' heartbeats only when it is read, or leaves that state. */
  public void setIdle(boolean isIdle) {
    this.isIdle = isIdle;
  }

  /** Brings the contact times of an idle group up to date, before anything depends on them. */
  public void leaveIdleState() {
    if (isIdle) {
      isIdle = false;
      listener.onIdleStateLeft();
      applyHeartbeats(host.getNowNanos());
    }
  }

  /** Runs the timers, and sends the messages that heartbeats cannot replace. */
  public void onTick(long nowNanos) {
    commits.checkIndexes();
    applyHeartbeats(nowNanos);
    needsNextTick = getReadableIndex() < previousTickIndex;
    previousTickIndex = log.getLastIndex();
    roles.cutLinks.onTick(log.getMembership(), nowNanos);
    if (roles.followership != null && roles.followership.checkStatus(this::getEligibility)) {
      scheduleFlush();
    }
    storage.storeCommitIndex(getCommitIndex());
    if (roles.leadership != null || roles.followership != null) {
      pairOverride.recordKnownLeader(
          roles.leadership == null ? nowNanos : roles.leadership.computeQuorumContactNanos());
    }
    recovery.onTick(hostPeerIds, roles.followership != null, nowNanos);
    if (pairOverride.hasRevokedPeer() && recovery.isParticipating()) {
      pairOverride.forceElection();
    }
    if (roles.leadership != null) {
      needsNextTick |= roles.tickLeader(roles.leadership, nowNanos);
    } else {
      election.onTick(nowNanos);
    }
  }

  /** Lets the WAL's next batch report the new entries as durable. */
  public void requestSync() {
    if (!storage.isDeleted()) {
      storage.requestSync(roles::onEntriesDurable);
    }
  }

  /** Creates the appends or the reply for the frames that the host is about to send. */
  public void flush() {
    isFlushScheduled = false;
    if (storage.isDeleted()) {
      return;
    }
    requestSync();
    roles.sendDueMessages(this::getEligibility);
  }

  /** Stops the replica and removes it from the WAL. */
  public void delete() {
    roles.clearRole();
    storage.delete();
    host.getHeartbeats().getCapacity().addReplicas(-1);
  }

  /**
   * Returns whether a leader or candidate with a newer log is no known member. Every kept voter
   * stores a learner's membership, and passes the {@link IncarnationCheck} with it, before its
   * promotion. So this replica was removed or superseded.
   */
  private boolean isFromUnknownVoter(RaftMessage message, int peerId) {
    boolean hasNewerLog =
        switch (message) {
          case VoteRequest request -> request.position().compareTo(log.getLastPosition()) > 0;
          case Append append -> append.term() > getTerm();
          case InstallSnapshot install -> install.term() > getTerm();
          default -> false;
        };
    return hasNewerLog && recovery.isParticipating() && !recovery.isKnownMember(peerId);
  }

  private LeaderEligibility getEligibility() {
    LeaderEligibility eligibility =
        recovery.isComplete() ? listener.getEligibility() : LeaderEligibility.STALLED;
    // A move cannot end while the leaving voter leads.
    return eligibility == LeaderEligibility.SERVING && roles.cutLinks.hasCutLink() && !isMoving()
        ? LeaderEligibility.COMPLETE
        : eligibility;
  }

  private void scheduleFlush() {
    if (!isFlushScheduled && !storage.isDeleted()) {
      isFlushScheduled = true;
      host.scheduleFlush(this);
    }
  }

  private void sendMessage(int peerId, RaftMessage message) {
    host.sendMessage(peerId, getGroupId(), message);
  }
}
