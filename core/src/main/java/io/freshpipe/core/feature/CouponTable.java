package io.freshpipe.core.feature;

import io.freshpipe.protocol.ByteWriter;

/**
 * One level of a {@link DistinctSketch}: an open-addressing map from register to newest bucket. At
 * its largest it has a slot for each register, and no collisions.
 */
final class CouponTable {
  static final int REGISTER_COUNT = 1 << 15;

  private static final int MIN_SLOT_COUNT = 4;
  // A used slot holds the bucket in its high 48 bits, then this flag, then the register.
  private static final int USED_FLAG = REGISTER_COUNT;
  private static final int BUCKET_SHIFT = 16;

  private long[] slots = new long[MIN_SLOT_COUNT];
  private int size;

  /**
   * Raises a register's bucket to {@code bucket}, and returns the previous one or {@link
   * Long#MIN_VALUE}. May remove entries before {@code firstBucket}.
   */
  long raiseBucket(int register, long bucket, long firstBucket) {
    if (4 * size >= 3 * slots.length && slots.length < REGISTER_COUNT) {
      reserveCapacity(0, firstBucket);
    }
    int slot = findSlot(register);
    long previousBucket = Long.MIN_VALUE;
    if (slots[slot] == 0) {
      size++;
    } else {
      previousBucket = slots[slot] >> BUCKET_SHIFT;
    }
    if (bucket > previousBucket) {
      slots[slot] = bucket << BUCKET_SHIFT | USED_FLAG | register;
    }
    return previousBucket;
  }

  /** Rehashes without expired entries, to a load of at most 5/8 with the additional ones. */
  void reserveCapacity(int additionalCount, long firstBucket) {
    size = countFrom(firstBucket);
    int slotCount = MIN_SLOT_COUNT;
    while (slotCount < REGISTER_COUNT && 8L * (size + additionalCount) > 5L * slotCount) {
      slotCount *= 2;
    }
    long[] previousSlots = slots;
    slots = new long[slotCount];
    for (long entry : previousSlots) {
      if (isUnexpired(entry, firstBucket)) {
        slots[findSlot(extractRegister(entry))] = entry;
      }
    }
  }

  /** Writes a count, then each entry's register in two bytes and its relative bucket. */
  void writeTo(long firstBucket, ByteWriter output) {
    output.writeVarLong(countFrom(firstBucket));
    for (long entry : slots) {
      if (isUnexpired(entry, firstBucket)) {
        output.writeByte(extractRegister(entry));
        output.writeByte(extractRegister(entry) >>> Byte.SIZE);
        output.writeVarLong((entry >> BUCKET_SHIFT) - firstBucket);
      }
    }
  }

  int getSize() {
    return size;
  }

  long estimateHeapBytes() {
    return (long) slots.length * Long.BYTES;
  }

  private int countFrom(long firstBucket) {
    int count = 0;
    for (long entry : slots) {
      count += isUnexpired(entry, firstBucket) ? 1 : 0;
    }
    return count;
  }

  private int findSlot(int register) {
    int mask = slots.length - 1;
    int slot = register & mask;
    while (slots[slot] != 0 && extractRegister(slots[slot]) != register) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private static boolean isUnexpired(long entry, long firstBucket) {
    return entry != 0 && entry >> BUCKET_SHIFT >= firstBucket;
  }

  private static int extractRegister(long entry) {
    return (int) entry & (REGISTER_COUNT - 1);
  }
}
