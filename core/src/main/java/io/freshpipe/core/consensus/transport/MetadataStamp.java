package io.freshpipe.core.consensus.transport;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.HistoryId;

/**
 * What each peer frame says of its sender's metadata.
 *
 * @param isHistoryOpen whether the sender knows that {@code historyId} follows the last full stop
 */
public record MetadataStamp(
    long version, int featureLevel, HistoryId historyId, boolean isHistoryOpen) {
  /** The stamp of a node that has no metadata. */
  public static final MetadataStamp NONE = new MetadataStamp(0, 0, HistoryId.INITIAL, false);

  static MetadataStamp readFrom(ByteReader reader) {
    return new MetadataStamp(
        reader.readVarLong(),
        reader.readVarInt(),
        HistoryId.readFrom(reader),
        reader.readBoolean());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(version);
    writer.writeVarLong(featureLevel);
    historyId.writeTo(writer);
    writer.writeBoolean(isHistoryOpen);
  }
}
