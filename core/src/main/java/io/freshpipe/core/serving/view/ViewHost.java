package io.freshpipe.core.serving.view;

import io.freshpipe.core.log.state.StageHost;
import io.freshpipe.core.storage.rowstore.RowStoreManager;

/** What a shard provides to the views of its partitions. */
public interface ViewHost extends StageHost {
  RowStoreManager getRowStores();

  /** Returns the node's index among a partition's hosts, as in routing tables; or -1. */
  int findReplicaRank(int partition);
}
