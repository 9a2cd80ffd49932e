package io.freshpipe.core.consensus.raft;

import io.freshpipe.core.consensus.raft.RaftMessage.Append;
import io.freshpipe.core.consensus.raft.RaftMessage.AppendReply;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Replication from one leader in one term: storing its entries, and replying. */
final class FollowerState {
  private final HeartbeatLink link;
  private final HeartbeatLink.Attachment attachment;
  private final GroupStorage storage;
  private final RaftLog log;
  private final RaftListener listener;
  private final BooleanSupplier hasRecentPreVote;
  // The log agrees with the leader's up to here.
  private long verifiedIndex;
  private long rejectedAfterIndex = RaftMessage.NOT_REJECTED;
  private long leaderDurableIndex;
  private int probeId;
  private long claimedIndex;
  // The leader's last index when an entry was last refused for lack of WAL space or memory.
  private long refusedThroughIndex;
  // The last index that may exceed the memory limit, or 0 if none has since memory was last free.
  private long overflowThroughIndex;
  private @Nullable AppendReply lastReply;
  private boolean hasRepliedSinceTick;
  private boolean isReplyDue;
  private boolean isProofDue;
  private long contactNanos;

  FollowerState(
      HeartbeatLink link,
      GroupStorage storage,
      RaftListener listener,
      BooleanSupplier hasRecentPreVote) {
    this.link = link;
    attachment = link.new Attachment();
    this.storage = storage;
    this.log = storage.getLog();
    this.listener = listener;
    this.hasRecentPreVote = hasRecentPreVote;
  }

  int getLeaderId() {
    return link.peerId;
  }

  long getLeaderPacingNanos() {
    return link.getPeerPacingNanos();
  }

  long getVerifiedIndex() {
    return verifiedIndex;
  }

  long getContactNanos() {
    return contactNanos;
  }

  void recordContact(long nowNanos) {
    contactNanos = nowNanos;
  }

  HeartbeatLink.Attachment getAttachment() {
    return attachment;
  }

  /** Returns the {@code lastIndex} of the leader's last append. */
  long getClaimedIndex() {
    return claimedIndex;
  }

  /** Makes a reply due if the replica's status has changed, and returns whether one is due. */
  boolean checkStatus(Supplier<LeaderEligibility> eligibility) {
    AppendReply reply = lastReply;
    isReplyDue |=
        !hasRepliedSinceTick
            && reply != null
            && (reply.eligibility() != eligibility.get()
                || reply.archivedOffset() != listener.getArchivedOffset()
                || reply.acceptsWrites() != listener.acceptsWrites()
                || reply.isWalLowOnSpace() != storage.isWalLowOnSpace()
                || reply.acceptsBackfill() != listener.acceptsBackfill()
                || reply.hasRecentPreVote() != hasRecentPreVote.getAsBoolean());
    hasRepliedSinceTick = false;
    if (overflowThroughIndex != 0 && listener.hasMemoryForEntries()) {
      // An idle partition gets no entry while the memory is free.
      overflowThroughIndex = 0;
    }
    return isReplyDue;
  }

  /** Returns whether the leader may be waiting for this replica's status to change. */
  boolean isThrottlingLeader() {
    return lastReply == null || !lastReply.acceptsWrites() || !lastReply.acceptsBackfill();
  }

  /** Asks the leader to echo a new clock reading at once. */
  void requestProof() {
    isProofDue = true;
  }

  /** {@code isOvertaken} says that forwarded entries of this term follow the append's last. */
  void storeEntries(Append append, long commitIndex, boolean isOvertaken) {
    if (append.lastIndex() < commitIndex && !isOvertaken) {
      throw createDivergenceError("ends at index " + append.lastIndex(), commitIndex);
    }
    claimedIndex = append.lastIndex();
    if (append.echoNanos() == RaftMessage.FRAME_ECHO) {
      attachment.attach();
    } else {
      attachment.detach();
    }
    boolean hasUnsentRejection =
        rejectedAfterIndex != RaftMessage.NOT_REJECTED && probeId == append.probeId();
    probeId = append.probeId();
    leaderDurableIndex = append.durableIndex();
    isReplyDue |= append.requestsReply();
    if (!log.matches(append.previousIndex(), append.previousTerm())) {
      long afterIndex =
          append.previousIndex() > log.getLastIndex() ? log.getLastIndex() : commitIndex;
      // The appends after a conflicting one start beyond the log, and must not hide the conflict.
      rejectedAfterIndex =
          hasUnsentRejection ? Math.min(rejectedAfterIndex, afterIndex) : afterIndex;
      isReplyDue = true;
      return;
    }
    rejectedAfterIndex = RaftMessage.NOT_REJECTED;
    verifiedIndex = Math.max(verifiedIndex, append.previousIndex());
    storeNextEntries(append.entries(), commitIndex, entry -> admitEntry(entry, append));
  }

  /** Stores the entries if they continue the leader's log, and space and memory are not short. */
  void storeForwardedEntries(RaftMessage.ForwardedEntries forwarded, long commitIndex) {
    if (forwarded.previousIndex() <= verifiedIndex) {
      storeNextEntries(
          forwarded.entries(),
          commitIndex,
          _ -> listener.hasMemoryForEntries() && !storage.isWalLowOnSpace());
    }
  }

  /**
   * Returns the entries that let the sender of {@code report} commit this replica's together with
   * it, or null if it lacks none or over {@code maxBytes}.
   */
  RaftMessage.@Nullable ForwardedEntries selectMissingEntries(CommitReport report, long maxBytes) {
    long previousIndex = report.matchIndex();
    if (previousIndex == 0
        || previousIndex < log.getSnapshot().index()
        || report.lastIndex() >= verifiedIndex
        || log.getBytesBetween(previousIndex, verifiedIndex) > maxBytes) {
      return null;
    }
    return new RaftMessage.ForwardedEntries(
        storage.getTerm(),
        previousIndex,
        log.getEntriesAfter(previousIndex).subList(0, (int) (verifiedIndex - previousIndex)));
  }

  private void storeNextEntries(
      List<LogEntry> entries, long commitIndex, Predicate<LogEntry> isAdmitted) {
    for (LogEntry entry : entries) {
      if (!log.matches(entry.index(), entry.term())) {
        // The next heartbeat is rejected, which makes the leader resend what is skipped here.
        if (entry.kind() == LogEntry.Kind.DATA
            && !(listener.canAcceptEntries() && isAdmitted.test(entry))) {
          return;
        }
        if (entry.index() <= log.getLastIndex()) {
          discardConflict(entry.index(), commitIndex);
        }
        storage.appendEntry(entry);
        listener.onEntryAppended(entry);
      }
      verifiedIndex = Math.max(verifiedIndex, entry.index());
    }
  }

  /**
   * Returns the highest index of this term that both the leader and this follower hold durably, or
   * 0. It is committed, a round trip before the leader could say so.
   */
  long computePairCommitIndex() {
    return computeCommitIndexWith(leaderDurableIndex);
  }

  /**
   * Returns the highest index of this term that this follower and {@code peerId} have synced, if
   * they are a majority of voters that have both stored their membership; or else 0.
   */
  long computeFollowersCommitIndex(int nodeId, int peerId, long peerMatchIndex) {
    Membership membership = log.getMembership();
    long index = computeCommitIndexWith(peerMatchIndex);
    boolean isMajority =
        membership.getQuorumSize() <= 2 && membership.isVoter(nodeId) && membership.isVoter(peerId);
    return isMajority && index >= log.getMembershipIndex() ? index : 0;
  }

  /** Returns the index through which this replica has synced the leader's log. */
  long getMatchIndex() {
    return Math.min(verifiedIndex, storage.getDurableIndex());
  }

  private long computeCommitIndexWith(long peerDurableIndex) {
    long index = Math.min(peerDurableIndex, getMatchIndex());
    return index > log.getSnapshot().index() && log.getTerm(index) == storage.getTerm() ? index : 0;
  }

  /** Makes a reply due unless the leader knows that this replica has {@code commitIndex}. */
  void reportNewCommit(long commitIndex) {
    isReplyDue |= lastReply != null && commitIndex != lastReply.commitIndex();
  }

  /** Returns the reply to send now, or null if the leader already knows everything. */
  @Nullable AppendReply takeReply(long commitIndex, Supplier<LeaderEligibility> eligibility) {
    long matchIndex = getMatchIndex();
    if (!isReplyDue && !isProofDue && lastReply != null && matchIndex == lastReply.matchIndex()) {
      return null;
    }
    AppendReply reply =
        new AppendReply(
            storage.getTerm(),
            matchIndex,
            commitIndex,
            rejectedAfterIndex,
            probeId,
            listener.getArchivedOffset(),
            eligibility.get(),
            listener.acceptsWrites(),
            listener.acceptsBackfill(),
            isProofDue,
            hasRecentPreVote.getAsBoolean(),
            storage.isWalLowOnSpace());
    lastReply = reply;
    hasRepliedSinceTick = true;
    rejectedAfterIndex = RaftMessage.NOT_REJECTED;
    isReplyDue = false;
    isProofDue = false;
    return reply;
  }

  /**
   * While WAL space or memory is short, admits only entries that cannot commit without this
   * replica. Such an entry is still uncommitted when the leader resends it. Membership changes need
   * that commit, and so does sealing, which frees the memory.
   */
  private boolean admitEntry(LogEntry entry, Append append) {
    boolean isNeeded = entry.index() > append.commitIndex() && entry.index() <= refusedThroughIndex;
    boolean hasMemory = listener.hasMemoryForEntries();
    if (hasMemory) {
      overflowThroughIndex = 0;
    } else if (isNeeded && overflowThroughIndex == 0) {
      overflowThroughIndex = append.lastIndex();
    }
    if ((hasMemory
            || (isNeeded && entry.index() <= overflowThroughIndex && listener.tryAdmitOverflow()))
        && (isNeeded || (hasMemory && !storage.isWalLowOnSpace()))) {
      return true;
    }
    refusedThroughIndex = append.lastIndex();
    return false;
  }

  private void discardConflict(long index, long commitIndex) {
    if (index <= commitIndex) {
      throw createDivergenceError("conflicts at index " + index, commitIndex);
    }
    log.getEntriesAfter(index - 1).reversed().forEach(listener::onEntryDiscarded);
    storage.truncateAfter(index - 1);
  }

  private IllegalStateException createDivergenceError(String leaderLogState, long commitIndex) {
    return new IllegalStateException(
        "group "
            + storage.getGroupId()
            + ": the log of leader "
            + link.peerId
            + " "
            + leaderLogState
            + ", but this replica has committed index "
            + commitIndex
            + "; if the group was recovered without this node, start the node with an empty data directory");
  }
}
