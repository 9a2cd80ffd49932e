package io.freshpipe.core.log;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.List;

/**
 * The snapshot that replaces a log's committed prefix.
 *
 * @param state the state machine's summary of the prefix; empty for a new group
 */
@SuppressWarnings("ArrayRecordComponent") // The state is shared, not copied or compared.
public record LogBase(long index, long term, Membership membership, byte[] state) {
  /** The base of a replica that must get everything from its peers. */
  public static final LogBase EMPTY = new LogBase(0, 0, Membership.UNKNOWN, new byte[0]);

  /** Returns the base that every voter of a new group starts from. */
  public static LogBase createFounding(List<Integer> voters, long epoch, byte[] state) {
    return new LogBase(1, 1, new Membership(voters, List.of(), epoch), state);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(index);
    writer.writeVarLong(term);
    membership.writeTo(writer);
    writer.writeBytes(state);
  }

  static LogBase readFrom(ByteReader reader) {
    return new LogBase(
        reader.readVarLong(),
        reader.readVarLong(),
        Membership.readFrom(reader),
        reader.readBytes());
  }
}
