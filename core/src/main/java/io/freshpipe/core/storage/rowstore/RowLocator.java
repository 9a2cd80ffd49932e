package io.freshpipe.core.storage.rowstore;

import io.freshpipe.protocol.ByteWriter;

/**
 * An off-heap hash table of the rows in a base's image. It finds a row in two cache misses, where a
 * search of the blocks takes ten or more. A slot is the low half of the key's hash and the row's
 * length, in 16 bits each, and then its position.
 */
final class RowLocator implements AutoCloseable {
  /** Stands for this length and any higher one. */
  static final int MAX_LENGTH = Character.MAX_VALUE;

  private static final long SLOT_BYTES = 2 * Integer.BYTES;

  private final PagedBuffer slots;
  private final long sizeBytes;

  RowLocator(RowMemory memory, long rowCount) {
    slots = new PagedBuffer(memory);
    sizeBytes = computeSizeBytes(rowCount);
  }

  static long computeSizeBytes(long rowCount) {
    return (rowCount + rowCount / 2 + 1) * SLOT_BYTES;
  }

  /** Allocates further empty slots, and returns false if it has all. Only a worker may call it. */
  boolean tryAllocateSlots() {
    int length = (int) Math.min(PagePool.STANDARD_PAGE_BYTES, sizeBytes - slots.getSize());
    slots.appendBytes(new byte[length], 0, length);
    return length > 0;
  }

  void addRow(int hash, int position, int length) {
    long slot = getFirstSlot(hash);
    while (slots.getInt(slot) != 0) {
      slot = getNextSlot(slot);
    }
    slots.setInt(slot, hash << Character.SIZE | Math.min(length, MAX_LENGTH));
    slots.setInt(slot + Integer.BYTES, position);
  }

  /** Returns the row of {@code key} in {@code image}, or an empty extent. */
  RowBase.Extent findRow(int hash, byte[] key, PagedBuffer image) {
    ByteWriter rowStart = new ByteWriter(key.length + 2 * Long.BYTES);
    rowStart.writeBytes(key);
    int entry;
    for (long slot = getFirstSlot(hash);
        (entry = slots.getInt(slot)) != 0;
        slot = getNextSlot(slot)) {
      int length = entry & MAX_LENGTH;
      if (entry - length == hash << Character.SIZE
          && length >= Math.min(rowStart.getSize(), MAX_LENGTH)) {
        int position = slots.getInt(slot + Integer.BYTES);
        if (image.compareBytes(position, rowStart.getArray(), 0, rowStart.getSize()) == 0) {
          return new RowBase.Extent(position, length);
        }
      }
    }
    return RowBase.Extent.EMPTY;
  }

  /** Returns a value whose load brings a key's slot into the CPU's cache. */
  long prefetchSlot(int hash) {
    return slots.getInt(getFirstSlot(hash));
  }

  /** Returns a value whose loads bring the row that a key probably has into the CPU's cache. */
  long prefetchRow(int hash, PagedBuffer image) {
    int entry;
    for (long slot = getFirstSlot(hash);
        (entry = slots.getInt(slot)) != 0;
        slot = getNextSlot(slot)) {
      int length = entry & MAX_LENGTH;
      if (entry - length == hash << Character.SIZE) {
        return image.prefetchBytes(slots.getInt(slot + Integer.BYTES), length);
      }
    }
    return 0;
  }

  long getMemoryBytes() {
    return slots.getCapacity();
  }

  @Override
  public void close() {
    slots.release();
  }

  private long getFirstSlot(int hash) {
    return ((Integer.toUnsignedLong(hash) * (sizeBytes / SLOT_BYTES)) >>> Integer.SIZE)
        * SLOT_BYTES;
  }

  private long getNextSlot(long slot) {
    return slot + SLOT_BYTES == sizeBytes ? 0 : slot + SLOT_BYTES;
  }
}
