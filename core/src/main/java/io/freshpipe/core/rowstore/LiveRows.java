package io.freshpipe.core.rowstore;

import io.freshpipe.core.feature.RowState;
import io.freshpipe.core.feature.RowWorkspace;
import io.freshpipe.core.feature.UpdateBatch;
import io.freshpipe.core.feature.ViewProgram;
import io.freshpipe.core.runtime.TaskExecutor;
import io.freshpipe.core.runtime.WorkClass;
import io.freshpipe.protocol.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rows on the live path, with their background tasks: merges, and loads of single rows and of the
 * whole base. {@link RowStoreManager} decides when to merge and what stays in memory.
 */
public final class LiveRows implements RowStore, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LiveRows.class);
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_ROW_LOADS = 256;

  /** A cached row that is not used within this time after a merge is dropped. */
  private static final long MERGED_CHAIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final LayeredRows rows;
  private final Owner owner;
  private final RowStoreManager manager;
  private final int programId;
  private final Map<ByteBuffer, RowLoad> rowLoads = new LinkedHashMap<>();
  private TaskExecutor.@Nullable Handle merge;
  private TaskExecutor.@Nullable Handle imageLoad;
  private long compactionDeadlineNanos;
  private long retryNanos;
  private long mergedNanos;
  private boolean isMergeRequested;
  private boolean hasFailed;

  /** The lifecycle that has put the rows on the live path. */
  public interface Owner {
    /** Returns the log offset through which updates have been applied. */
    long getAppliedOffset();

    /** Returns whether an active version reads the rows, which gives them priority. */
    boolean isActive();

    /** Reports a new base file, which supersedes those with lower offsets. */
    void onBaseWritten(long offset);

    /** Asks the owner to close the rows, and to recompute them from files and the log. */
    void onRowsLost();
  }

  private record RowLoad(TaskExecutor.Handle task, Set<Runnable> listeners) {}

  LiveRows(LayeredRows rows, Owner owner, RowStoreManager manager) {
    this.rows = rows;
    this.owner = owner;
    this.manager = manager;
    programId = getBase().getSummary().programId();
    compactionDeadlineNanos = manager.drawCompactionDeadline();
  }

  @Override
  public ViewProgram getProgram() {
    return rows.getProgram();
  }

  @Override
  public void applyUpdates(UpdateBatch batch, long evictionTime) {
    rows.applyUpdates(batch, evictionTime);
  }

  @Override
  public long getEvictionTime() {
    return rows.getEvictionTime();
  }

  @Override
  public boolean prepareRow(byte[] key, Runnable onLoaded) {
    if (rows.prepareRow(key, onLoaded)) {
      return true;
    }
    if (rowLoads.size() < MAX_ROW_LOADS) {
      rowLoads
          .computeIfAbsent(ByteBuffer.wrap(key), _ -> startRowLoad(key))
          .listeners()
          .add(onLoaded);
    }
    return false;
  }

  @Override
  public RowState openRow(byte[] key, RowWorkspace workspace) {
    return rows.openRow(key, workspace);
  }

  public RowBase getBase() {
    return rows.getBase();
  }

  /** Asks for a new base file at the current offset, unless a merge is already running. */
  public void requestMerge() {
    isMergeRequested = merge == null;
  }

  /** Stops the tasks and frees the memory. The files stay. */
  @Override
  public void close() {
    manager.removeStore(this);
    cancelImageLoad();
    if (merge != null) {
      merge.cancel();
      merge = null;
    }
    rowLoads.values().forEach(load -> load.task().cancel());
    rowLoads.clear();
    rows.close();
  }

  boolean isActive() {
    return owner.isActive();
  }

  RowCache getCache() {
    return rows.getCache();
  }

  long getChainBytes() {
    return rows.getChainBytes();
  }

  long getMemoryBytes() {
    return getChainBytes()
        + getCache().getMemoryBytes()
        + getBase().getImageBytes()
        + getBase().getIndex().getHeapBytes();
  }

  boolean isMerging() {
    return merge != null;
  }

  boolean isLoadingImage() {
    return imageLoad != null;
  }

  /** Returns whether a merge or a load of the image may start. */
  boolean canStartTask(long nowNanos) {
    return merge == null && nowNanos >= retryNanos;
  }

  /** Returns whether a merge is due regardless of the size of the chains. */
  boolean isMergeDue(long nowNanos) {
    return isMergeRequested || isCompactionDue(nowNanos);
  }

  void startMerge(long nowNanos) {
    boolean compactsAllRows = isCompactionDue(nowNanos);
    isMergeRequested = false;
    cancelImageLoad();
    merge =
        manager
            .getExecutor()
            .submitTask(
                WorkClass.SEALING,
                programId,
                rows.startMerge(owner.getAppliedOffset(), compactsAllRows),
                base -> finishMerge(base, compactsAllRows),
                failure -> {
                  merge = null;
                  handleFailure("a merge", failure);
                });
  }

  void releaseMergedChainsIfDue(long nowNanos) {
    if (nowNanos - mergedNanos > MERGED_CHAIN_TIMEOUT_NANOS) {
      getCache().releaseMergedChains();
    }
  }

  void startImageLoad() {
    imageLoad =
        manager
            .getExecutor()
            .submitTask(
                WorkClass.REPAIR,
                programId,
                new LoadImageTask(getBase().duplicate()),
                image -> {
                  imageLoad = null;
                  getBase().setImage(image);
                  manager.startNextImageLoad();
                },
                failure -> {
                  imageLoad = null;
                  handleFailure("loading the base", failure);
                });
  }

  /** Has the owner close and recompute the rows. */
  void discardRows(String reason) {
    LOGGER.warn(
        "partition {}: rebuilding the rows of program {}: {}",
        getBase().getDirectory().partition(),
        programId,
        reason);
    manager.recordRebuild();
    owner.onRowsLost();
  }

  private boolean isCompactionDue(long nowNanos) {
    return nowNanos >= compactionDeadlineNanos && getChainBytes() > 0;
  }

  private void finishMerge(RowBase base, boolean hasCompacted) {
    merge = null;
    hasFailed = false;
    rows.replaceBase(base);
    mergedNanos = manager.getNowNanos();
    if (hasCompacted) {
      compactionDeadlineNanos = manager.drawCompactionDeadline();
    }
    owner.onBaseWritten(base.getOffset());
    manager.onMergeFinished(base);
  }

  @SuppressWarnings("ReferenceEquality")
  private RowLoad startRowLoad(byte[] key) {
    RowBase loadedBase = getBase();
    LoadRowTask task = rows.createLoadTask(key);
    TaskExecutor.Handle handle =
        manager
            .getExecutor()
            .submitTask(
                WorkClass.ROW_LOAD,
                programId,
                task,
                row -> {
                  manager.onRowLoaded();
                  rows.cacheLoadedRow(key, row, task.getLastHead());
                  Objects.requireNonNull(rowLoads.remove(ByteBuffer.wrap(key)))
                      .listeners()
                      .forEach(Runnable::run);
                },
                failure -> {
                  rowLoads.remove(ByteBuffer.wrap(key));
                  // The file of a base that a merge has replaced may be deleted at any time.
                  if (loadedBase == getBase()) {
                    handleFailure("reading a row", failure);
                  }
                });
    return new RowLoad(handle, new LinkedHashSet<>());
  }

  private void handleFailure(String operation, Exception failure) {
    if (failure instanceof MalformedDataException) {
      discardRows(failure.toString());
      return;
    }
    if (!hasFailed) {
      LOGGER.warn(
          "partition {}: {} of program {} failed, and will be retried: {}",
          getBase().getDirectory().partition(),
          operation,
          programId,
          failure.toString());
    }
    hasFailed = true;
    retryNanos = manager.getNowNanos() + RETRY_NANOS;
  }

  private void cancelImageLoad() {
    if (imageLoad != null) {
      imageLoad.cancel();
      imageLoad = null;
    }
  }
}
