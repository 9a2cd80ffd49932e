package io.freshpipe.core.controller;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.storage.objects.ErasureOwners;
import io.freshpipe.core.storage.objects.StoredErasures;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Compares a starting node's catalog with the erasures that its cluster has stored. An erasure is
 * stored after its commit, so a catalog that lacks one is outdated, or from an old disk.
 */
final class ErasureCheck {
  static final String LISTING_REASON = "the node is listing the object store's erasures";

  /** Reads do not depend on the store, so they wait only this long for its first answer. */
  private static final long LISTING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The delay after a failed listing while reads still wait. */
  private static final long EARLY_RETRY_DELAY_NANOS = LISTING_TIMEOUT_NANOS / 10;

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final TaskExecutor executor;
  private long waitDeadlineNanos = Long.MAX_VALUE;
  private long listingNanos = Long.MIN_VALUE;
  private HistoryId listedId = HistoryId.INITIAL;
  private List<String> missingKeys = List.of();
  private long comparedVersion;

  ErasureCheck(TaskExecutor executor) {
    this.executor = executor;
  }

  /** Returns why the node must not serve reads under {@code metadata}, or null. */
  @Nullable String updateCheck(ObjectStore store, ClusterMetadata metadata, long nowNanos) {
    if (nowNanos >= listingNanos) {
      waitDeadlineNanos = Math.min(waitDeadlineNanos, nowNanos + LISTING_TIMEOUT_NANOS);
      startListing(store, metadata, nowNanos);
    }
    if (hasMissingErasures(metadata)) {
      return "the object store has erasures that the node's metadata lacks; it waits for a metadata leader";
    }
    return nowNanos < waitDeadlineNanos ? LISTING_REASON : null;
  }

  boolean hasMissingErasures(ClusterMetadata metadata) {
    if (!missingKeys.isEmpty() && comparedVersion != metadata.version()) {
      comparedVersion = metadata.version();
      // A recorded loss imports them.
      missingKeys =
          metadata.history().isValid(listedId)
              ? StoredErasures.selectUnknownKeys(missingKeys, metadata.catalog().getErasures())
              : List.of();
    }
    return !missingKeys.isEmpty();
  }

  private void startListing(ObjectStore store, ClusterMetadata metadata, long nowNanos) {
    listingNanos = Long.MAX_VALUE;
    executor.<List<String>>submitTask(
        WorkClass.STORE_REQUEST,
        TaskExecutor.URGENT_JOB_ID,
        () -> listMissingKeys(store, metadata),
        keys -> {
          waitDeadlineNanos = Long.MIN_VALUE;
          listedId = metadata.history().getCurrentId();
          missingKeys = keys;
        },
        _ ->
            listingNanos =
                nowNanos
                    + (nowNanos < waitDeadlineNanos ? EARLY_RETRY_DELAY_NANOS : RETRY_DELAY_NANOS));
  }

  private static List<String> listMissingKeys(ObjectStore store, ClusterMetadata metadata)
      throws IOException {
    Erasures known = metadata.catalog().getErasures();
    List<String> keys = StoredErasures.listUnknownKeys(store, known);
    return keys.isEmpty()
        ? keys
        : ErasureOwners.selectAcceptedKeys(store, metadata.history(), keys);
  }
}
