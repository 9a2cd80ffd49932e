package io.freshpipe.core.log;

import io.freshpipe.protocol.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A group's base and the entries after it, in memory. */
final class RaftLog {
  private final List<LogEntry> entries = new ArrayList<>();
  // cumulativeBytes[i] is the memory of the first i entries.
  private long[] cumulativeBytes = new long[16];
  private LogBase base;
  private Membership membership;
  private long membershipIndex;

  RaftLog(LogBase base) {
    this.base = base;
    membership = base.membership();
    membershipIndex = base.index();
  }

  LogBase getBase() {
    return base;
  }

  long getLastIndex() {
    return base.index() + entries.size();
  }

  LogPosition getLastPosition() {
    return new LogPosition(getTerm(getLastIndex()), getLastIndex());
  }

  /** Returns the term at an index from the base's to the last. */
  long getTerm(long index) {
    return index == base.index() ? base.term() : getEntry(index).term();
  }

  /** Returns whether the log agrees with a leader's up to {@code index}. The base is committed. */
  boolean matches(long index, long term) {
    return index < base.index() || (index <= getLastIndex() && getTerm(index) == term);
  }

  LogEntry getEntry(long index) {
    return entries.get(countEntriesThrough(index) - 1);
  }

  /** Returns a view, valid until the next change, of the entries after {@code afterIndex}. */
  List<LogEntry> getEntriesAfter(long afterIndex) {
    return entries.subList(countEntriesThrough(afterIndex), entries.size());
  }

  /** Returns the memory of the entries that the log holds in {@code (afterIndex, throughIndex]}. */
  long getBytesBetween(long afterIndex, long throughIndex) {
    return cumulativeBytes[countEntriesThrough(throughIndex)]
        - cumulativeBytes[countEntriesThrough(afterIndex)];
  }

  Membership getMembership() {
    return membership;
  }

  /** Returns the index of the membership's entry, or the base's index if that is later. */
  long getMembershipIndex() {
    return membershipIndex;
  }

  void appendEntry(LogEntry entry) {
    if (entry.index() != getLastIndex() + 1) {
      throw new IllegalStateException(
          "entry index " + entry.index() + " does not follow last index " + getLastIndex());
    }
    int entryCount = entries.size();
    if (entryCount + 1 == cumulativeBytes.length) {
      cumulativeBytes = Arrays.copyOf(cumulativeBytes, cumulativeBytes.length * 2);
    }
    cumulativeBytes[entryCount + 1] = cumulativeBytes[entryCount] + entry.getMemoryBytes();
    entries.add(entry);
    if (entry.kind() == LogEntry.Kind.MEMBERSHIP) {
      membership = Membership.readFrom(new ByteReader(entry.payload()));
      membershipIndex = entry.index();
    }
  }

  /** Removes the entries after {@code lastIndex}. */
  void truncateAfter(long lastIndex) {
    replaceContents(base, List.copyOf(entries.subList(0, countEntriesThrough(lastIndex))));
  }

  /** Replaces the entries up to {@code index} by a base. */
  void compactThrough(long index, byte[] state) {
    List<LogEntry> remainingEntries = List.copyOf(getEntriesAfter(index));
    truncateAfter(index);
    replaceContents(new LogBase(index, getTerm(index), membership, state), remainingEntries);
  }

  void replaceContents(LogBase newBase, List<LogEntry> newEntries) {
    base = newBase;
    membership = newBase.membership();
    membershipIndex = newBase.index();
    entries.clear();
    newEntries.forEach(this::appendEntry);
  }

  private int countEntriesThrough(long index) {
    return Math.toIntExact(Math.max(0, index - base.index()));
  }
}
