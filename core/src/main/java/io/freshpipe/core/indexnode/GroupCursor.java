package io.freshpipe.core.indexnode;

import io.freshpipe.core.feature.UpdateBatch;
import io.freshpipe.core.freshness.IndexedWatermark;
import io.freshpipe.core.partition.BatchSnapshot;
import io.freshpipe.core.partition.PartitionLog;
import io.freshpipe.core.processor.ViewProjection;
import io.freshpipe.core.runtime.TaskExecutor;
import io.freshpipe.protocol.record.RecordBatch;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Projects one group for a feed, from an offset that may be behind the feed's processor. */
final class GroupCursor {
  static final int STEP_RECORD_COUNT = 1024;

  private final PartitionLog log;
  private final ViewProjection projection;
  private long offset;

  GroupCursor(PartitionLog log, ViewProjection projection, long offset) {
    this.log = log;
    this.projection = projection;
    this.offset = offset;
  }

  int getGroupId() {
    return projection.getViewId();
  }

  ViewProjection getProjection() {
    return projection;
  }

  long getOffset() {
    return offset;
  }

  /** Returns the log index through which the group no longer needs entries. */
  long findConsumedIndex() {
    return BatchSnapshot.findConsumedIndex(log.getGroup(), offset);
  }

  /**
   * Takes a step toward {@code mark}. Returns false if the log no longer has the next record, or if
   * that is too costly for the event loop and {@code workers} is null.
   */
  boolean tryAdvance(
      IndexedWatermark mark,
      UpdateBatch updates,
      @Nullable TaskExecutor workers,
      BooleanSupplier canContinue) {
    if (offset < log.getSnapshotWatermark().getOffset()) {
      return false;
    }
    long startOffset = offset;
    for (RecordBatch batch : log.collectBatches(offset, mark.index())) {
      offset = projection.projectLiveRecords(batch, offset, updates, workers, canContinue);
      if (offset < batch.getLastOffset()
          || offset - startOffset >= STEP_RECORD_COUNT
          || updates.isFull()
          || !canContinue.getAsBoolean()) {
        break;
      }
    }
    return offset > startOffset || offset == mark.getOffset() || projection.isAwaitingWorker();
  }
}
