package io.freshpipe.server.http;

import io.freshpipe.core.base.freshness.SourceWatermarks;
import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.controller.TopicStoreService;
import io.freshpipe.core.log.archive.StoreStatus;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.report.BlockedProducer;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.core.metadata.report.NodeHealth;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.metadata.report.ReadCounts;
import io.freshpipe.core.metadata.topic.TopicCommand;
import io.freshpipe.core.node.Fault;
import io.freshpipe.core.node.NodeMetrics;
import io.freshpipe.core.operations.rejected.RejectedCommand;
import io.freshpipe.core.operations.rejected.RejectedResult;
import io.freshpipe.core.storage.rowstore.RowStoreManager;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.server.config.KafkaClusterConfig;
import io.freshpipe.server.gateway.NodeGateway;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** A node with 2,000 partitions, of which partition 7 and the metadata group are blocked. */
final class FakeGateway implements NodeGateway {
  static final int PARTITION_COUNT = 2000;

  final List<Object> received = new CopyOnWriteArrayList<>();
  final List<BlockedProducer> blockedProducers = new CopyOnWriteArrayList<>();
  volatile boolean hasAdoptedStore;
  volatile boolean awaitsTopicHolds;
  volatile Catalog catalog = Catalog.EMPTY;
  volatile RejectedResult rejectedResult = new RejectedResult.Unavailable("no leader");
  volatile AdminResult adminResult = AdminResult.of(AdminResult.Status.OK, "done");
  volatile TopicStoreService.Result topicResult = new TopicStoreService.Result(false, null);
  volatile ClusterStatus clusterStatus;

  @Override
  public int getNodeId() {
    return 1;
  }

  @Override
  public CompletableFuture<AdminResult> submitCommand(AdminCommand command) {
    received.add(command);
    return CompletableFuture.completedFuture(adminResult);
  }

  @Override
  public CompletableFuture<ClusterStatus> getClusterStatus(ClusterStatus.Detail detail) {
    if (clusterStatus == null) {
      throw new IllegalStateException("private detail");
    }
    return CompletableFuture.completedFuture(clusterStatus);
  }

  @Override
  public CompletableFuture<Optional<String>> getUnreadyReason() {
    return CompletableFuture.completedFuture(Optional.of("partition 7 is starting"));
  }

  @Override
  public CompletableFuture<Long> getTrustedTimeMillis() {
    return CompletableFuture.completedFuture(0L);
  }

  @Override
  public CompletableFuture<Boolean> injectFault(Fault fault) {
    received.add(fault);
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public CompletableFuture<List<Integer>> trustDisk(IntPredicate isGroupSelected) {
    return CompletableFuture.completedFuture(
        IntStream.of(ClusterMetadata.METADATA_GROUP, 7).filter(isGroupSelected).boxed().toList());
  }

  @Override
  public CompletableFuture<List<SourceWatermarks.Status>> listSources() {
    return CompletableFuture.completedFuture(List.of());
  }

  @Override
  public CompletableFuture<Optional<PartitionedWatermark<Long>>> findSourceWatermark(
      int streamId, String source) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** Gives each partition an index watermark age of twice its id, in milliseconds. */
  @Override
  public CompletableFuture<NodeMetrics> collectMetrics() {
    List<NodeMetrics.Partition> partitions =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(
                id ->
                    new NodeMetrics.Partition(
                        id,
                        false,
                        List.of(
                            new Response.StageWatermark(0, 0, 5),
                            new Response.StageWatermark(0, 0, 6),
                            new Response.StageWatermark(0, 0, 2L * id)),
                        10,
                        1,
                        0,
                        StoreStatus.NONE))
            .toList();
    NodeReport report = new NodeReport(List.of(), List.of(), 1, 2, 3, NodeHealth.HEALTHY);
    return CompletableFuture.completedFuture(
        new NodeMetrics(
            partitions,
            report,
            1_500_000_000,
            1,
            Map.of(),
            new RowStoreManager.Statistics(0, 0, 0, 0, 0, 0, 0, 0),
            0,
            0,
            Map.of(),
            0,
            0,
            0,
            List.of(),
            List.of(),
            Map.of(),
            null));
  }

  @Override
  public CompletableFuture<RejectedResult> submitRejectedCommand(RejectedCommand command) {
    return CompletableFuture.completedFuture(rejectedResult);
  }

  @Override
  public void recordBlockedProducer(BlockedProducer producer) {
    blockedProducers.add(producer);
  }

  @Override
  public void recordResumedProducer(BlockedProducer.Protocol protocol, String name, String stream) {
    blockedProducers.removeIf(
        producer -> producer.name().equals(name) && producer.stream().equals(stream));
  }

  @Override
  public void recordReads(ReadCounts counts) {}

  @Override
  public CompletableFuture<Boolean> hasCurrentCatalog() {
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public CompletableFuture<Boolean> proveCatalog(long metadataVersion) {
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public int getFeatureLevel() {
    return FeatureLevels.SUPPORTED.max();
  }

  @Override
  public boolean hasAdoptedStore() {
    return hasAdoptedStore;
  }

  @Override
  public boolean hasPostBackupChanges(String streamName) {
    return awaitsTopicHolds || catalog.getPostBackupChanges().containsKey(streamName);
  }

  @Override
  public Catalog getCatalog() {
    return catalog;
  }

  @Override
  public Map<String, KafkaClusterConfig> getKafkaClusters() {
    return Map.of();
  }

  @Override
  public CompletableFuture<TopicStoreService.Result> submitTopicCommand(TopicCommand command) {
    if (command instanceof TopicCommand.AcceptLoss) {
      received.add(command);
    }
    return CompletableFuture.completedFuture(topicResult);
  }
}
