package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/**
 * Identifies a cluster's history from one full stop to the next. See {@link ClusterHistory}.
 *
 * @param metadataVersion the version that added the id
 * @param nonce a random value, which two starts from one backup do not share
 */
public record HistoryId(long metadataVersion, long nonce) {
  /** The id of data that no metadata leader has given one. No write is accepted under it. */
  public static final HistoryId INITIAL = new HistoryId(0, 0);

  public static HistoryId readFrom(ByteReader reader) {
    return new HistoryId(reader.readVarLong(), reader.readLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(metadataVersion);
    writer.writeLong(nonce);
  }

  /** Returns whether {@code restore} has marked the data with {@code version} since this id. */
  public boolean precedesRestoreOf(long version) {
    return MetadataVersions.getRestoreEpoch(version)
        != MetadataVersions.getRestoreEpoch(metadataVersion);
  }

  /** Returns whether the id was added after {@code version}, whatever their restore epochs. */
  public boolean followsVersion(long version) {
    return MetadataVersions.getSequence(metadataVersion) > MetadataVersions.getSequence(version);
  }
}
