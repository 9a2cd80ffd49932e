package io.freshpipe.core.partition;

import io.freshpipe.core.partition.Deduplicator.Result;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordTimes;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Appends what the {@link Deduplicator} selects for each record of valid writes. Once the catalog
 * has an erasure, records also pass an {@link ErasureFilter}.
 */
final class WriteAppender {

  private final PartitionLog log;
  private final PartitionHost host;
  private final WriteGuard guard;
  private final WriteDeque commitQueue;
  private final RecordCursor cursor = new RecordCursor();
  private final OrderCaps orderCaps = new OrderCaps();

  WriteAppender(PartitionLog log, PartitionHost host, WriteGuard guard, WriteDeque commitQueue) {
    this.log = log;
    this.host = host;
    this.guard = guard;
    this.commitQueue = commitQueue;
  }

  /** Appends one write in entries of its own. */
  void appendWrite(PendingWrite write) {
    if (!guard.checkWritable(write)) {
      return;
    }
    if (write.request.hasCopies()) {
      new CopyAppender(log, host, orderCaps, write).appendCopies(commitQueue);
    } else {
      OpenEntry entry =
          new OpenEntry(
              log, host, orderCaps, write.request.backfill(), write.getByteCount(), List.of(write));

      addRecords(write, entry);
      entry.close(commitQueue);
    }
  }

  /**
   * Returns whether live {@code writes} must wait, because the order cap of one of their records is
   * not yet known. See {@link OrderCaps#awaitsSealedCap}.
   */
  boolean awaitsOrderCap(WriteDeque writes) {
    long timeMillis = host.getClusterClock().getTimeMillis();
    orderCaps.startEntry(log, Math.max(log.getLastLogAppendTime(), timeMillis));
    if (orderCaps.awaitsSealedCap(timeMillis)) {
      for (PendingWrite write : writes.getWrites()) {
        for (int i = 0; i < write.recordCount; i++) {
          if (write.getIds().getEventTime(i) >= timeMillis + RecordTimes.MAX_ORDER_LEAD_MILLIS) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /**
   * Empties {@code writes}, and appends those that pass {@code isLookupComplete} in shared entries.
   */
  void appendLiveWrites(WriteDeque writes, Predicate<PendingWrite> isLookupComplete) {
    OpenEntry entry =
        new OpenEntry(log, host, orderCaps, false, writes.getByteCount(), writes.getWrites());
    RecentIds ids = log.getRecentIds();
    if (ids != null) {
      Deduplicator.prefetchIds(writes.getWrites(), ids);
    }
    WriteGuard.Refusal refusal = guard.findRefusal();
    while (!writes.isEmpty()) {
      PendingWrite write = writes.removeFirst();
      if (guard.checkWritable(write, refusal) && isLookupComplete.test(write)) {
        addRecords(write, entry);
      }
    }
    entry.close(commitQueue);
  }

  private void addRecords(PendingWrite write, OpenEntry entry) {
    Catalog catalog = host.getCatalog();
    Deduplicator deduplicator =
        new Deduplicator(
            write, Objects.requireNonNull(log.getRecentIds()), catalog, entry.logAppendTime);
    ErasureFilter erasures =
        catalog.getErasures().lastId() == 0
            ? null
            : new ErasureFilter(log, host, deduplicator, entry);
    write.resetCursor(cursor);
    for (int i = 0; cursor.next(); i++) {
      deduplicator.selectNextRecord();
      if (write.deferred.get(i)) {
        continue;
      }
      if (erasures == null) {
        addRecord(deduplicator.classifyRecord(cursor), cursor, deduplicator, entry);
      } else if (!erasures.trySuppressRecord(cursor)) {
        Result result = deduplicator.classifyRecord(cursor);
        addRecord(result, erasures.replaceErasedKeys(cursor), deduplicator, entry);
      }
    }
    deduplicator.finishWrite();
    entry.addWrite(write);
  }

  private void addRecord(
      Result result, RecordCursor record, Deduplicator deduplicator, OpenEntry entry) {
    switch (result) {
      case NEW -> addEvent(record, deduplicator, entry);
      case RETIMED_RESEND -> {
        reportDuplicate(record, deduplicator, entry);
        entry.addAlias(record, deduplicator.addAlias(record.getTimeMillis()));
      }
      case EXACT_RESEND -> reportDuplicate(record, deduplicator, entry);
    }
  }

  private void addEvent(RecordCursor record, Deduplicator deduplicator, OpenEntry entry) {
    PendingWrite write = deduplicator.getWrite();
    deduplicator.addEvent(
        record.getTimeMillis(), entry.getNextOffset(), entry.computeBatchIdOrTag(write));
    if (!write.request.backfill()) {
      host.getIngestStatistics()
          .addRecord(write.request.partition(), record, host.getCatalog(), entry.clusterTime);
    }
    entry.addRecord(record, write);
  }

  private void reportDuplicate(RecordCursor record, Deduplicator deduplicator, OpenEntry entry) {
    deduplicator.reportDuplicate(entry.getNextOffset());
    if (deduplicator.isConflict()) {
      host.getIngestStatistics().addConflict(record.getStreamId());
    }
  }
}
