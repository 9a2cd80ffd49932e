package io.freshpipe.core.serving.view;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file of {@link GroupUpdates}, which is written once and then read once. It is
 * unlinked as soon as it is open.
 */
final class SpillFile implements Closeable {
  static final int CHUNK_BYTES = 8 << 10;

  private final FileStore files;
  private final String name;
  private final ByteReader input = new ByteReader(new byte[0]);
  // Each chunk's length and checksum.
  private final ByteWriter chunkTable = new ByteWriter();
  private final ByteReader remainingChunks = new ByteReader(new byte[0]);
  private ByteWriter output = new ByteWriter();
  private FileStore.@Nullable Writer writer;
  private FileStore.@Nullable Reader reader;
  private long position;

  SpillFile(FileStore files, String name) throws IOException {
    this.files = files;
    this.name = name;
    writer = files.createFile(name);
  }

  void writeEntry(GroupUpdates entry) throws IOException {
    if (output.getSize() >= CHUNK_BYTES) {
      writeChunk();
    }
    entry.writeTo(output);
  }

  /** Ends the writing of at least one entry. */
  void startReading() throws IOException {
    writeChunk();
    output = new ByteWriter(0);
    try (FileStore.Writer finished = Objects.requireNonNull(writer)) {
      writer = null;
      finished.publish();
      reader = files.openFile(name);
    } finally {
      files.deletePath(name);
    }
    remainingChunks.reset(chunkTable.getArray(), 0, chunkTable.getSize());
  }

  /** Returns null at the end. */
  @Nullable GroupUpdates readEntry() throws IOException {
    if (!input.hasRemaining() && remainingChunks.hasRemaining()) {
      byte[] chunk = new byte[remainingChunks.readVarInt()];
      Objects.requireNonNull(reader).readFully(position, chunk, 0, chunk.length);
      if (computeChecksum(chunk, chunk.length) != remainingChunks.readVarLong()) {
        throw new IOException(name + " has a wrong checksum at position " + position);
      }
      position += chunk.length;
      input.reset(chunk, 0, chunk.length);
    }
    return input.hasRemaining() ? GroupUpdates.readFrom(input) : null;
  }

  @Override
  public void close() throws IOException {
    try (Closeable _ = writer;
        Closeable _ = reader) {
      writer = null;
      reader = null;
    }
  }

  private void writeChunk() throws IOException {
    Objects.requireNonNull(writer).write(output.getArray(), 0, output.getSize());
    chunkTable.writeVarLong(output.getSize());
    chunkTable.writeVarLong(computeChecksum(output.getArray(), output.getSize()));
    output.truncate(0);
  }

  private static long computeChecksum(byte[] array, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(array, 0, length);
    return checksum.getValue();
  }
}
