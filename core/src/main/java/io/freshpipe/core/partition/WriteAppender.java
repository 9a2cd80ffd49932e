package io.freshpipe.core.partition;

import io.freshpipe.core.erasure.ErasedFields;
import io.freshpipe.core.erasure.RecordEraser;
import io.freshpipe.core.history.StoredCopy;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordKind;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** Appends the records of which neither {@link RecentIds} nor a history lookup has a copy. */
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
   * Empties {@code writes}, and appends those that pass {@code isLookupComplete} in shared entries.
   */
  void appendLiveWrites(WriteDeque writes, Predicate<PendingWrite> isLookupComplete) {
    OpenEntry entry =
        new OpenEntry(log, host, orderCaps, false, writes.getByteCount(), writes.getWrites());
    while (!writes.isEmpty()) {
      PendingWrite write = writes.removeFirst();
      if (guard.checkWritable(write) && isLookupComplete.test(write)) {
        addRecords(write, entry);
      }
    }
    entry.close(commitQueue);
  }

  private void addRecords(PendingWrite write, OpenEntry entry) {
    RecentIds recentIds = Objects.requireNonNull(log.getRecentIds());
    boolean isLive = !write.request.backfill();
    RecordEraser eraser = RecordEraser.forAllErasures(host.getCatalog());
    long sourceTime = entry.sourceTime;
    long nowMillis = host.getClusterClock().getTimeMillis();
    write.resetCursor(cursor);
    RecentIds.Identities identities = recentIds.hashRecords(cursor, write.recordCount, !isLive);
    write.resetCursor(cursor);
    for (int i = 0; cursor.next(); i++) {
      recentIds.selectIdentity(identities, i);
      if (write.deferred.get(i)) {
        continue;
      }
      FieldValues fields = eraser.eraseLogRecord(cursor, sourceTime);
      if (fields == null) {
        write.duplicates.addErasedRecord(i);
        if (isLive) {
          addErasedAlias(recentIds, entry);
        }
        continue;
      }
      RecordCursor record = eraser.encodeRecord(cursor, fields);
      StoredCopy recentCopy = recentIds.findCopy(cursor.getTimeMillis(), isLive, sourceTime);
      StoredCopy copy =
          write.duplicates.checkRecord(
              i, recentCopy, sourceTime, write.request, fields instanceof ErasedFields);
      if (copy != null) {
        if (copy.isConflict()) {
          host.getIngestStatistics().addConflict(cursor.getStreamId());
        }
        if (isLive && !copy.hasExactLiveCopy()) {
          RecordKind kind =
              RecordKind.selectAliasKind(copy.isConflict(), recentIds.isInResendWindow(sourceTime));
          recentIds.addAlias(cursor.getTimeMillis(), sourceTime, kind);
          entry.addAlias(record, kind);
        }
        continue;
      }
      recentIds.addRecord(
          cursor.getTimeMillis(), isLive, sourceTime, entry.computeBatchIdOrTag(write));
      if (isLive) {
        host.getIngestStatistics()
            .addRecord(write.request.partition(), record, host.getCatalog(), nowMillis);
      }
      entry.addRecord(record, write);
    }
    entry.addWrite(write);
  }

  /**
   * Starts or continues the resend window of the erased record at the cursor. The log takes the
   * alias only while a batch is certain to delete it.
   */
  private void addErasedAlias(RecentIds recentIds, OpenEntry entry) {
    StoredCopy copy = recentIds.findCopy(cursor.getTimeMillis(), true, entry.sourceTime);
    if (copy != null && copy.hasExactLiveCopy()) {
      return;
    }
    RecordKind kind =
        RecordKind.selectAliasKind(false, recentIds.isInResendWindow(entry.sourceTime));
    Catalog catalog = host.getCatalog();
    RecordEraser eraser =
        new RecordEraser(
            catalog,
            Math.max(
                catalog.getErasureProgress().batchId(),
                catalog.getErasures().getResendFilter().collectedId()));
    FieldValues fields = eraser.eraseLogRecord(cursor, entry.sourceTime);
    recentIds.addAlias(cursor.getTimeMillis(), entry.sourceTime, kind);
    if (fields != null) {
      entry.addAlias(eraser.encodeRecord(cursor, fields), kind);
    }
  }
}
