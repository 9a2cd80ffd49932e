package io.freshpipe.core.partition;

import io.freshpipe.core.log.LogEntry;
import io.freshpipe.protocol.record.RecordBatch;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * The batches of a range of log entries. The first access decodes them, so that a worker, and not
 * the event loop, takes the cache misses of a long tail. Used by one thread at a time.
 */
final class BatchSnapshot extends AbstractList<RecordBatch> implements RandomAccess {
  private final List<LogEntry> entries;
  private final long afterOffset;
  private @Nullable List<RecordBatch> batches;

  /** Takes the batches that end after {@code afterOffset}. {@code entries} must not change. */
  BatchSnapshot(List<LogEntry> entries, long afterOffset) {
    this.entries = entries;
    this.afterOffset = afterOffset;
  }

  /** Returns the records of {@code entry}, or null if it has none. */
  static @Nullable RecordBatch decodeBatch(LogEntry entry) {
    return entry.kind() == LogEntry.Kind.DATA ? RecordBatch.decode(entry.payload()) : null;
  }

  @Override
  public RecordBatch get(int index) {
    return getBatches().get(index);
  }

  @Override
  public int size() {
    return getBatches().size();
  }

  private List<RecordBatch> getBatches() {
    if (batches == null) {
      batches =
          entries.reversed().stream()
              .map(BatchSnapshot::decodeBatch)
              .filter(Objects::nonNull)
              .takeWhile(batch -> batch.getLastOffset() > afterOffset)
              .toList()
              .reversed();
    }
    return batches;
  }
}
