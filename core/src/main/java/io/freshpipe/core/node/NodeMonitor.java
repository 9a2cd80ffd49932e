package io.freshpipe.core.node;

import io.freshpipe.core.base.admission.AdmissionController;
import io.freshpipe.core.base.freshness.FreshnessBudget;
import io.freshpipe.core.base.freshness.SourceWatermarks;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.compute.pipeline.PromotionCheck;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.consensus.transport.PeerNetwork;
import io.freshpipe.core.controller.RejectedStoreService;
import io.freshpipe.core.log.archive.StoreStatus;
import io.freshpipe.core.log.archive.TailUploader;
import io.freshpipe.core.log.state.ResourceLimits;
import io.freshpipe.core.log.write.HotKeyTracker;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.core.metadata.cluster.ReplayQueue;
import io.freshpipe.core.metadata.report.EarlierClient;
import io.freshpipe.core.metadata.report.NodeActivity;
import io.freshpipe.core.metadata.report.NodeHealth;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.metadata.report.PurgeReport;
import io.freshpipe.core.metadata.report.ReadCounts;
import io.freshpipe.core.metadata.report.RekeyReport;
import io.freshpipe.core.metadata.topic.TopicReaderStatus;
import io.freshpipe.core.serving.indexnode.IndexService;
import io.freshpipe.core.serving.scan.ScanService;
import io.freshpipe.core.serving.view.ViewManager;
import io.freshpipe.core.storage.rowstore.RowMemory;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Describes one shard of a node: its readiness, its metrics, and its report to the control plane.
 */
final class NodeMonitor {
  /** No cardholder reaches this rate, so the status names none. */
  private static final double MIN_REPORTED_KEY_RATE = 10;

  private final ShardContext context;
  private final ScanService scans;
  private final NodeInfo self;
  private final ReplicaSet replicaSet;
  private final ViewManager views;
  private final IndexService indexes;
  private final AdmissionController admission;
  private final Supplier<RejectedStoreService> rejectedRecords;
  private final ProducerMonitor producers;
  private final ReadCounter httpReads = new ReadCounter();
  private final UnusedFilePurger purger;
  private List<TopicReaderStatus> topicReaders = List.of();
  private final Set<EarlierClient> earlierClients = ConcurrentHashMap.newKeySet();
  private Supplier<List<RekeyReport>> rekeyReports = List::of;
  private boolean hasBeenReady;

  NodeMonitor(
      ShardContext context,
      NodeInfo self,
      ReplicaSet replicaSet,
      ViewManager views,
      IndexService indexes,
      AdmissionController admission,
      ScanService scans,
      Supplier<RejectedStoreService> rejectedRecords) {
    this.context = context;
    this.self = self;
    this.replicaSet = replicaSet;
    this.views = views;
    this.indexes = indexes;
    this.admission = admission;
    this.scans = scans;
    this.rejectedRecords = rejectedRecords;
    purger = new UnusedFilePurger(context, replicaSet, indexes);
    producers = new ProducerMonitor(context.getRuntime().clock());
  }

  ProducerMonitor getProducers() {
    return producers;
  }

  /** Thread-safe. */
  void recordHttpReads(ReadCounts counts) {
    httpReads.addReads(
        counts.readCount(),
        counts.refusedCount(),
        counts.reason(),
        context.getRuntime().clock().getMonotonicNanos());
  }

  void setRekeyReports(Supplier<List<RekeyReport>> reports) {
    rekeyReports = reports;
  }

  void setTopicReaders(List<TopicReaderStatus> statuses) {
    topicReaders = statuses;
  }

  @Nullable String findUnreadyReason(Set<Integer> stalledPartitions) {
    IntPredicate isIgnored = partition -> hasBeenReady && stalledPartitions.contains(partition);
    ClusterMetadata metadata = context.getMetadata();
    if (context.getServices().isShuttingDown()) {
      return "the node is shutting down";
    }
    String metadataFailure = context.findMetadataFailure();
    if (metadataFailure != null) {
      return metadataFailure;
    }
    if (metadata == null || metadata.findNode(context.getNodeId()) == null) {
      return "the node has not yet heard from the cluster";
    }
    if (!(self.role() == NodeRole.REPLICA
        ? context.getClusterClock().allowsWrites()
        : context.getClusterClock().isTrusted())) {
      return "the node has not yet heard from the cluster's majority, or their wall clocks differ by over 1 s";
    }
    NodeInfo registered = Objects.requireNonNull(metadata.findNode(context.getNodeId())).info();
    if (registered.role() != self.role()) {
      return "the node has joined the cluster with another role; restore it, or use a new node_id";
    }
    if (!registered.address().equals(self.address())) {
      return "the cluster's metadata still has the node's previous address";
    }
    for (Replica replica : replicaSet.getReplicas()) {
      String reason = replica.findBlockedReason();
      if (reason == null
          && !replica.isIdle()
          && replica.getIndexWatermark().computeBoundNanos(context.getNowNanos())
              > FreshnessBudget.NANOS) {
        String cause = replica.getGroup().findRestartedPeerReason();
        reason = "the watermark is older than the budget" + (cause == null ? "" : "; " + cause);
      }
      if (reason == null
          && !hasBeenReady
          && replica.getGroup().isLeader()
          && !replica.getLog().hasLoadedRecentIds()) {
        reason = "the leader is loading recent event ids";
      }
      boolean isServingVoter =
          replica.isServing() && replica.getGroup().getMembership().isVoter(context.getNodeId());
      if (reason != null
          && replica.isListed()
          && !isIgnored.test(replica.getGroup().getGroupId())
          && (isServingVoter || !isMoving(replica.getGroup(), metadata))) {
        return "partition " + replica.getGroup().getGroupId() + ": " + reason;
      }
    }
    for (RaftGroup group : replicaSet.getGroups()) {
      if (group.isAwaitingPromotion() && !isMoving(group, metadata)) {
        return "group "
            + group.getGroupId()
            + ": "
            + Objects.requireNonNullElse(
                group.getBlockedReason(), "the replica is not yet a voter");
      }
    }
    if (!hasBeenReady
        && streamCompilingVersions().anyMatch(view -> view.state() == ViewState.READY)) {
      return "the node is compiling derived features";
    }
    return indexes.findUnreadyReason(
        isIgnored,
        partition ->
            hasBeenReady && !metadata.getPlacement(partition).indexCopies().leaving().isEmpty());
  }

  /**
   * Returns whether a replica may be arriving on a running node, or leaving it. The group's other
   * replicas serve meanwhile, and one drain gives every node such a replica.
   */
  private boolean isMoving(RaftGroup group, ClusterMetadata metadata) {
    return hasBeenReady && metadata.getPlacement(group.getGroupId()).isMoving();
  }

  private Stream<ViewEntry> streamCompilingVersions() {
    return context.getCatalog().views().stream()
        .filter(
            view ->
                context.getShardId().hasPartitions()
                    && context.getComposers().isCompiling(view.definition().id()));
  }

  NodeMetrics collectMetrics() {
    Map<WorkClass, Long> backgroundNanos = new EnumMap<>(WorkClass.class);
    for (WorkClass workClass : WorkClass.values()) {
      backgroundNanos.put(workClass, context.getScheduler().getUsedNanos(workClass));
    }
    ResourceLimits limits = context.getLimits();
    PeerNetwork network = context.getNetwork();
    return new NodeMetrics(
        Stream.concat(
                replicaSet.getReplicas().stream()
                    .filter(Replica::isListed)
                    .map(Replica::collectMetrics),
                indexes.getCopies().stream()
                    .map(
                        copy ->
                            new NodeMetrics.Partition(
                                copy.partition(),
                                false,
                                copy.describeWatermarks(context.getNowNanos()),
                                0,
                                0,
                                0,
                                StoreStatus.NONE)))
            .toList(),
        createReport(_ -> true),
        admission.getSlackNanos(),
        admission.getAllowedWorkers(),
        backgroundNanos,
        context.getRowStores().collectStatistics(),
        limits.getTailBytes(),
        limits.getRecentIdBytes(),
        context.getReplication().copyTransferCounts(),
        network.getSentFrameCount(),
        network.getSentBytes(),
        context.getClusterClock().getOwnErrorMillis(),
        context.getIngestStatistics().getSamples(),
        listSources(),
        countRejectedRecords(),
        context
            .getIngestStatistics()
            .getHotKeys()
            .findEstimate(context.getClusterClock().getTimeMillis()));
  }

  List<SourceWatermarks.Status> listSources() {
    return SourceGossip.listStatuses(context);
  }

  long computeStateHash() {
    if (self.role() == NodeRole.INDEX || !hasBeenReady) {
      // Always a change: an index node's report is cheap, and a start is short.
      return context.getNowNanos();
    }
    long hash = streamCompilingVersions().count();
    int blockedCount = 0;
    for (Replica replica : replicaSet.getReplicas()) {
      long code = replica.getStateCode();
      hash += code;
      blockedCount += code % 2 == 0 ? 1 : 0;
    }
    return hash + views.computeBuildStateHash(blockedCount);
  }

  /** Omits the groups for which no version, no regrouping and no drop waits. */
  NodeReport createReport() {
    IntPredicate isAdmitted = ReplayQueue.collectAdmittedGroupIds(context.getCatalog())::contains;
    return createReport(isAdmitted.or(views::isRepairing));
  }

  private NodeReport createReport(IntPredicate isGroupSelected) {
    long nowNanos = context.getNowNanos();
    RowMemory rowMemory = context.getRowStores().getMemory();
    var startTimes = PromotionCheck.collectStartTimes(context.getCatalog());
    return new NodeReport(
        Stream.concat(
                replicaSet.getReplicas().stream()
                    .map(replica -> replica.createReport(nowNanos, startTimes)),
                indexes.getCopies().stream().map(copy -> copy.createReport(nowNanos)))
            .toList(),
        VersionReports.combineReports(
            createViewReports(isGroupSelected), context.getCatalog(), context.getComposers()),
        rowMemory.getUsedBytes(),
        rowMemory.getLimitBytes(),
        context.getRuntime().files().getFreeBytes(),
        describeHealth());
  }

  /** Returns, by stream name, the invalid Kafka records of the groups that this node leads. */
  private Map<String, Integer> countRejectedRecords() {
    Map<Integer, Long> countsById = new HashMap<>();
    RaftGroup metadataGroup = replicaSet.findGroup(ClusterMetadata.METADATA_GROUP);
    if (metadataGroup != null && metadataGroup.isLeader()) {
      rejectedRecords
          .get()
          .listUsages()
          .forEach(usage -> countsById.put(usage.streamId(), (long) usage.recordCount()));
    }
    replicaSet.getReplicas().forEach(replica -> replica.getRejectedRecords().addCounts(countsById));
    Map<String, Integer> countsByName = new TreeMap<>();
    countsById.forEach(
        (streamId, count) -> {
          StreamSchema stream = context.getCatalog().findStream(streamId);
          if (stream != null && count > 0) {
            countsByName.put(stream.name(), Math.clamp(count, 0, Integer.MAX_VALUE));
          }
        });
    return countsByName;
  }

  private NodeHealth describeHealth() {
    String startingReason =
        hasBeenReady ? context.findMetadataFailure() : findUnreadyReason(Set.of());
    hasBeenReady |= startingReason == null;
    return new NodeHealth(
        startingReason,
        producers.listBlockedProducers(),
        countRejectedRecords(),
        findClockProblem(),
        !context.getClusterClock().isOwnClockRight(),
        listOversizedGroupIds(),
        topicReaders,
        describeActivity(),
        rekeyReports.get(),
        findStoreProblem(),
        pollPurgeReport(),
        findMaxLogAppendTime(),
        context.getTrustedTimeMillis(),
        listEarlierClients());
  }

  Set<EarlierClient> getEarlierClients() {
    return earlierClients;
  }

  private List<EarlierClient> listEarlierClients() {
    Map<String, EarlierClient> clientsByToken = new TreeMap<>();
    earlierClients.forEach(client -> clientsByToken.put(client.tokenName(), client));
    return List.copyOf(clientsByToken.values());
  }

  private long findMaxLogAppendTime() {
    return replicaSet.getReplicas().stream()
        .mapToLong(replica -> replica.getLog().getMark().getLogAppendTime())
        .max()
        .orElse(0);
  }

  private @Nullable String findStoreProblem() {
    TailUploader uploader = context.findTailUploader();
    if (uploader != null) {
      return uploader.findProblem();
    }
    return self.role() == NodeRole.REPLICA && context.hasAdoptedStore()
        ? "the cluster has an object store, but this node's configuration has no object_store, so backups fail and erasures wait"
        : null;
  }

  private NodeActivity describeActivity() {
    HotKeyTracker tracker = context.getIngestStatistics().getHotKeys();
    long nowMillis = context.getClusterClock().getTimeMillis();
    HotKeyTracker.Rates rates = tracker.getRates(nowMillis);
    return new NodeActivity(
        rates.eventsPerSecond(),
        rates.partitionRates().entrySet().stream()
            .map(rate -> new NodeActivity.Load(rate.getKey(), null, rate.getValue()))
            .toList(),
        Stream.ofNullable(tracker.findEstimate(nowMillis))
            .filter(key -> key.recordsPerSecond() >= MIN_REPORTED_KEY_RATE)
            .map(key -> new NodeActivity.Load(key.partition(), key.key(), key.recordsPerSecond()))
            .toList(),
        scans.countScansByJob(),
        scans.findLowestPartitionsByJob(),
        httpReads.getCounts(context.getNowNanos()),
        context.getReadAdmission().getCounter().getCounts(context.getNowNanos()));
  }

  private List<Integer> listOversizedGroupIds() {
    return views.getPrograms().getViewIds().stream()
        .filter(
            groupId -> {
              ViewProgram program = views.getPrograms().findProgram(groupId);
              return program != null && program.hasOversizedRow();
            })
        .toList();
  }

  private @Nullable String findClockProblem() {
    return context.getClusterClock().isInFuture(findMaxLogAppendTime())
        ? "refusing reads of partitions whose log is ahead of cluster time; most wall clocks are or were wrong"
        : null;
  }

  /** With index nodes, those report on the views, since they answer the reads. */
  private List<NodeReport.View> createViewReports(IntPredicate isGroupSelected) {
    if (self.role() == NodeRole.INDEX) {
      return indexes.createViewReports(admission.getThrottleReason());
    }
    return views.createReports(isGroupSelected, admission.getThrottleReason());
  }

  private PurgeReport pollPurgeReport() {
    PurgeReport report = purger.pollReport();
    return context.getShardId().hasControlPlane()
        ? report.mergeReport(
            rejectedRecords.get().pollPurgeReport(context.getReplication().getWal()))
        : report;
  }
}
