package io.freshpipe.core.partition;

import io.freshpipe.core.admission.BackgroundScheduler;
import io.freshpipe.core.history.HistoryResources;
import io.freshpipe.core.raft.RaftHost;
import io.freshpipe.core.raft.TransferReason;
import io.freshpipe.core.rowstore.RowStoreManager;
import io.freshpipe.core.runtime.NodeRuntime;
import io.freshpipe.core.transport.ClusterClock;
import io.freshpipe.protocol.catalog.Catalog;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What a node provides to the stages of its partitions, on the event loop. */
public interface PartitionHost {
  RaftHost getRaftHost();

  /** Runs {@code append} at the start of the next flush, whose WAL batch takes its entries. */
  void scheduleAppend(Runnable append);

  /**
   * Queues {@code tryAppend} behind the node's other backfill writes. Each cycle of the event loop
   * calls only the first, and removes it if it returns true.
   */
  void scheduleBackfillAppend(BooleanSupplier tryAppend);

  NodeRuntime getRuntime();

  BackgroundScheduler getScheduler();

  ClusterClock getClusterClock();

  ResourceLimits getLimits();

  RowStoreManager getRowStores();

  IngestStatistics getIngestStatistics();

  Catalog getCatalog();

  long getMetadataVersion();

  /**
   * Returns whether a peer frame since {@code sinceNanos} has named metadata that this node lacks.
   */
  boolean hasNewerMetadataSince(long sinceNanos);

  int getPartitionCount();

  HistoryResources getHistoryResources();

  /** Returns why this node should lead no group, or null. */
  @Nullable TransferReason findImpairment();

  /** Returns whether index nodes serve the reads, and subscribe to the log over the network. */
  boolean hasIndexNodes();

  /**
   * Returns whether the feature level orders a future-dated event at its acceptance, and after the
   * backfill rows up to its event time. The log may then have corrections and batch ids.
   */
  boolean usesRevisedOrder();

  default long getNowNanos() {
    return getRaftHost().getNowNanos();
  }

  /** Returns the time that a write would get, or 0 while the clock allows none. */
  default long getWriteTimeMillis() {
    return getClusterClock().allowsWrites() ? getClusterClock().getTimeMillis() : 0;
  }

  /** Returns cluster time, or 0 while one wrong clock could set it. */
  default long getTrustedTimeMillis() {
    return getClusterClock().isTrusted() ? getClusterClock().getTimeMillis() : 0;
  }
}
