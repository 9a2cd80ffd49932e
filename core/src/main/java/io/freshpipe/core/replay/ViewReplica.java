package io.freshpipe.core.replay;

import io.freshpipe.core.control.NodeReport;
import io.freshpipe.core.feature.ViewProgram;
import io.freshpipe.core.feature.ViewRows;
import io.freshpipe.core.freshness.LogMark;
import io.freshpipe.core.history.HistorySnapshot;
import io.freshpipe.core.history.SegmentRange;
import io.freshpipe.core.partition.PartitionHost;
import io.freshpipe.core.partition.PartitionLog;
import io.freshpipe.core.runtime.SlicedTask;
import io.freshpipe.core.runtime.TaskExecutor;
import io.freshpipe.core.runtime.WorkClass;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.record.RecordBatch;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings one view version in one partition onto the live path, and keeps its checkpoint recent.
 *
 * <p>It locates a checkpoint, then runs {@link BuildTask}s until only a few records separate the
 * rows from the index. It folds those on the event loop, and attaches the rows at exactly the
 * index's offset. The rows are the version's own until then, so a replay cannot overwrite a live
 * value.
 */
final class ViewReplica {
  private static final Logger LOGGER = LoggerFactory.getLogger(ViewReplica.class);
  private static final long UNKNOWN_OFFSET = -1;
  private static final long MAX_JOIN_RECORDS = 512;
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long CHECKPOINT_RETRY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final PartitionHost host;
  private final PartitionStages stages;
  private final PartitionLog log;
  private final ReplayJob job;
  private final Runnable onTaskEnded;
  private long checkpointOffset = UNKNOWN_OFFSET;
  private boolean hasAskedPeers;
  // The rows while they are off the live path. While a task runs, that task owns them.
  private @Nullable ViewBuild build;
  private TaskExecutor.@Nullable Handle task;
  private @Nullable WorkClass taskClass;
  private boolean isAttached;
  private boolean isActive;
  private long retryNanos;
  private long cappedThroughOffset = UNKNOWN_OFFSET;
  private long joinedCount;
  private long estimatedCount = UNKNOWN_OFFSET;

  ViewReplica(PartitionHost host, PartitionStages stages, ReplayJob job, Runnable onTaskEnded) {
    this.host = host;
    this.stages = stages;
    this.log = stages.log();
    this.job = job;
    this.onTaskEnded = onTaskEnded;
  }

  boolean isAttached() {
    return isAttached;
  }

  boolean isCheckpointing() {
    return isAttached && task != null;
  }

  /** Returns the offset after which history is needed for this view to serve. */
  long getUrgentAfterOffset() {
    return isAttached
            || job.getState() != ViewState.READY
            || checkpointOffset == UNKNOWN_OFFSET
            || !(hasAskedPeers || build != null)
        ? Long.MAX_VALUE
        : getResumeOffset();
  }

  NodeReport.ViewPartition createReport() {
    long foldedCount = build == null || isAttached ? joinedCount : build.getFoldedCount();
    if (estimatedCount == UNKNOWN_OFFSET
        && job.isCompiled()
        && log.getHistory().isLoaded()
        && log.getMark().watermark().hasProof()) {
      estimatedCount = estimateInputCount(log, job.getProgram());
    }
    return new NodeReport.ViewPartition(
        stages.partition(),
        isAttached,
        foldedCount,
        isAttached ? foldedCount : Math.max(foldedCount, estimatedCount));
  }

  /** Takes the next step toward the live path. At most {@code maxBuildCount} of a job's run. */
  void continueBuild(int maxBuildCount) {
    if (task != null && taskClass == WorkClass.REPLAY && job.getWorkClass() != WorkClass.REPLAY) {
      discardBuild();
    }
    if (isAttached
        || task != null
        || host.getNowNanos() < retryNanos
        || !log.getHistory().isLoaded()
        || !log.getMark().watermark().hasProof()) {
      return;
    }
    if (job.getState() == ViewState.PAUSED
        || (!isActive && job.getActiveBuildCount() >= maxBuildCount)) {
      return;
    }
    if (log.getSealedMark().getOffset() == 0
        && checkpointOffset == UNKNOWN_OFFSET
        && stages.index().getMark().getOffset() == 0) {
      checkpointOffset = 0;
    }
    long resumeOffset = getResumeOffset();
    long indexOffset = stages.index().getMark().getOffset();
    if (checkpointOffset == UNKNOWN_OFFSET) {
      locateCheckpoint(List.of());
    } else if (resumeOffset < log.getBaseMark().getOffset()
        && !log.getHistory().covers(resumeOffset, log.getSealedMark().getOffset())) {
      setActive(false);
      if (build == null && !hasAskedPeers) {
        locateCheckpoint(log.getGroup().getHostPeerIds());
      }
    } else if (resumeOffset > indexOffset
        || stages.index().getMark().index() < log.getGroup().getBase().index()) {
      // The index has yet to reach the checkpoint, or to leave entries that are compacted.
      setActive(false);
    } else if (indexOffset == 0 || canJoinFrom(resumeOffset, indexOffset)) {
      joinLivePath();
    } else if (!host.getLimits().isRowMemoryFull()) {
      startBuild();
    }
  }

  /** Writes a new checkpoint from the old one and history if that is worthwhile now. */
  boolean startCheckpointIfDue() {
    ViewRows rows = stages.index().findRows(job.getViewId());
    long sealedOffset = log.getSealedMark().getOffset();
    if (rows == null
        || task != null
        || host.getNowNanos() < retryNanos
        || !host.getLimits().hasRoomForRows(rows.getMemoryBytes())
        || !BuildTask.isCheckpointWorthwhile(
            sealedOffset - checkpointOffset,
            rows,
            host.getLimits().getTuning().minCheckpointRecords())
        || !log.getHistory().covers(checkpointOffset, sealedOffset)) {
      return false;
    }
    retryNanos = host.getNowNanos() + CHECKPOINT_RETRY_NANOS;
    submitTask(
        WorkClass.MAINTENANCE,
        createTask(createEmptyBuild(), checkpointOffset, sealedOffset, List.of(), true),
        result -> {
          retryNanos = result.checkpointOffset() > checkpointOffset ? 0 : retryNanos;
          checkpointOffset = result.checkpointOffset();
          closeInBackground(result.build());
        });
    return true;
  }

  /** Takes the rows off the live path, to catch up from history. */
  void leaveLivePath() {
    ViewRows rows = stages.index().detachRows(job.getViewId());
    if (rows != null) {
      cancelTask();
      stages.processor().detachView(job.getViewId());
      isAttached = false;
      retryNanos = 0;
      build =
          new ViewBuild(job.getProgram(), rows, stages.index().getMark().getOffset(), joinedCount);
      // The cancelled task may have replaced the checkpoint, which these rows do not need.
      checkpointOffset = Math.min(checkpointOffset, build.getOffset());
    }
  }

  /** Frees the rows. The version can be built again afterwards. */
  void release() {
    leaveLivePath();
    discardBuild();
  }

  private long getResumeOffset() {
    return build == null ? checkpointOffset : build.getOffset();
  }

  private boolean canJoinFrom(long resumeOffset, long indexOffset) {
    return build != null
        && resumeOffset >= log.getBaseMark().getOffset()
        && indexOffset - resumeOffset <= MAX_JOIN_RECORDS;
  }

  private void locateCheckpoint(List<Integer> peerIds) {
    hasAskedPeers = !peerIds.isEmpty();
    submitTask(
        job.getWorkClass(),
        new LocateCheckpointTask(host.getRuntime(), stages.partition(), job.getViewId(), peerIds),
        offset -> checkpointOffset = offset);
  }

  private void startBuild() {
    setActive(true);
    LogMark indexMark = stages.index().getMark();
    boolean isFirstPass = build == null;
    if (cappedThroughOffset == UNKNOWN_OFFSET) {
      cappedThroughOffset = indexMark.getOffset();
    }
    long resumeOffset = getResumeOffset();
    long historyEndOffset =
        resumeOffset < log.getBaseMark().getOffset()
            ? log.getSealedMark().getOffset()
            : resumeOffset;
    ViewBuild taskBuild = build == null ? createEmptyBuild() : build;
    build = taskBuild;
    BuildTask buildTask =
        createTask(
            taskBuild,
            resumeOffset,
            historyEndOffset,
            log.collectBatches(historyEndOffset, indexMark.index()),
            isFirstPass && job.isCapped());
    submitTask(
        job.getWorkClass(), buildTask, result -> checkpointOffset = result.checkpointOffset());
  }

  private BuildTask createTask(
      ViewBuild taskBuild,
      long afterOffset,
      long throughOffset,
      List<RecordBatch> batches,
      boolean forcesCheckpoint) {
    HistorySnapshot history = log.getHistory().pinSnapshot();
    List<SegmentRange> ranges =
        afterOffset < throughOffset ? history.getRanges(afterOffset, throughOffset) : List.of();
    return new BuildTask(
        host.getRuntime(),
        job,
        taskBuild,
        new BuildTask.Plan(
            stages.partition(),
            checkpointOffset,
            history,
            ranges,
            batches,
            stages.index().getMark().getSourceTime(),
            cappedThroughOffset,
            host.getLimits().getTuning().minCheckpointRecords(),
            forcesCheckpoint));
  }

  private void joinLivePath() {
    if (!stages.index().isQueueEmpty()) {
      return;
    }
    LogMark indexMark = stages.index().getMark();
    ViewBuild joiningBuild = build == null ? createEmptyBuild() : build;
    log.collectBatches(joiningBuild.getOffset(), indexMark.index())
        .forEach(batch -> joiningBuild.foldBatch(batch, indexMark.getSourceTime()));
    if (joiningBuild.getOffset() != indexMark.getOffset()) {
      throw new IllegalStateException(
          "partition "
              + stages.partition()
              + ": view "
              + job.getViewId()
              + " is at offset "
              + joiningBuild.getOffset()
              + ", but the index at "
              + indexMark.getOffset());
    }
    stages.index().attachRows(job.getViewId(), joiningBuild.getRows());
    stages.processor().attachView(joiningBuild.getProjection());
    joinedCount = joiningBuild.getFoldedCount();
    build = null;
    isAttached = true;
    setActive(false);
  }

  private <T> void submitTask(WorkClass workClass, SlicedTask<T> work, Consumer<T> onSuccess) {
    taskClass = workClass;
    task =
        host.getScheduler()
            .submitTask(
                workClass,
                job.getViewId(),
                work,
                result -> {
                  task = null;
                  onSuccess.accept(result);
                  onTaskEnded.run();
                },
                failure -> {
                  LOGGER.warn(
                      "partition {}: building view {} failed, and will be retried: {}",
                      stages.partition(),
                      job.getViewId(),
                      failure.toString());
                  task = null;
                  forgetBuild();
                  retryNanos = host.getNowNanos() + RETRY_NANOS;
                });
  }

  private void discardBuild() {
    if (task == null && build != null) {
      closeInBackground(build);
    }
    cancelTask();
    forgetBuild();
  }

  /** Starts over from whatever checkpoint is on disk; for attached rows, from history. */
  private void forgetBuild() {
    build = null;
    checkpointOffset = isAttached ? 0 : UNKNOWN_OFFSET;
    hasAskedPeers = false;
    setActive(false);
  }

  private void closeInBackground(ViewBuild unusedBuild) {
    RowDisposal.closeInBackground(host, job.getViewId(), unusedBuild.getRows());
  }

  private void cancelTask() {
    if (task != null) {
      task.cancel();
      task = null;
    }
  }

  private void setActive(boolean active) {
    if (active != isActive) {
      isActive = active;
      job.addActiveBuilds(active ? 1 : -1);
    }
  }

  private ViewBuild createEmptyBuild() {
    return new ViewBuild(
        job.getProgram(), new ViewRows(job.getProgram(), host.getLimits().getRowMemory()), 0, 0);
  }

  /** Counts the view's inputs in history, and assumes the same share of the log's tail. */
  static long estimateInputCount(PartitionLog log, ViewProgram program) {
    long sealedOffset = log.getSealedMark().getOffset();
    long tailCount = log.getMark().getOffset() - sealedOffset;
    if (sealedOffset == 0 || !log.getHistory().covers(0, sealedOffset)) {
      return log.getMark().getOffset();
    }
    long inputCount = 0;
    try (HistorySnapshot history = log.getHistory().pinSnapshot()) {
      for (SegmentRange range : history.getRanges(0, sealedOffset)) {
        for (int streamId : program.getStreamIds()) {
          inputCount += range.getRecordCount(streamId, program.getDefinition().entityId());
        }
      }
    }
    return inputCount
        + (long)
            (tailCount * ((double) inputCount / Math.max(1, log.getHistory().getRecordCount())));
  }
}
