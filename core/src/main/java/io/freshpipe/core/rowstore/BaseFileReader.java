package io.freshpipe.core.rowstore;

import io.freshpipe.core.runtime.FileStore;
import io.freshpipe.core.runtime.RemoteFiles;
import io.freshpipe.core.runtime.UnreadableFileException;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.MalformedDataException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads and verifies a base file. A {@link MalformedDataException} means that the file is lost: it
 * is damaged or, if it is local, missing or unreadable. A lost local file is deleted.
 */
final class BaseFileReader implements BlockSource {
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

  /** Reads the index, and checks that it has the given identity. The caller releases it. */
  BaseIndex readIndex(int partition, int programId, long offset, RowMemory memory)
      throws IOException {
    long indexEnd = file.getSizeBytes() - BaseIndex.TRAILER_BYTES;
    if (indexEnd < 0) {
      throw discardFile("is truncated");
    }
    ByteReader trailer = new ByteReader(new byte[BaseIndex.TRAILER_BYTES]);
    readBytes(indexEnd, trailer.getArray(), BaseIndex.TRAILER_BYTES);
    long indexStart = trailer.readLong();
    // The position has a checksum of its own, since it decides the size of an allocation.
    long checksums = trailer.readLong();
    if ((int) (checksums >>> Integer.SIZE)
            != BaseIndex.computeChecksum(trailer.getArray(), 0, Long.BYTES)
        || indexStart < 0
        || indexStart > indexEnd) {
      throw discardFile("has an invalid trailer");
    }
    BaseIndex index = decodeIndex(indexStart, indexEnd, (int) checksums, memory);
    if (index.getPartition() != partition
        || index.getSummary().programId() != programId
        || index.getSummary().offset() != offset) {
      index.release();
      throw discardFile("holds " + index.getSummary() + " of partition " + index.getPartition());
    }
    return index;
  }

  @Override
  public void readBlocks(BaseIndex index, int firstBlock, int endBlock, byte[] destination)
      throws IOException {
    long position = index.getPosition(firstBlock);
    readBytes(position, destination, (int) (index.getPosition(endBlock) - position));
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

  private BaseIndex decodeIndex(long start, long end, int expectedChecksum, RowMemory memory)
      throws IOException {
    PagedBuffer encoding = new PagedBuffer(memory);
    try {
      CRC32C checksum = new CRC32C();
      byte[] chunk = new byte[(int) Math.min(end - start, BaseIndex.CHUNK_BYTES)];
      for (long position = start; position < end; position += chunk.length) {
        int length = (int) Math.min(end - position, chunk.length);
        readBytes(position, chunk, length);
        checksum.update(chunk, 0, length);
        encoding.appendBytes(chunk, 0, length);
      }
      if ((int) checksum.getValue() != expectedChecksum) {
        throw discardFile("fails the checksum of its index");
      }
      try {
        return BaseIndex.decodeIndex(encoding, memory);
      } catch (MalformedDataException e) {
        throw discardFile("cannot be decoded: " + e.getMessage());
      }
    } finally {
      encoding.release();
    }
  }

  private void readBytes(long position, byte[] destination, int length) throws IOException {
    try {
      file.readFully(position, destination, 0, length);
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
