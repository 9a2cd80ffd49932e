package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the {@link RecordDigest} of batches. */
final class LogDigestTask implements SlicedTask<Long> {
  private static final int RECORDS_PER_SLICE = 4096;

  private final Iterator<RecordBatch> batches;
  private final RecordCursor cursor = new RecordCursor();
  private final RecordDigest digest = new RecordDigest();

  LogDigestTask(List<RecordBatch> batches) {
    this.batches = batches.iterator();
  }

  @Override
  public @Nullable Long runSlice() {
    for (int recordCount = 0; recordCount < RECORDS_PER_SLICE && batches.hasNext(); ) {
      RecordBatch batch = batches.next();
      batch.resetCursor(cursor);
      for (long offset = batch.firstOffset(); cursor.next(); offset++) {
        digest.addLogRecord(cursor, batch, offset);
      }
      recordCount += batch.recordCount();
    }
    return batches.hasNext() ? null : digest.getValue();
  }
}
