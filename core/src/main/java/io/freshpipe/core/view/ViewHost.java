package io.freshpipe.core.view;

import io.freshpipe.core.partition.StageHost;
import io.freshpipe.core.rowstore.RowStoreManager;

/** What a shard provides to the views of its partitions. */
public interface ViewHost extends StageHost {
  RowStoreManager getRowStores();
}
