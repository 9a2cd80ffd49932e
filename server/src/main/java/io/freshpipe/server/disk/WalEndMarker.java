package io.freshpipe.server.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A position up to which the WAL was synced. It distinguishes damage to the last fragments from a
 * torn write. It is not synced itself, so a power loss can leave an earlier position.
 */
final class WalEndMarker implements Closeable {
  /** The second sector of the file's first block, so that a write needs no free space. */
  private static final int FILE_OFFSET = 512;

  private static final int MARKER_BYTES = Integer.BYTES + Long.BYTES;

  private final FileChannel channel;
  private final ByteBuffer buffer = ByteBuffer.allocate(MARKER_BYTES);

  WalEndMarker(Path file) throws IOException {
    channel = FileChannel.open(file, StandardOpenOption.WRITE);
  }

  /** Returns the position in {@code file}, or 0 if it is missing or damaged. */
  static long readPosition(Path file) throws IOException {
    ByteBuffer contents =
        ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
    boolean isIntact =
        contents.limit() >= FILE_OFFSET + MARKER_BYTES
            && contents.getInt(FILE_OFFSET)
                == WalFormat.computeChecksum(contents, FILE_OFFSET, MARKER_BYTES);
    return isIntact ? contents.getLong(FILE_OFFSET + Integer.BYTES) : 0;
  }

  void writePosition(long position) throws IOException {
    buffer.clear().putLong(Integer.BYTES, position);
    buffer.putInt(0, WalFormat.computeChecksum(buffer, 0, MARKER_BYTES));
    FileOperations.writeFully(channel, buffer, FILE_OFFSET);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
