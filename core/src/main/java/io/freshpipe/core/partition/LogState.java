package io.freshpipe.core.partition;

import io.freshpipe.core.freshness.IndexedWatermark;
import io.freshpipe.core.history.PartitionHistory;
import io.freshpipe.core.raft.RaftGroup;
import io.freshpipe.protocol.record.RecordBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the write path and the archive both read of a partition's log. */
public interface LogState {
  RaftGroup getGroup();

  PartitionHistory getHistory();

  /** Returns the log's watermark. */
  IndexedWatermark getMark();

  IndexedWatermark getSealedMark();

  /** Returns the offset of the last appended record, which may be uncommitted. */
  long getLastOffset();

  /** Returns the records of an entry after the base, or null if it has none. */
  @Nullable RecordBatch getBatch(long index);

  /**
   * Returns the batches in memory after {@code afterOffset}, up to the entry {@code throughIndex}.
   */
  List<RecordBatch> collectBatches(long afterOffset, long throughIndex);

  LogStartTracker getStarts();

  SplitTracker getSplits();

  StagingTracker getStaging();
}
