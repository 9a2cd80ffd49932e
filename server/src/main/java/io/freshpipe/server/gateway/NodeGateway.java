package io.freshpipe.server.gateway;

import io.freshpipe.core.base.freshness.SourceWatermarks;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.controller.TopicStoreService;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.core.metadata.topic.TopicCommand;
import io.freshpipe.core.node.Fault;
import io.freshpipe.core.node.NodeMetrics;
import io.freshpipe.core.operations.rejected.RejectedCommand;
import io.freshpipe.core.operations.rejected.RejectedResult;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.server.config.KafkaClusterConfig;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/**
 * What the HTTP API needs from its node, apart from events and reads. Every method is thread-safe
 * and does not block.
 */
public interface NodeGateway extends DataGateway {
  default HeapBudget getHeapBudget() {
    return new HeapBudget(Runtime.getRuntime().maxMemory());
  }

  int getNodeId();

  CompletableFuture<AdminResult> submitCommand(AdminCommand command);

  CompletableFuture<RejectedResult> submitRejectedCommand(RejectedCommand command);

  CompletableFuture<TopicStoreService.Result> submitTopicCommand(TopicCommand command);

  CompletableFuture<ClusterStatus> getClusterStatus(ClusterStatus.Detail detail);

  /** Returns why the node cannot serve fresh reads, or empty if it can. */
  CompletableFuture<Optional<String>> getUnreadyReason();

  /** Starts a drill, and returns false if it names a partition that the node does not hold. */
  CompletableFuture<Boolean> injectFault(Fault fault);

  /** Trusts the node's disk for those selected groups that are blocked, and returns their ids. */
  CompletableFuture<List<Integer>> trustDisk(IntPredicate isGroupSelected);

  CompletableFuture<NodeMetrics> collectMetrics();

  CompletableFuture<List<SourceWatermarks.Status>> listSources();

  /**
   * Returns the node's catalog, which can be newer than its client's, and has the streams' options.
   */
  Catalog getCatalog();

  @Override
  default boolean isStreamDropped(int streamId) {
    return getCatalog().isStreamDropped(streamId);
  }

  /**
   * Returns whether a restore has later changes for {@code streamName}, including those of a cold
   * copy that the catalog does not have yet.
   */
  boolean hasPostBackupChanges(String streamName);

  /** Returns the metadata's feature level, or 0 until the node has metadata. */
  int getFeatureLevel();

  /** Returns whether the metadata names an object store, which this node may lack. */
  boolean hasAdoptedStore();

  Map<String, KafkaClusterConfig> getKafkaClusters();

  /** Returns whether the node is certain to have every command that has succeeded. */
  CompletableFuture<Boolean> hasCurrentCatalog();

  /**
   * Returns whether a round trip with a majority shows that no command after {@code
   * metadataVersion} succeeded before this call.
   */
  CompletableFuture<Boolean> proveCatalog(long metadataVersion);

  /** Returns cluster time, or 0 while one wrong clock could set it. */
  CompletableFuture<Long> getTrustedTimeMillis();
}
