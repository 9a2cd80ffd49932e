package io.freshpipe.core.node;

import io.freshpipe.core.base.admission.BackgroundScheduler;
import io.freshpipe.core.base.admission.IoMeter;
import io.freshpipe.core.base.freshness.SourceWatermarks;
import io.freshpipe.core.base.runtime.DecisionMetrics;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.base.runtime.ShardId;
import io.freshpipe.core.base.runtime.ShardWeight;
import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.core.consensus.raft.TransferReason;
import io.freshpipe.core.consensus.raft.ZoneLayout;
import io.freshpipe.core.consensus.transport.ClusterClock;
import io.freshpipe.core.consensus.transport.MetadataStamp;
import io.freshpipe.core.consensus.transport.PeerChannel;
import io.freshpipe.core.consensus.transport.PeerMetadataVersions;
import io.freshpipe.core.consensus.transport.PeerNetwork;
import io.freshpipe.core.controller.ControlPlane;
import io.freshpipe.core.controller.MetadataGuard;
import io.freshpipe.core.log.archive.TailUploader;
import io.freshpipe.core.log.partition.PartitionHost;
import io.freshpipe.core.log.partition.SplitLinks;
import io.freshpipe.core.log.state.ResourceLimits;
import io.freshpipe.core.log.write.BackfillScheduler;
import io.freshpipe.core.log.write.BacklogScheduler;
import io.freshpipe.core.log.write.IngestStatistics;
import io.freshpipe.core.log.write.ViewRemovals;
import io.freshpipe.core.metadata.cluster.ClockVoters;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataCodec;
import io.freshpipe.core.metadata.restore.LocalHistory;
import io.freshpipe.core.serving.index.AnswerComposers;
import io.freshpipe.core.serving.index.UpdateBatchPool;
import io.freshpipe.core.serving.indexnode.ServingHost;
import io.freshpipe.core.serving.processor.ProjectionWorkers;
import io.freshpipe.core.storage.history.HistoryResources;
import io.freshpipe.core.storage.rowstore.RowMemory;
import io.freshpipe.core.storage.rowstore.RowStore;
import io.freshpipe.core.storage.rowstore.RowStoreManager;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.AppendRound;
import io.freshpipe.protocol.message.ColdRanks;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.ReadEvent;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The state that the partitions of one event loop share. Only that loop may change it. */
final class ShardContext implements PartitionHost, ServingHost {
  /** Covers a metadata leader that fails between committing a {@code READY} and announcing it. */
  private static final long READY_PROPAGATION_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final NodeServices services;
  private final ShardId shardId;
  private final ShardWeight weight;
  private final BackgroundScheduler scheduler;
  private final LocalHistory localHistory;
  private final NodeRuntime runtime;
  private final ShardReplication replication;
  private final BackfillScheduler backfillScheduler = new BackfillScheduler();
  private final BacklogScheduler backlogScheduler;
  private final PeerNetwork network;
  private final SuspensionBound suspensionBound;
  private final HistoryResources historyResources;
  private final @Nullable TailUploader tailUploader;
  private final ResourceLimits limits;
  private final UpdateBatchPool updatePool = new UpdateBatchPool();
  private final SourceWatermarks sourceWatermarks = new SourceWatermarks();
  private final IngestStatistics ingestStatistics = new IngestStatistics();
  private final PeerMetadataVersions peerVersions = new PeerMetadataVersions();
  private final RowStoreManager rowStores;
  private final AnswerBuilder answerBuilder = new AnswerBuilder();
  private final LargeAnswerBudget largeAnswerBudget;
  private final ReadAdmission readAdmission = new ReadAdmission();
  private final ProjectionWorkers projectionWorkers;
  private final AnswerComposers composers = new AnswerComposers();
  private volatile @Nullable ClusterMetadata metadata;
  private final ViewRemovals viewRemovals = new ViewRemovals();
  private final Map<Long, Long> nanosByRekeyedTime = new HashMap<>();
  private volatile PartitionSplit split = PartitionSplit.createInitial(0);
  private long readyPropagationDeadlineNanos;

  ShardContext(NodeServices services, ShardId shardId, NodeRuntime runtime) {
    this.shardId = shardId;
    weight = services.createWeight();
    this.services = services;
    localHistory = services.createLocalHistory();
    this.runtime = IoMeter.meterRuntime(runtime);
    NodeSettings settings = services.getSettings();
    scheduler =
        shardId.hasControlPlane()
            ? services.getScheduler()
            : services.getScheduler().addShard(runtime.eventLoop(), weight);
    HeapBudget heapBudget = services.getHeapBudget();
    RowMemory rowMemory = services.getRowMemory().createShardMemory(weight);
    largeAnswerBudget = new LargeAnswerBudget(runtime.clock());
    network =
        new PeerNetwork(
            services.getNodeId(),
            services.getIncarnation(),
            shardId,
            runtime,
            services.getFaults()::isPeerBlocked);
    suspensionBound = new SuspensionBound(network);
    replication = new ShardReplication(services, runtime, network);
    backlogScheduler = new BacklogScheduler(scheduler);
    projectionWorkers = new ProjectionWorkers(scheduler);
    HeapBudget.Account lookupCache = heapBudget.getAccount(HeapShare.LOOKUP_CACHE);
    AtomicLong lookupCacheBytes = new AtomicLong();
    historyResources =
        new HistoryResources(
            scheduler,
            usedBytes -> {
              lookupCache.addBytes(usedBytes - lookupCacheBytes.getAndSet(usedBytes));
              return weight.computePart(lookupCache.computeTargetBytes());
            },
            HistoryResources.DEFAULT_MIN_FREE_BYTES,
            heapBudget.getAccount(HeapShare.HISTORY_MERGES)::computeIdleLimitBytes,
            weight);
    ObjectStorage storage = this.runtime.objectStorage();
    tailUploader =
        storage == null
            ? null
            : new TailUploader(
                this,
                storage,
                () -> metadata == null ? null : MetadataCodec.toStoredMetadata(metadata),
                MetadataCodec::decodeStoredMetadata);
    rowStores =
        new RowStoreManager(
            rowMemory,
            scheduler,
            runtime.clock(),
            runtime.random(),
            settings.tuning().deriveMergeTuning(settings.computeMaxFoldCount() / 2 + 1));
    limits =
        new ResourceLimits(
            services.getLimits(), weight, rowMemory, replication.getWal(), runtime.files());
  }

  @Override
  public ShardId getShardId() {
    return shardId;
  }

  ShardWeight getWeight() {
    return weight;
  }

  NodeServices getServices() {
    return services;
  }

  @Override
  public int getNodeId() {
    return services.getNodeId();
  }

  @Override
  public long getNowNanos() {
    return runtime.clock().getMonotonicNanos();
  }

  @Override
  public void scheduleAppend(Runnable append) {
    replication.scheduleAppend(append);
  }

  @Override
  public @Nullable AppendRound findAppendRound(long nanos) {
    return replication.getPacer().findAppendRound(nanos);
  }

  @Override
  public void scheduleUrgentAppend(Runnable append, List<Integer> followerIds) {
    replication.scheduleUrgentAppend(append, followerIds);
  }

  @Override
  public BackfillScheduler getBackfillScheduler() {
    return backfillScheduler;
  }

  @Override
  public BacklogScheduler getBacklogScheduler() {
    return backlogScheduler;
  }

  @Override
  public ShardReplication getReplication() {
    return replication;
  }

  @Override
  public NodeRuntime getRuntime() {
    return runtime;
  }

  @Override
  public BackgroundScheduler getScheduler() {
    return scheduler;
  }

  @Override
  public ClusterClock getClusterClock() {
    return network.getClusterClock();
  }

  @Override
  public ResourceLimits getLimits() {
    return limits;
  }

  @Override
  public RowStoreManager getRowStores() {
    return rowStores;
  }

  @Override
  public HistoryResources getHistoryResources() {
    return historyResources;
  }

  @Override
  public boolean hasAdoptedStore() {
    return metadata != null && metadata.storeId() != null;
  }

  @Override
  public @Nullable TailUploader findTailUploader() {
    return tailUploader;
  }

  @Override
  public Catalog getCatalog() {
    return metadata == null ? Catalog.EMPTY : metadata.catalog();
  }

  @Override
  public long getMetadataVersion() {
    return metadata == null ? 0 : metadata.version();
  }

  @Override
  public int getFeatureLevel() {
    return metadata == null ? 0 : metadata.featureLevel();
  }

  @Override
  public ViewRemovals getViewRemovals() {
    return viewRemovals;
  }

  @Override
  public boolean hasNewerMetadataSince(long sinceNanos) {
    return peerVersions.hasNewerVersionSince(sinceNanos, getMetadataVersion());
  }

  @Override
  public LocalHistory getLocalHistory() {
    return localHistory;
  }

  PeerMetadataVersions getPeerVersions() {
    return peerVersions;
  }

  @Override
  public int getPartitionCount() {
    return metadata == null ? 0 : metadata.getPartitionCount();
  }

  @Override
  public PartitionSplit getSplit() {
    return split;
  }

  @Override
  public SplitLinks getSplitLinks() {
    return services.getSplitLinks();
  }

  @Override
  public @Nullable TransferReason findTransferReason() {
    if (services.isShuttingDown()) {
      return TransferReason.SHUTDOWN;
    }
    return findMetadataFailure() == null
        ? replication.getHeartbeats().findTransferReason()
        : TransferReason.METADATA_FAILURE;
  }

  /** See {@link MetadataGuard#findFailure}. */
  @Nullable String findMetadataFailure() {
    return services.getMetadataGuard().findFailure();
  }

  MetadataGuard.Step createMetadataStep(String target) {
    return services.getMetadataGuard().createStep("the " + target + " of shard " + shardId.index());
  }

  @Override
  public boolean hasIndexNodes() {
    return metadata != null && metadata.hasIndexNodes();
  }

  @Override
  public int findReplicaRank(int partition) {
    return metadata == null ? -1 : metadata.getPlacement(partition).hosts().indexOf(getNodeId());
  }

  /** Returns the {@link ColdRanks} of a version with {@code groups}. */
  int computeColdRankMask(RowStore[] groups) {
    int mask = replication.getHeartbeats().isColderThanPeers() ? ColdRanks.ALL : ColdRanks.NONE;
    for (RowStore rows : groups) {
      mask |= rows.getColdRankMask();
    }
    return mask;
  }

  @Nullable ClusterMetadata getMetadata() {
    return metadata;
  }

  /** Returns when this shard learned of the end of the rekey with {@code rekeyedTime}. */
  long getRekeyedNanos(long rekeyedTime) {
    return Objects.requireNonNull(nanosByRekeyedTime.get(rekeyedTime));
  }

  @Override
  public ZoneLayout getZones() {
    return replication.getHeartbeats().getZones();
  }

  void setMetadata(ClusterMetadata metadata) {
    replication.getHeartbeats().setZones(metadata.createZoneLayout(), getNodeId());
    metadata.catalog().streams().stream()
        .flatMap(stream -> stream.keys().stream())
        .forEach(key -> nanosByRekeyedTime.computeIfAbsent(key.rekeyedTime(), _ -> getNowNanos()));

    viewRemovals.applyCatalog(
        this.metadata == null ? null : getCatalog(), metadata.catalog(), metadata.version());
    this.metadata = metadata;
    split = metadata.getSplit();
    replication.applyMetadata(metadata);
    network.getClusterClock().setVoters(ClockVoters.selectVoters(metadata, getNodeId()));
    if (shardId.hasPartitions()) {
      composers.applyCatalog(metadata.catalog(), getScheduler());
    }
  }

  @Override
  public IngestStatistics getIngestStatistics() {
    return ingestStatistics;
  }

  AnswerComposers getComposers() {
    return composers;
  }

  SuspensionBound getSuspensionBound() {
    return suspensionBound;
  }

  SourceWatermarks getSourceWatermarks() {
    return sourceWatermarks;
  }

  Response createFailure(Request request, ErrorCode code, String message) {
    return new Response.Failure(
        request.requestId(), code, NodeAddress.NO_NODE, getMetadataVersion(), message);
  }

  @Override
  public PeerNetwork getNetwork() {
    return network;
  }

  @Override
  public UpdateBatchPool getUpdatePool() {
    return updatePool;
  }

  @Override
  public ProjectionWorkers getProjectionWorkers() {
    return projectionWorkers;
  }

  @Override
  public DecisionMetrics getDecisionMetrics() {
    return replication.getDecisionMetrics();
  }

  ReadAdmission getReadAdmission() {
    return readAdmission;
  }

  /** Returns the failure of a read, which has the loop's load. */
  Response createReadFailure(Request.Read read, ErrorCode code, int leaderId, String message) {
    readAdmission.recordRefusal(code, message, getNowNanos());
    ReadEvent event = read.event();
    if (event != null && read.isBeforeEvent()) {
      getDecisionMetrics()
          .countRefusal(code, event.position() == ReadEvent.Position.BEFORE_NEXT_WRITE);
    }
    return new Response.Failure(
        read.requestId(), code, leaderId, getMetadataVersion(), message, getLoadPercent());
  }

  int getLoadPercent() {
    return (int) Math.round(100 * replication.getLoopLoad().getLoad());
  }

  LargeAnswerBudget getLargeAnswerBudget() {
    return largeAnswerBudget;
  }

  AnswerBuilder getAnswerBuilder() {
    return answerBuilder;
  }

  void recordConfirmationRound() {
    // The round ends only when every node has answered, or has been silent for the timeout.
    readyPropagationDeadlineNanos =
        getNowNanos() + ControlPlane.computeSilenceTimeoutNanos(metadata) + READY_PROPAGATION_NANOS;
  }

  /** Returns whether other nodes may already show as {@code READY} a version that is built here. */
  boolean isReadyStatePending(long nowNanos) {
    return nowNanos < readyPropagationDeadlineNanos;
  }

  /** Sends a message that need not stay in order with those of flushes. */
  void sendUnpaced(int peerId, PeerChannel channel, Consumer<ByteWriter> bodyWriter) {
    if (!replication.tryAddToUrgentFlush(peerId, channel, bodyWriter)) {
      network.sendImmediately(peerId, channel, bodyWriter, createStamp());
    }
  }

  private MetadataStamp createStamp() {
    return metadata == null
        ? MetadataStamp.NONE
        : metadata.createStamp(services.getSettings().self().role(), localHistory.isOpen());
  }

  /** Starts a flush if one is due, and sends its frames once those are. */
  void runFlush(long nowNanos) {
    replication.runFlush(this::createStamp, nowNanos);
  }
}
