package io.freshpipe.core.consensus.raft;

import io.freshpipe.core.consensus.raft.RaftMessage.Append;
import io.freshpipe.core.consensus.raft.RaftMessage.AppendReply;
import io.freshpipe.core.consensus.raft.RaftMessage.InstallSnapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replication for one term as leader: what to send to each follower, and what a majority has. */
final class Leadership {
  private static final long MAX_IN_FLIGHT_BYTES = 4 << 20;
  private static final long CUT_LINK_RETRY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final RaftHost host;
  private final GroupStorage storage;
  private final RaftLog log;
  private final RaftListener listener;
  private final long firstIndex;
  private final long electedNanos;
  // No follower can answer the term's first append before this.
  private final long earliestReplyNanos;
  private final List<FollowerProgress> followers = new ArrayList<>();
  private final ArrayDeque<AppendTime> unconfirmedAppends = new ArrayDeque<>();
  private long preferredTransferNanos;
  private long lastConfirmedIndex;
  private long previousTickIndex;
  // Copies of the membership's sizes, since each message would miss the cache on its lists.
  private int voterCount;
  private int quorumSize;

  private record AppendTime(long index, long nanos) {}

  /** Starts a term whose first entry is about to be appended. */
  Leadership(RaftHost host, GroupStorage storage, RaftListener listener, List<Integer> targetIds) {
    this.host = host;
    this.storage = storage;
    this.log = storage.getLog();
    this.listener = listener;
    firstIndex = log.getLastIndex() + 1;
    electedNanos = host.getNowNanos();
    earliestReplyNanos = electedNanos + host.getHeartbeats().computeTimeoutExtensionNanos();
    updateFollowers(targetIds);
  }

  /** Returns the index of the term's first entry. */
  long getFirstIndex() {
    return firstIndex;
  }

  long getDurableIndex() {
    return storage.getDurableIndex();
  }

  long getElectedNanos() {
    return electedNanos;
  }

  /** Delays the return to the preferred leader, whose link to a voter may still be cut. */
  void deferPreferredTransfer() {
    preferredTransferNanos = electedNanos + CUT_LINK_RETRY_NANOS;
  }

  boolean allowsPreferredTransfer(long nowNanos) {
    return nowNanos >= preferredTransferNanos;
  }

  List<FollowerProgress> getFollowers() {
    return followers;
  }

  @Nullable FollowerProgress findFollower(int nodeId) {
    for (FollowerProgress follower : followers) {
      if (follower.nodeId == nodeId) {
        return follower;
      }
    }
    return null;
  }

  /** Replicates to the members, and to the {@code targetIds}, which may become members. */
  void updateFollowers(List<Integer> targetIds) {
    Membership membership = log.getMembership();
    voterCount = membership.voters().size();
    quorumSize = membership.getQuorumSize();
    List<Integer> members =
        Stream.concat(membership.getMembers().stream(), targetIds.stream()).toList();
    followers.stream()
        .filter(follower -> !members.contains(follower.nodeId))
        .forEach(this::withdrawClaim);
    followers.removeIf(follower -> !members.contains(follower.nodeId));
    for (int member : members) {
      if (member != host.getNodeId() && findFollower(member) == null) {
        HeartbeatLink link = host.getHeartbeats().getLink(member);
        followers.add(
            new FollowerProgress(
                link, log.getLastIndex() + 1, 0, link.beginWait(host.getNowNanos())));
      }
    }
    markVoters();
  }

  private void markVoters() {
    followers.forEach(follower -> follower.isVoter = log.getMembership().isVoter(follower.nodeId));
  }

  /** Voids everything that a restarted follower has acknowledged. */
  void resetFollower(int nodeId) {
    followers.replaceAll(
        follower ->
            follower.nodeId == nodeId
                ? follower.createForRestart(log.getLastIndex() + 1)
                : follower);
    markVoters();
  }

  /**
   * Returns the highest index of this term that a majority holds durably, or 0. A new voter counts
   * only once it has stored its promotion, which its report then reveals to a restarted peer.
   */
  long computeCommitIndex() {
    long index = computeQuorumValue(storage.getDurableIndex(), follower -> follower.matchIndex);
    return index >= Math.max(firstIndex, log.getMembershipIndex()) ? index : 0;
  }

  /** Returns the latest reading of this node's clock before which no newer leader existed. */
  long computeConfirmedNanos() {
    return computeQuorumValue(Long.MAX_VALUE, follower -> follower.echoedNanos);
  }

  void recordAppend(long index) {
    unconfirmedAppends.addLast(new AppendTime(index, host.getNowNanos()));
  }

  /**
   * Returns the last index that was appended before {@code confirmedNanos}, at least the term's
   * first.
   */
  long findLastIndexBefore(long confirmedNanos) {
    while (!unconfirmedAppends.isEmpty()
        && unconfirmedAppends.getFirst().nanos() <= confirmedNanos) {
      lastConfirmedIndex = unconfirmedAppends.removeFirst().index();
    }
    return Math.max(firstIndex, lastConfirmedIndex);
  }

  /** Returns when a majority was last heard from, or could first be heard from if that is later. */
  long computeQuorumContactNanos() {
    return Math.max(
        earliestReplyNanos, computeQuorumValue(Long.MAX_VALUE, follower -> follower.repliedNanos));
  }

  /** Returns whether a majority has been heard from within {@code nanos} and its own pacing. */
  boolean hasQuorumContactWithin(long nanos, long nowNanos) {
    long dueNanos =
        computeQuorumValue(
            Long.MAX_VALUE, follower -> follower.repliedNanos + follower.getPacingNanos());
    return nowNanos - Math.max(earliestReplyNanos, dueNanos) < nanos;
  }

  /**
   * Returns the highest index that the followers can commit without this leader: one knows it to be
   * committed, or it has been sent to all that respond, and two are a majority.
   */
  long computeSharedCommitIndex() {
    long knownIndex = 0;
    long sentIndex = quorumSize <= 2 && host.canFollowersCommit() ? Long.MAX_VALUE : 0;
    long nowNanos = host.getNowNanos();
    for (FollowerProgress follower : followers) {
      if (follower.reply != null && follower.isVoter) {
        knownIndex = Math.max(knownIndex, follower.reply.commitIndex());
        if (follower.isResponsive(nowNanos)) {
          sentIndex = Math.min(sentIndex, follower.nextIndex - 1);
        }
      }
    }
    return Math.max(knownIndex, sentIndex);
  }

  /** Returns whether a voter refuses more writes, and those that accept them are no majority. */
  boolean isQuorumUnderMemoryPressure() {
    long nowNanos = host.getNowNanos();
    boolean hasRefusal = false;
    int acceptingCount = 1;
    for (FollowerProgress follower : followers) {
      AppendReply reply = follower.reply;
      if (reply != null && follower.isResponsive(nowNanos) && follower.isVoter) {
        hasRefusal |= !reply.acceptsWrites();
        acceptingCount += reply.acceptsWrites() ? 1 : 0;
      }
    }
    return hasRefusal && acceptingCount < quorumSize;
  }

  /** Returns the lowest index that a responsive follower has, or {@link Long#MAX_VALUE}. */
  long computeMinMatchIndex() {
    long index = Long.MAX_VALUE;
    for (FollowerProgress follower : followers) {
      if (follower.isResponsive(host.getNowNanos())) {
        index = Math.min(index, follower.matchIndex);
      }
    }
    return index;
  }

  boolean doFollowersAcceptBackfill() {
    return followers.stream()
        .allMatch(
            follower ->
                follower.reply == null
                    || !follower.isResponsive(host.getNowNanos())
                    || follower.reply.acceptsBackfill());
  }

  /** Returns whether a follower shows that a voter is running, but does not hear this leader. */
  boolean hasCutOffVoter() {
    return followers.stream()
        .anyMatch(
            follower ->
                follower.reply != null
                    && follower.reply.hasRecentPreVote()
                    && follower.isResponsive(host.getNowNanos()));
  }

  FollowerProgress findLastRespondingVoter() {
    return followers.stream()
        .filter(follower -> follower.isVoter)
        .max(Comparator.comparingLong(follower -> follower.repliedNanos))
        .orElseThrow();
  }

  /** Takes the followers' new echoes from their links, and returns whether there is one. */
  boolean pollHeartbeats(long nowNanos) {
    boolean hasEcho = false;
    for (FollowerProgress follower : followers) {
      FrameStamp stamp = follower.attachment.pollStamp(nowNanos);
      if (stamp != null) {
        follower.recordContact(stamp);
        hasEcho = true;
      }
    }
    return hasEcho;
  }

  /**
   * Makes an append due for each follower that needs more than its link's heartbeat. Returns
   * whether one is due.
   */
  boolean requestMissingReplies() {
    boolean isAnyDue = false;
    for (FollowerProgress follower : followers) {
      follower.isHeartbeatDue |=
          !follower.attachment.isAttached()
              || follower.matchIndex < previousTickIndex
              || !formsMajorityWith(follower);
      isAnyDue |= follower.isHeartbeatDue;
    }
    previousTickIndex = log.getLastIndex();
    return isAnyDue;
  }

  /** Keeps later heartbeats from repeating this leadership's claims. */
  void withdrawClaims() {
    followers.forEach(this::withdrawClaim);
  }

  private void withdrawClaim(FollowerProgress follower) {
    follower.claimedIndex = 0;
    sendMessage(follower, new RaftMessage.Detach());
  }

  void requestHeartbeats() {
    for (FollowerProgress follower : followers) {
      follower.isHeartbeatDue = true;
    }
  }

  /** Sends what each follower lacks. The frames must be built before another one is received. */
  void sendAppends(long commitIndex) {
    for (FollowerProgress follower : followers) {
      if (follower.nextIndex <= log.getSnapshot().index()) {
        // An offer that the follower turns down is repeated with each heartbeat, not at once.
        if (!follower.isHeartbeatDue) {
          if (follower.claimedIndex != 0 && follower.claimedIndex < log.getLastIndex()) {
            withdrawClaim(follower);
          }
          continue;
        }
        sendMessage(
            follower,
            new InstallSnapshot(
                storage.getTerm(),
                log.getSnapshot(),
                computeReplicatedOffset(follower, commitIndex)));
        follower.restartAfter(log.getSnapshot().index());
        sendAppend(follower, List.of(), commitIndex);
        continue;
      }
      List<LogEntry> entries = selectEntries(follower, commitIndex);
      if (follower.isHeartbeatDue
          || !entries.isEmpty()
          || follower.claimedIndex < log.getLastIndex()
          || follower.announcedIndex < Math.max(commitIndex, getPairDurableIndex(follower))) {
        sendAppend(follower, entries, commitIndex);
      }
    }
  }

  private List<LogEntry> selectEntries(FollowerProgress follower, long commitIndex) {
    long previousIndex = follower.nextIndex - 1;
    long offeredIndex = Math.max(previousIndex, follower.offeredIndex);
    follower.offeredIndex = log.getLastIndex();
    if (previousIndex == log.getLastIndex() || !host.canSendEntries(follower.nodeId)) {
      return List.of();
    }
    long allowedBytes =
        Math.min(
            host.getMaxAppendBytes(),
            (follower.isProbing ? 1 : MAX_IN_FLIGHT_BYTES)
                - log.getBytesBetween(follower.windowStartIndex, previousIndex));
    if (previousIndex >= commitIndex || isNeededForQuorum(follower)) {
      return takeEntries(previousIndex, allowedBytes);
    }
    // As many bytes as the log has grown are free, so that the follower gains at any write rate.
    long freeBytes = log.getBytesBetween(offeredIndex, log.getLastIndex());
    CatchUpBudget budget = host.getCatchUpBudget();
    List<LogEntry> entries =
        takeEntries(
            previousIndex,
            Math.min(allowedBytes, freeBytes + budget.computeAllowedBytes(host.getNowNanos())));
    budget.chargeBytes(
        Math.max(
            0, log.getBytesBetween(previousIndex, previousIndex + entries.size()) - freeBytes));
    return entries;
  }

  /**
   * Returns the entries after {@code previousIndex}, up to the first that reaches {@code
   * targetBytes}.
   */
  private List<LogEntry> takeEntries(long previousIndex, long targetBytes) {
    List<LogEntry> entries = log.getEntriesAfter(previousIndex);
    int entryCount = 0;
    for (long bytes = 0; entryCount < entries.size() && bytes < targetBytes; entryCount++) {
      bytes += entries.get(entryCount).getMemoryBytes();
    }
    return entries.subList(0, entryCount);
  }

  private boolean isNeededForQuorum(FollowerProgress follower) {
    int healthyCount = 1;
    for (FollowerProgress other : followers) {
      if (other.nodeId != follower.nodeId
          && other.isVoter
          && other.getEligibility(host.getNowNanos()) != LeaderEligibility.STALLED) {
        healthyCount++;
      }
    }
    return follower.isVoter && healthyCount < quorumSize;
  }

  private void sendAppend(FollowerProgress follower, List<LogEntry> entries, long commitIndex) {
    long previousIndex = follower.nextIndex - 1;
    sendMessage(
        follower,
        new Append(
            storage.getTerm(),
            previousIndex,
            log.getTerm(previousIndex),
            entries,
            commitIndex,
            getPairDurableIndex(follower),
            log.getLastIndex(),
            selectEcho(follower),
            follower.probeId,
            follower.isHeartbeatDue,
            follower.isHeartbeatDue && areFollowersResponsive()));
    follower.nextIndex += entries.size();
    follower.claimedIndex = log.getLastIndex();
    follower.announcedIndex = Math.max(commitIndex, getPairDurableIndex(follower));
    follower.isHeartbeatDue = false;
  }

  private boolean areFollowersResponsive() {
    long nowNanos = host.getNowNanos();
    for (FollowerProgress follower : followers) {
      if (!follower.isResponsive(nowNanos)) {
        return false;
      }
    }
    return true;
  }

  private boolean formsMajorityWith(FollowerProgress follower) {
    return quorumSize <= 2 && follower.isVoter;
  }

  private long getPairDurableIndex(FollowerProgress follower) {
    return formsMajorityWith(follower) && follower.matchIndex >= log.getMembershipIndex()
        ? storage.getDurableIndex()
        : 0;
  }

  private long selectEcho(FollowerProgress follower) {
    if (formsMajorityWith(follower)) {
      return RaftMessage.FRAME_ECHO;
    }
    FrameStamp stamp = follower.unconfirmedStamp;
    if (stamp != null && computeConfirmedNanos() > stamp.receivedNanos()) {
      follower.confirmedFollowerNanos = stamp.senderNanos();
      follower.unconfirmedStamp = null;
    }
    return follower.confirmedFollowerNanos;
  }

  /** Returns the offset up to which two replicas other than {@code receiver} have all history. */
  private long computeReplicatedOffset(FollowerProgress receiver, long commitIndex) {
    // A voter of a pair lacks a commit only if it has lost its disk. The group would stop until it
    // had copied all history, so this replica's copy suffices.
    if (voterCount == 2 && receiver.isVoter && commitIndex >= log.getMembershipIndex()) {
      return listener.getArchivedOffset();
    }
    long otherOffset = 0;
    for (FollowerProgress follower : followers) {
      AppendReply reply = follower.reply;
      if (follower.nodeId != receiver.nodeId
          && reply != null
          && follower.isResponsive(host.getNowNanos())) {
        otherOffset = Math.max(otherOffset, reply.archivedOffset());
      }
    }
    return Math.min(otherOffset, listener.getArchivedOffset());
  }

  private void sendMessage(FollowerProgress follower, RaftMessage message) {
    host.sendMessage(follower.nodeId, storage.getGroupId(), message);
  }

  /** Returns the highest value that a majority of the voters has reached. A leader is a voter. */
  private long computeQuorumValue(long ownValue, ToLongFunction<FollowerProgress> followerValue) {
    long[] values = new long[voterCount];
    int valueCount = 0;
    values[valueCount++] = ownValue;
    for (FollowerProgress follower : followers) {
      if (follower.isVoter) {
        values[valueCount++] = followerValue.applyAsLong(follower);
      }
    }
    Arrays.sort(values);
    return values[values.length - quorumSize];
  }
}
