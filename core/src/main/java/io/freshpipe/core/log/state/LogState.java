package io.freshpipe.core.log.state;

import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.storage.history.PartitionHistory;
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
