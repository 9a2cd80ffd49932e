package io.freshpipe.core.storage.rowstore;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.foreign.MemorySegment;

/**
 * Off-heap rows by key. A change of any row may invalidate the locations of all others.
 *
 * <pre>
 *  0  int32  hash of the key
 *  4  int32  key length
 *  8  int32  state length; a negative value is the id of a row on the heap
 * 12  int32  data length
 * 16  key, then data: the encoded state, then the pending updates
 * </pre>
 */
final class RowTable {
  private static final int HASH = 0;
  private static final int KEY_LENGTH = 4;
  private static final int STATE_LENGTH = 8;
  private static final int DATA_LENGTH = 12;
  private static final int HEADER_BYTES = 16;
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private final RowIndex index = new RowIndex();
  private final SlotAllocator slots;
  private final MemorySegment addressSpace;

  RowTable(RowMemory memory) {
    slots = new SlotAllocator(memory);
    addressSpace = memory.getPool().getAddressSpace();
  }

  static int hashKey(byte[] array, int keyStart, int keyLength) {
    return HASHER.hashBytesToInt(array, keyStart, keyLength);
  }

  RowIndex getIndex() {
    return index;
  }

  /** Returns the key's location, or {@link RowIndex#NO_LOCATION}. */
  int findRow(int hash, byte[] array, int keyStart, int keyLength) {
    for (int matchIndex = 0; ; matchIndex++) {
      int location = index.findLocation(hash, matchIndex);
      if (location == RowIndex.NO_LOCATION || hasKey(location, array, keyStart, keyLength)) {
        return location;
      }
    }
  }

  /** Adds a row whose data is {@code length} bytes of {@code array}. */
  int addRow(
      int hash,
      byte[] keyArray,
      int keyStart,
      int keyLength,
      int stateLength,
      byte[] array,
      int start,
      int length) {
    int location = slots.allocateSlot(HEADER_BYTES + keyLength + length);
    long offset = slots.getAddress(location);
    addressSpace.set(JAVA_INT_UNALIGNED, offset + HASH, hash);
    addressSpace.set(JAVA_INT_UNALIGNED, offset + KEY_LENGTH, keyLength);
    addressSpace.set(JAVA_INT_UNALIGNED, offset + STATE_LENGTH, stateLength);
    addressSpace.set(JAVA_INT_UNALIGNED, offset + DATA_LENGTH, length);
    MemorySegment.copy(
        keyArray, keyStart, addressSpace, JAVA_BYTE, offset + HEADER_BYTES, keyLength);
    MemorySegment.copy(
        array, start, addressSpace, JAVA_BYTE, offset + HEADER_BYTES + keyLength, length);
    index.addLocation(hash, location);
    return location;
  }

  /**
   * Appends to a row's data, and returns its location. A row that moves gets {@code spareBytes}
   * more.
   */
  int appendData(int location, byte[] array, int start, int length, int spareBytes) {
    int dataLength = getDataLength(location);
    int usedBytes = getDataStart(location) + dataLength;
    int target = location;
    if (usedBytes + length > slots.getSlotBytes(location)) {
      target = moveRow(location, usedBytes, usedBytes + length + spareBytes);
    }
    copyIntoSlot(array, start, length, target, usedBytes);
    setField(target, DATA_LENGTH, dataLength + length);
    return target;
  }

  /**
   * Replaces a row's data, and returns its location. It moves if its slot is too small or exceeds
   * the spare bytes.
   */
  int replaceData(
      int location, int stateLength, byte[] array, int start, int length, int spareBytes) {
    int dataStart = getDataStart(location);
    int slotBytes = slots.getSlotBytes(location);
    int target = location;
    if (slotBytes < dataStart + length
        || slotBytes > SlotAllocator.computeSlotBytes(dataStart + length + spareBytes)) {
      target = moveRow(location, dataStart, dataStart + length);
    }
    copyIntoSlot(array, start, length, target, dataStart);
    setField(target, STATE_LENGTH, stateLength);
    setField(target, DATA_LENGTH, length);
    return target;
  }

  void removeRow(int location) {
    index.removeLocation(getField(location, HASH), location);
    freeSlot(location);
  }

  int getStateLength(int location) {
    return getField(location, STATE_LENGTH);
  }

  int getDataLength(int location) {
    return getField(location, DATA_LENGTH);
  }

  void copyData(int location, byte[] target) {
    copyFromSlot(location, getDataStart(location), target, getDataLength(location));
  }

  byte[] copyKey(int location) {
    byte[] key = new byte[getField(location, KEY_LENGTH)];
    copyFromSlot(location, HEADER_BYTES, key, key.length);
    return key;
  }

  long getPageBytes() {
    return slots.getPageBytes();
  }

  long getHeapBytes() {
    return index.getSize() == 0 ? 0 : index.getHeapBytes();
  }

  void releasePages() {
    slots.releasePages();
  }

  /** Moves a row to another size class, so that freeing its old slot cannot move it again. */
  private int moveRow(int location, int copiedBytes, int requiredBytes) {
    int target = slots.allocateSlot(requiredBytes);
    slots.copySlot(location, target, copiedBytes);
    index.replaceLocation(getField(target, HASH), location, target);
    freeSlot(location);
    return target;
  }

  private void freeSlot(int location) {
    int movedLocation = slots.freeSlot(location);
    if (movedLocation != location) {
      index.replaceLocation(getField(location, HASH), movedLocation, location);
    }
  }

  private boolean hasKey(int location, byte[] array, int keyStart, int keyLength) {
    if (getField(location, KEY_LENGTH) != keyLength) {
      return false;
    }
    long offset = slots.getAddress(location) + HEADER_BYTES;
    return KeyBytes.compare(addressSpace, offset, array, keyStart, keyLength) == 0;
  }

  private int getDataStart(int location) {
    return HEADER_BYTES + getField(location, KEY_LENGTH);
  }

  private int getField(int location, int field) {
    return addressSpace.get(JAVA_INT_UNALIGNED, slots.getAddress(location) + field);
  }

  private void setField(int location, int field, int value) {
    addressSpace.set(JAVA_INT_UNALIGNED, slots.getAddress(location) + field, value);
  }

  private void copyIntoSlot(byte[] array, int start, int length, int location, int position) {
    long offset = slots.getAddress(location) + position;
    MemorySegment.copy(array, start, addressSpace, JAVA_BYTE, offset, length);
  }

  private void copyFromSlot(int location, int position, byte[] array, int length) {
    long offset = slots.getAddress(location) + position;
    MemorySegment.copy(addressSpace, JAVA_BYTE, offset, array, 0, length);
  }
}
