package io.freshpipe.core.log.state;

import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.core.base.split.SplitPoint;
import io.freshpipe.core.consensus.raft.LogSnapshot;
import io.freshpipe.core.metadata.restore.LogStart;
import io.freshpipe.core.storage.objects.ObjectManifest;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;

/**
 * The state in a partition's {@link LogSnapshot}: the offset and log append time of its last
 * record, the last {@link LogStart}, the {@link ObjectManifest}, and the last {@link SplitPoint}.
 */
public final class SnapshotStateCodec {
  private static final int FORMAT_VERSION = 1;

  // Tag 1 is reserved: snapshots from before release 0.3.0 may have it.
  private static final int START_TAG = 2;
  private static final int MANIFEST_TAG = 3;
  private static final int SPLIT_TAG = 4;

  private SnapshotStateCodec() {}

  public static byte[] encodeMark(IndexedWatermark snapshotWatermark) {
    return encodeState(snapshotWatermark, LogStart.NONE, ObjectManifest.EMPTY);
  }

  public static byte[] encodeState(
      IndexedWatermark snapshotWatermark, LogStart start, ObjectManifest manifest) {
    return encodeState(snapshotWatermark, start, manifest, SplitPoint.NONE);
  }

  /** Returns the state with which a split's child is founded. */
  public static byte[] encodeChildState(PartitionSplit split) {
    return encodeState(
        new IndexedWatermark(0, Watermark.INITIAL),
        LogStart.NONE,
        ObjectManifest.EMPTY,
        SplitPoint.createFirst(split));
  }

  public static byte[] encodeState(
      IndexedWatermark snapshotWatermark,
      LogStart start,
      ObjectManifest manifest,
      SplitPoint splitPoint) {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    writer.writeVarLong(snapshotWatermark.getOffset());
    writer.writeVarLong(snapshotWatermark.getLogAppendTime());
    writer.writeField(START_TAG, () -> start.writeTo(writer));
    if (!manifest.objects().isEmpty()) {
      writer.writeField(MANIFEST_TAG, () -> manifest.writeTo(writer));
    }
    if (!splitPoint.equals(SplitPoint.NONE)) {
      writer.writeField(SPLIT_TAG, () -> splitPoint.writeTo(writer));
    }
    return writer.toByteArray();
  }

  public static IndexedWatermark decodeMark(LogSnapshot base) {
    return new IndexedWatermark(base.index(), readWatermark(new ByteReader(base.state())));
  }

  static LogStart decodeStart(LogSnapshot base) {
    ByteReader reader = new ByteReader(base.state());
    readWatermark(reader);
    return reader.seekField(START_TAG) ? LogStart.readFrom(reader) : LogStart.NONE;
  }

  static ObjectManifest decodeManifest(LogSnapshot base) {
    ByteReader reader = new ByteReader(base.state());
    readWatermark(reader);
    return reader.seekField(MANIFEST_TAG) ? ObjectManifest.readFrom(reader) : ObjectManifest.EMPTY;
  }

  static SplitPoint decodeSplitPoint(LogSnapshot base) {
    ByteReader reader = new ByteReader(base.state());
    readWatermark(reader);
    return reader.seekField(SPLIT_TAG) ? SplitPoint.readFrom(reader) : SplitPoint.NONE;
  }

  private static Watermark readWatermark(ByteReader reader) {
    if (!reader.hasRemaining()) {
      return Watermark.INITIAL;
    }
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(
          "log base has format version " + version + ", but this release reads " + FORMAT_VERSION);
    }
    return new Watermark(reader.readVarLong(), reader.readVarLong(), Watermark.NO_PROOF);
  }
}
