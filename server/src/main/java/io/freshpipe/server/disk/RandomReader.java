package io.freshpipe.server.disk;

import io.freshpipe.core.base.runtime.FileStore;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads only the requested blocks into the heap, with no readahead and no page cache. */
final class RandomReader implements FileStore.Reader {
  private static final int CHUNK_BYTES = 512 << 10;
  private static final ThreadLocal<ByteBuffer> BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(0));

  private final BulkReader file;

  RandomReader(BulkReader file) {
    this.file = file;
  }

  @Override
  public long getSizeBytes() {
    return file.getSizeBytes();
  }

  @Override
  public void readFully(long position, byte[] destination, int start, int length)
      throws IOException {
    int bufferBytes = file.computeBufferBytes(CHUNK_BYTES);
    if (BUFFER.get().capacity() < bufferBytes) {
      BUFFER.set(ByteBuffer.allocateDirect(bufferBytes));
    }
    ByteBuffer buffer = BUFFER.get();
    for (int copiedBytes = 0; copiedBytes < length; copiedBytes += CHUNK_BYTES) {
      int chunkBytes = Math.min(CHUNK_BYTES, length - copiedBytes);
      int index = file.readFully(position + copiedBytes, chunkBytes, buffer);
      buffer.get(index, destination, start + copiedBytes, chunkBytes);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
