package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.base.freshness.FreshnessBudget;
import java.util.Arrays;

/**
 * The log offset and the chain position of each recent update. A chain only grows, so a row at a
 * recent offset is its base and a prefix of its chains.
 */
final class UpdateJournal {
  static final int NO_UPDATE = -1;

  private static final int LONGS_PER_ENTRY = 2;
  private static final int MIN_LENGTH = 32;

  private final RowMemory memory;
  // In log order: the offset; then the key node and the chain's earlier bytes, in 32 bits each.
  private long[] entries = new long[0];
  private int limit;
  private long minOffset;
  private long lastOffset;
  private long checkpointOffset;
  private long checkpointNanos;

  UpdateJournal(RowMemory memory) {
    this.memory = memory;
  }

  boolean isEmpty() {
    return limit == 0;
  }

  /** Returns the offset after which the journal has every update. */
  long getMinOffset() {
    return minOffset;
  }

  /** Returns a value whose load brings the end of the entries into the CPU's cache. */
  long prefetchEnd() {
    return limit == 0 ? 0 : entries[limit - 1];
  }

  /** At the node's limit for journals, this discards the older half of the entries. */
  void addUpdate(long offset, int keyNode, int previousChainBytes) {
    lastOffset = offset;
    if (limit == entries.length) {
      if (limit == 0 || memory.hasSpaceForJournals()) {
        resizeEntries(Math.max(MIN_LENGTH, 2 * limit));
      } else {
        discardThrough(entries[limit / LONGS_PER_ENTRY / 2 * LONGS_PER_ENTRY]);
      }
    }
    entries[limit++] = offset;
    entries[limit++] = (long) keyNode << Integer.SIZE | previousChainBytes;
  }

  /**
   * Returns the size of a chain before its first update in {@code (afterOffset, throughOffset]}, or
   * {@link #NO_UPDATE}.
   */
  int findChainBytes(int keyNode, long afterOffset, long throughOffset) {
    if (afterOffset >= lastOffset) {
      return NO_UPDATE;
    }
    for (int i = findEntryAfter(afterOffset);
        i < limit && entries[i] <= throughOffset;
        i += LONGS_PER_ENTRY) {
      if (entries[i + 1] >>> Integer.SIZE == keyNode) {
        return (int) entries[i + 1];
      }
    }
    return NO_UPDATE;
  }

  /** Keeps each entry for between one and two freshness budgets. */
  void discardExpired(long nowNanos) {
    if (nowNanos - checkpointNanos >= FreshnessBudget.NANOS) {
      discardThrough(checkpointOffset);
      checkpointOffset = lastOffset;
      checkpointNanos = nowNanos;
      if (entries.length > 8 * limit) {
        resizeEntries(2 * limit);
      }
    }
  }

  /** Frees all entries. The rows are at {@code offset}. */
  void resetTo(long offset) {
    limit = 0;
    resizeEntries(0);
    minOffset = offset;
    lastOffset = 0;
    checkpointOffset = 0;
  }

  void discardThrough(long offset) {
    int start = findEntryAfter(offset);
    limit -= start;
    System.arraycopy(entries, start, entries, 0, limit);
    minOffset = Math.max(minOffset, offset);
  }

  private int findEntryAfter(long offset) {
    int low = 0;
    int high = limit / LONGS_PER_ENTRY;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (entries[middle * LONGS_PER_ENTRY] <= offset) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low * LONGS_PER_ENTRY;
  }

  private void resizeEntries(int length) {
    memory.addJournalBytes((long) (length - entries.length) * Long.BYTES);
    entries = Arrays.copyOf(entries, length);
  }
}
