package io.freshpipe.bench.check;

/**
 * For each key, the highest offset observed before any given time. The newest observations are in a
 * ring, chained by key. An overwritten one is summarized in its key's slot, so memory is fixed, and
 * a lookup may return too low an offset but never too high a one.
 */
final class OffsetHistory {
  static final long NONE = -1;

  /** Observations of a key within one interval of 2^18 ns (0.26 ms) share an entry. */
  private static final int COALESCING_SHIFT = 18;

  // A key's slot and a ring entry both start with these fields. LINK is the sequence number of the
  // key's newest entry (in a slot) or previous entry (in the ring). OFFSET is stored plus 1.
  private static final int LINK = 0;
  private static final int TIME = 1;
  private static final int OFFSET = 2;
  private static final int KEY = 3;
  private static final int SLOT_SIZE = 3;
  private static final int ENTRY_SIZE = 4;

  private final long[] slots;
  private final long[] ring;
  private final int capacity;
  private long nextSequence = 1;

  OffsetHistory(int keyCount, int capacity) {
    this.capacity = capacity;
    slots = new long[Math.multiplyExact(keyCount, SLOT_SIZE)];
    ring = new long[capacity * ENTRY_SIZE];
  }

  /** Records an observation. {@code nanos} is not negative. */
  void recordOffset(int key, long nanos, long offset) {
    int slot = key * SLOT_SIZE;
    long newest = slots[slot + LINK];
    long time = nanos;
    if (isInRing(newest)) {
      int entry = locateEntry(newest);
      if (offset < ring[entry + OFFSET]) {
        return;
      }
      time = Math.max(nanos, ring[entry + TIME]);
      if (time >> COALESCING_SHIFT == ring[entry + TIME] >> COALESCING_SHIFT) {
        ring[entry + TIME] = time;
        ring[entry + OFFSET] = offset + 1;
        return;
      }
    } else if (offset < slots[slot + OFFSET]) {
      return;
    }
    int entry = locateEntry(nextSequence);
    if (nextSequence > capacity) {
      int evictedSlot = (int) ring[entry + KEY] * SLOT_SIZE;
      slots[evictedSlot + TIME] = ring[entry + TIME];
      slots[evictedSlot + OFFSET] = ring[entry + OFFSET];
    }
    ring[entry + LINK] = newest;
    ring[entry + TIME] = time;
    ring[entry + OFFSET] = offset + 1;
    ring[entry + KEY] = key;
    slots[slot + LINK] = nextSequence++;
  }

  /** Returns the highest offset of {@code key} observed before {@code nanos}, or {@link #NONE}. */
  long findHighestBefore(int key, long nanos) {
    int slot = key * SLOT_SIZE;
    for (long sequence = slots[slot + LINK]; isInRing(sequence); ) {
      int entry = locateEntry(sequence);
      if (ring[entry + TIME] < nanos) {
        return ring[entry + OFFSET] - 1;
      }
      sequence = ring[entry + LINK];
    }
    return slots[slot + TIME] < nanos ? slots[slot + OFFSET] - 1 : NONE;
  }

  private boolean isInRing(long sequence) {
    return sequence > 0 && sequence >= nextSequence - capacity;
  }

  private int locateEntry(long sequence) {
    return (int) (sequence % capacity) * ENTRY_SIZE;
  }
}
