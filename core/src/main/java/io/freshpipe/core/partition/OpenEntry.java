package io.freshpipe.core.partition;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** The records of an entry that is not yet in the log. It lasts for one step of the event loop. */
final class OpenEntry {
  final long baseTime;
  final long sourceTime;
  private final PartitionLog log;
  private final PartitionHost host;
  private final OrderCaps orderCaps;
  private final boolean isBackfill;
  private final boolean usesRevisedOrder;
  private final List<PendingWrite> writes = new ArrayList<>();
  private final ByteWriter records;
  private final RecordBatch.Options options = new RecordBatch.Options();
  private final Map<RecordKind, AliasBuffer> aliasesByKind = new EnumMap<>(RecordKind.class);
  private int recordCount;

  OpenEntry(
      PartitionLog log,
      PartitionHost host,
      OrderCaps orderCaps,
      boolean isBackfill,
      long expectedBytes,
      Collection<PendingWrite> candidates) {
    this.log = log;
    this.host = host;
    this.orderCaps = orderCaps;
    this.isBackfill = isBackfill;
    usesRevisedOrder = host.usesRevisedOrder();
    baseTime = SourceTimes.computeBaseTime(host);
    long minTime = Math.max(log.getLastSourceTime(), baseTime);
    for (PendingWrite write : candidates) {
      minTime = Math.max(minTime, write.sourceTimes.computeMinTime());
    }
    sourceTime = minTime;
    orderCaps.startEntry(
        log.getGroup().getTerm(),
        log.getLastSourceTime(),
        usesRevisedOrder ? baseTime : sourceTime);
    // Later heartbeats prove nothing until this entry commits.
    log.getGroup().applyHeartbeats(host.getNowNanos());
    records = new ByteWriter((int) Math.min(expectedBytes, 1 << 16));
    if (isBackfill && usesRevisedOrder) {
      options.kind = RecordKind.REPLACEABLE_ROW;
    }
  }

  /**
   * Returns what {@link RecordBatch#getBatchIdOrTag} will give for the records of {@code write}.
   */
  int computeBatchIdOrTag(PendingWrite write) {
    if (!usesRevisedOrder) {
      return RecordBatch.NO_BATCH_ID;
    }
    return isBackfill
        ? write.request.batchId()
        : RecordBatch.computeBatchTag(write.request.batchId());
  }

  void addRecord(RecordCursor record, PendingWrite write, int recordIndex) {
    if (isBackfill) {
      options.batchId = computeBatchIdOrTag(write);
    } else if (usesRevisedOrder) {
      selectRecordSourceTime(record, write, recordIndex);
      options.addBatchTag((char) computeBatchIdOrTag(write));
    }
    records.writeRaw(record.getArray(), record.getRecordStart(), record.getRecordLength());
    if (++recordCount == WriteQueue.MAX_ENTRY_RECORDS) {
      appendToLog();
    }
  }

  void addAlias(RecordCursor record, RecordKind kind) {
    aliasesByKind.computeIfAbsent(kind, AliasBuffer::new).addRecord(record);
  }

  /** Adds a write whose records have all been added, or found to be duplicates. */
  void addWrite(PendingWrite write) {
    write.lastOffset = log.getLastOffset() + recordCount;
    writes.add(write);
  }

  /** Appends the remaining records, and moves the writes to {@code commitQueue}. */
  void close(Deque<PendingWrite> commitQueue) {
    appendToLog();
    aliasesByKind.values().forEach(aliases -> aliases.appendToLog(log, sourceTime));
    // A duplicate's first copy is at or below the log's end, so a write waits for that to commit.
    for (PendingWrite write : writes) {
      write.index = log.getGroup().getLastIndex();
      write.sourceTime = write.sourceTimes.computeAcknowledgedTime(log.getLastSourceTime(), host);
      commitQueue.addLast(write);
      if (write.index == write.arrivalIndex) {
        log.getGroup().requestProof();
      }
    }
    log.onProgress();
  }

  /** The records of a log entry share a source time, so another one starts a new entry. */
  private void selectRecordSourceTime(RecordCursor record, PendingWrite write, int recordIndex) {
    long uncappedTime = OrderCaps.computeUncappedSourceTime(record);
    long lagMillis = options.sourceTimeLagMillis;
    if (uncappedTime > sourceTime) {
      lagMillis = sourceTime - orderCaps.selectSourceTime(record);
      if (lagMillis > 0) {
        write.sourceTimesByIndex.put(recordIndex, sourceTime - lagMillis);
      }
    } else {
      orderCaps.raiseKeyCap(record, sourceTime);
      lagMillis = uncappedTime > sourceTime - lagMillis ? 0 : lagMillis;
    }
    if (lagMillis != options.sourceTimeLagMillis) {
      appendToLog();
      options.sourceTimeLagMillis = lagMillis;
    }
  }

  private void appendToLog() {
    if (recordCount > 0) {
      RecordBatch batch =
          RecordBatch.create(
              log.getLastOffset() + 1, recordCount, sourceTime, isBackfill, options, records);
      log.getGroup().propose(batch.payload());
      options.clearBatchTags();
      records.truncate(0);
      recordCount = 0;
    }
  }
}
