package io.freshpipe.core.serving.view;

import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.log.partition.PartitionLog;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.storage.rowstore.LiveRows;
import io.freshpipe.core.storage.rowstore.RowBase;
import io.freshpipe.protocol.message.ColdRanks;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The lifecycle of one program's rows in one partition, for a replay and a restart alike.
 *
 * <pre>
 * Unlocated ─► Locating ─► Waiting ─► Building ◄─► Built ─► Live
 * </pre>
 *
 * <p>{@link BuildTask}s run until only a few records separate the rows from the index. The rows
 * then attach, and fold the rest as a deferred group. They are private until then, so a replay
 * cannot overwrite a live value. During a replay, {@link SharedBuild} may supply the base from
 * another replica. Any failure leads back to {@code Unlocated}, and so to the newest base on disk.
 */
final class ViewReplica implements LiveRows.Owner {
  private static final Logger LOGGER = LoggerFactory.getLogger(ViewReplica.class);
  private static final long MAX_JOIN_RECORDS = 512;
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int FAILURES_PER_WARNING = 300;
  private static final long PEER_QUERY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Records that a peer has folded count this much as progress, until they are copied here. */
  private static final double SUPPLIED_PROGRESS_SHARE = 0.98;

  private final ViewHost host;
  private final PartitionStages stages;
  private final PartitionLog log;
  private final ReplayJob job;
  private final Runnable onTaskEnded;
  private final BuildInput input;
  private final SharedBuild sharing;
  private final BaseCleaner cleaner;
  private State state = new Unlocated();
  // A search lists the bases of all groups, so a new replay skips it.
  private boolean mayHaveBase;
  private boolean hasStartedEarly;

  // Whether the last search would have taken any newer base, to avoid the object store.
  private boolean hasAskedForAnyBase;
  private long retryNanos;
  private long failureCount;
  private @Nullable Exception lastFailure;
  private long nextPeerQueryNanos;

  private sealed interface State {}

  /** Nothing is in memory, and nothing is known about the disk. */
  private record Unlocated() implements State {}

  /** A task opens or migrates the newest base, or copies a peer's. */
  private record Locating(TaskExecutor.Handle task, WorkClass workClass) implements State {}

  /** A base is open, and waits for history, for a peer's build or for a free worker. */
  private record Waiting(RowBase base, boolean hasAskedPeers) implements State {
    /** Returns the offset after which records are needed. A migration needs all of them. */
    long getInputOffset() {
      return base.getSummary().needsMigration() ? 0 : base.getOffset();
    }
  }

  /**
   * A task owns {@code build}.
   *
   * @param priority why the first pass has started; null in a later pass
   */
  private record Building(
      TaskExecutor.Handle task,
      BuildTask work,
      WorkClass workClass,
      ViewBuild build,
      @Nullable BuildPriority priority)
      implements State {}

  /** The rows are at an offset that the index has had. */
  private record Built(ViewBuild build) implements State {}

  /** The index updates the rows, and merges write their bases. */
  private record Live(LiveRows rows, long joinedCount) implements State {}

  ViewReplica(
      ViewHost host,
      PartitionStages stages,
      ReplayJob job,
      boolean mayHaveBase,
      BuildStatus.Sender sender,
      Runnable onTaskEnded) {
    this.mayHaveBase = mayHaveBase;
    this.host = host;
    this.stages = stages;
    this.log = stages.log();
    this.job = job;
    this.onTaskEnded = onTaskEnded;
    input = new BuildInput(host, log, job);
    sharing = new SharedBuild(host, log, job, sender, this::adoptBase);
    cleaner = new BaseCleaner(host.getScheduler(), log, input.getDirectory(), job.getViewId());
  }

  @Override
  public long getAppliedOffset() {
    return stages.getGroupWatermark(job.getViewId()).offset();
  }

  @Override
  public boolean isActive() {
    return job.isActive() && !host.hasIndexNodes();
  }

  @Override
  public boolean servesReads() {
    return !host.hasIndexNodes();
  }

  @Override
  public int getReplicaRank() {
    return Math.clamp(host.findReplicaRank(stages.partition()), 0, ColdRanks.RANK_COUNT - 1);
  }

  @Override
  public int getColdRankMask() {
    return job.getColdRankMask();
  }

  @Override
  public long getMinReadOffset() {
    return stages.index().getMinReadOffset();
  }

  @Override
  public void onBaseWritten(long offset) {
    cleaner.deleteOlderBases(offset);
  }

  @Override
  public void onRowsLost() {
    job.recordLag();
    leaveLivePath();
  }

  boolean isAttached() {
    return state instanceof Live;
  }

  boolean isResident() {
    return state instanceof Live live && live.rows().getBase().isResident();
  }

  boolean isWarm() {
    return state instanceof Live live && live.rows().isWarm();
  }

  boolean isCaughtUp() {
    return isWarm() && !stages.groups().isLagging(job.getViewId(), host.getNowNanos());
  }

  @Nullable LiveRows findLiveRows() {
    return state instanceof Live live ? live.rows() : null;
  }

  /**
   * Returns the offset after which history is needed for this view to serve. A running task needs
   * none, and may be copying the base that replaces it.
   */
  long getUrgentAfterOffset() {
    if (!job.isRequired()) {
      return Long.MAX_VALUE;
    }
    return switch (state) {
      case Waiting waiting when waiting.hasAskedPeers() -> waiting.getInputOffset();
      case Built built -> built.build().getOffset();
      default -> Long.MAX_VALUE;
    };
  }

  /** Returns the offset after which a restart must fold history before it serves. */
  long getRequiredBaseOffset() {
    if (!job.isRequired()) {
      return Long.MAX_VALUE;
    }
    return state instanceof Live live ? live.rows().getBase().getOffset() : 0;
  }

  int getPartition() {
    return stages.partition();
  }

  /** Returns whether a copy has found no free slot since the previous call. */
  boolean takeCopyRefusal() {
    return sharing.takeCopyRefusal();
  }

  long getInputCount() {
    return input.estimateCount();
  }

  NodeReport.ViewPartition createReport() {
    if (state instanceof Live live) {
      return new NodeReport.ViewPartition(
          stages.partition(), isCaughtUp(), live.joinedCount(), live.joinedCount());
    }
    long foldedCount = getProgress().foldedCount();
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
    return sharing.receiveStatus(peerId, status) && !isAttached();
  }

  /** Reviews the peers' builds and the files. Called every 100 to 500 ms. */
  void runHousekeeping() {
    if (job.isPaused() ? isBlockingOtherWork() : exceedsHeapShare()) {
      resetState();
    }
    if (!isAttached() || !cleaner.isFinished()) {
      cleaner.deleteOlderBases(getProgress().baseOffset());
    }
    if (!job.isShared()) {
      sharing.reset();
    } else if (!isAttached()) {
      checkHistoryLoss();
      sharing.measurePeers(getInputCount(), input.estimateCountAfter(getProgress().baseOffset()));
    }
  }

  /** Only the leader replaces damaged objects, and so knows that it cannot. */
  private void checkHistoryLoss() {
    String reason =
        log.getGroup().isLeader() && isWaiting()
            ? log.getHistory().getUploads().findLossReason(lastFailure)
            : null;
    if (reason != null) {
      job.setFailure(reason);
    }
  }

  /** Returns whether no fold has started. */
  boolean isWaiting() {
    return getPhase() == BuildStatus.Phase.WAITING;
  }

  void sendStatusIfDue() {
    if (job.isShared() && sharing.isStatusDue(getPhase())) {
      ViewBuild.Progress progress = getProgress();
      sharing.sendStatus(
          new BuildStatus(
              job.getViewId(),
              stages.partition(),
              getPhase(),
              job.getRateCap().hasSharedFolds(),
              progress.foldedCount(),
              progress.baseOffset(),
              progress.baseBytes(),
              job.isAtRateCap(host.getNowNanos()),
              sharing.getOfferedMilliWorkers()));
    }
  }

  /**
   * Takes the next step toward the live path, unless that is a new build. Then it returns the
   * priority with which to call {@link #startBuild}.
   */
  @Nullable BuildPriority continueBuild() {
    sharing.withdrawOffer();
    if (hasTaskOfOtherClass(job.getWorkClass())) {
      resetState();
    }
    if (isAttached()
        || host.getNowNanos() < retryNanos
        || !(input.isUsable() || canStartEarly())
        || job.isPaused()
        || job.isPreempted()) {
      return null;
    }
    // Built rows go on, since only live rows have their chains merged.
    if (!(state instanceof Built)
        && !host.getRowStores().getMemory().canAddStore(job.isRequired())) {
      return null;
    }
    if (state instanceof Unlocated
        && ((job.isShared() && !mayHaveBase)
            || (log.getSealedMark().getOffset() == 0 && getIndexOffset() == 0))) {
      setState(new Waiting(input.createEmptyBase(), false));
    }
    mayHaveBase = true;
    if (job.isShared()) {
      continueSharing();
    }
    switch (state) {
      case Unlocated _ -> locateBase(input.createLocalSearch(), /* asksPeers= */ false);
      case Waiting waiting -> {
        return planFirstPass(waiting);
      }
      case Built built -> catchUpOrAttach(built.build());
      case Locating _, Building _, Live _ -> {}
    }
    return null;
  }

  /** Starts the build that {@link #continueBuild} has asked for. */
  void startBuild(BuildPriority priority) {
    startPass(input.createBuild(((Waiting) state).base()), priority);
  }

  /** Takes the rows off the live path. They then catch up from their base and from history. */
  void leaveLivePath() {
    if (isAttached()) {
      resetState();
    }
  }

  /** Frees the rows. The version can be built again afterwards. */
  void release() {
    resetState();
    sharing.reset();
  }

  /**
   * Returns whether other work needs the heap, the segments or the chains that a paused build
   * holds. Nothing merges those chains, so they would block backfill and other replays.
   */
  private boolean isBlockingOtherWork() {
    boolean hasChainBacklog = host.getRowStores().getMemory().hasChainBacklog();
    return switch (state) {
      case Building building ->
          hasChainBacklog
              || host.getScheduler().isWaitingForHeap(building.workClass())
              || input.isDelayingDeletion();
      case Built _ -> hasChainBacklog;
      case Unlocated _, Locating _, Waiting _, Live _ -> false;
    };
  }

  private boolean exceedsHeapShare() {
    return state instanceof Building building
        && (job.isPreempted()
            || (building.work().holdsExcessHeap()
                && host.getScheduler().isWaitingForHeap(building.workClass())));
  }

  /** A restarted replica folds its own history while its log still catches up with the leader. */
  private boolean canStartEarly() {
    return job.isRequired()
        && job.isCompiled()
        && log.getHistory().isLoaded()
        && log.getSealedMark().getOffset() > 0;
  }

  private @Nullable BuildPriority planFirstPass(Waiting waiting) {
    long offset = waiting.getInputOffset();
    if (waiting.base().getSummary().needsMigration() && input.isCompleteAfter(0)) {
      if (canFoldAfter(waiting.base().getOffset())) {
        locateBase(
            input.createMigration(waiting.base(), stages.index().getMark()),
            /* asksPeers= */ false);
      }
      return null;
    }
    if (!job.isShared() && isPeerQueryDue(waiting)) {
      if (!input.isUsable()) {
        return null;
      }
      nextPeerQueryNanos = host.getNowNanos() + PEER_QUERY_INTERVAL_NANOS;
      hasAskedForAnyBase = input.needsObjectStore(offset);
      resetState();
      locateBase(input.createPeerSearch(offset), /* asksPeers= */ true);
      return null;
    }
    if (!canFoldAfter(offset)) {
      return null;
    }
    if (offset == getIndexOffset()) {
      hasStartedEarly = !input.isUsable();
      ViewBuild build = input.createBuild(waiting.base());
      setState(new Built(build));
      catchUpOrAttach(build);
      return null;
    }
    return job.isShared()
            && BaseCosts.shouldTransferBase(
                input.estimateCountAfter(offset), 0, input.getMinCopiedRecords())
        ? sharing.selectPriority(offset)
        : BuildPriority.LOCAL;
  }

  /** While much history is missing, a peer's base may replace it at any time. */
  private boolean isPeerQueryDue(Waiting waiting) {
    long offset = waiting.getInputOffset();
    if (!(waiting.hasAskedPeers() && hasAskedForAnyBase) && input.needsObjectStore(offset)) {
      return true;
    }
    return input.isCompleteAfter(offset)
        ? !waiting.hasAskedPeers() && input.shouldQueryPeers(offset)
        : !waiting.hasAskedPeers()
            || (host.getNowNanos() >= nextPeerQueryNanos && input.needsPeerBase(offset));
  }

  /** The index may have yet to reach a base, or to leave entries that are compacted. */
  private boolean canFoldAfter(long offset) {
    return input.isCompleteAfter(offset)
        && input.hasSpaceToFoldAfter(offset)
        && offset <= getIndexOffset()
        && stages.index().getMark().index() >= log.getGroup().getSnapshot().index();
  }

  private void catchUpOrAttach(ViewBuild build) {
    if (hasStartedEarly && input.shouldQueryPeers(build.getOffset())) {
      // The log has skipped far ahead, so a peer's base costs less than the missing history.
      resetState();
      return;
    }
    if (!input.isUsable() || !canFoldAfter(build.getOffset())) {
      return;
    }
    if (!job.isShared() && !hasAskedForAnyBase && input.needsObjectStore(build.getOffset())) {
      resetState();
    } else if (build.getOffset() < log.getSnapshotWatermark().getOffset()
        || getIndexOffset() - build.getOffset() > MAX_JOIN_RECORDS) {
      startPass(build, null);
    } else if (stages.index().isQueueEmpty()) {
      joinLivePath(build);
    }
  }

  private void locateBase(SlicedTask<RowBase> search, boolean asksPeers) {
    TaskExecutor.Handle task = submitTask(search, base -> setState(new Waiting(base, asksPeers)));
    setState(new Locating(task, job.getWorkClass()));
  }

  private void startPass(ViewBuild build, @Nullable BuildPriority priority) {
    hasStartedEarly = !input.isUsable();
    boolean isForPeers = isForPeers(priority);
    build.setCapWeight(isForPeers ? sharing.computeCapWeight() : 1);
    long startNanos = host.getNowNanos();
    long startOffset = build.getOffset();
    long remainingCount = input.estimateCountAfter(startOffset);
    // Work under a rate cap is always saved, since repeating it would take as long again.
    boolean endsWithBase = isForPeers || (job.isCapped() && startOffset == 0);
    BuildTask work = input.createBuildTask(build, stages.index().getMark(), endsWithBase);
    work.takeRateCapTicket();
    TaskExecutor.Handle task =
        submitTask(
            work,
            _ -> {
              if (isForPeers) {
                job.recordSharedFold(
                    remainingCount,
                    host.getNowNanos() - startNanos,
                    build.getProgress().baseOffset() > startOffset);
              }
              sharing.cancelCopy();
              setState(new Built(build));
              sendStatusIfDue();
            });
    setState(new Building(task, work, job.getWorkClass(), build, priority));
  }

  private void joinLivePath(ViewBuild build) {
    LiveRows rows = host.getRowStores().addStore(build.getRows(), build.getOffset(), this);
    if (rows.getBase().getOffset() == 0 && log.getSealedMark().getOffset() > 0) {
      // An emptied peer copies a base, and without one it needs all of the history.
      rows.requestMerge();
    }
    stages.index().attachRows(job.getViewId(), rows);
    stages
        .groups()
        .attachGroup(
            build.getProjection(),
            build.getOffset(),
            job::isActive,
            this::onRowsLost,
            host.getNowNanos());
    sharing.cancelCopy();
    cleaner.deleteOlderBases(rows.getBase().getOffset());
    setState(new Live(rows, build.getRows().getFoldedCount()));
  }

  /** Cancels a fold that a peer has overtaken, and starts a copy that is due. */
  private void continueSharing() {
    if (state instanceof Building building && isForPeers(building.priority())) {
      if (building.priority() != BuildPriority.TAKEOVER
          && sharing.isPeerAhead(getProgress().foldedCount())) {
        resetState();
        return;
      }
      building.build().setCapWeight(sharing.computeCapWeight());
    }
    boolean isFolding = getPhase() == BuildStatus.Phase.FOLDING;
    if (isFolding || state instanceof Waiting) {
      sharing.startCopyIfCheaper(getProgress(), isFolding, getIndexOffset(), getInputCount());
    }
  }

  /** Continues from a base that was copied from a peer. */
  private void adoptBase(@Nullable RowBase base) {
    if (base != null) {
      resetState();
      setState(new Waiting(base, false));
    }
    onTaskEnded.run();
  }

  private BuildStatus.Phase getPhase() {
    return switch (state) {
      case Unlocated _, Locating _, Waiting _ -> BuildStatus.Phase.WAITING;
      case Building building when building.priority() != null -> BuildStatus.Phase.FOLDING;
      case Building _, Built _, Live _ -> BuildStatus.Phase.BUILT;
    };
  }

  private ViewBuild.Progress getProgress() {
    return switch (state) {
      case Unlocated _, Locating _ -> ViewBuild.Progress.NONE;
      case Waiting(RowBase base, _) -> createProgress(base.getSummary().foldedCount(), base);
      case Building building -> building.build().getProgress();
      case Built built -> built.build().getProgress();
      case Live live -> createProgress(live.joinedCount(), live.rows().getBase());
    };
  }

  private static ViewBuild.Progress createProgress(long foldedCount, RowBase base) {
    return new ViewBuild.Progress(foldedCount, base.getOffset(), base.getSizeBytes());
  }

  private long getIndexOffset() {
    return stages.index().getMark().getOffset();
  }

  private boolean hasTaskOfOtherClass(WorkClass workClass) {
    return (state instanceof Locating locating && locating.workClass() != workClass)
        || (state instanceof Building building && building.workClass() != workClass);
  }

  private static boolean isForPeers(@Nullable BuildPriority priority) {
    return priority != null && priority != BuildPriority.LOCAL;
  }

  private <T> TaskExecutor.Handle submitTask(SlicedTask<T> work, Consumer<T> onSuccess) {
    return host.getScheduler()
        .submitTask(
            job.getWorkClass(),
            job.getViewId(),
            work,
            result -> {
              onSuccess.accept(result);
              onTaskEnded.run();
            },
            failure -> {
              if (failureCount++ % FAILURES_PER_WARNING == 0) {
                LOGGER.warn(
                    "partition {}: building view {} failed, and will be retried: {}",
                    stages.partition(),
                    job.getViewId(),
                    failure.toString());
              }
              lastFailure = failure;
              setState(new Unlocated());
              retryNanos = host.getNowNanos() + RETRY_NANOS;
            });
  }

  /** Releases whatever the current state holds. */
  private void resetState() {
    switch (state) {
      case Unlocated _ -> {}
      case Locating locating -> locating.task().cancel();
      case Waiting waiting -> waiting.base().close();
      case Building building -> building.task().cancel();
      case Built built -> built.build().close();
      case Live live -> {
        stages.index().detachRows(job.getViewId());
        stages.groups().detachGroup(job.getViewId());
        live.rows().close();
      }
    }
    setState(new Unlocated());
  }

  private void setState(State newState) {
    countBuild(-1);
    state = newState;
    countBuild(1);
  }

  private void countBuild(int delta) {
    if (state instanceof Building building) {
      job.addActiveBuilds(delta);
      job.getRateCap().addSharedFolds(isForPeers(building.priority()) ? delta : 0);
    } else if (state instanceof Locating) {
      job.addLocatingReplicas(delta);
    } else if (isAttached()) {
      job.addAttachedReplicas(delta);
    }
  }
}
