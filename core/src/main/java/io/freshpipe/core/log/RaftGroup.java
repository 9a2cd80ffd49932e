package io.freshpipe.core.log;

import io.freshpipe.core.freshness.ProofTracker;
import io.freshpipe.core.log.RaftMessage.Append;
import io.freshpipe.core.log.RaftMessage.AppendReply;
import io.freshpipe.core.log.RaftMessage.InstallBase;
import io.freshpipe.core.log.RaftMessage.Report;
import io.freshpipe.core.log.RaftMessage.ReportRequest;
import io.freshpipe.core.log.RaftMessage.TimeoutNow;
import io.freshpipe.core.log.RaftMessage.VoteReply;
import io.freshpipe.core.log.RaftMessage.VoteRequest;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of a Raft group, with pre-vote, check-quorum, leadership transfer, the {@link
 * RestartRule} and the log's watermark proof. The event loop owns it.
 *
 * <p>A replica has at most one role: a {@link Followership} when it knows the term's leader, a
 * {@link Campaign}, or a {@link Leadership}. Every change of role passes through {@link
 * #clearRole}.
 *
 * <p>Appends and their replies are created only in {@link #flush}, after the echo that their frame
 * carries was received. The watermark proof depends on that order.
 */
public final class RaftGroup {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftGroup.class);
  private static final long MILLISECOND = 1_000_000;
  private static final long LEADER_LEASE_NANOS = 250 * MILLISECOND;
  private static final long CHECK_QUORUM_NANOS = 800 * MILLISECOND;
  private static final long RECONFIGURATION_INTERVAL_NANOS = 50 * MILLISECOND;

  private final RaftHost host;
  private final GroupStorage storage;
  private final RaftLog log;
  private final RaftListener listener;
  private final int nodeId;
  private final ProofTracker proofs = new ProofTracker();
  private final ElectionTimer electionTimer;
  private final LeadershipTransfer transfer;
  private Reconfiguration target = Reconfiguration.NONE;
  private List<Integer> hostPeerIds = List.of();
  private @Nullable RestartRule restartRule;
  private @Nullable Followership followership;
  private @Nullable Campaign campaign;
  private @Nullable Leadership leadership;
  private long commitIndex;
  private long readableIndex;
  private long reconfigurationDeadlineNanos;
  private boolean isFlushScheduled;
  private boolean isClosed;

  /** A pre-vote or an election for {@code term}, with the voters that have agreed. */
  private record Campaign(long term, boolean preVote, Set<Integer> grants) {}

  public RaftGroup(RaftHost host, GroupStorage storage, RaftListener listener) {
    this.host = host;
    this.storage = storage;
    this.log = storage.getLog();
    this.listener = listener;
    nodeId = host.getNodeId();
    electionTimer = new ElectionTimer(host);
    transfer = new LeadershipTransfer(host, storage);
    restartRule = new RestartRule(nodeId, host.getRandom().nextLong());
    commitIndex = log.getBase().index();
    readableIndex = commitIndex;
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

  /** Returns the leader's id, or {@link NodeAddress#NO_NODE}. */
  public int getLeaderId() {
    if (leadership != null) {
      return nodeId;
    }
    return followership == null ? NodeAddress.NO_NODE : followership.getLeaderId();
  }

  public long getCommitIndex() {
    return commitIndex;
  }

  /**
   * Returns the highest index that may be served. A leader serves only what a follower knows to be
   * committed, so that its failure leaves no session without a replica.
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

  public long getDurableIndex() {
    return storage.getDurableIndex();
  }

  public LogBase getBase() {
    return log.getBase();
  }

  /** Returns an entry after the base. */
  public LogEntry getEntry(long index) {
    return log.getEntry(index);
  }

  /** Returns the memory of the entries that the log holds in {@code (afterIndex, throughIndex]}. */
  public long getBytesBetween(long afterIndex, long throughIndex) {
    return log.getBytesBetween(afterIndex, throughIndex);
  }

  public Membership getMembership() {
    return log.getMembership();
  }

  /** Sets the voters, preferred leader first, toward which a leader moves the group. */
  public void setTarget(List<Integer> voters, long epoch) {
    target = new Reconfiguration(voters, epoch);
  }

  /** Sets the nodes that may hold a replica, which one with an empty or old disk asks first. */
  public void setHosts(List<Integer> hostIds) {
    hostPeerIds = hostIds.stream().filter(hostId -> hostId != nodeId).toList();
  }

  /** Returns the other nodes that may hold a replica. */
  public List<Integer> getHostPeerIds() {
    return hostPeerIds;
  }

  /** Returns the epoch whose voters are committed and hold all data, or 0 during a move. */
  public long getSettledEpoch() {
    return log.getMembershipIndex() <= commitIndex && target.isReachedBy(log.getMembership())
        ? target.epoch()
        : 0;
  }

  /** Returns the lowest index that a responsive follower has, or the commit index if lower. */
  public long getReplicatedIndex() {
    return leadership == null
        ? commitIndex
        : Math.min(commitIndex, leadership.computeMinMatchIndex());
  }

  /** Returns whether this replica leads, and no quorum has memory to spare for more writes. */
  public boolean isQuorumShortOfMemory() {
    return leadership != null && leadership.isQuorumShortOfMemory();
  }

  /** Returns whether this replica leads and all its responsive followers consent to backfill. */
  public boolean doFollowersAcceptBackfill() {
    return leadership != null && leadership.doFollowersAcceptBackfill();
  }

  /** Returns why the restart rule keeps this replica out of the group, or null. */
  public @Nullable String getBlockedReason() {
    return restartRule == null || isParticipating() ? null : restartRule.describeWait(log);
  }

  /**
   * Lets a blocked replica take part without the missing reports. If its disk is empty or old,
   * acknowledged writes can be lost. Returns whether it was blocked.
   */
  public boolean trustDisk() {
    if (restartRule == null
        || isParticipating()
        || restartRule.findNewestMembership(log).voters().isEmpty()) {
      return false;
    }
    restartRule.setFloorFromReports(log);
    joinGroup(restartRule);
    return true;
  }

  /** Appends an entry, and returns its index; or 0 unless {@link #canPropose}. */
  public long propose(byte[] payload) {
    return canPropose() ? appendOwnEntry(LogEntry.Kind.DATA, payload) : 0;
  }

  /** Replaces the committed entries up to {@code index} by {@code state}. */
  public void compact(long index, byte[] state) {
    if (index > commitIndex) {
      throw new IllegalArgumentException("index " + index + " exceeds commit index " + commitIndex);
    }
    if (index > log.getBase().index()) {
      storage.compactThrough(index, state);
      advanceReadableIndex(index);
    }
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

  /** Voids the votes and acknowledgments of a peer's earlier incarnation. */
  public void onPeerRestarted(int peerId) {
    if (leadership != null) {
      leadership.resetFollower(peerId);
      transfer.onPeerRestarted(peerId);
    }
    if (campaign != null) {
      campaign.grants().remove(peerId);
    }
    if (followership != null && followership.getLeaderId() == peerId) {
      clearRole();
    }
    if (restartRule != null) {
      restartRule.expireRound();
    }
  }

  public void onMessage(RaftMessage message, FrameStamp stamp) {
    int peerId = stamp.senderId();
    if (!isParticipating() && !(message instanceof ReportRequest || message instanceof Report)) {
      return;
    }
    switch (message) {
      case Append append -> onAppend(append, stamp);
      case AppendReply reply -> onAppendReply(reply, stamp);
      case InstallBase install -> onInstallBase(install, stamp);
      case VoteRequest request -> onVoteRequest(request, stamp);
      case VoteReply reply -> onVoteReply(reply, peerId);
      case TimeoutNow timeout -> {
        if (timeout.term() == getTerm() && canCampaign()) {
          startElection(true);
        }
      }
      case ReportRequest request -> onReportRequest(request, peerId);
      case Report report -> onReport(report, peerId);
    }
  }

  /** Runs the timers, and sends heartbeats. */
  public void onTick(long nowNanos) {
    if (restartRule != null) {
      continueRestart(restartRule, nowNanos);
    }
    if (leadership != null) {
      tickLeader(leadership, nowNanos);
    } else if (electionTimer.isExpired(nowNanos) && isParticipating()) {
      clearRole();
      if (canCampaign()) {
        startPreVote();
      }
    }
  }

  /** Creates the appends or the reply for the frames that the host is about to send. */
  public void flush() {
    isFlushScheduled = false;
    if (isClosed) {
      return;
    }
    storage.requestSync(this::onEntriesDurable);
    if (leadership != null) {
      leadership.sendAppends(commitIndex);
    } else if (followership != null) {
      AppendReply reply =
          followership.takeReply(
              commitIndex, restartRule == null ? listener.getFitness() : Fitness.STALLED);
      if (reply != null) {
        sendMessage(followership.getLeaderId(), reply);
      }
    }
  }

  /** Stops the replica and removes it from the WAL. */
  public void delete() {
    clearRole();
    isClosed = true;
    host.getWal().removeGroup(getGroupId());
  }

  // Restart rule

  private boolean isParticipating() {
    return restartRule == null || restartRule.getVoteFloor() != null;
  }

  private void continueRestart(RestartRule rule, long nowNanos) {
    LogPosition voteFloor = rule.getVoteFloor();
    if (voteFloor != null && log.getLastPosition().compareTo(voteFloor) >= 0) {
      restartRule = null;
    } else if (rule.isRoundDue(nowNanos) && (followership == null || voteFloor == null)) {
      for (int peerId : rule.startRound(log, hostPeerIds, nowNanos)) {
        sendMessage(peerId, new ReportRequest(rule.getStartId()));
      }
    }
  }

  private void onReportRequest(ReportRequest request, int peerId) {
    // The peer's replica may have been deleted and created again within one incarnation.
    if (leadership != null) {
      leadership.resetFollower(peerId);
    }
    sendMessage(
        peerId,
        new Report(request.startId(), getTerm(), log.getLastPosition(), log.getMembership()));
  }

  private void onReport(Report report, int peerId) {
    if (restartRule == null) {
      return;
    }
    boolean wasParticipating = isParticipating();
    restartRule.addReport(peerId, report, log);
    if (!wasParticipating && isParticipating()) {
      joinGroup(restartRule);
    }
  }

  private void joinGroup(RestartRule rule) {
    // A vote for itself stands for any vote that an earlier incarnation cast in this term.
    storage.setVote(Math.max(getTerm(), rule.getHighestTerm()), nodeId);
    resetElectionTimer();
  }

  // Elections

  private boolean canCampaign() {
    return restartRule == null && log.getMembership().isVoter(nodeId);
  }

  private void resetElectionTimer() {
    electionTimer.startElectionTimeout(target.getRank(nodeId), listener.getFitness());
  }

  private void startPreVote() {
    campaign = new Campaign(getTerm() + 1, true, new TreeSet<>(List.of(nodeId)));
    electionTimer.startCampaignTimeout();
    sendToVoters(new VoteRequest(getTerm() + 1, log.getLastPosition(), true, false));
  }

  private void startElection(boolean isTransfer) {
    if (!isTransfer && getTerm() > 1) {
      LOGGER.info("group {}: starting an election for term {}", getGroupId(), getTerm() + 1);
    }
    enterTerm(getTerm() + 1, nodeId);
    campaign = new Campaign(getTerm(), false, new TreeSet<>(List.of(nodeId)));
    electionTimer.increaseBackoff();
    electionTimer.startCampaignTimeout();
    VoteRequest request = new VoteRequest(getTerm(), log.getLastPosition(), false, isTransfer);
    runWhenDurable(() -> sendToVoters(request));
  }

  private void onVoteRequest(VoteRequest request, FrameStamp stamp) {
    int candidateId = stamp.senderId();
    boolean hasLiveLeader =
        leadership != null
            || (followership != null
                && stamp.receivedNanos() - followership.getContactNanos() < LEADER_LEASE_NANOS);
    if (hasLiveLeader && !request.transfer()) {
      return;
    }
    if (!request.preVote() && request.term() > getTerm()) {
      enterTerm(request.term(), NodeAddress.NO_NODE);
    }
    LogPosition voteFloor = restartRule == null ? null : restartRule.getVoteFloor();
    boolean isLogRecent =
        request.position().compareTo(log.getLastPosition()) >= 0
            && (voteFloor == null || request.position().compareTo(voteFloor) >= 0);
    boolean isVoteFree =
        request.preVote()
            ? request.term() > getTerm()
            : request.term() == getTerm() && storage.getVotedFor() == NodeAddress.NO_NODE;
    if (!isLogRecent || !isVoteFree) {
      sendMessage(candidateId, new VoteReply(getTerm(), request.preVote(), false));
    } else if (request.preVote()) {
      sendMessage(candidateId, new VoteReply(request.term(), true, true));
    } else {
      storage.setVote(getTerm(), candidateId);
      clearRole();
      resetElectionTimer();
      runWhenDurable(
          () -> {
            resetElectionTimer();
            sendMessage(candidateId, new VoteReply(request.term(), false, true));
          });
    }
  }

  private void onVoteReply(VoteReply reply, int voterId) {
    if (!reply.granted()) {
      if (reply.term() > getTerm()) {
        enterTerm(reply.term(), NodeAddress.NO_NODE);
      }
      return;
    }
    if (campaign == null
        || campaign.term() != reply.term()
        || campaign.preVote() != reply.preVote()
        || !log.getMembership().isVoter(voterId)) {
      return;
    }
    campaign.grants().add(voterId);
    if (campaign.grants().size() < log.getMembership().getQuorumSize()) {
      return;
    }
    if (campaign.preVote()) {
      startElection(false);
    } else {
      clearRole();
      electionTimer.resetBackoff();
      leadership = new Leadership(host, storage, listener);
      appendOwnEntry(LogEntry.Kind.EMPTY, new byte[0]);
    }
  }

  private void enterTerm(long term, int votedFor) {
    if (leadership != null) {
      resetElectionTimer();
    }
    clearRole();
    proofs.dropPendingClaims();
    storage.setVote(term, votedFor);
  }

  private void clearRole() {
    boolean wasLeader = leadership != null;
    followership = null;
    campaign = null;
    leadership = null;
    transfer.cancel();
    if (wasLeader) {
      listener.onLeadershipLost();
    }
  }

  // Follower

  /** Accepts the sender as the leader of {@code term}, or tells it that the term is over. */
  private @Nullable Followership followLeader(long term, FrameStamp stamp) {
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
      electionTimer.resetBackoff();
      followership = new Followership(stamp.senderId(), storage, listener);
    }
    followership.recordContact(stamp.receivedNanos());
    resetElectionTimer();
    scheduleFlush();
    return followership;
  }

  private void onAppend(Append append, FrameStamp stamp) {
    Followership follower = followLeader(append.term(), stamp);
    if (follower == null) {
      return;
    }
    follower.storeEntries(append, commitIndex);
    proofs.addClaim(
        append.echoNanos() == RaftMessage.FRAME_ECHO ? stamp.echoNanos() : append.echoNanos(),
        append.lastIndex());
    commitIndex =
        Math.max(commitIndex, Math.min(append.commitIndex(), follower.getVerifiedIndex()));
    advanceFollowerCommit(follower);
  }

  private void advanceFollowerCommit(Followership follower) {
    commitIndex = Math.max(commitIndex, follower.computePairCommitIndex());
    advanceReadableIndex(commitIndex);
  }

  private void onInstallBase(InstallBase install, FrameStamp stamp) {
    LogBase base = install.base();
    if (followLeader(install.term(), stamp) == null
        || log.matches(base.index(), base.term())
        || !listener.prepareBaseInstall(base, install.replicatedOffset())) {
      return;
    }
    log.getEntriesAfter(commitIndex).reversed().forEach(listener::onEntryDiscarded);
    storage.installBase(base);
    commitIndex = base.index();
    readableIndex = base.index();
    listener.onBaseInstalled();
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

  private void onAppendReply(AppendReply reply, FrameStamp stamp) {
    Leadership leader = leadership;
    FollowerProgress follower =
        leader == null || reply.term() != getTerm() ? null : leader.findFollower(stamp.senderId());
    if (leader == null || follower == null) {
      return;
    }
    follower.recordReply(reply, stamp);
    long confirmedNanos = leader.computeConfirmedNanos();
    proofs.addClaim(confirmedNanos, leader.findLastIndexBefore(confirmedNanos));
    if (follower.isHeartbeatDue || follower.nextIndex <= log.getLastIndex()) {
      scheduleFlush();
    }
    advanceLeaderCommit(leader);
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
    if (quorumIndex > commitIndex) {
      commitIndex = quorumIndex;
      scheduleFlush();
    }
    advanceReadableIndex(Math.min(commitIndex, leader.computeSharedCommitIndex()));
    transfer.sendTimeoutIfCaughtUp();
  }

  private void tickLeader(Leadership leader, long nowNanos) {
    if (nowNanos - leader.computeQuorumContactNanos() > CHECK_QUORUM_NANOS) {
      // Followers that still hear this leader would otherwise wait a full election timeout.
      sendMessage(leader.findLastRespondingVoter().nodeId, new TimeoutNow(getTerm()));
      clearRole();
      resetElectionTimer();
      return;
    }
    leader.requestHeartbeats();
    scheduleFlush();
    transfer.cancelIfExpired(nowNanos);
    if (transfer.isActive()
        || nowNanos < reconfigurationDeadlineNanos
        || commitIndex < Math.max(leader.getFirstIndex(), log.getMembershipIndex())) {
      return;
    }
    reconfigurationDeadlineNanos = nowNanos + RECONFIGURATION_INTERVAL_NANOS;
    Membership next =
        getSettledEpoch() == target.epoch() ? null : target.planMembership(leader, log, nowNanos);
    if (next != null) {
      ByteWriter payload = new ByteWriter();
      next.writeTo(payload);
      appendOwnEntry(LogEntry.Kind.MEMBERSHIP, payload.toByteArray());
      leader.updateFollowers();
    } else if (transfer.canStart(leader, nowNanos)) {
      FollowerProgress successor =
          target.selectSuccessor(nodeId, listener.getFitness(), leader, log, nowNanos);
      if (successor != null) {
        transfer.start(successor, nowNanos);
      }
    }
  }

  // Shared

  private void advanceReadableIndex(long index) {
    readableIndex = Math.max(readableIndex, index);
    proofs.proveClaims(readableIndex);
    listener.onProgress();
  }

  private void scheduleFlush() {
    if (!isFlushScheduled && !isClosed) {
      isFlushScheduled = true;
      host.scheduleFlush(this);
    }
  }

  private void runWhenDurable(Runnable action) {
    host.getWal()
        .runWhenDurable(
            () -> {
              if (!isClosed) {
                action.run();
              }
            });
  }

  private void sendToVoters(RaftMessage message) {
    for (int voter : log.getMembership().voters()) {
      if (voter != nodeId) {
        sendMessage(voter, message);
      }
    }
  }

  private void sendMessage(int peerId, RaftMessage message) {
    host.sendMessage(peerId, getGroupId(), message);
  }
}
