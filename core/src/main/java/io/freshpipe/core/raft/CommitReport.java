package io.freshpipe.core.raft;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * What one replica knows to be committed, which covers all that it has acknowledged or served.
 *
 * @param voters the group's voters if the replica leads {@code term}; otherwise empty
 */
public record CommitReport(int groupId, long term, long commitIndex, List<Integer> voters) {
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

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(groupId);
    writer.writeVarLong(term);
    writer.writeVarLong(commitIndex);
    writer.writeList(voters, voter -> writer.writeVarLong(voter));
  }

  public static CommitReport readFrom(ByteReader reader) {
    return new CommitReport(
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readList(reader::readVarInt));
  }
}
