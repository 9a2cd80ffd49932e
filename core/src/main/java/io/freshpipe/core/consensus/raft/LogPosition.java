package io.freshpipe.core.consensus.raft;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/** The term and index of a log's last entry, ordered as elections compare logs. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  public static final LogPosition EMPTY = new LogPosition(0, 0);

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(term);
    writer.writeVarLong(index);
  }

  static LogPosition readFrom(ByteReader reader) {
    return new LogPosition(reader.readVarLong(), reader.readVarLong());
  }
}
