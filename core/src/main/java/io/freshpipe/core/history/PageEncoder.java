package io.freshpipe.core.history;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.freshpipe.protocol.ByteWriter;
import java.io.Closeable;

/** Writes pages: the raw length, the payload (zstd, unless that is no smaller) and a checksum. */
final class PageEncoder implements Closeable {
  private static final int COMPRESSION_LEVEL = 1;
  private static final byte[] CHECKSUM_PLACEHOLDER = new byte[SegmentFormat.CHECKSUM_BYTES];

  private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL);
  private byte[] compressed = new byte[0];

  /** Appends {@code raw} to {@code output} as one page, and returns the page's length. */
  int writePage(ByteWriter raw, ByteWriter output) {
    int start = output.getSize();
    int maxLength = Math.toIntExact(Zstd.compressBound(raw.getSize()));
    if (compressed.length < maxLength) {
      compressed = new byte[maxLength];
    }
    int compressedLength =
        compressor.compressByteArray(compressed, 0, maxLength, raw.getArray(), 0, raw.getSize());
    output.writeVarLong(raw.getSize());
    if (compressedLength < raw.getSize()) {
      output.writeRaw(compressed, 0, compressedLength);
    } else {
      output.writeRaw(raw.getArray(), 0, raw.getSize());
    }
    output.writeRaw(CHECKSUM_PLACEHOLDER, 0, CHECKSUM_PLACEHOLDER.length);
    SegmentFormat.writeChecksum(output.getArray(), start, output.getSize() - start);
    return output.getSize() - start;
  }

  @Override
  public void close() {
    compressor.close();
  }
}
