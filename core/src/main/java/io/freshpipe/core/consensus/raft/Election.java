package io.freshpipe.core.consensus.raft;

import io.freshpipe.core.consensus.raft.RaftMessage.VoteReply;
import io.freshpipe.core.consensus.raft.RaftMessage.VoteRequest;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's part in elections: its own campaigns, with pre-vote, and its votes for others.
 *
 * <p>The candidate and the voters sync their votes in parallel, and each vote counts once it is
 * durable. A replica whose vote is not yet durable neither starts nor grants a pre-vote, so a slow
 * sync cannot make an election fail that needs it.
 */
final class Election {
  private static final Logger LOGGER = LoggerFactory.getLogger(Election.class);

  /** A write can wait for two commits, so with a longer round trip it would take about 1 s. */
  private static final long SLOW_LEADER_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private static final long SLOW_LEADER_PRE_VOTE_INTERVAL_NANOS =
      TimeUnit.MILLISECONDS.toNanos(100);

  /** A voter whose pre-votes go on for this long beside a live leader has lost its link to it. */
  private static final long CUT_LINK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A leader that is heard more often runs, even if a firewall refuses connections to it. */
  private static final long MIN_EXIT_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  private final RaftHost host;
  private final GroupStorage storage;
  private final RaftLog log;
  private final RestartRecovery recovery;
  private final Roles roles;
  private final ElectionTimer timer;
  private final int nodeId;
  private @Nullable Campaign preVote;
  // It outlasts its timeout, so that late votes count until the term ends.
  private @Nullable Campaign candidacy;
  private int unsyncedVoteCount;
  private @Nullable Membership forcedMembership;
  private boolean isLeaderSlow;
  private int leaderId = NodeAddress.NO_NODE;
  // When the leader's last frame arrived, plus the time for which it may hold the next one back.
  private long leaderSilenceStartNanos;
  // The first and last of the latest series of pre-votes that arrived beside a live leader.
  private long firstPreVoteNanos;
  private long lastPreVoteNanos;
  private long nextSlowLeaderPreVoteNanos;
  private long preVoteStartNanos;

  /** The replica's roles, which an election reads and changes. */
  interface Roles {
    /** Returns whether the replica leads, or has lately heard from a leader. */
    boolean hasLiveLeader(long nowNanos);

    /**
     * Returns how many stagger intervals the replica waits, so that a better one campaigns first.
     */
    int getStaggerCount(int failedLeaderId);

    /** Returns whether the replica holds all data, and is not stalled. */
    boolean isEligible();

    void enterTerm(long term, int votedFor);

    void clearRole();

    void becomeLeader();
  }

  /** A pre-vote or an election for {@code term}, with the voters that have agreed. */
  private record Campaign(long term, Set<Integer> grants) {}

  Election(RaftHost host, GroupStorage storage, RestartRecovery recovery, Roles roles) {
    this.host = host;
    this.storage = storage;
    this.log = storage.getLog();
    this.recovery = recovery;
    this.roles = roles;
    timer = new ElectionTimer(host);
    nodeId = host.getNodeId();
  }

  void resetTimer() {
    timer.startElectionTimeout(host.getNowNanos());
  }

  void onLeaderContact(FrameStamp stamp) {
    long pacingNanos = host.getHeartbeats().getLink(stamp.senderId()).getPeerPacingNanos();
    leaderId = stamp.senderId();
    leaderSilenceStartNanos = stamp.receivedNanos() + pacingNanos;
    timer.startElectionTimeout(leaderSilenceStartNanos);
    isLeaderSlow = stamp.computeRoundTripNanos() > SLOW_LEADER_NANOS + pacingNanos;
    if (!isLeaderSlow && !isPeerCutOff(stamp.receivedNanos())) {
      cancelCampaign();
    }
  }

  void onLeaderFound() {
    leaderId = NodeAddress.NO_NODE;
    timer.resetBackoff();
    isLeaderSlow = false;
    firstPreVoteNanos = lastPreVoteNanos;
    forcedMembership = null;
  }

  /** Campaigns among these voters instead of the log's, until there is a leader. */
  void forceMembership(Membership membership) {
    forcedMembership = membership;
  }

  Membership getMembership() {
    return Objects.requireNonNullElse(forcedMembership, log.getMembership());
  }

  /** Returns whether another voter reaches this replica, but not the leader. */
  boolean isPeerCutOff(long nowNanos) {
    return lastPreVoteNanos - firstPreVoteNanos > CUT_LINK_NANOS && hasRecentPreVote(nowNanos);
  }

  void cancelCampaign() {
    preVote = null;
    candidacy = null;
  }

  void onPeerRestarted(int peerId) {
    Stream.of(preVote, candidacy)
        .filter(Objects::nonNull)
        .forEach(campaign -> campaign.grants().remove(peerId));
  }

  /**
   * Starts a pre-vote if the timer has expired, or the leader is slow or misses a voter. The
   * replica must not be the leader.
   */
  void onTick(long nowNanos) {
    detectLeaderExit(nowNanos);
    if (unsyncedVoteCount > 0) {
      return;
    }
    if (timer.isExpired(
            host.getHeartbeats().computeSilenceEndNanos(nowNanos),
            () -> roles.getStaggerCount(leaderId))
        && recovery.isParticipating()) {
      if (candidacy == null) {
        roles.clearRole();
      }
      if (canCampaign()) {
        timer.startCampaignTimeout();
        startPreVote();
      }
    } else if ((isLeaderSlow || isPeerCutOff(nowNanos))
        && nowNanos >= nextSlowLeaderPreVoteNanos
        && !host.getHeartbeats().hasStalledSince(nowNanos - SLOW_LEADER_NANOS)
        && roles.hasLiveLeader(nowNanos)
        && roles.isEligible()
        && canCampaign()) {
      // The replica goes on following until a quorum agrees.
      nextSlowLeaderPreVoteNanos = nowNanos + SLOW_LEADER_PRE_VOTE_INTERVAL_NANOS;
      startPreVote();
    }
  }

  void onTimeoutNow(long term) {
    if (term == storage.getTerm() && canCampaign()) {
      startElection(true);
    }
  }

  void onVoteRequest(VoteRequest request, FrameStamp stamp) {
    int candidateId = stamp.senderId();
    detectLeaderExit(stamp.receivedNanos());
    if (request.preVote()
        && log.getMembership().isVoter(candidateId)
        && roles.hasLiveLeader(stamp.receivedNanos())) {
      if (!hasRecentPreVote(stamp.receivedNanos())) {
        firstPreVoteNanos = stamp.receivedNanos();
      }
      lastPreVoteNanos = stamp.receivedNanos();
    }
    if (roles.hasLiveLeader(stamp.receivedNanos()) && !request.transfer() && !isLeaderSlow) {
      return;
    }
    if (!request.preVote() && request.term() > storage.getTerm()) {
      roles.enterTerm(request.term(), NodeAddress.NO_NODE);
    }
    long term = storage.getTerm();
    boolean isLogRecent =
        request.position().compareTo(log.getLastPosition()) >= 0
            && recovery.isVoteFloorReachedBy(request.position());
    boolean isVoteFree =
        request.preVote()
            ? request.term() > term && unsyncedVoteCount == 0 && !outranksCandidate(request, stamp)
            : request.term() == term && storage.getVotedFor() == NodeAddress.NO_NODE;
    if (!isLogRecent || !isVoteFree) {
      sendMessage(candidateId, new VoteReply(term, request.preVote(), false));
    } else if (request.preVote()) {
      preVote = null;
      sendMessage(candidateId, new VoteReply(request.term(), true, true));
    } else {
      storage.setVote(term, candidateId);
      roles.clearRole();
      runWhenVoteDurable(
          () -> {
            resetTimer();
            timer.extendBySyncTime();
            sendMessage(candidateId, new VoteReply(request.term(), false, true));
          });
    }
  }

  void onVoteReply(VoteReply reply, FrameStamp stamp) {
    int voterId = stamp.senderId();
    if (!reply.granted()) {
      if (reply.term() > storage.getTerm()) {
        roles.enterTerm(reply.term(), NodeAddress.NO_NODE);
      }
      return;
    }
    Campaign campaign = reply.preVote() ? preVote : candidacy;
    if (campaign == null || campaign.term() != reply.term() || !getMembership().isVoter(voterId)) {
      return;
    }
    if (roles.hasLiveLeader(stamp.receivedNanos())
        && stamp.computeRoundTripNanos() > SLOW_LEADER_NANOS / RoundTripMonitor.SLOW_RATIO) {
      // If this link is slow too, an election only adds to the delay.
      return;
    }
    addGrant(campaign, voterId);
  }

  /**
   * A machine that refuses connections has no process, so the election timeout ends early, at about
   * the same time for all followers. On a slow network, that would gain little.
   */
  private void detectLeaderExit(long nowNanos) {
    if (leaderId != NodeAddress.NO_NODE
        && host.getHeartbeats().computeSilenceEndNanos(nowNanos) - leaderSilenceStartNanos
            > MIN_EXIT_SILENCE_NANOS
        && roles.hasLiveLeader(nowNanos)
        && host.getHeartbeats().computeTimeoutExtensionNanos() == 0
        && host.isRefusingConnections(leaderId)) {
      roles.clearRole();
      timer.endElectionTimeout(leaderSilenceStartNanos + MIN_EXIT_SILENCE_NANOS);
    }
  }

  private void addGrant(Campaign campaign, int voterId) {
    campaign.grants().add(voterId);
    if (!campaign.grants().contains(nodeId)
        || campaign.grants().size() < getMembership().getQuorumSize()) {
      return;
    }
    if (campaign.term() > storage.getTerm()) {
      startElection(false);
    } else {
      roles.becomeLeader();
      onLeaderFound();
    }
  }

  boolean hasRecentPreVote(long nowNanos) {
    return nowNanos - lastPreVoteNanos < CUT_LINK_NANOS / 2;
  }

  /**
   * Of two simultaneous pre-votes with equal logs, only the lower node id's may succeed, or they
   * would split the vote. A candidate that has already received this replica's will not grant it.
   */
  private boolean outranksCandidate(VoteRequest request, FrameStamp stamp) {
    return preVote != null
        && stamp.echoNanos() <= preVoteStartNanos
        && nodeId < stamp.senderId()
        && request.position().equals(log.getLastPosition());
  }

  private boolean canCampaign() {
    return recovery.isComplete() && log.getMembership().isVoter(nodeId);
  }

  private void startPreVote() {
    preVoteStartNanos = host.getNowNanos();
    long term = storage.getTerm() + 1;
    preVote = new Campaign(term, new TreeSet<>(List.of(nodeId)));
    sendToVoters(new VoteRequest(term, log.getLastPosition(), true, false));
  }

  private void startElection(boolean isTransfer) {
    long term = storage.getTerm() + 1;
    if (!isTransfer && term > 2) {
      LOGGER.info("group {}: starting an election for term {}", storage.getGroupId(), term);
    }
    roles.enterTerm(term, nodeId);
    candidacy = new Campaign(term, new TreeSet<>());
    timer.increaseBackoff();
    sendToVoters(new VoteRequest(term, log.getLastPosition(), false, isTransfer));
    runWhenVoteDurable(
        () -> {
          if (candidacy != null && candidacy.term() == term) {
            timer.startCampaignTimeout();
            timer.extendBySyncTime();
            addGrant(candidacy, nodeId);
          }
        });
  }

  private void runWhenVoteDurable(Runnable action) {
    unsyncedVoteCount++;
    host.requestUnpacedFlush();
    storage.runWhenDurable(
        () -> {
          unsyncedVoteCount--;
          action.run();
        });
  }

  private void sendToVoters(RaftMessage message) {
    for (int voter : getMembership().voters()) {
      if (voter != nodeId) {
        sendMessage(voter, message);
      }
    }
  }

  private void sendMessage(int peerId, RaftMessage message) {
    host.sendMessage(peerId, storage.getGroupId(), message);
    host.requestUnpacedFlush();
  }
}
