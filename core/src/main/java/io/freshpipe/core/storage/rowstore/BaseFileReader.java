package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.RemoteFiles;
import io.freshpipe.core.base.runtime.UnreadableFileException;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.MalformedDataException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.function.LongFunction;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads and verifies a base file. A {@link MalformedDataException} means that the file is lost: it
 * is damaged or, if it is local, missing or unreadable. A lost local file is deleted.
 */
final class BaseFileReader implements Closeable {
  private final FileStore.Reader file;
  private final String name;
  private final @Nullable FileStore localFiles;

  private BaseFileReader(FileStore.Reader file, String name, @Nullable FileStore localFiles) {
    this.file = file;
    this.name = name;
    this.localFiles = localFiles;
  }

  static BaseFileReader openLocal(BaseDirectory directory, String name) throws IOException {
    FileStore files = directory.files();
    try {
      return new BaseFileReader(files.openFileForRandomReads(name), name, files);
    } catch (UnreadableFileException e) {
      files.deletePath(name);
      throw new MalformedDataException(name + " is unreadable: " + e.getMessage());
    } catch (IOException e) {
      if (directory.listFiles().stream().noneMatch(file -> file.name().equals(name))) {
        throw new MalformedDataException(name + " is missing: " + e);
      }
      throw e;
    }
  }

  static BaseFileReader openRemote(RemoteFiles files, int nodeId, String name) throws IOException {
    return new BaseFileReader(files.openFile(nodeId, name), name, null);
  }

  /**
   * Reads the index, and checks that it has the given identity. The caller closes it.
   *
   * @param selectLeaves takes the index's size, and returns the table for all blocks, or null
   */
  BaseIndex readIndex(
      int partition,
      int programId,
      long offset,
      RowMemory memory,
      LongFunction<@Nullable BlockTable> selectLeaves)
      throws IOException {
    long indexEnd = file.getSizeBytes() - BaseIndex.TRAILER_BYTES;
    if (indexEnd < 0) {
      throw discardFile("is truncated");
    }
    ByteReader trailer = new ByteReader(new byte[BaseIndex.TRAILER_BYTES]);
    readBytes(indexEnd, trailer.getArray(), 0, BaseIndex.TRAILER_BYTES);
    long indexStart = trailer.readLong();
    // The position has a checksum of its own, since it decides the size of an allocation.
    long checksums = trailer.readLong();
    if ((int) (checksums >>> Integer.SIZE)
            != BaseIndex.computeChecksum(trailer.getArray(), 0, Long.BYTES)
        || indexStart < 0
        || indexStart > indexEnd) {
      throw discardFile("has an invalid trailer");
    }
    BaseIndex index =
        decodeIndex(
            indexStart,
            indexEnd,
            (int) checksums,
            memory,
            selectLeaves.apply(indexEnd - indexStart));
    if (index.getPartition() != partition
        || index.getSummary().programId() != programId
        || index.getSummary().offset() != offset) {
      index.close();
      throw discardFile("holds " + index.getSummary() + " of partition " + index.getPartition());
    }
    return index;
  }

  long getSizeBytes() throws IOException {
    return file.getSizeBytes();
  }

  /** Reads and verifies some blocks of {@code index}, whose positions count from {@code origin}. */
  void readBlocks(long origin, BlockTable index, int firstBlock, int endBlock, byte[] destination)
      throws IOException {
    long position = index.getPosition(firstBlock);
    readBytes(origin + position, destination, 0, (int) (index.getPosition(endBlock) - position));
    for (int block = firstBlock; block < endBlock; block++) {
      int start = (int) (index.getPosition(block) - position);
      if (BaseIndex.computeChecksum(destination, start, index.getLength(block))
          != index.getChecksum(block)) {
        throw discardFile("fails the checksum of block " + block);
      }
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private BaseIndex decodeIndex(
      long start, long end, int expectedChecksum, RowMemory memory, @Nullable BlockTable leaves)
      throws IOException {
    IndexWindow window = new IndexWindow(start, end);
    BaseIndex index;
    try {
      index = BaseIndex.decodeIndex(window, memory, leaves);
    } catch (MalformedDataException e) {
      if (window.isReading) {
        throw e;
      }
      window.verifyChecksum(expectedChecksum);
      throw discardFile("cannot be decoded: " + e.getMessage());
    }
    try {
      window.verifyChecksum(expectedChecksum);
      return index;
    } catch (IOException | RuntimeException e) {
      index.close();
      throw e;
    }
  }

  /** Reads an encoded index through one buffer, since all of it may exceed {@code memory_limit}. */
  private final class IndexWindow implements BaseIndex.Encoding {
    private final CRC32C checksum = new CRC32C();
    private final byte[] buffer;
    private final ByteReader input;
    private final long endPosition;
    private long position;
    private int bufferedBytes;

    /** Stays true after a failed read, whose exception is no decoding error. */
    private boolean isReading;

    IndexWindow(long startPosition, long endPosition) {
      this.endPosition = endPosition;
      position = startPosition;
      buffer = new byte[(int) Math.min(endPosition - startPosition, BaseIndex.CHUNK_BYTES)];
      input = new ByteReader(buffer, 0, 0);
    }

    @Override
    public ByteReader loadNextEntry() throws IOException {
      int unreadBytes = bufferedBytes - input.getPosition();
      if (position < endPosition && unreadBytes <= buffer.length / 4) {
        fillBuffer(unreadBytes);
      }
      return input;
    }

    void verifyChecksum(int expectedChecksum) throws IOException {
      while (position < endPosition) {
        fillBuffer(0);
      }
      if ((int) checksum.getValue() != expectedChecksum) {
        throw discardFile("fails the checksum of its index");
      }
    }

    /** Moves the last {@code keptBytes} to the start of the buffer, and reads further bytes. */
    private void fillBuffer(int keptBytes) throws IOException {
      System.arraycopy(buffer, bufferedBytes - keptBytes, buffer, 0, keptBytes);
      int length = (int) Math.min(endPosition - position, buffer.length - keptBytes);
      isReading = true;
      readBytes(position, buffer, keptBytes, length);
      isReading = false;
      checksum.update(buffer, keptBytes, length);
      position += length;
      bufferedBytes = keptBytes + length;
      input.reset(buffer, 0, bufferedBytes);
    }
  }

  private void readBytes(long position, byte[] destination, int start, int length)
      throws IOException {
    try {
      file.readFully(position, destination, start, length);
    } catch (IOException e) {
      // An interrupt says nothing about the file.
      if (localFiles == null || e instanceof InterruptedIOException) {
        throw e;
      }
      throw discardFile("is unreadable: " + e);
    }
  }

  private MalformedDataException discardFile(String problem) throws IOException {
    if (localFiles != null) {
      localFiles.deletePath(name);
    }
    return new MalformedDataException(name + " " + problem);
  }
}
