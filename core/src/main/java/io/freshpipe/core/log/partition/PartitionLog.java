package io.freshpipe.core.log.partition;

import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.base.freshness.StageGate;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.core.base.split.SplitPoint;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.consensus.raft.GroupStorage;
import io.freshpipe.core.consensus.raft.LogEntry;
import io.freshpipe.core.consensus.raft.LogSnapshot;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.consensus.raft.RaftListener;
import io.freshpipe.core.consensus.raft.TransferReason;
import io.freshpipe.core.log.archive.ArchivedLog;
import io.freshpipe.core.log.archive.LogArchiver;
import io.freshpipe.core.log.archive.StoreMaintenance;
import io.freshpipe.core.log.archive.StoreStatus;
import io.freshpipe.core.log.archive.TailUploader;
import io.freshpipe.core.log.archive.WalPurger;
import io.freshpipe.core.log.deduplication.RecentIds;
import io.freshpipe.core.log.state.BatchSnapshot;
import io.freshpipe.core.log.state.LogStartTracker;
import io.freshpipe.core.log.state.ManifestTracker;
import io.freshpipe.core.log.state.RecentEntries;
import io.freshpipe.core.log.state.SnapshotStateCodec;
import io.freshpipe.core.log.state.SplitTracker;
import io.freshpipe.core.log.state.StagingTracker;
import io.freshpipe.core.log.write.ErasedIdCollector;
import io.freshpipe.core.log.write.HandoverQueue;
import io.freshpipe.core.log.write.WritableLog;
import io.freshpipe.core.log.write.WriteQueue;
import io.freshpipe.core.storage.history.PartitionHistory;
import io.freshpipe.core.storage.history.RecoveredLog;
import io.freshpipe.core.storage.history.SegmentOffer;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.ErasureProgress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.record.RecordBatch;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The log stage of one replica: a Raft group whose entries are record batches. It assigns offsets
 * and log append times, removes duplicates, seals history, and publishes the log's watermark.
 */
public final class PartitionLog implements RaftListener, WritableLog, ArchivedLog {
  private static final long MAX_BACKFILL_UNPROCESSED_BYTES = 1 << 20;

  private final PartitionHost host;
  private final Downstream downstream;
  private final RaftGroup group;
  private final PartitionHistory history;
  private final LogArchiver archiver;
  private final LogStartTracker starts;
  private final ManifestTracker manifests;
  private final SplitTracker splits;
  private final SplitParent splitParent;
  private final SplitChild splitChild;
  private final WalPurger purger;
  private final ErasedIdCollector erasedIds;
  private final @Nullable StoreMaintenance storeMaintenance;
  private final WriteQueue writes;
  private final HandoverQueue handover;
  private final RecentIdsMaintainer recentIds;
  private final RecentEntries recentEntries;
  private final LogEnd end;
  private final LogPublisher publisher;
  private final LogMemory memory;
  private final HistoryUpdater historyUpdater;

  // Sampled by housekeeping, since every reply to the leader needs them.
  private boolean isServing;
  private boolean hasColdRows;
  private long sampledProcessedIndex;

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

  public PartitionLog(PartitionHost host, GroupStorage storage, Downstream downstream) {
    this.host = host;
    this.downstream = downstream;

    group = new RaftGroup(host.getReplication(), storage, this);

    publisher = new LogPublisher(this, host, downstream);
    IndexedWatermark mark = publisher.getMark();
    end = new LogEnd(storage.getGroupId(), mark);
    memory = new LogMemory(group, host);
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
    handover = new HandoverQueue(this, writes);
    recentIds = new RecentIdsMaintainer(this, host);
    historyUpdater = new HistoryUpdater(this, host, downstream, recentIds);
    collectBatches(mark.getOffset(), group.getLastIndex()).forEach(end::addRecords);
    end.addSplitPoint(splits.getLastPoint());
    recentIds.addUncountedRange(Long.MIN_VALUE, end.getLogAppendTime());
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

  @Override
  public RaftGroup getGroup() {
    return group;
  }

  @Override
  public PartitionHistory getHistory() {
    return history;
  }

  @Override
  public boolean hasLoadedRecentIds() {
    return recentIds.isLoaded();
  }

  @Override
  public RecentEntries getRecentEntries() {
    return recentEntries;
  }

  public StageGate<?> getGate() {
    return publisher.getGate();
  }

  @Override
  public IndexedWatermark getMark() {
    return publisher.getMark();
  }

  @Override
  public LogStartTracker getStarts() {
    return starts;
  }

  @Override
  public ManifestTracker getManifests() {
    return manifests;
  }

  @Override
  public SplitTracker getSplits() {
    return splits;
  }

  public SplitChild getSplitChild() {
    return splitChild;
  }

  /** Returns whether a child has all that it has skipped, and as the leader has uploaded it. */
  public boolean isIndependentOfParent() {
    return splits.findSkipIndex(getMark().index()) == Long.MAX_VALUE
        && historyUpdater.isComplete()
        && recentIds.isLoaded()
        && (storeMaintenance == null
            || !group.isLeader()
            || storeMaintenance.hasStoredOffset(splits.getLastPoint().offset()));
  }

  boolean hasRowsAndIds() {
    return isServing
        && recentIds.isLoaded()
        && splits.findSkipIndex(getMark().index()) == Long.MAX_VALUE;
  }

  private boolean isAwaitingSwitch() {
    SplitPoint point = splits.getPoint(getMark().index());
    return host.getSplit().phase() == PartitionSplit.Phase.SWITCHING
        && (point.isCopying() || point.partitionCount() < host.getPartitionCount());
  }

  @Override
  public boolean canUploadTail() {
    return !splitChild.isCopying() || Objects.requireNonNull(storeMaintenance).hasStoredOffset(0);
  }

  public StoreStatus describeObjects() {
    return storeMaintenance == null || !group.isLeader()
        ? StoreStatus.NONE
        : storeMaintenance.describeLeader();
  }

  @Override
  public IndexedWatermark getSnapshotWatermark() {
    return SnapshotStateCodec.decodeMark(group.getSnapshot());
  }

  @Override
  public IndexedWatermark getSealedMark() {
    return archiver.getSealedMark();
  }

  /** Returns false only if no offset is missing, and none has such an event of the stream. */
  public boolean canHaveEventBefore(int streamId, long timeMillis) {
    return !history.covers(0, getSealedMark().getOffset())
        || history.hasEventBefore(streamId, timeMillis)
        || end.hasEventBefore(streamId, timeMillis);
  }

  /**
   * Returns, by stream id, an upper limit on the offsets of the invalid Kafka records that this log
   * has held.
   */
  public Map<Integer, Long> getLastRejectedOffsets() {
    return end.getLastRejectedOffsets();
  }

  public void submitWrite(Request.Write request, Consumer<Response> reply) {
    group.leaveIdleState();
    handover.submitWrite(request, reply);
  }

  @Override
  public @Nullable RecordBatch getBatch(long index) {
    return BatchSnapshot.decodeBatch(group.getEntry(index));
  }

  @Override
  public List<RecordBatch> collectBatches(long afterOffset, long throughIndex) {
    return new BatchSnapshot(group.getEntriesThrough(throughIndex), afterOffset);
  }

  /** Returns whether, just after a tick, nothing waits for the next one. */
  public boolean isQuiescent(long nowNanos) {
    return publisher.isCurrent()
        && !isAwaitingSwitch()
        && !writes.hasWaitingWrites()
        && handover.isEmpty()
        && group.isQuiescent(nowNanos);
  }

  /** Returns whether a quiescent log needs only rare ticks, until its next write or message. */
  public boolean tryBecomeIdle() {
    boolean isIdle =
        group.isSettled()
            && findTransferReason() == null
            && !historyUpdater.hasOfferedSnapshot()
            && archiver.isIdle()
            && !host.getSplit().hasChildren()
            && memory.isAccounted()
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
    if (host.getZones().areRemote(host.getNodeId(), peerId)) {
      return;
    }
    try {
      history.getSharing().addOffer(peerId, SegmentOffer.decode(payload));
    } catch (MalformedDataException _) {
      // As after a lost offer, the replica encodes the records itself.
    }
  }

  public void onTick(long nowNanos) {
    group.onTick(nowNanos);
    starts.onTick(getLastOffset(), splits.getLastPoint().isCopying(), splitChild.findParent());
    handover.releaseWritesIfTransferEnded();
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
    boolean isMaintenanceDue = historyUpdater.checkMaintenanceDue(nowNanos);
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
    } else if (!recentIds.isLoaded() && !historyUpdater.hasOfferedSnapshot() && isIdLoadDue()) {
      recentIds.loadIfCovered();
    }
    // The table is loaded from history and the unsealed entries, so no entry may move between them.
    if (!recentIds.isLoading() && history.isLoaded()) {
      archiver.sealIfDue(nowNanos);
      archiver.compactIfDue(Math.min(sampledProcessedIndex, splitParent.getCopiedIndex()));
    }
    recentEntries.discardExpired(nowNanos, host.getLimits().canKeepCompactedEntries());
    memory.accountUsage(
        memory.getTailBytes() + recentEntries.getCompactedBytes(), recentIds.getMemoryBytes());
  }

  /** Stops the replica, and deletes its log and files. */
  public void delete(Runnable onDeleted) {
    group.delete();
    handover.releaseWrites();
    splitParent.removeLink();
    splitChild.setLoading(false);
    archiver.endSeal();
    memory.accountUsage(0, 0);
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
      end.addSplitPoint(point);
    }
    RecordBatch batch = BatchSnapshot.decodeBatch(entry);
    if (batch == null) {
      if (group.isLeader()) {
        // A new leader indexes its ids while its first entry commits.
        var _ = recentIds.awaitsIndex();
      }
      return;
    }
    boolean wasSealed = end.getOffset() == getSealedMark().getOffset();
    end.appendBatch(entry.index(), batch);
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
      end.discardSplitPoint(point);
    }
    RecordBatch batch = BatchSnapshot.decodeBatch(entry);
    if (batch != null) {
      end.discardBatch(batch, getMark().getOffset());
      recentIds.discardBatch(batch);
    }
  }

  @Override
  public void onProgress() {
    writes.checkCatalogs();
    publisher.publishCommits(writes);
  }

  @Override
  public void onLeadershipLost() {
    writes.failAll();
  }

  @Override
  public void onLeaderFound() {
    handover.releaseWrites();
  }

  @Override
  public boolean prepareSnapshotInstall(LogSnapshot base, long replicatedOffset) {
    return historyUpdater.offerSnapshot(base, replicatedOffset);
  }

  @Override
  public void onSnapshotInstalled() {
    IndexedWatermark mark = getSnapshotWatermark();
    starts.loadStarts();
    manifests.loadManifests();
    splits.loadPoints();
    recentIds.addUncountedRange(end.getLogAppendTime(), mark.getLogAppendTime());
    end.restartFrom(mark);
    restartFrom(mark);
  }

  /** Compacts the log through a committed skip. A follower that lacked it would need a snapshot. */
  private void applySkipIfDue() {
    long index = splits.findSkipIndex(getMark().index());
    if (index <= group.getDurableCommitIndex()
        && index <= group.getReadableIndex()
        && index <= group.getReplicatedIndex()) {
      SplitPoint skip = splits.getPoint(index);
      IndexedWatermark mark =
          new IndexedWatermark(
              index, new Watermark(skip.offset(), skip.logAppendTime(), Watermark.NO_PROOF));
      archiver.compactThrough(mark);
      getStaging().clear();
      restartFrom(mark);
    }
  }

  private void restartFrom(IndexedWatermark snapshotMark) {
    publisher.restartFrom(snapshotMark);
    archiver.restartFrom(snapshotMark);
    historyUpdater.dropOfferedSnapshot();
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
    return memory.hasRoomForEntries();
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
    return memory.hasRoomForBackfill()
        && (isBacklogSmall(sampledProcessedIndex)
            || isBacklogSmall(downstream.getProcessedIndex()));
  }

  private boolean isBacklogSmall(long processedIndex) {
    return group.getBytesBetween(processedIndex, getMark().index())
        < MAX_BACKFILL_UNPROCESSED_BYTES;
  }

  @Override
  public @Nullable TransferReason findTransferReason() {
    TransferReason nodeReason = host.findTransferReason();
    if (nodeReason != null) {
      return nodeReason;
    }
    if (publisher.isStalled()) {
      return TransferReason.SLOW_LOG_STAGE;
    }
    if (findExceededLimit() != null) {
      return TransferReason.MEMORY_LIMIT;
    }
    if (writes.getLookups().hasRecentSlowLookup()) {
      return TransferReason.SLOW_LOOKUP;
    }
    if (!recentIds.isLoaded() || !historyUpdater.isComplete()) {
      return TransferReason.INCOMPLETE_HISTORY;
    }
    return isServing && !hasColdRows ? null : TransferReason.VIEWS_NOT_SERVED;
  }

  @Override
  public long getArchivedOffset() {
    // A restart discards the segments beyond the durable commit index, so no peer may count on
    // them.
    return historyUpdater.isComplete() && getSealedMark().index() <= group.getDurableCommitIndex()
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

  @Override
  public ErasedIdCollector getErasedIds() {
    return erasedIds;
  }

  /** Returns whether a key whose rekey awaits the confirmation has staged records here. */
  public boolean delaysRekeyEnd() {
    return getStaging().findFirstPendingOffset(getMark().getOffset()) < Long.MAX_VALUE
        && host.getCatalog().streams().stream()
            .flatMap(stream -> stream.keys().stream())
            .anyMatch(key -> key.progress() != null && key.progress().releasesRecords());
  }

  LogEnd getEnd() {
    return end;
  }

  @Override
  public StagingTracker getStaging() {
    return end.getStaging();
  }

  @Override
  public WalPurger getWalPurger() {
    return purger;
  }

  @Override
  public @Nullable RecentIds getRecentIds() {
    return recentIds.getTable();
  }

  @Override
  public boolean awaitsIdIndex() {
    return recentIds.awaitsIndex();
  }

  @Override
  public RecentIds.EvictionLimit getEvictionLimit() {
    // The table rounds log append times up, so an idle log needs a limit beyond the last one.
    long sealedTime = getSealedMark().getLogAppendTime();
    boolean isIdle = end.getOffset() == getSealedMark().getOffset();
    return new RecentIds.EvictionLimit(
        isIdle ? sealedTime + 1000 : sealedTime, historyUpdater.getLogTime());
  }

  @Override
  public @Nullable List<ViewProgram> findActivePrograms() {
    return downstream.findActivePrograms();
  }

  @Override
  public void requestTicks() {
    downstream.requestTicks();
  }

  @Override
  public long getLastOffset() {
    return end.getOffset();
  }

  @Override
  public long getLastLogAppendTime() {
    return end.getLogAppendTime();
  }

  @Override
  public @Nullable String findExceededLimit() {
    return memory.findExceededLimit();
  }

  @Override
  public void updateHistoryContext() {
    historyUpdater.updateContext();
  }

  /**
   * Only a leader needs the recent ids. A follower first catches up, since a snapshot may replace
   * all that it would load, and lets its node recover the rows that reads wait for.
   */
  private boolean isIdLoadDue() {
    return group.isLeader()
        || (getMark().watermark().hasProof() && !downstream.isRecoveryRunning());
  }
}
