package io.freshpipe.core.storage.rowstore;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/**
 * The lowest possible key, the position and the checksum of consecutive blocks of a file. It is in
 * off-heap pages with a reference count, and immutable once it is shared.
 */
final class BlockTable implements AutoCloseable {
  static final int NO_BLOCK = -1;

  // The fields of a block's entry in `entries`.
  private static final int KEY_END_OFFSET = 0;
  private static final int BLOCK_END_OFFSET = Long.BYTES;
  private static final int CHECKSUM_OFFSET = 2 * Long.BYTES;
  private static final long ENTRY_BYTES = CHECKSUM_OFFSET + Integer.BYTES;

  private final PagedBuffer keys;
  private final PagedBuffer entries;
  private final RowMemory memory;
  private final long startPosition;
  private int blockCount;

  BlockTable(RowMemory memory, long startPosition) {
    this.memory = memory;
    this.startPosition = startPosition;
    keys = new PagedBuffer(memory);
    entries = new PagedBuffer(memory);
  }

  /** Adds a block whose keys are at least the given one, which exceeds all earlier keys. */
  void addBlock(byte[] keyArray, int keyStart, int keyLength, int length, int checksum) {
    long previousBytes = getMemoryBytes();
    keys.appendBytes(keyArray, keyStart, keyLength);
    long entry = entries.allocateBytes((int) ENTRY_BYTES);
    memory.addBaseIndexBytes(getMemoryBytes() - previousBytes);
    setLong(entry + KEY_END_OFFSET, keys.getSize());
    setLong(entry + BLOCK_END_OFFSET, getPosition(blockCount++) + length);
    entries.setInt(entry + CHECKSUM_OFFSET, checksum);
  }

  /** Adds a block that {@link #writeEntry} has encoded. */
  void readEntry(ByteReader input) {
    int keyLength = input.readVarInt();
    addBlock(
        input.getArray(),
        input.skipBytes(keyLength),
        keyLength,
        input.readVarInt(),
        (int) input.readVarLong());
  }

  /** Encodes a block's entry, and overwrites {@code keyBuffer}. */
  void writeEntry(int block, ByteWriter output, ByteReader keyBuffer) {
    int keyLength = getKeyLength(block);
    if (keyBuffer.getArray().length < keyLength) {
      keyBuffer.reset(new byte[keyLength], 0, keyLength);
    }
    keys.readBytes(getKeyStart(block), keyBuffer.getArray(), 0, keyLength);
    output.writeBytes(keyBuffer.getArray(), 0, keyLength);
    output.writeVarLong(getLength(block));
    output.writeVarLong(Integer.toUnsignedLong(getChecksum(block)));
  }

  BlockTable retain() {
    keys.retain();
    entries.retain();
    return this;
  }

  /** Drops a reference. After the last one, an access to a block throws. */
  @Override
  public void close() {
    releaseBuffer(keys);
    releaseBuffer(entries);
  }

  private void releaseBuffer(PagedBuffer buffer) {
    if (buffer.release()) {
      memory.addBaseIndexBytes(-buffer.getCapacity());
    }
  }

  int getBlockCount() {
    return blockCount;
  }

  /** Returns where a block starts. For the block count, that is the end of the last. */
  long getPosition(int block) {
    return block == 0 ? startPosition : getEntryField(block - 1, BLOCK_END_OFFSET);
  }

  /** Returns the length of a block, or 0 for {@link #NO_BLOCK}. */
  int getLength(int block) {
    return block == NO_BLOCK ? 0 : (int) (getPosition(block + 1) - getPosition(block));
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
    while (low < high) {
      int middle = (low + high) >>> 1;
      long keyStart = getKeyStart(middle);
      int keyLength = (int) (getKeyStart(middle + 1) - keyStart);
      int order = keys.compareBytes(keyStart, key, 0, Math.min(keyLength, key.length));
      if (order < 0 || (order == 0 && keyLength <= key.length)) {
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

  /** Writes two ints, since {@code value} can cross a page boundary. */
  private void setLong(long position, long value) {
    entries.setInt(position, (int) (value >>> Integer.SIZE));
    entries.setInt(position + Integer.BYTES, (int) value);
  }
}
