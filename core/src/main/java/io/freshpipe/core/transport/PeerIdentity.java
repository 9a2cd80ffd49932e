package io.freshpipe.core.transport;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Map;
import java.util.TreeMap;

/**
 * Identifies the process at one end of a connection, and the history that its data belongs to.
 *
 * @param restoreEpoch {@link #UNKNOWN_EPOCH} if the node has no data yet
 * @param partitionCount 0 if the node has no metadata
 * @param metadataVersion 0 if the node has no metadata
 * @param previousEpochs by the epoch of each restore of the node's disk, the epoch before it
 */
public record PeerIdentity(
    long incarnation,
    int restoreEpoch,
    int partitionCount,
    long metadataVersion,
    Map<Integer, Integer> previousEpochs) {
  public static final int UNKNOWN_EPOCH = -1;

  public static PeerIdentity readFrom(ByteReader reader) {
    return new PeerIdentity(
        reader.readLong(),
        (int) reader.readSignedVarLong(),
        reader.readVarInt(),
        reader.readVarLong(),
        readPreviousEpochs(reader));
  }

  private static Map<Integer, Integer> readPreviousEpochs(ByteReader reader) {
    Map<Integer, Integer> previousEpochs = new TreeMap<>();
    for (int count = reader.readVarInt(); count > 0; count--) {
      previousEpochs.put(reader.readVarInt(), reader.readVarInt());
    }
    return previousEpochs;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeLong(incarnation);
    writer.writeSignedVarLong(restoreEpoch);
    writer.writeVarLong(partitionCount);
    writer.writeVarLong(metadataVersion);
    writer.writeVarLong(previousEpochs.size());
    previousEpochs.forEach(
        (epoch, previousEpoch) -> {
          writer.writeVarLong(epoch);
          writer.writeVarLong(previousEpoch);
        });
  }
}
