package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.Value;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FieldType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The {@code limit} values with the highest ranks, for {@code last} and {@code last_n}. A window
 * has no upper edge, so these include the newest values of the window at any time. Values with a
 * capped order time are in {@link CappedValues} instead.
 */
final class RecentValues extends RowSection {
  static final long NO_RANK = Long.MIN_VALUE;

  /** The high half of a varint that 0.2.0 wrote before some entries. No rank is that large. */
  private static final long ID_HASH_MARKER = 1 << 16;

  private static final int STRING_OVERHEAD_BYTES = 24;
  private static final byte[] NO_BYTES = new byte[0];

  private final Input input;
  private final Window window;
  private final int limit;
  private final boolean isString;
  // The entries from start to end - 1 are in use, oldest first.
  private long[] ranks = new long[2];
  private long[] values = new long[2];
  private byte[][] strings = new byte[2][];
  private int start;
  private int end;
  private long minEventTime;
  // Whether the only entry of a last is a kept null.
  private boolean isNull;
  private long displacedLiveRank = NO_RANK;

  RecentValues(Input input, Window window, int limit) {
    this.input = input;
    this.window = window;
    this.limit = limit;
    isString = input.type() == FieldType.STRING;
  }

  @Override
  void reset(long evictionTime) {
    start = 0;
    end = 0;
    isNull = false;
    displacedLiveRank = NO_RANK;
    setEvictionTime(evictionTime);
  }

  @Override
  void setEvictionTime(long evictionTime) {
    minEventTime = window.computeMinEventTime(evictionTime);
  }

  @Override
  void addUpdates(Updates updates, int updateStart, int updateEnd, SectionScratch scratch) {
    boolean hasExtension = updates.hasExtension(updateStart, updateEnd);
    // Updates are nearly in order, so few others have a higher rank than the last candidates.
    int firstKept = updateEnd;
    long minKeptRank = Long.MAX_VALUE;
    for (int keptCount = 0; keptCount < limit && firstKept > updateStart; ) {
      if (updates.isOrderedByRank(input, --firstKept, hasExtension)) {
        minKeptRank = Math.min(minKeptRank, updates.ranks[firstKept]);
        keptCount++;
      }
    }
    for (int i = findHigherRank(updates.ranks, updateStart, firstKept, minKeptRank);
        i < updateEnd;
        i = findHigherRank(updates.ranks, i + 1, firstKept, minKeptRank)) {
      if (updates.isOrderedByRank(input, i, hasExtension)) {

        addValue(
            updates.ranks[i],
            updates.presence[input.index()][i] == 0,
            updates.values[input.valueIndex()][i],
            updates.stringArrays[input.valueIndex()]);
      }
    }
  }

  @Override
  long prefetchEntries() {
    return (long) ranks.length + values.length + strings.length;
  }

  /** Skips the indexes from {@code start} to {@code end - 1} with at most {@code rank}. */
  private static int findHigherRank(long[] updateRanks, int start, int end, long rank) {
    int index = start;
    while (index < end && updateRanks[index] <= rank) {
      index++;
    }
    return index;
  }

  @Override
  @Nullable SectionCombiner createCombiner(long evictionTime) {
    return limit == 1 ? new LastCombiner(input) : null;
  }

  /** {@code value} is an element of {@link Updates#values}, and a string is in {@code array}. */
  void addValue(long rank, boolean isNullValue, long value, byte[] array) {
    if (Updates.extractEventTime(rank) < minEventTime) {
      return;
    }
    if (end - start == limit) {
      recordDisplacedRank(Math.min(rank, ranks[start]));
      if (rank < ranks[start]) {
        return;
      }
      start++;
    }
    int index = insertEntry(rank);
    isNull = isNullValue;
    if (isNull) {
      strings[index] = NO_BYTES;
    } else if (isString) {
      strings[index] = Updates.copyString(array, value, strings[index]);
    } else {
      values[index] = value;
    }
  }

  /** Moves the values with the live {@code rank} to {@code capped}, a displaced one included. */
  void moveValues(long rank, CappedValues capped) {
    if (displacedLiveRank == rank) {
      capped.recordDisplacedLiveRank(rank);
      displacedLiveRank = NO_RANK;
    }
    capped.convertDisplacedRank(rank);
    int firstIndex = findHigherRank(ranks, start, end, rank - 1);
    int endIndex = findHigherRank(ranks, firstIndex, end, rank);
    Value value = new Value();
    for (int i = firstIndex; i < endIndex; i++) {
      loadValue(end - 1 - i, value);
      capped.addValue(rank, Updates.extractEventTime(rank), value);
    }
    int newEnd = end - (endIndex - firstIndex);
    System.arraycopy(ranks, endIndex, ranks, firstIndex, end - endIndex);
    System.arraycopy(values, endIndex, values, firstIndex, end - endIndex);
    System.arraycopy(strings, endIndex, strings, firstIndex, end - endIndex);
    // An insertion would overwrite an array that an unused element shares with a value.
    Arrays.fill(strings, newEnd, end, NO_BYTES);
    end = newEnd;
  }

  /** Records that {@code limit} values are newer than one with {@code rank}. */
  void recordDisplacedRank(long rank) {
    if (!Updates.isBackfill(rank)) {
      displacedLiveRank = Math.max(displacedLiveRank, rank);
    }
  }

  /** Records the displaced ranks that {@link #addUpdates} has skipped in a run. */
  void recordSkippedRanks(Updates updates, int updateStart, int updateEnd) {
    boolean hasExtension = updates.hasExtension(updateStart, updateEnd);
    for (int i = updateStart; i < updateEnd; i++) {
      if (updates.ranks[i] < ranks[start] && updates.isOrderedByRank(input, i, hasExtension)) {
        recordDisplacedRank(updates.ranks[i]);
      }
    }
  }

  /** Returns whether the oldest value is a backfill row. Otherwise no displaced rank matters. */
  boolean isOldestBackfill() {
    return start < end && Updates.isBackfill(ranks[start]);
  }

  /** Returns the highest live rank displaced since the section was decoded, or {@link #NO_RANK}. */
  long getDisplacedLiveRank() {
    return displacedLiveRank;
  }

  /** Returns the number of values in the window at {@code evaluatedAt}. */
  int countValues(long evaluatedAt) {
    return end - findFirstIndex(window.computeMinEventTime(evaluatedAt));
  }

  /** Returns the rank of a value. The newest has {@code position} 0. */
  long getRank(int position) {
    return ranks[end - 1 - position];
  }

  /** Loads a value into {@code result}. The newest has {@code position} 0. */
  void loadValue(int position, Value result) {
    int index = end - 1 - position;
    if (isNull) {
      result.setNull();
    } else if (isString) {
      result.setString(strings[index], 0, strings[index].length);
    } else {
      result.setLong(values[index]);
    }
  }

  @Override
  long removeExpired(SectionScratch scratch) {
    int firstIndex = findFirstIndex(minEventTime);
    Arrays.fill(strings, start, firstIndex, NO_BYTES);
    start = firstIndex;
    long byteCount = 2L * (end - start);
    for (int i = start; isString && i < end; i++) {
      byteCount += strings[i].length;
    }
    return byteCount;
  }

  @Override
  void writeTo(ByteWriter output, SectionScratch scratch) {
    for (int i = start; i < end; i++) {

      output.writeVarLong(ranks[i] - (i == start ? 0 : ranks[i - 1]));
      if (isNull) {
        // A kept null is a rank without a value.
        return;
      } else if (isString) {
        output.writeBytes(strings[i]);
      } else {
        ValueCodec.writeBits(input.type(), values[i], output);
      }
    }
  }

  @Override
  void readFrom(ByteReader source) {
    long rank = 0;
    while (source.hasRemaining()) {
      long prefix = source.readVarLong();
      boolean hasIdHash = prefix >>> Integer.SIZE == ID_HASH_MARKER;
      rank += hasIdHash ? source.readVarLong() : prefix;
      int index = insertEntry(rank);
      isNull = input.keepsNulls() && !source.hasRemaining();
      if (isNull) {
        strings[index] = NO_BYTES;
      } else if (isString) {
        strings[index] = source.readBytes();
      } else {
        values[index] = ValueCodec.readBits(input.type(), source);
      }
    }
  }

  @Override
  long estimateHeapBytes() {
    long byteCount = (long) ranks.length * (2 * Long.BYTES + Integer.BYTES);
    for (int i = start; isString && i < end; i++) {
      byteCount += STRING_OVERHEAD_BYTES + strings[i].length;
    }
    return byteCount;
  }

  private int findFirstIndex(long firstEventTime) {
    int index = start;
    while (index < end && Updates.extractEventTime(ranks[index]) < firstEventTime) {
      index++;
    }
    return index;
  }

  /** Inserts an entry after all entries of the same or a lower rank, and returns its index. */
  private int insertEntry(long rank) {
    if (start == end) {
      start = 0;
      end = 0;
    } else if (end == ranks.length) {
      int newEnd = start + 2 * (end - start) + 2;
      ranks = Arrays.copyOfRange(ranks, start, newEnd);
      values = Arrays.copyOfRange(values, start, newEnd);

      strings = Arrays.copyOfRange(strings, start, newEnd);
      end -= start;
      start = 0;
    }
    int index = end++;
    byte[] reusableString = strings[index];
    for (; index > start && ranks[index - 1] > rank; index--) {
      ranks[index] = ranks[index - 1];
      values[index] = values[index - 1];

      strings[index] = strings[index - 1];
    }
    ranks[index] = rank;

    strings[index] = reusableString;
    return index;
  }
}
