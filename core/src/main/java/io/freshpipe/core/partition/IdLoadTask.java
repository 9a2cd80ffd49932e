package io.freshpipe.core.partition;

import io.freshpipe.core.runtime.SlicedTask;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds the ids of log entries to a table that the event loop does not use meanwhile. */
final class IdLoadTask implements SlicedTask<RecentIds> {
  private static final int RECORDS_PER_SLICE = 256;

  private final RecordCursor cursor = new RecordCursor();
  private final Iterator<RecordBatch> batches;
  private final RecentIds ids;

  private final PartitionKeys keys;

  IdLoadTask(List<RecordBatch> batches, RecentIds ids, PartitionKeys keys) {
    this.keys = keys;
    this.batches = batches.iterator();
    this.ids = ids;
  }

  @Override
  public synchronized @Nullable RecentIds runSlice() {
    if (!batches.hasNext()) {
      return ids;
    }
    for (int recordCount = 0; recordCount < RECORDS_PER_SLICE && batches.hasNext(); ) {
      RecordBatch batch = batches.next();
      batch.resetCursor(cursor);
      for (int i = 0; cursor.next(); i++) {
        if (!keys.containsKeyOf(cursor)) {
          continue;
        }
        if (batch.hasLag() && !batch.backfill()) {
          ids.selectOffset(batch.firstOffset() + i, /* hasExactTime= */ false);
          ids.selectIdentity(cursor);
          ids.addLaggedRecord(
              cursor.getTimeMillis(),
              batch.recordLogAppendTime(),
              batch.logAppendTime(),
              batch.kind());
        } else {
          ids.bufferRecord(
              cursor,
              !batch.backfill(),
              batch.logAppendTime(),
              batch.getBatchIdOrTag(i),
              batch.firstOffset() + i);
        }
      }
      recordCount += batch.recordCount();
    }
    ids.flushBuffer();
    return batches.hasNext() ? null : ids;
  }

  /**
   * Adds the remaining ids on the calling thread. A worker's later slice leaves the table alone.
   */
  synchronized void finishTask() {
    while (batches.hasNext()) {
      var _ = runSlice();
    }
  }
}
