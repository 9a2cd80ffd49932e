package io.freshpipe.core.serving.indexnode;

import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.compute.feature.UpdateBatch;
import io.freshpipe.core.log.partition.PartitionLog;
import io.freshpipe.core.log.state.BatchSnapshot;
import io.freshpipe.core.serving.processor.ViewProjection;
import io.freshpipe.protocol.record.RecordBatch;
import java.util.function.BooleanSupplier;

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

  /** Returns whether a worker has the next record, and the log still has it too. */
  boolean isAwaitingWorker(boolean isActive) {
    return projection.isAwaitingWorker(isActive)
        && offset >= log.getSnapshotWatermark().getOffset();
  }

  /** Takes a step toward {@code mark}. Returns false if the log no longer has the next record. */
  boolean tryAdvance(
      IndexedWatermark mark,
      UpdateBatch updates,
      ViewProjection.WorkerOptions options,
      BooleanSupplier canContinue) {
    if (offset < log.getSnapshotWatermark().getOffset()) {
      return false;
    }
    long startOffset = offset;
    for (RecordBatch batch : log.collectBatches(offset, mark.index())) {
      offset = projection.projectLiveRecords(batch, offset, updates, options, canContinue);
      if (offset < batch.getLastOffset()
          || offset - startOffset >= STEP_RECORD_COUNT
          || updates.isFull()
          || !canContinue.getAsBoolean()) {
        break;
      }
    }
    return offset > startOffset
        || offset == mark.getOffset()
        || isAwaitingWorker(options.isActive());
  }
}
