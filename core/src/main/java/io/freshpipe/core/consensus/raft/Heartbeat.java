package io.freshpipe.core.consensus.raft;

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
 *     leading, is {@linkplain Heartbeats#isColderThanPeers cold}, {@linkplain
 *     StallDetector#isStalling stalls}, or is in its {@link LeadershipBackoff}
 * @param isWarmingUp whether the sender has started too recently to take over a peer's load
 * @param isLosingPackets whether many of the sender's packets to the receiver are lost
 * @param load an optional field, which release 0.4.0 does not send
 * @param stallMillis the sender's {@link StallDetector#getStallMillis}; an optional field
 */
public record Heartbeat(
    long sequence,
    long gapCount,
    int roundTripMillis,
    long walPeakMillis,
    boolean defersLeadership,
    boolean requestsAnswer,
    boolean isWarmingUp,
    boolean isLosingPackets,
    Load load,
    int stallMillis) {
  private static final int LOAD_TAG = 1;
  private static final int STALL_TAG = 2;

  /**
   * The effects of the sender's load.
   *
   * @param spareLeadershipCount the sender's {@link LeadershipCapacity#computeSpareCount}
   * @param loopLoadPercent the share of time in which the sender's event loop is not asleep
   * @param pacingIntervalMillis the time for which the sender may hold a message back
   * @param pacedEchoNanos a reading of the receiver's clock, plus the time for which pacing has
   *     held back its echo; or 0
   */
  record Load(
      int spareLeadershipCount,
      int loopLoadPercent,
      int pacingIntervalMillis,
      long pacedEchoNanos) {
    static final Load UNKNOWN = new Load(Integer.MAX_VALUE, 0, 0, 0);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(sequence);
    writer.writeVarLong(gapCount);
    writer.writeVarLong(roundTripMillis);
    writer.writeVarLong(walPeakMillis);
    writer.writeBoolean(defersLeadership);
    writer.writeBoolean(requestsAnswer);
    writer.writeBoolean(isWarmingUp);
    writer.writeBoolean(isLosingPackets);
    writer.writeField(
        LOAD_TAG,
        () -> {
          writer.writeVarLong(load.spareLeadershipCount());
          writer.writeVarLong(load.loopLoadPercent());
          writer.writeVarLong(load.pacingIntervalMillis());
          writer.writeVarLong(load.pacedEchoNanos());
        });
    if (stallMillis > 0) {
      writer.writeField(STALL_TAG, () -> writer.writeVarLong(stallMillis));
    }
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
        reader.readBoolean(),
        reader.seekField(LOAD_TAG)
            ? new Load(
                reader.readVarInt(), reader.readVarInt(), reader.readVarInt(), reader.readVarLong())
            : Load.UNKNOWN,
        reader.seekField(STALL_TAG) ? reader.readVarInt() : 0);
  }
}
