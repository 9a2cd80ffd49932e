package io.freshpipe.server;

import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.controller.InitialMetadata;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataCodec;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.node.FoundingStorage;
import io.freshpipe.core.operations.backup.RestoreAttempt;
import io.freshpipe.core.operations.backup.RestorePoint;
import io.freshpipe.core.storage.objects.RoleRecord;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.server.config.ConfigException;
import io.freshpipe.server.config.NodeConfig;
import io.freshpipe.server.disk.DataDirectory;
import io.freshpipe.server.disk.DiskFileStore;
import io.freshpipe.server.disk.DiskWal;
import io.freshpipe.server.process.SystemClock;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Creates the storage of a cluster's founding nodes. An empty disk never founds a cluster. */
public final class StorageFormatter {
  private final ClusterMetadata metadata;
  private final int foundingNodeCount;
  private final FoundingStorage.StateSource states;
  private final @Nullable Restore restore;

  private record Restore(RestoreAttempt attempt, @Nullable RoleRecord role) {
    static Restore resolveRole(RestoreAttempt attempt, RoleRecord requested) throws IOException {
      return new Restore(attempt, attempt.resolveRole(requested));
    }
  }

  /** Computes the placement, which is the same wherever the founding nodes and the count are. */
  public StorageFormatter(NodeConfig config, int partitionCount) {
    this(config, partitionCount, Catalog.EMPTY, Watermark.INITIAL);
  }

  /**
   * Founds a cluster with {@code catalog}. The caller supplies each partition's history up to
   * {@code logStart}.
   */
  public StorageFormatter(
      NodeConfig config, int partitionCount, Catalog catalog, Watermark logStart) {
    this(config, partitionCount, catalog, logStart, _ -> 1);
  }

  /** Also places the partitions by the weights that {@code weightGetter} returns. */
  public StorageFormatter(
      NodeConfig config,
      int partitionCount,
      Catalog catalog,
      Watermark logStart,
      IntUnaryOperator weightGetter) {
    this(
        config,
        createMetadata(config, partitionCount, catalog, weightGetter),
        FoundingStorage.startLogsAfter(logStart),
        null);
  }

  /** Founds a cluster that continues from a backup. */
  public StorageFormatter(NodeConfig config, RestorePoint point, RoleRecord role)
      throws IOException {
    this(
        config,
        Restore.resolveRole(
            RestoreAttempt.selectAttempt(
                point,
                createMetadata(config, point.logs().size(), Catalog.EMPTY, _ -> 1),
                config.getNodeId(),
                role.role()),
            role));
  }

  private StorageFormatter(NodeConfig config, Restore restore) {
    this(config, restore.attempt().metadata(), restore.attempt().point()::restoreGroup, restore);
  }

  private StorageFormatter(
      NodeConfig config,
      ClusterMetadata metadata,
      FoundingStorage.StateSource states,
      @Nullable Restore restore) {
    this.restore = restore;
    this.metadata = metadata;
    this.states = states;
    foundingNodeCount = config.foundingNodes().size();
  }

  private static ClusterMetadata createMetadata(
      NodeConfig config, int partitionCount, Catalog catalog, IntUnaryOperator weightGetter) {
    checkPartitionCount(partitionCount);
    long indexNodeCount =
        config.foundingNodes().stream().filter(node -> node.role() == NodeRole.INDEX).count();
    if (indexNodeCount == 1) {
      throw new ConfigException(
          "founding_nodes must list no index nodes or at least 2, but lists 1");
    }
    if (config.foundingNodes().size() - indexNodeCount < Placement.REPLICA_COUNT) {
      throw new ConfigException(
          "founding_nodes must list at least "
              + Placement.REPLICA_COUNT
              + " nodes with role replica, but lists "
              + (config.foundingNodes().size() - indexNodeCount));
    }
    return InitialMetadata.createMetadata(
        config.clusterId(),
        config.foundingNodes().stream().map(node -> node.toNodeInfo(config.isTls())).toList(),
        partitionCount,
        catalog,
        weightGetter);
  }

  /** Returns null unless this is a restore with a role; see {@link RestoreAttempt#resolveRole}. */
  public @Nullable RoleRecord findRole() {
    return restore == null ? null : restore.role();
  }

  /** See {@link RestoreAttempt#mustJoinEmpty}. It is false where {@link #formatStorage} throws. */
  public boolean mustJoinEmpty(NodeConfig config, LongConsumer sleeper) throws IOException {
    return restore != null
        && metadata.findNode(config.getNodeId()) != null
        && DataDirectory.isEmptyOrAbsent(config.dataDirectory())
        && restore.attempt().mustJoinEmpty(config.getNodeId(), System.currentTimeMillis(), sleeper);
  }

  public ClusterMetadata getMetadata() {
    return metadata;
  }

  public static void checkPartitionCount(int partitionCount) {
    if (partitionCount < 1 || partitionCount > ClusterMetadata.MAX_PARTITION_COUNT) {
      throw new ConfigException(
          "--partitions must be from 1 to "
              + ClusterMetadata.MAX_PARTITION_COUNT
              + ", but is "
              + partitionCount);
    }
  }

  /** Returns a text that is equal on two founding nodes only if they found the same cluster. */
  private String describeFounding() {
    CRC32C checksum = new CRC32C();
    checksum.update(MetadataCodec.encodeMetadata(metadata));
    return "%d partitions on %d founding nodes with checksum %08x"
        .formatted(metadata.getPartitionCount(), foundingNodeCount, checksum.getValue());
  }

  /** Formats the data directory of {@code config}, which must be empty or absent. */
  public void formatStorage(NodeConfig config) throws IOException {
    if (metadata.findNode(config.getNodeId()) == null) {
      throw new ConfigException(
          "node "
              + config.getNodeId()
              + " is not in founding_nodes; start it without formatting, and it joins through its seeds");
    }
    if (!DataDirectory.isEmptyOrAbsent(config.dataDirectory())) {
      throw new IOException(
          "data_dir " + config.dataDirectory() + " is not empty; refusing to format it");
    }
    Queue<Runnable> callbacks = new ConcurrentLinkedQueue<>();
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    try (DataDirectory directory =
            DataDirectory.openDirectory(
                config.dataDirectory(), config.clusterId(), config.getNodeId());
        DiskWal wal =
            new DiskWal(
                directory.getWalDirectory(), callbacks::add, outcome::completeExceptionally)) {
      directory.writeFoundingDescription(describeFounding());
      FoundingStorage.formatStorage(
          config.getNodeId(),
          metadata,
          states,
          wal,
          new DiskFileStore(directory, config.diskReserveBytes()),
          new SystemClock(),
          () -> outcome.complete(true));
    }
    // Closing the WAL has drained its queue.
    callbacks.forEach(Runnable::run);
    if (!outcome.getNow(false)) {
      throw new IOException("formatting " + config.dataDirectory() + " did not complete");
    }
    if (restore != null) {
      try {
        RoleRecord role = restore.role();
        if (role != null) {
          restore.attempt().recordRole(config.getNodeId(), role);
        }
        restore.attempt().recordNode(config.getNodeId());
      } catch (IOException e) {
        throw new IOException(
            "cannot record the restore in the object store; empty data_dir %s, and run the command again: %s"
                .formatted(config.dataDirectory(), e.getMessage()),
            e);
      }
    }
  }
}
