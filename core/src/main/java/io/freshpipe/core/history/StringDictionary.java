package io.freshpipe.core.history;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Arrays;

/** Encodes strings as indexes into a list of entries, if only a few are distinct. */
final class StringDictionary {
  private static final int MAX_ENTRY_COUNT = 64;
  private static final int MIN_VALUES_PER_ENTRY = 8;

  private StringDictionary() {}

  /** Writes the indexes and the entries, or nothing and returns false if there are too many. */
  static boolean writeStrings(StringList strings, long[] indexes, ByteWriter output) {
    int maxEntryCount = Math.min(MAX_ENTRY_COUNT, strings.getSize() / MIN_VALUES_PER_ENTRY);
    byte[] array = strings.getArray();
    long[] hashes = new long[maxEntryCount];
    int[] firstUses = new int[maxEntryCount];
    int entryCount = 0;
    for (int i = 0; i < strings.getSize(); i++) {
      long hash = EventFilter.hashBytes(array, strings.getStart(i), strings.getLength(i));
      int entry = 0;
      while (entry < entryCount
          && (hashes[entry] != hash || !isEqual(strings, firstUses[entry], i))) {
        entry++;
      }
      if (entry == maxEntryCount) {
        return false;
      }
      if (entry == entryCount) {
        hashes[entry] = hash;
        firstUses[entryCount++] = i;
      }
      indexes[i] = entry;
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
    for (int i = 0; i < count; i++) {
      int entry = (int) column.numbers[i];
      column.stringStarts[i] = starts[entry];
      column.numbers[i] = lengths[entry];
    }
  }

  private static boolean isEqual(StringList strings, int left, int right) {
    byte[] array = strings.getArray();
    return Arrays.equals(
        array,
        strings.getStart(left),
        strings.getEnd(left),
        array,
        strings.getStart(right),
        strings.getEnd(right));
  }
}
