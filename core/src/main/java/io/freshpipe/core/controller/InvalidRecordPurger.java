package io.freshpipe.core.controller;

import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.consensus.raft.SharedWal;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.report.PurgeReport;
import io.freshpipe.core.operations.rejected.RejectedStore;
import io.freshpipe.core.operations.rejected.StoreErasureTask;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ErasureProgress;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies each batch of erasures to this node's {@link RejectedStore}. It masks the entries,
 * compacts the metadata group's log and purges the WAL. The leader also replaces the copy in the
 * object store.
 */
final class InvalidRecordPurger {
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ControlHost host;
  private final TaskExecutor executor;
  private final Runnable appendLogEntry;
  private ErasureProgress progress = Catalog.EMPTY.getErasureProgress();
  // Whether this node has a replica of the metadata group, and its log has ever had an entry.
  private boolean mayHaveKeys;
  // The last batch that has passed each step.
  private long maskedId;
  private long compactedId;
  private long uploadedId;
  private boolean isWalPurgeDue;
  private TaskExecutor.@Nullable Handle task;
  private @Nullable String failure;
  private long retryNanos = Long.MIN_VALUE;

  /** {@code appendLogEntry} asks the leader for an entry, since a compaction needs a new one. */
  InvalidRecordPurger(ControlHost host, TaskExecutor executor, Runnable appendLogEntry) {
    this.host = host;
    this.executor = executor;
    this.appendLogEntry = appendLogEntry;
  }

  /** Starts again, after the store has received entries that may have keys. */
  void restartPurge() {
    if (task != null) {
      task.cancel();
      task = null;
    }
    maskedId = 0;
    compactedId = 0;
  }

  boolean isCompactionDue() {
    return compactedId < maskedId;
  }

  void recordCompaction() {
    isWalPurgeDue |= isCompactionDue();
    compactedId = maskedId;
  }

  void onTick(ClusterMetadata metadata, RejectedStore store, long nowNanos) {
    progress = metadata.catalog().getErasureProgress();
    boolean hadKeys = mayHaveKeys;
    mayHaveKeys = host.getMetadataGroup() != null && store.hasHadEntries();
    // The WAL keeps the entries of a replica that has moved.
    isWalPurgeDue |= hadKeys && !mayHaveKeys;
    if (!mayHaveKeys || task != null || nowNanos < retryNanos) {
      return;
    }
    if (maskedId < progress.batchId()) {
      startMasking(metadata.catalog(), store, nowNanos);
    } else if (isCompactionDue()) {
      retryNanos = nowNanos + RETRY_DELAY_NANOS;
      appendLogEntry.run();
    } else if (isUploadDue() && progress.rebuiltId() == progress.batchId()) {
      startUpload(metadata, store, nowNanos);
    }
  }

  /** Starts a purge of {@code wal} if one is due, and returns the state of all steps. */
  PurgeReport pollReport(SharedWal wal) {
    if (isWalPurgeDue) {
      isWalPurgeDue = false;
      wal.requestPurge();
    }
    if (wal.isPurging() || (mayHaveKeys && isUploadDue())) {
      return new PurgeReport(0, failure);
    }
    return new PurgeReport(mayHaveKeys ? compactedId : Long.MAX_VALUE, null);
  }

  private boolean isUploadDue() {
    RaftGroup group = host.getMetadataGroup();
    return progress.isBatchRunning()
        && uploadedId < progress.batchId()
        && group != null
        && group.isLeader();
  }

  private void startMasking(Catalog catalog, RejectedStore store, long nowNanos) {
    // The expiry is about to remove the entries of a dropped stream, whose keys are unknown.
    if (store.listUsages().stream()
        .anyMatch(usage -> catalog.findStream(usage.streamId()) == null)) {
      return;
    }
    ErasureProgress batch = catalog.getErasureProgress();
    submitTask(
        WorkClass.MAINTENANCE,
        new StoreErasureTask(store, catalog),
        changed -> {
          store.replaceEntries(changed);
          maskedId = batch.batchId();
          if (!batch.isBatchRunning() && changed.listUsages().isEmpty()) {
            compactedId = maskedId;
          }
        },
        nowNanos);
  }

  private void startUpload(ClusterMetadata metadata, RejectedStore store, long nowNanos) {
    long batchId = maskedId;
    long timeMillis = host.getTrustedTimeMillis();
    if (host.findObjectStore() == null) {
      uploadedId = batchId;
    } else if (timeMillis > 0) {
      RejectedStore records = store.copyStore();
      submitTask(
          WorkClass.STORE_REQUEST,
          () -> {
            host.uploadInvalidRecords(metadata.history(), records, timeMillis);
            return records;
          },
          _ -> uploadedId = batchId,
          nowNanos);
    }
  }

  private void submitTask(
      WorkClass workClass,
      SlicedTask<RejectedStore> step,
      Consumer<RejectedStore> onSuccess,
      long nowNanos) {
    task =
        executor.submitTask(
            workClass,
            ClusterMetadata.METADATA_GROUP,
            step,
            result -> {
              task = null;
              failure = null;
              onSuccess.accept(result);
            },
            cause -> {
              task = null;
              failure = "the invalid records from before 0.3.0 cannot be replaced: " + cause;
              retryNanos = nowNanos + RETRY_DELAY_NANOS;
            });
  }
}
