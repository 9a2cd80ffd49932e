package io.freshpipe.core.partition;

import io.freshpipe.core.feature.ViewProgram;
import io.freshpipe.core.freshness.IndexedWatermark;
import io.freshpipe.core.freshness.StageGate;
import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.core.history.HistoryContext;
import io.freshpipe.core.history.OldestEventTimes;
import io.freshpipe.core.history.PartitionHistory;
import io.freshpipe.core.history.RecoveredLog;
import io.freshpipe.core.history.SegmentOffer;
import io.freshpipe.core.raft.GroupStorage;
import io.freshpipe.core.raft.LogEntry;
import io.freshpipe.core.raft.LogSnapshot;
import io.freshpipe.core.raft.RaftGroup;
import io.freshpipe.core.raft.RaftListener;
import io.freshpipe.core.raft.TransferReason;
import io.freshpipe.core.runtime.SlicedTask;
import io.freshpipe.core.split.PartitionSplit;
import io.freshpipe.core.split.SplitPoint;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.ErasureProgress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.StagedRecord;
import io.freshpipe.protocol.rejected.RejectedFormat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The log stage of one replica: a Raft group whose entries are record batches. It assigns offsets
 * and log append times, removes duplicates, seals history, and publishes the log's watermark.
 */
public final class PartitionLog implements RaftListener {
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_TAIL_SEALS = 8;
  private static final long MAX_IDLE_UNACCOUNTED_BYTES = 2048;
  private static final long MIN_TAIL_LIMIT_BYTES = 32 << 20;
  private static final long MAX_BACKFILL_UNPROCESSED_BYTES = 1 << 20;

  private final PartitionHost host;
  private final Downstream downstream;
  private final RaftGroup group;
  private final PartitionHistory history;
  private final LogArchiver archiver;
  private final LogStartTracker starts;
  private final ManifestTracker manifests;
  private final SplitTracker splits;
  private final StagingTracker staging = new StagingTracker();
  private final SplitParent splitParent;
  private final SplitChild splitChild;
  private final WalPurger purger;
  private final ErasedIdCollector erasedIds;
  private final @Nullable StoreMaintenance storeMaintenance;
  private final WriteQueue writes;
  private final StageGate<Commit> gate = new StageGate<>();
  private final RecentIdsMaintainer recentIds;
  private final OldestEventTimes oldestEventTimes = new OldestEventTimes();
  private final Map<Integer, Long> lastRejectedOffsets = new HashMap<>();

  private @Nullable OfferedSnapshot offeredSnapshot;
  private final RecentEntries recentEntries;
  private IndexedWatermark mark;
  // The last result of findSealableMark, so that no call reads all unsealed entries again.
  private IndexedWatermark sealableMark;
  private long lastOffset;
  private long lastLogAppendTime;
  // The entry that ends at lastOffset, or 0 if that is unknown, and its log append time.
  private long lastBatchIndex;
  private long lastBatchLogAppendTime;
  private long logTime;
  // Since when commits are unpublished, if any are, and that age at the last call of onProgress.
  private long unpublishedSinceNanos = Long.MAX_VALUE;
  private long publicationLagNanos;
  private boolean isProofWithheld;
  private boolean isHistoryComplete;
  // Sampled by housekeeping, since every reply to the leader needs them.
  private boolean isServing;
  private boolean hasColdRows;
  private long sampledProcessedIndex;

  private long maintenanceDeadlineNanos = Long.MIN_VALUE;
  private long maintainedVersion;
  private long accountedTailBytes;
  private long accountedIdBytes;

  /** The stages that follow the log. */
  public interface Downstream {
    void onLogAdvanced();

    /** Asks for every tick until the log {@link #isQuiescent}. */
    void requestTicks();

    /** Asks for ticks until {@link #tryBecomeIdle} succeeds again. */
    void leaveIdleState();

    long getProcessedIndex();

    boolean isServing();

    /** Returns whether reads of an active version would be refused or wait for the disk. */
    boolean hasColdRows();

    /** Returns the programs of the active groups, or null while one is being compiled. */
    @Nullable List<ViewProgram> findActivePrograms();

    /** Returns whether tasks on this node are rebuilding rows that reads wait for. */
    boolean isRecoveryRunning();

    /** Returns the offset after which a view needs history before it can serve. */
    long getUrgentAfterOffset();

    /** Returns the lowest offset of the bases from which a restart would serve. */
    long getMinBaseOffset();

    /** Returns a repeatable task that deletes the row bases beyond {@code afterOffset}. */
    SlicedTask<?> createBaseDeletion(long afterOffset);
  }

  private record Commit(long commitIndex, long readableIndex, long proofNanos, long sampledNanos) {}

  /** A base that waits until the history after {@code replicatedOffset} is on this replica. */
  private record OfferedSnapshot(long index, long offset, long replicatedOffset) {}

  public PartitionLog(PartitionHost host, GroupStorage storage, Downstream downstream) {
    this.host = host;
    this.downstream = downstream;

    group = new RaftGroup(host.getReplication(), storage, this);

    mark = SnapshotStateCodec.decodeMark(group.getSnapshot());
    sealableMark = mark;
    starts = new LogStartTracker(group, host.getLocalHistory(), host.getRuntime().random());
    manifests = new ManifestTracker(group);
    splits = new SplitTracker(group);
    splitParent = new SplitParent(this, host);
    splitChild = new SplitChild(this, host);
    purger = new WalPurger(this, host);
    erasedIds = new ErasedIdCollector(this, host);
    recentEntries = new RecentEntries(group);
    archiver = new LogArchiver(this, host, mark);
    writes = new WriteQueue(this, host);
    recentIds = new RecentIdsMaintainer(this, host);
    lastOffset = mark.getOffset();
    lastLogAppendTime = mark.getLogAppendTime();
    collectBatches(lastOffset, group.getLastIndex()).forEach(this::trackLastBatch);
    trackSplitPoint(splits.getLastPoint());
    recentIds.addUncountedRange(Long.MIN_VALUE, lastLogAppendTime);
    List<RecordBatch> committedBatches =
        collectBatches(mark.getOffset(), group.getDurableCommitIndex());
    long committedOffset =
        committedBatches.isEmpty() ? mark.getOffset() : committedBatches.getLast().getLastOffset();
    history =
        new PartitionHistory(
            storage.getGroupId(),
            host.getRuntime(),
            host.getHistoryResources(),
            new RecoveredLog(
                committedOffset,
                downstream.createBaseDeletion(committedOffset),
                () -> group.getBlockedReason() == null),
            host.supplyStoredKeys(storage.getGroupId()));
    archiver.configureSharing(history.getSharing());
    TailUploader tails = host.findTailUploader();
    storeMaintenance =
        tails == null
            ? null
            : new StoreMaintenance(
                this,
                host,
                tails,
                () -> Math.min(downstream.getMinBaseOffset(), recentIds.findLoadAfterOffset()));
  }

  public RaftGroup getGroup() {
    return group;
  }

  public PartitionHistory getHistory() {
    return history;
  }

  /** Returns whether the replica has the recent event ids, without which it can lead no write. */
  public boolean hasLoadedRecentIds() {
    return recentIds.isLoaded();
  }

  public RecentEntries getRecentEntries() {
    return recentEntries;
  }

  public StageGate<?> getGate() {
    return gate;
  }

  /** Returns the log's watermark. */
  public IndexedWatermark getMark() {
    return mark;
  }

  public LogStartTracker getStarts() {
    return starts;
  }

  public ManifestTracker getManifests() {
    return manifests;
  }

  public SplitTracker getSplits() {
    return splits;
  }

  public SplitChild getSplitChild() {
    return splitChild;
  }

  /** Returns whether a child has all that it has skipped, and as the leader has uploaded it. */
  public boolean isIndependentOfParent() {
    return splits.findSkipIndex(mark.index()) == Long.MAX_VALUE
        && isHistoryComplete
        && recentIds.isLoaded()
        && (storeMaintenance == null
            || !group.isLeader()
            || storeMaintenance.hasStoredOffset(splits.getLastPoint().offset()));
  }

  boolean hasRowsAndIds() {
    return isServing
        && recentIds.isLoaded()
        && splits.findSkipIndex(mark.index()) == Long.MAX_VALUE;
  }

  private boolean isAwaitingSwitch() {
    SplitPoint point = splits.getPoint(mark.index());
    return host.getSplit().phase() == PartitionSplit.Phase.SWITCHING
        && (point.isCopying() || point.partitionCount() < host.getPartitionCount());
  }

  boolean canUploadTail() {
    return !splitChild.isCopying() || Objects.requireNonNull(storeMaintenance).hasStoredOffset(0);
  }

  public StoreStatus describeObjects() {
    return storeMaintenance == null || !group.isLeader()
        ? StoreStatus.NONE
        : storeMaintenance.describeLeader();
  }

  /** Returns the mark of the log's base, up to which records are only in history. */
  public IndexedWatermark getSnapshotWatermark() {
    return SnapshotStateCodec.decodeMark(group.getSnapshot());
  }

  public IndexedWatermark getSealedMark() {
    return archiver.getSealedMark();
  }

  /** Returns false only if no offset is missing, and none has such an event of the stream. */
  public boolean canHaveEventBefore(int streamId, long timeMillis) {
    return !history.covers(0, getSealedMark().getOffset())
        || history.hasEventBefore(streamId, timeMillis)
        || oldestEventTimes.hasEventBefore(streamId, timeMillis);
  }

  /**
   * Returns, by stream id, an upper limit on the offsets of the invalid Kafka records that this log
   * has held.
   */
  public Map<Integer, Long> getLastRejectedOffsets() {
    return lastRejectedOffsets;
  }

  public void submitWrite(Request.Write request, Consumer<Response> reply) {
    group.leaveIdleState();
    writes.submitWrite(request, reply);
  }

  /** Returns the records of an entry after the base, or null if it has none. */
  public @Nullable RecordBatch getBatch(long index) {
    return BatchSnapshot.decodeBatch(group.getEntry(index));
  }

  /**
   * Returns the batches in memory after {@code afterOffset}, up to the entry {@code throughIndex}.
   */
  public List<RecordBatch> collectBatches(long afterOffset, long throughIndex) {
    return new BatchSnapshot(group.getEntriesThrough(throughIndex), afterOffset);
  }

  /** Returns whether, just after a tick, nothing waits for the next one. */
  public boolean isQuiescent(long nowNanos) {
    return unpublishedSinceNanos == Long.MAX_VALUE
        && !isProofWithheld
        && !isAwaitingSwitch()
        && !writes.hasWaitingWrites()
        && group.isQuiescent(nowNanos);
  }

  /** Returns whether a quiescent log needs only rare ticks, until its next write or message. */
  public boolean tryBecomeIdle() {
    boolean isIdle =
        group.isSettled()
            && findImpairment() == null
            && offeredSnapshot == null
            && archiver.isIdle()
            && !host.getSplit().hasChildren()
            && getTailBytes() - accountedTailBytes < MAX_IDLE_UNACCOUNTED_BYTES
            && !host.getLimits().isIdSweepUrgent()
            && starts.findWriteBlockedReason() == null;
    group.setIdle(isIdle);
    return isIdle;
  }

  @Override
  public void onIdleStateLeft() {
    downstream.leaveIdleState();
  }

  @Override
  public void onSegmentOffer(int peerId, byte[] payload) {
    try {
      history.getSharing().addOffer(peerId, SegmentOffer.decode(payload));
    } catch (MalformedDataException _) {
      // As after a lost offer, the replica encodes the records itself.
    }
  }

  public void onTick(long nowNanos) {
    group.onTick(nowNanos);
    starts.onTick(getLastOffset(), splits.getLastPoint().isCopying(), splitChild.findParent());
    writes.onTick();
    applySkipIfDue();
    splitChild.onTick();
    onProgress();
    splitParent.onTick();
  }

  /** Drives sealing, compaction and history. Called every 100 to 500 ms. */
  public void runHousekeeping(long nowNanos) {
    isServing = downstream.isServing();
    hasColdRows = downstream.hasColdRows();
    sampledProcessedIndex = downstream.getProcessedIndex();
    boolean isMaintenanceDue = checkMaintenanceDue(nowNanos);
    if (isMaintenanceDue) {
      updateHistoryContext();
    }
    purger.runHousekeeping(nowNanos);
    erasedIds.runHousekeeping(nowNanos);
    if (storeMaintenance != null) {
      storeMaintenance.runHousekeeping(nowNanos);
    }
    if (recentIds.isLoaded() && isMaintenanceDue) {
      recentIds.evictIds(writes.getLookups().computeEvictionLimit(), nowNanos);
    } else if (!recentIds.isLoaded() && offeredSnapshot == null && isIdLoadDue()) {
      recentIds.loadIfCovered();
    }
    // The table is loaded from history and the unsealed entries, so no entry may move between them.
    if (!recentIds.isLoading() && history.isLoaded()) {
      archiver.sealIfDue(findSealableMark(), nowNanos);
      archiver.compactIfDue(Math.min(sampledProcessedIndex, splitParent.getCopiedIndex()));
    }
    recentEntries.discardExpired(nowNanos, host.getLimits().canKeepCompactedEntries());
    accountMemory(getTailBytes() + recentEntries.getCompactedBytes(), recentIds.getMemoryBytes());
  }

  /**
   * Returns whether to visit history and the ids. A visit misses the CPU's cache many times, and
   * finds little to do in a complete replica under unchanged metadata.
   */
  private boolean checkMaintenanceDue(long nowNanos) {
    boolean isDue =
        nowNanos >= maintenanceDeadlineNanos
            || maintainedVersion != host.getMetadataVersion()
            || !isHistoryComplete
            || !recentIds.isLoaded()
            || offeredSnapshot != null
            || history.hasFinishedRewrite()
            || host.getLimits().isIdSweepUrgent();
    if (isDue) {
      maintenanceDeadlineNanos = nowNanos + host.getLimits().getTuning().getMaintenanceNanos();
      maintainedVersion = host.getMetadataVersion();
    }
    return isDue;
  }

  /** Stops the replica, and deletes its log and files. */
  public void delete(Runnable onDeleted) {
    group.delete();
    splitParent.removeLink();
    splitChild.setLoading(false);
    archiver.endSeal();
    accountMemory(0, 0);
    recentIds.cancelLoad();
    erasedIds.cancelCollection();
    if (storeMaintenance != null) {
      storeMaintenance.close();
    }
    history.deleteAll(onDeleted);
  }

  @Override
  public void onEntryAppended(LogEntry entry) {
    starts.addEntry(entry);
    manifests.addEntry(entry);
    SplitPoint point = splits.addEntry(entry);
    if (point != null) {
      trackSplitPoint(point);
    }
    RecordBatch batch = BatchSnapshot.decodeBatch(entry);
    if (batch == null) {
      if (group.isLeader()) {
        // A new leader indexes its ids while its first entry commits.
        var _ = recentIds.awaitsIndex();
      }
      return;
    }
    if (batch.firstOffset() != lastOffset + 1) {
      throw new IllegalStateException(
          "partition "
              + group.getGroupId()
              + ": entry "
              + entry.index()
              + " starts at offset "
              + batch.firstOffset()
              + ", but the last offset is "
              + lastOffset);
    }
    boolean wasSealed = lastOffset == getSealedMark().getOffset();
    trackLastBatch(batch);
    lastBatchIndex = entry.index();
    lastBatchLogAppendTime = batch.logAppendTime();
    if (wasSealed) {
      writes.getLookups().lowerEvictionLimits(batch.logAppendTime());
    }
    boolean isCopy = splits.getLastPoint().isCopying();
    if (!batch.backfill() && !batch.hasLag() && !isCopy) {
      host.getLimits().getIdPacer().addIds(batch.recordCount(), host.getNowNanos());
    }
    // A leader has added the ids while it searched for duplicates.
    if (!group.isLeader() || isCopy) {
      recentIds.addBatch(batch);
    }
  }

  @Override
  public void onEntryDiscarded(LogEntry entry) {
    starts.discardEntry(entry);
    manifests.discardEntry(entry);
    SplitPoint point = splits.discardEntry(entry);
    if (point != null) {
      lastOffset = point.previousOffset();
    }
    RecordBatch batch = BatchSnapshot.decodeBatch(entry);
    if (batch == null) {
      return;
    }
    if (batch.getLastOffset() != lastOffset || batch.firstOffset() <= mark.getOffset()) {
      throw new IllegalStateException(
          "partition %d: the discarded offsets %d to %d must end at the last offset %d, and follow the published offset %d"
              .formatted(
                  group.getGroupId(),
                  batch.firstOffset(),
                  batch.getLastOffset(),
                  lastOffset,
                  mark.getOffset()));
    }
    lastOffset = batch.firstOffset() - 1;
    lastBatchIndex = 0;
    recentIds.discardBatch(batch);
    staging.discardFrom(batch.firstOffset());
  }

  @Override
  public void onProgress() {
    writes.checkCatalogs();
    long nowNanos = host.getNowNanos();
    Commit commit =
        gate.delayCommit(
            new Commit(
                group.getCommitIndex(), group.getReadableIndex(), group.getProofNanos(), nowNanos),
            nowNanos);
    if (commit == null) {
      unpublishedSinceNanos = Math.min(unpublishedSinceNanos, nowNanos);
    } else {
      unpublishedSinceNanos =
          commit.sampledNanos() < nowNanos ? commit.sampledNanos() : Long.MAX_VALUE;
    }
    publicationLagNanos = Math.max(0, nowNanos - unpublishedSinceNanos);
    if (commit == null) {
      return;
    }
    long proofNanos =
        starts.hasRecordedStart() && splits.getMinPartitionCount() <= host.getPartitionCount()
            ? CatalogCheck.selectProof(
                host, splitChild.limitProof(commit.proofNanos()), mark.watermark().proofNanos())
            : mark.watermark().proofNanos();
    isProofWithheld = proofNanos < commit.proofNanos() && !splitChild.isCopying();
    if (isProofWithheld) {
      requestTicks();
    }
    long readableIndex = Math.min(commit.readableIndex(), splits.findSkipIndex(mark.index()) - 1);
    if (readableIndex > mark.index() || proofNanos > mark.watermark().proofNanos()) {
      if (readableIndex > mark.index()) {
        recentEntries.addCheckpoint(mark, nowNanos);
      }
      if (mark.index() < lastBatchIndex && lastBatchIndex <= readableIndex) {
        // Decoding the entries would miss the CPU cache several times for each.
        mark =
            new IndexedWatermark(
                lastBatchIndex,
                new Watermark(lastOffset, lastBatchLogAppendTime, Watermark.NO_PROOF));
      }
      while (mark.index() < readableIndex) {
        mark = mark.advance(getBatch(mark.index() + 1));
      }
      mark = mark.withProof(proofNanos);
      downstream.onLogAdvanced();
    }
    writes.acknowledgeThrough(commit.commitIndex());
  }

  @Override
  public void onLeadershipLost() {
    writes.failAll();
  }

  /**
   * Requires the history that fewer than two other replicas have sealed. Otherwise this replica
   * could lead without it, and make a follower discard the last copy of an acknowledged record.
   */
  @Override
  public boolean prepareSnapshotInstall(LogSnapshot base, long replicatedOffset) {
    long offset = SnapshotStateCodec.decodeMark(base).getOffset();
    offeredSnapshot = new OfferedSnapshot(base.index(), offset, Math.min(offset, replicatedOffset));
    return history.isLoaded() && history.covers(offeredSnapshot.replicatedOffset(), offset);
  }

  @Override
  public void onSnapshotInstalled() {
    mark = getSnapshotWatermark();
    starts.loadStarts();
    manifests.loadManifests();
    splits.loadPoints();
    staging.clear();
    lastBatchIndex = 0;
    lastOffset = mark.getOffset();
    recentIds.addUncountedRange(lastLogAppendTime, mark.getLogAppendTime());
    lastLogAppendTime = Math.max(lastLogAppendTime, mark.getLogAppendTime());
    restartFromSnapshot();
  }

  /** Compacts the log through a committed skip. A follower that lacked it would need a snapshot. */
  private void applySkipIfDue() {
    long index = splits.findSkipIndex(mark.index());
    if (index <= group.getDurableCommitIndex()
        && index <= group.getReadableIndex()
        && index <= group.getReplicatedIndex()) {
      SplitPoint skip = splits.getPoint(index);
      mark =
          new IndexedWatermark(
              index, new Watermark(skip.offset(), skip.logAppendTime(), Watermark.NO_PROOF));
      archiver.compactThrough(mark);
      staging.clear();
      restartFromSnapshot();
    }
  }

  private void trackSplitPoint(SplitPoint point) {
    if (point.offset() > lastOffset) {
      lastOffset = point.offset();
      lastLogAppendTime = Math.max(lastLogAppendTime, point.logAppendTime());
      lastBatchIndex = 0;
    }
  }

  private void restartFromSnapshot() {
    archiver.restartFrom(mark);
    gate.dropPendingCommit();
    offeredSnapshot = null;
    recentIds.dropTable();
    updateHistoryContext();
    downstream.onLogAdvanced();
  }

  @Override
  public boolean canAcceptEntries() {
    return history.isLoaded();
  }

  @Override
  public boolean hasMemoryForEntries() {
    return getTailBytes() <= getTailLimitBytes() && !host.getLimits().isExhausted();
  }

  @Override
  public boolean tryAdmitOverflow() {
    return host.getLimits().tryAdmitOverflow(group.getGroupId());
  }

  @Override
  public boolean acceptsWrites() {
    return findExceededLimit() == null;
  }

  @Override
  public boolean acceptsBackfill() {
    return host.getLimits().findExceededBackfillLimit() == null
        && getTailBytes() < getTailLimitBytes() / 2
        && (isBacklogSmall(sampledProcessedIndex)
            || isBacklogSmall(downstream.getProcessedIndex()));
  }

  private boolean isBacklogSmall(long processedIndex) {
    return group.getBytesBetween(processedIndex, mark.index()) < MAX_BACKFILL_UNPROCESSED_BYTES;
  }

  @Override
  public @Nullable TransferReason findImpairment() {
    TransferReason nodeImpairment = host.findImpairment();
    if (nodeImpairment != null) {
      return nodeImpairment;
    }
    if (publicationLagNanos > STALL_NANOS) {
      return TransferReason.SLOW_LOG_STAGE;
    }
    if (findExceededLimit() != null) {
      return TransferReason.MEMORY_LIMIT;
    }
    if (writes.getLookups().hasRecentSlowLookup()) {
      return TransferReason.SLOW_LOOKUP;
    }
    if (!recentIds.isLoaded() || !isHistoryComplete) {
      return TransferReason.INCOMPLETE_HISTORY;
    }
    return isServing && !hasColdRows ? null : TransferReason.VIEWS_NOT_SERVED;
  }

  @Override
  public long getArchivedOffset() {
    // A restart discards the segments beyond the durable commit index, so no peer may count on
    // them.
    return isHistoryComplete && getSealedMark().index() <= group.getDurableCommitIndex()
        ? getSealedMark().getOffset()
        : 0;
  }

  /**
   * Returns the last erasure of the running batch if all segments have applied it, and otherwise 0.
   */
  public long getRewrittenErasureId() {
    ErasureProgress progress = host.getCatalog().getErasureProgress();
    return progress.isBatchRunning()
            && history.isLoaded()
            && history.isErasedAfter(0, progress.batchId())
        ? progress.batchId()
        : 0;
  }

  /**
   * Like {@link #getRewrittenErasureId}, but no replaced segment, WAL file or object may remain.
   */
  public long getPurgedErasureId() {
    long id = getRewrittenErasureId();
    return id != 0
            && purger.hasPurgedErasure(id)
            && !history.hasUnerasedUnusedFiles()
            && (!group.isLeader()
                || (storeMaintenance == null
                    ? !host.hasAdoptedStore()
                    : storeMaintenance.hasPurgedObjects(id)))
        ? id
        : 0;
  }

  /** Returns why {@link #getPurgedErasureId} is overdue for the objects, or null. */
  public @Nullable String findPurgeWaitReason() {
    return storeMaintenance == null ? null : storeMaintenance.findPurgeWaitReason();
  }

  public ErasedIdCollector getErasedIds() {
    return erasedIds;
  }

  /** Returns whether a key whose rekey awaits the confirmation has staged records here. */
  public boolean delaysRekeyEnd() {
    return staging.findFirstPendingOffset(mark.getOffset()) < Long.MAX_VALUE
        && host.getCatalog().streams().stream()
            .flatMap(stream -> stream.keys().stream())
            .anyMatch(key -> key.progress() != null && key.progress().releasesRecords());
  }

  /** Returns the log's mark, or an earlier one that precedes the first pending staged record. */
  private IndexedWatermark findSealableMark() {
    long pendingOffset = staging.findFirstPendingOffset(mark.getOffset());
    if (pendingOffset > mark.getOffset()) {
      sealableMark = mark;
      return mark;
    }
    if (sealableMark.index() < getSealedMark().index()) {
      sealableMark = getSealedMark();
    }
    while (sealableMark.getOffset() < pendingOffset - 1) {
      sealableMark = sealableMark.advance(getBatch(sealableMark.index() + 1));
    }
    return sealableMark;
  }

  StagingTracker getStaging() {
    return staging;
  }

  WalPurger getWalPurger() {
    return purger;
  }

  @Nullable RecentIds getRecentIds() {
    return recentIds.getTable();
  }

  /** Returns whether a leader's writes should wait, since a worker is indexing the recent ids. */
  boolean awaitsIdIndex() {
    return recentIds.awaitsIndex();
  }

  RecentIds.EvictionLimit getEvictionLimit() {
    // The table rounds log append times up, so an idle log needs a limit beyond the last one.
    long sealedTime = getSealedMark().getLogAppendTime();
    boolean isIdle = lastOffset == getSealedMark().getOffset();
    return new RecentIds.EvictionLimit(isIdle ? sealedTime + 1000 : sealedTime, logTime);
  }

  @Nullable List<ViewProgram> findActivePrograms() {
    return downstream.findActivePrograms();
  }

  void requestTicks() {
    downstream.requestTicks();
  }

  long getLastOffset() {
    return lastOffset;
  }

  long getLastLogAppendTime() {
    return lastLogAppendTime;
  }

  /** Returns why the replica admits no more writes, or null. */
  public @Nullable String findExceededLimit() {
    if (host.getReplication().getWal().isLowOnSpace()) {
      return "the write-ahead log cannot allocate a file; the disk is slow or full";
    }
    return getTailBytes() > getTailLimitBytes() * ResourceLimits.LIVE_STOP_FRACTION
        ? "the partition's unsealed entries have reached their memory limit; the disk is slow or full"
        : host.getLimits().findExceededLiveLimit();
  }

  /** Tells history what it must hold, and what it may drop. */
  void updateHistoryContext() {
    long sealedOffset = getSealedMark().getOffset();
    if (offeredSnapshot != null && (offeredSnapshot.index() <= mark.index() || group.isLeader())) {
      offeredSnapshot = null;
    }
    List<Integer> peerIds = group.getHostPeerIds();
    long urgentAfterOffset = Math.min(sealedOffset, downstream.getUrgentAfterOffset());
    if (!recentIds.isLoaded() && history.isLoaded()) {
      urgentAfterOffset = Math.min(urgentAfterOffset, recentIds.findLoadAfterOffset());
    }
    // The expiry of recent ids follows the log's time. Cluster time advances it while
    // the partition is idle or refuses writes, or a full id table would refuse them forever.
    logTime = Math.max(mark.getLogAppendTime(), host.getTrustedTimeMillis());
    // A peer whose records this replica has received names its metadata version in each frame.
    boolean isCatalogCurrent =
        mark.watermark().hasProof() && !host.hasNewerMetadataSince(mark.watermark().proofNanos());
    history.onTick(
        offeredSnapshot == null
            ? new HistoryContext(
                sealedOffset,
                urgentAfterOffset,
                peerIds,
                host.getCatalog(),
                logTime,
                splitChild.findInheritance(),
                isCatalogCurrent)
            : new HistoryContext(
                offeredSnapshot.offset(),
                offeredSnapshot.replicatedOffset(),
                peerIds,
                host.getCatalog(),
                logTime,
                null,
                isCatalogCurrent));
    isHistoryComplete = history.isLoaded() && history.covers(0, sealedOffset);
  }

  /**
   * Only a leader needs the recent ids. A follower first catches up, since a snapshot may replace
   * all that it would load, and lets its node recover the rows that reads wait for.
   */
  private boolean isIdLoadDue() {
    return group.isLeader() || (mark.watermark().hasProof() && !downstream.isRecoveryRunning());
  }

  private void trackLastBatch(RecordBatch batch) {
    RecordCursor record = new RecordCursor();
    batch.resetCursor(record);
    while (record.next()) {
      oldestEventTimes.addTime(record.getStreamId(), record.getTimeMillis());
      if (record.getEntityId() == RejectedFormat.ENTITY_ID) {
        lastRejectedOffsets.put(record.getStreamId(), batch.getLastOffset());
      } else if (record.getStreamId() == StagedRecord.STREAM_ID) {
        staging.addRecord(record, batch.firstOffset());
      }
    }
    lastOffset = batch.getLastOffset();
    lastLogAppendTime = Math.max(lastLogAppendTime, batch.logAppendTime());
  }

  private long getTailBytes() {
    return group.getBytesBetween(0, group.getLastIndex());
  }

  private long getTailLimitBytes() {
    return Math.max(
        MIN_TAIL_LIMIT_BYTES, host.getLimits().getTuning().sealBytes() * MAX_TAIL_SEALS);
  }

  private void accountMemory(long tailBytes, long idBytes) {
    host.getLimits().addUsage(tailBytes - accountedTailBytes, idBytes - accountedIdBytes);
    accountedTailBytes = tailBytes;
    accountedIdBytes = idBytes;
  }
}
