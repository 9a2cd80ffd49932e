package io.freshpipe.core.node;

import io.freshpipe.core.base.admission.AdmissionController;
import io.freshpipe.core.base.admission.AdmissionPolicy;
import io.freshpipe.core.base.freshness.StageGate;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.base.runtime.DecisionMetrics;
import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.runtime.ShardId;
import io.freshpipe.core.consensus.raft.FrameStamp;
import io.freshpipe.core.consensus.raft.Heartbeat;
import io.freshpipe.core.consensus.raft.Heartbeats;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.consensus.raft.RaftMessage;
import io.freshpipe.core.consensus.raft.RaftMessageCodec;
import io.freshpipe.core.consensus.raft.StallDetector;
import io.freshpipe.core.consensus.transport.MetadataStamp;
import io.freshpipe.core.consensus.transport.PeerChannel;
import io.freshpipe.core.consensus.transport.PeerNetwork;
import io.freshpipe.core.controller.MetadataGuard;
import io.freshpipe.core.controller.RejectedStoreService;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.core.serving.indexnode.FeedMessage;
import io.freshpipe.core.serving.indexnode.FeedMessageCodec;
import io.freshpipe.core.serving.indexnode.FeedService;
import io.freshpipe.core.serving.indexnode.IndexCopy;
import io.freshpipe.core.serving.indexnode.IndexService;
import io.freshpipe.core.serving.scan.ScanService;
import io.freshpipe.core.serving.view.BuildStatus;
import io.freshpipe.core.serving.view.ViewManager;
import io.freshpipe.core.storage.rowstore.BaseDirectory;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.Stage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One event loop's part of a {@link Node}: the groups of its {@link ShardId}, with their own peer
 * links, WAL batches and rows. That loop calls every method, unless it says otherwise.
 */
public final class Shard {
  private static final Logger LOGGER = LoggerFactory.getLogger(Shard.class);

  private final ShardContext context;
  private final LoopScheduler scheduler;
  private final ViewManager views;
  private final FeedService feeds;
  private final IndexService indexes;
  private final NodeRole role;
  private final ReplicaSet replicaSet;
  private final AdmissionController admission;
  private final ShardSet shards;
  private final ControlService controlService;
  private final ControlLink control;
  private final RoutingService routing;
  private final ObservedOffsetCheck observedOffsets;
  private final SourceGossip sources;
  private final PeerNetwork.Receiver receiver = new FrameReceiver();
  private final NodeMonitor monitor;
  private final CyclePacer pacer;
  private final CommitPoller commitPoller;
  private final NodeTicker ticker;
  private final ScanService scans;
  private final MetadataGuard.Step metadataStep;

  Shard(ShardContext context, ShardSet shards, ControlService controlService) throws IOException {
    this.context = context;
    this.shards = shards;
    this.controlService = controlService;
    NodeSettings settings = context.getServices().getSettings();
    NodeRuntime runtime = context.getRuntime();
    metadataStep = context.createMetadataStep("state");
    sources = new SourceGossip(context);
    scheduler =
        new LoopScheduler(
            runtime.clock(),
            settings.admissionPolicy() == AdmissionPolicy.NONE ? context.getScheduler() : null);
    views =
        new ViewManager(
            context,
            this::sendBuildStatus,
            context.getServices().getRateCaps(),
            step -> scheduler.scheduleAction(LoopScheduler.Priority.HOUSEKEEPING, _ -> step.run()),
            settings.computeMaxFoldCount());
    feeds = new FeedService(context, views);
    indexes =
        new IndexService(context, views.getPrograms(), copy -> new ReadQueue(context, copy, copy));
    role = settings.self().role();
    replicaSet = new ReplicaSet(context, views, feeds, scheduler);
    admission =
        new AdmissionController(
            settings.admissionPolicy(), context.getScheduler(), settings.workerCount());
    scans =
        new ScanService(
            context,
            views.getPrograms(),
            context.getSourceWatermarks(),
            context.getServices().getHeapBudget(),
            context.getRowStores().getMemory().getMaxRowBytes());
    monitor =
        new NodeMonitor(
            context,
            settings.self(),
            replicaSet,
            views,
            indexes,
            admission,
            scans,
            this::getRejectedRecords);
    control =
        new ControlLink(
            controlService,
            context,
            metadata -> metadataStep.runAction(() -> applyMetadata(metadata)));
    commitPoller = new CommitPoller(context, replicaSet);
    routing = new RoutingService(context, control, replicaSet, commitPoller);
    observedOffsets = new ObservedOffsetCheck(context);

    pacer = new CyclePacer(context.getNowNanos());
    ticker =
        new NodeTicker(
            context,
            pacer,
            scheduler,
            new NodeTicker.Components(
                replicaSet,
                views,
                feeds,
                indexes,
                admission,
                control,
                routing,
                scans,
                sources,
                observedOffsets,
                commitPoller));
  }

  /** Any thread may call this. */
  public ShardId getId() {
    return context.getShardId();
  }

  /** See {@link PacingInterval}. Any thread may call this. */
  public long getPacingIntervalNanos() {
    return context.getReplication().getPacingIntervalNanos();
  }

  /** Returns whether the frames of a flush wait for its sync. */
  public boolean isAwaitingSync() {
    return context.getReplication().getPacer().isFlushing();
  }

  /** See {@link StallDetector#getStallRatio}. */
  public double getStallRatio() {
    return context.getReplication().getHeartbeats().getStalls().getStallRatio();
  }

  /** Returns the share of time in which the loop is awake. Any thread may call this. */
  public double getLoopLoad() {
    return context.getReplication().getLoopLoad().getLoad();
  }

  /**
   * Decodes a peer's frame, and returns the action that applies it in every shard that overlaps its
   * sender. A sender's frames must all arrive at one shard. Decoding changes no state, so the node
   * can continue after a {@link MalformedDataException}.
   */
  public Runnable decodePeerFrame(byte[] frame) {
    ShardId sender = PeerNetwork.readSenderShard(frame);
    Runnable ownAction =
        sender.overlaps(getId()) ? context.getNetwork().decodeFrame(frame, receiver) : () -> {};
    return () -> {
      for (Shard shard : shards.getShards()) {
        if (!shard.equals(this) && sender.overlaps(shard.getId())) {
          shard.submitAction(() -> shard.applyForwardedFrame(frame));
        }
      }
      control.applyState();
      ownAction.run();
    };
  }

  /** Returns how many reads were shed or had expired. Any thread may call this. */
  public long getThrottledReadCount() {
    return context.getReadAdmission().getThrottledCount().get();
  }

  /** Any thread may call this. */
  public DecisionMetrics getDecisionMetrics() {
    return context.getDecisionMetrics();
  }

  /** Like {@link #onClientRequest}, after {@code queuedNanos} in the event loop's queue. */
  public void onQueuedRequest(Request request, Consumer<Response> reply, long queuedNanos) {
    if (request instanceof Request.Write write && write.isDecision()) {
      context.getReadAdmission().recordQueueDelay(queuedNanos, context.getNowNanos());
      getDecisionMetrics().recordWait(DecisionMetrics.Wait.QUEUE, queuedNanos);
    }
    long queuedMillis = TimeUnit.NANOSECONDS.toMillis(queuedNanos);
    if (!(request instanceof Request.Read read)
        || read.timeoutMillis() == Request.Read.NO_TIMEOUT
        || queuedMillis == 0) {
      onClientRequest(request, reply);
    } else if (queuedMillis < read.timeoutMillis()) {
      onClientRequest(read.withTimeout((int) (read.timeoutMillis() - queuedMillis)), reply);
    } else {
      reply.accept(
          context.createReadFailure(
              read, ErrorCode.THROTTLED, NodeAddress.NO_NODE, ReadAdmission.EXPIRED_MESSAGE));
    }
  }

  /** Serves a request for which {@link Node#selectShard} has returned this shard. */
  public void onClientRequest(Request request, Consumer<Response> reply) {
    control.applyState();
    if (request instanceof Request.Read
        || (request instanceof Request.Write write && !write.backfill())) {
      admission.recordLiveRequest();
    }
    Response refusal = RequestFencing.findRefusal(context, request);
    if (refusal != null) {
      reply.accept(refusal);
      return;
    }
    if (indexes.tryHandleRequest(request, reply)) {
      return;
    }
    switch (request) {
      case Request.GetRouting getRouting -> routing.onRequest(getRouting, reply);
      case Request.ReadClock read -> reply.accept(ClockCheck.readClock(context, read.requestId()));
      case Request.CheckOffsets check -> reply.accept(observedOffsets.checkOffsets(check));
      case Request.ReportSource report -> onSourceReport(report, reply);
      case Request.ListRejected list ->
          withReplica(
              list, list.partition(), reply, replica -> replica.listRejectedRecords(list, reply));
      case Request.Scan scan ->
          withReplica(
              scan,
              scan.partition(),
              reply,
              replica -> reply.accept(scans.pollScan(scan, replica.getLog())));
      case Request.AdvanceSequence advance ->
          reply.accept(
              new Response.SequencePosition(
                  advance.requestId(),
                  context
                      .getServices()
                      .getSequences()
                      .advanceSequence(advance.sequence(), advance.position())));
      case Request.Write write ->
          withReplica(
              write,
              write.partition(),
              reply,
              replica ->
                  replica.submitWrite(write, monitor.getProducers().observeWrite(write, reply)));
      case Request.Read read ->
          withReplica(
              read,
              read.partition(),
              reply,
              replica -> {
                replica.submitRead(read, reply);
                if (read.latest() || read.minOffset() > replica.getLog().getMark().getOffset()) {
                  commitPoller.requestPoll(replica);
                }
              });
      case Request.Inspect inspect ->
          withReplica(
              inspect,
              inspect.partition(),
              reply,
              replica ->
                  reply.accept(
                      new Response.ReplicaStatus(
                          inspect.requestId(),
                          replica.getGroup().getLeaderId(),
                          replica.getGroup().getTerm(),
                          replica.findBlockedReason(),
                          replica.describeWatermarks(context.getNowNanos()))));
    }
  }

  /** Does the work that is due, and returns the monotonic time by which to call it again. */
  public long runDutyCycle() {
    control.applyState();
    metadataStep.retryIfDue();
    replicaSet.retryFailedPlacement();
    long nowNanos = context.getNowNanos();
    commitPoller.startDuePoll(nowNanos);
    routing.completeConfirmations(nowNanos);
    ticker.startDueTick(nowNanos);
    scheduler.runPositionSteps();
    long sliceDeadlineNanos = scheduler.runSlice();
    context.runFlush(nowNanos);
    boolean hasBackfill = context.getBackfillScheduler().runNextAppend();
    if (sliceDeadlineNanos < Long.MAX_VALUE || hasBackfill) {
      return Math.min(nowNanos, sliceDeadlineNanos);
    }
    if (context.getLargeAnswerBudget().runIdleSlice()) {
      return nowNanos;
    }
    return Math.min(
        commitPoller.getDeadlineNanos(),
        Math.min(
            pacer.getTickDeadlineNanos(), context.getReplication().updateFlushDeadline(nowNanos)));
  }

  /** Runs the part of {@link #runDutyCycle} on which decisions wait. That must follow later. */
  public void runUrgentWork() {
    control.applyState();
    long nowNanos = context.getNowNanos();
    commitPoller.startDuePoll(nowNanos);
    context.runFlush(nowNanos);
    scheduler.runPositionSteps();
  }

  /** Returns the monotonic time at which {@link #runUrgentWork} is due. */
  public long getUrgentDeadlineNanos() {
    long nowNanos = context.getNowNanos();
    return scheduler.hasPositionSteps()
        ? Long.MIN_VALUE
        : Math.min(
            commitPoller.getDeadlineNanos(),
            context.getReplication().getUrgentDeadlineNanos(nowNanos));
  }

  /** Applies the cached metadata, once the WAL's groups are open. It blocks. */
  void finishRecovery() throws IOException {
    ClusterMetadata metadata = controlService.getState().metadata();
    if (metadata != null) {
      deleteUnassignedBases(metadata.catalog().nextViewId());
    }
    control.applyState();
  }

  /** Runs {@code action} on this shard's loop. Any thread may call this. */
  void submitAction(Runnable action) {
    context
        .getRuntime()
        .eventLoop()
        .execute(
            () -> {
              control.applyState();
              action.run();
            });
  }

  void applyControlState() {
    control.applyState();
  }

  RoutingService getRouting() {
    return routing;
  }

  NodeMonitor getMonitor() {
    return monitor;
  }

  /** Returns whether the shard has a stage that {@code fault} selects. */
  boolean slowStages(Fault.SlowStage fault) {
    List<StageGate<?>> gates =
        findGates(
            fault.stage(),
            partition -> fault.partition() == null || fault.partition() == partition);
    long endNanos = context.getNowNanos() + TimeUnit.MILLISECONDS.toNanos(fault.durationMillis());
    gates.forEach(
        gate -> gate.injectDelay(TimeUnit.MILLISECONDS.toNanos(fault.delayMillis()), endNanos));
    replicaSet.getTimers().requestAllTicks();
    return !gates.isEmpty();
  }

  /** See {@link Node#trustDisk}. */
  List<Integer> trustDisk(IntPredicate isGroupSelected) {
    List<Integer> groupIds = new ArrayList<>();
    for (RaftGroup group : replicaSet.getGroups()) {
      if (isGroupSelected.test(group.getGroupId()) && group.trustDisk()) {
        // Old metadata may lack erasures, which a recorded loss imports from the object store.
        if (group.getGroupId() != ClusterMetadata.METADATA_GROUP
            || context.getRuntime().objectStorage() != null) {
          control.reportLoss(group.getGroupId());
        }
        groupIds.add(group.getGroupId());
      }
    }
    return groupIds;
  }

  boolean isNeededByWarmingPeer() {
    long nowNanos = context.getNowNanos();
    return context.getLimits().getLiveRecordRate(nowNanos) > 0
        && context.getReplication().getHeartbeats().hasWarmingPeer(nowNanos);
  }

  List<Integer> listLedGroupIds() {
    return replicaSet.getGroups().stream()
        .filter(RaftGroup::isLeader)
        .map(RaftGroup::getGroupId)
        .toList();
  }

  /**
   * Returns the offset of each log that the shard leads, and that has a proof after {@code
   * sinceNanos}.
   */
  Map<Integer, Long> collectProvenOffsets(long sinceNanos) {
    Map<Integer, Long> offsets = new TreeMap<>();
    for (Replica replica : replicaSet.getReplicas()) {
      Watermark watermark = replica.getLog().getMark().watermark();
      if (!replica.isListed() || !replica.getGroup().isLeader()) {
        continue;
      }
      if (watermark.proofNanos() > sinceNanos && !replica.getLog().delaysRekeyEnd()) {
        offsets.put(replica.getGroup().getGroupId(), watermark.offset());
      } else {
        replica.getGroup().requestProof();
      }
    }
    return offsets;
  }

  IndexService getIndexService() {
    return indexes;
  }

  FeedService getFeedService() {
    return feeds;
  }

  ShardContext getContext() {
    return context;
  }

  ReplicaSet getReplicaSet() {
    return replicaSet;
  }

  LoopScheduler getScheduler() {
    return scheduler;
  }

  ViewManager getViews() {
    return views;
  }

  private RejectedStoreService getRejectedRecords() {
    return controlService.getPlane().getRejectedRecords();
  }

  private void applyForwardedFrame(byte[] frame) {
    Runnable action;
    try {
      action = context.getNetwork().decodeFrame(frame, receiver);
    } catch (MalformedDataException exception) {
      LOGGER.warn("Dropped a malformed peer frame: {}", exception.getMessage());
      return;
    }
    action.run();
  }

  /** Each shard proves and spreads claims by itself, so all get the report. */
  private void onSourceReport(Request.ReportSource report, Consumer<Response> reply) {
    for (Shard shard : shards.getShards()) {
      if (!shard.equals(this)) {
        shard.submitAction(() -> shard.sources.getReports().onReport(report, _ -> {}));
      }
    }
    sources.getReports().onReport(report, reply);
  }

  private void onHeartbeat(Heartbeat heartbeat, FrameStamp stamp) {
    Heartbeats heartbeats = context.getReplication().getHeartbeats();
    if (heartbeats.revealsLoss(heartbeat, stamp)) {
      replicaSet.getGroups().forEach(RaftGroup::leaveIdleState);
    }
    heartbeats.onHeartbeat(heartbeat, stamp);
  }

  private void sendBuildStatus(int peerId, BuildStatus status) {
    status.writeTo(context.getNetwork().beginMessage(peerId, PeerChannel.BUILD));
  }

  private List<StageGate<?>> findGates(Stage stage, IntPredicate isPartitionSelected) {
    List<StageGate<?>> gates = new ArrayList<>();
    for (Replica replica : replicaSet.getReplicas()) {
      if (isPartitionSelected.test(replica.getGroup().getGroupId())) {
        gates.add(replica.getGate(stage));
      }
    }
    for (IndexCopy copy : indexes.getCopies()) {
      if (stage == Stage.INDEX && isPartitionSelected.test(copy.partition())) {
        gates.add(copy.index().getGate());
      }
    }
    return gates;
  }

  private void applyMetadata(ClusterMetadata metadata) {
    context.setMetadata(metadata);
    observedOffsets.applyMetadata(metadata);
    replicaSet.applyPlacement();
    if (role == NodeRole.INDEX && getId().hasPartitions()) {
      indexes.applyMetadata(metadata);
      context.getWeight().setPartitionCount(indexes.getCopies().size());
    }

    List<Integer> peerIds =
        Stream.concat(
                replicaSet.findPeerIds().stream(),
                metadata.findFeedPeerIds(context.getNodeId()).stream())
            .toList();
    context.getNetwork().setPartitionPeers(peerIds);
    sources.selectPeers(metadata, peerIds.isEmpty() ? findFallbackPeerIds(metadata) : peerIds);
  }

  /** A shard with no group uses the peers of another, or else the voters of the metadata group. */
  private List<Integer> findFallbackPeerIds(ClusterMetadata metadata) {
    int nodeId = context.getNodeId();
    return metadata.partitions().stream()
        .filter(placement -> placement.hosts().contains(nodeId))
        .findFirst()
        .orElse(metadata.metadataPlacement())
        .target()
        .stream()
        .filter(id -> id != nodeId)
        .toList();
  }

  /**
   * A restore can have discarded the groups with these ids, which the catalog then assigns again.
   */
  private void deleteUnassignedBases(int nextViewId) throws IOException {
    for (Replica replica : replicaSet.getReplicas()) {
      BaseDirectory.forReplica(context.getRuntime().files(), replica.getGroup().getGroupId())
          .createDeletion(file -> file.programId() >= nextViewId)
          .runSlice();
    }
  }

  private void withReplica(
      Request request, int partition, Consumer<Response> reply, Consumer<Replica> action) {
    Replica replica = replicaSet.findReplica(partition);
    if (replica == null) {
      reply.accept(
          context.createFailure(
              request,
              ErrorCode.NOT_REPLICA,
              "node " + context.getNodeId() + " has no replica of partition " + partition));
    } else {
      pacer.recordActivity();
      action.accept(replica);
    }
  }

  private final class FrameReceiver implements PeerNetwork.Receiver {
    @Override
    public boolean admitFrame(int peerId, MetadataStamp metadata) {
      return controlService.getPeerGate().admitFrame(peerId, metadata);
    }

    @Override
    public void onPeerRestarted(int peerId) {
      replicaSet.getGroups().forEach(group -> group.onPeerRestarted(peerId));
      feeds.onPeerRestarted(peerId);
      indexes.onPeerRestarted(peerId);
    }

    @Override
    public void onIncarnationConflict(int peerId) {
      for (RaftGroup group : replicaSet.getGroups()) {
        if (group.getHostPeerIds().contains(peerId)
            || group.getMembership().getMembers().contains(peerId)) {
          group.repeatRestartRule();
        }
      }
    }

    @Override
    public void onPeerMetadata(FrameStamp stamp, MetadataStamp metadata) {
      context
          .getPeerVersions()
          .recordFrame(stamp, metadata.version(), context.getMetadataVersion());
      control.onPeerMetadata(stamp, metadata);
    }

    @Override
    public Consumer<FrameStamp> decodeMessage(PeerChannel channel, ByteReader reader) {
      return switch (channel) {
        case REPLICATION -> {
          long groupId = reader.readSignedVarLong();
          if (groupId != (int) groupId) {
            throw new MalformedDataException("group id " + groupId + " is outside the int range");
          }
          RaftMessage message = RaftMessageCodec.readMessage(reader);
          yield stamp -> {
            if (groupId == ClusterMetadata.METADATA_GROUP && getId().hasControlPlane()) {
              controlService.getPlane().recordMetadataReplica(stamp.senderId());
            }
            RaftGroup group = replicaSet.findGroup((int) groupId);
            // An old disk may have lost a command too, so the metadata must precede a report.
            boolean isReportEarly =
                message instanceof RaftMessage.Report
                    && context.hasNewerMetadataSince(stamp.receivedNanos());
            if (group != null && !isReportEarly) {
              group.onMessage(message, stamp);
            }
          };
        }
        case FEED ->
            switch (FeedMessageCodec.readMessage(reader, context.getUpdatePool())) {
              case FeedMessage.Upstream message ->
                  stamp -> feeds.onMessage(message, stamp, admission.getThrottleReason());
              case FeedMessage.Downstream message -> stamp -> indexes.onMessage(message, stamp);
            };
        case URGENT_FLUSH -> context.getReplication()::onUrgentFrame;
        case HEARTBEAT -> {
          Heartbeat heartbeat = Heartbeat.readFrom(reader);
          yield stamp -> onHeartbeat(heartbeat, stamp);
        }
        case CLUSTER_TIME -> context.getClusterClock().decodeTime(reader);
        case COMMIT_POLL -> commitPoller.decodePoll(reader);
        case COMMIT_REPORTS -> commitPoller.decodeReports(reader);
        case BUILD -> {
          BuildStatus status = BuildStatus.readFrom(reader);
          yield stamp -> views.onBuildStatus(stamp.senderId(), status);
        }
        case SOURCE -> sources.decodeClaim(reader);
        case CONTROL -> {
          byte[] payload = reader.readBytes();
          yield stamp -> {
            if (getId().hasControlPlane()) {
              controlService.onMessage(stamp.senderId(), payload);
            }
          };
        }
      };
    }
  }
}
