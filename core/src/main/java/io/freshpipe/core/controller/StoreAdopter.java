package io.freshpipe.core.controller;

import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataDelta;
import io.freshpipe.core.storage.objects.IdentifiedStore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the identity of the object store in the metadata, once the cluster has a store. */
final class StoreAdopter {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreAdopter.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final TaskExecutor executor;
  private final @Nullable IdentifiedStore store;
  private @Nullable Long storeId;
  private long retryNanos = Long.MIN_VALUE;

  StoreAdopter(TaskExecutor executor, @Nullable IdentifiedStore store) {
    this.executor = executor;
    this.store = store;
  }

  /** Returns null unless an identity has been read, and {@code metadata} lacks it. */
  @Nullable MetadataDelta createDelta(ClusterMetadata metadata, long nowNanos) {
    IdentifiedStore ownStore = store;
    if (ownStore == null || !metadata.lacksStoreId()) {
      return null;
    }
    if (storeId != null) {
      return MetadataDelta.createStoreDelta(metadata, storeId);
    }
    if (nowNanos >= retryNanos) {
      retryNanos = Long.MAX_VALUE;
      // The nonce is random.
      long newId = metadata.history().getCurrentId().nonce();
      executor.<Long>submitTask(
          WorkClass.STORE_REQUEST,
          ClusterMetadata.METADATA_GROUP,
          () -> ownStore.readOrCreateId(newId),
          id -> storeId = id,
          cause -> {
            LOGGER.warn("Cannot read or create the object store's identity: {}", cause.toString());
            retryNanos = nowNanos + RETRY_DELAY_NANOS;
          });
    }
    return null;
  }
}
