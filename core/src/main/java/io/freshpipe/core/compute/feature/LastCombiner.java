package io.freshpipe.core.compute.feature;

import io.freshpipe.protocol.catalog.FieldType;
import java.util.Arrays;
import java.util.function.Supplier;

/** Each key's newest value, for the {@link RecentValues} of a {@code last}. */
final class LastCombiner implements SectionCombiner {
  // A key's cells.
  private static final int STATE = 0;
  private static final int RANK = 1;
  private static final int VALUE = 2;
  private static final int STRING_CAPACITY = 3;
  private static final int LIVE_RANK = 4;
  private static final int STRIDE = 5;
  // The states.
  private static final long EMPTY = 0;
  private static final long HAS_VALUE = 1;
  private static final long HAS_NULL = 2;

  private final Input input;
  private long[] cells = new long[0];
  private byte[] strings = new byte[0];
  private int stringBytes;

  LastCombiner(Input input) {
    this.input = input;
  }

  @Override
  public void addRun(int keyId, Updates updates, int start, int end, SectionScratch scratch) {
    int base = keyId * STRIDE;
    if (base >= cells.length) {
      cells = Arrays.copyOf(cells, (keyId + keyId / 2 + 1) * STRIDE);
    }
    boolean hasExtension = updates.hasExtension(start, end);
    int rangeStart = start;
    for (int i = start; hasExtension && i < end; i++) {
      if (updates.followsEqualTimes(i) && updates.hasValueOrNull(input, i)) {
        addRange(base, updates, rangeStart, i, true);
        removeRank(base, updates.computeOrderRank(i));
        rangeStart = i + 1;
      }
    }
    addRange(base, updates, rangeStart, end, hasExtension);
  }

  /** A capped value is newer than the earlier ones of its rank, and stays in the window as long. */
  private void removeRank(int base, long rank) {
    if (cells[base + RANK] == rank) {
      cells[base + STATE] = EMPTY;
    } else if (cells[base + LIVE_RANK] == rank) {
      cells[base + LIVE_RANK] = RecentValues.NO_RANK;
    }
  }

  private void addRange(int base, Updates updates, int start, int end, boolean hasExtension) {
    long[] ranks = updates.ranks;
    int newest = -1;
    // Of equal ranks the later update wins, so the stored one loses a tie.
    long newestRank = cells[base + STATE] == EMPTY ? Long.MIN_VALUE : cells[base + RANK] - 1;
    for (int i = end - 1; i >= start; i--) {
      if (ranks[i] > newestRank && updates.isOrderedByRank(input, i, hasExtension)) {
        newest = i;
        newestRank = ranks[i];
      }
    }
    long liveRank = cells[base + STATE] == EMPTY ? RecentValues.NO_RANK : cells[base + LIVE_RANK];
    cells[base + LIVE_RANK] =
        newest >= 0 && !Updates.isBackfill(newestRank)
            ? newestRank
            : findMaxLiveRank(updates, start, end, liveRank);
    if (newest < 0) {
      return;
    }
    boolean isPresent = updates.presence[input.index()][newest] != 0;
    cells[base + STATE] = isPresent ? HAS_VALUE : HAS_NULL;
    cells[base + RANK] = newestRank;
    long value = updates.values[input.valueIndex()][newest];
    if (input.type() != FieldType.STRING) {
      cells[base + VALUE] = value;
    } else if (isPresent) {
      storeString(base, updates.stringArrays[input.valueIndex()], value);
    }
  }

  @Override
  public boolean movePartial(int keyId, Supplier<RowSection> section, SectionScratch scratch) {
    int base = keyId * STRIDE;
    if (base >= cells.length || cells[base + STATE] == EMPTY) {
      return false;
    }
    RecentValues recent = (RecentValues) section.get();
    recent.addValue(
        cells[base + RANK], cells[base + STATE] == HAS_NULL, cells[base + VALUE], strings);

    if (cells[base + LIVE_RANK] < cells[base + RANK]) {
      recent.recordDisplacedRank(cells[base + LIVE_RANK]);
    }
    cells[base + STATE] = EMPTY;
    return true;
  }

  @Override
  public long getHeapBytes() {
    return (long) cells.length * Long.BYTES + stringBytes;
  }

  private long findMaxLiveRank(Updates updates, int start, int end, long minRank) {
    long maxRank = minRank;
    for (int i = start; i < end; i++) {
      long rank = updates.ranks[i];
      if (rank > maxRank && !Updates.isBackfill(rank) && updates.isOrderedByRank(input, i, true)) {
        maxRank = rank;
      }
    }
    return maxRank;
  }

  private void storeString(int base, byte[] source, long value) {
    int length = Updates.extractStringLength(value);
    int start = Updates.extractStringStart(cells[base + VALUE]);
    if (length > cells[base + STRING_CAPACITY]) {
      cells[base + STRING_CAPACITY] = length;
      start = stringBytes;
      stringBytes += length;
      if (strings.length < stringBytes) {
        strings = Arrays.copyOf(strings, stringBytes + stringBytes / 2);
      }
    }
    System.arraycopy(source, Updates.extractStringStart(value), strings, start, length);
    cells[base + VALUE] = Updates.packString(start, length);
  }
}
