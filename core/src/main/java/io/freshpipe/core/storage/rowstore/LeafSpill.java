package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file for the index entries that a {@link BaseWriter} has no memory for. They follow
 * the blocks in a base's file, so they cannot be written there until the last block is.
 */
final class LeafSpill implements BaseIndex.Encoding, Closeable {
  private final FileStore files;
  private final String fileName;
  private final Queue<Chunk> chunks = new ArrayDeque<>();
  private final ByteReader input = new ByteReader(new byte[0]);
  private FileStore.@Nullable Writer writer;
  private FileStore.@Nullable Reader reader;
  private long readPosition;
  private int blockCount;

  private record Chunk(int length, int checksum) {}

  /** A file that a crash has left is replaced by the program's next one. */
  LeafSpill(BaseDirectory directory, int programId) {
    files = directory.files();
    fileName = directory.getBasesPath() + "/" + programId + ".leaves";
  }

  int getBlockCount() {
    return blockCount;
  }

  void addEntries(BlockTable blocks) throws IOException {
    if (writer == null) {
      writer = files.createFile(fileName);
    }
    ByteWriter output = new ByteWriter();
    ByteReader key = new ByteReader(new byte[0]);
    for (int block = 0; block < blocks.getBlockCount(); block++) {
      blocks.writeEntry(block, output, key);
      int length = output.getSize();
      if (length >= BaseIndex.CHUNK_BYTES || block == blocks.getBlockCount() - 1) {
        chunks.add(new Chunk(length, BaseIndex.computeChecksum(output.getArray(), 0, length)));
        writer.write(output.getArray(), 0, length);
        output.truncate(0);
      }
    }
    blockCount += blocks.getBlockCount();
  }

  /** No entry may be added after the first call. */
  @Override
  public ByteReader loadNextEntry() throws IOException {
    if (reader == null) {
      Objects.requireNonNull(writer).publish();
      reader = files.openFile(fileName);
      files.deletePath(fileName);
    }
    if (!input.hasRemaining()) {
      Chunk chunk = chunks.remove();
      byte[] encoding = new byte[chunk.length()];
      reader.readFully(readPosition, encoding, 0, encoding.length);
      if (BaseIndex.computeChecksum(encoding, 0, encoding.length) != chunk.checksum()) {
        throw new IOException(fileName + " has a wrong checksum at position " + readPosition);
      }
      readPosition += encoding.length;
      input.reset(encoding, 0, encoding.length);
    }
    return input;
  }

  @Override
  public void close() throws IOException {
    try (Closeable _ = writer;
        Closeable _ = reader) {
      chunks.clear();
    }
  }
}
