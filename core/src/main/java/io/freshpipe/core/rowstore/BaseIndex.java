package io.freshpipe.core.rowstore;

import io.freshpipe.core.feature.RowState;
import io.freshpipe.core.runtime.FileStore;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import java.io.IOException;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The immutable description of a base file, in off-heap pages with a reference count. See
 * docs/formats.md.
 *
 * <pre>
 * block*   rows in ascending key order, each: key, state length, data length, data
 * index    format versions, partition, summary, row count, block count, and for each block:
 *          lowest possible key, length, CRC32C
 * trailer  int64 position of the index; int32 CRC32C of the index; int32 CRC32C of the position
 * </pre>
 *
 * <p>A row's data is its encoded state, and then updates that are not yet folded into it.
 */
final class BaseIndex {
  static final int NO_BLOCK = -1;
  static final int TRAILER_BYTES = 2 * Long.BYTES;

  /** The part of an encoded index that is on the heap while it is read or written. */
  static final int CHUNK_BYTES = 256 << 10;

  private static final int FORMAT_VERSION = 2;

  /** Has the same layout, but its rows may have corrections. */
  private static final int UNMIGRATED_VERSION = 1;

  // The fields of a block's entry in `entries`.
  private static final int KEY_END_OFFSET = 0;
  private static final int BLOCK_END_OFFSET = Long.BYTES;
  private static final int CHECKSUM_OFFSET = 2 * Long.BYTES;
  private static final long ENTRY_BYTES = CHECKSUM_OFFSET + Integer.BYTES;

  private final int partition;
  private final BaseSummary summary;
  private final long rowCount;
  private final int blockCount;
  private final PagedBuffer keys;
  private final PagedBuffer entries;
  private final RowMemory memory;

  /** The sequential bytes of an encoded index. */
  interface Encoding {
    /** Returns a reader at the first unread byte, which has the whole header or next entry. */
    ByteReader loadNextEntry() throws IOException;
  }

  /**
   * Collects the blocks of an index. Adjacent blocks become one while they fit in {@link
   * RowMemory#computeCoalescedBlockBytes}, which needs no access to their rows.
   */
  static final class Builder implements AutoCloseable {
    private final PagedBuffer keys;
    private final PagedBuffer entries;
    private final RowMemory memory;
    private final ByteWriter blockKey = new ByteWriter();
    private long endPosition;
    private int lastLength;
    private boolean isClosed;

    Builder(RowMemory memory) {
      this.memory = memory;
      keys = new PagedBuffer(memory);
      entries = new PagedBuffer(memory);
    }

    /** Starts a block whose keys are at least the given one, which exceeds all earlier keys. */
    void beginBlock(byte[] keyArray, int keyStart, int keyLength) {
      blockKey.truncate(0);
      blockKey.writeRaw(keyArray, keyStart, keyLength);
    }

    void endBlock(int length, long checksum) {
      endPosition += length;
      if (lastLength > 0 && (long) lastLength + length <= memory.computeCoalescedBlockBytes()) {
        int lastChecksum = entries.getInt(entries.getSize() - ENTRY_BYTES + CHECKSUM_OFFSET);
        setLastEntry(Crc32cConcatenation.combineChecksums(lastChecksum, (int) checksum, length));
        lastLength += length;
        return;
      }
      long previousCapacity = keys.getCapacity() + entries.getCapacity();
      keys.appendBytes(blockKey.getArray(), 0, blockKey.getSize());
      entries.allocateBytes((int) ENTRY_BYTES);
      memory.addBaseIndexBytes(keys.getCapacity() + entries.getCapacity() - previousCapacity);
      setLastEntry((int) checksum);
      lastLength = length;
    }

    /** Returns an index that outlives this builder. The caller releases it. */
    BaseIndex buildIndex(int partition, BaseSummary summary, long rowCount) {
      BaseIndex index = new BaseIndex(partition, summary, rowCount, this);
      index.retain();
      return index;
    }

    @Override
    public void close() {
      if (!isClosed) {
        isClosed = true;
        releaseBuffer(keys, memory);
        releaseBuffer(entries, memory);
      }
    }

    private void setLastEntry(int checksum) {
      long entry = entries.getSize() - ENTRY_BYTES;
      setLong(entry + KEY_END_OFFSET, keys.getSize());
      setLong(entry + BLOCK_END_OFFSET, endPosition);
      entries.setInt(entry + CHECKSUM_OFFSET, checksum);
    }

    /** Writes two ints, since {@code value} can cross a page boundary. */
    private void setLong(long position, long value) {
      entries.setInt(position, (int) (value >>> Integer.SIZE));
      entries.setInt(position + Integer.BYTES, (int) value);
    }
  }

  private BaseIndex(int partition, BaseSummary summary, long rowCount, Builder builder) {
    this.partition = partition;
    this.summary = summary;
    this.rowCount = rowCount;
    keys = builder.keys;
    entries = builder.entries;
    memory = builder.memory;
    blockCount = Math.toIntExact(entries.getSize() / ENTRY_BYTES);
  }

  /** Decodes an index without its trailer. The caller releases the result. */
  static BaseIndex decodeIndex(Encoding encoding, RowMemory memory) throws IOException {
    ByteReader input = encoding.loadNextEntry();
    int version = input.readVarInt();
    int rowVersion = input.readVarInt();
    if ((version != FORMAT_VERSION && version != UNMIGRATED_VERSION)
        || rowVersion != RowState.FORMAT_VERSION) {
      throw new MalformedDataException(
          "base has format version %d and row format version %d, expected %d and %d"
              .formatted(version, rowVersion, FORMAT_VERSION, RowState.FORMAT_VERSION));
    }
    int partition = input.readVarInt();
    BaseSummary summary =
        new BaseSummary(
            input.readVarInt(),
            input.readVarLong(),
            input.readVarLong(),
            input.readLong(),
            version == UNMIGRATED_VERSION);
    long rowCount = input.readVarLong();
    int blockCount = input.readVarInt();
    try (Builder builder = new Builder(memory)) {
      for (int block = 0; block < blockCount; block++) {
        input = encoding.loadNextEntry();
        int keyLength = input.readVarInt();
        builder.beginBlock(input.getArray(), input.skipBytes(keyLength), keyLength);
        builder.endBlock(input.readVarInt(), input.readVarLong());
      }
      return builder.buildIndex(partition, summary, rowCount);
    }
  }

  /** Resets {@code input} to at most {@code maxLength} bytes of {@code source}. */
  private static void loadRange(
      PagedBuffer source, long position, long maxLength, ByteReader input) {
    int length = Math.toIntExact(Math.min(maxLength, source.getSize() - position));
    byte[] array = input.getArray().length < length ? new byte[length] : input.getArray();
    source.readBytes(position, array, 0, length);
    input.reset(array, 0, length);
  }

  /** Appends the index and the trailer to a file that has all the blocks. */
  void writeIndex(FileStore.Writer file) throws IOException {
    ByteWriter output = new ByteWriter();
    output.writeVarLong(summary.needsMigration() ? UNMIGRATED_VERSION : FORMAT_VERSION);
    output.writeVarLong(RowState.FORMAT_VERSION);
    output.writeVarLong(partition);
    output.writeVarLong(summary.programId());
    output.writeVarLong(summary.offset());
    output.writeVarLong(summary.foldedCount());
    output.writeLong(summary.evictionTime());
    output.writeVarLong(rowCount);
    output.writeVarLong(blockCount);
    CRC32C checksum = new CRC32C();
    ByteReader key = new ByteReader(new byte[0]);
    for (int block = 0; block < blockCount; block++) {
      if (output.getSize() >= CHUNK_BYTES) {
        checksum.update(output.getArray(), 0, output.getSize());
        file.write(output.getArray(), 0, output.getSize());
        output.truncate(0);
      }
      loadRange(keys, getKeyStart(block), getKeyLength(block), key);
      output.writeBytes(key.getArray(), 0, getKeyLength(block));
      output.writeVarLong(getLength(block));
      output.writeVarLong(Integer.toUnsignedLong(getChecksum(block)));
    }
    int trailerStart = output.getSize();
    checksum.update(output.getArray(), 0, trailerStart);
    output.writeLong(getPosition(blockCount));
    long positionChecksum = computeChecksum(output.getArray(), trailerStart, Long.BYTES);
    output.writeLong(positionChecksum << Integer.SIZE | checksum.getValue());
    file.write(output.getArray(), 0, output.getSize());
  }

  void retain() {
    keys.retain();
    entries.retain();
  }

  /** Drops a reference. After the last one, an access to a block throws. */
  void release() {
    releaseBuffer(keys, memory);
    releaseBuffer(entries, memory);
  }

  private static void releaseBuffer(PagedBuffer buffer, RowMemory memory) {
    if (buffer.release()) {
      memory.addBaseIndexBytes(-buffer.getCapacity());
    }
  }

  static int computeChecksum(byte[] array, int start, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(array, start, length);
    return (int) checksum.getValue();
  }

  int getPartition() {
    return partition;
  }

  BaseSummary getSummary() {
    return summary;
  }

  long getRowCount() {
    return rowCount;
  }

  int getBlockCount() {
    return blockCount;
  }

  /** Returns where a block starts. For the block count, that is the size of all blocks. */
  long getPosition(int block) {
    return block == 0 ? 0 : getEntryField(block - 1, BLOCK_END_OFFSET);
  }

  int getLength(int block) {
    return (int) (getPosition(block + 1) - getPosition(block));
  }

  int getChecksum(int block) {
    return entries.getInt(block * ENTRY_BYTES + CHECKSUM_OFFSET);
  }

  long getMemoryBytes() {
    return keys.getCapacity() + entries.getCapacity();
  }

  /** Returns the only block that can hold {@code key}, or {@link #NO_BLOCK}. */
  int findBlock(byte[] key) {
    int low = 0;
    int high = blockCount;
    // One byte beyond the length of `key` decides any comparison.
    byte[] prefix = new byte[key.length + 1];
    while (low < high) {
      int middle = (low + high) >>> 1;
      int length = Math.min(getKeyLength(middle), prefix.length);
      keys.readBytes(getKeyStart(middle), prefix, 0, length);
      if (Arrays.compareUnsigned(prefix, 0, length, key, 0, key.length) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }

  private long getKeyStart(int block) {
    return block == 0 ? 0 : getEntryField(block - 1, KEY_END_OFFSET);
  }

  private int getKeyLength(int block) {
    return (int) (getKeyStart(block + 1) - getKeyStart(block));
  }

  private long getEntryField(int block, int fieldOffset) {
    long position = block * ENTRY_BYTES + fieldOffset;
    return (long) entries.getInt(position) << Integer.SIZE
        | Integer.toUnsignedLong(entries.getInt(position + Integer.BYTES));
  }
}
