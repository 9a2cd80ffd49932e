package io.freshpipe.server.disk;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Reads a file from the disk straight into the caller's native buffer. */
public final class BulkReader implements Closeable {
  private final Path file;
  private final DirectIo directIo;
  private final FileChannel channel;
  private final long sizeBytes;

  BulkReader(Path file, DirectIo directIo) throws IOException {
    this.file = file;
    this.directIo = directIo;
    channel = directIo.openChannel(file, /* isWriting= */ false);
    sizeBytes = channel.size();
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the capacity for a read of {@code length}, with its address and both ends aligned. */
  public int computeBufferBytes(int length) {
    return length + 3 * directIo.blockBytes();
  }

  /**
   * Reads exactly {@code length} bytes, and returns the index in {@code buffer} of the first.
   *
   * @param buffer a direct buffer at position 0, of {@link #computeBufferBytes}
   */
  public int readFully(long position, int length, ByteBuffer buffer) throws IOException {
    if (position < 0 || length < 0 || position > sizeBytes - length) {
      throw createEndOfFile(position, length);
    }
    int blockBytes = directIo.blockBytes();
    int paddingBytes = Math.floorMod(-buffer.alignmentOffset(0, blockBytes), blockBytes);
    int skippedBytes = (int) (position % blockBytes);
    ByteBuffer blocks =
        buffer.slice(paddingBytes, Math.ceilDiv(skippedBytes + length, blockBytes) * blockBytes);
    while (blocks.position() < skippedBytes + length) {
      if (readBlocks(blocks, position - skippedBytes + blocks.position()) < 0) {
        throw createEndOfFile(position, length);
      }
    }
    return paddingBytes + skippedBytes;
  }

  @Override
  public void close() throws IOException {
    channel.close();
    if (!directIo.isSupported()) {
      PageCache.evictFile(file);
    }
  }

  private EOFException createEndOfFile(long position, int length) {
    return new EOFException(
        "cannot read %d bytes at position %d of %s, which has %d"
            .formatted(length, position, file, sizeBytes));
  }

  private int readBlocks(ByteBuffer blocks, long position) throws IOException {
    try {
      return channel.read(blocks, position);
    } catch (ClosedByInterruptException _) {
      throw new InterruptedIOException("the read of " + file + " was interrupted");
    }
  }
}
