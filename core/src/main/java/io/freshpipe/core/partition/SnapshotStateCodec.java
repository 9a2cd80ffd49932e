package io.freshpipe.core.partition;

import io.freshpipe.core.freshness.IndexedWatermark;
import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.core.raft.LogSnapshot;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;

/**
 * The state in a partition's {@link LogSnapshot}: the offset and source time of its last record.
 */
public final class SnapshotStateCodec {
  private static final int FORMAT_VERSION = 1;

  private SnapshotStateCodec() {}

  public static byte[] encodeMark(IndexedWatermark snapshotWatermark) {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    writer.writeVarLong(snapshotWatermark.getOffset());
    writer.writeVarLong(snapshotWatermark.getSourceTime());
    return writer.toByteArray();
  }

  static IndexedWatermark decodeMark(LogSnapshot base) {
    if (base.state().length == 0) {
      return new IndexedWatermark(base.index(), Watermark.INITIAL);
    }
    ByteReader reader = new ByteReader(base.state());
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(
          "log base has format version " + version + ", but this release reads " + FORMAT_VERSION);
    }
    return new IndexedWatermark(
        base.index(),
        new Watermark(reader.readVarLong(), reader.readVarLong(), Watermark.NO_PROOF));
  }
}
