package io.freshpipe.core.partition;

import io.freshpipe.core.admission.BackgroundScheduler;
import io.freshpipe.core.raft.ZoneLayout;
import io.freshpipe.core.runtime.NodeRuntime;
import io.freshpipe.core.split.PartitionSplit;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.catalog.Catalog;
import java.util.function.Supplier;

/** What a shard provides to every stage of its partitions, on its event loop. */
public interface StageHost {
  int getNodeId();

  long getNowNanos();

  NodeRuntime getRuntime();

  BackgroundScheduler getScheduler();

  ResourceLimits getLimits();

  Catalog getCatalog();

  int getPartitionCount();

  /** Any thread may call this. */
  PartitionSplit getSplit();

  /** Returns a supplier, for any thread, of the keys that a partition's new files must keep. */
  default Supplier<PartitionKeys> supplyStoredKeys(int partition) {
    return () -> getSplit().getStoredKeys(partition);
  }

  /** Returns whether index nodes serve the reads, and subscribe to the log over the network. */
  boolean hasIndexNodes();

  ZoneLayout getZones();

  /**
   * Returns whether a peer frame since {@code sinceNanos} has named metadata that this node lacks.
   */
  boolean hasNewerMetadataSince(long sinceNanos);
}
