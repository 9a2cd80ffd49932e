package io.freshpipe.core.log.deduplication;

import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds the ids of log entries to a table that the event loop does not use meanwhile, and may then
 * index the whole table.
 */
public final class IdLoadTask implements SlicedTask<RecentIds> {
  private static final int RECORDS_PER_SLICE = 1024;
  private static final int INDEXED_RECORDS_PER_SLICE = 8192;

  private final RecordCursor cursor = new RecordCursor();
  private final Iterator<RecordBatch> batches;
  private final RecentIds ids;
  private final PartitionKeys keys;
  private final Catalog catalog;
  private final boolean buildsIndex;
  private boolean isFinished;

  public IdLoadTask(
      List<RecordBatch> batches,
      RecentIds ids,
      PartitionKeys keys,
      Catalog catalog,
      boolean buildsIndex) {
    this.catalog = catalog;
    this.keys = keys;
    this.batches = batches.iterator();
    this.ids = ids;
    this.buildsIndex = buildsIndex;
  }

  public boolean buildsIndex() {
    return buildsIndex;
  }

  @Override
  public synchronized @Nullable RecentIds runSlice() {
    if (isFinished) {
      return ids;
    }
    if (batches.hasNext()) {
      addNextBatches();
    } else if (buildsIndex) {
      ids.indexRecords(INDEXED_RECORDS_PER_SLICE);
    }
    isFinished = !batches.hasNext() && !(buildsIndex && ids.getUnindexedCount() > 0);
    return isFinished ? ids : null;
  }

  /** Does the rest on the calling thread. A worker's later slice leaves the table alone. */
  public synchronized void finishTask() {
    while (!isFinished) {
      var _ = runSlice();
    }
  }

  private void addNextBatches() {
    for (int recordCount = 0; recordCount < RECORDS_PER_SLICE && batches.hasNext(); ) {
      RecordBatch batch = batches.next();
      batch.resetCursor(cursor);
      for (int i = 0; cursor.next(); i++) {
        if (!cursor.hasKeyIn(keys)) {
          continue;
        }
        ids.selectIdentity(cursor, catalog);
        if (batch.hasLag() && !batch.backfill()) {
          ids.selectOffset(batch.firstOffset() + i, /* hasExactTime= */ false);
          ids.addLaggedRecord(
              cursor.getTimeMillis(),
              batch.recordLogAppendTime(),
              batch.logAppendTime(),
              batch.kind());
        } else {
          ids.selectOffset(batch.firstOffset() + i, /* hasExactTime= */ true);
          ids.addStoredRecord(
              cursor.getTimeMillis(),
              !batch.backfill(),
              batch.logAppendTime(),
              batch.getBatchIdOrTag(i),
              batch.kind());
        }
      }
      recordCount += batch.recordCount();
    }
  }
}
