package io.freshpipe.core.consensus.raft;

import io.freshpipe.core.consensus.raft.RaftMessage.Append;
import io.freshpipe.core.consensus.raft.RaftMessage.AppendReply;
import io.freshpipe.core.consensus.raft.RaftMessage.InstallSnapshot;
import io.freshpipe.core.consensus.raft.RaftMessage.VoteReply;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The role of one replica of a {@link RaftGroup}, and the replication that depends on it.
 *
 * <p>A replica has at most one role: a {@link FollowerState} when it knows the term's leader, a
 * campaign in its {@link Election}, or a {@link Leadership}. Every change of role passes through
 * {@link #clearRole}.
 */
final class RaftRoles implements Election.Roles {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftRoles.class);
  private static final long MILLISECOND = 1_000_000;
  private static final long LEADER_LEASE_NANOS = 250 * MILLISECOND;
  private static final long CHECK_QUORUM_NANOS = 500 * MILLISECOND;
  private static final int INELIGIBLE_RANK_PENALTY = 2;

  final Election election;
  final LeadershipTransfer transfer;
  final IncarnationCheck incarnationCheck;
  final LeaderPlanner planner;
  final CutLinkCheck cutLinks;
  final CommitTracker commits;

  // Only this class sets them.
  @Nullable FollowerState followership;
  @Nullable Leadership leadership;

  private final RaftHost host;
  private final GroupStorage storage;
  private final RaftLog log;
  private final RaftListener listener;
  private final Runnable flushScheduler;
  private long followersReachedNanos;
  // The newest entry that another follower may have forwarded.
  private LogPosition forwardedPosition = LogPosition.EMPTY;

  RaftRoles(
      RaftHost host,
      GroupStorage storage,
      RaftListener listener,
      RestartRecovery recovery,
      Runnable flushScheduler) {
    this.host = host;
    this.storage = storage;
    this.log = storage.getLog();
    this.listener = listener;
    this.flushScheduler = flushScheduler;
    cutLinks = new CutLinkCheck(host);
    commits = new CommitTracker(host, storage, listener, flushScheduler);
    election = new Election(host, storage, recovery, this);
    transfer = new LeadershipTransfer(host, storage);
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
  }

  long getFollowersReachedNanos() {
    return followersReachedNanos;
  }

  @Override
  public boolean hasLiveLeader(long nowNanos) {
    return leadership != null
        || (followership != null && nowNanos - followership.getContactNanos() < LEADER_LEASE_NANOS);
  }

  @Override
  public int getStaggerCount(int failedLeaderId) {
    List<Integer> rivalIds = new ArrayList<>(planner.getTarget().voters());
    rivalIds.removeAll(List.of(host.getNodeId(), failedLeaderId));
    boolean isFit =
        isEligible() && !host.getHeartbeats().hasLessCpuThan(rivalIds, host.getNowNanos());
    int rank = planner.getTarget().getRank(host.getNodeId());
    // A failed second choice leaves no gap, in which the third would tie with an unfit first.
    boolean followsGap = planner.getTarget().getRank(failedLeaderId) == 1 && rank > 1;
    return rank - (followsGap ? 1 : 0) + (isFit ? 0 : INELIGIBLE_RANK_PENALTY);
  }

  @Override
  public boolean isEligible() {
    return !listener.getEligibility().isBelow(LeaderEligibility.COMPLETE);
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

  @Override
  public void enterTerm(long term, int votedFor) {
    if (leadership != null) {
      election.resetTimer();
    }
    clearRole();
    commits.onTermChanged();
    storage.setVote(term, votedFor);
  }

  @Override
  public void clearRole() {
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

  void onPeerRestarted(int peerId) {
    if (leadership != null) {
      leadership.resetFollower(peerId);
      transfer.onPeerRestarted(peerId);
    }
    election.onPeerRestarted(peerId);
    if (followership != null && followership.getLeaderId() == peerId) {
      clearRole();
    }
  }

  void applyHeartbeats(long nowNanos) {
    if (leadership != null && leadership.pollHeartbeats(nowNanos)) {
      commits.onFollowerHeartbeats(leadership);
    } else if (followership != null) {
      FrameStamp stamp = followership.getAttachment().pollStamp(nowNanos);
      if (stamp != null) {
        followership.recordContact(stamp.receivedNanos());
        election.onLeaderContact(stamp);
        commits.onLeaderHeartbeat(stamp, followership);
      }
    }
  }

  void onDetach(int peerId) {
    FollowerProgress follower = leadership == null ? null : leadership.findFollower(peerId);
    if (follower != null) {
      follower.attachment.detach();
    } else if (followership != null && followership.getLeaderId() == peerId) {
      followership.getAttachment().detach();
    }
  }

  void onEntriesDurable() {
    flushScheduler.run();
    if (leadership != null) {
      advanceLeaderCommit(leadership);
    } else if (followership != null) {
      commits.advanceFollowerCommit(followership);
    }
  }

  /** See {@link RaftGroup#adoptCommitIndex}. */
  void onCommitReport(int peerId, CommitReport report) {
    if (report.term() != storage.getTerm()) {
      return;
    }
    if (leadership != null) {
      commits.adoptCommitIndex(Math.min(report.commitIndex(), log.getLastIndex()));
    } else if (followership != null) {
      commits.adoptCommitIndex(
          Math.max(
              Math.min(report.commitIndex(), followership.getVerifiedIndex()),
              followership.computeFollowersCommitIndex(
                  host.getNodeId(), peerId, report.matchIndex())));
      forwardMissingEntries(followership, peerId, report);
    }
  }

  /** Sends a leader's appends, or a follower's reply. */
  void sendDueMessages(Supplier<LeaderEligibility> eligibility) {
    long commitIndex = commits.getCommitIndex();
    if (leadership != null) {
      leadership.sendAppends(commitIndex);
    } else if (followership != null) {
      if (!host.canFollowersCommit()) {
        followership.reportNewCommit(commitIndex);
      }
      AppendReply reply = followership.takeReply(commitIndex, eligibility);
      if (reply != null) {
        sendMessage(followership.getLeaderId(), reply);
      }
    }
  }

  // Follower

  void onAppend(Append append, FrameStamp stamp) {
    FollowerState follower = followLeader(append.term(), stamp);
    if (follower == null) {
      return;
    }
    follower.getAttachment().selectSender(stamp);
    follower.storeEntries(
        append,
        computeKnownCommitIndex(),
        append.term() == forwardedPosition.term()
            && append.lastIndex() < forwardedPosition.index());
    if (append.reachesAllFollowers()) {
      followersReachedNanos = stamp.echoNanos();
    }
    commits.onAppend(append, stamp, follower);
  }

  void onForwardedEntries(RaftMessage.ForwardedEntries forwarded) {
    if (followership != null && forwarded.term() == storage.getTerm()) {
      followership.storeForwardedEntries(forwarded, computeKnownCommitIndex());
      LogPosition end = new LogPosition(forwarded.term(), followership.getVerifiedIndex());
      forwardedPosition = end.compareTo(forwardedPosition) > 0 ? end : forwardedPosition;
      flushScheduler.run();
      host.requestUnpacedFlush();
    }
  }

  void onInstallSnapshot(InstallSnapshot install, FrameStamp stamp) {
    LogSnapshot base = install.base();
    if (followLeader(install.term(), stamp) == null
        || log.matches(base.index(), base.term())
        || !listener.prepareSnapshotInstall(base, install.replicatedOffset())) {
      return;
    }
    log.getEntriesAfter(commits.getCommitIndex()).reversed().forEach(listener::onEntryDiscarded);
    storage.installSnapshot(base);
    commits.skipToSnapshot();
    listener.onSnapshotInstalled();
  }

  private long computeKnownCommitIndex() {
    return Math.max(commits.getCommitIndex(), storage.getStoredCommitIndex());
  }

  /** A silent leader may have served an entry that only it and this replica have. */
  private void forwardMissingEntries(FollowerState follower, int peerId, CommitReport report) {
    if (follower.getVerifiedIndex() <= commits.getCommitIndex()
        || host.getNowNanos() - follower.getContactNanos()
            <= RaftGroup.LEADER_SILENCE_NANOS + follower.getLeaderPacingNanos()
        || !host.canFollowersCommit()
        || !host.canSendEntries(peerId)) {
      return;
    }
    RaftMessage entries = follower.selectMissingEntries(report, host.getMaxAppendBytes());
    if (entries != null) {
      sendMessage(peerId, entries);
      host.requestUnpacedFlush();
    }
  }

  /** Accepts the sender as the leader of {@code term}, or tells it that the term is over. */
  private @Nullable FollowerState followLeader(long term, FrameStamp stamp) {
    if (term < storage.getTerm()) {
      sendMessage(stamp.senderId(), new VoteReply(storage.getTerm(), false, false));
      return null;
    }
    if (term > storage.getTerm()) {
      enterTerm(term, NodeAddress.NO_NODE);
    }
    if (leadership != null) {
      throw new IllegalStateException(
          "group %d: nodes %d and %d both lead term %d"
              .formatted(storage.getGroupId(), host.getNodeId(), stamp.senderId(), term));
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
    flushScheduler.run();
    return followership;
  }

  // Leader

  long appendOwnEntry(LogEntry.Kind kind, byte[] payload) {
    LogEntry entry = new LogEntry(log.getLastIndex() + 1, storage.getTerm(), kind, payload);
    storage.appendEntry(entry);
    Objects.requireNonNull(leadership).recordAppend(entry.index());
    listener.onEntryAppended(entry);
    flushScheduler.run();
    return entry.index();
  }

  void onAppendReply(AppendReply reply, FrameStamp stamp) {
    Leadership leader = leadership;
    FollowerProgress follower =
        leader == null || reply.term() != storage.getTerm()
            ? null
            : leader.findFollower(stamp.senderId());
    if (leader == null || follower == null) {
      return;
    }
    follower.recordReply(reply, stamp);
    commits.addLeaderClaim(leader);
    if (follower.isHeartbeatDue || follower.nextIndex <= log.getLastIndex()) {
      flushScheduler.run();
    }
    advanceLeaderCommit(leader);
  }

  /** Returns whether a follower needs more than its link's heartbeat. */
  boolean tickLeader(Leadership leader, long nowNanos) {
    long commitIndex = commits.getCommitIndex();
    long silenceEndNanos = host.getHeartbeats().computeSilenceEndNanos(nowNanos);
    if (!leader.hasQuorumContactWithin(CHECK_QUORUM_NANOS, silenceEndNanos)
        && !Reconfiguration.isIrreplaceable(leader, log, commitIndex, host)) {
      // Followers that still hear this leader would otherwise wait a full election timeout.
      transfer.abandonLeadership(leader.findLastRespondingVoter());
      clearRole();
      election.resetTimer();
      return false;
    }
    boolean isAppendDue = leader.requestMissingReplies();
    if (isAppendDue) {
      flushScheduler.run();
    }
    planner.onTick(leader, commitIndex, nowNanos);
    return isAppendDue;
  }

  private long appendEmptyEntry() {
    return appendOwnEntry(LogEntry.Kind.EMPTY, new byte[0]);
  }

  private void appendMembership(Membership membership) {
    LOGGER.info(
        "group {}: the voters become {}, and the learners {}",
        storage.getGroupId(),
        membership.voters(),
        membership.learners());
    ByteWriter payload = new ByteWriter();
    membership.writeTo(payload);
    appendOwnEntry(LogEntry.Kind.MEMBERSHIP, payload.toByteArray());
    Objects.requireNonNull(leadership).updateFollowers(planner.getTarget().voters());
  }

  private void advanceLeaderCommit(Leadership leader) {
    commits.advanceLeaderCommit(leader);
    transfer.sendTimeoutIfCaughtUp();
  }

  private void sendMessage(int peerId, RaftMessage message) {
    host.sendMessage(peerId, storage.getGroupId(), message);
  }
}
