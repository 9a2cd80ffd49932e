package io.freshpipe.core.partition;

import io.freshpipe.core.history.HistoryResources;
import io.freshpipe.core.raft.RaftHost;
import io.freshpipe.core.raft.TransferReason;
import io.freshpipe.core.restore.LocalHistory;
import io.freshpipe.core.runtime.DecisionMetrics;
import io.freshpipe.core.split.SplitLinks;
import io.freshpipe.core.transport.ClusterClock;
import io.freshpipe.protocol.message.AppendRound;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a shard provides to the logs of its partitions. */
public interface PartitionHost extends StageHost {
  RaftHost getReplication();

  /** Runs {@code append} at the start of a flush, whose WAL batch takes its entries. */
  void scheduleAppend(Runnable append);

  /** Returns the first round of appends after {@code nanos}, or null if every flush appends. */
  @Nullable AppendRound findAppendRound(long nanos);

  /** Runs {@code append} in an urgent flush, which asks {@code followerIds} for one too. */
  void scheduleUrgentAppend(Runnable append, List<Integer> followerIds);

  DecisionMetrics getDecisionMetrics();

  BackfillScheduler getBackfillScheduler();

  BacklogScheduler getBacklogScheduler();

  ClusterClock getClusterClock();

  IngestStatistics getIngestStatistics();

  long getMetadataVersion();

  /** Returns the cluster's feature level, or 0 without metadata. */
  int getFeatureLevel();

  ViewRemovals getViewRemovals();

  LocalHistory getLocalHistory();

  HistoryResources getHistoryResources();

  SplitLinks getSplitLinks();

  /** Returns null if the node has no object store. */
  @Nullable TailUploader findTailUploader();

  /** Returns whether the metadata names an object store, which this node may lack. */
  boolean hasAdoptedStore();

  /** Returns why this node should lead no group, or null. */
  @Nullable TransferReason findImpairment();

  /** Returns the time that a write would get, or 0 while the clock allows none. */
  default long getWriteTimeMillis() {
    return getClusterClock().allowsWrites() ? getClusterClock().getTimeMillis() : 0;
  }

  /** Returns cluster time, or 0 while one wrong clock could set it. */
  default long getTrustedTimeMillis() {
    return getClusterClock().isTrusted() ? getClusterClock().getTimeMillis() : 0;
  }
}
