package io.freshpipe.core.log.partition;

import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.log.deduplication.IdLoadTask;
import io.freshpipe.core.log.deduplication.RecentIds;
import io.freshpipe.core.log.state.ResourceLimits;
import io.freshpipe.core.storage.history.PartitionHistory;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads a replica's {@link RecentIds} from history, and keeps it in step with the log. No answer
 * waits for a follower's table, so a worker adds its ids in bulk, and indexes them after an
 * election, unless they are so many that writes would wait long for that.
 */
final class RecentIdsMaintainer {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecentIdsMaintainer.class);

  /** A follower's ids wait this long for a task, and its eviction for the end of one. */
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** If the workers are this slow, the event loop of a new leader helps to build the index. */
  private static final long MAX_INDEX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** These take about 1 ms, so the loop still answers reads and heartbeats. */
  private static final int INLINE_SLICES_PER_CALL = 2;

  /** A new leader indexes this many ids in about 8 ms. A follower with more keeps an index. */
  private static final int MAX_UNINDEXED_RECORDS = 1 << 17;

  /** The event loop indexes this many ids in about 0.3 ms. */
  private static final int MAX_INLINE_INDEXED_RECORDS = 4096;

  private static final int MIN_TASK_RECORDS = 2048;

  /** If the workers fall this far behind, the event loop adds the ids. */
  private static final int MAX_PENDING_RECORDS = 8 * MIN_TASK_RECORDS;

  /** Pending batches keep their payloads in the heap. */
  private static final int MAX_PENDING_BYTES = 2 << 20;

  private final PartitionLog log;
  private final PartitionHost host;
  private final ResourceLimits limits;
  private final TaskExecutor executor;
  private final RecordCursor cursor = new RecordCursor();
  private @Nullable RecentIds table;
  // The table that a worker is filling.
  private @Nullable RecentIds loadingTable;
  private long evictedNanos;

  // A follower's batches that are not yet in the table: those of the task, and then these.
  private @Nullable IdLoadTask insertTask;
  private long insertStartNanos;
  private final List<RecordBatch> pendingBatches = new ArrayList<>();
  private long pendingSinceNanos;
  private int pendingRecordCount;
  private long pendingBytes;
  // The log append times of the records that the node's RecentIdPacer has not counted.
  private long uncountedAfterTime = Long.MAX_VALUE;
  private long uncountedThroughTime = Long.MIN_VALUE;

  RecentIdsMaintainer(PartitionLog log, PartitionHost host) {
    this.log = log;
    this.host = host;
    executor = host.getScheduler();
    limits = host.getLimits();
  }

  /** Makes the next load count the live ids of records that this process has not appended. */
  void addUncountedRange(long afterTime, long throughTime) {
    uncountedAfterTime = Math.min(uncountedAfterTime, afterTime);
    uncountedThroughTime = Math.max(uncountedThroughTime, throughTime);
  }

  /** Returns the table with the ids of all entries, or null until it is loaded. */
  @Nullable RecentIds getTable() {
    if (table != null) {
      finishInsertTask();
      if (!pendingBatches.isEmpty()) {
        takePendingBatches(table, pendingBatches.size(), false).finishTask();
      }
    }
    return table;
  }

  boolean isLoaded() {
    return table != null;
  }

  boolean isLoading() {
    return loadingTable != null;
  }

  long getMemoryBytes() {
    RecentIds ids = table == null ? loadingTable : table;
    return ids == null ? 0 : ids.getReservedBytes();
  }

  /** Returns the offset after which a load needs history. */
  long findLoadAfterOffset() {
    return log.getHistory().getRecentAfterOffset(computeRecentMinTime());
  }

  void addBatch(RecordBatch batch) {
    if (table == null) {
      return;
    }
    if (pendingBatches.isEmpty()) {
      pendingSinceNanos = host.getNowNanos();
    }
    pendingBatches.add(batch);
    pendingRecordCount += batch.recordCount();
    pendingBytes += batch.payload().length;
    if (pendingRecordCount >= MAX_PENDING_RECORDS || pendingBytes >= MAX_PENDING_BYTES) {
      var _ = getTable();
    } else if (insertTask == null && pendingRecordCount >= MIN_TASK_RECORDS) {
      startCommittedInsert(table);
    }
  }

  /** Returns whether a leader's writes should wait for a worker that indexes the ids. */
  boolean awaitsIndex() {
    if (insertTask != null && insertTask.buildsIndex()) {
      boolean isOverdue = host.getNowNanos() - insertStartNanos >= MAX_INDEX_WAIT_NANOS;
      for (int i = 0; isOverdue && insertTask != null && i < INLINE_SLICES_PER_CALL; i++) {
        insertTask = insertTask.runSlice() == null ? insertTask : null;
      }
      return insertTask != null;
    }
    finishInsertTask();
    if (table == null
        || pendingRecordCount + table.getUnindexedCount() <= MAX_INLINE_INDEXED_RECORDS) {
      return false;
    }
    startInsertTask(takePendingBatches(table, pendingBatches.size(), true));
    return true;
  }

  private void finishInsertTask() {
    if (insertTask != null) {
      insertTask.finishTask();
      insertTask = null;
    }
  }

  /** Leaves the uncommitted batches, since discarding their ids would need the index. */
  private void startCommittedInsert(RecentIds ids) {
    int batchCount = pendingBatches.size();
    while (batchCount > 0
        && pendingBatches.get(batchCount - 1).getLastOffset() > log.getMark().getOffset()) {
      batchCount--;
    }
    if (batchCount > 0) {
      startInsertTask(
          takePendingBatches(ids, batchCount, ids.getSlotCount() > MAX_UNINDEXED_RECORDS));
    }
  }

  private void startInsertTask(IdLoadTask task) {
    insertTask = task;
    insertStartNanos = host.getNowNanos();
    executor.submitTask(
        WorkClass.SEALING,
        TaskExecutor.URGENT_JOB_ID,
        task,
        _ -> insertTask = task.equals(insertTask) ? null : insertTask,
        failure -> {
          throw new IllegalStateException("adding recent event ids failed", failure);
        });
  }

  private IdLoadTask takePendingBatches(RecentIds ids, int batchCount, boolean buildsIndex) {
    List<RecordBatch> taken = pendingBatches.subList(0, batchCount);
    IdLoadTask task = createLoadTask(List.copyOf(taken), ids, buildsIndex);
    taken.forEach(this::subtractPendingBatch);
    taken.clear();
    return task;
  }

  private void subtractPendingBatch(RecordBatch batch) {
    pendingRecordCount -= batch.recordCount();
    pendingBytes -= batch.payload().length;
  }

  /** Removes the ids of the log's last batch. */
  void discardBatch(RecordBatch batch) {
    if (!pendingBatches.isEmpty()
        && pendingBatches.getLast().firstOffset() == batch.firstOffset()) {
      subtractPendingBatch(pendingBatches.removeLast());
      return;
    }
    batch.resetCursor(cursor);
    RecentIds ids = getTable();
    while (ids != null && cursor.next()) {
      ids.selectIdentity(cursor, host.getCatalog());
      ids.discardRecord(cursor.getTimeMillis(), cursor.isAlias());
      if (!batch.backfill()
          && RecentIds.hasTwoSlots(
              cursor.getTimeMillis(), batch.recordLogAppendTime(), batch.logAppendTime())) {
        ids.discardRecord(cursor.getTimeMillis(), cursor.isAlias());
      }
    }
  }

  /** Evicts from the loaded table, and frees a follower's small indexes. */
  void evictIds(RecentIds.EvictionLimit limit, long nowNanos) {
    if (insertTask != null && nowNanos - evictedNanos < MAX_DELAY_NANOS) {
      return;
    }
    evictedNanos = nowNanos;
    finishInsertTask();
    RecentIds ids = Objects.requireNonNull(table);
    if (!log.getGroup().isLeader() && ids.getSlotCount() < MAX_UNINDEXED_RECORDS / 2) {
      ids.dropIndexes();
    }
    ids.evictIds(limit);
    if (nowNanos - Math.max(pendingSinceNanos, insertStartNanos) >= MAX_DELAY_NANOS) {
      startCommittedInsert(ids);
    }
  }

  void cancelLoad() {
    loadingTable = null;
  }

  void dropTable() {
    // No pending batch may reach the next table.
    var _ = getTable();
    table = null;
    cancelLoad();
  }

  /**
   * Starts a load, unless one is running, or the time or records of the resend window are missing.
   */
  void loadIfCovered() {
    PartitionHistory history = log.getHistory();
    long sealedOffset = log.getSealedMark().getOffset();
    if (isLoading()
        || !host.getClusterClock().allowsWrites()
        || !history.isLoaded()
        || !history.covers(Math.min(sealedOffset, findLoadAfterOffset()), sealedOffset)) {
      return;
    }
    RecentIds ids = new RecentIds();
    ids.startCounting(uncountedAfterTime, uncountedThroughTime);
    loadingTable = ids;
    long minLogAppendTime = computeRecentMinTime();
    history.scanRecentRecords(
        selectJobId(),
        sealedOffset,
        minLogAppendTime,
        host.getCatalog(),
        (streamId,
            entityId,
            keyArray,
            keyStart,
            keyLength,
            idArray,
            idStart,
            idLength,
            fieldsHash,
            eventTime,
            logAppendTime,
            offset,
            kind) -> {
          if (logAppendTime < minLogAppendTime) {
            ids.addExpiredRecord(eventTime, logAppendTime);
            return;
          }
          ids.selectIdentity(
              streamId,
              entityId,
              keyArray,
              keyStart,
              keyLength,
              idArray,
              idStart,
              idLength,
              fieldsHash);
          ids.selectOffset(offset, /* hasExactTime= */ true);
          ids.addLiveRecord(eventTime, logAppendTime, kind);
        },
        horizon -> {
          if (Objects.equals(loadingTable, ids)) {
            ids.raiseHorizon(horizon);
            loadUnsealedIds(ids, log.getSealedMark().index(), sealedOffset, Long.MAX_VALUE);
          }
        },
        failure -> abandonLoad(ids, failure));
  }

  /**
   * Adds the entries after {@code afterIndex}, and completes the load. A worker adds the committed
   * ones, which cannot be discarded meanwhile, for as long as each round halves what is left.
   */
  private void loadUnsealedIds(
      RecentIds ids, long afterIndex, long afterOffset, long previousBytes) {
    RaftGroup group = log.getGroup();
    long commitIndex = Math.max(group.getCommitIndex(), group.getDurableCommitIndex());
    long byteCount = group.getBytesBetween(afterIndex, commitIndex);
    List<RecordBatch> batches = log.collectBatches(afterOffset, commitIndex);
    if (batches.isEmpty() || byteCount > previousBytes / 2) {
      createLoadTask(log.collectBatches(afterOffset, group.getLastIndex()), ids, false)
          .finishTask();
      table = ids;
      loadingTable = null;
      countLoadedIds(ids);
      return;
    }
    long lastOffset = batches.getLast().getLastOffset();
    executor.submitTask(
        WorkClass.RECOVERY,
        selectJobId(),
        createLoadTask(batches, ids, ids.getSlotCount() > MAX_UNINDEXED_RECORDS),
        _ -> {
          if (Objects.equals(loadingTable, ids)) {
            loadUnsealedIds(ids, commitIndex, lastOffset, byteCount);
          }
        },
        failure -> abandonLoad(ids, failure));
  }

  private void countLoadedIds(RecentIds ids) {
    long nowMillis = Math.max(log.getLastLogAppendTime(), host.getWriteTimeMillis());
    ids.finishCounting()
        .forEach(
            (second, idCount) ->
                limits
                    .getIdPacer()
                    .addLoadedIds(idCount, nowMillis - second * 1000, host.getNowNanos()));
    uncountedAfterTime = Long.MAX_VALUE;
  }

  /** A leader takes no write until its table is loaded. */
  private int selectJobId() {
    return log.getGroup().isLeader() ? TaskExecutor.URGENT_JOB_ID : log.getGroup().getGroupId();
  }

  private void abandonLoad(RecentIds ids, Exception failure) {
    LOGGER.warn(
        "partition {}: loading recent event ids failed: {}",
        log.getGroup().getGroupId(),
        failure.toString());
    if (Objects.equals(loadingTable, ids)) {
      loadingTable = null;
    }
  }

  /**
   * Returns the time from which records belong in the table of recent ids. It follows cluster time
   * as eviction does, since the last ids of all idle partitions need not fit in the heap together.
   */
  private long computeRecentMinTime() {
    return Math.max(log.getMark().getLogAppendTime(), host.getWriteTimeMillis())
        - RecentIds.RESEND_WINDOW_MILLIS;
  }

  /** A child's copy of its parent's log has the parent's keys too. */
  private IdLoadTask createLoadTask(List<RecordBatch> batches, RecentIds ids, boolean buildsIndex) {
    return new IdLoadTask(
        batches,
        ids,
        log.getSplitChild().isCopying()
            ? host.getSplit().getStoredKeys(log.getGroup().getGroupId())
            : PartitionKeys.ALL,
        host.getCatalog(),
        buildsIndex);
  }
}
