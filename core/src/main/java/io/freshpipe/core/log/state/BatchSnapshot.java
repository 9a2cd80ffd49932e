package io.freshpipe.core.log.state;

import io.freshpipe.core.consensus.raft.LogEntry;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.protocol.record.RecordBatch;
import java.util.AbstractList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The batches of a range of log entries. The first call of {@link #get} or {@link #size} decodes
 * them all, so the event loop leaves both to a worker: a long tail takes milliseconds of cache
 * misses. Used by one thread at a time.
 */
public final class BatchSnapshot extends AbstractList<RecordBatch> implements RandomAccess {
  private final List<LogEntry> entries;
  private @Nullable List<RecordBatch> batches;

  /** Takes the batches that end after {@code afterOffset}. {@code entries} must not change. */
  public BatchSnapshot(List<LogEntry> entries, long afterOffset) {
    this.entries = entries.subList(findStart(entries, afterOffset), entries.size());
  }

  /**
   * Returns the index of the last committed entry whose records end at or before {@code offset}, or
   * else the snapshot's.
   */
  public static long findConsumedIndex(RaftGroup group, long offset) {
    return group.getSnapshot().index()
        + findStart(group.getEntriesThrough(group.getCommitIndex()), offset);
  }

  /** Returns the records of {@code entry}, or null if it has none. */
  public static @Nullable RecordBatch decodeBatch(LogEntry entry) {
    return entry.kind() == LogEntry.Kind.DATA ? RecordBatch.decode(entry.payload()) : null;
  }

  @Override
  public boolean isEmpty() {
    return decodeBatches(entries).findFirst().isEmpty();
  }

  @Override
  public RecordBatch getFirst() {
    return decodeBatches(entries).findFirst().orElseThrow();
  }

  @Override
  public RecordBatch getLast() {
    return decodeBatches(entries.reversed()).findFirst().orElseThrow();
  }

  /** Decodes each batch only when it is reached. */
  @Override
  public Iterator<RecordBatch> iterator() {
    return new Iterator<>() {
      private int entryIndex;
      private @Nullable RecordBatch nextBatch;

      @Override
      public boolean hasNext() {
        while (nextBatch == null && entryIndex < entries.size()) {
          nextBatch = decodeBatch(entries.get(entryIndex++));
        }
        return nextBatch != null;
      }

      @Override
      public RecordBatch next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        RecordBatch batch = Objects.requireNonNull(nextBatch);
        nextBatch = null;
        return batch;
      }
    };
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
      batches = decodeBatches(entries).toList();
    }
    return batches;
  }

  private static Stream<RecordBatch> decodeBatches(List<LogEntry> entries) {
    return entries.stream().map(BatchSnapshot::decodeBatch).filter(Objects::nonNull);
  }

  /** Returns the position after the last batch that ends at or before {@code afterOffset}. */
  private static int findStart(List<LogEntry> entries, long afterOffset) {
    int low = 0;
    int high = entries.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      Optional<RecordBatch> next = decodeBatches(entries.subList(middle, high)).findFirst();
      if (next.isPresent() && next.get().getLastOffset() <= afterOffset) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
