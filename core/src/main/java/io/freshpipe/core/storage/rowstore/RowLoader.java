package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Assembles a store's rows in the background, and caches them. A read waits for a <em>load</em>. A
 * <em>preload</em> takes a busy or large row before any read needs it. See journal/warm-rows.md.
 */
final class RowLoader implements AutoCloseable {
  static final int MAX_LOAD_COUNT = 256;

  /** No program has this id, so a preload does not queue behind its program's merges. */
  private static final int PRELOAD_JOB_ID = Integer.MAX_VALUE;

  private final LayeredRows rows;
  private final RowStoreManager manager;
  private final Consumer<Exception> failureHandler;
  private final Map<ByteBuffer, Load> loads = new LinkedHashMap<>();
  private final Queue<ByteBuffer> preloadKeys = new ArrayDeque<>(0);
  private boolean hasQueuedLargeRows;
  private @Nullable Load preload;
  private boolean hasPreloaded;

  /** One or more tasks in sequence. */
  private static final class Load {
    final WorkClass workClass;
    final int jobId;
    final Runnable onEnded;
    final Set<Runnable> successListeners = new LinkedHashSet<>();
    TaskExecutor.Handle task = () -> {};

    Load(WorkClass workClass, int jobId, Runnable onEnded) {
      this.workClass = workClass;
      this.jobId = jobId;
      this.onEnded = onEnded;
    }
  }

  RowLoader(LayeredRows rows, RowStoreManager manager, Consumer<Exception> failureHandler) {
    this.rows = rows;
    this.manager = manager;
    this.failureHandler = failureHandler;
    preloadKeys.addAll(rows.takeBusyKeys());
    hasQueuedLargeRows = !rows.listLargeBlocks().isEmpty();
    hasPreloaded = preloadKeys.isEmpty() && !hasQueuedLargeRows;
  }

  /** Runs {@code onLoaded} after a load of the row, unless that fails or too many are running. */
  void requestLoad(byte[] key, Runnable onLoaded) {
    ByteBuffer mapKey = ByteBuffer.wrap(key);
    Load load = loads.get(mapKey);
    if (load == null) {
      if (loads.size() == MAX_LOAD_COUNT) {
        return;
      }
      int programId = rows.getBase().getSummary().programId();
      load = new Load(WorkClass.ROW_LOAD, programId, () -> loads.remove(mapKey));
      loads.put(mapKey, load);
      manager.recordRowLoad();
      startPass(load, key, null, Long.MAX_VALUE);
    }
    load.successListeners.add(onLoaded);
  }

  /** Runs a load whose result the caller keeps. */
  TaskExecutor.Handle submitLoad(
      LoadRowTask task, Consumer<LoadRowTask.Result> onSuccess, Runnable onFailure) {
    manager.recordRowLoad();
    Load load = new Load(WorkClass.ROW_LOAD, rows.getBase().getSummary().programId(), onFailure);
    submitTask(load, task, onSuccess);
    return load.task;
  }

  /** Returns whether the rows that were busy or large at the start are preloaded or skipped. */
  boolean hasPreloaded() {
    return hasPreloaded;
  }

  boolean isPreloading() {
    return preload != null;
  }

  boolean needsPreload() {
    return preload == null
        && (!hasPreloaded || rows.hasBusyKeys() || !preloadKeys.isEmpty() || hasQueuedLargeRows);
  }

  /** Queues the current base's large rows for preloads. */
  void queueLargeRows() {
    hasQueuedLargeRows = true;
  }

  void skipPreloads() {
    rows.takeBusyKeys();
    preloadKeys.clear();
    hasQueuedLargeRows = false;
    hasPreloaded = true;
  }

  /** Returns false if no queued row needs a preload. */
  boolean tryStartPreload() {
    if (hasPreloaded && preloadKeys.isEmpty()) {
      preloadKeys.addAll(rows.takeBusyKeys());
    }
    while (!preloadKeys.isEmpty()) {
      byte[] key = preloadKeys.remove().array();
      if (!rows.isCached(key)) {
        startPass(createPreload(), key, null, Long.MAX_VALUE);
        return true;
      }
    }

    List<Integer> blocks = hasQueuedLargeRows ? rows.listLargeBlocks() : List.of();
    hasQueuedLargeRows = false;
    if (blocks.isEmpty()) {
      hasPreloaded = true;
      return false;
    }
    submitTask(
        createPreload(),
        new ListKeysTask(rows.getBase().duplicate(), blocks),
        keys -> {
          preloadKeys.addAll(keys);
          endPreload();
        });
    return true;
  }

  @Override
  public void close() {
    loads.values().forEach(load -> load.task.cancel());
    loads.clear();
    if (preload != null) {
      preload.task.cancel();
      preload = null;
    }
  }

  private Load createPreload() {
    preload = new Load(WorkClass.SEALING, PRELOAD_JOB_ID, this::endPreload);
    return preload;
  }

  private void endPreload() {
    preload = null;
    manager.onPreloadEnded(this);
  }

  /**
   * Updates arrive during a pass. While they are too many for the event loop, and at most half of
   * the pass's own {@code inputBytes}, a further pass folds them.
   */
  private void startPass(
      Load load, byte[] key, LoadRowTask.@Nullable Result previous, long inputBytes) {
    submitTask(
        load,
        rows.createLoadTask(key, previous, RowStore.NEWEST_OFFSET),
        result -> {
          if (rows.canUpdate(result) && !rows.isCached(key)) {
            long missingBytes = rows.countMissingBytes(key, result, RowStore.NEWEST_OFFSET);
            if (missingBytes > LayeredRows.MAX_INLINE_CHAIN_BYTES
                && missingBytes <= inputBytes / 2) {
              startPass(load, key, result, missingBytes);
              return;
            }
            manager.evictHeapRows();
            rows.cacheLoadedRow(key, result);
          }
          load.onEnded.run();
          load.successListeners.forEach(Runnable::run);
        });
  }

  @SuppressWarnings("ReferenceEquality")
  private <T> void submitTask(Load load, SlicedTask<T> task, Consumer<T> onSuccess) {
    RowBase taskBase = rows.getBase();
    load.task =
        manager
            .getExecutor()
            .submitTask(
                load.workClass,
                load.jobId,
                task,
                onSuccess,
                failure -> {
                  load.onEnded.run();
                  // The file of a base that a merge has replaced may be deleted at any time.
                  if (taskBase == rows.getBase()) {
                    failureHandler.accept(failure);
                  }
                });
  }
}
