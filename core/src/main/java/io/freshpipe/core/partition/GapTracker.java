package io.freshpipe.core.partition;

import io.freshpipe.core.freshness.IndexedWatermark;
import io.freshpipe.core.raft.LogEntry;
import io.freshpipe.core.raft.LogSnapshot;
import io.freshpipe.core.raft.RaftGroup;
import io.freshpipe.protocol.message.SourceTimeGaps;
import io.freshpipe.protocol.record.RecordBatch;

/**
 * Collects a replica's {@link SourceTimeGaps} from the committed entries. The first batch after a
 * restore is the first of its term, and the gap before it covers every discarded batch. See
 * journal/bug-unmarked-restore-moves-session-backward.md.
 */
final class GapTracker {
  // A restore's gap spans two starts of the nodes. A handover's is shorter, and must not evict it.
  private static final long MIN_GAP_MILLIS = 1000;

  private SourceTimeGaps gaps;
  // 0 until a batch follows the snapshot, which does not have the term of its last batch.
  private long lastBatchTerm;

  GapTracker(LogSnapshot snapshot) {
    gaps = SnapshotStateCodec.decodeGaps(snapshot);
  }

  SourceTimeGaps getGaps() {
    return gaps;
  }

  /** Reads the entries after {@code mark}. It must precede each advance of the mark. */
  void scanEntries(RaftGroup group, IndexedWatermark mark, long commitIndex) {
    long previousTime = mark.getSourceTime();
    for (long index = mark.index() + 1;
        index <= commitIndex && lastBatchTerm < group.getTerm();
        index++) {
      LogEntry entry = group.getEntry(index);
      RecordBatch batch = BatchSnapshot.decodeBatch(entry);
      if (batch != null) {
        if (entry.term() > lastBatchTerm && batch.sourceTime() - previousTime >= MIN_GAP_MILLIS) {
          gaps = gaps.withGap(previousTime, batch.sourceTime());
        }
        lastBatchTerm = Math.max(lastBatchTerm, entry.term());
        previousTime = batch.sourceTime();
      }
    }
  }
}
