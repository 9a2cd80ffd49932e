package io.freshpipe.core.node;

import io.freshpipe.core.control.NodeReport;
import io.freshpipe.core.feature.ViewProgram;
import io.freshpipe.core.freshness.StageGate;
import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.core.history.PartitionHistory;
import io.freshpipe.core.indexnode.FeedService;
import io.freshpipe.core.partition.PartitionLog;
import io.freshpipe.core.processor.LiveGroups;
import io.freshpipe.core.processor.Processor;
import io.freshpipe.core.raft.GroupStorage;
import io.freshpipe.core.raft.RaftGroup;
import io.freshpipe.core.rejected.RejectedRecordReader;
import io.freshpipe.core.rowstore.BaseDirectory;
import io.freshpipe.core.runtime.SlicedTask;
import io.freshpipe.core.serving.Index;
import io.freshpipe.core.serving.IndexBatch;
import io.freshpipe.core.view.PartitionStages;
import io.freshpipe.core.view.ViewManager;
import io.freshpipe.protocol.catalog.FeatureGroup;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One partition on one node: its log, processor and index, and the reads that wait on them.
 *
 * <p>A few committed records stay pending until a read or a tick calls {@link #refreshWatermarks},
 * so that several entries share one batch. The {@link LiveScheduler} runs larger backlogs.
 */
final class Replica implements PartitionLog.Downstream {
  private final ShardContext context;
  private final ViewManager views;
  private final FeedService feeds;
  private final LiveScheduler liveScheduler;
  private final int partition;
  private final PartitionLog log;
  private final Processor processor;
  private final Index index;
  private final PartitionStages stages;
  private final ReadQueue reads;
  private final RateMeter readRate;
  private final RejectedRecordReader rejectedRecords;
  private final PositionFinder positions;
  private @Nullable IndexBatch processed;
  private @Nullable IndexBatch committed;
  private boolean isScheduled;
  private boolean hasPendingWork;
  // Whether the index was behind the log after the last batch or tick.
  private boolean hasBacklog;
  private boolean isDeleted;
  private boolean needsTicks = true;
  private long scheduledOffset;
  private long caughtUpNanos;

  Replica(
      ShardContext context,
      GroupStorage storage,
      ViewManager views,
      FeedService feeds,
      LiveScheduler liveScheduler) {
    this.feeds = feeds;
    this.context = context;
    this.views = views;
    this.liveScheduler = liveScheduler;
    partition = storage.getGroupId();
    log = new PartitionLog(context, storage, this);
    processor = new Processor(log, context.getUpdatePool());
    index = new Index(log.getMark(), context.getUpdatePool());
    scheduledOffset = log.getMark().getOffset();
    stages =
        new PartitionStages(
            partition,
            log,
            processor,
            index,
            new LiveGroups(
                log,
                processor,
                index,
                context.getUpdatePool(),
                context.getProjectionWorkers(),
                () ->
                    liveScheduler
                        .getDeferredScheduler()
                        .scheduleReplica(this, context.getNowNanos())));
    readRate = new RateMeter(context.getNowNanos());
    reads = new ReadQueue(context, stages);
    rejectedRecords = new RejectedRecordReader(context, log);
    positions = new PositionFinder(context, log, reads, this::onPositionFound);
    views.addPartition(stages);
    feeds.addPartition(stages, this::scheduleStages);
  }

  PartitionLog getLog() {
    return log;
  }

  RaftGroup getGroup() {
    return log.getGroup();
  }

  LiveGroups getLiveGroups() {
    return stages.groups();
  }

  ReadQueue getReads() {
    return reads;
  }

  RejectedRecordReader getRejectedRecords() {
    return rejectedRecords;
  }

  Watermark getIndexWatermark() {
    return index.getMark().watermark();
  }

  /** Returns the time since the index was last level with the log. */
  long getBacklogNanos(long nowNanos) {
    return Math.min(nowNanos - caughtUpNanos, getIndexWatermark().computeBoundNanos(nowNanos));
  }

  StageGate<?> getGate(Stage stage) {
    return switch (stage) {
      case LOG -> log.getGate();
      case PROCESSOR -> processor.getGate();
      case INDEX -> index.getGate();
    };
  }

  @Override
  public void onLogAdvanced() {
    hasPendingWork = true;
    if (isScheduled
        || reads.hasWaitingReads()
        || positions.hasSearches()
        || context.hasIndexNodes()
        || !liveScheduler.allowsInlineBatch(log.getMark().getOffset() - scheduledOffset)) {
      scheduleStages();
    }
  }

  private void onPositionFound() {
    needsTicks = true;
    scheduleStages();
  }

  private void scheduleStages() {
    long logOffset = log.getMark().getOffset();
    needsTicks |= logOffset != scheduledOffset;
    liveScheduler.addCommittedRecords(Math.max(0, logOffset - scheduledOffset));
    scheduledOffset = logOffset;
    hasPendingWork = false;
    if (!isScheduled) {
      isScheduled = true;
      liveScheduler.scheduleReplica(this);
    }
  }

  @Override
  public long getProcessedIndex() {
    return Math.min(
        getLiveGroups().getProcessedIndex(context.getNowNanos()),
        feeds.getConsumedIndex(partition));
  }

  @Override
  public boolean isServing() {
    return getIndexWatermark().hasProof() && views.isServing(partition);
  }

  @Override
  public @Nullable List<ViewProgram> findActivePrograms() {
    List<ViewProgram> programs = new ArrayList<>();
    for (FeatureGroup group : context.getCatalog().groups()) {
      int groupId = group.definition().id();
      if (group.active()
          && group.state() != ViewState.FAILED
          && views.getPrograms().findFailure(groupId) == null) {
        ViewProgram program = views.getPrograms().findProgram(groupId);
        if (program == null) {
          return null;
        }
        programs.add(program);
      }
    }
    return programs;
  }

  @Override
  public boolean isRecoveryRunning() {
    return views.isRecoveryRunning();
  }

  @Override
  public SlicedTask<?> createBaseDeletion(long afterOffset) {
    return views.createBaseDeletion(partition, afterOffset);
  }

  @Override
  public long getUrgentAfterOffset() {
    return views.getUrgentAfterOffset(partition);
  }

  @Override
  public long getMinBaseOffset() {
    return views.getMinBaseOffset(partition);
  }

  /** Returns about how many records the next {@link #advanceStages} takes. */
  int estimateBatchRecordCount() {
    long recordCount = log.getMark().getOffset() - index.getMark().getOffset();
    return Math.clamp(recordCount, 0, Processor.TARGET_BATCH_RECORDS);
  }

  /** Must precede {@link #advanceStages}. */
  void prepareStages() {
    if (!isDeleted && processor.getMark().index() < getGroup().getSnapshot().index()) {
      views.detachViews(partition);
      processor.skipTo(log.getSnapshotWatermark());
      index.skipTo(log.getSnapshotWatermark());
    }
  }

  /**
   * Moves one batch through the processor and one through the index. It changes only those two, so
   * another thread may run it while the event loop waits.
   */
  void advanceStages(long nowNanos) {
    processed = !isDeleted && index.hasQueueSpace() ? processor.processNextBatch(nowNanos) : null;
    if (processed != null) {
      index.enqueueBatch(processed);
    }
    committed = isDeleted ? null : index.commitNextBatch(nowNanos);
  }

  /**
   * Passes the result of {@link #advanceStages} on to reads and index nodes.
   *
   * @return the work done, in records; 0 if there was none, which ends the replica's scheduling
   */
  int finishStages(long nowNanos) {
    if (isDeleted) {
      return 0;
    }
    positions.searchStoredCopies(nowNanos);
    if (committed != null) {
      updateBacklog(nowNanos);
      reads.answerWaitingReads(nowNanos);
    } else {
      reads.answerPositionReads();
    }
    int fedCount = feeds.sendBatches(partition, nowNanos);
    isScheduled = processed != null || committed != null || fedCount > 0;
    return isScheduled
        ? 1
            + fedCount
            + Math.max(
                processed == null ? 0 : processed.recordCount(),
                committed == null ? 0 : committed.recordCount())
        : 0;
  }

  boolean isDeleted() {
    return isDeleted;
  }

  boolean needsTicks() {
    return needsTicks;
  }

  @Override
  public void requestTicks() {
    needsTicks = true;
  }

  /**
   * Brings the latest heartbeat's proof to the log, and passes it through the stages with the
   * pending records, unless the scheduler has a backlog for them.
   */
  void refreshWatermarks(long nowNanos) {
    getGroup().applyHeartbeats(nowNanos);
    runPendingWork(nowNanos);
  }

  private void runPendingWork(long nowNanos) {
    if (!hasPendingWork) {
      return;
    }
    hasPendingWork = false;
    scheduledOffset = log.getMark().getOffset();
    // A group that was promoted since the last batch must be part of this one.
    getLiveGroups().updateGroups(nowNanos);
    prepareStages();
    advanceStages(nowNanos);
    liveScheduler.getDeferredScheduler().scheduleReplica(this, nowNanos);
    checkBacklog(nowNanos);
  }

  private void checkBacklog(long nowNanos) {
    if (updateBacklog(nowNanos)) {
      scheduleStages();
    }
    reads.answerWaitingReads(nowNanos);
  }

  /** Returns whether the index is behind the log. */
  private boolean updateBacklog(long nowNanos) {
    boolean hadBacklog = hasBacklog;
    hasBacklog = !index.getMark().equals(log.getMark());
    // An idle replica is checked only every few ticks, and that time was no backlog.
    caughtUpNanos = hadBacklog && hasBacklog ? caughtUpNanos : nowNanos;
    return hasBacklog;
  }

  void submitWrite(Request.Write write, Consumer<Response> reply) {
    log.submitWrite(write, positions.observeWrite(write, reply));
  }

  void submitRead(Request.Read read, Consumer<Response> reply) {
    readRate.incrementCount();
    if (read.isBeforeEvent()) {
      positions.submitRead(read, reply);
      needsTicks = true;
      if (positions.hasSearches()) {
        scheduleStages();
      }
      return;
    }
    refreshWatermarks(context.getNowNanos());
    reads.submitRead(read, reply);
    needsTicks |= reads.hasWaitingReads();
  }

  void onTick(long nowNanos) {
    log.onTick(nowNanos);
    rejectedRecords.onTick(nowNanos);
    positions.failOverdueReads(nowNanos);
    runPendingWork(nowNanos);
    liveScheduler.getDeferredScheduler().scheduleReplica(this, nowNanos);
    checkBacklog(nowNanos);
    // Index nodes get a watermark in every tick, since their reads cannot refresh it.
    needsTicks =
        isScheduled
            || context.hasIndexNodes()
            || reads.hasWaitingReads()
            || rejectedRecords.hasPendingQueries()
            || positions.needsTicks()
            || !log.isQuiescent(nowNanos);
  }

  void runHousekeeping(long nowNanos) {
    log.runHousekeeping(nowNanos);
    rejectedRecords.updateCounts(nowNanos);
  }

  void listRejectedRecords(Request.ListRejected request, Consumer<Response> reply) {
    rejectedRecords.submitQuery(request, context.getClusterClock().getUpperTimeMillis(), reply);
    requestTicks();
  }

  void delete(Runnable onDeleted) {
    isDeleted = true;
    reads.failAll();
    positions.failAll();
    views.removePartition(partition);
    feeds.removePartition(partition);
    log.delete(onDeleted);
  }

  /** Returns why the replica cannot serve fresh reads of every {@code READY} version, or null. */
  @Nullable String findBlockedReason() {
    String reason = getGroup().getBlockedReason();
    if (reason == null && !log.getHistory().isLoaded()) {
      return "the replica is loading its history";
    }
    if (reason != null || isServing()) {
      return reason;
    }
    String activity =
        getIndexWatermark().hasProof()
            ? "the replica is building its views"
            : "the replica is catching up with a leader";
    String shortage =
        BaseDirectory.forReplica(context.getRuntime().files(), partition).hasFreeSpace()
            ? log.findExceededLimit()
            : BaseDirectory.NO_SPACE_REASON;
    return shortage == null ? activity : activity + "; " + shortage;
  }

  List<Response.StageWatermark> describeWatermarks(long nowNanos) {
    refreshWatermarks(nowNanos);
    return stages.describeWatermarks(nowNanos);
  }

  NodeReport.Replica createReport(
      long nowNanos, Map<Integer, Map<Integer, Long>> startTimesByViewId) {
    RaftGroup group = getGroup();
    group.applyHeartbeats(nowNanos);
    // A read would apply the pending work first. Doing so for all replicas here would stall the
    // loop.
    Watermark watermark =
        hasPendingWork && !hasBacklog ? log.getMark().watermark() : getIndexWatermark();
    String reason = findBlockedReason();
    return new NodeReport.Replica(
        partition,
        group.getLeaderId(),
        group.getTerm(),
        group.isLeader(),
        group.getSettledEpoch(),
        reason == null,
        reason == null ? findWarning() : reason,
        watermark.computeAgeMillis(nowNanos),
        watermark.equals(log.getMark().watermark()) ? Stage.LOG : reads.findSlowestStage(nowNanos),
        log.getHistory().getDiskBytes(),
        watermark.offset(),
        readRate.measureRatePerSecond(nowNanos),
        getLiveGroups().collectFailedEventCounts(),
        views.listLaggingGroupIds(partition),
        startTimesByViewId.entrySet().stream()
            .filter(view -> !canExcludeEvents(view.getValue()))
            .map(Map.Entry::getKey)
            .toList(),
        log.getHistory()
            .hasWaitedForSpace(
                TimeUnit.MILLISECONDS.toNanos(
                    context.getServices().getSettings().replacementDelayMillis())));
  }

  private boolean canExcludeEvents(Map<Integer, Long> startTimesByStreamId) {
    return startTimesByStreamId.entrySet().stream()
        .anyMatch(start -> log.canHaveEventBefore(start.getKey(), start.getValue()));
  }

  NodeMetrics.Partition collectMetrics() {
    PartitionHistory history = log.getHistory();
    return new NodeMetrics.Partition(
        partition,
        getGroup().isLeader(),
        describeWatermarks(context.getNowNanos()),
        history.getDiskBytes(),
        history.getRecordCount(),
        history.getMissingOffsetCount(),
        log.describeObjects());
  }

  /** Returns what blocks the writes or the move of a serving replica, or null. */
  private @Nullable String findWarning() {
    String reason = findWriteBlockedReason();
    return reason == null ? getGroup().findMoveBlockedReason() : reason;
  }

  private @Nullable String findWriteBlockedReason() {
    if (!context.getLocalHistory().isOpen()) {
      return log.getStarts().findWriteBlockedReason();
    }
    String exceededLimit = log.findExceededLimit();
    if (exceededLimit != null) {
      return exceededLimit;
    }
    return context.getReplication().getWal().getLatency().isStalled(context.getNowNanos())
        ? "the write-ahead log is stalled; the disk is slow or full"
        : context.getLimits().findPacingReason(context.getNowNanos());
  }
}
