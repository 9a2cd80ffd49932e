package io.freshpipe.core.log.write;

import io.freshpipe.core.base.runtime.DecisionMetrics;
import io.freshpipe.core.log.state.LogHost;
import io.freshpipe.protocol.message.AppendRound;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a shard provides to the write paths of its partitions. */
public interface WriteHost extends LogHost {
  /** Runs {@code append} at the start of a flush, whose WAL batch takes its entries. */
  void scheduleAppend(Runnable append);

  /** Returns the first round of appends after {@code nanos}, or null if every flush appends. */
  @Nullable AppendRound findAppendRound(long nanos);

  /** Runs {@code append} in an urgent flush, which asks {@code followerIds} for one too. */
  void scheduleUrgentAppend(Runnable append, List<Integer> followerIds);

  DecisionMetrics getDecisionMetrics();

  BackfillScheduler getBackfillScheduler();

  BacklogScheduler getBacklogScheduler();

  IngestStatistics getIngestStatistics();

  ViewRemovals getViewRemovals();
}
