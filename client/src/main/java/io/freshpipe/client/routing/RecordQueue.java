package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;

import io.freshpipe.client.routing.WriteOperation.PendingRecord;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.RoutingTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The unsent records of a {@link PartitionWriter}, in order. It forms their batches. */
final class RecordQueue {
  // A backlog record joins the batch that has an earlier record of its key, up to this many.
  private static final int MAX_UNPACED_BACKLOG_RECORDS = 32;

  // A leader takes part of a backlog's batch, and each batch is then twice that part.
  private static final int INITIAL_BACKLOG_BATCH_RECORDS = 64;

  // Longer than the time between two refusals of a batch that a rekey holds.
  private static final long REKEY_HOLD_NANOS = 500 * MILLISECOND;

  private final CoreContext context;
  private final int partition;
  private final DeferredKeys deferredKeys;
  // Whether another queue has deferred this one's records.
  private final boolean isDeferred;
  private final Deque<PendingRecord> queuedRecords = new ArrayDeque<>();
  // Until then, the records of streams that are being rekeyed are deferred.
  private long rekeyHoldEndsAt = Scheduler.DISTANT_PAST;
  // Halved while the leader refuses batches as invalid, until the invalid record is alone.
  private int maxBatchRecords;
  private int maxBacklogRecords;
  private @Nullable PendingRecord lastUrgentRecord;

  RecordQueue(CoreContext context, int partition, DeferredKeys deferredKeys, boolean isDeferred) {
    this.context = context;
    this.partition = partition;
    this.deferredKeys = deferredKeys;
    this.isDeferred = isDeferred;
    resetState();
  }

  boolean isEmpty() {
    return queuedRecords.isEmpty();
  }

  int getSize() {
    return queuedRecords.size();
  }

  /** Returns the records of {@code batch}, and then those that follow it. */
  Stream<PendingRecord> streamRecords(WriteBatch batch) {
    return Stream.concat(batch.records.stream(), queuedRecords.stream());
  }

  void addRecord(PendingRecord record) {
    queuedRecords.add(record);
    lastUrgentRecord = record.isUrgent() ? record : lastUrgentRecord;
  }

  void prependRecords(List<PendingRecord> records) {
    for (int i = records.size() - 1; i >= 0; i--) {
      queuedRecords.addFirst(records.get(i));
    }
  }

  PendingRecord removeNewestRecord() {
    return queuedRecords.removeLast();
  }

  void drainRecords(List<PendingRecord> records) {
    records.addAll(queuedRecords);
    queuedRecords.clear();
  }

  /** Keeps the queue's head awaited, so that a batch is never empty. */
  void dropAbandonedHead() {
    while (!queuedRecords.isEmpty() && queuedRecords.element().isAbandoned()) {
      queuedRecords.remove();
    }
  }

  /** Returns whether an urgent record waits for the current or the next batch. */
  boolean hasUrgentRecord() {
    if (lastUrgentRecord != null && lastUrgentRecord.isSettled()) {
      lastUrgentRecord = null;
    }
    return lastUrgentRecord != null;
  }

  /** Forgets what applied to the records so far, once none is left. */
  void resetState() {
    maxBatchRecords = Integer.MAX_VALUE;
    maxBacklogRecords = INITIAL_BACKLOG_BATCH_RECORDS;
    lastUrgentRecord = null;
  }

  void recordAcknowledgedBatch(int recordCount) {
    maxBatchRecords = (int) Math.min(Integer.MAX_VALUE, 2L * maxBatchRecords);
    maxBacklogRecords = Math.max(maxBacklogRecords, 2 * recordCount);
  }

  void recordInvalidBatch(int recordCount) {
    maxBatchRecords = (recordCount + 1) / 2;
  }

  /** Records that the leader took only {@code recordCount} records of a backlog's batch. */
  void recordPartialBatch(int recordCount) {
    maxBacklogRecords = Math.max(INITIAL_BACKLOG_BATCH_RECORDS, 2 * recordCount);
  }

  boolean hasRekeyHold() {
    return context.scheduler().getNow() < rekeyHoldEndsAt;
  }

  void extendRekeyHold() {
    rekeyHoldEndsAt = context.scheduler().getNow() + REKEY_HOLD_NANOS;
  }

  boolean isRekeying(PendingRecord record) {
    StreamSchema stream =
        context
            .routing()
            .getTable()
            .catalog()
            .findStream(record.getEvent().getFingerprint().streamId());
    return stream != null && stream.countWrittenKeys() < stream.keys().size();
  }

  /**
   * Returns how many records of a backlog each turn must take, so that all are sent by their pacing
   * deadlines; or 0 if {@code records} are no backlog, or cannot wait.
   */
  int computeMinBacklogCount(List<PendingRecord> records) {
    if (!isDeferred || !records.get(0).isBacklog) {
      return 0;
    }
    long count =
        queuedRecords.isEmpty()
            ? 0
            : computeTurnCount(queuedRecords.getLast(), records.size() + queuedRecords.size());
    for (int i = 0; i < records.size(); i++) {
      count = Math.max(count, computeTurnCount(records.get(i), i + 1));
    }
    return count > records.size() ? 0 : (int) count;
  }

  private long computeTurnCount(PendingRecord lastRecord, int recordCount) {
    long remainingNanos = lastRecord.getPacingDeadline() - context.scheduler().getNow();
    return 1 + recordCount * Request.Write.MAX_BACKLOG_WAIT_NANOS / Math.max(1, remainingNanos);
  }

  /** The batch is empty if every record that it considered has failed or was deferred. */
  WriteBatch formBatch(RoutingTable table, int targetBytes) {
    List<PendingRecord> records = new ArrayList<>(Math.min(queuedRecords.size(), 64));
    int byteCount = 0;
    long originTime = Scheduler.DISTANT_PAST;
    boolean isPaced = isDeferred && !queuedRecords.isEmpty() && queuedRecords.element().isBacklog;
    int maxRecordCount = isPaced ? Math.min(maxBatchRecords, maxBacklogRecords) : maxBatchRecords;
    int unpacedCount = 0;
    DeferredKeys.BatchKeys batchKeys = new DeferredKeys.BatchKeys(records);
    boolean hasRekeyHold = hasRekeyHold();
    while (!queuedRecords.isEmpty()
        && byteCount < targetBytes
        && records.size() < maxRecordCount
        && unpacedCount < MAX_UNPACED_BACKLOG_RECORDS) {
      long nextOriginTime = queuedRecords.element().originTime;
      if (originTime == Scheduler.DISTANT_PAST) {
        originTime = nextOriginTime;
      } else if (nextOriginTime != Scheduler.DISTANT_PAST && nextOriginTime != originTime) {
        break;
      }
      PendingRecord record = queuedRecords.remove();
      if (record.isAbandoned() || deferredKeys.tryTakeRecord(record)) {
        continue;
      }
      boolean isUnpaced = !isDeferred && record.isBacklog;
      boolean isHeld = hasRekeyHold && isRekeying(record);
      if ((isUnpaced || isHeld) && !batchKeys.containsKeyOf(record)) {
        deferredKeys.deferRecord(record);
      } else if (isHeld) {
        // It must not overtake its key's record in this batch.
        queuedRecords.addFirst(record);
        break;
      } else if (record.prepareAttempt(table)) {
        unpacedCount += isUnpaced ? 1 : 0;
        records.add(record);
        byteCount += record.getBytes().length;
      }
    }
    return new WriteBatch(
        partition, records, byteCount, context.scheduler().getNow(), originTime, table);
  }
}
