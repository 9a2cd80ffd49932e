package io.freshpipe.core.consensus.raft;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * The members of a group. It takes effect on a replica as soon as it is in that replica's log.
 *
 * @param epoch the placement epoch that this membership moves toward, so that a leader with older
 *     metadata cannot undo a move
 */
public record Membership(List<Integer> voters, List<Integer> learners, long epoch) {
  /** The membership of a replica with an empty disk. */
  public static final Membership UNKNOWN = new Membership(List.of(), List.of(), 0);

  public boolean isVoter(int nodeId) {
    return voters.contains(nodeId);
  }

  /** Returns whether there are two voters, so that every quorum has both. */
  boolean isPair() {
    return voters.size() == 2;
  }

  public int getQuorumSize() {
    return voters.size() / 2 + 1;
  }

  public List<Integer> getMembers() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  List<Integer> listVotersExcept(int nodeId) {
    return voters.stream().filter(voter -> voter != nodeId).toList();
  }

  /** Returns the members that the {@link RestartRule} of {@code nodeId} waits for. */
  public List<Integer> listRestartReporters(int nodeId) {
    boolean needsLearners = isPair() && isVoter(nodeId);
    return (needsLearners ? getMembers() : voters)
        .stream().filter(member -> member != nodeId).toList();
  }

  void writeTo(ByteWriter writer) {
    writer.writeList(voters, nodeId -> writer.writeVarLong(nodeId));
    writer.writeList(learners, nodeId -> writer.writeVarLong(nodeId));
    writer.writeVarLong(epoch);
  }

  static Membership readFrom(ByteReader reader) {
    return new Membership(
        reader.readList(reader::readVarInt),
        reader.readList(reader::readVarInt),
        reader.readVarLong());
  }
}
