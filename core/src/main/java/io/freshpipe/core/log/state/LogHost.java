package io.freshpipe.core.log.state;

import io.freshpipe.core.consensus.raft.RaftHost;
import io.freshpipe.core.consensus.transport.ClusterClock;
import io.freshpipe.core.metadata.restore.LocalHistory;
import io.freshpipe.core.storage.history.HistoryResources;

/** What a shard provides to all parts of its partitions' logs. */
public interface LogHost extends StageHost {
  RaftHost getReplication();

  ClusterClock getClusterClock();

  long getMetadataVersion();

  /** Returns the cluster's feature level, or 0 without metadata. */
  int getFeatureLevel();

  LocalHistory getLocalHistory();

  HistoryResources getHistoryResources();

  /** Returns the time that a write would get, or 0 while the clock allows none. */
  default long getWriteTimeMillis() {
    return getClusterClock().allowsWrites() ? getClusterClock().getTimeMillis() : 0;
  }

  /** Returns cluster time, or 0 while one wrong clock could set it. */
  default long getTrustedTimeMillis() {
    return getClusterClock().isTrusted() ? getClusterClock().getTimeMillis() : 0;
  }
}
