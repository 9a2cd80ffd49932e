package io.freshpipe.core.metadata.cluster;

import io.freshpipe.core.base.runtime.RecordCodec;
import io.freshpipe.core.storage.objects.StoredMetadata;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.message.ClusterHistory;

/** The stored formats of metadata and deltas, in the encoding of {@link RecordCodec}. */
public final class MetadataCodec {
  private static final int FORMAT_VERSION = 2;
  private static final RecordCodec<ClusterMetadata> METADATA =
      new RecordCodec<>("metadata", FORMAT_VERSION, ClusterMetadata.class);
  private static final RecordCodec<MetadataDelta> DELTAS =
      new RecordCodec<>("metadata delta", FORMAT_VERSION, MetadataDelta.class);

  private static final RecordCodec<SkippedVersions.StoredRanges> SKIPPED_VERSIONS =
      new RecordCodec<>("metadata", FORMAT_VERSION, SkippedVersions.StoredRanges.class);

  private MetadataCodec() {}

  public static byte[] encodeMetadata(ClusterMetadata metadata) {
    return METADATA.encodeValue(metadata);
  }

  public static StoredMetadata toStoredMetadata(ClusterMetadata metadata) {
    return new StoredMetadata(
        metadata.version(),
        metadata.history(),
        metadata.catalog(),
        metadata.getPartitionCount(),
        metadata.featureLevel(),
        metadata.storeId(),
        () -> encodeMetadata(metadata));
  }

  public static StoredMetadata decodeStoredMetadata(byte[] bytes) {
    return toStoredMetadata(decodeMetadata(bytes));
  }

  /** Decodes metadata, or throws {@link MalformedDataException}. */
  public static ClusterMetadata decodeMetadata(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    if (input.readByte() == MetadataVersion1Reader.FORMAT_VERSION) {
      return new MetadataVersion1Reader(input).readMetadata();
    }
    ClusterMetadata metadata = METADATA.decodeValue(bytes);
    return metadata.history().equals(ClusterHistory.INITIAL)
        ? metadata.withHistory(metadata.version(), SKIPPED_VERSIONS.decodeValue(bytes).toHistory())
        : metadata;
  }

  public static byte[] encodeDelta(MetadataDelta delta) {
    return DELTAS.encodeValue(delta);
  }

  public static MetadataDelta decodeDelta(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    return input.readByte() == MetadataVersion1Reader.FORMAT_VERSION
        ? new MetadataVersion1Reader(input).readDelta()
        : DELTAS.decodeValue(bytes);
  }
}
