package io.freshpipe.core.storage.history;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.freshpipe.protocol.ByteWriter;
import java.io.Closeable;

/** Writes pages: two lengths, an uncompressed prefix, a zstd frame of the rest, and a checksum. */
final class PageEncoder implements Closeable {
  private static final int COMPRESSION_LEVEL = 1;
  private static final byte[] CHECKSUM_PLACEHOLDER = new byte[SegmentFormat.CHECKSUM_BYTES];

  private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL);
  private byte[] compressed = new byte[0];

  /** Appends {@code raw} to {@code output} as one page, and returns the page's length. */
  int writePage(ByteWriter raw, ByteWriter output) {
    return writePage(raw, 0, output);
  }

  /** Appends a page whose first {@code plainLength} bytes are stored uncompressed. */
  int writePage(ByteWriter raw, int plainLength, ByteWriter output) {
    int start = output.getSize();
    int maxLength = Math.toIntExact(Zstd.compressBound(raw.getSize()));
    if (compressed.length < maxLength) {
      compressed = new byte[maxLength];
    }
    int restLength = raw.getSize() - plainLength;
    int compressedLength =
        restLength == 0
            ? 0
            : compressor.compressByteArray(
                compressed, 0, maxLength, raw.getArray(), plainLength, restLength);
    boolean isSmaller = compressedLength < restLength;
    output.writeVarLong(raw.getSize());
    output.writeBytes(raw.getArray(), 0, isSmaller ? plainLength : raw.getSize());
    output.writeRaw(compressed, 0, isSmaller ? compressedLength : 0);
    output.writeRaw(CHECKSUM_PLACEHOLDER, 0, CHECKSUM_PLACEHOLDER.length);
    SegmentFormat.writeChecksum(output.getArray(), start, output.getSize() - start);
    return output.getSize() - start;
  }

  @Override
  public void close() {
    compressor.close();
  }
}
