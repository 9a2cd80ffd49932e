package io.freshpipe.core.storage.history;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Tracks, for some rows, the records that can hold the value of a windowless {@code last}. */
final class NewestRecords {
  private static final int NO_RECORD = 0;

  // In fieldIndexes, selects a row's newest record whatever its values.
  private static final int ANY_RECORD = -1;
  // The kinds of record. The newest uncapped or capped one can be the value of a last, depending on
  // the backfill rows in other segments. The newest uncapped live one can supersede a capped one.
  private static final int UNCAPPED = 0;
  private static final int CAPPED = 1;
  private static final int UNCAPPED_LIVE = 2;
  private static final int KIND_COUNT = 3;

  private final int[] fieldIndexes;
  private final int slotsPerRow;
  // One slot for each row, field and kind of record.
  private int[] newestNumbers = new int[0];
  private long[] newestTimes = new long[0];
  private boolean[] newestIsBackfill = new boolean[0];
  private int slotCount;

  NewestRecords(RetainedValues values) {
    fieldIndexes =
        IntStream.concat(
                values.fields().stream(),
                values.keepsNewestRecord() ? IntStream.of(ANY_RECORD) : IntStream.empty())
            .toArray();
    slotsPerRow = KIND_COUNT * fieldIndexes.length;
  }

  /** The arrays grow by doubling. */
  long estimateRowBytes() {
    return 2L * slotsPerRow * (Integer.BYTES + Long.BYTES + 1);
  }

  /**
   * The order is that of {@code last}: order time, then backfilled before live, then {@code
   * recordNumber}, which starts at 1.
   */
  void addRecord(int rowIndex, SortedRecords record, int recordNumber) {
    int firstSlot = rowIndex * slotsPerRow;
    slotCount = Math.max(slotCount, firstSlot + slotsPerRow);
    if (slotCount > newestNumbers.length) {
      newestNumbers = Arrays.copyOf(newestNumbers, 2 * slotCount);
      newestTimes = Arrays.copyOf(newestTimes, 2 * slotCount);
      newestIsBackfill = Arrays.copyOf(newestIsBackfill, 2 * slotCount);
    }
    long time = record.getOrderTimeMillis();
    boolean isCapped = record.isCapped();
    updateNewest(record, recordNumber, time, firstSlot + (isCapped ? CAPPED : UNCAPPED));
    if (!isCapped && !record.isBackfill()) {
      updateNewest(record, recordNumber, time, firstSlot + UNCAPPED_LIVE);
    }
  }

  /** Sets the numbers of the newest records in {@code recordNumbers}, and removes all rows. */
  void drainTo(BitSet recordNumbers) {
    for (int slot = 0; slot < slotCount; slot++) {
      recordNumbers.set(newestNumbers[slot]);
      newestNumbers[slot] = NO_RECORD;
    }
    slotCount = 0;
  }

  private void updateNewest(SortedRecords record, int recordNumber, long time, int firstSlot) {
    for (int i = 0; i < fieldIndexes.length; i++) {
      int slot = firstSlot + i * KIND_COUNT;
      boolean isNewer =
          newestNumbers[slot] == NO_RECORD
              || time > newestTimes[slot]
              || (time == newestTimes[slot] && (newestIsBackfill[slot] || !record.isBackfill()));
      if (isNewer && (fieldIndexes[i] == ANY_RECORD || !record.isNull(fieldIndexes[i]))) {
        newestNumbers[slot] = recordNumber;
        newestTimes[slot] = time;
        newestIsBackfill[slot] = record.isBackfill();
      }
    }
  }
}
