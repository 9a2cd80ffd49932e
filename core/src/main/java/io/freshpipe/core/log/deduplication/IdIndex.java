package io.freshpipe.core.log.deduplication;

import java.util.Arrays;

/**
 * Finds the {@link IdSlots} with a hash. It is derived from the slots, and only a search needs it,
 * so a follower has none.
 *
 * <p>It is a hash table with linear probing. An entry has the hash's high 32 bits, of which the
 * lowest is set, and a slot's sequence number. An entry whose slot is evicted can be overwritten.
 * The table is sharded so that no rebuild pauses the event loop for long. The lowest 27 bits of a
 * hash do not affect its probe sequence.
 */
final class IdIndex {
  private static final int SHARD_COUNT = 32;
  private static final int SHARD_SHIFT = 27;
  private static final int MIN_CAPACITY = 16;
  private static final int PREFETCH_COUNT = 32;
  private static final int CACHE_LINE_ENTRIES = 8;
  private static final long[] NO_ENTRIES = new long[0];

  // A shard drops its evicted entries at FULL_LOAD, and is resized if the rest is outside MIN_LOAD
  // to MAX_LOAD.
  private static final double FULL_LOAD = 0.8;
  private static final double MIN_LOAD = 0.45;
  private static final double MAX_LOAD = 0.68;
  // Each shard has its own load after a resize, or a steady stream would resize all at once.
  private static final double MIN_RESIZED_LOAD = 0.47;
  private static final double RESIZED_LOAD_STEP = 0.13 / SHARD_COUNT;

  /** An entry at a load of one half. A new index has a higher mean load. */
  private static final long RESERVED_BYTES_PER_SLOT = 2 * Long.BYTES;

  /** Below this mean load, {@link #shrinkNextShard} frees memory. */
  private static final double SHRINK_LOAD = 0.4;

  private final IdSlots slots;
  private final long[][] shards = new long[SHARD_COUNT][];
  private final int[] usedCounts = new int[SHARD_COUNT];
  // The slots before it have entries.
  private int indexedEndSlot;
  private long totalCapacity;
  private int nextShrunkShard;

  // The state of the search that startSearch began.
  private long[] searchedShard = NO_ENTRIES;
  private int searchedFingerprint;
  private int searchPosition;
  private int foundSlot;

  // Keeps the compiler from removing the loads of prefetchEntries.
  @SuppressWarnings("UnusedVariable")
  private long prefetchChecksum;

  IdIndex(IdSlots slots) {
    this.slots = slots;
    indexedEndSlot = slots.getFirstSlot();
    Arrays.fill(shards, NO_ENTRIES);
  }

  long getMemoryBytes() {
    return totalCapacity * Long.BYTES;
  }

  /** Returns the memory that the index has, or that it would take for all slots if that is more. */
  long getReservedBytes() {
    return Math.max(getMemoryBytes(), slots.getSlotCount() * RESERVED_BYTES_PER_SLOT);
  }

  /** Returns the number of slots that the next search must first add. */
  int getUnindexedCount() {
    return Math.min(slots.getSlotCount(), slots.getEndSlot() - indexedEndSlot);
  }

  /** Frees all memory. The next search adds every slot again. */
  void clear() {
    indexedEndSlot = slots.getFirstSlot();
    if (totalCapacity > 0) {
      Arrays.fill(shards, NO_ENTRIES);
      Arrays.fill(usedCounts, 0);
      searchedShard = NO_ENTRIES;
      totalCapacity = 0;
    }
  }

  /** Adds up to {@code maxCount} of the slots that have no entry. */
  void addSlots(int maxCount) {
    int unindexedCount = getUnindexedCount();
    int slot = slots.getEndSlot() - unindexedCount;
    indexedEndSlot = slot + Math.min(maxCount, unindexedCount);
    while (slot != indexedEndSlot) {
      int count = Math.min(PREFETCH_COUNT, indexedEndSlot - slot);
      for (int i = 0; count > 1 && i < count; i++) {
        prefetchEntries(slots.getHash(slot + i));
      }
      for (int end = slot + count; slot != end; slot++) {
        long hash = slots.getHash(slot);
        if (hash != 0) {
          addEntry(hash, slot);
        }
      }
    }
  }

  /** Loads the start of a probe sequence. In a short loop, the cache misses of calls overlap. */
  void prefetchEntries(long hash) {
    long[] entries = shards[getShardIndex(hash)];
    if (entries.length > 0) {
      int position = getHomePosition(getFingerprint(hash), entries);
      // A probe sequence often reaches the next cache line.
      prefetchChecksum +=
          entries[position] + entries[Math.min(position + CACHE_LINE_ENTRIES, entries.length - 1)];
    }
  }

  /** Starts a search for the slots that may have {@code hash}. */
  void startSearch(long hash) {
    if (indexedEndSlot != slots.getEndSlot()) {
      addSlots(Integer.MAX_VALUE);
    }
    searchedShard = shards[getShardIndex(hash)];
    searchedFingerprint = getFingerprint(hash);
    searchPosition = getHomePosition(searchedFingerprint, searchedShard);
  }

  /** Advances to the next slot that may have the searched hash, or returns false. */
  boolean findNextSlot() {
    long[] entries = searchedShard;
    int position = searchPosition;
    while (entries.length > 0 && entries[position] != 0) {
      long entry = entries[position];
      position = getNextPosition(position, entries);
      if (getFingerprint(entry) == searchedFingerprint && slots.containsSlot((int) entry)) {
        searchPosition = position;
        foundSlot = (int) entry;
        return true;
      }
    }
    return false;
  }

  int getFoundSlot() {
    return foundSlot;
  }

  /**
   * Must follow each removal of slots. It rebuilds at most one shard, so that the index shrinks
   * after its slots, and it never grows the index.
   */
  void shrinkNextShard() {
    indexedEndSlot = slots.getEndSlot() - getUnindexedCount();
    if (slots.getSlotCount() == 0) {
      clear();
    } else if (slots.getSlotCount() < (totalCapacity - SHARD_COUNT * MIN_CAPACITY) * SHRINK_LOAD) {
      nextShrunkShard = (nextShrunkShard + 1) % SHARD_COUNT;
      if (shards[nextShrunkShard].length > 0) {
        rebuildShard(nextShrunkShard, 0, shards[nextShrunkShard].length);
      }
    }
  }

  private void addEntry(long hash, int slot) {
    int shardIndex = getShardIndex(hash);
    if (usedCounts[shardIndex] + 1 > shards[shardIndex].length * FULL_LOAD) {
      rebuildShard(shardIndex, (slots.getEndSlot() - slot) / SHARD_COUNT, Integer.MAX_VALUE);
    }
    long[] entries = shards[shardIndex];
    int fingerprint = getFingerprint(hash);
    int position = getHomePosition(fingerprint, entries);
    // Reusing an evicted entry shortens the search, and postpones the next rebuild.
    while (entries[position] != 0 && slots.containsSlot((int) entries[position])) {
      position = getNextPosition(position, entries);
    }
    usedCounts[shardIndex] += entries[position] == 0 ? 1 : 0;
    entries[position] = ((long) fingerprint << Integer.SIZE) | Integer.toUnsignedLong(slot);
  }

  /**
   * Drops a shard's evicted entries, and makes room for {@code expectedCount} more. A steady
   * stream's shards keep their arrays, and make no garbage.
   */
  private void rebuildShard(int shardIndex, int expectedCount, int maxCapacity) {
    long[] oldEntries = shards[shardIndex];
    int freePosition = 0;
    while (freePosition < oldEntries.length && oldEntries[freePosition] != 0) {
      freePosition++;
    }
    int keptCount = 0;
    for (int i = 0; i < oldEntries.length; i++) {
      oldEntries[i] = slots.containsSlot((int) oldEntries[i]) ? oldEntries[i] : 0;
      keptCount += oldEntries[i] == 0 ? 0 : 1;
    }
    int capacity = oldEntries.length;
    long neededCount = (long) keptCount + expectedCount;
    if (neededCount <= capacity * MIN_LOAD || neededCount > capacity * MAX_LOAD) {
      double load = MIN_RESIZED_LOAD + RESIZED_LOAD_STEP * shardIndex;
      capacity = Math.clamp((long) (neededCount / load), MIN_CAPACITY, maxCapacity);
    }
    long[] entries = capacity == oldEntries.length ? oldEntries : new long[capacity];
    // No probe sequence crosses freePosition, so from there each entry moves only into visited
    // positions.
    for (int i = 0, source = freePosition; i < oldEntries.length; i++) {
      long entry = oldEntries[source];
      if (entry != 0) {
        oldEntries[source] = 0;
        int position = getHomePosition(getFingerprint(entry), entries);
        while (entries[position] != 0) {
          position = getNextPosition(position, entries);
        }
        entries[position] = entry;
      }
      source = getNextPosition(source, oldEntries);
    }
    shards[shardIndex] = entries;
    totalCapacity += capacity - oldEntries.length;
    usedCounts[shardIndex] = keptCount;
  }

  private static int getShardIndex(long hash) {
    return (int) (hash >>> SHARD_SHIFT) & (SHARD_COUNT - 1);
  }

  private static int getFingerprint(long hashOrEntry) {
    return (int) (hashOrEntry >>> Integer.SIZE) | 1;
  }

  private static int getHomePosition(int fingerprint, long[] entries) {
    return (int) ((Integer.toUnsignedLong(fingerprint) * entries.length) >>> Integer.SIZE);
  }

  private static int getNextPosition(int position, long[] entries) {
    return position + 1 == entries.length ? 0 : position + 1;
  }
}
