package io.freshpipe.core.partition;

import static io.freshpipe.protocol.record.RecordTimes.MAX_ORDER_LEAD_MILLIS;
import static io.freshpipe.protocol.record.RecordTimes.RESEND_WINDOW_MILLIS;

import io.freshpipe.core.erasure.RecordEraser;
import io.freshpipe.core.history.StoredCopy;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.RecordOrigin;
import java.util.List;
import java.util.Objects;

/**
 * Appends one write of a rekey's copies. A copy is a duplicate only by its event time, since its
 * first key has already applied the resend window. A live event's copy is live, and has an earlier
 * log append time than its entry, which gives it the original's order time and resend window.
 */
final class CopyAppender {
  private final PendingWrite write;
  private final RecentIds recentIds;
  private final OpenEntry entry;
  private final RecordEraser eraser;
  private final RecordCursor record = new RecordCursor();

  CopyAppender(PartitionLog log, PartitionHost host, OrderCaps orderCaps, PendingWrite write) {
    this.write = write;
    eraser = RecordEraser.forAllErasures(host.getCatalog());
    recentIds = Objects.requireNonNull(log.getRecentIds());
    write.resetCursor(record);
    write.maxPlausibleTime = OrderCaps.findMaxPlausibleTime(record, host.getClusterClock());
    entry = new OpenEntry(log, host, orderCaps, true, write.getByteCount(), List.of(write));
  }

  void appendCopies(WriteDeque commitQueue) {
    write.resetCursor(record);
    RecentIds.Identities identities = recentIds.hashRecords(record, write.recordCount, true);
    write.resetCursor(record);
    for (int i = 0; record.next(); i++) {
      recentIds.selectIdentity(identities, i);
      RecordOrigin origin = write.request.origins().get(i);
      FieldValues fields = eraser.eraseLogRecord(record, origin.logAppendTime());
      if (fields == null) {
        write.duplicates.addErasedRecord(i);
        continue;
      }
      StoredCopy recentCopy =
          recentIds.findCopy(record.getTimeMillis(), false, entry.logAppendTime);
      StoredCopy stored =
          write.duplicates.checkRecord(i, recentCopy, entry.logAppendTime, write.request, false);
      if (origin.kind().isAlias()) {
        if (stored == null || !stored.hasExactLiveCopy()) {
          addAlias(eraser.encodeRecord(record, fields), origin);
        }
      } else if (stored == null) {
        addEvent(eraser.encodeRecord(record, fields), origin);
      }
    }
    entry.addWrite(write);
    entry.close(commitQueue);
  }

  private void addAlias(RecordCursor copy, RecordOrigin origin) {
    RecordKind kind = origin.kind();
    if (kind.matchesOnlyItsTime() || origin.logAppendTime() > computeMaxExpiredTime()) {
      recentIds.addAlias(record.getTimeMillis(), entry.logAppendTime, kind);
      entry.addAlias(copy, kind);
    }
  }

  private void addEvent(RecordCursor copy, RecordOrigin origin) {
    long logAppendTime = origin.isBackfill() ? entry.logAppendTime : selectLogAppendTime(origin);
    if (logAppendTime < entry.logAppendTime) {
      recentIds.addLaggedRecord(record.getTimeMillis(), logAppendTime, entry.logAppendTime);
    } else {
      recentIds.addRecord(
          record.getTimeMillis(), !origin.isBackfill(), logAppendTime, RecordBatch.NO_BATCH_ID);
    }
    entry.addCopy(copy, origin.isBackfill(), logAppendTime);
  }

  /**
   * Returns the log append time of a live event's copy. Unless its order cap matters, the time is
   * rounded up, so that many copies share an entry.
   */
  private long selectLogAppendTime(RecordOrigin origin) {
    long roundedTime =
        origin.logAppendTime() <= computeMaxExpiredTime()
            ? computeMaxExpiredTime()
            : origin.logAppendTime() / 1000 * 1000 + 999;
    long minOrderCap = origin.isCapped() ? origin.orderCap() : record.getTimeMillis() + 1;
    long time = minOrderCap - MAX_ORDER_LEAD_MILLIS;
    return Math.clamp(
        origin.isCapped() ? time : Math.max(time, roundedTime), 1, entry.logAppendTime);
  }

  /**
   * Returns the highest log append time whose resend window has ended, after rounding to seconds.
   */
  private long computeMaxExpiredTime() {
    return entry.logAppendTime - RESEND_WINDOW_MILLIS - 1000;
  }
}
