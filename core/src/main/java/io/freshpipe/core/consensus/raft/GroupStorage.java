package io.freshpipe.core.consensus.raft;

import io.freshpipe.protocol.message.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A group's persistent state: term, vote, log and a lower bound of the commit index. Every change
 * goes to the shared WAL from here. Changes are visible at once, and durable later.
 */
public final class GroupStorage {
  private final int groupId;
  private final SharedWal wal;
  private final RaftLog log;
  private final Map<Integer, StartIds> startIds = new TreeMap<>();
  private long term;
  private int votedFor = NodeAddress.NO_NODE;
  private long storedCommitIndex;
  private long durableCommitIndex;
  private long durableIndex;
  private long syncRequestedIndex;
  // Counts truncations, each of which voids the pending durability callbacks.
  private long truncationCount;
  private boolean isDeleted;

  GroupStorage(int groupId, SharedWal wal, LogSnapshot base) {
    this.groupId = groupId;
    this.wal = wal;
    term = base.term();
    log = new RaftLog(base);
    storedCommitIndex = base.index();
    markRecovered();
  }

  void recoverVote(long recoveredTerm, int recoveredVotedFor) {
    term = recoveredTerm;
    votedFor = recoveredVotedFor;
  }

  void recoverCommitIndex(long commitIndex) {
    storedCommitIndex = Math.max(storedCommitIndex, commitIndex);
  }

  void recoverStartIds(Map<Integer, StartIds> recoveredIds) {
    startIds.putAll(recoveredIds);
  }

  /** Counts the present state as durable. */
  void markRecovered() {
    durableIndex = log.getLastIndex();
    syncRequestedIndex = durableIndex;
    durableCommitIndex = storedCommitIndex;
  }

  public int getGroupId() {
    return groupId;
  }

  RaftLog getLog() {
    return log;
  }

  /**
   * Returns the membership for the {@link RestartRule}. Until a pair's membership is known to be
   * committed, the members that it removed may still be in a quorum, so they count as its learners.
   */
  Membership getReportedMembership() {
    Membership membership = log.getMembership();
    if (!membership.isPair()
        || log.getMembershipIndex() <= Math.max(storedCommitIndex, log.getSnapshot().index())) {
      return membership;
    }
    List<Integer> learners =
        Stream.concat(
                membership.learners().stream(), log.getPreviousMembership().getMembers().stream())
            .filter(member -> !membership.isVoter(member))
            .distinct()
            .toList();
    return new Membership(membership.voters(), learners, membership.epoch());
  }

  long getTerm() {
    return term;
  }

  int getVotedFor() {
    return votedFor;
  }

  long getDurableIndex() {
    return durableIndex;
  }

  long getStoredCommitIndex() {
    return storedCommitIndex;
  }

  long getDurableCommitIndex() {
    return durableCommitIndex;
  }

  void storeCommitIndex(long commitIndex) {
    if (commitIndex > storedCommitIndex) {
      storedCommitIndex = commitIndex;
      wal.writeCommit(this, () -> durableCommitIndex = commitIndex);
    }
  }

  /** Returns the start ids of this replica and its peers, by node id. */
  Map<Integer, StartIds> getStartIds() {
    return startIds;
  }

  void setOwnStartIds(int nodeId, StartIds ids) {
    startIds.put(nodeId, ids);
    wal.writeStartIds(this);
  }

  /** Adds the newest start ids of peers by node id, and returns whether any is new. */
  boolean mergeStartIds(Map<Integer, StartIds> addedIds) {
    Map<Integer, StartIds> previousIds = Map.copyOf(startIds);
    addedIds.forEach(
        (nodeId, ids) ->
            startIds.put(
                nodeId,
                startIds.getOrDefault(nodeId, StartIds.NONE).mergeWith(ids).removeOldIds()));
    boolean isChanged = !startIds.equals(previousIds);
    if (isChanged) {
      wal.writeStartIds(this);
    }
    return isChanged;
  }

  void setVote(long newTerm, int newVotedFor) {
    term = newTerm;
    votedFor = newVotedFor;
    wal.writeVote(this);
  }

  void appendEntry(LogEntry entry) {
    log.appendEntry(entry);
    wal.writeEntry(groupId, entry);
  }

  /** Removes the entries after {@code lastIndex}. The next appended entry records it in the WAL. */
  void truncateAfter(long lastIndex) {
    log.truncateAfter(lastIndex);
    limitDurableIndex(lastIndex);
  }

  void compactThrough(long index, byte[] state) {
    log.compactThrough(index, state);
    wal.rewriteGroup(this);
  }

  void installSnapshot(LogSnapshot base) {
    log.replaceContents(base, List.of());
    limitDurableIndex(0);
    wal.rewriteGroup(this);
  }

  void delete() {
    isDeleted = true;
    wal.removeGroup(groupId);
  }

  boolean isWalLowOnSpace() {
    return wal.isLowOnSpace();
  }

  boolean isDeleted() {
    return isDeleted;
  }

  /** Runs {@code action} once all changes so far are durable, unless the group is deleted first. */
  void runWhenDurable(Runnable action) {
    wal.runWhenDurable(
        () -> {
          if (!isDeleted) {
            action.run();
          }
        });
  }

  /** Runs {@code onAdvanced} once the entries appended since the previous call are durable. */
  void requestSync(Runnable onAdvanced) {
    long index = log.getLastIndex();
    if (index <= syncRequestedIndex) {
      return;
    }
    syncRequestedIndex = index;
    long truncationCountAtRequest = truncationCount;
    wal.runWhenDurable(
        () -> {
          if (truncationCount == truncationCountAtRequest) {
            durableIndex = index;
            onAdvanced.run();
          }
        });
  }

  private void limitDurableIndex(long index) {
    durableIndex = Math.min(durableIndex, index);
    syncRequestedIndex = durableIndex;
    truncationCount++;
  }
}
