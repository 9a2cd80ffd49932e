package io.freshpipe.core.serving.indexnode;

import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.serving.index.Index;
import io.freshpipe.core.serving.view.ViewHost;
import io.freshpipe.core.storage.rowstore.BaseDirectory;
import io.freshpipe.core.storage.rowstore.CopyBaseTask;
import io.freshpipe.core.storage.rowstore.LayeredRows;
import io.freshpipe.core.storage.rowstore.LiveRows;
import io.freshpipe.core.storage.rowstore.RowBase;
import io.freshpipe.core.storage.rowstore.RowMemory;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings one program's rows into one index copy: it copies a base from the feeder, and holds the
 * rows while they catch up with the index. From then on they are merged and cached as on a replica.
 */
final class ViewLoad implements LiveRows.Owner {
  /** The directory of an index node's bases, which no later process uses. */
  static final String ROOT_DIRECTORY = "index";

  private static final Logger LOGGER = LoggerFactory.getLogger(ViewLoad.class);
  private static final long REQUEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final ServingHost host;
  private final Index index;
  private final BaseDirectory directory;
  private final int viewId;
  private final Runnable onLoaded;
  private final Runnable onLost;
  private State state = new Requesting();
  private BaseOffer offer = BaseOffer.NONE;
  private int offeringNodeId;
  private long foldedCount;
  private long requestDeadlineNanos;
  private boolean hasLoadFailed;
  private long failedOffset = BaseOffer.NOT_READY;
  private boolean isRequired = true;
  private long lagRecordCount;

  private sealed interface State {}

  private record Requesting() implements State {}

  private record Copying(TaskExecutor.Handle task, WorkClass workClass) implements State {}

  private record Joining(LayeredRows rows, long offset) implements State {}

  private record Live(LiveRows rows) implements State {}

  ViewLoad(
      ServingHost host,
      int partition,
      Index index,
      int viewId,
      Runnable onLoaded,
      Runnable onLost) {
    this.host = host;
    this.index = index;
    this.viewId = viewId;
    this.onLoaded = onLoaded;
    this.onLost = onLost;
    directory = createDirectory(host, partition);
  }

  static BaseDirectory createDirectory(ViewHost host, int partition) {
    return new BaseDirectory(
        host.getRuntime().files(),
        ROOT_DIRECTORY + "/" + partition,
        partition,
        host.supplyStoredKeys(partition));
  }

  @Override
  public long getAppliedOffset() {
    return index.getMark().getOffset() - lagRecordCount;
  }

  @Override
  public boolean isActive() {
    return Objects.requireNonNull(host.getCatalog().findGroup(viewId)).active();
  }

  @Override
  public void onBaseWritten(long offset) {
    directory.submitDeletion(
        host.getScheduler(), file -> file.programId() == viewId && file.offset() < offset);
  }

  @Override
  public void onRowsLost() {
    release();
    onLost.run();
  }

  int getViewId() {
    return viewId;
  }

  boolean isAttached() {
    return state instanceof Live;
  }

  /** Returns the loaded rows' offset, or null unless they wait to join the live path. */
  FeedMessage.@Nullable JoiningView describeJoin() {
    return state instanceof Joining joining
        ? new FeedMessage.JoiningView(viewId, joining.offset())
        : null;
  }

  /** Returns why the replay is throttled, here or on the feeder. */
  @Nullable String getThrottleReason() {
    if (isAttached()) {
      return null;
    }
    return directory.hasFreeSpace() ? offer.throttleReason() : BaseDirectory.NO_SPACE_REASON;
  }

  /** Returns why the disk of the replica that answered last prevents a base, or null. */
  @Nullable String findFeederDiskProblem() {
    return state instanceof Requesting && offer.isBlockedByDisk()
        ? "node " + offeringNodeId + " cannot supply a base: " + offer.throttleReason()
        : null;
  }

  NodeReport.ViewPartition createReport() {
    return new NodeReport.ViewPartition(
        directory.partition(),
        state instanceof Live live && live.rows().isWarm(),
        foldedCount,
        isAttached() ? foldedCount : Math.max(foldedCount, offer.totalCount()));
  }

  /** Repeats the request, which also keeps the entries after the base in the feeder's log. */
  void requestBase(int feederId, long nowNanos) {
    if (isAttached() || nowNanos < requestDeadlineNanos) {
      return;
    }
    if (state instanceof Copying copying && copying.workClass() != findWorkClass()) {
      release();
    }
    if (state instanceof Joining joining
        && joining.rows().getChainBytes() > LayeredRows.MAX_CHAIN_BYTES) {
      onRowsLost();
    }
    requestDeadlineNanos = nowNanos + REQUEST_INTERVAL_NANOS;
    boolean isWaitingForSpace = state instanceof Requesting && !directory.hasFreeSpace();
    host.sendFeedMessage(
        feederId,
        new FeedMessage.BaseRequest(
            directory.partition(), viewId, hasLoadFailed, isWaitingForSpace));
    hasLoadFailed = false;
  }

  void onOffer(int feederId, BaseOffer newOffer, @Nullable ViewProgram program) {
    if (!(state instanceof Requesting)) {
      return;
    }
    offer = newOffer;
    offeringNodeId = feederId;
    foldedCount = newOffer.foldedCount();
    WorkClass workClass = findWorkClass();
    if (newOffer.offset() == BaseOffer.NOT_READY || program == null || workClass == null) {
      return;
    }
    RowMemory memory = host.getRowStores().getMemory();
    if (newOffer.offset() == 0) {
      startJoin(program, RowBase.createEmpty(directory, viewId, memory));
    } else if (directory.hasFreeSpace()) {
      CopyBaseTask copy =
          new CopyBaseTask(
              host.getRuntime().remoteFiles(),
              feederId,
              directory,
              viewId,
              newOffer.offset(),
              memory);
      TaskExecutor.Handle task =
          host.getScheduler()
              .submitTask(
                  workClass,
                  viewId,
                  copy,
                  base -> startJoin(program, base),
                  failure -> handleCopyFailure(feederId, failure));
      state = new Copying(task, workClass);
    }
  }

  void applyCatchUp(FeedMessage.CatchUp catchUp) {
    LayeredRows rows = ((Joining) state).rows();
    rows.applyUpdates(catchUp.updates(), index.getMark().getLogAppendTime());
    state = new Joining(rows, catchUp.offset());
    foldedCount += catchUp.inputCount();
  }

  /** Hands the rows to the index, which must be at their offset. */
  void attachRows() {
    Joining joining = (Joining) state;
    if (joining.offset() != getAppliedOffset()) {
      throw new IllegalStateException(
          "partition %d: view %d is at offset %d, but the index at %d"
              .formatted(directory.partition(), viewId, joining.offset(), getAppliedOffset()));
    }
    LiveRows rows = host.getRowStores().addStore(joining.rows(), joining.offset(), this);
    index.attachRows(viewId, rows);
    state = new Live(rows);
  }

  /** Frees the rows, wherever they are. The version can be loaded again afterwards. */
  void release() {
    switch (state) {
      case Requesting _ -> {}
      case Copying copying -> copying.task().cancel();
      case Joining joining -> joining.rows().close();
      case Live live -> {
        index.detachRows(viewId);
        live.rows().close();
      }
    }
    state = new Requesting();
  }

  /** Sets how far the feeder has left the attached rows behind the index. */
  void setLagRecordCount(long recordCount) {
    lagRecordCount = recordCount;
  }

  /** Sets whether loading the rows of a {@code READY} group is recovery, or needs slack. */
  void setRequired(boolean isRequired) {
    this.isRequired = isRequired;
  }

  /** Frees the rows, and makes the feeder merge its base before the next load. */
  void requestNewerBase() {
    release();
    hasLoadFailed = true;
  }

  /** Returns the size of the chains that wait for a replay's permits before they can be merged. */
  long getReplayChainBytes() {
    return state instanceof Joining joining
            && Objects.requireNonNull(host.getCatalog().findGroup(viewId)).state()
                != ViewState.READY
        ? joining.rows().getChainBytes()
        : 0;
  }

  /** Ends the catch-up, and starts again from a base that has its updates. */
  void restartCatchUp() {
    requestNewerBase();
    onLost.run();
  }

  /** Frees the rows, and deletes their files. */
  void delete() {
    release();
    directory.submitDeletion(host.getScheduler(), file -> file.programId() == viewId);
  }

  private void startJoin(ViewProgram program, RowBase base) {
    state = new Joining(new LayeredRows(program, base), base.getOffset());
    // The offer's count includes the records after the base, which the catch-up counts again.
    foldedCount = base.getSummary().foldedCount();
    onBaseWritten(base.getOffset());
    onLoaded.run();
  }

  private void handleCopyFailure(int feederId, Exception failure) {
    LOGGER.warn(
        "partition {}: copying view {} from node {} failed, and will be retried: {}",
        directory.partition(),
        viewId,
        feederId,
        failure.toString());
    state = new Requesting();
    // A merge may have replaced the file. Another one would also replace the next offered base.
    hasLoadFailed = offer.offset() == failedOffset;
    failedOffset = offer.offset();
    requestDeadlineNanos = host.getNowNanos() + RETRY_NANOS;
  }

  /** Loading a new version needs permits, like any replay work. Returns null while it is paused. */
  private @Nullable WorkClass findWorkClass() {
    return switch (Objects.requireNonNull(host.getCatalog().findGroup(viewId)).state()) {
      case READY -> isRequired ? WorkClass.RECOVERY : WorkClass.REPLAY_COPY;
      case REPLAYING -> WorkClass.REPLAY_COPY;
      case PAUSED, FAILED -> null;
    };
  }
}
