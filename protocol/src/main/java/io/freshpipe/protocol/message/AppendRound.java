package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/**
 * When a loaded leader appends its live writes, so that a client can send its next batches just
 * before then. See journal/append-rounds.md.
 *
 * @param waitNanos the time from the arrival of a write to the start of the next round
 * @param intervalNanos the time between two rounds
 */
public record AppendRound(int waitNanos, int intervalNanos) {
  void writeTo(ByteWriter writer) {
    writer.writeVarLong(waitNanos);
    writer.writeVarLong(intervalNanos);
  }

  static AppendRound readFrom(ByteReader reader) {
    return new AppendRound(reader.readVarInt(), reader.readVarInt());
  }
}
