package io.freshpipe.core.log.state;

import io.freshpipe.core.base.admission.BackgroundScheduler;
import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.core.consensus.raft.ZoneLayout;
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
