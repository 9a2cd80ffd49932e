package io.freshpipe.core.view;

import io.freshpipe.core.freshness.IndexedWatermark;
import io.freshpipe.core.partition.PartitionHost;
import io.freshpipe.core.partition.PartitionLog;
import io.freshpipe.core.runtime.SlicedTask;
import io.freshpipe.core.runtime.TaskExecutor;
import io.freshpipe.core.runtime.WorkClass;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One view version in one partition of a replica that keeps no live rows. On request, it brings the
 * checkpoint up to the log's tail, and pins the entries after it while an index node loads it.
 * Between requests it keeps the checkpoint recent, as maintenance.
 */
final class CheckpointExport {
  static final long NO_PIN = Long.MAX_VALUE;

  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointExport.class);
  private static final long UNKNOWN = -1;
  private static final long MAX_REUSE_GAP_RECORDS = 512;
  private static final long REQUEST_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long PIN_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long REFRESH_RETRY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final PartitionHost host;
  private final int partition;
  private final PartitionLog log;
  private final ReplayJob job;
  private final BuildInput input;
  private final Runnable onTaskEnded;
  private long checkpointOffset = UNKNOWN;
  private long checkpointRowBytes;
  private long foldedCount;
  private long pinnedIndex = NO_PIN;
  private long requestedNanos;
  private long retryNanos;
  private long refreshRetryNanos;
  private boolean hasAskedPeers;
  private boolean needsVerification;
  private boolean isServedByAnotherCopy;
  // While a task runs, that task owns the rows.
  private @Nullable ViewBuild build;
  private TaskExecutor.@Nullable Handle task;
  private @Nullable WorkClass taskClass;

  CheckpointExport(
      PartitionHost host, int partition, PartitionLog log, ReplayJob job, Runnable onTaskEnded) {
    this.host = host;
    this.partition = partition;
    this.log = log;
    this.job = job;
    this.onTaskEnded = onTaskEnded;
    input = new BuildInput(host, log, job);
  }

  boolean isRunningTask() {
    return task != null;
  }

  boolean wasEverRequested() {
    return requestedNanos > 0;
  }

  /** Returns the log index after which entries must stay in memory, or {@link #NO_PIN}. */
  long getPinnedIndex() {
    return job.getState() != ViewState.PAUSED && isRequestedWithin(PIN_LIFETIME_NANOS)
        ? pinnedIndex
        : NO_PIN;
  }

  /** Returns the offset after which history is needed for an index node to serve. */
  long getUrgentAfterOffset() {
    return isRequested()
            && task == null
            && job.getState() == ViewState.READY
            && checkpointOffset != UNKNOWN
        ? getResumeOffset()
        : Long.MAX_VALUE;
  }

  CheckpointOffer handleRequest(
      boolean hasLoadFailed, boolean isServed, @Nullable String throttleReason) {
    isServedByAnotherCopy = isServed;
    pinnedIndex = isRequested() ? pinnedIndex : NO_PIN;
    requestedNanos = host.getNowNanos();
    needsVerification |= hasLoadFailed && task == null;
    if (!input.isUsable()) {
      return CheckpointOffer.NONE;
    }
    if (checkpointOffset == UNKNOWN && task == null && log.getMark().getOffset() == 0) {
      checkpointOffset = 0;
    }
    if (isOffered()) {
      pinnedIndex = pinnedIndex == NO_PIN ? log.getGroup().getSnapshot().index() : pinnedIndex;
      return new CheckpointOffer(checkpointOffset, foldedCount, foldedCount, null);
    }
    long count = build == null ? 0 : build.getFoldedCount();
    return new CheckpointOffer(
        CheckpointOffer.NOT_READY,
        count,
        Math.max(count, input.estimateKnownCount()),
        throttleReason);
  }

  /** Takes the next step toward an offer. At most {@code maxTaskCount} of a job's tasks run. */
  void continueExport(int maxTaskCount) {
    WorkClass expectedClass = isRequested() ? selectWorkClass() : WorkClass.MAINTENANCE;
    if ((task != null || build != null) && taskClass != expectedClass) {
      release();
    }
    if (isRequestedWithin(PIN_LIFETIME_NANOS)
        && job.getState() != ViewState.PAUSED
        && job.getActiveBuildCount() < maxTaskCount
        && !isOffered()) {
      startNextTask(expectedClass);
    }
  }

  /** Starts a step toward a newer checkpoint if that is worthwhile, and returns whether it did. */
  boolean startRefreshIfDue() {
    long recordCount = log.getSealedMark().getOffset() - Math.max(0, checkpointOffset);
    if (!isRequested()
        && job.getState() == ViewState.READY
        && host.getNowNanos() >= refreshRetryNanos
        && !host.getLimits().isUnderRowMemoryPressure()
        && CheckpointCosts.shouldWrite(
            recordCount, checkpointRowBytes, input.getMinCheckpointRecords())) {
      startNextTask(WorkClass.MAINTENANCE);
    }
    return task != null;
  }

  /** Stops the work in progress, and frees its rows. */
  void release() {
    if (task != null) {
      task.cancel();
      endTask();
    } else if (build != null) {
      RowDisposal.closeInBackground(host, job.getViewId(), build.getRows());
    }
    forgetCheckpoint();
  }

  /** While another copy serves the version, no read waits for the build, so it needs permits. */
  private WorkClass selectWorkClass() {
    return job.getWorkClass() == WorkClass.RECOVERY && isServedByAnotherCopy
        ? WorkClass.REPAIR
        : job.getWorkClass();
  }

  private boolean isRequested() {
    return isRequestedWithin(REQUEST_LIFETIME_NANOS);
  }

  private boolean isRequestedWithin(long nanos) {
    return wasEverRequested() && host.getNowNanos() - requestedNanos < nanos;
  }

  private boolean isOffered() {
    return task == null
        && build == null
        && !needsVerification
        && checkpointOffset >= log.getSnapshotWatermark().getOffset()
        && (pinnedIndex != NO_PIN
            || log.getMark().getOffset() - checkpointOffset <= MAX_REUSE_GAP_RECORDS);
  }

  private long getResumeOffset() {
    return build == null ? checkpointOffset : build.getOffset();
  }

  private void startNextTask(WorkClass workClass) {
    if (task != null || !input.isUsable() || host.getNowNanos() < retryNanos) {
      return;
    }
    long resumeOffset = getResumeOffset();
    if (checkpointOffset == UNKNOWN) {
      locateCheckpoint(workClass, input.createLocalSearch());
    } else if (build == null && !hasAskedPeers && input.shouldQueryPeers(resumeOffset)) {
      hasAskedPeers = true;
      locateCheckpoint(workClass, input.createPeerSearch(resumeOffset));
    } else if (resumeOffset <= log.getMark().getOffset()
        && input.isCompleteAfter(resumeOffset)
        && !host.getLimits().isRowMemoryFull()) {
      startBuild(workClass);
    }
  }

  private void locateCheckpoint(WorkClass workClass, LocateCheckpointTask search) {
    submitTask(
        workClass,
        search,
        offset -> {
          checkpointOffset = offset;
          // Only a build knows how many records a checkpoint holds, which a replay must report.
          needsVerification |= offset > 0 && job.getState() != ViewState.READY;
        });
  }

  private void startBuild(WorkClass workClass) {
    IndexedWatermark mark = log.getMark();
    // The first pass may take days, and a pin holds backfill back. A later pass is short.
    pinnedIndex = build == null ? NO_PIN : mark.index();
    build = build == null ? input.createEmptyBuild() : build;
    submitTask(
        workClass,
        input.createBuildTask(build, checkpointOffset, mark, BuildTask.FinalCheckpoint.ALWAYS),
        result -> finishPass(result, mark.index()));
  }

  private void finishPass(BuildTask.Result result, long foldedIndex) {
    checkpointOffset = result.checkpointOffset();
    checkpointRowBytes = result.build().getRows().getMemoryBytes();
    foldedCount = result.build().getFoldedCount();
    needsVerification = false;
    boolean isWritten = checkpointOffset == result.build().getOffset();
    if (!isWritten) {
      retryNanos = host.getNowNanos() + RETRY_NANOS;
      refreshRetryNanos = host.getNowNanos() + REFRESH_RETRY_NANOS;
    }
    boolean isContinuedByLog =
        isWritten && checkpointOffset >= log.getSnapshotWatermark().getOffset();
    pinnedIndex = isContinuedByLog ? foldedIndex : NO_PIN;
    if (isContinuedByLog || taskClass == WorkClass.MAINTENANCE) {
      RowDisposal.closeInBackground(host, job.getViewId(), result.build().getRows());
      build = null;
      hasAskedPeers = false;
    }
  }

  private <T> void submitTask(WorkClass workClass, SlicedTask<T> work, Consumer<T> onSuccess) {
    taskClass = workClass;
    job.addActiveBuilds(1);
    task =
        host.getScheduler()
            .submitTask(
                workClass,
                job.getViewId(),
                work,
                result -> {
                  endTask();
                  onSuccess.accept(result);
                  onTaskEnded.run();
                },
                failure -> {
                  LOGGER.warn(
                      "partition {}: a checkpoint of view {} failed, and will be retried: {}",
                      partition,
                      job.getViewId(),
                      failure.toString());
                  endTask();
                  forgetCheckpoint();
                  retryNanos = host.getNowNanos() + RETRY_NANOS;
                });
  }

  private void endTask() {
    task = null;
    job.addActiveBuilds(-1);
  }

  private void forgetCheckpoint() {
    build = null;
    checkpointOffset = UNKNOWN;
    foldedCount = 0;
    pinnedIndex = NO_PIN;
  }
}
