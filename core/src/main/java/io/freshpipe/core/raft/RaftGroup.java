package io.freshpipe.core.raft;

import io.freshpipe.core.freshness.ProofTracker;
import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.core.raft.RaftMessage.Append;
import io.freshpipe.core.raft.RaftMessage.AppendReply;
import io.freshpipe.core.raft.RaftMessage.InstallSnapshot;
import io.freshpipe.core.raft.RaftMessage.Report;
import io.freshpipe.core.raft.RaftMessage.ReportRequest;
import io.freshpipe.core.raft.RaftMessage.TimeoutNow;
import io.freshpipe.core.raft.RaftMessage.VoteReply;
import io.freshpipe.core.raft.RaftMessage.VoteRequest;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of a Raft group, with pre-vote, check-quorum, leadership transfer, the {@link
 * RestartRecovery} and the log's watermark proof. The event loop owns it.
 *
 * <p>A replica has at most one role: a {@link FollowerState} when it knows the term's leader, a
 * campaign in its {@link Election}, or a {@link Leadership}. Every change of role passes through
 * {@link #clearRole}.
 *
 * <p>Appends and their replies are created only in {@link #flush}, after the echo that their frame
 * carries was received. The watermark proof depends on that order.
 */
public final class RaftGroup {

  private static final Logger LOGGER = LoggerFactory.getLogger(RaftGroup.class);
  private static final long MILLISECOND = 1_000_000;

  /** The longest interval between the ticks of a group that {@link #isQuiescent}. */
  public static final long QUIESCENT_TICK_NANOS = 50 * MILLISECOND;

  /** The same for a group that is {@linkplain #setIdle idle}. */
  public static final long IDLE_TICK_NANOS = 4000 * MILLISECOND;

  private static final long LEADER_LEASE_NANOS = 250 * MILLISECOND;
  private static final long CHECK_QUORUM_NANOS = 500 * MILLISECOND;
  private static final int INELIGIBLE_RANK_PENALTY = 2;

  private final RaftHost host;
  private final GroupStorage storage;
  private final RaftLog log;
  private final RaftListener listener;
  private final int nodeId;
  private final ProofTracker proofs = new ProofTracker();
  private final RestartRecovery recovery;
  private final Election election;
  private final LeadershipTransfer transfer;
  private final PairOverride pairOverride;
  private final IncarnationCheck incarnationCheck;
  private final LeaderPlanner planner;
  private final CutLinkCheck cutLinks;
  private List<Integer> hostPeerIds = List.of();
  private @Nullable FollowerState followership;
  private @Nullable Leadership leadership;
  private long commitIndex;
  private long reportedCommitIndex;
  private long readableIndex;
  private boolean isFlushScheduled;
  private long previousTickIndex;
  private long followersReachedNanos;
  private long requestedSealOffset;
  private long ruleRepeatedNanos = Watermark.NO_PROOF;
  private boolean needsNextTick;
  private boolean isIdle;

  public RaftGroup(RaftHost host, GroupStorage storage, RaftListener listener) {
    this.host = host;
    this.storage = storage;
    this.log = storage.getLog();
    this.listener = listener;
    nodeId = host.getNodeId();
    cutLinks = new CutLinkCheck(host);
    recovery = new RestartRecovery(host, storage, this::listSubstituteVoters);
    election = new Election(host, storage, recovery, new ElectionRoles());
    transfer = new LeadershipTransfer(host, storage);
    pairOverride = new PairOverride(host, storage, election);
    incarnationCheck = new IncarnationCheck(host, storage.getGroupId());
    planner =
        new LeaderPlanner(
            host,
            log,
            listener,
            transfer,
            incarnationCheck,
            this::appendMembership,
            this::appendEmptyEntry);
    commitIndex = log.getSnapshot().index();
    readableIndex = commitIndex;
    host.getHeartbeats().getCapacity().addReplicas(1);
  }

  public int getGroupId() {
    return storage.getGroupId();
  }

  public long getTerm() {
    return storage.getTerm();
  }

  public boolean isLeader() {
    return leadership != null;
  }

  /**
   * Returns whether {@link #propose} may be called: this replica leads, and is not handing over.
   */
  public boolean canPropose() {
    return leadership != null && !transfer.isActive();
  }

  /** Returns whether this replica is handing over, or has just done so and knows no leader yet. */
  public boolean isTransferPending() {
    return transfer.isActive()
        || (getLeaderId() == NodeAddress.NO_NODE && transfer.isRecent(host.getNowNanos()));
  }

  /** Returns the leader's id, or {@link NodeAddress#NO_NODE}. */
  public int getLeaderId() {
    if (leadership != null) {
      return nodeId;
    }
    return followership == null ? NodeAddress.NO_NODE : followership.getLeaderId();
  }

  /** Returns when a follower last heard from its leader, or {@link Long#MAX_VALUE}. */
  public long getLeaderContactNanos() {
    return followership == null ? Long.MAX_VALUE : followership.getContactNanos();
  }

  /** Returns the index of a leader's first entry in its term. */
  public long getTermStartIndex() {
    return Objects.requireNonNull(leadership).getFirstIndex();
  }

  public long getCommitIndex() {
    return commitIndex;
  }

  /**
   * Returns the highest index that may be served. A leader serves only what its followers can
   * commit without it, so that its failure leaves no session without a replica.
   */
  public long getReadableIndex() {
    return readableIndex;
  }

  /** Returns the proof instant for {@link #getReadableIndex}. */
  public long getProofNanos() {
    return proofs.getProofNanos();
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
    if (planner.updateTarget(voters, epoch) && leadership != null) {
      leadership.updateFollowers(voters);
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
    return leadership != null && isMoving()
        ? planner.computeSettledEpoch(leadership, commitIndex)
        : 0;
  }

  /** Returns which link a move has long been waiting for, if this replica leads; or null. */
  public @Nullable String findMoveBlockedReason() {
    return leadership != null && isMoving() ? planner.findMoveBlockedReason(leadership) : null;
  }

  private boolean isMoving() {
    return hostPeerIds.size() >= planner.getTarget().voters().size();
  }

  /**
   * Returns whether a leader has reported, after {@code sinceNanos}, that all its followers
   * respond.
   */
  public boolean hasLeaderReachedAllSince(long sinceNanos) {
    return followersReachedNanos > sinceNanos;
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
    return leadership == null
        ? commitIndex
        : Math.min(commitIndex, leadership.computeMinMatchIndex());
  }

  /** Returns whether this replica leads, and no quorum has memory to spare for more writes. */
  public boolean isQuorumUnderMemoryPressure() {
    return leadership != null && leadership.isQuorumUnderMemoryPressure();
  }

  /**
   * Returns whether this replica leads and all its responsive followers report {@code
   * acceptsBackfill}.
   */
  public boolean doFollowersAcceptBackfill() {
    return leadership != null && leadership.doFollowersAcceptBackfill();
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
      clearRole();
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
    return canPropose() ? appendOwnEntry(kind, payload) : 0;
  }

  /** Replaces the committed entries up to {@code index} by {@code state}. */
  public void compact(long index, byte[] state) {
    if (index > commitIndex) {
      throw new IllegalArgumentException("index " + index + " exceeds commit index " + commitIndex);
    }
    if (index > log.getSnapshot().index()) {
      storage.compactThrough(index, state);
      advanceReadableIndex(index);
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
    if (leadership != null) {
      leadership.requestHeartbeats();
    } else if (followership != null) {
      followership.requestProof();
    }
    scheduleFlush();
  }

  /**
   * Returns null unless the commit index covers all that the replica has acknowledged or served:
   * after a restart or {@link #repeatRestartRule}, only a later proof shows that. A leader's must
   * also cover the earlier terms and memberships, whose replicas are not asked.
   */
  public @Nullable CommitReport createCommitReport() {
    if (getProofNanos() <= ruleRepeatedNanos) {
      return null;
    }
    if (leadership == null) {
      long matchIndex = followership == null ? 0 : followership.getMatchIndex();
      return new CommitReport(
          getGroupId(), getTerm(), commitIndex, log.getLastIndex(), List.of(), matchIndex);
    }
    return commitIndex < Math.max(leadership.getFirstIndex(), log.getMembershipIndex())
        ? null
        : new CommitReport(
            getGroupId(), getTerm(), commitIndex, log.getLastIndex(), getMembership().voters());
  }

  /**
   * Commits what another replica of this term has committed, a flush before it would say so. Two
   * followers also commit what both have synced, which needs no leader.
   */
  public void adoptCommitIndex(int peerId, CommitReport report) {
    long verifiedIndex = followership == null ? 0 : followership.getVerifiedIndex();
    long index = Math.min(report.commitIndex(), isLeader() ? log.getLastIndex() : verifiedIndex);
    if (followership != null) {
      index =
          Math.max(
              index, followership.computeFollowersCommitIndex(nodeId, peerId, report.matchIndex()));
    }
    if (report.term() == getTerm() && index > readableIndex) {
      commitIndex = Math.max(commitIndex, index);
      scheduleFlush();
      advanceReadableIndex(index);
    }
  }

  /** Voids the votes and acknowledgments of a peer's earlier incarnation. */
  public void onPeerRestarted(int peerId) {
    leaveIdleState();
    if (leadership != null) {
      leadership.resetFollower(peerId);
      transfer.onPeerRestarted(peerId);
    }
    election.onPeerRestarted(peerId);
    if (followership != null && followership.getLeaderId() == peerId) {
      clearRole();
    }
    recovery.onPeerRestarted(peerId);
  }

  /** Treats the replica as restarted, since another process of its node may have acted for it. */
  public void repeatRestartRule() {
    leaveIdleState();
    enterTerm(getTerm(), nodeId);
    ruleRepeatedNanos = host.getNowNanos();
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
        onAppend(append, stamp);
      }
      case AppendReply reply -> onAppendReply(reply, stamp);
      case InstallSnapshot install -> onInstallSnapshot(install, stamp);
      case RaftMessage.Detach _ -> onDetach(peerId);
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
        if (leadership != null) {
          leadership.resetFollower(peerId);
        }
        recovery.onReportRequest(request, peerId, hostPeerIds);
      }
      case Report report -> {
        if (incarnationCheck.addReport(peerId, report)) {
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
    if (leadership != null && leadership.pollHeartbeats(nowNanos)) {
      addLeaderClaim(leadership);
      advanceReadableIndex(readableIndex);
    } else if (followership != null) {
      FrameStamp stamp = followership.getAttachment().pollStamp(nowNanos);
      if (stamp != null) {
        followership.recordContact(stamp.receivedNanos());
        election.onLeaderContact(stamp);
        proofs.addClaim(stamp.echoNanos(), followership.getClaimedIndex());
        advanceReadableIndex(readableIndex);
      }
    }
  }

  /**
   * Returns whether, just after a tick, messages and heartbeats alone maintain the group, and no
   * timer is near.
   */
  public boolean isQuiescent(long nowNanos) {
    if (needsNextTick || !recovery.isComplete()) {
      return false;
    }
    if (leadership != null) {
      return !transfer.isActive()
          && leadership.hasQuorumContactWithin(QUIESCENT_TICK_NANOS, nowNanos);
    }
    return followership != null
        && !followership.isThrottlingLeader()
        && nowNanos - followership.getContactNanos()
            < QUIESCENT_TICK_NANOS + followership.getLeaderPacingNanos();
  }

  /** Returns whether all replicas have every entry, and the group is at its target placement. */
  public boolean isSettled() {
    List<Integer> targetVoters = planner.getTarget().voters();
    return readableIndex == log.getLastIndex()
        && !isFlushScheduled
        && !isMoving()
        && !log.getMembership().isPair()
        && !targetVoters.isEmpty()
        && getLeaderId() == targetVoters.getFirst()
        && (leadership == null
            ? !election.hasRecentPreVote(host.getNowNanos())
            : leadership.getFollowers().stream()
                    .allMatch(follower -> follower.matchIndex == readableIndex)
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
    assert log.getSnapshot().index() <= readableIndex
            && readableIndex <= commitIndex
            && commitIndex <= log.getLastIndex()
        : "the base, readable, commit and last indexes must ascend, but are "
            + List.of(log.getSnapshot().index(), readableIndex, commitIndex, log.getLastIndex());
    applyHeartbeats(nowNanos);
    needsNextTick = readableIndex < previousTickIndex;
    previousTickIndex = log.getLastIndex();
    cutLinks.onTick(log.getMembership(), nowNanos);
    if (followership != null && followership.checkStatus(this::getEligibility)) {
      scheduleFlush();
    }
    storage.storeCommitIndex(commitIndex);
    if (leadership != null || followership != null) {
      pairOverride.recordKnownLeader(
          leadership == null ? nowNanos : leadership.computeQuorumContactNanos());
    }
    recovery.onTick(hostPeerIds, followership != null, nowNanos);
    if (pairOverride.hasRevokedPeer() && recovery.isParticipating()) {
      pairOverride.forceElection();
    }
    if (leadership != null) {
      tickLeader(leadership, nowNanos);
    } else {
      election.onTick(nowNanos);
    }
  }

  /** Lets the WAL's next batch report the new entries as durable. */
  public void requestSync() {
    if (!storage.isDeleted()) {
      storage.requestSync(this::onEntriesDurable);
    }
  }

  /** Creates the appends or the reply for the frames that the host is about to send. */
  public void flush() {
    isFlushScheduled = false;
    if (storage.isDeleted()) {
      return;
    }
    requestSync();
    if (leadership != null) {
      leadership.sendAppends(commitIndex);
    } else if (followership != null) {
      if (!host.canFollowersCommit()) {
        followership.reportNewCommit(commitIndex);
      }
      AppendReply reply = followership.takeReply(commitIndex, this::getEligibility);
      if (reply != null) {
        sendMessage(followership.getLeaderId(), reply);
      }
    }
  }

  /** Stops the replica and removes it from the WAL. */
  public void delete() {
    clearRole();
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

  // Roles

  private final class ElectionRoles implements Election.Roles {
    @Override
    public boolean hasLiveLeader(long nowNanos) {
      return leadership != null
          || (followership != null
              && nowNanos - followership.getContactNanos() < LEADER_LEASE_NANOS);
    }

    @Override
    public int getStaggerCount() {
      boolean isFit = isEligible() && !host.getHeartbeats().getCapacity().isShortOfCpu();
      return planner.getTarget().getRank(nodeId) + (isFit ? 0 : INELIGIBLE_RANK_PENALTY);
    }

    @Override
    public boolean isEligible() {
      return !listener.getEligibility().isBelow(LeaderEligibility.COMPLETE);
    }

    @Override
    public void enterTerm(long term, int votedFor) {
      RaftGroup.this.enterTerm(term, votedFor);
    }

    @Override
    public void clearRole() {
      RaftGroup.this.clearRole();
    }

    @Override
    public void becomeLeader() {
      clearRole();
      leadership = new Leadership(host, storage, listener, planner.getTarget().voters());
      host.getHeartbeats().getCapacity().addLeaders(1);
      host.requestUnpacedFlush();
      if (election.isPeerCutOff(host.getNowNanos())) {
        leadership.deferPreferredTransfer();
      }
      if (!election.getMembership().equals(log.getMembership())) {
        appendMembership(election.getMembership());
      }
      appendEmptyEntry();
    }
  }

  private void enterTerm(long term, int votedFor) {
    if (leadership != null) {
      election.resetTimer();
    }
    clearRole();
    proofs.dropPendingClaims();
    storage.setVote(term, votedFor);
  }

  private void clearRole() {
    boolean wasLeader = leadership != null;
    if (leadership != null) {
      leadership.withdrawClaims();
      host.getHeartbeats().getCapacity().addLeaders(-1);
      cutLinks.recordResignation(leadership);
    } else if (followership != null) {
      sendMessage(followership.getLeaderId(), new RaftMessage.Detach());
    }
    followership = null;
    election.cancelCampaign();
    leadership = null;
    transfer.cancel();
    if (wasLeader) {
      listener.onLeadershipLost();
    }
  }

  // Follower

  /** Accepts the sender as the leader of {@code term}, or tells it that the term is over. */
  private @Nullable FollowerState followLeader(long term, FrameStamp stamp) {
    if (term < getTerm()) {
      sendMessage(stamp.senderId(), new VoteReply(getTerm(), false, false));
      return null;
    }
    if (term > getTerm()) {
      enterTerm(term, NodeAddress.NO_NODE);
    }
    if (leadership != null) {
      throw new IllegalStateException(
          "group %d: nodes %d and %d both lead term %d"
              .formatted(getGroupId(), nodeId, stamp.senderId(), term));
    }
    if (followership == null) {
      clearRole();
      election.onLeaderFound();
      followership =
          new FollowerState(
              host.getHeartbeats().getLink(stamp.senderId()),
              storage,
              listener,
              () -> election.hasRecentPreVote(host.getNowNanos()));
      listener.onLeaderFound();
    }
    followership.recordContact(stamp.receivedNanos());
    election.onLeaderContact(stamp);
    scheduleFlush();
    return followership;
  }

  private void onAppend(Append append, FrameStamp stamp) {
    FollowerState follower = followLeader(append.term(), stamp);
    if (follower == null) {
      return;
    }
    follower.getAttachment().selectSender(stamp);
    follower.storeEntries(append, Math.max(commitIndex, storage.getStoredCommitIndex()));
    if (append.reachesAllFollowers()) {
      followersReachedNanos = stamp.echoNanos();
    }
    proofs.addClaim(
        append.echoNanos() == RaftMessage.FRAME_ECHO ? stamp.echoNanos() : append.echoNanos(),
        append.lastIndex());
    commitIndex =
        Math.max(commitIndex, Math.min(append.commitIndex(), follower.getVerifiedIndex()));
    advanceFollowerCommit(follower);
  }

  private void advanceFollowerCommit(FollowerState follower) {
    commitIndex = Math.max(commitIndex, follower.computePairCommitIndex());
    advanceReadableIndex(commitIndex);
  }

  private void onInstallSnapshot(InstallSnapshot install, FrameStamp stamp) {
    LogSnapshot base = install.base();
    if (followLeader(install.term(), stamp) == null
        || log.matches(base.index(), base.term())
        || !listener.prepareSnapshotInstall(base, install.replicatedOffset())) {
      return;
    }
    log.getEntriesAfter(commitIndex).reversed().forEach(listener::onEntryDiscarded);
    storage.installSnapshot(base);
    commitIndex = base.index();
    readableIndex = base.index();
    listener.onSnapshotInstalled();
  }

  // Leader

  private long appendOwnEntry(LogEntry.Kind kind, byte[] payload) {
    LogEntry entry = new LogEntry(log.getLastIndex() + 1, getTerm(), kind, payload);
    storage.appendEntry(entry);
    Objects.requireNonNull(leadership).recordAppend(entry.index());
    listener.onEntryAppended(entry);
    scheduleFlush();
    return entry.index();
  }

  private long appendEmptyEntry() {
    return appendOwnEntry(LogEntry.Kind.EMPTY, new byte[0]);
  }

  private void appendMembership(Membership membership) {
    LOGGER.info(
        "group {}: the voters become {}, and the learners {}",
        getGroupId(),
        membership.voters(),
        membership.learners());
    ByteWriter payload = new ByteWriter();
    membership.writeTo(payload);
    appendOwnEntry(LogEntry.Kind.MEMBERSHIP, payload.toByteArray());
    Objects.requireNonNull(leadership).updateFollowers(planner.getTarget().voters());
  }

  private void onAppendReply(AppendReply reply, FrameStamp stamp) {
    Leadership leader = leadership;
    FollowerProgress follower =
        leader == null || reply.term() != getTerm() ? null : leader.findFollower(stamp.senderId());
    if (leader == null || follower == null) {
      return;
    }
    follower.recordReply(reply, stamp);
    addLeaderClaim(leader);
    if (follower.isHeartbeatDue || follower.nextIndex <= log.getLastIndex()) {
      scheduleFlush();
    }
    advanceLeaderCommit(leader);
  }

  private void addLeaderClaim(Leadership leader) {
    long confirmedNanos = leader.computeConfirmedNanos();
    proofs.addClaim(confirmedNanos, leader.findLastIndexBefore(confirmedNanos));
  }

  private void onEntriesDurable() {
    scheduleFlush();
    if (leadership != null) {
      advanceLeaderCommit(leadership);
    } else if (followership != null) {
      advanceFollowerCommit(followership);
    }
  }

  private void advanceLeaderCommit(Leadership leader) {
    long quorumIndex = leader.computeCommitIndex();
    long sharedIndex = leader.computeSharedCommitIndex();
    if (quorumIndex > commitIndex) {
      commitIndex = quorumIndex;
      scheduleFlush();
      if (sharedIndex < commitIndex && host.canFollowersCommit()) {
        // Followers report their commit indexes only when they reply for another reason.
        leader.requestHeartbeats();
      }
    }
    advanceReadableIndex(Math.min(commitIndex, sharedIndex));
    transfer.sendTimeoutIfCaughtUp();
  }

  private void tickLeader(Leadership leader, long nowNanos) {
    long silenceEndNanos = host.getHeartbeats().computeSilenceEndNanos(nowNanos);
    if (!leader.hasQuorumContactWithin(CHECK_QUORUM_NANOS, silenceEndNanos)
        && !Reconfiguration.isIrreplaceable(leader, log, commitIndex, host)) {
      // Followers that still hear this leader would otherwise wait a full election timeout.
      transfer.abandonLeadership(leader.findLastRespondingVoter());
      clearRole();
      election.resetTimer();
      return;
    }
    if (leader.requestMissingReplies()) {
      needsNextTick = true;
      scheduleFlush();
    }
    planner.onTick(leader, commitIndex, nowNanos);
  }

  // Shared

  private void onDetach(int peerId) {
    FollowerProgress follower = leadership == null ? null : leadership.findFollower(peerId);
    if (follower != null) {
      follower.attachment.detach();
    } else if (followership != null && followership.getLeaderId() == peerId) {
      followership.getAttachment().detach();
    }
  }

  private LeaderEligibility getEligibility() {
    LeaderEligibility eligibility =
        recovery.isComplete() ? listener.getEligibility() : LeaderEligibility.STALLED;
    // A move cannot end while the leaving voter leads.
    return eligibility == LeaderEligibility.SERVING && cutLinks.hasCutLink() && !isMoving()
        ? LeaderEligibility.COMPLETE
        : eligibility;
  }

  private void advanceReadableIndex(long index) {
    long previousProofNanos = proofs.getProofNanos();
    boolean hasNewEntries = index > readableIndex || commitIndex > reportedCommitIndex;
    readableIndex = Math.max(readableIndex, index);
    reportedCommitIndex = commitIndex;
    proofs.proveClaims(readableIndex);
    if (hasNewEntries || proofs.getProofNanos() > previousProofNanos) {
      listener.onProgress();
    }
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
