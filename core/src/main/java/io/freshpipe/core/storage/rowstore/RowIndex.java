package io.freshpipe.core.storage.rowstore;

import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * An extendible hash table from a key's 32-bit hash to row locations. The hash's high bits select a
 * shard, which is an open-addressing table. A full shard splits alone, so growth rehashes a few
 * thousand entries at most.
 */
final class RowIndex {
  static final int NO_LOCATION = 0;

  private static final int SPLIT_SLOT_COUNT = 4096;
  private static final int MAX_DEPTH = 16;
  private static final long[] EMPTY_SLOTS = new long[1];

  private static final class Shard {
    /** The number of high bits that its hashes have in common. */
    final int depth;

    /** A hash in the high half and a location in the low half, or 0. */
    final long[] slots;

    int size;

    Shard(int depth, int slotCount) {
      this.depth = depth;
      slots = new long[slotCount];
    }
  }

  private Shard[] directory = {new Shard(0, 2)};
  // The slots of each element of the directory, and those of the first, which spare cache misses.
  private long[][] directorySlots = {directory[0].slots};
  private long[] firstSlots = directorySlots[0];
  private int directoryDepth;
  private long slotCount = 2;
  private int size;

  int getSize() {
    return size;
  }

  long getHeapBytes() {
    return slotCount * Long.BYTES;
  }

  /** Returns the location of entry number {@code matchIndex} with that hash, or NO_LOCATION. */
  int findLocation(int hash, int matchIndex) {
    long[] slots = getSlots(hash);
    int mask = slots.length - 1;
    int matchCount = 0;
    for (int slot = hash & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
      if (extractHash(slots[slot]) == hash && matchCount++ == matchIndex) {
        return (int) slots[slot];
      }
    }
    return NO_LOCATION;
  }

  /** Returns the first slot of the hash's probe sequence, to bring it into the CPU's cache. */
  long loadFirstSlot(int hash) {
    long[] slots = getSlots(hash);
    return slots[hash & (slots.length - 1)];
  }

  void forEachLocation(IntConsumer action) {
    for (int i = 0; i < directory.length; i += 1 << (directoryDepth - directory[i].depth)) {
      for (long entry : directory[i].slots) {
        if (entry != 0) {
          action.accept((int) entry);
        }
      }
    }
  }

  void addLocation(int hash, int location) {
    Shard shard = getShard(hash);
    if (4 * (shard.size + 1) > 3 * shard.slots.length) {
      growShard(shard, hash);
    }
    insertEntry(createEntry(hash, location));
    size++;
  }

  void replaceLocation(int hash, int oldLocation, int newLocation) {
    long[] slots = getShard(hash).slots;
    slots[findSlot(slots, hash, oldLocation)] = createEntry(hash, newLocation);
  }

  /** Removes an entry, and shifts later entries of its probe sequence back. */
  void removeLocation(int hash, int location) {
    Shard shard = getShard(hash);
    long[] slots = shard.slots;
    int mask = slots.length - 1;
    int emptySlot = findSlot(slots, hash, location);
    for (int slot = (emptySlot + 1) & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
      if (((slot - extractHash(slots[slot])) & mask) >= ((slot - emptySlot) & mask)) {
        slots[emptySlot] = slots[slot];
        emptySlot = slot;
      }
    }
    slots[emptySlot] = 0;
    shard.size--;
    size--;
  }

  private void growShard(Shard shard, int hash) {
    int length = shard.slots.length;
    if (length < SPLIT_SLOT_COUNT || shard.depth == MAX_DEPTH) {
      installShard(new Shard(shard.depth, 2 * length), hash);
    } else {
      if (shard.depth == directoryDepth) {
        Shard[] previous = directory;
        directory = new Shard[2 * previous.length];
        Arrays.setAll(directory, i -> previous[i / 2]);
        directorySlots = Arrays.stream(directory).map(each -> each.slots).toArray(long[][]::new);
        directoryDepth++;
      }
      installShard(new Shard(shard.depth + 1, length), hash);
      installShard(new Shard(shard.depth + 1, length), hash ^ (Integer.MIN_VALUE >>> shard.depth));
    }
    slotCount += length;
    reinsertEntries(shard);
  }

  private void reinsertEntries(Shard replacedShard) {
    for (long entry : replacedShard.slots) {
      if (entry != 0) {
        insertEntry(entry);
      }
    }
  }

  private void installShard(Shard shard, int hash) {
    int entryCount = 1 << (directoryDepth - shard.depth);
    int start = computeDirectoryIndex(hash) & -entryCount;
    Arrays.fill(directory, start, start + entryCount, shard);
    Arrays.fill(directorySlots, start, start + entryCount, shard.slots);
    firstSlots = directorySlots[0];
  }

  private void insertEntry(long entry) {
    Shard shard = getShard(extractHash(entry));
    int mask = shard.slots.length - 1;
    int slot = extractHash(entry) & mask;
    while (shard.slots[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    shard.slots[slot] = entry;
    shard.size++;
  }

  /** Returns slots for reading. Those of an empty index are shared, and so in the CPU's cache. */
  private long[] getSlots(int hash) {
    if (directoryDepth == 0) {
      return size == 0 ? EMPTY_SLOTS : firstSlots;
    }
    return directorySlots[computeDirectoryIndex(hash)];
  }

  private Shard getShard(int hash) {
    return directory[computeDirectoryIndex(hash)];
  }

  private int computeDirectoryIndex(int hash) {
    return (int) (Integer.toUnsignedLong(hash) >>> (Integer.SIZE - directoryDepth));
  }

  private static int findSlot(long[] slots, int hash, int location) {
    int mask = slots.length - 1;
    for (int slot = hash & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
      if (slots[slot] == createEntry(hash, location)) {
        return slot;
      }
    }
    throw new IllegalStateException("no index entry has hash " + hash + ", location " + location);
  }

  private static long createEntry(int hash, int location) {
    return (long) hash << Integer.SIZE | location;
  }

  private static int extractHash(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }
}
