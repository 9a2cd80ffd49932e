package io.freshpipe.core.partition;

import io.freshpipe.core.runtime.SlicedTask;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds the ids of log entries to a table that is not yet in use, one batch in each slice. */
final class IdLoadTask implements SlicedTask<RecentIds> {
  private final RecordCursor cursor = new RecordCursor();
  private final Iterator<RecordBatch> batches;
  private final RecentIds ids;

  IdLoadTask(List<RecordBatch> batches, RecentIds ids) {
    this.batches = batches.iterator();
    this.ids = ids;
  }

  @Override
  public @Nullable RecentIds runSlice() {
    if (!batches.hasNext()) {
      return ids;
    }
    RecentIdsMaintainer.addIds(batches.next(), cursor, ids);
    return null;
  }
}
