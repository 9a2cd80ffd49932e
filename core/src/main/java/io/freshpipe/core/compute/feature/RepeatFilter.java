package io.freshpipe.core.compute.feature;

/**
 * Scratch space that selects the updates which can change a {@link DistinctCounter}. It drops most
 * of those whose value recurs at the same or a later time, without hashing strings or branching.
 */
final class RepeatFilter {
  private static final long GOLDEN_RATIO_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int SLOT_BITS = 6;

  /** The selected updates, in descending order. */
  int[] updateIndexes = new int[0];

  // A direct-mapped cache of values, each with its highest rank so far.
  private final long[] slotValues = new long[1 << SLOT_BITS];
  private final long[] slotRanks = new long[1 << SLOT_BITS];

  /** Returns the number of selected updates. */
  int selectUpdates(Updates updates, Input input, int start, int end, long minEventTime) {
    byte[] presence = updates.presence[input.index()];
    long[] values = updates.values[input.valueIndex()];
    if (updateIndexes.length < end - start) {
      updateIndexes = new int[updates.ranks.length];
    }
    long usedSlots = 0;
    int count = 0;
    for (int i = end - 1; i >= start; i--) {
      long rank = updates.ranks[i];
      if (presence[i] != 0 && Updates.extractEventTime(rank) >= minEventTime) {
        int slot = (int) ((values[i] * GOLDEN_RATIO_MULTIPLIER) >>> (Long.SIZE - SLOT_BITS));
        long difference = (slotValues[slot] ^ values[i]) | ((~usedSlots >>> slot) & 1);
        // All ones if the slot has another value, or this one with a lower rank.
        long selectedMask =
            (difference | -difference | (slotRanks[slot] - rank)) >> (Long.SIZE - 1);
        slotRanks[slot] ^= (slotRanks[slot] ^ rank) & selectedMask;
        slotValues[slot] = values[i];
        usedSlots |= 1L << slot;
        updateIndexes[count] = i;
        count -= (int) selectedMask;
      }
    }
    return count;
  }
}
