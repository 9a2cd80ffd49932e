package io.freshpipe.server.http;

import io.freshpipe.core.base.freshness.SourceWatermarks;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.controller.TopicStoreService;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.report.BlockedProducer;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.core.metadata.report.ReadCounts;
import io.freshpipe.core.metadata.topic.TopicCommand;
import io.freshpipe.core.node.Fault;
import io.freshpipe.core.node.Node;
import io.freshpipe.core.node.NodeMetrics;
import io.freshpipe.core.operations.rejected.RejectedCommand;
import io.freshpipe.core.operations.rejected.RejectedResult;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.server.config.KafkaClusterConfig;
import io.freshpipe.server.config.NodeConfig;
import io.freshpipe.server.gateway.NodeGateway;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** Calls a node on its control loop. */
public final class EventLoopGateway implements NodeGateway {
  private static final long LOCAL_TIMEOUT_SECONDS = 5;

  /** Longer than the control plane's own timeouts, whose answers say more. */
  private static final long CLUSTER_TIMEOUT_SECONDS = 25;

  private final NodeConfig config;
  private final Node node;
  private final Executor eventLoop;
  private final Supplier<Optional<String>> diskDamage;
  private final Supplier<CompletableFuture<Optional<String>>> warmUpReason;

  /** {@code warmUpReason} says why a node that can serve is not yet ready. */
  public EventLoopGateway(
      NodeConfig config,
      Node node,
      Executor eventLoop,
      Supplier<Optional<String>> diskDamage,
      Supplier<CompletableFuture<Optional<String>>> warmUpReason) {
    this.warmUpReason = warmUpReason;
    this.config = config;
    this.node = node;
    this.eventLoop = eventLoop;
    this.diskDamage = diskDamage;
  }

  @Override
  public int getNodeId() {
    return config.getNodeId();
  }

  @Override
  public HeapBudget getHeapBudget() {
    return node.getHeapBudget();
  }

  @Override
  public CompletableFuture<AdminResult> submitCommand(AdminCommand command) {
    return callNode(CLUSTER_TIMEOUT_SECONDS, reply -> node.handleAdmin(command, reply));
  }

  @Override
  public CompletableFuture<RejectedResult> submitRejectedCommand(RejectedCommand command) {
    return callNode(CLUSTER_TIMEOUT_SECONDS, reply -> node.handleRejectedCommand(command, reply));
  }

  @Override
  public CompletableFuture<ClusterStatus> getClusterStatus(ClusterStatus.Detail detail) {
    return callNode(CLUSTER_TIMEOUT_SECONDS, reply -> node.getClusterStatus(detail, reply));
  }

  @Override
  public CompletableFuture<Optional<String>> getUnreadyReason() {
    return this.<Optional<String>>callNode(LOCAL_TIMEOUT_SECONDS, this::findUnreadyReason)
        .thenCompose(
            reason ->
                reason.isPresent()
                    ? CompletableFuture.completedFuture(reason)
                    : warmUpReason.get());
  }

  /** A load balancer must leave a node before its removal, when its peers start to refuse it. */
  private void findUnreadyReason(Consumer<Optional<String>> reply) {
    ClusterMetadata metadata = node.getMetadata();
    NodeEntry entry = metadata == null ? null : metadata.findNode(config.getNodeId());
    if (entry != null
        && (entry.state() == NodeState.DRAINING || entry.state() == NodeState.REMOVED)) {
      reply.accept(Optional.of("the node is " + entry.state() + ", and takes no new clients"));
    } else {
      node.findUnreadyReason(reply);
    }
  }

  @Override
  public CompletableFuture<Long> getTrustedTimeMillis() {
    return callNode(LOCAL_TIMEOUT_SECONDS, reply -> reply.accept(node.getTrustedTimeMillis()));
  }

  @Override
  public CompletableFuture<Boolean> injectFault(Fault fault) {
    return callNode(LOCAL_TIMEOUT_SECONDS, reply -> node.injectFault(fault, reply));
  }

  @Override
  public CompletableFuture<List<Integer>> trustDisk(IntPredicate isGroupSelected) {
    Optional<String> damage = diskDamage.get();
    if (damage.isPresent()) {
      return CompletableFuture.failedFuture(
          new ApiException(HttpResponseStatus.CONFLICT, damage.get()));
    }
    return callNode(LOCAL_TIMEOUT_SECONDS, reply -> node.trustDisk(isGroupSelected, reply));
  }

  @Override
  public CompletableFuture<List<SourceWatermarks.Status>> listSources() {
    return callNode(LOCAL_TIMEOUT_SECONDS, reply -> reply.accept(node.listSources()));
  }

  @Override
  public CompletableFuture<Optional<PartitionedWatermark<Long>>> findSourceWatermark(
      int streamId, String source) {
    return callNode(
        LOCAL_TIMEOUT_SECONDS, reply -> reply.accept(node.findSourceWatermark(streamId, source)));
  }

  @Override
  public void recordBlockedProducer(BlockedProducer producer) {
    eventLoop.execute(() -> node.recordBlockedProducer(producer));
  }

  @Override
  public void recordResumedProducer(BlockedProducer.Protocol protocol, String name, String stream) {
    eventLoop.execute(() -> node.recordResumedProducer(protocol, name, stream));
  }

  @Override
  public void recordReads(ReadCounts counts) {
    node.recordHttpReads(counts);
  }

  @Override
  public CompletableFuture<NodeMetrics> collectMetrics() {
    return callNode(LOCAL_TIMEOUT_SECONDS, node::collectMetrics);
  }

  /**
   * An exception in {@code call} reaches the event loop, which treats it as any other violated
   * invariant.
   */
  private <T> CompletableFuture<T> callNode(long timeoutSeconds, Consumer<Consumer<T>> call) {
    CompletableFuture<T> reply = new CompletableFuture<>();
    try {
      eventLoop.execute(() -> call.accept(reply::complete));
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(ApiException.unavailable("the node is shutting down"));
    }
    return reply
        .orTimeout(timeoutSeconds, TimeUnit.SECONDS)
        .exceptionally(
            _ -> {
              throw ApiException.unavailable(
                  "the node's event loop did not answer within " + timeoutSeconds + " s");
            });
  }

  @Override
  public CompletableFuture<Boolean> hasCurrentCatalog() {
    return callNode(LOCAL_TIMEOUT_SECONDS, node::confirmCatalog);
  }

  @Override
  public CompletableFuture<Boolean> proveCatalog(long metadataVersion) {
    return callNode(LOCAL_TIMEOUT_SECONDS, reply -> node.proveCatalog(metadataVersion, reply));
  }

  @Override
  public int getFeatureLevel() {
    ClusterMetadata metadata = node.getMetadata();
    return metadata == null ? 0 : metadata.featureLevel();
  }

  @Override
  public boolean hasAdoptedStore() {
    ClusterMetadata metadata = node.getMetadata();
    return metadata != null && metadata.storeId() != null;
  }

  @Override
  public boolean hasPostBackupChanges(String streamName) {
    ClusterMetadata metadata = node.getMetadata();
    return metadata != null && metadata.findPostBackupChanges(streamName) != null;
  }

  @Override
  public Catalog getCatalog() {
    ClusterMetadata metadata = node.getMetadata();
    return metadata == null ? Catalog.EMPTY : metadata.catalog();
  }

  @Override
  public Map<String, KafkaClusterConfig> getKafkaClusters() {
    return config.kafkaClusters();
  }

  @Override
  public CompletableFuture<TopicStoreService.Result> submitTopicCommand(TopicCommand command) {
    return callNode(
        CLUSTER_TIMEOUT_SECONDS, reply -> node.getTopicStore().submitCommand(command, reply));
  }
}
