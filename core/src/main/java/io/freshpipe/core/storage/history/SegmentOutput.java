package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.protocol.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.zip.CRC32C;

/** Buffers a new segment's bytes, and writes them in bounded chunks under one checksum. */
final class SegmentOutput implements Closeable {
  private static final int CHUNK_BYTES = 256 << 10;

  private final FileStore.Writer file;
  private final ByteWriter buffer = new ByteWriter();
  private final CRC32C checksum = new CRC32C();
  private int flushedBufferBytes;
  private long writtenBytes;

  SegmentOutput(FileStore.Writer file) {
    this.file = file;
  }

  ByteWriter getBuffer() {
    return buffer;
  }

  /** Returns the file position of the next byte that is appended to the buffer. */
  long getPosition() {
    return writtenBytes + buffer.getSize() - flushedBufferBytes;
  }

  /**
   * Writes one chunk if a whole one has been buffered, and returns whether it did. Whole chunks
   * keep the file's size aligned, so they bypass the page cache.
   */
  boolean flushChunk() throws IOException {
    if (buffer.getSize() - flushedBufferBytes < CHUNK_BYTES) {
      return false;
    }
    writeBuffered(CHUNK_BYTES);
    return true;
  }

  /** Writes the summary and the trailer, and returns the file, which is ready to be published. */
  FileStore.Writer finishFile(SegmentSummary summary, PageEncoder pageEncoder) throws IOException {
    ByteWriter footer = new ByteWriter();
    Stub stub = summary.stub();
    if (stub != null) {
      stub.writeTo(footer);
    }
    summary.writeTo(footer);
    summary.writeOptionalFields(footer);
    int summaryLength = pageEncoder.writePage(footer, buffer);
    writeBuffered(buffer.getSize() - flushedBufferBytes);
    buffer.writeLong(summaryLength);
    buffer.writeLong(checksum.getValue());
    long version = stub == null ? SegmentFormat.VERSION : Stub.FILE_VERSION;
    buffer.writeLong(SegmentFormat.MAGIC | version << SegmentFormat.VERSION_SHIFT);
    writeBuffered(SegmentFormat.TRAILER_BYTES);
    return file;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void writeBuffered(int length) throws IOException {
    checksum.update(buffer.getArray(), flushedBufferBytes, length);
    file.write(buffer.getArray(), flushedBufferBytes, length);
    writtenBytes += length;
    flushedBufferBytes += length;
    int remainingBytes = buffer.getSize() - flushedBufferBytes;
    if (remainingBytes < CHUNK_BYTES) {
      System.arraycopy(buffer.getArray(), flushedBufferBytes, buffer.getArray(), 0, remainingBytes);
      buffer.truncate(remainingBytes);
      flushedBufferBytes = 0;
    }
  }
}
