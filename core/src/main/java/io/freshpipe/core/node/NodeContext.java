package io.freshpipe.core.node;

import io.freshpipe.core.admission.BackgroundScheduler;
import io.freshpipe.core.admission.IoMeter;
import io.freshpipe.core.control.ClockVoters;
import io.freshpipe.core.control.ClusterMetadata;
import io.freshpipe.core.control.ControlPlane;
import io.freshpipe.core.control.FeatureLevels;
import io.freshpipe.core.freshness.SourceWatermarks;
import io.freshpipe.core.history.HistoryResources;
import io.freshpipe.core.indexnode.ServingHost;
import io.freshpipe.core.partition.IngestStatistics;
import io.freshpipe.core.partition.ResourceLimits;
import io.freshpipe.core.processor.ProjectionWorkers;
import io.freshpipe.core.raft.CatchUpBudget;
import io.freshpipe.core.raft.Heartbeats;
import io.freshpipe.core.raft.RaftGroup;
import io.freshpipe.core.raft.RaftHost;
import io.freshpipe.core.raft.RaftMessage;
import io.freshpipe.core.raft.RaftMessageCodec;
import io.freshpipe.core.raft.SharedWal;
import io.freshpipe.core.raft.TransferReason;
import io.freshpipe.core.rowstore.RowMemory;
import io.freshpipe.core.rowstore.RowStoreManager;
import io.freshpipe.core.runtime.HeapBudget;
import io.freshpipe.core.runtime.NodeRuntime;
import io.freshpipe.core.runtime.WorkClass;
import io.freshpipe.core.serving.AnswerComposers;
import io.freshpipe.core.serving.UpdateBatchPool;
import io.freshpipe.core.transport.ClusterClock;
import io.freshpipe.core.transport.PeerChannel;
import io.freshpipe.core.transport.PeerMetadataVersions;
import io.freshpipe.core.transport.PeerNetwork;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The services that all groups and stages of a node share, on the event loop. */
final class NodeContext implements RaftHost, ServingHost {
  /** Covers a metadata leader that fails between committing a {@code READY} and announcing it. */
  private static final long READY_PROPAGATION_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final int nodeId;
  private final long replacementDelayNanos;
  private final NodeRuntime runtime;
  private final SharedWal wal;
  private final Heartbeats heartbeats = new Heartbeats();
  private final RecoveryMonitor recoveryMonitor = new RecoveryMonitor();
  private final CatchUpBudget catchUpBudget;
  private final NetworkFaults faults;
  private final PeerNetwork network;
  private final BackgroundScheduler scheduler;
  private final HistoryResources historyResources;
  private final ResourceLimits limits;
  private final HeapBudget heapBudget;
  private final UpdateBatchPool updatePool = new UpdateBatchPool();
  private final SourceWatermarks sourceWatermarks = new SourceWatermarks();
  private final IngestStatistics ingestStatistics = new IngestStatistics();
  private final PeerMetadataVersions peerVersions = new PeerMetadataVersions();
  private final RowStoreManager rowStores;
  private final Map<TransferReason, Long> transferCounts = new EnumMap<>(TransferReason.class);
  private final ByteWriter scratchBuffer = new ByteWriter();
  private final LargeAnswerBudget largeAnswerBudget;
  private final ProjectionWorkers projectionWorkers;
  private final AnswerComposers composers = new AnswerComposers();
  private final List<RaftGroup> unflushedGroups = new ArrayList<>();
  private final Queue<BooleanSupplier> backfillAppends = new ArrayDeque<>();
  private final Queue<Runnable> stagedAppends = new ArrayDeque<>();
  private volatile @Nullable ClusterMetadata metadata;
  private boolean isShuttingDown;
  private long readyPropagationDeadlineNanos;

  NodeContext(NodeSettings settings, NodeRuntime runtime) {
    this.nodeId = settings.self().id();
    replacementDelayNanos = TimeUnit.MILLISECONDS.toNanos(settings.replacementDelayMillis());
    this.runtime = IoMeter.meterRuntime(runtime);
    wal = new SharedWal(runtime.wal(), runtime.clock());
    largeAnswerBudget = new LargeAnswerBudget(runtime.clock().getMonotonicNanos());
    catchUpBudget = new CatchUpBudget(runtime.clock().getMonotonicNanos());
    faults = new NetworkFaults(runtime.clock());
    network = new PeerNetwork(nodeId, runtime, faults::isPeerBlocked);
    RowMemory rowMemory = new RowMemory(settings.rowMemoryLimitBytes(), settings.heapBytes());
    heapBudget = new HeapBudget(settings.heapBytes(), rowMemory::getResidentHeapBytes);
    scheduler =
        new BackgroundScheduler(
            runtime.clock(), runtime.eventLoop(), runtime.workerWakeup(), heapBudget);
    projectionWorkers = new ProjectionWorkers(scheduler);
    historyResources =
        new HistoryResources(
            scheduler,
            () -> heapBudget.computeLookupCacheBytes(HistoryResources.DEFAULT_CACHE_BYTES),
            HistoryResources.DEFAULT_MIN_FREE_BYTES,
            () -> heapBudget.scaleShare(heapBudget.getWorkClassBytes()));
    rowStores =
        new RowStoreManager(
            rowMemory,
            scheduler,
            runtime.clock(),
            runtime.random(),
            settings.tuning().deriveMergeTuning(settings.computeMaxFoldCount() / 2 + 1));
    limits =
        new ResourceLimits(
            settings.heapBytes(), settings.tuning(), rowMemory, wal, runtime.files());
  }

  long getReplacementDelayNanos() {
    return replacementDelayNanos;
  }

  HeapBudget getHeapBudget() {
    return heapBudget;
  }

  @Override
  public int getNodeId() {
    return nodeId;
  }

  @Override
  public long getNowNanos() {
    return runtime.clock().getMonotonicNanos();
  }

  @Override
  public RandomGenerator getRandom() {
    return runtime.random();
  }

  @Override
  public Heartbeats getHeartbeats() {
    return heartbeats;
  }

  @Override
  public CatchUpBudget getCatchUpBudget() {
    return catchUpBudget;
  }

  @Override
  public SharedWal getWal() {
    return wal;
  }

  @Override
  public void sendMessage(int peerId, int groupId, RaftMessage message) {
    ByteWriter writer = network.beginMessage(peerId, PeerChannel.REPLICATION);
    writer.writeSignedVarLong(groupId);
    RaftMessageCodec.writeMessage(message, writer);
    heartbeats.scheduleHeartbeat(peerId);
  }

  @Override
  public boolean canSendEntries(int peerId) {
    return network.canSendEntries(peerId);
  }

  @Override
  public boolean isRefusingConnections(int peerId) {
    return runtime.transport().isRefusingConnections(peerId);
  }

  @Override
  public Map<Integer, Long> getIncarnations(List<Integer> nodeIds) {
    return network.getIncarnations(nodeIds);
  }

  @Override
  public void requestFrame(int peerId) {
    network.requestFrame(peerId);
  }

  @Override
  public long getMaxAppendBytes() {
    return limits.getTuning().maxAppendBytes();
  }

  @Override
  public void scheduleFlush(RaftGroup group) {
    unflushedGroups.add(group);
  }

  @Override
  public void scheduleAppend(Runnable append) {
    stagedAppends.add(append);
  }

  @Override
  public void scheduleBackfillAppend(BooleanSupplier tryAppend) {
    backfillAppends.add(tryAppend);
  }

  /** Ends at most one backfill write, and returns whether another can be tried at once. */
  boolean runBackfillAppend() {
    if (backfillAppends.isEmpty() || !backfillAppends.element().getAsBoolean()) {
      return false;
    }
    backfillAppends.remove();
    return !backfillAppends.isEmpty();
  }

  @Override
  public RaftHost getRaftHost() {
    return this;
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
  public Catalog getCatalog() {
    return metadata == null ? Catalog.EMPTY : metadata.catalog();
  }

  @Override
  public long getMetadataVersion() {
    return metadata == null ? 0 : metadata.version();
  }

  @Override
  public boolean hasNewerMetadataSince(long sinceNanos) {
    return peerVersions.hasNewerVersionSince(sinceNanos, getMetadataVersion());
  }

  PeerMetadataVersions getPeerVersions() {
    return peerVersions;
  }

  @Override
  public int getPartitionCount() {
    return metadata == null ? 0 : metadata.getPartitionCount();
  }

  @Override
  public @Nullable TransferReason findImpairment() {
    if (isShuttingDown) {
      return TransferReason.SHUTDOWN;
    }
    return heartbeats.hasPeerWithFasterWal() ? TransferReason.SLOW_WAL : null;
  }

  @Override
  public void countTransfer(TransferReason reason) {
    transferCounts.merge(reason, 1L, Long::sum);
  }

  Map<TransferReason, Long> copyTransferCounts() {
    return Map.copyOf(transferCounts);
  }

  @Override
  public boolean hasIndexNodes() {
    return metadata != null && metadata.hasIndexNodes();
  }

  @Override
  public boolean usesRevisedOrder() {
    return getFeatureLevel() >= FeatureLevels.SECOND;
  }

  /**
   * Returns the lowest order time that {@link #usesRevisedOrder} applies to. An earlier release may
   * have discarded the records and ranks that the revised order needs for older events.
   */
  long getRevisedOrderStartMillis() {
    return metadata != null && usesRevisedOrder()
        ? metadata.secondLevelTimeMillis()
        : Long.MAX_VALUE;
  }

  @Nullable ClusterMetadata getMetadata() {
    return metadata;
  }

  void setMetadata(ClusterMetadata metadata) {

    this.metadata = metadata;
    network.getClusterClock().setVoters(ClockVoters.selectVoters(metadata, nodeId));
    network.setSharesClusterTime(metadata.featureLevel() >= FeatureLevels.SECOND);
    composers.applyCatalog(metadata.catalog(), scheduler);
  }

  @Override
  public IngestStatistics getIngestStatistics() {
    return ingestStatistics;
  }

  AnswerComposers getComposers() {
    return composers;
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

  NetworkFaults getFaults() {
    return faults;
  }

  @Override
  public UpdateBatchPool getUpdatePool() {
    return updatePool;
  }

  @Override
  public ProjectionWorkers getProjectionWorkers() {
    return projectionWorkers;
  }

  LargeAnswerBudget getLargeAnswerBudget() {
    return largeAnswerBudget;
  }

  /** Returns an empty buffer that is valid until the next call. */
  ByteWriter takeScratchBuffer() {
    scratchBuffer.truncate(0);
    return scratchBuffer;
  }

  boolean isShuttingDown() {
    return isShuttingDown;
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

  void beginShutdown() {
    isShuttingDown = true;
  }

  boolean hasUnflushedWork() {
    return !stagedAppends.isEmpty()
        || !unflushedGroups.isEmpty()
        || wal.hasUnflushedWork()
        || heartbeats.hasDueHeartbeats()
        || network.hasScheduledFrames();
  }

  /** Appends the staged writes, and hands all new entries to the WAL as one batch. */
  void writeWalBatch() {
    for (Runnable append = stagedAppends.poll(); append != null; append = stagedAppends.poll()) {
      append.run();
    }
    unflushedGroups.forEach(RaftGroup::requestSync);
    wal.flush();
  }

  /** Sends a message that need not stay in order with those of flushes. */
  void sendImmediately(int peerId, PeerChannel channel, Consumer<ByteWriter> bodyWriter) {
    network.sendImmediately(peerId, channel, bodyWriter, getMetadataVersion(), getFeatureLevel());
  }

  private int getFeatureLevel() {
    return metadata == null ? 0 : metadata.featureLevel();
  }

  /** Sends one frame to each peer that has messages, and returns the number of frames. */
  int sendFrames() {
    unflushedGroups.forEach(RaftGroup::flush);
    unflushedGroups.clear();
    long nowNanos = getNowNanos();
    heartbeats.sendHeartbeats(
        recoveryMonitor.checkRecovering(scheduler.getUsedNanos(WorkClass.RECOVERY), nowNanos),
        nowNanos,
        (heartbeat, peerId) ->
            heartbeat.writeTo(network.beginMessage(peerId, PeerChannel.HEARTBEAT)));
    return network.sendFrames(getMetadataVersion(), getFeatureLevel());
  }
}
