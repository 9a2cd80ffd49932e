package io.freshpipe.core.partition;

import io.freshpipe.core.freshness.LogMark;
import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.core.log.LogBase;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;

/** The state in a partition's {@link LogBase}: the offset and source time of its last record. */
final class BaseStateCodec {
  private static final int FORMAT_VERSION = 1;

  private BaseStateCodec() {}

  static byte[] encodeMark(LogMark baseMark) {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    writer.writeVarLong(baseMark.getOffset());
    writer.writeVarLong(baseMark.getSourceTime());
    return writer.toByteArray();
  }

  static LogMark decodeMark(LogBase base) {
    if (base.state().length == 0) {
      return new LogMark(base.index(), Watermark.INITIAL);
    }
    ByteReader reader = new ByteReader(base.state());
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(
          "log base has format version " + version + ", but this release reads " + FORMAT_VERSION);
    }
    return new LogMark(
        base.index(),
        new Watermark(reader.readVarLong(), reader.readVarLong(), Watermark.NO_PROOF));
  }
}
