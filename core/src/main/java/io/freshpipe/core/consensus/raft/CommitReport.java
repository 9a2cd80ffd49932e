package io.freshpipe.core.consensus.raft;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * What one replica knows to be committed, which covers all that it has acknowledged or served.
 *
 * @param voters the group's voters if the replica leads {@code term}; otherwise empty
 * @param matchIndex the index through which a follower has synced its leader's log; otherwise 0
 */
public record CommitReport(
    int groupId,
    long term,
    long commitIndex,
    long lastIndex,
    List<Integer> voters,
    long matchIndex) {
  private static final int MATCH_INDEXES_TAG = 1;

  public CommitReport(
      int groupId, long term, long commitIndex, long lastIndex, List<Integer> voters) {
    this(groupId, term, commitIndex, lastIndex, voters, 0);
  }

  /**
   * Returns an index that covers all that any replica acknowledged or served before the first
   * report, or empty unless a leader and all of its voters have reported in one term. A majority is
   * not enough, since a follower commits before its leader does.
   */
  public static OptionalLong findCoveringIndex(Map<Integer, CommitReport> reportsByNode) {
    for (CommitReport leader : reportsByNode.values()) {
      if (!leader.voters.isEmpty()) {
        long index = 0;
        for (int voter : leader.voters) {
          CommitReport report = reportsByNode.get(voter);
          if (report == null || report.term != leader.term) {
            return OptionalLong.empty();
          }
          index = Math.max(index, report.commitIndex);
        }
        return OptionalLong.of(index);
      }
    }
    return OptionalLong.empty();
  }

  /**
   * Returns whether no entry above {@code index} was committed before the first report, since a
   * majority of the voters has none. It needs no leader.
   *
   * @param membership the one that is committed at {@code index}
   */
  public static boolean isCoveredByMajority(
      long index, Membership membership, Map<Integer, CommitReport> reportsByNode) {
    int voterCount = 0;
    for (int voter : membership.voters()) {
      CommitReport report = reportsByNode.get(voter);
      voterCount += report != null && report.lastIndex <= index ? 1 : 0;
    }
    return voterCount >= membership.getQuorumSize();
  }

  /**
   * Returns whether {@code index} covers all that was accepted before the first report: a leader
   * has no later entry, and a majority of its voters is in its term.
   */
  public static boolean provesWatermark(long index, Map<Integer, CommitReport> reportsByNode) {
    for (CommitReport leader : reportsByNode.values()) {
      int voterCount = 0;
      for (int voter : leader.voters) {
        CommitReport report = reportsByNode.get(voter);
        voterCount += report != null && report.term == leader.term ? 1 : 0;
      }
      if (voterCount > leader.voters.size() / 2 && leader.lastIndex <= index) {
        return true;
      }
    }
    return false;
  }

  /** Writes the reports that end a message. */
  public static void writeList(List<CommitReport> reports, ByteWriter writer) {
    writer.writeList(reports, report -> report.writeTo(writer));
    writer.writeField(
        MATCH_INDEXES_TAG, () -> reports.forEach(report -> writer.writeVarLong(report.matchIndex)));
  }

  public static List<CommitReport> readList(ByteReader reader) {
    List<CommitReport> reports = new ArrayList<>(reader.readList(() -> readFrom(reader)));
    if (reader.seekField(MATCH_INDEXES_TAG)) {
      reports.replaceAll(report -> report.withMatchIndex(reader.readVarLong()));
    }
    return reports;
  }

  private CommitReport withMatchIndex(long index) {
    return new CommitReport(groupId, term, commitIndex, lastIndex, voters, index);
  }

  private void writeTo(ByteWriter writer) {
    writer.writeVarLong(groupId);
    writer.writeVarLong(term);
    writer.writeVarLong(commitIndex);
    writer.writeVarLong(lastIndex);
    writer.writeList(voters, voter -> writer.writeVarLong(voter));
  }

  private static CommitReport readFrom(ByteReader reader) {
    return new CommitReport(
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readList(reader::readVarInt));
  }
}
