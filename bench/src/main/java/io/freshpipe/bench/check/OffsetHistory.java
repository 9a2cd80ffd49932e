package io.freshpipe.bench.check;

/**
 * For each key, the highest offset observed before any recent time. A key's slot holds its highest
 * observation, so the usual lookup reads one cache line. Superseded observations are chained in a
 * ring. Memory is fixed: once the ring wraps, a lookup may miss an offset but never invents one.
 */
final class OffsetHistory {
  static final long NONE = -1;

  /** Observations of a key within one interval of 2^18 ns (0.26 ms) share an entry. */
  private static final int COALESCING_SHIFT = 18;

  // The fields of a slot and of a ring entry. PREVIOUS is the sequence number of the ring entry
  // that this one superseded, or 0. OFFSET is stored plus 1, so that an empty slot has NONE.
  private static final int PREVIOUS = 0;
  private static final int TIME = 1;
  private static final int OFFSET = 2;
  private static final int ENTRY_SIZE = 3;

  private final long[] slots;
  private final long[] ring;
  private final int capacity;
  private long nextSequence = 1;

  OffsetHistory(int keyCount, int capacity) {
    this.capacity = capacity;
    slots = new long[Math.multiplyExact(keyCount, ENTRY_SIZE)];
    ring = new long[capacity * ENTRY_SIZE];
  }

  /** Records an observation. {@code nanos} is not negative. */
  void recordOffset(int key, long nanos, long offset) {
    int slot = key * ENTRY_SIZE;
    if (offset < slots[slot + OFFSET]) {
      return;
    }
    long time = Math.max(nanos, slots[slot + TIME]);
    if (slots[slot + OFFSET] > 0
        && time >> COALESCING_SHIFT != slots[slot + TIME] >> COALESCING_SHIFT) {
      System.arraycopy(slots, slot, ring, locateEntry(nextSequence), ENTRY_SIZE);
      slots[slot + PREVIOUS] = nextSequence++;
    }
    slots[slot + TIME] = time;
    slots[slot + OFFSET] = offset + 1;
  }

  /**
   * Returns the highest offset of {@code key} observed before {@code nanos} if it is above {@code
   * limit}, and otherwise {@link #NONE}. It visits only observations above {@code limit}.
   */
  long findOffsetAbove(int key, long limit, long nanos) {
    long[] entries = slots;
    int entry = key * ENTRY_SIZE;
    while (entries[entry + OFFSET] - 1 > limit) {
      if (entries[entry + TIME] < nanos) {
        return entries[entry + OFFSET] - 1;
      }
      long previous = entries[entry + PREVIOUS];
      if (previous == 0 || previous < nextSequence - capacity) {
        break;
      }
      entries = ring;
      entry = locateEntry(previous);
    }
    return NONE;
  }

  private int locateEntry(long sequence) {
    return (int) (sequence % capacity) * ENTRY_SIZE;
  }
}
