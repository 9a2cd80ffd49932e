package io.freshpipe.core.raft;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/** One entry of a group's log. The payload is immutable. */
@SuppressWarnings("ArrayRecordComponent") // The payload is shared, not copied or compared.
public record LogEntry(long index, long term, Kind kind, byte[] payload) {
  private static final Kind[] KINDS = Kind.values();
  private static final int OBJECT_OVERHEAD_BYTES = 80;

  /** What the payload holds. */
  public enum Kind {
    /** The first entry of a term, with no payload. */
    EMPTY,
    /** A payload for the group's state machine. */
    DATA,
    /** A {@link Membership}. */
    MEMBERSHIP
  }

  int getMemoryBytes() {
    return payload.length + OBJECT_OVERHEAD_BYTES;
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(index);
    writer.writeVarLong(term);
    writer.writeEnum(kind);
    writer.writeBytes(payload);
  }

  static LogEntry readFrom(ByteReader reader) {
    return new LogEntry(
        reader.readVarLong(), reader.readVarLong(), reader.readEnum(KINDS), reader.readBytes());
  }
}
