package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.List;

/**
 * The part of an answer's age that only its node's clock has measured, which may have stopped.
 *
 * @param coveredNanos the start of that part on the node's clock: the proof instant, unless the
 *     node has covered suspensions until another instant
 * @param peers the last readings of other machines' clocks that arrived before {@code coveredNanos}
 */
public record ClockBaselines(ClockReading arrival, long coveredNanos, List<Peer> peers) {
  /** For an answer that has no reading, and whose bound needs no second clock. */
  public static final ClockBaselines NONE =
      new ClockBaselines(new ClockReading(0, 0, 0), 0, List.of());

  /**
   * A process on another machine.
   *
   * @param clockNanos a reading of its monotonic clock
   */
  public record Peer(int nodeId, long incarnation, long clockNanos) {}

  static ClockBaselines readFrom(ByteReader reader) {
    return new ClockBaselines(
        ClockReading.readFrom(reader),
        reader.readLong(),
        reader.readList(() -> new Peer(reader.readVarInt(), reader.readLong(), reader.readLong())));
  }

  void writeTo(ByteWriter writer) {
    arrival.writeTo(writer);
    writer.writeLong(coveredNanos);
    writer.writeList(
        peers,
        peer -> {
          writer.writeVarLong(peer.nodeId());
          writer.writeLong(peer.incarnation());
          writer.writeLong(peer.clockNanos());
        });
  }

  public boolean hasReading() {
    return arrival.incarnation() != 0;
  }

  /** Returns 0 if the answer's bound needs no second clock. */
  public long getUncoveredNanos() {
    return arrival.clockNanos() - coveredNanos;
  }
}
