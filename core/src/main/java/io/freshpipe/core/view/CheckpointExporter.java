package io.freshpipe.core.view;

import io.freshpipe.core.feature.ViewProgram;
import io.freshpipe.core.partition.PartitionHost;
import io.freshpipe.core.partition.PartitionLog;
import io.freshpipe.protocol.catalog.ViewEntry;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Builds checkpoints for index nodes, for every view version and replica of a node. */
public final class CheckpointExporter {
  private final PartitionHost host;
  private final ViewPrograms programs;
  private final int maxTaskCount;
  private final Map<Integer, PartitionLog> logs = new TreeMap<>();
  private final Map<Integer, ExportedView> views = new TreeMap<>();

  /** A view version with its exports, by partition. */
  private record ExportedView(ReplayJob job, Map<Integer, CheckpointExport> exports) {}

  public CheckpointExporter(PartitionHost host, ViewPrograms programs, int workerCount) {
    this.host = host;
    this.programs = programs;
    this.maxTaskCount = workerCount + 1;
  }

  public void addPartition(int partition, PartitionLog log) {
    logs.put(partition, log);
    views.values().forEach(view -> addExport(view, partition, log));
  }

  public void removePartition(int partition) {
    logs.remove(partition);
    views
        .values()
        .forEach(view -> Objects.requireNonNull(view.exports().remove(partition)).release());
  }

  /** Starts and stops view versions to match the host's catalog. */
  public void applyCatalog() {
    programs.applyCatalog();
    List<Integer> removedIds =
        views.keySet().stream().filter(id -> !programs.getViewIds().contains(id)).toList();
    for (int viewId : removedIds) {
      Objects.requireNonNull(views.remove(viewId))
          .exports()
          .values()
          .forEach(CheckpointExport::release);
      host.getScheduler().setReplayThrottle(viewId, null);
    }
    if (!removedIds.isEmpty()) {
      logs.keySet().forEach(partition -> ViewManager.deleteObsoleteCheckpoints(host, partition));
    }
    for (int viewId : programs.getViewIds()) {
      updateJob(views.computeIfAbsent(viewId, this::createView));
    }
  }

  /**
   * Renews an index node's request for a checkpoint, and returns how far it has come.
   *
   * @param hasLoadFailed whether the index node could not load the last checkpoint offered
   * @param isServed whether another index copy is known to serve the version
   * @param admissionThrottleReason what the admission controller says holds replay back
   */
  public CheckpointOffer handleRequest(
      int partition,
      int viewId,
      boolean hasLoadFailed,
      boolean isServed,
      @Nullable String admissionThrottleReason) {
    ExportedView view = views.get(viewId);
    CheckpointExport export = view == null ? null : view.exports().get(partition);
    if (view == null || export == null) {
      return CheckpointOffer.NONE;
    }
    String throttleReason = view.job().isCapped() ? "the rate cap" : null;
    if (host.getLimits().isUnderRowMemoryPressure()) {
      throttleReason = "free memory is down to the reserve for live traffic";
    } else if (admissionThrottleReason != null) {
      throttleReason = admissionThrottleReason;
    }
    return export.handleRequest(hasLoadFailed, isServed, throttleReason);
  }

  /** Returns the log index after which a partition's entries must stay in memory. */
  public long getPinnedIndex(int partition) {
    return findMinimum(partition, CheckpointExport::getPinnedIndex);
  }

  /** Returns the offset after which a partition needs history before an index node can serve. */
  public long getUrgentAfterOffset(int partition) {
    return findMinimum(partition, CheckpointExport::getUrgentAfterOffset);
  }

  /** Starts the builds and the refresh that are due. Called about every 100 ms. */
  public void runHousekeeping() {
    for (ExportedView view : views.values()) {
      updateJob(view);
      continueExports(view);
    }
    List<CheckpointExport> exports =
        views.values().stream().flatMap(view -> view.exports().values().stream()).toList();
    if (exports.stream().noneMatch(CheckpointExport::isRunningTask)) {
      for (CheckpointExport export : exports) {
        if (export.startRefreshIfDue()) {
          return;
        }
      }
    }
  }

  private long findMinimum(int partition, ToLongFunction<CheckpointExport> getter) {
    long minimum = Long.MAX_VALUE;
    for (ExportedView view : views.values()) {
      CheckpointExport export = view.exports().get(partition);
      minimum = export == null ? minimum : Math.min(minimum, getter.applyAsLong(export));
    }
    return minimum;
  }

  private ExportedView createView(int viewId) {
    ExportedView view = new ExportedView(new ReplayJob(viewId, host.getLimits()), new TreeMap<>());
    host.getScheduler().setReplayThrottle(viewId, view.job());
    logs.forEach((partition, log) -> addExport(view, partition, log));
    return view;
  }

  private void addExport(ExportedView view, int partition, PartitionLog log) {
    view.exports()
        .put(
            partition,
            new CheckpointExport(host, partition, log, view.job(), () -> continueExports(view)));
  }

  private void continueExports(ExportedView view) {
    view.exports().values().forEach(export -> export.continueExport(maxTaskCount));
  }

  private void updateJob(ExportedView view) {
    ReplayJob job = view.job();
    ViewProgram program = programs.findProgram(job.getViewId());
    if (program != null) {
      job.setProgram(program);
    }
    // One replica folds each partition, so the node's share of the cap follows the requests.
    long requestedCount =
        view.exports().values().stream().filter(CheckpointExport::wasEverRequested).count();
    ViewEntry entry = Objects.requireNonNull(host.getCatalog().findView(job.getViewId()));
    job.update(
        entry.state(),
        (double) entry.maxReplayRate() * Math.max(1, requestedCount) / host.getPartitionCount());
  }
}
