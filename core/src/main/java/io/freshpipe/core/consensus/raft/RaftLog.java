package io.freshpipe.core.consensus.raft;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.Arrays;
import java.util.List;

/** A group's base and the entries after it, in memory. */
final class RaftLog {
  private static final int MIN_CAPACITY = 16;

  // A removal replaces this object, so views of it never change.
  private EntryPages entries = new EntryPages();
  // Copied from the last entry or the base, which are rarely in the CPU cache.
  private long lastIndex;
  private long lastTerm;
  // cumulativeBytes[i] is the memory of the first i entries.
  private long[] cumulativeBytes = new long[MIN_CAPACITY + 1];
  private LogSnapshot base;
  private Membership membership;
  private Membership previousMembership = Membership.UNKNOWN;
  private long membershipIndex;
  private int removedVoterId;

  RaftLog(LogSnapshot base) {
    this.base = base;
    lastIndex = base.index();
    lastTerm = base.term();
    membership = base.membership();
    membershipIndex = base.index();
    removedVoterId = base.removedVoterId();
  }

  LogSnapshot getSnapshot() {
    return base;
  }

  long getLastIndex() {
    return lastIndex;
  }

  LogPosition getLastPosition() {
    return new LogPosition(lastTerm, lastIndex);
  }

  /** Returns the term at an index from the base's to the last. */
  long getTerm(long index) {
    if (index == lastIndex) {
      return lastTerm;
    }
    return index == base.index() ? base.term() : getEntry(index).term();
  }

  /** Returns whether the log agrees with a leader's up to {@code index}. The base is committed. */
  boolean matches(long index, long term) {
    return index < base.index() || (index <= getLastIndex() && getTerm(index) == term);
  }

  LogEntry getEntry(long index) {
    return entries.getEntry(countEntriesThrough(index) - 1);
  }

  /** Returns the entries after {@code afterIndex} in constant time. Any thread may read them. */
  List<LogEntry> getEntriesAfter(long afterIndex) {
    return entries.getEntriesFrom(countEntriesThrough(afterIndex));
  }

  /** Returns the memory of the entries that the log holds in {@code (afterIndex, throughIndex]}. */
  long getBytesBetween(long afterIndex, long throughIndex) {
    return cumulativeBytes[countEntriesThrough(throughIndex)]
        - cumulativeBytes[countEntriesThrough(afterIndex)];
  }

  Membership getMembership() {
    return membership;
  }

  /** Returns the membership before the current one, if the entry of that is after the snapshot. */
  Membership getPreviousMembership() {
    return previousMembership;
  }

  /** Returns the index of the membership's entry, or the base's index if that is later. */
  long getMembershipIndex() {
    return membershipIndex;
  }

  /** Returns the current membership's {@link LogSnapshot#removedVoterId}. */
  int getRemovedVoterId() {
    return removedVoterId;
  }

  void appendEntry(LogEntry entry) {
    if (entry.index() != getLastIndex() + 1) {
      throw new IllegalStateException(
          "entry index " + entry.index() + " does not follow last index " + getLastIndex());
    }
    assert entry.term() >= lastTerm : "entry term " + entry.term() + " is below " + lastTerm;
    int entryCount = entries.getEntryCount();
    if (entryCount + 1 == cumulativeBytes.length) {
      cumulativeBytes = Arrays.copyOf(cumulativeBytes, 2 * entryCount + 1);
    }
    cumulativeBytes[entryCount + 1] = cumulativeBytes[entryCount] + entry.getMemoryBytes();
    entries.addEntry(entry);
    lastIndex = entry.index();
    lastTerm = entry.term();
    if (entry.kind() == LogEntry.Kind.MEMBERSHIP) {
      previousMembership = membership;
      membership = Membership.readFrom(new ByteReader(entry.payload()));
      membershipIndex = entry.index();
      removedVoterId =
          membership.isPair()
              ? previousMembership.voters().stream()
                  .filter(voter -> !membership.isVoter(voter))
                  .findFirst()
                  .orElse(removedVoterId)
              : NodeAddress.NO_NODE;
    }
  }

  /** Removes the entries after {@code lastIndex}. */
  void truncateAfter(long lastIndex) {
    replaceContents(base, getEntriesAfter(base.index()).subList(0, countEntriesThrough(lastIndex)));
  }

  /** Replaces the entries up to {@code index} by a base. */
  void compactThrough(long index, byte[] state) {
    assert base.index() <= index && index <= lastIndex
        : "index %d is not from %d to %d".formatted(index, base.index(), lastIndex);
    List<LogEntry> remainingEntries = getEntriesAfter(index);
    if (membershipIndex > index) {
      // The base needs the membership at index.
      truncateAfter(index);
    }
    replaceContents(
        new LogSnapshot(index, getTerm(index), membership, state, removedVoterId),
        remainingEntries);
  }

  void replaceContents(LogSnapshot newBase, List<LogEntry> newEntries) {
    base = newBase;
    membership = newBase.membership();
    membershipIndex = newBase.index();
    removedVoterId = newBase.removedVoterId();
    entries = new EntryPages();
    lastIndex = newBase.index();
    lastTerm = newBase.term();
    newEntries.forEach(this::appendEntry);
  }

  private int countEntriesThrough(long index) {
    return Math.toIntExact(Math.max(0, index - base.index()));
  }
}
