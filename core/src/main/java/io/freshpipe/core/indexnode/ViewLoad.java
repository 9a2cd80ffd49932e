package io.freshpipe.core.indexnode;

import io.freshpipe.core.control.NodeReport;
import io.freshpipe.core.feature.ViewProgram;
import io.freshpipe.core.feature.ViewRows;
import io.freshpipe.core.runtime.TaskExecutor;
import io.freshpipe.core.runtime.WorkClass;
import io.freshpipe.core.serving.Index;
import io.freshpipe.core.view.CheckpointLoadTask;
import io.freshpipe.core.view.CheckpointOffer;
import io.freshpipe.core.view.RowDisposal;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings one view version into one index copy: it asks the feeder for a checkpoint, loads it in the
 * background, and holds the rows while they catch up with the index.
 */
final class ViewLoad {
  private static final Logger LOGGER = LoggerFactory.getLogger(ViewLoad.class);
  private static final long REQUEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final ServingHost host;
  private final int partition;
  private final int viewId;
  private final Runnable onLoaded;
  private CheckpointOffer offer = CheckpointOffer.NONE;
  private TaskExecutor.@Nullable Handle task;
  private @Nullable WorkClass taskClass;
  // The loaded rows, until the index takes them over.
  private @Nullable ViewRows rows;
  private long offset;
  private long foldedCount;
  private long requestDeadlineNanos;
  private boolean isAttached;
  private boolean hasLoadFailed;

  ViewLoad(ServingHost host, int partition, int viewId, Runnable onLoaded) {
    this.host = host;
    this.partition = partition;
    this.viewId = viewId;
    this.onLoaded = onLoaded;
  }

  int getViewId() {
    return viewId;
  }

  boolean isAttached() {
    return isAttached;
  }

  /** Returns the loaded rows' offset, or null unless they wait to join the live path. */
  FeedMessage.@Nullable JoiningView describeJoin() {
    return rows == null ? null : new FeedMessage.JoiningView(viewId, offset);
  }

  /** Returns what the feeder says holds the replay back. */
  @Nullable String getThrottleReason() {
    return isAttached ? null : offer.throttleReason();
  }

  NodeReport.ViewPartition createReport() {
    return new NodeReport.ViewPartition(
        partition,
        isAttached,
        foldedCount,
        isAttached ? foldedCount : Math.max(foldedCount, offer.totalCount()));
  }

  /** Repeats the request, which also keeps the entries after the checkpoint in the feeder's log. */
  void requestCheckpoint(int feederId, long nowNanos) {
    if (isAttached || nowNanos < requestDeadlineNanos) {
      return;
    }
    if (task != null && taskClass != findWorkClass()) {
      cancelTask();
    }
    requestDeadlineNanos = nowNanos + REQUEST_INTERVAL_NANOS;
    host.sendFeedMessage(
        feederId, new FeedMessage.CheckpointRequest(partition, viewId, hasLoadFailed));
    hasLoadFailed = false;
  }

  void onOffer(int feederId, CheckpointOffer newOffer, @Nullable ViewProgram program) {
    if (isAttached || rows != null || task != null) {
      return;
    }
    offer = newOffer;
    foldedCount = newOffer.foldedCount();
    WorkClass workClass = findWorkClass();
    if (newOffer.offset() == CheckpointOffer.NOT_READY
        || program == null
        || workClass == null
        || host.getLimits().isRowMemoryFull()) {
      return;
    }
    taskClass = workClass;
    task =
        host.getScheduler()
            .submitTask(
                workClass,
                viewId,
                new CheckpointLoadTask(host, feederId, partition, program, newOffer.offset()),
                loadedRows -> {
                  task = null;
                  rows = loadedRows;
                  offset = newOffer.offset();
                  onLoaded.run();
                },
                failure -> {
                  LOGGER.warn(
                      "partition {}: loading view {} from node {} failed, and will be retried: {}",
                      partition,
                      viewId,
                      feederId,
                      failure.toString());
                  task = null;
                  hasLoadFailed = true;
                  requestDeadlineNanos = host.getNowNanos() + RETRY_NANOS;
                });
  }

  void applyCatchUp(FeedMessage.CatchUp catchUp, long evictionTime) {
    Objects.requireNonNull(rows).applyUpdates(catchUp.updates(), evictionTime);
    offset = catchUp.offset();
    foldedCount += catchUp.inputCount();
  }

  /** Hands the rows to {@code index}, which must be at their offset. */
  void attachRows(Index index) {
    if (offset != index.getMark().getOffset()) {
      throw new IllegalStateException(
          "partition %d: view %d is at offset %d, but the index at %d"
              .formatted(partition, viewId, offset, index.getMark().getOffset()));
    }
    index.attachRows(viewId, Objects.requireNonNull(rows));
    rows = null;
    isAttached = true;
  }

  /** Frees the rows, wherever they are. The version can be loaded again afterwards. */
  void release(Index index) {
    cancelTask();
    ViewRows heldRows = isAttached ? index.detachRows(viewId) : rows;
    if (heldRows != null) {
      RowDisposal.closeInBackground(host, viewId, heldRows);
    }
    rows = null;
    isAttached = false;
  }

  /** Loading a new version needs permits, like any replay work. Returns null while it is paused. */
  private @Nullable WorkClass findWorkClass() {
    return switch (Objects.requireNonNull(host.getCatalog().findView(viewId)).state()) {
      case READY -> WorkClass.RECOVERY;
      case REPLAYING -> WorkClass.REPLAY;
      case PAUSED, FAILED -> null;
    };
  }

  private void cancelTask() {
    if (task != null) {
      task.cancel();
      task = null;
    }
  }
}
