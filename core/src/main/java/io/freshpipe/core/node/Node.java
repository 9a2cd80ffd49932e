package io.freshpipe.core.node;

import io.freshpipe.core.base.admission.BackgroundScheduler;
import io.freshpipe.core.base.freshness.SourceWatermarks;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.base.runtime.ShardId;
import io.freshpipe.core.consensus.raft.GroupStorage;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.consensus.transport.PeerAdmission;
import io.freshpipe.core.controller.ControlPlane;
import io.freshpipe.core.controller.MetadataGuard;
import io.freshpipe.core.controller.TopicStoreService;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.report.BlockedProducer;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.core.metadata.report.EarlierClient;
import io.freshpipe.core.metadata.report.ReadCounts;
import io.freshpipe.core.metadata.topic.TopicReaderStatus;
import io.freshpipe.core.operations.rejected.RejectedCommand;
import io.freshpipe.core.operations.rejected.RejectedResult;
import io.freshpipe.core.operations.rekey.RekeyWorker;
import io.freshpipe.core.storage.rowstore.RowMemory;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.SourceProgress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One node, with no I/O of its own: its {@link Shard}s take frames, requests and time, and act
 * through their {@link NodeRuntime}s. The control loop, which is that of shard 0, calls every
 * method and gets every reply, unless the method says otherwise.
 */
public class Node {
  /** In the result of {@link #trustDisk}: the node no longer waits to adopt a peer's metadata. */
  public static final int OFFERED_METADATA = ClusterMetadata.METADATA_GROUP - 1;

  private final NodeServices services;
  private final ShardSet shards;
  private final ControlService controlService;
  private final ControlPlane control;
  private final ShardContext context;
  private final NodeMonitor monitor;

  /**
   * Recovers the node from its disk. It blocks, so it runs before any event loop serves the node.
   */
  public Node(NodeSettings settings, int shardCount, Function<ShardId, NodeRuntime> runtimeFactory)
      throws IOException {
    List<ShardId> shardIds = ShardId.listShards(shardCount);
    List<NodeRuntime> runtimes = shardIds.stream().map(runtimeFactory).toList();
    services = new NodeServices(settings, runtimes.getFirst());
    shards = new ShardSet(shardCount);
    controlService = new ControlService(services, runtimes.getFirst(), shards);
    control = controlService.getPlane();
    for (ShardId id : shardIds) {
      shards.addShard(
          new Shard(
              new ShardContext(
                  services, id, runtimes.get(id.index()).withStore(services.findObjectStore())),
              shards,
              controlService));
    }
    context = shards.getControlShard().getContext();
    monitor = shards.getControlShard().getMonitor();
    for (GroupStorage storage :
        services
            .getWal()
            .recoverGroups(
                groupId -> shards.getOwner(groupId).getContext().getReplication().getWal())) {
      shards.getOwner(storage.getGroupId()).getReplicaSet().openGroup(storage);
    }
    for (Shard shard : shards.getShards()) {
      shard.finishRecovery();
    }
  }

  /** Returns the shards by index. Any thread may call this. */
  public List<Shard> getShards() {
    return shards.getShards();
  }

  /** Returns the shard that must serve {@code request}. Any thread may call this. */
  public Shard selectShard(Request request) {
    return shards.selectShard(request);
  }

  /** Returns the scheduler that worker threads drive. Any thread may call this. */
  public BackgroundScheduler getScheduler() {
    return services.getScheduler();
  }

  /** Returns the object store, whose identity each request checks. Any thread may use it. */
  public @Nullable ObjectStore findObjectStore() {
    return services.findObjectStore();
  }

  /** Any thread may use the guard. */
  public MetadataGuard getMetadataGuard() {
    return services.getMetadataGuard();
  }

  /** Any thread may use the budget. */
  public HeapBudget getHeapBudget() {
    return services.getHeapBudget();
  }

  /** Returns the checks for connections with peers. Any thread may use them. */
  public PeerAdmission getPeerAdmission() {
    return new NodeAdmission(
        getShards().stream().map(shard -> shard.getContext().getNetwork()).toList(),
        control.getPeerGate());
  }

  /** Supplies {@code RaftHost.isRevokedSinceRestore}. Every event loop calls {@code isRevoked}. */
  public void setRevokedSinceRestore(IntPredicate isRevoked) {
    services.setRevokedSinceRestore(isRevoked);
  }

  /** Any thread may call this. */
  public NetworkFaults getFaults() {
    return services.getFaults();
  }

  /** Any thread may call this. */
  public @Nullable ClusterMetadata getMetadata() {
    return controlService.getState().metadata();
  }

  /**
   * Replies, on any shard's loop, whether the node is certain to have every command that succeeded
   * before this call.
   */
  public void confirmCatalog(Consumer<Boolean> reply) {
    Shard shard = shards.selectShardWithPartitions(context.getNowNanos());
    shards.runOnShard(shard, () -> shard.getRouting().confirmCatalog(reply));
  }

  /** See {@link RoutingService#proveCatalog}. It replies on any shard's loop. */
  public void proveCatalog(long metadataVersion, Consumer<Boolean> reply) {
    Shard shard = shards.selectShardWithPartitions(context.getNowNanos());
    shards.runOnShard(shard, () -> shard.getRouting().proveCatalog(metadataVersion, reply));
  }

  public void handleAdmin(AdminCommand command, Consumer<AdminResult> reply) {
    control.handleAdmin(command, reply);
  }

  public void handleRejectedCommand(RejectedCommand command, Consumer<RejectedResult> reply) {
    control.getRejectedRecords().submitCommand(command, reply);
  }

  public TopicStoreService getTopicStore() {
    return control.getTopicStore();
  }

  /** Sets what the node reports about its readers of Kafka topics. */
  public void setTopicReaders(List<TopicReaderStatus> statuses) {
    monitor.setTopicReaders(statuses);
  }

  /**
   * Lets the node copy events to added keys, and history in ranges of {@code rangeOffsets}. Call it
   * once.
   */
  public void startRekeyWorker(RekeyWorker.Copier copier, long rangeOffsets) {
    RekeyWorker.Host host =
        new RekeyWorker.Host() {
          @Override
          public void collectProvenOffsets(long sinceNanos, Consumer<Map<Integer, Long>> reply) {
            Node.this.collectProvenOffsets(sinceNanos, reply);
          }

          @Override
          public void requestReport() {
            control.requestReport();
          }
        };
    RekeyWorker worker = new RekeyWorker(host, controlService.getEventLoop(), copier, rangeOffsets);
    controlService.setRekeyWorker(worker);
    monitor.setRekeyReports(
        () ->
            worker.createReports(
                services.getLimits().findBackfillThrottleReason(context.getNowNanos())));
  }

  public SourceWatermarks getSourceWatermarks() {
    return context.getSourceWatermarks();
  }

  /** Replies with the ids of the groups that the node leads. */
  public void listLedGroupIds(Consumer<List<Integer>> reply) {
    shards.queryShards(
        Shard::listLedGroupIds,
        lists -> reply.accept(lists.stream().flatMap(List::stream).toList()));
  }

  public void getClusterStatus(ClusterStatus.Detail detail, Consumer<ClusterStatus> reply) {
    control.getClusterStatus(detail, reply);
  }

  /**
   * Replies with no reason if every replica serves fresh reads and knows a leader. Once the node
   * has started, a partition that is stalled on all of its nodes does not count.
   */
  public void findUnreadyReason(Consumer<Optional<String>> reply) {
    Set<Integer> stalledPartitions = control.getStalledPartitions();
    shards.queryShards(
        shard -> Optional.ofNullable(shard.getMonitor().findUnreadyReason(stalledPartitions)),
        reasons -> {
          String reason = reasons.stream().flatMap(Optional::stream).findFirst().orElse(null);
          // Without partitions, no watermark shows that the node is cut off.
          if (reason == null
              && context.getWeight().getNodePartitionCount() == 0
              && !control.hasLeaderContact()) {
            reason = "the node holds no partition, and has no contact with a metadata leader";
          }
          reply.accept(Optional.ofNullable(control.findUnreadyReason(reason)));
        });
  }

  /**
   * Injects {@code fault}, and replies false if it names a partition that this node does not hold.
   */
  public void injectFault(Fault fault, Consumer<Boolean> reply) {
    switch (fault) {
      case Fault.DropTraffic drop -> {
        long endNanos =
            context.getNowNanos() + TimeUnit.MILLISECONDS.toNanos(drop.durationMillis());
        drop.peerIds().forEach(peerId -> getFaults().blockPeer(peerId, endNanos));
        reply.accept(true);
      }
      case Fault.SlowStage slow ->
          shards.queryShards(
              shard -> shard.slowStages(slow),
              results -> reply.accept(slow.partition() == null || results.contains(true)));
    }
  }

  /**
   * Lets the blocked groups among those selected go on without the reports that the restart rule
   * needs, and replies with their ids.
   */
  public void trustDisk(IntPredicate isGroupSelected, Consumer<List<Integer>> reply) {
    List<Integer> groupIds = new ArrayList<>();
    if (isGroupSelected.test(ClusterMetadata.METADATA_GROUP) && control.trustOfferedMetadata()) {
      groupIds.add(OFFERED_METADATA);
    }
    shards.queryShards(
        shard -> shard.trustDisk(isGroupSelected),
        lists -> {
          lists.forEach(groupIds::addAll);
          reply.accept(groupIds.stream().sorted().toList());
        });
  }

  /** Returns the highest watermark that a declared source has reported, if this node knows one. */
  public Optional<PartitionedWatermark<Long>> findSourceWatermark(int streamId, String source) {
    return Optional.of(
            context
                .getSourceWatermarks()
                .getHighestEventTimes(new SourceWatermarks.SourceId(streamId, source)))
        .filter(eventTimes -> !eventTimes.equals(SourceProgress.NO_EVENT_TIMES));
  }

  /** Returns cluster time, or 0 while one wrong clock could set it. */
  public long getTrustedTimeMillis() {
    return context.getTrustedTimeMillis();
  }

  ControlService getControlService() {
    return controlService;
  }

  /** Returns a set that any thread may change, and that the node reports. */
  public Set<EarlierClient> getEarlierClients() {
    return monitor.getEarlierClients();
  }

  public void recordBlockedProducer(BlockedProducer producer) {
    monitor.getProducers().recordBlockedProducer(producer);
  }

  public void recordResumedProducer(BlockedProducer.Protocol protocol, String name, String stream) {
    monitor.getProducers().recordResumedProducer(protocol, name, stream);
  }

  /** Counts the results of an HTTP request. Any thread may call it. */
  public void recordHttpReads(ReadCounts counts) {
    monitor.recordHttpReads(counts);
  }

  public List<SourceWatermarks.Status> listSources() {
    return monitor.listSources();
  }

  /** Tells the peers whether this node has started too recently to take over their load. */
  public void setWarmingUp(boolean isWarmingUp) {
    for (Shard shard : getShards()) {
      shards.runOnShard(
          shard,
          () -> shard.getContext().getReplication().getHeartbeats().setWarmingUp(isWarmingUp));
    }
  }

  public void sampleWarmUp(boolean includesKeys, Consumer<WarmUpSample> reply) {
    shards.queryShards(
        shard -> WarmUpSample.sampleShard(shard, includesKeys),
        samples -> reply.accept(WarmUpSample.mergeSamples(samples)));
  }

  /** See {@link RowMemory#tryReservePages}. */
  public boolean tryReserveRowPages(long byteCount) {
    return services.getRowMemory().tryReservePages(byteCount);
  }

  /** Replies whether a shutdown would move live load to a peer that is warming up. */
  public void isNeededByWarmingPeer(Consumer<Boolean> reply) {
    matchAnyShard(Shard::isNeededByWarmingPeer, reply);
  }

  /**
   * Returns an operation that polls the {@link VoterRemovalCheck} of each shard. Any thread may
   * call this.
   */
  public Consumer<Consumer<Boolean>> startVoterRemovalCheck() {
    List<VoterRemovalCheck> checks =
        getShards().stream()
            .map(shard -> new VoterRemovalCheck(shard.getContext(), shard.getReplicaSet()))
            .toList();
    return reply ->
        matchAnyShard(shard -> checks.get(shard.getId().index()).isRemovalPending(), reply);
  }

  /** Replies whether every group has all that the node may have acknowledged before its start. */
  public void areLogsRecovered(Consumer<Boolean> reply) {
    findUnreadyReason(
        reason ->
            matchAnyShard(
                shard ->
                    !shard.getReplicaSet().getGroups().stream().allMatch(RaftGroup::isLogRecovered),
                isIncomplete -> reply.accept(reason.isEmpty() && !isIncomplete)));
  }

  /** Runs {@code action}, on any shard's loop, once everything in the WAL is durable. */
  public void runWhenDurable(Runnable action) {
    AtomicInteger pendingCount = new AtomicInteger(getShards().size());
    Runnable onDurable =
        () -> {
          if (pendingCount.decrementAndGet() == 0) {
            action.run();
          }
        };
    for (Shard shard : getShards()) {
      shards.runOnShard(
          shard, () -> shard.getContext().getReplication().getWal().runWhenDurable(onDurable));
    }
  }

  /** Starts handing over the node's leaderships. */
  public void beginShutdown() {
    services.beginShutdown();
  }

  public void hasLeaderships(Consumer<Boolean> reply) {
    listLedGroupIds(groupIds -> reply.accept(!groupIds.isEmpty()));
  }

  public void collectMetrics(Consumer<NodeMetrics> reply) {
    shards.queryShards(
        shard -> shard.getMonitor().collectMetrics(),
        samples ->
            reply.accept(
                ShardReports.mergeMetrics(samples, services.getSettings().rowMemoryLimitBytes())));
  }

  /** Frees all row memory. No worker may be running, and the node is not used afterwards. */
  public void releaseMemory() {
    services.getRowMemory().close();
  }

  private void collectProvenOffsets(long sinceNanos, Consumer<Map<Integer, Long>> reply) {
    shards.queryShards(
        shard -> shard.collectProvenOffsets(sinceNanos),
        parts -> {
          Map<Integer, Long> offsets = new TreeMap<>();
          parts.forEach(offsets::putAll);
          reply.accept(offsets);
        });
  }

  private void matchAnyShard(Predicate<Shard> condition, Consumer<Boolean> reply) {
    shards.queryShards(condition::test, results -> reply.accept(results.contains(true)));
  }
}
