package io.freshpipe.core.controller;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.storage.objects.RestoreRecord;
import io.freshpipe.protocol.message.HistoryId;
import java.util.concurrent.TimeUnit;

/**
 * Records in the object store that this node is part of a restored cluster, even if it has joined
 * with an empty disk. Its next {@code restore} then starts a new attempt, as its peers' do.
 */
final class RestoreJoinRecorder {
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final TaskExecutor executor;
  private final int nodeId;
  private long attemptNanos = Long.MIN_VALUE;

  RestoreJoinRecorder(TaskExecutor executor, int nodeId) {
    this.executor = executor;
    this.nodeId = nodeId;
  }

  void recordIfDue(ObjectStore store, ClusterMetadata metadata, long nowNanos) {
    HistoryId firstId = metadata.history().ids().getFirst();
    if (nowNanos >= attemptNanos && !firstId.equals(HistoryId.INITIAL)) {
      attemptNanos = Long.MAX_VALUE;
      executor.<Boolean>submitTask(
          WorkClass.STORE_REQUEST,
          ClusterMetadata.METADATA_GROUP,
          () -> {
            RestoreRecord.copyRecordIfAbsent(store, firstId, nodeId);
            return true;
          },
          _ -> {},
          _ -> attemptNanos = nowNanos + RETRY_DELAY_NANOS);
    }
  }
}
