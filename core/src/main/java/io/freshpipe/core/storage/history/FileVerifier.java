package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.protocol.MalformedDataException;
import java.io.Closeable;
import java.io.IOException;
import java.util.zip.CRC32C;

/** Reads a whole local or remote segment in large chunks, and verifies its checksum at the end. */
final class FileVerifier implements Closeable {
  private static final int CHUNK_BYTES = 1 << 20;

  private final FileStore.Reader file;
  private final SegmentName name;
  private final byte[] chunk;
  private final CRC32C checksum = new CRC32C();
  private final CRC32C objectChecksum = new CRC32C();
  private long position;
  private long chunkPosition;

  FileVerifier(FileStore.Reader file, SegmentName name) {
    this.file = file;
    this.name = name;
    chunk = new byte[(int) Math.min(CHUNK_BYTES, file.getSizeBytes())];
  }

  boolean hasRemaining() {
    return position < file.getSizeBytes();
  }

  /** Reads the next bytes into {@link #getChunk}, and returns their count. */
  int readChunk() throws IOException {
    long remainingBytes = file.getSizeBytes() - position;
    int length = (int) Math.min(chunk.length, remainingBytes);
    file.readFully(position, chunk, 0, length);
    checksum.update(chunk, 0, Math.clamp(remainingBytes - SegmentFormat.TRAILER_BYTES, 0, length));
    objectChecksum.update(chunk, 0, length);
    chunkPosition = position;
    position += length;
    return length;
  }

  byte[] getChunk() {
    return chunk;
  }

  long getSizeBytes() {
    return file.getSizeBytes();
  }

  /** Returns the checksum of all bytes read, which unlike the file's own covers the trailer. */
  long getObjectChecksum() {
    return objectChecksum.getValue();
  }

  void requireChecksum(long expectedChecksum) {
    if (getObjectChecksum() != expectedChecksum) {
      throw new MalformedDataException(
          "the object with offsets "
              + name.firstOffset()
              + " to "
              + name.lastOffset()
              + " fails its checksum");
    }
  }

  /** Returns the summary after the last chunk, or throws if the file is damaged. */
  SegmentSummary verifyFile() throws IOException {
    SegmentFooter footer = SegmentFooter.read(new TailReader(), name);
    if (footer.fileChecksum() != checksum.getValue()) {
      throw new MalformedDataException(name.formatFileName() + " fails its file checksum");
    }
    return footer.summary();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /** Serves the footer from the last chunk if that holds it, which saves a round trip. */
  private final class TailReader implements FileStore.Reader {
    @Override
    public long getSizeBytes() {
      return file.getSizeBytes();
    }

    @Override
    public void readFully(long readPosition, byte[] destination, int start, int length)
        throws IOException {
      if (readPosition >= chunkPosition) {
        System.arraycopy(chunk, (int) (readPosition - chunkPosition), destination, start, length);
      } else {
        file.readFully(readPosition, destination, start, length);
      }
    }

    @Override
    public void close() {}
  }
}
