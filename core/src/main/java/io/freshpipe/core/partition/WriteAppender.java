package io.freshpipe.core.partition;

import io.freshpipe.core.erasure.ErasedFields;
import io.freshpipe.core.erasure.MaskedAliases;
import io.freshpipe.core.erasure.RecordEraser;
import io.freshpipe.core.history.StoredCopy;
import io.freshpipe.core.runtime.FeatureLevels;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.RecordTimes;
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
   * Returns whether live {@code writes} must wait, because the order cap of one of their records is
   * not yet known. See {@link OrderCaps#awaitsSealedCap}.
   */
  boolean awaitsOrderCap(WriteDeque writes) {
    long timeMillis = host.getClusterClock().getTimeMillis();
    orderCaps.startEntry(
        log, Math.max(log.getLastLogAppendTime(), timeMillis), host.getFeatureLevel());
    if (orderCaps.awaitsSealedCap(timeMillis)) {
      for (PendingWrite write : writes.getWrites()) {
        for (write.resetCursor(cursor); cursor.next(); ) {
          if (cursor.getTimeMillis() >= timeMillis + RecordTimes.MAX_ORDER_LEAD_MILLIS) {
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
    long logAppendTime = entry.logAppendTime;
    long nowMillis = host.getClusterClock().getTimeMillis();
    write.resetCursor(cursor);
    RecentIds.Identities identities = recentIds.hashRecords(cursor, write.recordCount, !isLive);
    write.resetCursor(cursor);
    for (int i = 0; cursor.next(); i++) {
      recentIds.selectIdentity(identities, i);
      recentIds.selectSendTime(write.request.getSendTime(i));
      if (write.deferred.get(i)) {
        continue;
      }
      FieldValues fields = eraser.eraseLogRecord(cursor, logAppendTime);
      if (fields == null) {
        fields = selectKeyEraser(logAppendTime).eraseLogRecord(cursor, logAppendTime);
      }
      if (fields == null
          || recentIds.mayHaveMaskedAliases()
          || write.duplicates.findMaskedHistoryCopy(i) != null) {
        if (trySuppressRecord(write, i, fields == null, recentIds, entry)) {
          write.duplicates.addErasedRecord(i);
          continue;
        }
        recentIds.selectIdentity(identities, i);
      }
      StoredCopy recentCopy = recentIds.findCopy(cursor, isLive, logAppendTime, host.getCatalog());
      StoredCopy closestCopy = write.duplicates.selectCopy(i, recentCopy);
      boolean mayHaveSurrogate = fields instanceof ErasedFields;
      if (closestCopy != null && closestCopy.isConflict()) {
        // The copy may have a surrogate, although this record's time is after the erasure.
        mayHaveSurrogate = eraser.replaceErasedFields(cursor) instanceof ErasedFields;
        fields = eraser.replaceErasedFields(cursor, closestCopy.selectMinTime());
      } else if (mayHaveSurrogate) {
        fields =
            RecordEraser.forCollectedBatch(host.getCatalog()).eraseLogRecord(cursor, logAppendTime);
      } else if (closestCopy != null) {
        fields = selectAliasEraser(closestCopy).replaceErasedFields(cursor);
      }
      RecordCursor record = eraser.encodeRecord(cursor, Objects.requireNonNull(fields));
      StoredCopy copy =
          write.duplicates.checkRecord(
              i, recentCopy, logAppendTime, write.request, mayHaveSurrogate);
      if (fields instanceof ErasedFields) {
        // Like a follower's table, the leader's gets the hash of the stored fields.
        recentIds.selectIdentity(record);
      }
      if (copy != null) {
        log.getErasedIds().addDuplicate(cursor, logAppendTime, Objects.requireNonNull(closestCopy));
        if (copy.isConflict()) {
          host.getIngestStatistics().addConflict(cursor.getStreamId());
        }
        if (isLive && !copy.hasExactLiveCopy()) {
          // A surrogate may hide a changed field, and a rekey examines only conflicts for one.
          RecordKind kind =
              RecordKind.selectAliasKind(
                  closestCopy.isConflict(),
                  copy.isInResendWindow() || recentIds.isInResendWindow(logAppendTime));
          recentIds.addAlias(cursor.getTimeMillis(), logAppendTime, kind);
          entry.addAlias(record, kind);
        }
        continue;
      }
      recentIds.selectOffset(entry.getNextOffset(), /* hasExactTime= */ true);
      recentIds.addRecord(
          cursor.getTimeMillis(), isLive, logAppendTime, entry.computeBatchIdOrTag(write));
      if (isLive) {
        host.getIngestStatistics()
            .addRecord(write.request.partition(), record, host.getCatalog(), nowMillis);
      }
      entry.addRecord(record, write);
    }
    recentIds.selectSendTime(0);
    entry.addWrite(write);
  }

  /**
   * Returns the erasures that precede the arrival of {@code copy}, and whose batch is requested.
   * They may cover {@code copy} by its event time, although the resend filter lacks its id. Before
   * feature level 4, no batch collects that id, so the result also has the other such erasures.
   */
  private RecordEraser selectAliasEraser(StoredCopy copy) {
    RecordEraser eraser = RecordEraser.forRequestedBatch(host.getCatalog());
    long lastId =
        host.getFeatureLevel() < FeatureLevels.FOURTH
            ? host.getCatalog().getErasures().lastId()
            : eraser.maxId();
    long maxId = Math.clamp(copy.selectLogAppendTime() - 1, 0, lastId);
    return new RecordEraser(eraser.catalog(), maxId, eraser.batchId());
  }

  /**
   * Returns the erasures for which the record at the cursor is replaced by a masked alias. For any
   * other it is stored, and reads skip it until the batch. A rekey may have skipped the event's
   * other keys, and needs this record. A record from before an erasure's time can be the only one
   * that shows the collection of event ids that its event is covered.
   */
  private RecordEraser selectKeyEraser(long logAppendTime) {
    Catalog catalog = host.getCatalog();
    StreamSchema stream = Objects.requireNonNull(catalog.findStream(cursor.getStreamId()));
    return stream.keys().stream().anyMatch(StreamSchema.KeyBinding::isRekeying)
        ? RecordEraser.forCollectedBatch(catalog)
        : new RecordEraser(
            catalog, Math.max(catalog.getErasureProgress().batchId(), logAppendTime - 1));
  }

  /**
   * Returns whether the record at the cursor is erased, or is a copy of a masked alias. It then
   * stores the record's own masked alias. It changes the selected identity.
   */
  private boolean trySuppressRecord(
      PendingWrite write, int recordIndex, boolean isErased, RecentIds recentIds, OpenEntry entry) {
    boolean isLive = !write.request.backfill();
    long eventTime = cursor.getTimeMillis();
    RecordCursor masked =
        new MaskedAliases(host.getCatalog().getErasures(), host.getPartitionCount())
            .maskRecord(cursor);
    if (masked == null) {
      return isErased;
    }
    StoredCopy unmaskedCopy = recentIds.findCopy(eventTime, isLive, entry.logAppendTime);
    boolean isInUnmaskedWindow = recentIds.isInResendWindow(entry.logAppendTime);
    recentIds.selectIdentity(masked);
    StoredCopy copy =
        StoredCopy.selectClosest(
            write.duplicates.findMaskedHistoryCopy(recordIndex),
            recentIds.findCopy(eventTime, isLive, entry.logAppendTime));
    if (copy == null && !isErased) {
      return false;
    }
    StoredCopy firstCopy = write.duplicates.selectCopy(recordIndex, unmaskedCopy);
    if (!isErased) {
      // A masked alias may itself be the resend of a later event, which the log then has.
      if (firstCopy == null) {
        log.getErasedIds().addMaskedDuplicate(cursor);
      } else {
        log.getErasedIds().addDuplicate(cursor, entry.logAppendTime, firstCopy);
      }
    }
    copy = StoredCopy.selectClosest(copy, firstCopy);
    boolean isStored = copy != null && copy.hasExactLiveCopy();
    if (isLive && !isStored) {
      RecordKind kind =
          RecordKind.selectAliasKind(
              false,
              isInUnmaskedWindow
                  || (copy != null && copy.isInResendWindow())
                  || recentIds.isInResendWindow(entry.logAppendTime));
      recentIds.addAlias(eventTime, entry.logAppendTime, kind);
      entry.addAlias(masked, kind);
    }
    return true;
  }
}
