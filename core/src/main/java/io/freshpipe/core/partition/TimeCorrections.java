package io.freshpipe.core.partition;

import io.freshpipe.core.history.StoredCopy;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.RecordTimes;
import java.util.Objects;

/**
 * Stores the exact times of live records whose only copy is a backfill row on a whole second. See
 * journal/bug-truncated-row-hides-live-time.md.
 */
final class TimeCorrections {
  private TimeCorrections() {}

  /**
   * Appends the corrections of a live {@code write}. They must precede its other records, whose
   * offsets a client counts back from the last one. Each is a live copy, so a resend appends none.
   */
  static void appendCorrections(
      PendingWrite write, long sourceTime, PartitionLog log, OrderCaps orderCaps) {
    RecentIds recentIds = Objects.requireNonNull(log.getRecentIds());
    RecordCursor cursor = new RecordCursor();
    cursor.reset(write.request.records(), 0, write.getByteCount());
    ByteWriter records = new ByteWriter(0);
    int recordCount = 0;
    for (int i = 0; cursor.next(); i++) {
      long eventTime = cursor.getTimeMillis();
      recentIds.selectIdentity(cursor);
      StoredCopy copy =
          write.duplicates.selectCopy(i, recentIds.findCopy(eventTime, true, sourceTime));
      if (!write.deferred.get(i) && copy != null && needsCorrection(copy, eventTime, sourceTime)) {
        recentIds.addRecord(eventTime, true, sourceTime);
        orderCaps.raiseKeyCap(cursor, sourceTime);
        records.writeRaw(cursor.getArray(), cursor.getRecordStart(), cursor.getRecordLength());
        recordCount++;
      }
      if (recordCount == WriteQueue.MAX_ENTRY_RECORDS
          || (recordCount > 0 && i == write.recordCount - 1)) {
        log.getGroup()
            .propose(
                RecordBatch.create(
                        log.getLastOffset() + 1,
                        recordCount,
                        sourceTime,
                        RecordKind.CORRECTION,
                        records)
                    .payload());
        records.truncate(0);
        recordCount = 0;
      }
    }
  }

  /** A correction may only raise the order time, since a row keeps only the newest values. */
  private static boolean needsCorrection(StoredCopy copy, long eventTime, long sourceTime) {
    return copy.isTruncatedRow()
        && !copy.isConflict()
        && RecordTimes.computeOrderTime(eventTime, sourceTime, false)
            > RecordTimes.computeTruncatedCopyTime(eventTime, false);
  }
}
