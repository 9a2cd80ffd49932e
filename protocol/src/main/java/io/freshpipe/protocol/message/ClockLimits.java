package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.List;

/**
 * The condition on an answer's bound, if the client checks the node's clock: {@code requiredCount}
 * of these peers' clocks, read after the request was sent, must be within their limits.
 */
public record ClockLimits(int requiredCount, List<Peer> peers) {
  /** The limits of an answer whose bound needs no check. */
  public static final ClockLimits NONE = new ClockLimits(0, List.of());

  /**
   * A process on another machine.
   *
   * @param maxClockNanos if its monotonic clock read at most this at the instant of the answer, the
   *     bound omits no time
   */
  public record Peer(int nodeId, long incarnation, long maxClockNanos) {}

  static ClockLimits readFrom(ByteReader reader) {
    return new ClockLimits(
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
          writer.writeLong(peer.maxClockNanos());
        });
  }

  boolean isCheckRequired() {
    return requiredCount > 0;
  }
}
