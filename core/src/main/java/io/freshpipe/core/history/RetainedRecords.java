package io.freshpipe.core.history;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Finds the expired records that hold a key's newest non-null value of a retained field, in a first
 * pass over a section, and then selects the records to keep in a second pass in the same order.
 */
final class RetainedRecords {
  private static final int RECORDS_PER_STEP = 2048;
  private static final long NO_OFFSET = 0;
  // In fieldIndexes, selects a key's newest record whatever its values.
  private static final int ANY_RECORD = -1;
  // The kinds of record. The newest uncapped or capped one can be the value of a last, depending on
  // the backfill rows in other segments. The newest uncapped live one can supersede a capped one.
  private static final int UNCAPPED = 0;
  private static final int CAPPED = 1;
  private static final int UNCAPPED_LIVE = 2;
  private static final int KIND_COUNT = 3;

  private final long cutoffTime;
  private final int[] fieldIndexes;
  // One element for each field and kind of record.
  private final long[] newestOffsets;
  private final long[] newestTimes;
  private final boolean[] newestIsBackfill;
  private final ByteWriter retainedOffsets = new ByteWriter();
  private final ByteReader remainingOffsets = new ByteReader(new byte[0]);
  private byte[] key = new byte[0];
  private long nextRetainedOffset = NO_OFFSET;

  RetainedRecords(RetentionRule rule) {
    cutoffTime = rule.cutoffTime();
    fieldIndexes =
        IntStream.concat(
                rule.retainedFields().stream(),
                rule.keepsNewestRecord() ? IntStream.of(ANY_RECORD) : IntStream.empty())
            .toArray();
    newestOffsets = new long[KIND_COUNT * fieldIndexes.length];
    newestTimes = new long[newestOffsets.length];
    newestIsBackfill = new boolean[newestOffsets.length];
  }

  /** Does one step of the first pass, and returns true when that is complete. */
  boolean runSearchStep(MergingCursor records) throws IOException {
    if (records.startNextInput()) {
      return false;
    }
    for (int i = 0; i < RECORDS_PER_STEP; i++) {
      SortedRecords record = records.next();
      if (record == null) {
        finishKey();
        remainingOffsets.reset(retainedOffsets.getArray(), 0, retainedOffsets.getSize());
        advanceRetainedOffset();
        return true;
      }
      if (!record.hasKey(key, 0, key.length)) {
        finishKey();
        key = record.copyKey();
      }
      if (!record.isAlias()) {
        updateNewest(record);
      }
    }
    return false;
  }

  /** Classifies the next record of the second pass. */
  boolean isKept(SortedRecords record) {
    if (record.getOffset() == nextRetainedOffset) {
      advanceRetainedOffset();
      return true;
    }
    return record.getTimeMillis() >= cutoffTime;
  }

  /** The order is that of {@code last}: order time, then backfilled before live, then offset. */
  private void updateNewest(SortedRecords record) {
    long time = record.getOrderTimeMillis();
    boolean isCapped = record.isCapped();
    updateNewest(record, time, isCapped ? CAPPED : UNCAPPED);
    if (!isCapped && !record.isBackfill()) {
      updateNewest(record, time, UNCAPPED_LIVE);
    }
  }

  private void updateNewest(SortedRecords record, long time, int kind) {
    for (int i = kind; i < newestOffsets.length; i += KIND_COUNT) {
      int fieldIndex = fieldIndexes[i / KIND_COUNT];
      boolean isNewer =
          newestOffsets[i] == NO_OFFSET
              || time > newestTimes[i]
              || (time == newestTimes[i] && (newestIsBackfill[i] || !record.isBackfill()));
      if (isNewer && (fieldIndex == ANY_RECORD || !record.isNull(fieldIndex))) {
        newestOffsets[i] = record.getOffset();
        newestTimes[i] = time;
        newestIsBackfill[i] = record.isBackfill();
      }
    }
  }

  private void finishKey() {
    Arrays.sort(newestOffsets);
    long previousOffset = NO_OFFSET;
    for (long offset : newestOffsets) {
      if (offset != previousOffset) {
        retainedOffsets.writeVarLong(offset);
      }
      previousOffset = offset;
    }
    Arrays.fill(newestOffsets, NO_OFFSET);
  }

  private void advanceRetainedOffset() {
    nextRetainedOffset =
        remainingOffsets.hasRemaining() ? remainingOffsets.readVarLong() : NO_OFFSET;
  }
}
