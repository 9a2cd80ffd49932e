package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/**
 * The monotonic clock of the process {@code incarnation} at the arrival of a request.
 *
 * @param machineId differs only between nodes that are not suspended together
 */
public record ClockReading(long machineId, long incarnation, long clockNanos) {
  /** The machine id of a node that may share the machine of any one other node. */
  public static final long UNKNOWN_MACHINE = 0;

  static ClockReading readFrom(ByteReader reader) {
    return new ClockReading(reader.readVarLong(), reader.readLong(), reader.readLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(machineId);
    writer.writeLong(incarnation);
    writer.writeLong(clockNanos);
  }
}
