package io.freshpipe.core.consensus.transport;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.HistoryId;

/**
 * Identifies the process at one end of a connection, and the history that its data belongs to.
 *
 * @param restoreEpoch {@link #UNKNOWN_EPOCH} if the node has no data yet
 * @param partitionCount 0 if the node has no metadata
 * @param metadataVersion 0 if the node has no metadata
 */
public record PeerIdentity(
    long incarnation,
    int restoreEpoch,
    int partitionCount,
    long metadataVersion,
    HistoryId historyId) {
  public static final int UNKNOWN_EPOCH = -1;

  public static PeerIdentity readFrom(ByteReader reader) {
    return new PeerIdentity(
        reader.readLong(),
        (int) reader.readSignedVarLong(),
        reader.readVarInt(),
        reader.readVarLong(),
        HistoryId.readFrom(reader));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeLong(incarnation);
    writer.writeSignedVarLong(restoreEpoch);
    writer.writeVarLong(partitionCount);
    writer.writeVarLong(metadataVersion);
    historyId.writeTo(writer);
  }
}
