package io.freshpipe.core.partition;

import io.freshpipe.core.raft.LogEntry;
import io.freshpipe.protocol.record.RecordBatch;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;

/**
 * Decodes the batches of log entries that are no longer in the CPU's cache. It loads several in one
 * short loop, so that their cache misses overlap. See journal/sealing-cost.md.
 */
final class BatchIterator implements Iterator<RecordBatch> {
  private static final int PREFETCH_ENTRY_COUNT = 64;

  private final List<LogEntry> entries;
  private int nextIndex;
  private int prefetchedCount;

  // Keeps the compiler from removing the loads of prefetchEntries.
  @SuppressWarnings("UnusedVariable")
  private int prefetchChecksum;

  BatchIterator(List<LogEntry> entries) {
    this.entries = entries;
  }

  @Override
  public boolean hasNext() {
    for (; nextIndex < entries.size(); nextIndex++) {
      if (nextIndex == prefetchedCount) {
        prefetchEntries();
      }
      if (entries.get(nextIndex).kind() == LogEntry.Kind.DATA) {
        return true;
      }
    }
    return false;
  }

  @Override
  public RecordBatch next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return RecordBatch.decode(entries.get(nextIndex++).payload());
  }

  private void prefetchEntries() {
    prefetchedCount = Math.min(entries.size(), nextIndex + PREFETCH_ENTRY_COUNT);
    LogEntry[] group = entries.subList(nextIndex, prefetchedCount).toArray(LogEntry[]::new);
    int checksum = 0;
    for (LogEntry entry : group) {
      checksum += (int) entry.index();
    }
    for (LogEntry entry : group) {
      checksum += entry.payload().length;
    }
    for (LogEntry entry : group) {
      byte[] payload = entry.payload();
      if (payload.length > 0) {
        checksum += payload[payload.length / 2] + payload[payload.length - 1];
      }
    }
    prefetchChecksum = checksum;
  }
}
