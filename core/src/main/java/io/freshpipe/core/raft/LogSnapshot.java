package io.freshpipe.core.raft;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.List;

/**
 * The snapshot that replaces a log's committed prefix.
 *
 * @param state the state machine's summary of the prefix; empty for a new group
 */
@SuppressWarnings("ArrayRecordComponent") // The state is shared, not copied or compared.
public record LogSnapshot(long index, long term, Membership membership, byte[] state) {
  /** The base of a replica that must get everything from its peers. */
  public static final LogSnapshot EMPTY = new LogSnapshot(0, 0, Membership.UNKNOWN, new byte[0]);

  /** Returns the base that every voter of a new group starts from. */
  public static LogSnapshot createFounding(List<Integer> voters, long epoch, byte[] state) {
    return new LogSnapshot(1, 1, new Membership(voters, List.of(), epoch), state);
  }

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
