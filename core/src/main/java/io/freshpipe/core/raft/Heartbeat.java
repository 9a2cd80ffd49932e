package io.freshpipe.core.raft;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/**
 * Ends every frame that has Raft messages, and is also sent in each tick. For every group that the
 * two nodes share, it repeats the sender's last append or reply as of this frame. See
 * journal/shared-heartbeat.md.
 *
 * @param sequence consecutive, so that a gap reveals a lost frame
 * @param gapCount how many gaps the sender has seen in the receiver's sequence
 * @param roundTripMillis the sender's shortest recent round trip to any peer
 * @param walPeakMillis the sender's {@link WalLatency#computePeakNanos}
 * @param defersLeadership whether the sender is rebuilding replicas, which leaves little CPU for
 *     leading, or is in its {@link LeadershipBackoff}
 * @param isWarmingUp whether the sender has started too recently to take over a peer's load
 * @param isLosingPackets whether many of the sender's packets to the receiver are lost
 */
public record Heartbeat(
    long sequence,
    long gapCount,
    int roundTripMillis,
    long walPeakMillis,
    boolean defersLeadership,
    boolean requestsAnswer,
    boolean isWarmingUp,
    boolean isLosingPackets) {
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(sequence);
    writer.writeVarLong(gapCount);
    writer.writeVarLong(roundTripMillis);
    writer.writeVarLong(walPeakMillis);
    writer.writeBoolean(defersLeadership);
    writer.writeBoolean(requestsAnswer);
    writer.writeBoolean(isWarmingUp);
    writer.writeBoolean(isLosingPackets);
  }

  public static Heartbeat readFrom(ByteReader reader) {
    return new Heartbeat(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean());
  }
}
