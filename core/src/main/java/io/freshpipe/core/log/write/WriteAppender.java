package io.freshpipe.core.log.write;

import io.freshpipe.core.log.deduplication.Deduplicator;
import io.freshpipe.core.log.deduplication.Deduplicator.Result;
import io.freshpipe.core.log.deduplication.RecentIds;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordOrigin;
import io.freshpipe.protocol.record.RecordTimes;
import io.freshpipe.protocol.record.StagedRecord;
import java.util.List;
import java.util.function.Predicate;

/**
 * Appends what the {@link Deduplicator} selects for each record of valid writes. Once the catalog
 * has an erasure, records also pass an {@link ErasureFilter}.
 */
final class WriteAppender {

  private final WritableLog log;
  private final WriteHost host;
  private final WriteGuard guard;
  private final WriteDeque commitQueue;
  private final OrderCaps orderCaps = new OrderCaps();
  private final RecordStager stager;

  WriteAppender(WritableLog log, WriteHost host, WriteGuard guard, WriteDeque commitQueue) {
    this.log = log;
    this.host = host;
    this.guard = guard;
    this.commitQueue = commitQueue;
    stager = new RecordStager(log, host, this::appendReleasedRecords);
  }

  RecordStager getStager() {
    return stager;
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
          new OpenEntry(log, host, orderCaps, write.request.backfill(), List.of(write));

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
    OpenEntry entry = new OpenEntry(log, host, orderCaps, false, writes.getWrites());
    RecentIds ids = log.getRecentIds();
    if (ids != null) {
      // In one short loop, so that the cache misses overlap.
      for (PendingWrite write : writes.getWrites()) {
        Deduplicator.prefetchIds(write.getIds(), ids);
      }
    }
    WriteGuard.Refusal refusal = null;
    long checkedOffset = -1;
    while (!writes.isEmpty()) {
      // Within one step, only an append can exceed a limit.
      if (checkedOffset != log.getLastOffset()) {
        checkedOffset = log.getLastOffset();
        refusal = guard.findRefusal();
      }
      PendingWrite write = writes.removeFirst();
      if (guard.checkWritable(write, refusal) && isLookupComplete.test(write)) {
        addRecords(write, entry);
      }
    }
    entry.close(commitQueue);
  }

  /**
   * Appends staged records, which keep the times of their staging. They have passed the erasure
   * filter, and only a record that was appended since then can make one a duplicate.
   */
  private void appendReleasedRecords(PendingWrite write) {
    write.hashIds(host.getCatalog());
    OpenEntry entry = new OpenEntry(log, host, orderCaps, false, List.of());
    Deduplicator deduplicator =
        write.createDeduplicator(log, host.getCatalog(), entry.logAppendTime);
    RecordCursor cursor = WriteBuffers.getForThread().appendCursor;
    write.resetCursor(cursor);
    for (RecordOrigin origin : write.request.origins()) {
      cursor.next();
      deduplicator.selectNextRecord();
      switch (deduplicator.classifyRecord(cursor)) {
        case NEW -> {
          long leadMillis = entry.selectCopyLead(origin, /* isErased= */ false);
          long time =
              origin.isCapped()
                  ? Math.min(origin.orderCap() - leadMillis, entry.logAppendTime)
                  : origin.logAppendTime();
          deduplicator.addCopiedEvent(cursor.getTimeMillis(), entry.getNextOffset(), false, time);
          entry.addCopy(cursor, false, time, leadMillis);
        }
        case RETIMED_RESEND ->
            entry.addAlias(cursor, deduplicator.addAlias(cursor.getTimeMillis()));
        case EXACT_RESEND -> {}
      }
    }
    deduplicator.finishWrite();
    entry.close(commitQueue);
  }

  private void addRecords(PendingWrite write, OpenEntry entry) {
    Catalog catalog = host.getCatalog();
    Deduplicator deduplicator = write.createDeduplicator(log, catalog, entry.logAppendTime);
    ErasureFilter erasures =
        catalog.getErasures().lastId() == 0
            ? null
            : new ErasureFilter(log, host, deduplicator, entry);
    RecordCursor cursor = WriteBuffers.getForThread().appendCursor;
    write.resetCursor(cursor);
    for (int i = 0; cursor.next(); i++) {
      deduplicator.selectNextRecord();
      if (write.deferred.get(i)) {
        continue;
      }
      if (erasures == null) {
        addRecord(deduplicator.classifyRecord(cursor), cursor, write, deduplicator, entry);
      } else if (!erasures.trySuppressRecord(cursor)) {
        Result result = deduplicator.classifyRecord(cursor);
        addRecord(result, erasures.replaceErasedKeys(cursor), write, deduplicator, entry);
      }
    }
    deduplicator.finishWrite();
    entry.addWrite(write);
  }

  private void addRecord(
      Result result,
      RecordCursor record,
      PendingWrite write,
      Deduplicator deduplicator,
      OpenEntry entry) {
    switch (result) {
      case NEW -> addEvent(record, write, deduplicator, entry);
      case RETIMED_RESEND -> {
        reportDuplicate(record, deduplicator, entry);
        entry.addAlias(record, deduplicator.addAlias(record.getTimeMillis()));
      }
      case EXACT_RESEND -> reportDuplicate(record, deduplicator, entry);
    }
  }

  private void addEvent(
      RecordCursor record, PendingWrite write, Deduplicator deduplicator, OpenEntry entry) {
    if (stager.mustStage(record)) {
      entry.addRecord(StagedRecord.wrapRecord(record), write);
      log.requestTicks();
      return;
    }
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
