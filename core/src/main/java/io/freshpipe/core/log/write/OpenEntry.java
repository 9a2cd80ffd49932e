package io.freshpipe.core.log.write;

import static io.freshpipe.protocol.record.RecordTimes.MAX_ORDER_LEAD_MILLIS;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.RecordOrigin;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The records of an entry that is not yet in the log. It lasts for one step of the event loop. */
final class OpenEntry {

  final long clusterTime;
  final long logAppendTime;
  private final WritableLog log;
  private final OrderCaps orderCaps;
  private boolean isBackfill;

  private final List<PendingWrite> writes = new ArrayList<>();
  private final ByteWriter records = WriteBuffers.getForThread().takeEntryBuffer();
  private final RecordBatch.Options options = new RecordBatch.Options();
  private final Map<AliasHeader, AliasBuffer> aliasesByHeader = new TreeMap<>(AliasHeader.ORDER);
  private int recordCount;

  private record AliasHeader(RecordKind kind, long lagMillis) {
    static final Comparator<AliasHeader> ORDER =
        Comparator.comparing(AliasHeader::kind).thenComparingLong(header -> -header.lagMillis());
  }

  OpenEntry(
      WritableLog log,
      WriteHost host,
      OrderCaps orderCaps,
      boolean isBackfill,
      Collection<PendingWrite> candidates) {
    this.log = log;
    this.orderCaps = orderCaps;
    this.isBackfill = isBackfill;
    long maxPlausibleTime = 0;
    for (PendingWrite write : candidates) {
      maxPlausibleTime = Math.max(maxPlausibleTime, write.maxPlausibleTime);
    }

    clusterTime = host.getClusterClock().getTimeMillis();
    // A plausible event time can show that cluster time lags, by at most its uncertainty.
    logAppendTime =
        Math.max(
            Math.max(log.getLastLogAppendTime(), clusterTime),
            maxPlausibleTime + 1 - MAX_ORDER_LEAD_MILLIS);
    orderCaps.startEntry(log, logAppendTime);
    // Later heartbeats prove nothing until this entry commits.
    log.getGroup().applyHeartbeats(host.getNowNanos());
  }

  /**
   * Returns what {@link RecordBatch#getBatchIdOrTag} will give for the records of {@code write}.
   */
  int computeBatchIdOrTag(PendingWrite write) {

    return isBackfill
        ? write.request.batchId()
        : RecordBatch.computeBatchTag(write.request.batchId());
  }

  long getNextOffset() {
    return log.getLastOffset() + recordCount + 1;
  }

  void addRecord(RecordCursor record, PendingWrite write) {
    if (isBackfill) {
      options.batchId = computeBatchIdOrTag(write);
    } else {
      selectOrderCap(record);
      options.addBatchTag((char) computeBatchIdOrTag(write));
    }
    writeRecord(record);
  }

  /**
   * Returns the lead of the order cap of a rekey's copy. See {@link
   * RecordCursor#followsEqualTimes}.
   */
  long selectCopyLead(RecordOrigin origin, boolean isErased) {
    if (!origin.isCapped() || isErased) {
      return MAX_ORDER_LEAD_MILLIS;
    }
    // The copy keeps the original's log append time, by which erasures cover it. Its lag must be
    // positive.
    long copyTime = Math.min(origin.logAppendTime(), logAppendTime - 1);
    return Math.clamp(origin.orderCap() - copyTime, 0, MAX_ORDER_LEAD_MILLIS - 1);
  }

  /** Adds a rekey's copy of an event. Other attributes than the last one's start a new entry. */
  void addCopy(
      RecordCursor record, boolean isBackfillRow, long recordLogAppendTime, long orderLeadMillis) {
    if (isBackfillRow != isBackfill
        || logAppendTime - recordLogAppendTime != options.lagMillis
        || orderLeadMillis != options.orderLeadMillis) {
      appendToLog();
      isBackfill = isBackfillRow;
      options.lagMillis = logAppendTime - recordLogAppendTime;
      options.orderLeadMillis = orderLeadMillis;
    }
    if (!isBackfill) {
      orderCaps.addRecord(record, recordLogAppendTime + orderLeadMillis);
    }
    writeRecord(record);
  }

  private void writeRecord(RecordCursor record) {
    records.writeRaw(record.getArray(), record.getRecordStart(), record.getRecordLength());
    if (++recordCount == WriteQueue.MAX_ENTRY_RECORDS) {
      appendToLog();
    }
  }

  void addAlias(RecordCursor record, RecordKind kind) {
    addAlias(record, kind, logAppendTime);
  }

  void addAlias(RecordCursor record, RecordKind kind, long recordLogAppendTime) {
    long lagMillis = logAppendTime - recordLogAppendTime;
    aliasesByHeader
        .computeIfAbsent(new AliasHeader(kind, lagMillis), _ -> new AliasBuffer(kind, lagMillis))
        .addRecord(record);
  }

  /** Adds a write whose records have all been added, or found to be duplicates. */
  void addWrite(PendingWrite write) {
    write.lastOffset = log.getLastOffset() + recordCount;
    writes.add(write);
  }

  /** Appends the remaining records, and moves the writes to {@code commitQueue}. */
  void close(WriteDeque commitQueue) {
    appendToLog();
    WriteBuffers.getForThread().releaseEntryBuffer(records);
    aliasesByHeader.values().forEach(aliases -> aliases.appendToLog(log, logAppendTime));
    // A duplicate's first copy is at or below the log's end, so a write waits for that to commit.
    for (PendingWrite write : writes) {
      write.index = log.getGroup().getLastIndex();
      write.logAppendTime = logAppendTime;
      commitQueue.addLast(write);
      if (write.index == write.arrivalIndex) {
        log.getGroup().requestProof();
      }
    }
    log.onProgress();
  }

  /** The records of a log entry share an order cap, so another one starts a new entry. */
  private void selectOrderCap(RecordCursor record) {
    long eventTime = record.getTimeMillis();
    long leadMillis = options.orderLeadMillis;
    if (eventTime >= logAppendTime + MAX_ORDER_LEAD_MILLIS) {
      // Cluster time may have decreased since a step that stored no record.
      leadMillis = Math.min(orderCaps.selectCap(record) - logAppendTime, MAX_ORDER_LEAD_MILLIS);
    } else {
      orderCaps.addRecord(record, logAppendTime + MAX_ORDER_LEAD_MILLIS);
      leadMillis = eventTime < logAppendTime + leadMillis ? leadMillis : MAX_ORDER_LEAD_MILLIS;
    }
    if (leadMillis != options.orderLeadMillis) {
      appendToLog();
      options.orderLeadMillis = leadMillis;
    }
  }

  private void appendToLog() {
    if (recordCount > 0) {
      RecordBatch batch =
          RecordBatch.create(
              log.getLastOffset() + 1, recordCount, logAppendTime, isBackfill, options, records);
      log.getGroup().propose(batch.payload());
      options.clearBatchTags();
      records.truncate(0);
      recordCount = 0;
    }
  }
}
