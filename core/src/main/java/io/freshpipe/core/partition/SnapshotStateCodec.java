package io.freshpipe.core.partition;

import io.freshpipe.core.freshness.IndexedWatermark;
import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.core.raft.LogSnapshot;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.SourceTimeGaps;

/**
 * The state in a partition's {@link LogSnapshot}: the offset and source time of its last record,
 * and optionally the {@link SourceTimeGaps} before it. The previous release ignores and drops
 * those.
 */
public final class SnapshotStateCodec {
  private static final int FORMAT_VERSION = 1;
  private static final int GAPS_TAG = 1;

  private SnapshotStateCodec() {}

  public static byte[] encodeMark(IndexedWatermark snapshotWatermark) {
    return encodeState(snapshotWatermark, SourceTimeGaps.NONE);
  }

  static byte[] encodeState(IndexedWatermark snapshotWatermark, SourceTimeGaps gaps) {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    writer.writeVarLong(snapshotWatermark.getOffset());
    writer.writeVarLong(snapshotWatermark.getSourceTime());
    SourceTimeGaps compactedGaps = gaps.selectThrough(snapshotWatermark.getSourceTime());
    if (!compactedGaps.isEmpty()) {
      writer.writeField(GAPS_TAG, () -> compactedGaps.writeTo(writer));
    }
    return writer.toByteArray();
  }

  static IndexedWatermark decodeMark(LogSnapshot base) {
    return new IndexedWatermark(base.index(), readWatermark(new ByteReader(base.state())));
  }

  static SourceTimeGaps decodeGaps(LogSnapshot base) {
    ByteReader reader = new ByteReader(base.state());
    readWatermark(reader);
    return reader.seekField(GAPS_TAG) ? SourceTimeGaps.readFrom(reader) : SourceTimeGaps.NONE;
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
