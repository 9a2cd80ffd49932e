package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.erasure.RecordEraser;
import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.record.RecordBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sealed records of one partition replica, in immutable segment files. The event loop owns it
 * and receives all callbacks, never within the call that requested them.
 */
public final class PartitionHistory {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionHistory.class);
  private static final int FOOTERS_PER_TASK = 1024;
  private static final long LOAD_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final int partition;
  private final NodeRuntime runtime;
  private final HistoryResources resources;
  private final RecoveredLog recoveredLog;
  private final SegmentSet segments;
  private final TaskGroup tasks;
  private final GapFetcher urgentFetcher;
  private final GapFetcher backgroundFetcher;
  private final SegmentSharing sharing;
  private final SegmentMaintenance maintenance;
  private final LostObjectReplacer lostObjects;
  private final SegmentUploads uploads;
  private final SegmentDownloads downloads;
  private final List<Runnable> actionsAfterLoad = new ArrayList<>();
  private long loadRetryNanos = Long.MAX_VALUE;
  private long spaceWaitStartNanos = Long.MAX_VALUE;
  // All segments, while some that exceed the recovered log wait for their truncation.
  private List<Segment> segmentsBeforeTruncation = List.of();
  private boolean loaded;
  private boolean closed;
  private long sealedOffset;
  private long accountedDiskBytes;

  /** Creates a history that shares no resources with other partitions. */
  public PartitionHistory(int partition, NodeRuntime runtime, TaskExecutor executor) {
    this(partition, runtime, new HistoryResources(executor));
  }

  /** Creates a history that keeps every segment on the disk. */
  public PartitionHistory(int partition, NodeRuntime runtime, HistoryResources resources) {
    this(partition, runtime, resources, RecoveredLog.UNBOUNDED);
  }

  /**
   * Starts loading the partition's segment summaries in the background. The log must take no record
   * until {@link #isLoaded}.
   */
  public PartitionHistory(
      int partition, NodeRuntime runtime, HistoryResources resources, RecoveredLog recoveredLog) {
    this(partition, runtime, resources, recoveredLog, () -> PartitionKeys.ALL);
  }

  /** Any thread calls {@code keysSource}, for the keys that a new segment must keep. */
  public PartitionHistory(
      int partition,
      NodeRuntime runtime,
      HistoryResources resources,
      RecoveredLog recoveredLog,
      Supplier<PartitionKeys> keysSource) {
    this.recoveredLog = recoveredLog;
    this.partition = partition;
    this.runtime = runtime;
    this.resources = resources;
    segments =
        new SegmentSet(
            new SegmentDirectory(
                runtime.files(),
                partition,
                resources.getCache(),
                runtime.objectStorage(),
                keysSource));
    tasks = new TaskGroup(partition);
    urgentFetcher =
        new GapFetcher(
            segments, runtime, tasks, resources.getUrgentFetchExecutor(), WorkClass.RECOVERY);
    backgroundFetcher =
        new GapFetcher(
            segments, runtime, tasks, resources.getBackgroundFetchExecutor(), WorkClass.REPAIR);
    sharing = new SegmentSharing(segments, runtime, tasks, resources);
    maintenance = new SegmentMaintenance(segments, runtime, tasks, resources, sharing);
    lostObjects = new LostObjectReplacer(segments, runtime.remoteFiles(), tasks, resources);
    uploads = new SegmentUploads(segments, tasks, resources, lostObjects);
    downloads =
        new SegmentDownloads(segments, runtime, tasks, resources, urgentFetcher, backgroundFetcher);
    resources.getScrubber().addPartition(segments, tasks);
    startLoad();
  }

  /** Returns the directory that holds all files of a partition. */
  public static String getPartitionPath(int partition) {
    return "partitions/" + partition;
  }

  public boolean isLoaded() {
    return loaded;
  }

  public SegmentSharing getSharing() {
    return sharing;
  }

  public SegmentUploads getUploads() {
    return uploads;
  }

  public DamagedObjects getDamagedObjects() {
    return segments.getDirectory().getDamagedObjects();
  }

  /** Drives eviction and the other downloads of a loaded history. Call it with every tick. */
  public void followManifest(SegmentDownloads.Target target) {
    maintenance.setUploadsRewrites(target.isLeader());
    downloads.onTick(target);
  }

  /**
   * Stores contiguous committed batches, with at least one record, which may overlap existing
   * segments. They are durable before {@code onSealed} runs. The task takes over the list.
   */
  public void sealBatches(
      List<RecordBatch> batches, Runnable onSealed, Consumer<Exception> onFailure) {
    if (batches.isEmpty() || batches.getLast().getLastOffset() < batches.getFirst().firstOffset()) {
      throw new IllegalArgumentException("batches has no records");
    }
    runAfterLoad(
        () ->
            submitTask(
                WorkClass.SEALING,
                new SealTask(
                    segments.getDirectory(),
                    batches,
                    segments.allocateSequence(),
                    segments.getCoverage()),
                segment -> {
                  segments.addSegment(segment);
                  sharing.onSealed(segment);
                  onSealed.run();
                },
                onFailure));
  }

  /**
   * Returns whether a rewrite has ended, so that {@link #onTick} may start the next one at once.
   */
  public boolean hasFinishedRewrite() {
    return maintenance.hasFinishedRewrite();
  }

  /** Drives repair, retention, merging and scrubbing. Call it every 100 to 500 ms. */
  public void onTick(HistoryContext context) {
    sealedOffset = context.sealedOffset();
    segments.setTimeMillis(context.logTimeMillis());
    segments.setCatalogCurrent(context.isCatalogCurrent());
    segments.updateAcceptedLosses(context.catalog().getErasures());
    segments
        .getDirectory()
        .setEraser(
            RecordEraser.forBatch(
                context.catalog(), context.catalog().getErasureProgress().batchId()));
    if (closed) {
      return;
    }
    if (!loaded) {
      if (runtime.clock().getMonotonicNanos() >= loadRetryNanos) {
        startLoad();
      } else if (!segmentsBeforeTruncation.isEmpty()
          && recoveredLog.mayDeleteSegments().getAsBoolean()) {
        startTruncation(segmentsBeforeTruncation, context.peerIds());
      }
      return;
    }
    accountDiskBytes(segments.getDiskBytes());
    lostObjects.setPeerIds(context.peerIds());
    urgentFetcher.setInheritance(context.inheritance());
    backgroundFetcher.setInheritance(context.inheritance());
    CopySpace space = resources.getCopySpace();
    long urgentAfterOffset = Math.clamp(context.urgentAfterOffset(), 0, sealedOffset);
    urgentFetcher.requireOffsets(
        new OffsetRange(urgentAfterOffset, sealedOffset),
        context.peerIds(),
        space.getUrgentLimit());
    backgroundFetcher.requireOffsets(
        new OffsetRange(0, resources.hasUrgentFetches() ? 0 : urgentAfterOffset),
        context.peerIds(),
        space.getBackgroundLimit(!segments.getDamagedSegments().isEmpty()));
    updateSpaceWait();
    maintenance.onTick(context);
  }

  /** Returns true if intact segments hold all offsets above the first, up to the second. */
  public boolean covers(long afterOffset, long throughOffset) {
    return segments.refreshCoverage().covers(new OffsetRange(afterOffset, throughOffset));
  }

  /** Returns whether only the object store has some of the records after {@code offset}. */
  public boolean hasStubsAfter(long offset) {
    return segments.refreshCoverage().findRanges(new OffsetRange(offset, Long.MAX_VALUE)).stream()
        .anyMatch(SegmentRange::needsObjectStore);
  }

  /** Returns whether an urgent copy of offsets after {@code offset} has failed, or lacks space. */
  public boolean isUrgentCopyBlocked(long offset) {
    return urgentFetcher.isWaitingForSpace()
        || urgentFetcher.hasFailedGap(new OffsetRange(offset, Long.MAX_VALUE));
  }

  /** Returns whether a segment is known to be damaged, and is not yet replaced. */
  public boolean hasDamagedSegments() {
    return !segments.getDamagedSegments().isEmpty();
  }

  /** Returns whether a segment has held an event of the stream from before {@code timeMillis}. */
  public boolean hasEventBefore(int streamId, long timeMillis) {
    return segments.getOldestEventTimes().hasEventBefore(streamId, timeMillis);
  }

  /**
   * Returns whether the segments after {@code offset} have applied all erasures through {@code
   * erasureId}.
   */
  public boolean isErasedAfter(long offset, long erasureId) {
    return segments.getCoverage().findLastUnerasedOffset(erasureId) <= offset;
  }

  /** Returns whether a replaced or damaged file may still have an erased key. */
  public boolean hasUnerasedUnusedFiles() {
    return maintenance.isDeleting()
        || sharing.hasAbandonedCopy()
        || segments.hasUnerasedUnusedFiles();
  }

  /** Pins the segments that the preceding call of {@link #covers} checked. */
  public HistorySnapshot pinSnapshot() {
    return segments.pinSnapshot();
  }

  /**
   * Finds which candidates are in history with the same stream, entity, key, event id and event
   * time; a whole second matches any time in that second. The answer is exact: the lookup fails if
   * missing offsets could change it.
   *
   * @param records concatenated records, which must not change until a callback runs
   * @param candidates the indexes of the records to look up; {@code onResult} receives the copies
   *     by these indexes
   */
  public void findDuplicates(
      byte[] records,
      BitSet candidates,
      boolean isBackfill,
      Consumer<Map<Integer, DuplicateMatch>> onResult,
      Consumer<Exception> onFailure) {
    findDuplicates(
        new DuplicateQuery(records, (BitSet) candidates.clone(), Catalog.EMPTY, _ -> 0, 0),
        isBackfill,
        () -> true,
        onResult,
        onFailure);
  }

  /** A live lookup that needs the object store fails unless {@code tryUseStore} returns true. */
  public void findDuplicates(
      DuplicateQuery query,
      boolean isBackfill,
      BooleanSupplier tryUseStore,
      Consumer<Map<Integer, DuplicateMatch>> onResult,
      Consumer<Exception> onFailure) {
    runAfterLoad(
        () ->
            submitLookup(
                isBackfill ? WorkClass.REPLAY : WorkClass.LIVE,
                query,
                tryUseStore,
                onResult,
                onFailure));
  }

  /**
   * A live lookup that needs the object store starts again on other workers, so that it delays no
   * other.
   */
  private void submitLookup(
      WorkClass workClass,
      DuplicateQuery query,
      BooleanSupplier tryUseStore,
      Consumer<Map<Integer, DuplicateMatch>> onResult,
      Consumer<Exception> onFailure) {
    Coverage coverage = segments.refreshCoverage();
    long maxMissingTime = coverage.getMaxMissingEventTime(sealedOffset);
    // Most writes of a sorted import are later than all of history, and need no worker.
    if (workClass == WorkClass.REPLAY
        && !DuplicateLookupTask.needsSearch(
            query, Math.max(maxMissingTime, coverage.getMaxEventTime()))) {
      onResult.accept(Map.of());
      return;
    }
    // The timings of other workers are no measure of the disk.
    SlowReadMeter meter =
        workClass == WorkClass.LIVE ? resources.createSlowReadMeter(runtime.clock()) : null;
    DuplicateLookupTask task =
        new DuplicateLookupTask(pinSnapshot(), resources.getCache(), meter, query, maxMissingTime);
    if (workClass == WorkClass.LIVE) {
      task.forbidStoreReads();
    }
    tasks.submitTask(
        resources.getExecutor(),
        workClass,
        workClass == WorkClass.REPLAY
            ? TaskExecutor.BACKFILL_JOB_ID
            : LookupSize.selectJobId(partition, query.candidates().cardinality()),
        task,
        onResult,
        cause -> {
          if (cause instanceof StoreRequiredException && tryUseStore.getAsBoolean()) {
            submitLookup(WorkClass.STORE_REQUEST, query, tryUseStore, onResult, onFailure);
          } else {
            onFailure.accept(cause);
          }
        });
  }

  /**
   * Yields at least every live record whose log append time or event time is {@code minTimeMillis}
   * or later. It fails if an offset between {@link #getRecentAfterOffset} and the sealed offset of
   * the last tick is missing.
   *
   * @param jobId the scheduler job to which the scan belongs
   * @param throughOffset segments that start above it are skipped, since the caller's log has their
   *     records
   * @param onDone receives an upper bound of the event times of the records that were not yielded,
   *     or {@link Long#MIN_VALUE} if there are none
   */
  public void scanRecentRecords(
      int jobId,
      long throughOffset,
      long minTimeMillis,
      Catalog catalog,
      RecentRecordConsumer consumer,
      LongConsumer onDone,
      Consumer<Exception> onFailure) {
    runAfterLoad(
        () -> {
          long maxMissingTime = segments.refreshCoverage().getMaxMissingEventTime(sealedOffset);
          SlicedTask<Long> task =
              maxMissingTime != Long.MIN_VALUE && maxMissingTime >= minTimeMillis
                  ? () -> {
                    throw new IOException("history lacks records since " + minTimeMillis);
                  }
                  : new RecentScanTask(
                      pinSnapshot(),
                      throughOffset,
                      minTimeMillis,
                      maxMissingTime,
                      catalog,
                      consumer);
          tasks.submitTask(
              resources.getExecutor(), WorkClass.RECOVERY, jobId, task, onDone::accept, onFailure);
        });
  }

  /**
   * Returns an offset up to which no record has a log append time or event time that recent, or 0.
   */
  public long getRecentAfterOffset(long minTimeMillis) {
    Iterator<SegmentRange> older =
        segments
            .refreshCoverage()
            .searchDescending(bounds -> bounds.minPrefixTime() < minTimeMillis);
    return older.hasNext() ? older.next().getLastOffset() : 0;
  }

  /** Returns the size of all segment files, including superseded ones that are still pinned. */
  public long getDiskBytes() {
    return segments.getDiskBytes();
  }

  /** Returns the number of stored records. It is an upper bound while segments overlap. */
  public long getRecordCount() {
    return segments.refreshCoverage().getRecordCount();
  }

  /** Returns the part of {@link #getRecordCount()} that belongs to a stream and entity. */
  public long getRecordCount(int streamId, int entityId) {
    return segments
        .refreshCoverage()
        .getRecordCount(SegmentFormat.computeSectionId(streamId, entityId));
  }

  /** Returns how many offsets up to the sealed offset of the last tick have no intact segment. */
  public long getMissingOffsetCount() {
    return segments.refreshCoverage().findGaps(new OffsetRange(0, sealedOffset)).stream()
        .mapToLong(gap -> gap.throughOffset() - gap.afterOffset())
        .sum();
  }

  /**
   * Returns whether a copy of missing offsets waits for disk space, and the first did so {@code
   * durationNanos} ago or earlier.
   */
  public boolean hasWaitedForSpace(long durationNanos) {
    return isWaitingForSpace()
        && runtime.clock().getMonotonicNanos() - spaceWaitStartNanos >= durationNanos;
  }

  private void updateSpaceWait() {
    if (isWaitingForSpace()) {
      spaceWaitStartNanos = Math.min(spaceWaitStartNanos, runtime.clock().getMonotonicNanos());
    } else if (spaceWaitStartNanos != Long.MAX_VALUE && getMissingOffsetCount() == 0) {
      spaceWaitStartNanos = Long.MAX_VALUE;
    }
  }

  private boolean isWaitingForSpace() {
    return urgentFetcher.isWaitingForSpace() || backgroundFetcher.isWaitingForSpace();
  }

  /** Cancels all tasks. No callback of an earlier call runs afterwards. */
  public void close() {
    if (!closed) {
      closed = true;
      actionsAfterLoad.clear();
      tasks.cancelAll();
      resources.getScrubber().removePartition(segments);
      accountDiskBytes(0);
    }
  }

  /**
   * Closes the history and deletes all of the partition's files, including those that are not
   * history. A failure is logged, and leaves valid files.
   */
  public void deleteAll(Runnable onDeleted) {
    close();
    resources
        .getExecutor()
        .submitTask(
            WorkClass.SEALING,
            partition,
            () -> {
              segments.getDirectory().deletePartition();
              return true;
            },
            _ -> onDeleted.run(),
            cause -> {
              LOGGER.warn("Cannot delete partition {}: {}", partition, cause.toString());
              onDeleted.run();
            });
  }

  private void accountDiskBytes(long diskBytes) {
    resources.getCopySpace().addHistoryBytes(diskBytes - accountedDiskBytes);
    accountedDiskBytes = diskBytes;
  }

  private void startLoad() {
    loadRetryNanos = Long.MAX_VALUE;
    submitLoadStep(
        recoveredLog.baseDeletion(),
        _ -> submitLoadStep(new LoadTask(segments.getDirectory()), this::readFooters));
  }

  private void readFooters(LoadTask.Result listed) {
    List<Segment> found = listed.segments();
    int segmentCount = found.size() + listed.unreadFiles().size();
    if (listed.unreadFiles().isEmpty()) {
      onSegmentsListed(found);
    }
    listed.unreadFiles().stream()
        .gather(Gatherers.windowFixed(FOOTERS_PER_TASK))
        .forEach(
            files ->
                submitLoadStep(
                    new FooterReadTask(segments.getDirectory(), files),
                    read -> {
                      found.addAll(read);
                      if (found.size() == segmentCount) {
                        onSegmentsListed(found);
                      }
                    }));
  }

  private void onSegmentsListed(List<Segment> found) {
    long maxOffset = recoveredLog.lastOffset();
    if (found.stream().allMatch(segment -> segment.getName().lastOffset() <= maxOffset)) {
      segments.addLoadedSegments(found, runtime.random());
      loaded = true;
      actionsAfterLoad.forEach(Runnable::run);
      actionsAfterLoad.clear();
    } else {
      segmentsBeforeTruncation = found;
    }
  }

  private void startTruncation(List<Segment> found, List<Integer> peerIds) {
    LOGGER.warn(
        "Partition {} discards its history after offset {}, where its log ends",
        partition,
        recoveredLog.lastOffset());
    segmentsBeforeTruncation = List.of();
    CopySpace.Limit spaceLimit = resources.getCopySpace().getUrgentLimit();
    submitLoadStep(
        new TruncateTask(
            segments.getDirectory(),
            found,
            recoveredLog.lastOffset(),
            (gaps, sequence) ->
                new FetchTask(
                    segments.getDirectory(),
                    runtime.remoteFiles(),
                    gaps,
                    peerIds,
                    GapFetcher.NO_LISTING,
                    sequence,
                    spaceLimit)),
        _ -> startLoad());
  }

  private <T> void submitLoadStep(SlicedTask<T> task, Consumer<T> onSuccess) {
    submitTask(
        WorkClass.RECOVERY,
        task,
        onSuccess,
        cause -> {
          LOGGER.warn("Cannot load the history of partition {}: {}", partition, cause.toString());
          tasks.cancelAll();
          loadRetryNanos = runtime.clock().getMonotonicNanos() + LOAD_RETRY_DELAY_NANOS;
        });
  }

  private void runAfterLoad(Runnable action) {
    if (closed) {
      return;
    }
    if (loaded) {
      action.run();
    } else {
      actionsAfterLoad.add(action);
    }
  }

  private <T> void submitTask(
      WorkClass workClass,
      SlicedTask<T> task,
      Consumer<T> onSuccess,
      Consumer<Exception> onFailure) {
    tasks.submitTask(resources.getExecutor(), workClass, task, onSuccess, onFailure);
  }
}
