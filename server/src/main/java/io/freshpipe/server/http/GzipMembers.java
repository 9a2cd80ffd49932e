package io.freshpipe.server.http;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.utils.ByteUtils;

/** Removes what gzip ignores and Commons Compress refuses: extra fields, and final zero padding. */
public final class GzipMembers extends BufferedInputStream {
  private static final int HEADER_BYTES = 10;
  private static final int FLAGS_INDEX = 3;
  private static final byte EXTRA_FIELD_FLAG = 4;

  private GzipMembers(InputStream input) {
    super(input);
  }

  /** Unlike the JDK's stream, this one fails on trailing bytes that are not a complete member. */
  public static InputStream openGzip(InputStream input) throws IOException {
    GzipMembers members = new GzipMembers(input);
    members.prepareMember();
    return GzipCompressorInputStream.builder()
        .setInputStream(members)
        .setDecompressConcatenated(true)
        .setOnMemberEnd(_ -> members.prepareMember())
        .get();
  }

  private void prepareMember() throws IOException {
    mark(Integer.MAX_VALUE);
    byte[] header = readNBytes(HEADER_BYTES);
    if (header.length == HEADER_BYTES
        && GzipCompressorInputStream.matches(header, HEADER_BYTES)
        && (header[FLAGS_INDEX] & EXTRA_FIELD_FLAG) != 0) {
      skipNBytes(ByteUtils.fromLittleEndian(this::read, Short.BYTES));
      header[FLAGS_INDEX] ^= EXTRA_FIELD_FLAG;
      // The mark has kept the skipped bytes in the buffer, so the header fits over the last ones.
      pos -= HEADER_BYTES;
      System.arraycopy(header, 0, buf, pos, HEADER_BYTES);
      return;
    }
    reset();
    if (header.length > 0 && header[0] == 0) {
      skipZeroPadding();
    }
  }

  private void skipZeroPadding() throws IOException {
    mark(0);
    for (int value = read(); value >= 0; value = read()) {
      if (value != 0) {
        throw new IOException("data follows the zero padding after a gzip member");
      }
    }
  }
}
