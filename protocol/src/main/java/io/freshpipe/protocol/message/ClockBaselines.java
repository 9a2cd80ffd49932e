package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.List;

/**
 * Readings of other machines' clocks from before an answer's proof instant. The client reads {@code
 * requiredCount} of those clocks again after the start of the read, and adds the largest elapsed
 * time to the answer's bound.
 */
public record ClockBaselines(int requiredCount, List<Peer> peers) {
  /** For an answer whose bound needs no second clock. */
  public static final ClockBaselines NONE = new ClockBaselines(0, List.of());

  /**
   * A process on another machine.
   *
   * @param clockNanos a reading of its monotonic clock
   */
  public record Peer(int nodeId, long incarnation, long clockNanos) {}

  static ClockBaselines readFrom(ByteReader reader) {
    return new ClockBaselines(
        reader.readVarInt(),
        reader.readList(() -> new Peer(reader.readVarInt(), reader.readLong(), reader.readLong())));
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(requiredCount);
    writer.writeList(
        peers,
        peer -> {
          writer.writeVarLong(peer.nodeId());
          writer.writeLong(peer.incarnation());
          writer.writeLong(peer.clockNanos());
        });
  }

  boolean isCheckRequired() {
    return requiredCount > 0;
  }
}
