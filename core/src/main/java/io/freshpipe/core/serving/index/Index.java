package io.freshpipe.core.serving.index;

import io.freshpipe.core.base.freshness.FreshnessBudget;
import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.base.freshness.StageGate;
import io.freshpipe.core.storage.rowstore.RowStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The index stage of one replica: the rows that reads see. A commit applies a batch's updates and
 * publishes its watermark in one step of the event loop, so an answer's row, offset and bound
 * always belong together. All attached view versions are at the same offset.
 */
public final class Index {
  private static final int MAX_QUEUED_BATCHES = 2048;
  private static final int MAX_QUEUED_RECORDS = 1 << 17;

  private final UpdateBatchPool pool;

  private final ArrayDeque<IndexBatch> queue = new ArrayDeque<>();
  private final StageGate<Long> gate = new StageGate<>();
  // Parallel to viewIds, which ascend. A map's nodes would each miss the CPU's cache.
  private final List<RowStore> attachedRows = new ArrayList<>();
  private int[] viewIds = new int[8];
  private IndexedWatermark mark;

  private long minReadOffset = RowStore.NEWEST_OFFSET;
  private long releasedSequence;
  private int queuedRecordCount;

  public Index(IndexedWatermark mark, UpdateBatchPool pool) {
    this.mark = mark;
    this.pool = pool;
  }

  /** Returns the index's watermark. */
  public IndexedWatermark getMark() {
    return mark;
  }

  /**
   * Returns the time before which no read evaluates rows that have reached {@code logAppendTime}.
   */
  public static long computeEvictionTime(long logAppendTime) {
    return logAppendTime - FreshnessBudget.MILLIS;
  }

  /** Returns the lowest offset at which a waiting read needs a row. */
  public long getMinReadOffset() {
    return minReadOffset;
  }

  public void setMinReadOffset(long offset) {
    minReadOffset = offset;
  }

  public StageGate<?> getGate() {
    return gate;
  }

  public boolean hasQueueSpace() {
    return queue.size() < MAX_QUEUED_BATCHES && queuedRecordCount < MAX_QUEUED_RECORDS;
  }

  public boolean isQueueEmpty() {
    return queue.isEmpty();
  }

  public void enqueueBatch(IndexBatch batch) {
    queue.addLast(batch);
    queuedRecordCount += batch.recordCount();
  }

  /** Commits the next batch that is due, and returns it; or null if there is none. */
  public @Nullable IndexBatch commitNextBatch(long nowNanos) {
    if (queue.isEmpty()) {
      return null;
    }
    Long sequence = gate.delayCommit(queue.getLast().sequence(), nowNanos);
    releasedSequence = sequence == null ? releasedSequence : sequence;
    if (queue.getFirst().sequence() > releasedSequence) {
      return null;
    }
    IndexBatch batch = queue.removeFirst();
    queuedRecordCount -= batch.recordCount();
    for (IndexBatch.ViewUpdates view : batch.views()) {
      RowStore rows = findRows(view.viewId());
      if (rows != null) {
        rows.applyUpdates(view.updates(), computeEvictionTime(batch.mark().getLogAppendTime()));
      }
      pool.returnBatch(view.updates());
    }
    mark = batch.mark();
    return batch;
  }

  public @Nullable RowStore findRows(int viewId) {
    int index = searchViewId(viewId);
    return index < 0 ? null : attachedRows.get(index);
  }

  /** Takes over rows that are at exactly the index's offset. The queue must be empty. */
  public void attachRows(int viewId, RowStore rows) {
    if (!queue.isEmpty()) {
      throw new IllegalStateException(
          "view " + viewId + " cannot attach while " + queue.size() + " batches are queued");
    }
    detachRows(viewId);
    int index = ~searchViewId(viewId);
    int count = attachedRows.size();
    viewIds = count < viewIds.length ? viewIds : Arrays.copyOf(viewIds, 2 * count);
    System.arraycopy(viewIds, index, viewIds, index + 1, count - index);
    viewIds[index] = viewId;
    attachedRows.add(index, rows);
  }

  /** Detaches a view's rows, which are at the index's offset; or returns null. */
  public @Nullable RowStore detachRows(int viewId) {
    int index = searchViewId(viewId);
    if (index < 0) {
      return null;
    }
    System.arraycopy(viewIds, index + 1, viewIds, index, attachedRows.size() - index - 1);
    return attachedRows.remove(index);
  }

  private int searchViewId(int viewId) {
    return Arrays.binarySearch(viewIds, 0, attachedRows.size(), viewId);
  }

  /** Drops the queue and continues from {@code newMark}. No rows may be attached. */
  public void skipTo(IndexedWatermark newMark) {
    if (!attachedRows.isEmpty()) {
      throw new IllegalStateException("view " + viewIds[0] + " would miss records");
    }
    queue.clear();
    queuedRecordCount = 0;
    mark = newMark;
  }
}
