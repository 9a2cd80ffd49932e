package io.freshpipe.core.rowstore;

import io.freshpipe.core.feature.RowState;
import io.freshpipe.core.feature.RowWorkspace;
import io.freshpipe.core.freshness.FreshnessBudget;
import io.freshpipe.core.runtime.TaskExecutor;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows at earlier offsets that the event loop cannot assemble: those on disk, and busy ones
 * whose cached row has moved on. A worker builds each once, and it then follows the reads of its
 * key, which should come in the order of their offsets.
 */
final class PastRows implements AutoCloseable {
  private final LayeredRows rows;
  private final RowLoader loader;
  private final RowStoreManager manager;
  private final Map<ByteBuffer, PastRow> rowsByKey = new LinkedHashMap<>();
  private final Map<ByteBuffer, Load> loadsByKey = new LinkedHashMap<>();

  /** {@code loaded} has a decoded row. */
  private record PastRow(long offset, LoadRowTask.Result loaded, long heapBytes, long usedNanos) {}

  private record Load(TaskExecutor.Handle task, Set<Runnable> listeners) {}

  PastRows(LayeredRows rows, RowLoader loader, RowStoreManager manager) {
    this.rows = rows;
    this.loader = loader;
    this.manager = manager;
  }

  /** Returns whether {@link #openRow} needs little time. */
  boolean hasRow(byte[] key, long offset) {
    PastRow row = rowsByKey.isEmpty() ? null : findRowThrough(key, offset);
    return row != null
        && rows.countMissingBytes(key, row.loaded(), offset) <= LayeredRows.MAX_INLINE_CHAIN_BYTES;
  }

  /** Advances a row for which {@link #hasRow} is true. */
  RowState openRow(byte[] key, long offset, RowWorkspace workspace) {
    PastRow row = Objects.requireNonNull(findRowThrough(key, offset));
    LoadRowTask.Result advanced = rows.advanceRow(key, row.loaded(), offset, workspace);
    storeRow(key, offset, advanced);
    return Objects.requireNonNull(advanced.row().decoded());
  }

  /** Runs {@code onLoaded} after a load of the key, unless that fails or too many are running. */
  void requestLoad(byte[] key, long offset, Runnable onLoaded) {
    ByteBuffer mapKey = ByteBuffer.wrap(key);
    if (!loadsByKey.containsKey(mapKey) && loadsByKey.size() == RowLoader.MAX_LOAD_COUNT) {
      return;
    }
    loadsByKey.computeIfAbsent(mapKey, _ -> startLoad(key, offset)).listeners().add(onLoaded);
  }

  void evictUnusedRows(long nowNanos) {
    evictRowsUsedBefore(nowNanos - FreshnessBudget.NANOS);
  }

  @Override
  public void close() {
    loadsByKey.values().forEach(load -> load.task().cancel());
    loadsByKey.clear();
    evictRowsUsedBefore(Long.MAX_VALUE);
  }

  private @Nullable PastRow findRowThrough(byte[] key, long offset) {
    PastRow row = rowsByKey.get(ByteBuffer.wrap(key));
    return row != null && row.offset() <= offset && canAdvance(row.offset(), row.loaded())
        ? row
        : null;
  }

  private boolean canAdvance(long offset, LoadRowTask.Result loaded) {
    return offset >= rows.getBase().getOffset() && rows.canUpdate(loaded);
  }

  private Load startLoad(byte[] key, long offset) {
    PastRow previous = findRowThrough(key, offset);
    // The task changes the previous row.
    removeRow(key);
    Set<Runnable> listeners = new LinkedHashSet<>();
    Runnable onEnded = () -> loadsByKey.remove(ByteBuffer.wrap(key));
    return new Load(
        loader.submitLoad(
            rows.createLoadTask(key, previous == null ? null : previous.loaded(), offset),
            loaded -> {
              onEnded.run();
              if (canAdvance(offset, loaded)) {
                addLoadedRow(key, offset, loaded);
              }
              listeners.forEach(Runnable::run);
            },
            onEnded),
        listeners);
  }

  private void addLoadedRow(byte[] key, long offset, LoadRowTask.Result loaded) {
    manager.evictHeapRows();
    if (!rows.isCached(key)
        && rows.countMissingBytes(key, loaded, RowStore.NEWEST_OFFSET)
            <= LayeredRows.MAX_INLINE_CHAIN_BYTES) {
      rows.cacheLoadedRow(key, loaded);
      return;
    }
    if (rows.getMemory().getHeapFraction() > 1) {
      evictRowsUsedBefore(Long.MAX_VALUE);
    }
    storeRow(key, offset, rows.decodeLoadedRow(loaded));
  }

  private void storeRow(byte[] key, long offset, LoadRowTask.Result loaded) {
    removeRow(key);
    long heapBytes = Objects.requireNonNull(loaded.row().decoded()).estimateHeapBytes();
    rows.getMemory().addHeapBytes(heapBytes);
    rowsByKey.put(
        ByteBuffer.wrap(key), new PastRow(offset, loaded, heapBytes, manager.getNowNanos()));
  }

  private void removeRow(byte[] key) {
    PastRow row = rowsByKey.remove(ByteBuffer.wrap(key));
    rows.getMemory().addHeapBytes(row == null ? 0 : -row.heapBytes());
  }

  /** The rows are in the order of their last use. */
  private void evictRowsUsedBefore(long nanos) {
    while (!rowsByKey.isEmpty()) {
      Map.Entry<ByteBuffer, PastRow> oldest = rowsByKey.entrySet().iterator().next();
      if (oldest.getValue().usedNanos() >= nanos) {
        return;
      }
      removeRow(oldest.getKey().array());
    }
  }
}
