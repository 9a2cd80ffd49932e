package io.freshpipe.core.history;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.ValueTag;
import java.util.Arrays;

/** Encodes the strings of one column of a block as indexes, if only a few are distinct. */
final class StringDictionary {
  private static final int MAX_ENTRY_COUNT = 64;
  private static final int MIN_VALUES_PER_ENTRY = 8;

  private final long[] hashes = new long[MAX_ENTRY_COUNT];
  private final int[] starts = new int[MAX_ENTRY_COUNT];
  private final int[] lengths = new int[MAX_ENTRY_COUNT];
  private final byte[] entryIndexes = new byte[SegmentFormat.MAX_BLOCK_RECORDS];
  private int entryCount;

  /**
   * Replaces each string's length in {@code numbers} with its entry's index. Returns false, and
   * changes nothing, if there are too many distinct strings.
   */
  boolean replaceLengths(byte[] tags, long[] numbers, int valueCount, byte[] strings) {
    int maxEntryCount = Math.min(MAX_ENTRY_COUNT, valueCount / MIN_VALUES_PER_ENTRY);
    entryCount = 0;
    int start = 0;
    for (int i = 0; i < valueCount; i++) {
      if (tags[i] == ValueTag.STRING) {
        int length = (int) numbers[i];
        long hash = EventFilter.hashBytes(strings, start, length);
        int entry = findEntry(hash, strings, start, length);
        if (entry == maxEntryCount) {
          return false;
        }
        if (entry == entryCount) {
          hashes[entry] = hash;
          starts[entry] = start;
          lengths[entry] = length;
          entryCount++;
        }
        entryIndexes[i] = (byte) entry;
        start += length;
      }
    }
    for (int i = 0; i < valueCount; i++) {
      numbers[i] = tags[i] == ValueTag.STRING ? entryIndexes[i] : numbers[i];
    }
    return true;
  }

  void writeEntries(byte[] strings, ByteWriter output) {
    output.writeVarLong(entryCount);
    for (int entry = 0; entry < entryCount; entry++) {
      output.writeBytes(strings, starts[entry], lengths[entry]);
    }
  }

  /** Returns a string's entry, or {@code entryCount} if it has none. */
  private int findEntry(long hash, byte[] strings, int start, int length) {
    for (int i = 0; i < entryCount; i++) {
      if (hashes[i] == hash
          && Arrays.equals(
              strings, starts[i], starts[i] + lengths[i], strings, start, start + length)) {
        return i;
      }
    }
    return entryCount;
  }
}
