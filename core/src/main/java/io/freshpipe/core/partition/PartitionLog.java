package io.freshpipe.core.partition;

import io.freshpipe.core.freshness.LogMark;
import io.freshpipe.core.freshness.StageGate;
import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.core.history.HistoryContext;
import io.freshpipe.core.history.PartitionHistory;
import io.freshpipe.core.history.RecoveredLog;
import io.freshpipe.core.log.Fitness;
import io.freshpipe.core.log.GroupStorage;
import io.freshpipe.core.log.LogBase;
import io.freshpipe.core.log.LogEntry;
import io.freshpipe.core.log.RaftGroup;
import io.freshpipe.core.log.RaftListener;
import io.freshpipe.core.runtime.SlicedTask;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log stage of one replica: a Raft group whose entries are record batches. It assigns offsets
 * and source times, removes duplicates, seals history, and publishes the log's watermark.
 */
public final class PartitionLog implements RaftListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionLog.class);
  private static final int BASE_STATE_VERSION = 1;
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long SWEEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long URGENT_SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MAX_TAIL_SEALS = 8;
  private static final long MIN_TAIL_LIMIT_BYTES = 32 << 20;
  private static final long MAX_BACKFILL_UNPROCESSED_BYTES = 1 << 20;

  private final PartitionHost host;
  private final Downstream downstream;
  private final RaftGroup group;
  private final PartitionHistory history;
  private final LogArchiver archiver;
  private final WriteQueue writes;
  private final StageGate<Commit> gate = new StageGate<>();
  private final RecordCursor cursor = new RecordCursor();

  private @Nullable RecentIds recentIds;
  // The table that a worker is filling. Nothing is sealed meanwhile.
  private @Nullable RecentIds loadingIds;
  private @Nullable OfferedBase offeredBase;
  private LogMark mark;
  private long lastOffset;
  private long lastSourceTime;
  private long logTime;
  private boolean isHistoryComplete;
  // Sampled by housekeeping, since every frame asks for the fitness.
  private boolean isServing;
  private long sweepDeadlineNanos;
  private long accountedTailBytes;
  private long accountedIdBytes;

  /** The stages that follow the log. */
  public interface Downstream {
    void onLogAdvanced();

    long getProcessedIndex();

    boolean isServing();

    /** Returns the offset after which a view needs history before it can serve. */
    long getUrgentAfterOffset();

    /** Returns a repeatable task that deletes the checkpoints beyond {@code afterOffset}. */
    SlicedTask<?> createCheckpointDeletion(long afterOffset);
  }

  private record Commit(long commitIndex, long readableIndex, long proofNanos) {}

  /** A base that waits until the history after {@code replicatedOffset} is on this replica. */
  private record OfferedBase(long offset, long replicatedOffset) {}

  public PartitionLog(PartitionHost host, GroupStorage storage, Downstream downstream) {
    this.host = host;
    this.downstream = downstream;
    group = new RaftGroup(host.getRaftHost(), storage, this);

    mark = decodeBase(group.getBase());
    archiver = new LogArchiver(this, host, mark);
    writes = new WriteQueue(this, host);
    lastOffset = mark.getOffset();
    lastSourceTime = mark.getSourceTime();
    collectBatches(lastOffset, group.getLastIndex()).forEach(this::trackLastBatch);
    history =
        new PartitionHistory(
            storage.getGroupId(),
            host.getRuntime(),
            host.getHistoryResources(),
            new RecoveredLog(
                lastOffset,
                downstream.createCheckpointDeletion(lastOffset),
                () -> group.getBlockedReason() == null));
  }

  public RaftGroup getGroup() {
    return group;
  }

  public PartitionHistory getHistory() {
    return history;
  }

  public StageGate<?> getGate() {
    return gate;
  }

  /** Returns the log's watermark. */
  public LogMark getMark() {
    return mark;
  }

  /** Returns the mark of the log's base, up to which records are only in history. */
  public LogMark getBaseMark() {
    return decodeBase(group.getBase());
  }

  public LogMark getSealedMark() {
    return archiver.getSealedMark();
  }

  public void submitWrite(Request.Write request, Consumer<Response> reply) {
    writes.submitWrite(request, reply);
  }

  /** Returns the records of an entry after the base, or null if it has none. */
  public @Nullable RecordBatch getBatch(long index) {
    return decodeBatch(group.getEntry(index));
  }

  /**
   * Returns the batches in memory after {@code afterOffset}, up to the entry {@code throughIndex}.
   */
  public List<RecordBatch> collectBatches(long afterOffset, long throughIndex) {
    List<RecordBatch> batches = new ArrayList<>();
    for (long index = throughIndex; index > group.getBase().index(); index--) {
      RecordBatch batch = getBatch(index);
      if (batch != null) {
        if (batch.getLastOffset() <= afterOffset) {
          break;
        }
        batches.add(batch);
      }
    }
    Collections.reverse(batches);
    return batches;
  }

  public void onTick(long nowNanos) {
    group.onTick(nowNanos);
    writes.admitBackfill();
    onProgress();
  }

  /** Drives sealing, compaction and history. Called every 100 to 500 ms. */
  public void runHousekeeping(long nowNanos) {
    isServing = downstream.isServing();
    updateHistoryContext();
    RecentIds ids = recentIds;
    if (ids != null) {
      ids.setEvictionLimit(writes.computeEvictionLimit());
      if (nowNanos >= sweepDeadlineNanos) {
        sweepDeadlineNanos =
            nowNanos
                + (host.getLimits().isRecentIdMemoryShort()
                    ? URGENT_SWEEP_INTERVAL_NANOS
                    : SWEEP_INTERVAL_NANOS);
        ids.sweepNextShard();
      }
    } else if (loadingIds == null) {
      loadRecentIds();
    }
    if (loadingIds == null && history.isLoaded()) {
      archiver.sealIfDue(mark, nowNanos);
      archiver.compactIfDue(downstream.getProcessedIndex());
    }
    accountMemory(getTailBytes(), ids == null ? 0 : ids.getMemoryBytes());
  }

  /** Stops the replica, and deletes its log and files. */
  public void delete(Runnable onDeleted) {
    group.delete();
    archiver.endSeal();
    accountMemory(0, 0);
    loadingIds = null;
    history.deleteAll(onDeleted);
  }

  @Override
  public void onEntryAppended(LogEntry entry) {
    RecordBatch batch = decodeBatch(entry);
    if (batch == null) {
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
    if (wasSealed && recentIds != null) {
      recentIds.setEvictionLimit(writes.computeEvictionLimit());
    }
    // A leader has added the ids while it searched for duplicates.
    if (recentIds != null && !group.isLeader()) {
      addIds(batch, recentIds);
    }
  }

  @Override
  public void onEntryDiscarded(LogEntry entry) {
    RecordBatch batch = decodeBatch(entry);
    if (batch == null) {
      return;
    }
    lastOffset = batch.firstOffset() - 1;
    batch.resetCursor(cursor);
    while (recentIds != null && cursor.next()) {
      recentIds.selectIdentity(cursor);
      recentIds.discardRecord(cursor.getTimeMillis());
    }
  }

  @Override
  public void onProgress() {
    Commit commit =
        gate.pass(
            new Commit(group.getCommitIndex(), group.getReadableIndex(), group.getProofNanos()),
            host.getNowNanos());
    if (commit == null) {
      return;
    }
    writes.acknowledgeThrough(commit.commitIndex());
    if (commit.readableIndex() > mark.index()
        || commit.proofNanos() > mark.watermark().proofNanos()) {
      while (mark.index() < commit.readableIndex()) {
        mark = mark.advance(getBatch(mark.index() + 1));
      }
      mark = mark.withProof(commit.proofNanos());
      downstream.onLogAdvanced();
    }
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
  public boolean prepareBaseInstall(LogBase base, long replicatedOffset) {
    long offset = decodeBase(base).getOffset();
    offeredBase = new OfferedBase(offset, Math.min(offset, replicatedOffset));
    return history.isLoaded() && history.covers(offeredBase.replicatedOffset(), offset);
  }

  @Override
  public void onBaseInstalled() {
    mark = getBaseMark();
    lastOffset = mark.getOffset();
    lastSourceTime = Math.max(lastSourceTime, mark.getSourceTime());
    archiver.restartFrom(mark);
    gate.dropPendingCommit();
    offeredBase = null;
    recentIds = null;
    loadingIds = null;
    updateHistoryContext();
    downstream.onLogAdvanced();
  }

  @Override
  public boolean canAcceptEntries() {
    return history.isLoaded()
        && getTailBytes() <= getTailLimitBytes()
        && !host.getLimits().isExhausted();
  }

  @Override
  public boolean acceptsWrites() {
    return findShortage() == null;
  }

  @Override
  public boolean acceptsBackfill() {
    return host.getLimits().findBackfillShortage() == null
        && getTailBytes() < getTailLimitBytes() / 2
        && group.getBytesBetween(downstream.getProcessedIndex(), mark.index())
            < MAX_BACKFILL_UNPROCESSED_BYTES;
  }

  @Override
  public Fitness getFitness() {
    if (host.isUnfitToLead()
        || gate.getDelayNanos(host.getNowNanos()) > STALL_NANOS
        || findShortage() != null
        || writes.hasRecentSlowLookup()) {
      return Fitness.STALLED;
    }
    if (recentIds == null || !isHistoryComplete) {
      return Fitness.INCOMPLETE;
    }
    return isServing ? Fitness.SERVING : Fitness.COMPLETE;
  }

  @Override
  public long getArchivedOffset() {
    // A restart discards the segments beyond the durable log, so no peer may count on them.
    return isHistoryComplete && getSealedMark().index() <= group.getDurableIndex()
        ? getSealedMark().getOffset()
        : 0;
  }

  static byte[] encodeBaseState(LogMark baseMark) {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(BASE_STATE_VERSION);
    writer.writeVarLong(baseMark.getOffset());
    writer.writeVarLong(baseMark.getSourceTime());
    return writer.toByteArray();
  }

  @Nullable RecentIds getRecentIds() {
    return recentIds;
  }

  RecentIds.EvictionLimit getEvictionLimit() {
    // The table rounds source times up, so the last sealed second needs a limit beyond it.
    long sealedTime = getSealedMark().getSourceTime();
    boolean isIdle =
        lastOffset == getSealedMark().getOffset()
            && logTime > sealedTime + RecentIds.RESEND_WINDOW_MILLIS;
    return new RecentIds.EvictionLimit(
        isIdle ? sealedTime + RecentIds.TIME_RESOLUTION_MILLIS : sealedTime, logTime);
  }

  long getLastOffset() {
    return lastOffset;
  }

  long getLastSourceTime() {
    return lastSourceTime;
  }

  /** Returns why the replica admits no more writes, or null. */
  public @Nullable String findShortage() {
    return getTailBytes() > getTailLimitBytes() * ResourceLimits.LIVE_STOP_FRACTION
        ? "the partition's unsealed entries have reached their memory limit; the disk is slow or full"
        : host.getLimits().findLiveShortage();
  }

  void appendBatch(int recordCount, long sourceTime, boolean backfill, ByteWriter records) {
    group.propose(
        RecordBatch.create(lastOffset + 1, recordCount, sourceTime, backfill, records).payload());
  }

  /** Tells history what it must hold, and what it may drop. */
  void updateHistoryContext() {
    long sealedOffset = getSealedMark().getOffset();
    if (offeredBase != null && (offeredBase.offset() <= mark.getOffset() || group.isLeader())) {
      offeredBase = null;
    }
    List<Integer> peerIds = group.getHostPeerIds();
    long urgentAfterOffset = Math.min(sealedOffset, downstream.getUrgentAfterOffset());
    if (recentIds == null && history.isLoaded()) {
      urgentAfterOffset =
          Math.min(urgentAfterOffset, history.getRecentAfterOffset(computeRecentMinTime()));
    }
    // Retention and the expiry of recent ids follow the log's time. Cluster time advances it while
    // the partition is idle or refuses writes, or a full id table would refuse them forever.
    logTime = Math.max(mark.getSourceTime(), host.getTrustedTimeMillis());
    history.onTick(
        offeredBase == null
            ? new HistoryContext(
                sealedOffset, urgentAfterOffset, peerIds, host.getCatalog(), logTime)
            : new HistoryContext(
                offeredBase.offset(),
                offeredBase.replicatedOffset(),
                peerIds,
                host.getCatalog(),
                logTime));
    isHistoryComplete = history.isLoaded() && history.covers(0, sealedOffset);
  }

  /** Returns the time from which records belong in the table of recent ids. */
  private long computeRecentMinTime() {
    return mark.getSourceTime() - RecentIds.RESEND_WINDOW_MILLIS;
  }

  private void loadRecentIds() {
    long sealedOffset = getSealedMark().getOffset();
    if (offeredBase != null
        || !history.isLoaded()
        || !history.covers(
            Math.min(sealedOffset, history.getRecentAfterOffset(computeRecentMinTime())),
            sealedOffset)) {
      return;
    }
    RecentIds ids = new RecentIds();
    loadingIds = ids;
    history.scanRecentRecords(
        computeRecentMinTime(),
        (streamId,
            entityId,
            keyArray,
            keyStart,
            keyLength,
            idArray,
            idStart,
            idLength,
            eventTime,
            sourceTime) -> {
          ids.selectIdentity(
              streamId, entityId, keyArray, keyStart, keyLength, idArray, idStart, idLength);
          ids.addRecord(eventTime, true, sourceTime);
        },
        horizon -> {
          if (Objects.equals(loadingIds, ids)) {
            ids.raiseHorizon(horizon);
            collectBatches(sealedOffset, group.getLastIndex()).forEach(batch -> addIds(batch, ids));
            recentIds = ids;
            loadingIds = null;
          }
        },
        failure -> {
          LOGGER.warn(
              "partition {}: loading recent event ids failed: {}",
              group.getGroupId(),
              failure.toString());
          if (Objects.equals(loadingIds, ids)) {
            loadingIds = null;
          }
        });
  }

  private void addIds(RecordBatch batch, RecentIds ids) {
    batch.resetCursor(cursor);
    while (cursor.next()) {
      ids.selectIdentity(cursor);
      ids.addRecord(cursor.getTimeMillis(), !batch.backfill(), batch.sourceTime());
    }
  }

  private void trackLastBatch(RecordBatch batch) {
    lastOffset = batch.getLastOffset();
    lastSourceTime = Math.max(lastSourceTime, batch.sourceTime());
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

  private static @Nullable RecordBatch decodeBatch(LogEntry entry) {
    return entry.kind() == LogEntry.Kind.DATA ? RecordBatch.decode(entry.payload()) : null;
  }

  private static LogMark decodeBase(LogBase base) {
    if (base.state().length == 0) {
      return new LogMark(base.index(), Watermark.INITIAL);
    }
    ByteReader reader = new ByteReader(base.state());
    int version = reader.readByte();
    if (version != BASE_STATE_VERSION) {
      throw new MalformedDataException(
          "log base has format version "
              + version
              + ", but this release reads "
              + BASE_STATE_VERSION);
    }
    return new LogMark(
        base.index(),
        new Watermark(reader.readVarLong(), reader.readVarLong(), Watermark.NO_PROOF));
  }
}
