package io.freshpipe.core.serving.view;

import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.storage.migration.CatalogMigration;
import io.freshpipe.core.storage.rowstore.BaseDirectory;
import io.freshpipe.core.storage.rowstore.LiveRows;
import io.freshpipe.core.storage.rowstore.RowMemory;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FeatureGroup;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.ColdRanks;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Keeps every view version of the catalog built on every replica of a node. */
public final class ViewManager {
  /** Replicas on the live path only have old files to delete, so they can take turns. */
  private static final int ATTACHED_REPLICAS_PER_HOUSEKEEPING = 1024;

  private static final int HOUSEKEEPINGS_PER_DIVISION = 10;

  /** The bases of a dropped group are deleted over this many housekeepings. */
  private static final int HOUSEKEEPINGS_PER_DELETION = 20;

  /** The allowance changes with each tick, and a fold lasts seconds. */
  private static final double ALLOWANCE_SMOOTHING = 0.05;

  private final ViewHost host;
  private final BuildStatus.Sender sender;
  private final ViewPrograms programs;
  private final RateCaps rateCaps;
  private final Executor steps;
  private final ErasedRowFolder erasedRows;
  private final int maxBuildCount;
  private final Map<Integer, PartitionStages> partitions = new LinkedHashMap<>();
  private final Map<Integer, LocalView> views = new TreeMap<>();
  // Has every view that a partition lacks, or has yet to warm. Housekeeping removes the others.
  private final Map<Integer, LocalView> unattachedViews = new TreeMap<>();
  private List<LocalView> inactiveViews = List.of();
  // By partition. Freeing all rows of a version in one step would take tens of milliseconds.
  private final Map<Integer, List<ViewReplica>> droppedReplicas = new TreeMap<>();
  private final SequencedSet<Integer> partitionsWithObsoleteBases = new LinkedHashSet<>();
  // Sampled by housekeeping.
  private boolean isRecoveryRunning;
  private boolean isStarting = true;
  // While set, `views` lacks the catalog's groups.
  private boolean isMigrationPending;
  private long housekeepingCount;
  private double meanAllowedWorkers;
  private Map<Integer, Long> dividedTotals = Map.of();
  // Groups from this id on were added while this process ran.
  private int firstNewGroupId = Integer.MAX_VALUE;

  /** A view version with its replicas, by partition. */
  private record LocalView(
      ReplayJob job, Map<Integer, ViewReplica> replicas, BuildDispatcher builds) {
    boolean isRecovering() {
      return job.isRequired() && !isAttached();
    }

    boolean isWarm() {
      return replicas.values().stream().allMatch(ViewReplica::isWarm);
    }

    void sampleColdRanks() {
      ColdRanks ranks = new ColdRanks();
      replicas
          .values()
          .forEach(replica -> ranks.addReplica(replica.getReplicaRank(), replica.isResident()));
      job.setColdRankMask(ranks.computeMask());
    }

    boolean hasFoldsLeft() {
      return job.getWorkClass() == WorkClass.REPLAY && !job.isPaused() && !isAttached();
    }

    boolean isAttached() {
      return job.getAttachedCount() == replicas.size();
    }
  }

  /** {@code steps} runs each action as a step of the event loop, in order. */
  public ViewManager(
      ViewHost host,
      BuildStatus.Sender sender,
      RateCaps rateCaps,
      Executor steps,
      int maxBuildCount) {
    this.rateCaps = rateCaps;
    this.host = host;
    this.steps = steps;
    this.sender = sender;
    this.maxBuildCount = maxBuildCount;
    programs = new ViewPrograms(host, this::startBuilds);
    erasedRows = new ErasedRowFolder(host, programs);
  }

  public ErasedRowFolder getErasedRows() {
    return erasedRows;
  }

  public ViewPrograms getPrograms() {
    return programs;
  }

  public void addPartition(PartitionStages stages) {
    partitions.put(stages.partition(), stages);
    // A new replica must not count as serving without every READY version.
    views.values().forEach(view -> view.job().setRepairing(false));
    views.values().forEach(view -> addReplica(view, stages));
    views.values().forEach(this::trackIfUnattached);
    deleteObsoleteBases(stages.partition());
  }

  public void removePartition(int partition) {
    releaseDroppedReplicas(partition);
    partitions.remove(partition);
    partitionsWithObsoleteBases.remove(partition);
    for (LocalView view : views.values()) {
      Objects.requireNonNull(view.replicas().remove(partition)).release();
    }
  }

  /** Starts and stops view versions to match the host's catalog. */
  public void applyCatalog() {
    programs.applyCatalog();
    Catalog catalog = host.getCatalog();
    isMigrationPending = CatalogMigration.isPending(catalog);
    List<Integer> removedIds =
        views.keySet().stream().filter(viewId -> !needsRows(catalog.findGroup(viewId))).toList();
    for (int viewId : removedIds) {
      LocalView view = Objects.requireNonNull(views.remove(viewId));
      view.job().setDetachmentListener(() -> {});
      view.builds().close();
      view.replicas().forEach(this::dropReplica);
      unattachedViews.remove(viewId);
      rateCaps.removeJob(view.job());
    }

    firstNewGroupId = Math.min(firstNewGroupId, catalog.nextViewId());
    for (FeatureGroup entry : catalog.groups()) {
      if (programs.getViewIds().contains(entry.definition().id())) {
        LocalView view = views.computeIfAbsent(entry.definition().id(), this::createView);
        updateJob(view, entry);
        trackIfUnattached(view);
        view.builds().continueBuilds();
      }
    }
    inactiveViews = views.values().stream().filter(view -> !view.job().isActive()).toList();
  }

  /**
   * Sets the node's share of each rate cap to its share of the replay's events. With equal shares,
   * a node that holds a hot key would finish long after the others.
   *
   * @param totalEventCounts the cluster's input of each replay whose size is known, by view id
   */
  public void divideRateCaps(Map<Integer, Long> totalEventCounts) {
    if (totalEventCounts.equals(dividedTotals)
        && housekeepingCount % HOUSEKEEPINGS_PER_DIVISION != 0) {
      return;
    }
    dividedTotals = totalEventCounts;
    totalEventCounts.forEach(
        (viewId, totalCount) -> {
          LocalView view = views.get(viewId);
          FeatureGroup entry = host.getCatalog().findGroup(viewId);
          if (view != null && entry != null && view.job().isCapped() && totalCount > 0) {
            long localCount = 0;
            for (ViewReplica replica : view.replicas().values()) {
              localCount += replica.createReport().totalRecordCount();
            }
            view.job().setInputShare(Math.min(1, (double) localCount / totalCount));
            updateJob(view, entry);
          }
        });
  }

  /** Starts the builds that are due. Called every 100 to 500 ms. */
  public void runHousekeeping(boolean hasSlack) {
    boolean hasActiveRecovery =
        views.values().stream().anyMatch(view -> view.job().isActive() && view.isRecovering());
    unattachedViews.values().removeIf(view -> view.isAttached() && view.isWarm());
    meanAllowedWorkers +=
        (host.getScheduler().getAllowedWorkers() - meanAllowedWorkers) * ALLOWANCE_SMOOTHING;
    deleteNextObsoleteBases();
    housekeepingCount++;
    int turnCount = 1 + views.size() * partitions.size() / ATTACHED_REPLICAS_PER_HOUSEKEEPING;
    for (LocalView view : views.values()) {
      view.job()
          .limitInactiveRecovery(!hasActiveRecovery && view.isRecovering(), host.getNowNanos());
      view.job().setSlack(hasSlack, meanAllowedWorkers);
      view.job().setHasFoldsLeft(view.hasFoldsLeft());
      if (view.isAttached()) {
        view.job().setFinishesOnSlack(false);
        view.job().setRepairing(view.job().isRepairing() && !view.isWarm());
      }
      boolean hasTurn = (housekeepingCount + view.job().getViewId()) % turnCount == 0;
      if (hasTurn) {
        view.sampleColdRanks();
      }
      if (hasTurn || !view.builds().isFinished()) {
        steps.execute(() -> view.builds().runHousekeeping(host.getNowNanos()));
      }
    }
    if (!unattachedViews.isEmpty()) {
      rateCaps.divideHeap(host.getRowStores().getMemory().getMaxFoldBytes());
    }
    steps.execute(() -> sampleRecovery(hasActiveRecovery));
  }

  private void sampleRecovery(boolean hasActiveRecovery) {
    isRecoveryRunning = views.values().stream().anyMatch(this::hasRecoveryTask);
    // A later recovery may last long, and the node's other replicas need warm rows meanwhile.
    isStarting &= views.isEmpty() || hasActiveRecovery;
    host.getRowStores().setWarmingPostponed(isStarting && isRecoveryRunning);
  }

  public void onBuildStatus(int peerId, BuildStatus status) {
    LocalView view = views.get(status.viewId());
    ViewReplica replica = view == null ? null : view.replicas().get(status.partition());
    if (view != null
        && replica != null
        && view.job().isShared()
        && replica.receiveStatus(peerId, status)) {
      view.builds().continueBuild(status.partition());
    }
  }

  /** Frees the rows of dropped groups, in one step for each partition. */
  public void onTick() {
    droppedReplicas
        .keySet()
        .forEach(partition -> steps.execute(() -> releaseDroppedReplicas(partition)));
  }

  /** Takes a partition's views off the live path, because its processor must skip entries. */
  public void detachViews(int partition) {
    releaseDroppedReplicas(partition);
    views.values().forEach(view -> getReplica(view, partition).leaveLivePath());
  }

  /**
   * Returns whether a partition has every {@linkplain ReplayJob#isRequired required} group on its
   * live path.
   */
  public boolean isServing(int partition) {
    for (LocalView view : unattachedViews.values()) {
      if (view.isRecovering() && !getReplica(view, partition).isAttached()) {
        return false;
      }
    }
    return !isMigrationPending;
  }

  /**
   * Returns whether tasks are rebuilding rows that reads wait for. It is false while a recovery
   * only waits for a peer, so other work may be postponed for as long as it is true.
   */
  public boolean isRecoveryRunning() {
    return isRecoveryRunning;
  }

  /** Returns whether reads of a partition's active groups would wait for no load. */
  public boolean areActiveRowsWarm(int partition) {
    return views.values().stream()
        .filter(view -> view.job().isActive() && view.job().isRequired())
        .allMatch(view -> getReplica(view, partition).isCaughtUp());
  }

  /** Returns whether a partition has yet to build or load the rows of an active group. */
  public boolean hasColdActiveRows(int partition) {
    for (LocalView view : unattachedViews.values()) {
      ReplayJob job = view.job();
      if (job.isActive()
          && (job.isRequired() || job.isRepairing())
          && !getReplica(view, partition).isWarm()) {
        return !host.hasIndexNodes();
      }
    }
    return false;
  }

  /** Returns a partition's inactive {@code READY} groups that cannot give fresh answers. */
  public List<Integer> listLaggingGroupIds(int partition) {
    return inactiveViews.stream()
        .filter(view -> view.job().getState() == ViewState.READY && !view.job().isRepairing())
        .filter(view -> !getReplica(view, partition).isCaughtUp())
        .map(view -> view.job().getViewId())
        .toList();
  }

  /** Returns whether a group has become {@code READY} before this shard had finished it. */
  public boolean isRepairing(int viewId) {
    LocalView view = views.get(viewId);
    return view != null && view.job().isRepairing();
  }

  /** Returns how many input records of a version this node has folded in the background. */
  public long getFoldedCount(int viewId) {
    LocalView view = views.get(viewId);
    return view == null ? 0 : view.job().getFoldedCount();
  }

  /** Returns the offset after which a partition needs history before it can serve. */
  public long getUrgentAfterOffset(int partition) {
    long offset = Long.MAX_VALUE;
    for (LocalView view : unattachedViews.values()) {
      offset = Math.min(offset, getReplica(view, partition).getUrgentAfterOffset());
    }
    return offset;
  }

  /** Returns the lowest base offset of a partition's {@code READY} groups. */
  public long getMinBaseOffset(int partition) {
    return views.values().stream()
        .mapToLong(view -> getReplica(view, partition).getRequiredBaseOffset())
        .reduce(isMigrationPending ? 0 : Long.MAX_VALUE, Math::min);
  }

  /** Returns a repeatable task that deletes a partition's bases beyond {@code afterOffset}. */
  public SlicedTask<?> createBaseDeletion(int partition, long afterOffset) {
    return getDirectory(partition).createDeletion(file -> file.offset() > afterOffset);
  }

  /** Returns a program's progress in a partition, or null if the node does not build it. */
  public NodeReport.@Nullable ViewPartition findReport(int viewId, int partition) {
    LocalView view = views.get(viewId);
    return view == null ? null : getReplica(view, partition).createReport();
  }

  /** Records that an index copy waits for rows. It leaves no slack for them meanwhile. */
  public void recordMissingExport(int viewId) {
    LocalView view = views.get(viewId);
    if (view != null) {
      view.job().setFinishesOnSlack(false);
    }
  }

  /** Returns a program's rows if they are live, and its replay is not paused. */
  public @Nullable LiveRows findExportableRows(int viewId, int partition) {
    LocalView view = views.get(viewId);
    return view == null || view.job().isPaused()
        ? null
        : getReplica(view, partition).findLiveRows();
  }

  /** Returns why a program's replay is throttled on this node, or null. */
  public @Nullable String findThrottleReason(int viewId, @Nullable String admissionThrottleReason) {
    LocalView view = views.get(viewId);
    return view == null ? null : findThrottleReason(view, admissionThrottleReason);
  }

  /** Describes each version's progress, with the reason for which it is throttled. */
  public List<NodeReport.View> createReports(
      IntPredicate isGroupSelected, @Nullable String admissionThrottleReason) {
    return views.values().stream()
        .filter(view -> isGroupSelected.test(view.job().getViewId()))
        .map(
            view -> {
              List<NodeReport.ViewPartition> reports =
                  view.replicas().values().stream().map(ViewReplica::createReport).toList();
              boolean isServed = reports.stream().allMatch(NodeReport.ViewPartition::serving);
              return new NodeReport.View(
                  view.job().getViewId(),
                  reports,
                  isServed ? null : findThrottleReason(view, admissionThrottleReason),
                  findFailure(view.job()));
            })
        .toList();
  }

  /**
   * Hashes which replicas serve each group that is not yet {@code READY}, and its failure. Progress
   * is omitted while more than {@code blockedReplicaCount} replicas lack the group.
   */
  public long computeBuildStateHash(int blockedReplicaCount) {
    var stream = Hashing.komihash5_0().hashStream();
    for (LocalView view : views.values()) {
      if (view.job().getState() != ViewState.READY) {
        int viewId = view.job().getViewId();
        stream.putInt(viewId).putBoolean(findFailure(view.job()) != null);
        if (view.job().getAttachedCount() + blockedReplicaCount >= view.replicas().size()) {
          view.replicas().values().forEach(replica -> stream.putBoolean(replica.isCaughtUp()));
        }
      }
    }
    return stream.getAsLong();
  }

  private @Nullable String findFailure(ReplayJob job) {
    String failure = programs.findFailure(job.getViewId());
    return failure == null ? job.findFailure() : failure;
  }

  private @Nullable String findThrottleReason(
      LocalView view, @Nullable String admissionThrottleReason) {
    ReplayJob job = view.job();
    if (job.getState() != ViewState.REPLAYING) {
      return job.isRepairing() ? "the node is copying the version from other replicas" : null;
    }
    if (host.getRowStores().getMemory().hasChainBacklog()) {
      return RowMemory.CHAIN_BACKLOG_REASON;
    }
    if (!BaseDirectory.hasSpaceForReplay(host.getRuntime().files())) {
      return BaseDirectory.NO_SPACE_REASON;
    }
    if (job.isPreempted()) {
      return "other replays need the Java heap";
    }
    if (job.isAtRateCap(host.getNowNanos())) {
      return "the rate cap";
    }
    boolean isWaitingForPeer =
        view.replicas().values().stream().anyMatch(ViewReplica::isWaitingForPeer);
    // The peer that folds gives the reason, if there is one.
    if (isWaitingForPeer && job.getActiveBuildCount() == 0 && !job.hasCopies() && job.hasSlack()) {
      return null;
    }
    if (admissionThrottleReason != null) {
      return admissionThrottleReason;
    }
    if (job.getActiveBuildCount() > 0
        && host.getScheduler().isWaitingForHeap(job.getWorkClass())
        && !job.isCapped()) {
      return "folds are waiting for Java heap";
    }
    if (job.getActiveBuildCount() > 0) {
      return job.isCapped() ? "the rate cap" : null;
    }
    if (view.isAttached()) {
      return "the new features are behind live traffic";
    }
    if (job.hasCopies()) {
      return "copying bases from other replicas";
    }
    return isWaitingForPeer ? null : "waiting for a quorum or for history from other replicas";
  }

  /** Every replica may fold its partition's events, and the cap counts each event once. */
  private void updateJob(LocalView view, FeatureGroup entry) {
    ReplayJob job = view.job();
    double share =
        job.getInputShare() > 0
            ? job.getInputShare()
            : (double) partitions.size() / host.getPartitionCount();
    if (job.isActive() && !entry.active()) {
      partitions.values().forEach(stages -> stages.groups().recordDeactivation());
    }
    if (!host.hasIndexNodes()) {
      job.setFinishesOnSlack(false);
      if (job.isShared() && entry.state() == ViewState.READY) {
        job.setRepairing(job.isCompiled() && !view.isWarm() && areAllReplicasServing());
      }
    } else if (job.isShared()) {
      job.setFinishesOnSlack(job.isCompiled() && !view.isAttached());
    }
    job.setActive(entry.active());
    job.update(entry.state(), (double) entry.maxReplayRate(), share);
  }

  /** A replica that is starting or joining needs every READY version before it serves. */
  private boolean areAllReplicasServing() {
    return partitions.values().stream()
        .allMatch(
            stages ->
                isServing(stages.partition())
                    && stages.log().getMark().watermark().hasProof()
                    && stages.log().getGroup().getMembership().isVoter(host.getNodeId()));
  }

  private void dropReplica(int partition, ViewReplica replica) {
    droppedReplicas.computeIfAbsent(partition, _ -> new ArrayList<>()).add(replica);
    if (!replica.isAttached()) {
      replica.release();
    }
  }

  private void releaseDroppedReplicas(int partition) {
    List<ViewReplica> replicas = droppedReplicas.remove(partition);
    if (replicas != null) {
      replicas.forEach(ViewReplica::release);
      partitionsWithObsoleteBases.add(partition);
    }
  }

  private void trackIfUnattached(LocalView view) {
    if (!view.isAttached()) {
      unattachedViews.put(view.job().getViewId(), view);
    }
  }

  private LocalView createView(int viewId) {
    ReplayJob job = rateCaps.createJob(viewId);
    Map<Integer, ViewReplica> replicas = new LinkedHashMap<>();
    LocalView view =
        new LocalView(job, replicas, new BuildDispatcher(job, replicas, steps, maxBuildCount));
    job.setDetachmentListener(() -> trackIfUnattached(view));
    partitions.values().forEach(stages -> addReplica(view, stages));
    return view;
  }

  private void startBuilds(ViewProgram program) {
    LocalView view = views.get(program.getDefinition().id());
    if (view != null) {
      view.job().setProgram(program);
      view.builds().continueBuilds();
    }
  }

  private void addReplica(LocalView view, PartitionStages stages) {
    view.replicas()
        .put(
            stages.partition(),
            new ViewReplica(
                host,
                stages,
                view.job(),
                view.job().getViewId() < firstNewGroupId,
                sender,
                () -> view.builds().continueBuild(stages.partition())));
  }

  private boolean hasRecoveryTask(LocalView view) {
    ReplayJob job = view.job();
    if (!view.isRecovering()) {
      return false;
    }
    return job.isCompiled()
        ? job.getActiveBuildCount() > 0 || job.hasLocatingReplica()
        : programs.findFailure(job.getViewId()) == null;
  }

  /** Each deletion syncs a directory, so a burst of them would delay the write-ahead log. */
  private void deleteNextObsoleteBases() {
    for (int count = Math.ceilDiv(partitions.size(), HOUSEKEEPINGS_PER_DELETION);
        count > 0 && !partitionsWithObsoleteBases.isEmpty();
        count--) {
      deleteObsoleteBases(partitionsWithObsoleteBases.removeFirst());
    }
  }

  private void deleteObsoleteBases(int partition) {
    Catalog catalog = host.getCatalog();
    // An id beyond the catalog's belongs to metadata that this node has yet to learn again.
    getDirectory(partition)
        .submitDeletion(
            host.getScheduler(),
            file ->
                file.programId() < catalog.nextViewId()
                    && !needsRows(catalog.findGroup(file.programId())));
  }

  private BaseDirectory getDirectory(int partition) {
    return BaseDirectory.forReplica(host.getRuntime().files(), partition);
  }

  static boolean needsRows(@Nullable FeatureGroup entry) {
    return entry != null && entry.state() != ViewState.FAILED;
  }

  private static ViewReplica getReplica(LocalView view, int partition) {
    return Objects.requireNonNull(view.replicas().get(partition));
  }
}
