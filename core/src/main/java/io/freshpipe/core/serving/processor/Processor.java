package io.freshpipe.core.serving.processor;

import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.base.freshness.StageGate;
import io.freshpipe.core.compute.feature.RecordCostMeter;
import io.freshpipe.core.compute.feature.UpdateBatch;
import io.freshpipe.core.log.partition.PartitionLog;
import io.freshpipe.core.serving.index.IndexBatch;
import io.freshpipe.core.serving.index.UpdateBatchPool;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The processor stage of one replica. It reads committed entries, evaluates each attached view's
 * expressions, and passes the row updates on with the watermark that they complete.
 */
public final class Processor {
  public static final int TARGET_BATCH_RECORDS = 256;

  /** One entry's updates can be far larger than the entry, if a group computes strings. */
  private static final int MAX_GROUP_BATCH_BYTES = 1 << 20;

  /** Each group has its own copy of a value. A batch must fit in the heap, and in a peer frame. */
  public static final int MAX_BATCH_BYTES = 4 << 20;

  private final PartitionLog log;
  private final Supplier<IndexedWatermark> upstream;
  private final UpdateBatchPool pool;
  private final List<ViewProjection> projections = new ArrayList<>();
  private final StageGate<IndexedWatermark> gate = new StageGate<>();

  // Indexes into projections, for the current batch.
  private final BitSet overflowedIndexes = new BitSet();
  private IndexedWatermark mark;
  // The log's mark that the processor is working toward. Its proof applies only on arrival.
  private IndexedWatermark target;
  private long batchCount;
  // The size of the current batch, without the groups that have overflowed.
  private int batchBytes;
  private @Nullable OverflowHandler overflowHandler;

  /** Takes over a group that the processor has detached, for large updates or a costly record. */
  public interface OverflowHandler {
    /** The group's updates through {@code mark} are in earlier batches. */
    void onOverflow(int groupId, IndexedWatermark mark, long nowNanos);
  }

  public Processor(PartitionLog log, UpdateBatchPool pool) {
    this(log, log::getMark, pool);
  }

  /** Creates a processor that reads the log only as far as the mark that {@code upstream} gives. */
  public Processor(PartitionLog log, Supplier<IndexedWatermark> upstream, UpdateBatchPool pool) {
    this.upstream = upstream;
    this.log = log;
    this.pool = pool;
    mark = upstream.get();
    target = mark;
  }

  /** Returns the processor's watermark. */
  public IndexedWatermark getMark() {
    return mark;
  }

  public StageGate<?> getGate() {
    return gate;
  }

  public void setOverflowHandler(OverflowHandler handler) {
    overflowHandler = handler;
  }

  public void attachView(ViewProjection projection) {
    projections.add(projection);
  }

  public void detachView(int viewId) {
    projections.removeIf(projection -> projection.getViewId() == viewId);
  }

  /** Continues from {@code newMark}, after the entries before it have left the log. */
  public void skipTo(IndexedWatermark newMark) {
    mark = newMark;
    target = newMark;
    gate.dropPendingCommit();
  }

  /** Returns the next batch for the index, or null if the processor has caught up. */
  public @Nullable IndexBatch processNextBatch(long nowNanos) {
    if (mark.equals(target)) {
      target = Objects.requireNonNullElse(gate.delayCommit(upstream.get(), nowNanos), target);
      if (mark.equals(target)) {
        return null;
      }
    }
    @Nullable UpdateBatch[] updates = new UpdateBatch[projections.size()];
    long[] failureCounts = new long[updates.length];
    int recordCount = 0;
    IndexedWatermark startMark = mark;
    batchBytes = 0;
    overflowedIndexes.clear();
    boolean isFull = false;
    while (mark.index() < target.index() && recordCount < TARGET_BATCH_RECORDS && !isFull) {
      RecordBatch batch = log.getBatch(mark.index() + 1);
      if (batch != null) {
        isFull = projectBatch(batch, updates, failureCounts);
        recordCount += batch.recordCount();
      }
      mark = mark.advance(batch);
    }
    if (mark.index() == target.index()) {
      mark = target;
    }
    List<IndexBatch.ViewUpdates> views = new ArrayList<>();
    for (int i = updates.length - 1; i >= 0; i--) {
      UpdateBatch viewUpdates = updates[i];
      if (overflowedIndexes.get(i)) {
        Objects.requireNonNull(overflowHandler)
            .onOverflow(projections.remove(i).getViewId(), startMark, nowNanos);
      } else if (viewUpdates != null) {
        views.add(new IndexBatch.ViewUpdates(projections.get(i).getViewId(), viewUpdates));
      }
    }
    return new IndexBatch(++batchCount, mark, recordCount, views);
  }

  /** Returns whether {@code updates} should take no further entry. */
  private boolean projectBatch(
      RecordBatch batch, @Nullable UpdateBatch[] updates, long[] failureCounts) {
    boolean isFull = false;
    RecordCursor cursor = pool.getCursor();
    batch.resetCursor(cursor);
    for (long offset = batch.firstOffset(); cursor.next(); offset++) {
      long evaluatedBytes = 0;
      for (int i = 0; i < updates.length; i++) {
        ViewProjection projection = projections.get(i);
        if (projection.isInput(cursor) && !overflowedIndexes.get(i)) {
          UpdateBatch viewUpdates = updates[i];
          if (viewUpdates == null) {
            viewUpdates = pool.takeBatch();
            updates[i] = viewUpdates;
            failureCounts[i] = projection.getFailedEventCount();
          }
          int previousBytes = viewUpdates.getByteCount();
          long groupBytes = projection.estimateEvaluatedBytes(cursor);
          boolean isCostly = evaluatedBytes + groupBytes > RecordCostMeter.MAX_EVALUATED_BYTES;
          if (!isCostly) {
            evaluatedBytes += groupBytes;
            projection.projectRecord(cursor, offset, batch.backfill(), viewUpdates);
          }
          batchBytes += viewUpdates.getByteCount() - previousBytes;
          isFull |= viewUpdates.isFull() || batchBytes > MAX_BATCH_BYTES / 2;
          boolean isTooLarge =
              viewUpdates.getByteCount() > MAX_GROUP_BATCH_BYTES || batchBytes > MAX_BATCH_BYTES;
          if (isCostly || isTooLarge) {
            overflowedIndexes.set(i);
            batchBytes -= viewUpdates.getByteCount();
            updates[i] = null;
            // The discarded records are projected again.
            projection.addFailedEvents(failureCounts[i] - projection.getFailedEventCount());
          }
        }
      }
    }
    return isFull;
  }
}
