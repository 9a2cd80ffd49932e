package io.freshpipe.core.log.state;

import io.freshpipe.core.base.freshness.FreshnessBudget;
import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.consensus.raft.LogEntry;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.protocol.record.RecordBatch;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The entries that a log has published within the freshness budget, with the proof instant that
 * held before each. It keeps those that a compaction removes, while memory allows.
 */
public final class RecentEntries {
  /** A retry's bound is too high by up to this much. */
  private static final long CHECKPOINT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final RaftGroup group;
  private final ArrayDeque<Checkpoint> checkpoints = new ArrayDeque<>();
  private final ArrayDeque<CompactedRange> compactedRanges = new ArrayDeque<>(0);

  /** Receives batches, newest first. */
  public interface BatchVisitor {
    /**
     * Returns whether to continue.
     *
     * @param proofNanos a proof instant for the offset before the batch
     */
    boolean visitBatch(RecordBatch batch, long proofNanos);
  }

  /** The log's mark until its offset advanced at {@code replacedNanos}. */
  private record Checkpoint(IndexedWatermark mark, long replacedNanos) {}

  private record CompactedRange(List<LogEntry> entries, long memoryBytes) {}

  public RecentEntries(RaftGroup group) {
    this.group = group;
  }

  /** Visits the recent batches, from the published entry {@code lastIndex} backward. */
  public void visitBatches(long lastIndex, BatchVisitor visitor) {
    long index = lastIndex;
    for (Checkpoint checkpoint : checkpoints.reversed()) {
      for (; index > checkpoint.mark().index(); index--) {
        LogEntry entry = findEntry(index);
        if (entry == null) {
          return;
        }
        RecordBatch batch = BatchSnapshot.decodeBatch(entry);
        if (batch != null
            && !visitor.visitBatch(batch, checkpoint.mark().watermark().proofNanos())) {
          return;
        }
      }
    }
  }

  /** Records that the log has published records after {@code previousMark}. */
  public void addCheckpoint(IndexedWatermark previousMark, long nowNanos) {
    if (checkpoints.isEmpty()
        || nowNanos - checkpoints.getLast().replacedNanos() >= CHECKPOINT_INTERVAL_NANOS) {
      checkpoints.addLast(new Checkpoint(previousMark, nowNanos));
    }
  }

  /** Must precede a compaction through {@code index}. */
  public void retainEntriesThrough(long index) {
    long baseIndex = group.getSnapshot().index();
    long afterIndex = Math.max(baseIndex, getExpiredIndex());
    if (afterIndex < index) {
      List<LogEntry> entries = group.getEntriesThrough(index);
      compactedRanges.addLast(
          new CompactedRange(
              List.copyOf(entries.subList((int) (afterIndex - baseIndex), entries.size())),
              group.getBytesBetween(afterIndex, index)));
    }
  }

  public void discardExpired(long nowNanos, boolean hasMemoryForCompacted) {
    while (!checkpoints.isEmpty()
        && nowNanos - checkpoints.getFirst().replacedNanos() > FreshnessBudget.NANOS) {
      checkpoints.removeFirst();
    }
    compactedRanges.removeIf(
        range -> !hasMemoryForCompacted || range.entries().getLast().index() <= getExpiredIndex());
  }

  public long getCompactedBytes() {
    long byteCount = 0;
    for (CompactedRange range : compactedRanges) {
      byteCount += range.memoryBytes();
    }
    return byteCount;
  }

  private long getExpiredIndex() {
    return checkpoints.isEmpty() ? Long.MAX_VALUE : checkpoints.getFirst().mark().index();
  }

  private @Nullable LogEntry findEntry(long index) {
    if (index > group.getSnapshot().index()) {
      return group.getEntry(index);
    }
    for (CompactedRange range : compactedRanges) {
      long position = index - range.entries().getFirst().index();
      if (position >= 0 && position < range.entries().size()) {
        return range.entries().get((int) position);
      }
    }
    return null;
  }
}
