package io.freshpipe.core.node;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.consensus.raft.SharedWal;
import io.freshpipe.core.log.partition.PartitionLog;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.report.PurgeReport;
import io.freshpipe.core.serving.indexnode.IndexService;
import io.freshpipe.core.storage.history.PartitionHistory;
import io.freshpipe.protocol.catalog.Erasures;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Removes erased keys from the files of a shard that no current replica reports on: the WAL entries
 * and files of replicas and index copies that have moved, and damaged directories.
 */
final class UnusedFilePurger {
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ShardContext context;
  private final ReplicaSet replicaSet;
  private final IndexService indexes;
  private long batchId;
  // The deletions of replicas that a requested purge of the WAL covers. An earlier process may
  // have made any number.
  private long purgedDeletionCount = -1;
  private long sweptId;
  private long nextSweepNanos = Long.MIN_VALUE;
  private @Nullable String sweepFailure;

  UnusedFilePurger(ShardContext context, ReplicaSet replicaSet, IndexService indexes) {
    this.context = context;
    this.replicaSet = replicaSet;
    this.indexes = indexes;
  }

  /** Starts the work that is due, and returns its state. */
  PurgeReport pollReport() {
    ClusterMetadata metadata = context.getMetadata();
    NodeEntry self = metadata == null ? null : metadata.findNode(context.getNodeId());
    Erasures erasures = context.getCatalog().getErasures();
    if (self == null || erasures.progress().purgedId() == erasures.lastId()) {
      return new PurgeReport(0, null);
    }
    if (!context.getShardId().hasPartitions()) {
      return new PurgeReport(Long.MAX_VALUE, null);
    }
    boolean hasReplicas = !replicaSet.getReplicas().isEmpty();
    boolean isDrained =
        self.state() == NodeState.DRAINING && !hasReplicas && indexes.getCopies().isEmpty();
    if (!isDrained && !erasures.progress().isBatchRunning()) {
      return new PurgeReport(0, null);
    }
    if (batchId != erasures.progress().batchId()) {
      batchId = erasures.progress().batchId();
      // Each replica's WalPurger requests a purge for the batch, which covers earlier deletions.
      if (hasReplicas && replicaSet.getLastDeletionBatchId() != batchId) {
        purgedDeletionCount = replicaSet.getDeletionCount();
      }
    }
    if (replicaSet.mayHaveUnusedFiles()) {
      return new PurgeReport(0, "the files of moved replicas are not yet deleted");
    }
    SharedWal wal = context.getReplication().getWal();
    if (purgedDeletionCount != replicaSet.getDeletionCount()) {
      purgedDeletionCount = replicaSet.getDeletionCount();
      if (self.info().role() == NodeRole.REPLICA) {
        wal.requestPurge();
      }
    }
    long targetId = isDrained ? Long.MAX_VALUE : erasures.progress().rebuiltId();
    if (sweptId < targetId && context.getNowNanos() >= nextSweepNanos) {
      startSweep(
          targetId,
          self.info().role(),
          isDrained ? Integer.MAX_VALUE : erasures.progress().minGroupId());
    }
    if (wal.isPurging()) {
      return new PurgeReport(0, wal.isLowOnSpace() ? "the disk lacks space for a new WAL" : null);
    }
    return new PurgeReport(
        Math.min(sweptId, targetId),
        replicaSet.getReplicas().stream()
            .flatMap(replica -> Stream.ofNullable(replica.getLog().findPurgeWaitReason()))
            .findFirst()
            .orElse(sweepFailure));
  }

  private void startSweep(long targetId, NodeRole role, int minGroupId) {
    Queue<SlicedTask<Boolean>> steps = new ArrayDeque<>();
    if (role == NodeRole.INDEX) {
      steps.addAll(indexes.createUnusedFileDeletions(minGroupId));
    }
    replicaSet.getReplicas().forEach(replica -> steps.add(createDamagedDeletion(replica)));
    FileStore files = context.getRuntime().files();
    steps.add(
        () -> {
          files.deleteDamagedNodeDirectories();
          return true;
        });
    nextSweepNanos = Long.MAX_VALUE;
    context
        .getScheduler()
        .<Boolean>submitTask(
            WorkClass.SEALING,
            0,
            () -> {
              if (!steps.isEmpty() && steps.element().runSlice() != null) {
                steps.remove();
              }
              return steps.isEmpty() ? Boolean.TRUE : null;
            },
            _ -> {
              sweptId = targetId;
              sweepFailure = null;
              nextSweepNanos = Long.MIN_VALUE;
            },
            cause -> {
              sweepFailure = "an unused or damaged directory cannot be deleted: " + cause;
              nextSweepNanos = context.getNowNanos() + RETRY_DELAY_NANOS;
            });
  }

  private SlicedTask<Boolean> createDamagedDeletion(Replica replica) {
    FileStore files = context.getRuntime().files();
    PartitionLog log = replica.getLog();
    String path = PartitionHistory.getPartitionPath(replica.getGroup().getGroupId());
    boolean hasWholeHistory =
        log.getHistory().isLoaded() && log.getHistory().covers(0, log.getSealedMark().getOffset());
    return () -> {
      for (String name : files.listDamagedDirectories(path)) {
        if (!hasWholeHistory) {
          throw new IOException(name + " may have history that the replica has yet to copy");
        }
        files.deletePath(name);
      }
      return true;
    };
  }
}
