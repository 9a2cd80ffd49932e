package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.protocol.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes a base from rows in ascending key order. It needs constant memory: an image that does not
 * fit in {@code memory_limit} is discarded, and the file is written instead. Index entries that do
 * not fit go to a {@link LeafSpill}.
 */
final class BaseWriter implements Closeable {
  /** A larger row has a block to itself, so that it slows no other key's reads. */
  static final int BLOCK_BYTES = 4 << 10;

  /** Keys with a long common prefix get larger blocks, which keeps the index small. */
  private static final int BLOCK_BYTES_PER_INDEX_KEY_BYTE = 64;

  /** Writes of this size bypass the page cache. */
  private static final int CHUNK_BYTES = 256 << 10;

  private static final int MIN_SPILL_BYTES = 32 << 10;

  private final BaseDirectory directory;
  private final String fileName;
  private final RowMemory memory;
  private final boolean isConversion;
  private final LeafSpill spill;
  private final RowFilter filter;
  private final ByteWriter blockKey = new ByteWriter();
  private final ByteWriter chunk = new ByteWriter();
  private final ByteWriter header = new ByteWriter();
  private final ByteWriter previousKey = new ByteWriter();
  private final CRC32C blockChecksum = new CRC32C();
  // The blocks after those of `spill`.
  private BlockTable leaves;
  private FileStore.@Nullable Writer file;
  private @Nullable PagedBuffer image;
  private boolean needsFile;
  private boolean isClosed;
  private int blockBytes;
  // The bytes of `chunk` that are in a checksum.
  private int checksummedBytes;
  private long rowCount;

  /** Where a new base is stored. Either image is replaced by a file above memory_limit. */
  enum Target {
    IMAGE,
    FILE,
    /** A file that replaces one of an earlier release, and so may use the reserve for history. */
    CONVERTED_FILE,
    FILE_AND_IMAGE
  }

  BaseWriter(BaseDirectory directory, int programId, long offset, RowMemory memory, Target target) {
    this(directory, programId, offset, memory, target, RowFilter.ALL);
  }

  BaseWriter(
      BaseDirectory directory,
      int programId,
      long offset,
      RowMemory memory,
      Target target,
      RowFilter filter) {
    this.filter = filter;
    this.directory = directory;
    this.memory = memory;
    leaves = new BlockTable(memory, 0);
    spill = new LeafSpill(directory, programId);
    fileName = directory.getFileName(programId, offset);
    needsFile = target != Target.IMAGE;
    isConversion = target == Target.CONVERTED_FILE;
    image = target == Target.FILE || isConversion ? null : new PagedBuffer(memory);
  }

  void copyRow(BlockCursor row) throws IOException {
    addRow(
        row.array,
        row.keyStart,
        row.keyLength,
        row.stateLength,
        row.array,
        row.dataStart,
        row.dataLength);
  }

  /** Adds a row whose data is {@code length} bytes of {@code array}. */
  void addRow(
      byte[] keyArray,
      int keyStart,
      int keyLength,
      int stateLength,
      byte[] array,
      int start,
      int length)
      throws IOException {
    if (!filter.containsRow(keyArray, keyStart, keyLength)) {
      return;
    }
    header.truncate(0);
    header.writeBytes(keyArray, keyStart, keyLength);
    header.writeVarLong(stateLength);
    header.writeVarLong(length);
    long extendedBytes = (long) blockBytes + header.getSize() + length;
    if (rowCount == 0 || extendedBytes > BLOCK_BYTES) {
      int commonLength =
          Arrays.mismatch(
              previousKey.getArray(),
              0,
              previousKey.getSize(),
              keyArray,
              keyStart,
              keyStart + keyLength);
      if (rowCount == 0
          || extendedBytes
              > Math.min(
                  commonLength * BLOCK_BYTES_PER_INDEX_KEY_BYTE,
                  LayeredRows.MAX_INLINE_ROW_BYTES)) {
        endBlock();
        blockKey.truncate(0);
        blockKey.writeRaw(keyArray, keyStart, commonLength + 1);
      }
    }
    addToBlock(header.getArray(), 0, header.getSize());
    addToBlock(array, start, length);
    previousKey.truncate(0);
    previousKey.writeRaw(keyArray, keyStart, keyLength);
    rowCount++;
  }

  /** Publishes the file, if there is one, and returns the base. */
  RowBase finishBase(BaseSummary summary) throws IOException {
    endBlock();
    flushChunk();
    try (BaseIndex index = new BaseIndex(directory.partition(), summary, rowCount, memory)) {
      if (file != null) {
        index.writeIndex(spill, leaves, file);
        file.publish();
      }
      boolean keepsLeaves = spill.getBlockCount() == 0 && canKeepLeaves();
      RowBase base =
          new RowBase(
              directory,
              index.retain(),
              memory,
              file != null,
              keepsLeaves ? leaves.retain() : null,
              image);
      image = null;
      releaseLeaves();
      return base;
    }
  }

  @Override
  public void close() throws IOException {
    try (spill;
        Closeable _ = file) {
      releaseLeaves();
      dropImage();
    }
  }

  private void addToBlock(byte[] array, int start, int length) throws IOException {
    blockBytes += length;
    for (int copied = 0; copied < length; ) {
      int count = Math.min(length - copied, CHUNK_BYTES - chunk.getSize());
      chunk.writeRaw(array, start + copied, count);
      copied += count;
      if (chunk.getSize() == CHUNK_BYTES) {
        flushChunk();
      }
    }
  }

  /** One call for a block costs less than two for each of its rows. */
  private void updateChecksum() {
    blockChecksum.update(chunk.getArray(), checksummedBytes, chunk.getSize() - checksummedBytes);
    checksummedBytes = chunk.getSize();
  }

  private boolean canKeepLeaves() {
    return image != null || memory.hasSpaceForLeaves(0);
  }

  private void endBlock() throws IOException {
    if (blockBytes > 0) {
      updateChecksum();
      leaves.addBlock(
          blockKey.getArray(), 0, blockKey.getSize(), blockBytes, (int) blockChecksum.getValue());
      blockChecksum.reset();
      blockBytes = 0;
    }
    if (leaves.getMemoryBytes() >= MIN_SPILL_BYTES && !canKeepLeaves()) {
      try (BlockTable spilled = leaves) {
        leaves = new BlockTable(memory, spilled.getPosition(spilled.getBlockCount()));
        spill.addEntries(spilled);
      }
    }
  }

  private void flushChunk() throws IOException {
    updateChecksum();
    boolean isImageKept = chunk.getSize() <= memory.getFreeImageBytes();
    needsFile |= !isImageKept;
    if (needsFile) {
      if (!isConversion && !directory.hasFreeSpace()) {
        throw new IOException("cannot write " + fileName + ": " + BaseDirectory.NO_SPACE_REASON);
      }
      (file == null ? createFile() : file).write(chunk.getArray(), 0, chunk.getSize());
    }
    if (image != null && isImageKept) {
      image.appendBytes(chunk.getArray(), 0, chunk.getSize());
    } else {
      dropImage();
    }
    chunk.truncate(0);
    checksummedBytes = 0;
  }

  /** Creates the file, with the chunks that only the image has so far. */
  private FileStore.Writer createFile() throws IOException {
    FileStore.Writer created = directory.files().createFile(fileName);
    file = created;
    if (image != null && image.getSize() > 0) {
      byte[] buffer = new byte[CHUNK_BYTES];
      for (long position = 0; position < image.getSize(); position += CHUNK_BYTES) {
        image.readBytes(position, buffer, 0, CHUNK_BYTES);
        created.write(buffer, 0, CHUNK_BYTES);
      }
    }
    return created;
  }

  private void releaseLeaves() {
    if (!isClosed) {
      isClosed = true;
      leaves.close();
    }
  }

  private void dropImage() {
    if (image != null) {
      image.release();
      image = null;
    }
  }
}
