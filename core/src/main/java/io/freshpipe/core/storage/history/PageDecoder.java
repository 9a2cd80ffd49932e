package io.freshpipe.core.storage.history;

import com.github.luben.zstd.ZstdDecompressCtx;
import io.freshpipe.protocol.ByteReader;
import java.io.Closeable;
import org.jspecify.annotations.Nullable;

/** Verifies and decompresses the pages of {@link PageEncoder}. */
final class PageDecoder implements Closeable {
  private @Nullable ZstdDecompressCtx decompressor;

  /**
   * Returns an array that starts with the page's contents: {@code buffer}, if they fit in it with 8
   * bytes to spare.
   */
  byte[] decodePage(byte[] source, int start, int length, byte[] buffer) {
    SegmentFormat.verifyChecksum(source, start, length);
    ByteReader header = new ByteReader(source, start, length);
    int rawLength = header.readVarInt();
    int plainLength = header.readVarInt();
    byte[] contents =
        buffer.length >= rawLength + Long.BYTES
            ? buffer
            : new byte[rawLength + rawLength / 8 + Long.BYTES];
    System.arraycopy(source, header.skipBytes(plainLength), contents, 0, plainLength);
    if (plainLength == rawLength) {
      return contents;
    }
    if (decompressor == null) {
      decompressor = new ZstdDecompressCtx();
    }
    int frameLength = start + length - SegmentFormat.CHECKSUM_BYTES - header.getPosition();
    decompressor.decompressByteArray(
        contents, plainLength, rawLength - plainLength, source, header.getPosition(), frameLength);
    return contents;
  }

  /** Returns a reader of the page's contents, in a new array. */
  ByteReader decodePage(byte[] source, int start, int length) {
    byte[] contents = decodePage(source, start, length, new byte[0]);
    return new ByteReader(contents, 0, new ByteReader(source, start, length).readVarInt());
  }

  @Override
  public void close() {
    if (decompressor != null) {
      decompressor.close();
    }
  }
}
