package io.freshpipe.core.view;

import io.freshpipe.core.partition.StageHost;
import io.freshpipe.core.rowstore.RowStoreManager;

/** What a shard provides to the views of its partitions. */
public interface ViewHost extends StageHost {
  RowStoreManager getRowStores();

  /** Returns the node's index among a partition's hosts, as in routing tables; or -1. */
  int findReplicaRank(int partition);
}
