package io.freshpipe.core.node;

import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.core.base.admission.AdmissionPolicy;
import io.freshpipe.core.base.freshness.FreshnessBudget;
import io.freshpipe.core.base.freshness.StageGate;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.consensus.raft.GroupStorage;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.log.partition.PartitionLog;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.node.LoopScheduler.Priority;
import io.freshpipe.core.operations.rejected.RejectedRecordReader;
import io.freshpipe.core.serving.index.Index;
import io.freshpipe.core.serving.index.IndexBatch;
import io.freshpipe.core.serving.indexnode.FeedService;
import io.freshpipe.core.serving.processor.LiveGroups;
import io.freshpipe.core.serving.processor.Processor;
import io.freshpipe.core.serving.view.BasePurger;
import io.freshpipe.core.serving.view.PartitionStages;
import io.freshpipe.core.serving.view.ViewManager;
import io.freshpipe.core.storage.history.PartitionHistory;
import io.freshpipe.core.storage.rowstore.BaseDirectory;
import io.freshpipe.protocol.catalog.FeatureGroup;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.Stage;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One partition on one node: its log, processor and index, and the reads that wait on them.
 *
 * <p>A few committed records stay pending until a read or a tick calls {@link #refreshWatermarks},
 * so that several entries share one batch. The {@link LoopScheduler} runs larger backlogs.
 */
final class Replica implements PartitionLog.Downstream {
  /** A read applies up to this many pending records first, in about 100 µs. */
  private static final int MAX_INLINE_RECORDS = 64;

  private static final int PACING_INTERVALS_PER_BATCH = 3;

  /** Outlasts the space that a merge takes for a moment. */
  private static final long MOVE_SPACE_TIMEOUT_MILLIS = 10_000;

  private final ShardContext context;
  private final ViewManager views;
  private final FeedService feeds;
  private final LoopScheduler scheduler;
  private final ReplicaTimers timers;
  private final int maxInlineRecordCount;
  private final int partition;
  private final PartitionLog log;
  private final Processor processor;
  private final Index index;
  private final PartitionStages stages;
  private final ReadQueue reads;
  private final BasePurger basePurger;
  private final RateMeter readRate;
  private final RejectedRecordReader rejectedRecords;
  private final PositionFinder positions;
  private final Set<Priority> scheduledGroupSteps = EnumSet.noneOf(Priority.class);
  private boolean isScheduled;
  private boolean isPositionStepScheduled;
  private boolean hasPendingWork;
  // Whether the index was behind the log after the last batch or tick.
  private boolean hasBacklog;
  private boolean isDeleted;
  private long idleStateCode;
  private long scheduledOffset;
  private long caughtUpNanos;
  private long batchNanos;

  Replica(
      ShardContext context,
      GroupStorage storage,
      ViewManager views,
      FeedService feeds,
      LoopScheduler scheduler,
      ReplicaTimers timers) {
    this.feeds = feeds;
    this.context = context;
    this.views = views;
    this.scheduler = scheduler;
    this.timers = timers;
    maxInlineRecordCount =
        context.getServices().getSettings().admissionPolicy() == AdmissionPolicy.NONE
            ? 0
            : MAX_INLINE_RECORDS;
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
                () -> scheduleDeferredGroups(context.getNowNanos())));
    readRate = new RateMeter(context.getNowNanos());
    reads =
        new ReadQueue(
            context,
            stages,
            (query, onFolded) -> views.getErasedRows().foldRow(stages.log(), query, onFolded));
    basePurger =
        new BasePurger(context, BaseDirectory.forReplica(context.getRuntime().files(), partition));
    rejectedRecords = new RejectedRecordReader(context, log);
    positions = new PositionFinder(context, log, reads, this::onPositionFound);
    views.addPartition(stages);
    feeds.addPartition(stages, this::scheduleStages);
  }

  /** Returns false for a split's child that the routing table does not list. */
  boolean isListed() {
    return partition < context.getPartitionCount();
  }

  /** Returns null unless the replica is a child of the current split, or of a discarded one. */
  private NodeReport.@Nullable ChildState findChildState() {
    if (partition < context.getSplit().parentCount()) {
      return null;
    }
    if (!log.isIndependentOfParent()
        || findBlockedReason() != null
        || getIndexWatermark().computeBoundNanos(context.getNowNanos()) > FreshnessBudget.NANOS / 2
        || (!isListed() && !views.areActiveRowsWarm(partition))) {
      return NodeReport.ChildState.BEHIND;
    }
    return log.getSplitChild().isCopying()
        ? NodeReport.ChildState.READY
        : NodeReport.ChildState.SWITCHED;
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

  boolean hasWaitingReads() {
    return reads.hasWaitingReads() || positions.hasSearches();
  }

  RejectedRecordReader getRejectedRecords() {
    return rejectedRecords;
  }

  Watermark getIndexWatermark() {
    return index.getMark().watermark();
  }

  /** Returns the watermark of a read, which would apply the pending records first. */
  Watermark getServedWatermark() {
    return hasOnlyPendingWork() ? log.getMark().watermark() : getIndexWatermark();
  }

  private boolean hasOnlyPendingWork() {
    return hasPendingWork && !hasBacklog;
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
        || hasWaitingReads()
        || context.hasIndexNodes()
        || log.getMark().getOffset() - scheduledOffset > maxInlineRecordCount) {
      scheduleStages();
    }
  }

  private void onPositionFound() {
    if (!isPositionStepScheduled) {
      isPositionStepScheduled = true;
      scheduler.scheduleAction(Priority.POSITION, this::runPositionStep);
    }
  }

  /** Applies one batch, which usually has all records before the positions. */
  private void runPositionStep(long nowNanos) {
    isPositionStepScheduled = false;
    hasPendingWork = true;
    runPendingWork(nowNanos);
    if (reads.hasWaitingReads()) {
      requestTicks();
    }
  }

  private void scheduleStages() {
    long logOffset = log.getMark().getOffset();
    if (logOffset != scheduledOffset) {
      requestTicks();
    }
    scheduledOffset = logOffset;
    hasPendingWork = false;
    if (!isScheduled) {
      isScheduled = true;
      boolean isLate =
          hasBacklog
              && getIndexWatermark().computeBoundNanos(context.getNowNanos())
                  > FreshnessBudget.NANOS;
      scheduler.scheduleStep(isLate ? Priority.CATCH_UP : Priority.STAGE, this::runStages);
    }
  }

  private void scheduleDeferredGroups(long nowNanos) {
    if (getLiveGroups().updateGroups(nowNanos)) {
      Priority priority =
          getLiveGroups().hasActiveWork() ? Priority.CATCH_UP : Priority.INACTIVE_GROUP;
      if (scheduledGroupSteps.add(priority)) {
        scheduler.scheduleAction(priority, stepNanos -> runDeferredGroups(priority, stepNanos));
      }
    }
  }

  private void runDeferredGroups(Priority priority, long nowNanos) {
    scheduledGroupSteps.remove(priority);
    getLiveGroups().advanceGroups(priority == Priority.CATCH_UP, scheduler::hasTimeLeft, nowNanos);
    reads.answerWaitingReads(nowNanos);
    scheduleDeferredGroups(nowNanos);
  }

  @Override
  public long getProcessedIndex() {
    return Math.min(
        getLiveGroups().getProcessedIndex(context.getNowNanos()),
        feeds.getConsumedIndex(partition));
  }

  @Override
  public boolean isServing() {
    return getIndexWatermark().hasProof()
        && views.isServing(partition)
        && !getLiveGroups().hasJoiningActiveGroup();
  }

  @Override
  public boolean hasColdRows() {
    return views.hasColdActiveRows(partition);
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

  private void skipCompactedEntries() {
    if (processor.getMark().index() < getGroup().getSnapshot().index()) {

      views.detachViews(partition);
      processor.skipTo(log.getSnapshotWatermark());
      index.skipTo(log.getSnapshotWatermark());
    }
  }

  /** Moves one batch from the processor to the index's queue, and returns whether it had one. */
  private boolean processBatch(long nowNanos) {
    skipCompactedEntries();
    IndexBatch batch = index.hasQueueSpace() ? processor.processNextBatch(nowNanos) : null;
    if (batch != null) {
      index.enqueueBatch(batch);
    }
    return batch != null;
  }

  /** Moves one batch through each stage, to reads and index nodes. Returns whether any had one. */
  private boolean runStages(long nowNanos) {
    if (isDeleted) {
      return false;
    }
    boolean hasProcessed = processBatch(nowNanos);
    boolean hasCommitted = index.commitNextBatch(nowNanos) != null;
    positions.searchStoredCopies(nowNanos);
    if (hasCommitted) {
      updateBacklog(nowNanos);
      reads.answerWaitingReads(nowNanos);
    } else {
      reads.answerPositionReads();
    }
    int fedCount = feeds.sendBatches(partition, nowNanos);
    isScheduled = hasProcessed || hasCommitted || fedCount > 0;
    return isScheduled;
  }

  @Override
  public void leaveIdleState() {
    timers.setIdle(partition, false);
  }

  @Override
  public void requestTicks() {
    timers.requestTick(partition);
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
    if (!hasPendingWork || isDeleted) {
      return;
    }
    hasPendingWork = false;
    batchNanos = nowNanos;
    scheduledOffset = log.getMark().getOffset();
    // A group that was promoted since the last batch must be part of this one.
    getLiveGroups().updateGroups(nowNanos);
    processBatch(nowNanos);
    index.commitNextBatch(nowNanos);
    scheduleDeferredGroups(nowNanos);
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
      leaveIdleState();
      if (positions.hasSearches()) {
        requestTicks();
        scheduleStages();
      }
      return;
    }
    refreshWatermarks(context.getNowNanos());
    reads.submitRead(read, reply);
    if (reads.hasWaitingReads()) {
      requestTicks();
    }
  }

  void onTick(long nowNanos) {
    log.onTick(nowNanos);
    rejectedRecords.onTick(nowNanos);
    positions.failOverdueReads(nowNanos);
    boolean defersBatch = canDeferBatch(nowNanos);
    if (defersBatch) {
      caughtUpNanos = nowNanos;
    } else {
      runPendingWork(nowNanos);
      scheduleDeferredGroups(nowNanos);
      checkBacklog(nowNanos);
    }
    // Index nodes get a watermark in every tick, since their reads cannot refresh it.
    if (isScheduled
        || context.hasIndexNodes()
        || reads.hasWaitingReads()
        || rejectedRecords.hasPendingQueries()
        || positions.needsTicks()
        || !log.isQuiescent(nowNanos)) {
      requestTicks();
    } else if (!hasBacklog
        && !defersBatch
        && scheduledGroupSteps.isEmpty()
        && log.tryBecomeIdle()) {
      idleStateCode = computeStateCode();
      timers.setIdle(partition, true);
    } else {
      leaveIdleState();
    }
  }

  /** A read applies the pending records first, so a paced tick leaves them for a larger batch. */
  private boolean canDeferBatch(long nowNanos) {
    return hasOnlyPendingWork()
        && !reads.hasWaitingReads()
        && nowNanos - batchNanos
            < PACING_INTERVALS_PER_BATCH * context.getReplication().getPacingIntervalNanos();
  }

  /** Encodes the facts whose change the node reports at once. The code is odd while it serves. */
  long getStateCode() {
    return isIdle() ? idleStateCode : computeStateCode();
  }

  /** An idle replica was fresh at its last tick, and its links have been timely since. */
  boolean isIdle() {
    return timers.isIdle(partition);
  }

  private long computeStateCode() {
    boolean isOverBudget =
        (hasBacklog || !log.isQuiescent(context.getNowNanos()))
            && getIndexWatermark().computeBoundNanos(context.getNowNanos()) > FreshnessBudget.NANOS;
    long leaderState = getGroup().isLeader() ? 1 + getGroup().getSettledEpoch() : 0;
    return 2
            * Hashing.komihash5_0()
                .hashLongLongLongToLong(
                    partition,
                    2 * leaderState + (isOverBudget ? 1 : 0),
                    String.valueOf(findChildState()).hashCode())
        + (findBlockedReason() == null ? 1 : 0);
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
    String metadataFailure = context.findMetadataFailure();
    String reason = metadataFailure == null ? getGroup().getBlockedReason() : metadataFailure;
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
    Watermark watermark = getServedWatermark();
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
        watermark.equals(log.getMark().watermark()) ? Stage.LOG : stages.findSlowestStage(nowNanos),
        log.getHistory().getDiskBytes(),
        watermark.offset(),
        readRate.measureRatePerSecond(nowNanos),
        getLiveGroups().collectFailedEventCounts(),
        views.listLaggingGroupIds(partition),
        startTimesByViewId.entrySet().stream()
            .filter(view -> !canExcludeEvents(view.getValue()))
            .map(Map.Entry::getKey)
            .toList(),
        log.getHistory().hasWaitedForSpace(computeSpaceTimeoutNanos()),
        findChildState(),
        log.getRewrittenErasureId(),
        Math.min(log.getPurgedErasureId(), basePurger.pollPurgedId()),
        log.getErasedIds().getCollectedId(),
        log.getErasedIds().getEvents());
  }

  /** An unfinished move loses little by another receiver, and a drain may wait for it. */
  private long computeSpaceTimeoutNanos() {
    long delayMillis = context.getServices().getSettings().replacementDelayMillis();
    ClusterMetadata metadata = context.getMetadata();
    return TimeUnit.MILLISECONDS.toNanos(
        metadata != null && metadata.getPlacement(partition).isMoving()
            ? Math.min(delayMillis, MOVE_SPACE_TIMEOUT_MILLIS)
            : delayMillis);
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
    if (reason == null) {
      reason = getGroup().findRestartedPeerReason();
    }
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
