package io.freshpipe.core.view;

import io.freshpipe.core.control.NodeReport;
import io.freshpipe.core.feature.ViewRows;
import io.freshpipe.core.freshness.IndexedWatermark;
import io.freshpipe.core.partition.PartitionHost;
import io.freshpipe.core.partition.PartitionLog;
import io.freshpipe.core.runtime.SlicedTask;
import io.freshpipe.core.runtime.TaskExecutor;
import io.freshpipe.core.runtime.WorkClass;
import io.freshpipe.core.view.BuildStatus.Phase;
import io.freshpipe.core.view.BuildTask.FinalCheckpoint;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.ViewState;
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
 * value. During a replay, {@link SharedBuild} may supply the checkpoint from another replica.
 */
final class ViewReplica {
  private static final Logger LOGGER = LoggerFactory.getLogger(ViewReplica.class);
  private static final long UNKNOWN_OFFSET = -1;
  private static final long MAX_JOIN_RECORDS = 512;
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long CHECKPOINT_RETRY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Records that a peer has folded count this much as progress, until they are loaded here. */
  private static final double SUPPLIED_PROGRESS_SHARE = 0.98;

  private final PartitionHost host;
  private final PartitionStages stages;
  private final PartitionLog log;
  private final ReplayJob job;
  private final Runnable onTaskEnded;
  private final BuildInput input;
  private final SharedBuild sharing;
  private long checkpointOffset = UNKNOWN_OFFSET;
  private long checkpointRowBytes;
  // The offset of the last checkpoint that exists only to be shipped, or 0.
  private long transientOffset;
  private boolean hasAskedPeers;
  // The rows while they are off the live path. While a task runs, that task owns them.
  private @Nullable ViewBuild build;
  private TaskExecutor.@Nullable Handle task;
  private @Nullable WorkClass taskClass;
  // Why the running task folds into new rows; null for any other task.
  private @Nullable BuildPriority firstPassPriority;
  private boolean isAttached;
  private boolean isActive;
  private long retryNanos;
  private long joinedCount;

  ViewReplica(
      PartitionHost host,
      PartitionStages stages,
      ReplayJob job,
      BuildStatus.Sender sender,
      Runnable onTaskEnded) {
    this.host = host;
    this.stages = stages;
    this.log = stages.log();
    this.job = job;
    this.onTaskEnded = onTaskEnded;
    input = new BuildInput(host, log, job);
    sharing = new SharedBuild(host, log, job, sender, this::adoptCheckpoint);
  }

  boolean isAttached() {
    return isAttached;
  }

  boolean isCheckpointing() {
    return isAttached && task != null;
  }

  /**
   * Returns the offset after which history is needed for this view to serve. A running task needs
   * none, and may be copying or loading the checkpoint that replaces it.
   */
  long getUrgentAfterOffset() {
    return isAttached
            || task != null
            || job.getState() != ViewState.READY
            || checkpointOffset == UNKNOWN_OFFSET
            || !(hasAskedPeers || build != null)
        ? Long.MAX_VALUE
        : getResumeOffset();
  }

  /** Returns whether the search for a local checkpoint is running. */
  boolean isLocating() {
    return task != null && checkpointOffset == UNKNOWN_OFFSET;
  }

  long getInputCount() {
    return input.estimateCount();
  }

  NodeReport.ViewPartition createReport() {
    long foldedCount = getFoldedCount();
    if (isAttached) {
      return new NodeReport.ViewPartition(stages.partition(), true, foldedCount, foldedCount);
    }
    long suppliedCount = sharing.getSuppliedCount();
    // The status shows the highest total of any replica, so an upper bound would distort it.
    long totalCount = input.estimateKnownCount();
    return new NodeReport.ViewPartition(
        stages.partition(),
        false,
        Math.max(foldedCount, (long) (suppliedCount * SUPPLIED_PROGRESS_SHARE)),
        Math.max(Math.max(foldedCount, suppliedCount), totalCount));
  }

  /** Returns whether a peer is folding the partition for this replica. */
  boolean isWaitingForPeer() {
    return isWaiting() && sharing.hasFoldingPeer();
  }

  /** Returns whether the status may change what this node does next. */
  boolean receiveStatus(int peerId, BuildStatus status) {
    return sharing.receiveStatus(peerId, status) && !isAttached;
  }

  /** Reviews the peers' builds. Called every 100 to 500 ms. */
  void measurePeers() {
    if (job.isShared()) {
      sharing.measurePeers(getInputCount(), input.estimateCountAfter(checkpointOffset));
    } else {
      sharing.reset();
      deleteTransientCheckpoint();
    }
  }

  /** Returns whether the replica has no rows yet, and no task that builds them. */
  boolean isWaiting() {
    return getPhase() == Phase.WAITING;
  }

  void sendStatusIfDue() {
    if (build != null && build.getCheckpoint().offset() > 0) {
      checkpointRowBytes = build.getCheckpoint().rowBytes();
    }
    if (job.isShared() && sharing.isStatusDue(getPhase())) {
      sharing.sendStatus(
          new BuildStatus(
              job.getViewId(),
              stages.partition(),
              getPhase(),
              job.hasSharedFolds(),
              getFoldedCount(),
              Math.max(checkpointOffset, build == null ? 0 : build.getCheckpoint().offset()),
              checkpointRowBytes));
    }
  }

  /**
   * Takes the next step toward the live path, unless that is a new build. Then it returns the
   * priority with which to call {@link #startBuild}.
   *
   * @param canStartBuild false if no new build could start now, which makes the call cheap
   */
  @Nullable BuildPriority continueBuild(boolean canStartBuild) {
    if (task != null && taskClass == WorkClass.REPLAY && job.getWorkClass() != WorkClass.REPLAY) {
      discardBuild();
    }
    if (isAttached || host.getNowNanos() < retryNanos || !input.isUsable() || job.isPaused()) {
      return null;
    }
    if (job.isShared() && checkpointOffset != UNKNOWN_OFFSET) {
      continueSharing();
    }
    boolean needsBuild = build == null && checkpointOffset != UNKNOWN_OFFSET;
    return task == null && (canStartBuild || !needsBuild) ? startNextStep() : null;
  }

  /** Starts the build that {@link #continueBuild} has asked for. */
  void startBuild(BuildPriority priority) {
    setActive(true);
    setFirstPassPriority(build == null ? priority : null);
    FinalCheckpoint finalCheckpoint = selectFinalCheckpoint();
    ViewBuild taskBuild = build == null ? input.createEmptyBuild() : build;
    build = taskBuild;
    taskBuild.setCapWeight(isFoldingForPeers() ? sharing.computeCapWeight() : 1);
    long startNanos = host.getNowNanos();
    long remainingCount = input.estimateCountAfter(checkpointOffset);
    submitTask(
        job.getWorkClass(),
        input.createBuildTask(
            taskBuild, checkpointOffset, stages.index().getMark(), finalCheckpoint),
        result -> {
          if (isFoldingForPeers()) {
            job.recordSharedFold(
                remainingCount,
                host.getNowNanos() - startNanos,
                result.checkpointOffset() > checkpointOffset);
          }
          setFirstPassPriority(null);
          sharing.cancelCopy();
          checkpointOffset = result.checkpointOffset();
          transientOffset = result.isCheckpointTransient() ? checkpointOffset : transientOffset;
          sendStatusIfDue();
        });
  }

  /** Writes a new checkpoint from the old one and history if that is worthwhile now. */
  boolean startCheckpointIfDue() {
    ViewRows rows = stages.index().findRows(job.getViewId());
    long sealedOffset = log.getSealedMark().getOffset();
    if (rows == null
        || task != null
        || host.getNowNanos() < retryNanos
        || !host.getLimits().hasRoomForRows(rows.getMemoryBytes())
        || !CheckpointCosts.shouldWrite(
            sealedOffset - checkpointOffset, rows.getMemoryBytes(), input.getMinCheckpointRecords())
        || !log.getHistory().covers(checkpointOffset, sealedOffset)) {
      return false;
    }
    retryNanos = host.getNowNanos() + CHECKPOINT_RETRY_NANOS;
    submitTask(
        WorkClass.MAINTENANCE,
        input.createRefreshTask(checkpointOffset, stages.index().getMark().getSourceTime()),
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
    sharing.reset();
  }

  private @Nullable BuildPriority startNextStep() {
    long sealedOffset = log.getSealedMark().getOffset();
    long indexOffset = stages.index().getMark().getOffset();
    if (sealedOffset == 0 && checkpointOffset == UNKNOWN_OFFSET && indexOffset == 0) {
      checkpointOffset = 0;
    }
    long resumeOffset = getResumeOffset();
    if (checkpointOffset == UNKNOWN_OFFSET) {
      locateCheckpoint(input.createLocalSearch());
    } else if (build == null
        && !hasAskedPeers
        && !job.isShared()
        && (!input.isCompleteAfter(resumeOffset) || input.shouldQueryPeers(resumeOffset))) {
      hasAskedPeers = true;
      locateCheckpoint(input.createPeerSearch(resumeOffset));
    } else if (!input.isCompleteAfter(resumeOffset)) {
      setActive(false);
    } else if (resumeOffset > indexOffset
        || stages.index().getMark().index() < log.getGroup().getSnapshot().index()) {
      // The index has yet to reach the checkpoint, or to leave entries that are compacted.
      setActive(false);
    } else if (indexOffset == 0 || canJoinFrom(resumeOffset, indexOffset)) {
      joinLivePath();
    } else if (host.getLimits().isRowMemoryFull()) {
      return null;
    } else if (isActive) {
      startBuild(BuildPriority.LOCAL);
    } else {
      return selectPriority();
    }
    return null;
  }

  private @Nullable BuildPriority selectPriority() {
    return build == null
            && job.isShared()
            && CheckpointCosts.shouldTransferCheckpoint(
                input.estimateCountAfter(checkpointOffset), 0, input.getMinCheckpointRecords())
        ? sharing.selectPriority(checkpointOffset)
        : BuildPriority.LOCAL;
  }

  /** Gives up a fold that a peer has overtaken, and starts a copy that is due. */
  private void continueSharing() {
    if (build != null && isFoldingForPeers()) {
      if (firstPassPriority != BuildPriority.TAKEOVER
          && sharing.isPeerAhead(build.getFoldedCount())) {
        discardBuild();
        return;
      }
      build.setCapWeight(sharing.computeCapWeight());
    }
    if (getPhase() != Phase.BUILT) {
      sharing.startCopyIfCheaper(
          checkpointOffset, stages.index().getMark().getOffset(), getInputCount(), build);
    }
  }

  /** Continues from a checkpoint that was copied from a peer, unless {@code offset} is 0. */
  private void adoptCheckpoint(long offset, boolean isTransient) {
    if (offset > 0) {
      discardBuild();
      checkpointOffset = offset;
      transientOffset = isTransient ? offset : 0;
      CheckpointFile newest = new CheckpointFile(stages.partition(), job.getViewId(), offset);
      DeleteCheckpointsTask.createForOlder(host.getRuntime().files(), newest).submitTo(host);
    }
    onTaskEnded.run();
  }

  /** Frees the memory of a checkpoint that no peer waits for any more. */
  private void deleteTransientCheckpoint() {
    if (transientOffset > 0 && transientOffset == checkpointOffset && isAttached && task == null) {
      CheckpointFile file =
          new CheckpointFile(stages.partition(), job.getViewId(), checkpointOffset);
      new DeleteCheckpointsTask(host.getRuntime().files(), stages.partition(), file::equals)
          .submitTo(host);
      checkpointOffset = 0;
      transientOffset = 0;
    }
  }

  /** Work under a rate cap is always saved, since repeating it would take as long again. */
  private FinalCheckpoint selectFinalCheckpoint() {
    if (job.isCapped() && (isFoldingForPeers() || (build == null && checkpointOffset == 0))) {
      return FinalCheckpoint.ALWAYS;
    }
    return isFoldingForPeers() ? FinalCheckpoint.FOR_PEERS : FinalCheckpoint.FOR_RESTART;
  }

  private Phase getPhase() {
    if (firstPassPriority != null) {
      return Phase.FOLDING;
    }
    return isAttached || build != null ? Phase.BUILT : Phase.WAITING;
  }

  private boolean isFoldingForPeers() {
    return firstPassPriority != null && firstPassPriority != BuildPriority.LOCAL;
  }

  private void setFirstPassPriority(@Nullable BuildPriority priority) {
    job.addSharedFolds(isFoldingForPeers() ? -1 : 0);
    firstPassPriority = priority;
    job.addSharedFolds(isFoldingForPeers() ? 1 : 0);
  }

  private long getFoldedCount() {
    return build == null || isAttached ? joinedCount : build.getFoldedCount();
  }

  private long getResumeOffset() {
    return build == null ? checkpointOffset : build.getOffset();
  }

  private boolean canJoinFrom(long resumeOffset, long indexOffset) {
    return build != null
        && resumeOffset >= log.getSnapshotWatermark().getOffset()
        && indexOffset - resumeOffset <= MAX_JOIN_RECORDS;
  }

  private void locateCheckpoint(LocateCheckpointTask search) {
    submitTask(job.getWorkClass(), search, offset -> checkpointOffset = offset);
  }

  private void joinLivePath() {
    if (!stages.index().isQueueEmpty()) {
      return;
    }
    IndexedWatermark indexMark = stages.index().getMark();
    ViewBuild joiningBuild = build == null ? input.createEmptyBuild() : build;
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
    sharing.cancelCopy();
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
                  if (failure instanceof MalformedDataException) {
                    sharing.rejectCheckpoint(checkpointOffset);
                  }
                  resetBuild();
                  retryNanos = host.getNowNanos() + RETRY_NANOS;
                });
  }

  private void discardBuild() {
    if (task == null && build != null) {
      closeInBackground(build);
    }
    cancelTask();
    resetBuild();
  }

  /** Starts over from whatever checkpoint is on disk; for attached rows, from history. */
  private void resetBuild() {
    build = null;
    checkpointOffset = isAttached ? 0 : UNKNOWN_OFFSET;
    hasAskedPeers = false;
    setFirstPassPriority(null);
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
}
