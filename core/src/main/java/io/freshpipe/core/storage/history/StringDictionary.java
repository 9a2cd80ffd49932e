package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/** Encodes strings as indexes into a list of entries, if only a few are distinct. */
final class StringDictionary {
  private static final int MAX_ENTRY_COUNT = 64;
  private static final int MIN_VALUES_PER_ENTRY = 8;
  private static final int SLOT_BITS = 9;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private StringDictionary() {}

  /** Writes the indexes and the entries, or nothing and returns false if there are too many. */
  static boolean writeStrings(StringList strings, long[] indexes, ByteWriter output) {
    int maxEntryCount = Math.min(MAX_ENTRY_COUNT, strings.getSize() / MIN_VALUES_PER_ENTRY);
    byte[] array = strings.getArray();
    int[] firstUses = new int[maxEntryCount];
    // A hash table of entry indexes plus 1, with linear probing.
    byte[] slots = new byte[1 << SLOT_BITS];
    int entryCount = 0;
    for (int i = 0; i < strings.getSize(); i++) {
      int slot = (int) ((strings.getSuffix(i) * HASH_MULTIPLIER) >>> (Long.SIZE - SLOT_BITS));
      while (slots[slot] != 0 && !strings.isEqual(firstUses[slots[slot] - 1], i)) {
        slot = (slot + 1) & (slots.length - 1);
      }
      if (slots[slot] == 0) {
        if (entryCount == maxEntryCount) {
          return false;
        }
        firstUses[entryCount++] = i;
        slots[slot] = (byte) entryCount;
      }
      indexes[i] = slots[slot] - 1L;
    }
    PackedNumbers.writeNumbers(indexes, strings.getSize(), output);
    output.writeVarLong(entryCount);
    for (int entry = 0; entry < entryCount; entry++) {
      output.writeBytes(
          array, strings.getStart(firstUses[entry]), strings.getLength(firstUses[entry]));
    }
    return true;
  }

  /** Reads the entries, and replaces the index of each of the first {@code count} values by one. */
  static void resolveIndexes(ByteReader input, int count, DecodedColumn column) {
    int[] lengths = new int[input.readVarInt()];
    int[] starts = new int[lengths.length];
    for (int entry = 0; entry < lengths.length; entry++) {
      lengths[entry] = input.readVarInt();
      starts[entry] = input.skipBytes(lengths[entry]);
    }
    byte[] entryIndexes = column.allocateEntryIndexes();
    long[] numbers = column.numbers;
    int[] stringStarts = column.stringStarts;
    for (int i = 0; i < count; i++) {
      int entry = (int) numbers[i];
      entryIndexes[i] = (byte) entry;
      stringStarts[i] = starts[entry];
      numbers[i] = lengths[entry];
    }
  }
}
