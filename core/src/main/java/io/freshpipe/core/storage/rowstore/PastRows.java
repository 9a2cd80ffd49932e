package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.base.freshness.FreshnessBudget;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.compute.feature.RowState;
import io.freshpipe.core.compute.feature.RowWorkspace;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows at earlier offsets that the event loop cannot assemble: those on disk, and busy ones
 * whose cached row has moved on. A worker builds each once, and it then follows the reads of its
 * key, which should come in the order of their offsets.
 *
 * <p>Retries do not. So a key with a long chain also has a <em>checkpoint</em>: its packed row at
 * the lowest readable offset. A load from there folds only the last seconds' updates.
 */
final class PastRows implements AutoCloseable {
  private static final long CHECKPOINT_EXPIRY_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** The load of a decoded row up to this size takes a few milliseconds, and needs no pause. */
  private static final long MAX_UNPACED_ROW_BYTES = 4 << 20;

  /** A load takes about a tenth of this, so one key gets that share of a worker. */
  private static final long PAUSE_NANOS_PER_BYTE = 20;

  private final LayeredRows rows;
  private final RowLoader loader;
  private final RowStoreManager manager;
  private final Map<ByteBuffer, PastRow> rowsByKey = new LinkedHashMap<>();
  // In the order of their creation.
  private final Map<ByteBuffer, PastRow> checkpointsByKey = new LinkedHashMap<>();
  private final Map<ByteBuffer, Load> loadsByKey = new LinkedHashMap<>();

  private final Map<ByteBuffer, Long> pauseEndNanosByKey = new HashMap<>();

  /** {@code loaded} has a decoded row, or a packed one in a checkpoint. */
  private record PastRow(long offset, LoadRowTask.Result loaded, long heapBytes, long usedNanos) {}

  private record Load(TaskExecutor.Handle task, Set<Runnable> listeners) {}

  PastRows(LayeredRows rows, RowLoader loader, RowStoreManager manager) {
    this.rows = rows;
    this.loader = loader;
    this.manager = manager;
  }

  /** Returns whether {@link #openRow} needs little time. */
  boolean hasRow(byte[] key, long offset) {
    PastRow row = rowsByKey.isEmpty() ? null : findRowThrough(rowsByKey, key, offset);
    return row != null
        && rows.countMissingBytes(key, row.loaded(), offset) <= LayeredRows.MAX_INLINE_CHAIN_BYTES;
  }

  /** Advances a row for which {@link #hasRow} is true. */
  RowState openRow(byte[] key, long offset, RowWorkspace workspace) {
    PastRow row = Objects.requireNonNull(findRowThrough(rowsByKey, key, offset));
    LoadRowTask.Result advanced = rows.advanceRow(key, row.loaded(), offset, workspace);
    storeRow(rowsByKey, key, offset, advanced);
    return Objects.requireNonNull(advanced.row().decoded());
  }

  /**
   * Runs {@code onLoaded} after a load of the key, unless that fails, too many are running, or the
   * key's loads are paused.
   */
  void requestLoad(byte[] key, long offset, Runnable onLoaded) {
    ByteBuffer mapKey = ByteBuffer.wrap(key);
    if (!loadsByKey.containsKey(mapKey)
        && (loadsByKey.size() == RowLoader.MAX_LOAD_COUNT
            || manager.getNowNanos() < pauseEndNanosByKey.getOrDefault(mapKey, Long.MIN_VALUE))) {
      return;
    }
    loadsByKey.computeIfAbsent(mapKey, _ -> startLoad(key, offset)).listeners().add(onLoaded);
  }

  void evictUnusedRows(long nowNanos) {
    pauseEndNanosByKey.values().removeIf(endNanos -> endNanos <= nowNanos);
    evictRowsUsedBefore(rowsByKey, nowNanos - FreshnessBudget.NANOS);
    evictRowsUsedBefore(
        checkpointsByKey,
        rows.getMemory().getHeapFraction() > 1 ? nowNanos : nowNanos - CHECKPOINT_EXPIRY_NANOS);
  }

  @Override
  public void close() {
    loadsByKey.values().forEach(load -> load.task().cancel());
    loadsByKey.clear();
    evictAllRows();
  }

  private @Nullable PastRow findRowThrough(
      Map<ByteBuffer, PastRow> source, byte[] key, long offset) {
    PastRow row = source.get(ByteBuffer.wrap(key));
    return row != null && row.offset() <= offset && canAdvance(row.offset(), row.loaded())
        ? row
        : null;
  }

  private boolean canAdvance(long offset, LoadRowTask.Result loaded) {
    return offset >= rows.getBase().getOffset() && rows.canUpdate(loaded);
  }

  private Load startLoad(byte[] key, long offset) {
    PastRow previous = findRowThrough(rowsByKey, key, offset);
    if (previous == null) {
      long minOffset = rows.getMinOffset();
      previous = findRowThrough(checkpointsByKey, key, minOffset);
      if (isCheckpointDue(key, previous, minOffset)) {
        return submitLoad(
            key,
            minOffset,
            createTask(key, previous, minOffset).requirePackedRow(),
            loaded -> addRow(checkpointsByKey, key, minOffset, loaded));
      }
    }
    // The task changes the previous row, unless that is packed.
    removeRow(rowsByKey, key);
    return submitLoad(
        key,
        offset,
        createTask(key, previous, offset).requireTotals(),
        loaded -> {
          pauseLoads(key, loaded);
          addLoadedRow(key, offset, loaded);
        });
  }

  /** Reads that arrive out of order could otherwise keep a worker rebuilding one costly row. */
  private void pauseLoads(byte[] key, LoadRowTask.Result loaded) {
    RowState decoded = loaded.row().decoded();
    long rowBytes = decoded == null ? 0 : decoded.estimateHeapBytes();
    if (rowBytes > MAX_UNPACED_ROW_BYTES) {
      pauseEndNanosByKey.put(
          ByteBuffer.wrap(key), manager.getNowNanos() + PAUSE_NANOS_PER_BYTE * rowBytes);
    }
  }

  private boolean isCheckpointDue(byte[] key, @Nullable PastRow checkpoint, long minOffset) {
    return (checkpoint == null
            || manager.getNowNanos() - checkpoint.usedNanos() > FreshnessBudget.NANOS)
        && rows.countMissingBytes(key, checkpoint == null ? null : checkpoint.loaded(), minOffset)
            > LayeredRows.MAX_INLINE_CHAIN_BYTES;
  }

  private LoadRowTask createTask(byte[] key, @Nullable PastRow previous, long offset) {
    return rows.createLoadTask(key, previous == null ? null : previous.loaded(), offset);
  }

  private Load submitLoad(
      byte[] key, long offset, LoadRowTask task, Consumer<LoadRowTask.Result> onLoaded) {
    Set<Runnable> listeners = new LinkedHashSet<>();
    Runnable onEnded = () -> loadsByKey.remove(ByteBuffer.wrap(key));
    return new Load(
        loader.submitLoad(
            task,
            loaded -> {
              onEnded.run();
              if (canAdvance(offset, loaded)) {
                manager.evictHeapRows();
                onLoaded.accept(loaded);
              }
              listeners.forEach(Runnable::run);
            },
            onEnded),
        listeners);
  }

  private void addLoadedRow(byte[] key, long offset, LoadRowTask.Result loaded) {
    if (!rows.isCached(key)
        && rows.countMissingBytes(key, loaded, RowStore.NEWEST_OFFSET)
            <= LayeredRows.MAX_INLINE_CHAIN_BYTES) {
      rows.cacheLoadedRow(key, loaded);
    } else {
      addRow(rowsByKey, key, offset, rows.decodeLoadedRow(loaded));
    }
  }

  private void addRow(
      Map<ByteBuffer, PastRow> target, byte[] key, long offset, LoadRowTask.Result loaded) {
    if (rows.getMemory().getHeapFraction() > 1) {
      evictAllRows();
    }
    storeRow(target, key, offset, loaded);
  }

  private void storeRow(
      Map<ByteBuffer, PastRow> target, byte[] key, long offset, LoadRowTask.Result loaded) {
    removeRow(target, key);
    RowState decoded = loaded.row().decoded();
    long heapBytes = decoded == null ? loaded.row().state().length : decoded.estimateHeapBytes();
    rows.getMemory().addHeapBytes(heapBytes);
    target.put(ByteBuffer.wrap(key), new PastRow(offset, loaded, heapBytes, manager.getNowNanos()));
  }

  private void removeRow(Map<ByteBuffer, PastRow> source, byte[] key) {
    PastRow row = source.remove(ByteBuffer.wrap(key));
    rows.getMemory().addHeapBytes(row == null ? 0 : -row.heapBytes());
  }

  private void evictAllRows() {
    evictRowsUsedBefore(rowsByKey, Long.MAX_VALUE);
    evictRowsUsedBefore(checkpointsByKey, Long.MAX_VALUE);
  }

  /** The rows are in the order in which they were stored. */
  private void evictRowsUsedBefore(Map<ByteBuffer, PastRow> source, long nanos) {
    while (!source.isEmpty()) {
      Map.Entry<ByteBuffer, PastRow> oldest = source.entrySet().iterator().next();
      if (oldest.getValue().usedNanos() >= nanos) {
        return;
      }
      removeRow(source, oldest.getKey().array());
    }
  }
}
