package io.freshpipe.core.serving.view;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.protocol.ByteWriter;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Assigns consecutive ids to keys. Sections list their keys in the same order, so most are found
 * just after the previous one, without the hash table's cache misses.
 */
final class KeyDictionary {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private static final int MAX_SEQUENTIAL_SEARCH_COUNT = 32;

  private final ByteWriter keys = new ByteWriter();
  // The start of each key in keys, and then the end of the last one.
  private int[] starts = new int[16];
  // An open-addressing table of id + 1.
  private int[] slots = new int[2 * starts.length];
  private long[] hashes = new long[starts.length];
  private int size;
  private int previousId = -1;

  /** Returns the id of a key, which is added if it is new. */
  int addKey(byte[] array, int start, int length) {
    long hash = HASHER.hashBytesToLong(array, start, length);
    int endId = Math.min(size, previousId + 1 + MAX_SEQUENTIAL_SEARCH_COUNT);
    for (int id = previousId + 1; id < endId; id++) {
      if (hasKey(id, hash, array, start, length)) {
        previousId = id;
        return id;
      }
    }
    return addByHash(hash, array, start, length);
  }

  /** Like {@link #addKey}, for keys that do not recur in one order. */
  int addUnorderedKey(byte[] array, int start, int length) {
    return addByHash(HASHER.hashBytesToLong(array, start, length), array, start, length);
  }

  private int addByHash(long hash, byte[] array, int start, int length) {
    int slot = findSlot(hash, array, start, length);
    if (slots[slot] != 0) {
      previousId = slots[slot] - 1;
      return previousId;
    }
    hashes[size] = hash;
    keys.writeRaw(array, start, length);
    slots[slot] = ++size;
    starts[size] = keys.getSize();
    if (size + 1 == starts.length) {
      starts = Arrays.copyOf(starts, 2 * starts.length);
      hashes = Arrays.copyOf(hashes, starts.length);
      slots = new int[2 * starts.length];
      for (int id = 0; id < size; id++) {
        slots[findSlot(hashes[id], keys.getArray(), starts[id], starts[id + 1] - starts[id])] =
            id + 1;
      }
    }
    return size - 1;
  }

  byte[] copyKey(int id) {
    return Arrays.copyOfRange(keys.getArray(), starts[id], starts[id + 1]);
  }

  /** Returns the ids in ascending order of their keys' unsigned bytes. */
  int[] listSortedIds() {
    byte[] array = keys.getArray();
    return IntStream.range(0, size)
        .boxed()
        .sorted(
            (left, right) ->
                Arrays.compareUnsigned(
                    array, starts[left], starts[left + 1], array, starts[right], starts[right + 1]))
        .mapToInt(Integer::intValue)
        .toArray();
  }

  long getHeapBytes() {
    return keys.getSize()
        + (long) (starts.length + slots.length) * Integer.BYTES
        + (long) hashes.length * Long.BYTES;
  }

  private boolean hasKey(int id, long hash, byte[] array, int start, int length) {
    return hashes[id] == hash
        && Arrays.equals(keys.getArray(), starts[id], starts[id + 1], array, start, start + length);
  }

  private int findSlot(long hash, byte[] array, int start, int length) {
    int slot = (int) hash & (slots.length - 1);
    while (slots[slot] != 0 && !hasKey(slots[slot] - 1, hash, array, start, length)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }
}
