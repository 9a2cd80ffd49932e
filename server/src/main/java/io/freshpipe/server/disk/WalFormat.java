package io.freshpipe.server.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The layout of WAL files, which all have one size. Integers are big-endian.
 *
 * <pre>
 * file header:  checksum(4) magic(4) version(4) file size(4) file number(8) salt(8)
 * fragment:     checksum(4) flags(1) length(3) salt(8) payload
 * terminator:   complement of the salt(8), which the next fragment overwrites
 * </pre>
 *
 * <p>A checksum is the CRC32C of the bytes that follow it. A batch is one fragment, or several if
 * it reaches the end of a file. A file gets a new random salt at each use, so a recycled file's old
 * contents never pass for a fragment. A position is {@code file number * file size + offset}.
 */
record WalFormat(int fileBytes) {
  static final int FILE_HEADER_BYTES = 32;
  static final int FRAGMENT_HEADER_BYTES = 16;
  static final int FIRST_FRAGMENT = 1 << 24;
  static final int LAST_FRAGMENT = 2 << 24;
  static final int LENGTH_MASK = (1 << 24) - 1;
  static final int PAGE_BYTES = 4096;

  private static final int MAGIC = 0x4650574C; // "FPWL"
  private static final int VERSION = 1;
  private static final int SECTOR_BYTES = 512;

  record FileHeader(long fileNumber, long salt) {}

  WalFormat {
    if (fileBytes <= 0 || fileBytes > LENGTH_MASK || fileBytes % PAGE_BYTES != 0) {
      throw new IllegalArgumentException(
          "fileBytes must be a multiple of 4 KiB below 16 MiB, but is " + fileBytes);
    }
  }

  long getFileNumber(long position) {
    return position / fileBytes;
  }

  int getOffset(long position) {
    return (int) (position % fileBytes);
  }

  long getFirstPosition(long fileNumber) {
    return fileNumber * fileBytes + FILE_HEADER_BYTES;
  }

  /** Returns how many of {@code remainingBytes} go into the fragment at {@code position}. */
  int getFragmentLength(long position, int remainingBytes) {
    return Math.min(remainingBytes, fileBytes - getOffset(position) - FRAGMENT_HEADER_BYTES);
  }

  /** Returns the position after a fragment, which is in the next file if no payload would fit. */
  long skipFragment(long position, int length) {
    int nextOffset = getOffset(position) + FRAGMENT_HEADER_BYTES + length;
    return nextOffset + FRAGMENT_HEADER_BYTES < fileBytes
        ? position + FRAGMENT_HEADER_BYTES + length
        : getFirstPosition(getFileNumber(position) + 1);
  }

  long skipBatch(long position, int batchBytes) {
    long nextPosition = position;
    int remainingBytes = batchBytes;
    do {
      int length = getFragmentLength(nextPosition, remainingBytes);
      nextPosition = skipFragment(nextPosition, length);
      remainingBytes -= length;
    } while (remainingBytes > 0);
    return nextPosition;
  }

  ByteBuffer encodeFileHeader(FileHeader header) {
    ByteBuffer buffer = ByteBuffer.allocate(FILE_HEADER_BYTES);
    buffer
        .putInt(0)
        .putInt(MAGIC)
        .putInt(VERSION)
        .putInt(fileBytes)
        .putLong(header.fileNumber())
        .putLong(header.salt());
    return buffer.putInt(0, computeChecksum(buffer, 0, FILE_HEADER_BYTES)).flip();
  }

  /**
   * Returns the header at the start of {@code contents}, or null if it is damaged.
   *
   * @throws IOException if it is intact but of another format, which must not be discarded as
   *     damage
   */
  @Nullable FileHeader decodeFileHeader(ByteBuffer contents) throws IOException {
    if (contents.limit() < FILE_HEADER_BYTES
        || contents.getInt(4) != MAGIC
        || contents.getInt(0) != computeChecksum(contents, 0, FILE_HEADER_BYTES)) {
      return null;
    }
    if (contents.getInt(8) != VERSION || contents.getInt(12) != fileBytes) {
      throw new IOException(
          "the WAL has format version %d and files of %d bytes, but this release reads version %d with %d bytes"
              .formatted(contents.getInt(8), contents.getInt(12), VERSION, fileBytes));
    }
    return new FileHeader(contents.getLong(16), contents.getLong(24));
  }

  static void encodeFragment(
      ByteBuffer destination, long salt, byte[] batch, int start, int length) {
    int offset = destination.position();
    int flags =
        (start == 0 ? FIRST_FRAGMENT : 0) | (start + length == batch.length ? LAST_FRAGMENT : 0);
    destination.putInt(0).putInt(flags | length).putLong(salt).put(batch, start, length);
    destination.putInt(
        offset, computeChecksum(destination, offset, FRAGMENT_HEADER_BYTES + length));
  }

  /** Returns the flags and length of the fragment at {@code offset}, or -1 if none is intact. */
  static int decodeFragment(ByteBuffer contents, int offset, long salt) {
    int availableBytes = contents.limit() - offset - FRAGMENT_HEADER_BYTES;
    if (availableBytes < 0 || contents.getLong(offset + 8) != salt) {
      return -1;
    }
    int descriptor = contents.getInt(offset + 4);
    int length = descriptor & LENGTH_MASK;
    boolean intact =
        length <= availableBytes
            && contents.getInt(offset)
                == computeChecksum(contents, offset, FRAGMENT_HEADER_BYTES + length);
    return intact ? descriptor : -1;
  }

  static ByteBuffer encodeTerminator(long salt) {
    return ByteBuffer.allocate(Long.BYTES).putLong(0, ~salt);
  }

  /**
   * Returns whether no fragment was written at {@code offset}. The previous release wrote zeros
   * there. Within a sector they are no damage, which would have reached the preceding fragment.
   */
  static boolean hasTerminator(ByteBuffer contents, int offset, long salt) {
    long value = contents.getLong(offset);
    return value == insertTerminator(value, offset, salt)
        || (value == 0 && offset % SECTOR_BYTES != 0);
  }

  /**
   * Returns the first 8 bytes of the fragment at {@code offset}, marked as not yet written. SIGKILL
   * can end a write at a page boundary within them, so only their longer part in one page is the
   * terminator's. That part has at least as many bits as a checksum.
   */
  static long insertTerminator(long header, int offset, long salt) {
    int firstPageBitCount = Math.min(Long.BYTES, PAGE_BYTES - offset % PAGE_BYTES) * Byte.SIZE;
    long firstPageMask = -1L << (Long.SIZE - firstPageBitCount);
    long mask = firstPageBitCount > Integer.SIZE ? firstPageMask : ~firstPageMask;
    return (~salt & mask) | (header & ~mask);
  }

  static int computeChecksum(ByteBuffer buffer, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(offset + Integer.BYTES, length - Integer.BYTES));
    return (int) checksum.getValue();
  }
}
