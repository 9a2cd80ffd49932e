package io.freshpipe.core.consensus.raft;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.List;

/**
 * The snapshot that replaces a log's committed prefix.
 *
 * @param state the state machine's summary of the prefix; empty for a new group
 * @param removedVoterId the voter whose removal made {@code membership} a pair; {@link
 *     NodeAddress#NO_NODE} if that is no pair, or if an earlier release wrote the snapshot
 */
@SuppressWarnings("ArrayRecordComponent") // The state is shared, not copied or compared.
public record LogSnapshot(
    long index, long term, Membership membership, byte[] state, int removedVoterId) {
  /** The base of a replica that must get everything from its peers. */
  public static final LogSnapshot EMPTY = new LogSnapshot(0, 0, Membership.UNKNOWN, new byte[0]);

  private LogSnapshot(long index, long term, Membership membership, byte[] state) {
    this(index, term, membership, state, NodeAddress.NO_NODE);
  }

  /** Returns the base that every voter of a new group starts from. */
  public static LogSnapshot createFounding(List<Integer> voters, long epoch, byte[] state) {
    return new LogSnapshot(1, 1, new Membership(voters, List.of(), epoch), state);
  }

  public LogSnapshot withTerm(long newTerm) {
    return new LogSnapshot(index, newTerm, membership, state, removedVoterId);
  }

  public LogSnapshot withRemovedVoter(int nodeId) {
    return new LogSnapshot(index, term, membership, state, nodeId);
  }

  /** Omits {@code removedVoterId}, which the enclosing format holds as an optional part. */
  void writeTo(ByteWriter writer) {
    writer.writeVarLong(index);
    writer.writeVarLong(term);
    membership.writeTo(writer);
    writer.writeBytes(state);
  }

  static LogSnapshot readFrom(ByteReader reader) {
    return new LogSnapshot(
        reader.readVarLong(),
        reader.readVarLong(),
        Membership.readFrom(reader),
        reader.readBytes());
  }
}
