package io.freshpipe.core.consensus.raft;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.CodedEnum;

/** One entry of a group's log. The payload is immutable. */
@SuppressWarnings("ArrayRecordComponent") // The payload is shared, not copied or compared.
public record LogEntry(long index, long term, Kind kind, byte[] payload) {
  private static final Kind[] KINDS = Kind.values();

  /** The header and index slots of a packed entry. Only a large one stays unpacked for long. */
  private static final int OVERHEAD_BYTES = 24;

  /** What the payload holds. */
  public enum Kind implements CodedEnum {
    /** The first entry of a term, with no payload. */
    EMPTY(0),
    /** A payload for the group's state machine. */
    DATA(1),
    /** A {@link Membership}. */
    MEMBERSHIP(2),
    /** The start of a history id in a partition's log. */
    START(3),
    /** An object that joins a partition's manifest. */
    OBJECT(4),
    /** A step of a partition's split. */
    SPLIT(5);

    private final int code;

    Kind(int code) {
      this.code = code;
    }

    @Override
    public int getCode() {
      return code;
    }
  }

  int getMemoryBytes() {
    return payload.length + OVERHEAD_BYTES;
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(index);
    writer.writeVarLong(term);
    writer.writeCode(kind);
    writer.writeBytes(payload);
  }

  static LogEntry readFrom(ByteReader reader) {
    return new LogEntry(
        reader.readVarLong(), reader.readVarLong(), reader.readCode(KINDS), reader.readBytes());
  }
}
