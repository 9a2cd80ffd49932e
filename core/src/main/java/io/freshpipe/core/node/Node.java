package io.freshpipe.core.node;

import io.freshpipe.core.admission.AdmissionController;
import io.freshpipe.core.admission.AdmissionPolicy;
import io.freshpipe.core.admission.BackgroundScheduler;
import io.freshpipe.core.control.AdminCommand;
import io.freshpipe.core.control.AdminResult;
import io.freshpipe.core.control.BlockedProducer;
import io.freshpipe.core.control.ClusterMetadata;
import io.freshpipe.core.control.ClusterStatus;
import io.freshpipe.core.control.ControlHost;
import io.freshpipe.core.control.ControlPlane;
import io.freshpipe.core.control.NodeReport;
import io.freshpipe.core.control.NodeRole;
import io.freshpipe.core.control.TopicStoreService;
import io.freshpipe.core.freshness.SourceWatermarks;
import io.freshpipe.core.freshness.StageGate;
import io.freshpipe.core.indexnode.FeedMessage;
import io.freshpipe.core.indexnode.FeedMessageCodec;
import io.freshpipe.core.indexnode.FeedService;
import io.freshpipe.core.indexnode.IndexCopy;
import io.freshpipe.core.indexnode.IndexService;
import io.freshpipe.core.raft.FrameStamp;
import io.freshpipe.core.raft.Heartbeat;
import io.freshpipe.core.raft.RaftGroup;
import io.freshpipe.core.raft.RaftMessage;
import io.freshpipe.core.raft.RaftMessageCodec;
import io.freshpipe.core.rejected.RejectedCommand;
import io.freshpipe.core.rejected.RejectedResult;
import io.freshpipe.core.rejected.RejectedStore;
import io.freshpipe.core.restore.LocalHistory;
import io.freshpipe.core.rowstore.BaseDirectory;
import io.freshpipe.core.runtime.HeapBudget;
import io.freshpipe.core.runtime.NodeRuntime;
import io.freshpipe.core.scan.ScanService;
import io.freshpipe.core.topic.TopicReaderStatus;
import io.freshpipe.core.transport.ClusterClock;
import io.freshpipe.core.transport.MetadataStamp;
import io.freshpipe.core.transport.PeerAdmission;
import io.freshpipe.core.transport.PeerChannel;
import io.freshpipe.core.transport.PeerNetwork;
import io.freshpipe.core.view.BuildStatus;
import io.freshpipe.core.view.ViewManager;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.SourceProgress;
import io.freshpipe.protocol.message.Stage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node, with no I/O of its own: it takes frames, requests and time, and acts through its {@link
 * NodeRuntime}. The event loop calls every method, unless it says otherwise.
 */
public final class Node {
  /** In the result of {@link #trustDisk}: the node no longer waits to adopt a peer's metadata. */
  public static final int OFFERED_METADATA = ClusterMetadata.METADATA_GROUP - 1;

  private final ShardContext context;
  private final LiveScheduler liveScheduler;
  private final ViewManager views;
  private final FeedService feeds;
  private final IndexService indexes;
  private final NodeRole role;
  private final ReplicaSet replicaSet;
  private final AdmissionController admission;
  private final ControlPlane control;
  private final RoutingService routing;
  private final SourceGossip sources;
  private final SequenceTable sequences = new SequenceTable();
  private final PeerNetwork.Receiver receiver = new FrameReceiver();
  private final NodeMonitor monitor;
  private final CyclePacer pacer;
  private final CommitPoller commitPoller;
  private final NodeTicker ticker;
  private final ScanService scans;

  /**
   * Recovers the node from its disk. It blocks, so it runs before the event loop serves the node.
   */
  public Node(NodeSettings settings, NodeRuntime runtime) throws IOException {
    context = new ShardContext(new NodeServices(settings, runtime), runtime);
    sources = new SourceGossip(context);
    liveScheduler =
        new LiveScheduler(
            runtime.clock(),
            runtime.stageRunner(),
            settings.admissionPolicy() == AdmissionPolicy.NONE ? context.getScheduler() : null);
    views = new ViewManager(context, this::sendBuildStatus, settings.computeMaxFoldCount());
    feeds = new FeedService(context, views);
    indexes =
        new IndexService(context, views.getPrograms(), source -> new ReadQueue(context, source));
    role = settings.self().role();
    replicaSet = new ReplicaSet(context, views, feeds, liveScheduler);
    admission =
        new AdmissionController(
            settings.admissionPolicy(), context.getScheduler(), settings.workerCount());
    monitor =
        new NodeMonitor(
            context,
            settings.self(),
            replicaSet,
            views,
            indexes,
            admission,
            this::listRejectedUsages);
    context.getReplication().getWal().recoverGroups().forEach(replicaSet::openGroup);
    control =
        new ControlPlane(
            settings.self(),
            settings.clusterId(),
            settings.seedIds(),
            runtime,
            context.getScheduler(),
            new ControlAdapter(),
            Duration.ofMillis(settings.replacementDelayMillis()));
    routing = new RoutingService(context, control, replicaSet);
    ClusterMetadata metadata = control.getMetadata();
    if (metadata != null) {
      deleteUnassignedBases(metadata.catalog().nextViewId());
      applyMetadata(metadata);
    }
    pacer = new CyclePacer(context.getNowNanos());
    scans =
        new ScanService(
            context,
            views.getPrograms(),
            getHeapBudget(),
            context.getRowStores().getMemory().getMaxRowBytes());
    ticker =
        new NodeTicker(
            context,
            pacer,
            new NodeTicker.Components(
                replicaSet,
                views,
                feeds,
                indexes,
                liveScheduler.getDeferredScheduler(),
                admission,
                control,
                routing,
                scans,
                sources));
    commitPoller = new CommitPoller(context, replicaSet, pacer);
  }

  /** Returns the scheduler that worker threads drive. Any thread may call this. */
  public BackgroundScheduler getScheduler() {
    return context.getScheduler();
  }

  /** Any thread may use the budget. */
  public HeapBudget getHeapBudget() {
    return context.getServices().getHeapBudget();
  }

  public ClusterClock getClusterClock() {
    return context.getClusterClock();
  }

  /** Returns the checks for connections with peers. Any thread may use them. */
  public PeerAdmission getPeerAdmission() {
    return new NodeAdmission(context.getNetwork(), control.getPeerGate());
  }

  /** Any thread may call this. */
  public NetworkFaults getFaults() {
    return context.getServices().getFaults();
  }

  /** Any thread may call this. */
  public @Nullable ClusterMetadata getMetadata() {
    return context.getMetadata();
  }

  /**
   * Decodes a peer's frame, and returns the action that applies it. Decoding changes no state, so
   * the node can continue after a {@link MalformedDataException}.
   */
  public Runnable decodePeerFrame(byte[] frame) {
    return context.getNetwork().decodeFrame(frame, receiver);
  }

  public void onClientRequest(Request request, Consumer<Response> reply) {
    if (request instanceof Request.Read
        || (request instanceof Request.Write write && !write.backfill())) {
      admission.recordLiveRequest();
    }
    Response refusal = ForeignRequests.findRefusal(context, request);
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
      case Request.ReportSource report -> sources.getReports().onReport(report, reply);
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
                  sequences.advanceSequence(advance.sequence(), advance.position())));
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
                if (read.latest()) {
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
    long nowNanos = context.getNowNanos();
    commitPoller.startDuePoll(nowNanos);
    routing.completeConfirmations(nowNanos);
    boolean hasTickSteps = ticker.runSlice(nowNanos);
    if (pacer.canStartFlush(nowNanos) && context.getReplication().hasUnflushedWork()) {
      pacer.startFlush(nowNanos);
      context.getReplication().writeWalBatch();
    }
    if (pacer.isSendDue(
        context.getReplication().getWal().getLatency().getPendingBatchCount(), nowNanos)) {
      pacer.finishFlush(context.sendFrames(), context.getLimits().getLiveRecordRate(nowNanos));
    }
    boolean hasBackfill = context.getBackfillScheduler().runNextAppend();
    if (liveScheduler.runCycle() || hasTickSteps || hasBackfill) {
      return nowNanos;
    }
    return Math.min(
        commitPoller.getDeadlineNanos(),
        pacer.getNextDeadlineNanos(context.getReplication().hasUnflushedWork()));
  }

  /** Replies whether the node is certain to have every command that succeeded before this call. */
  public void confirmCatalog(Consumer<Boolean> reply) {
    routing.confirmCatalog(reply);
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

  public SourceWatermarks getSourceWatermarks() {
    return context.getSourceWatermarks();
  }

  public boolean isPartitionLeader(int partition) {
    RaftGroup group = replicaSet.findGroup(partition);
    return group != null && group.isLeader();
  }

  public void getClusterStatus(boolean includesTopology, Consumer<ClusterStatus> reply) {
    control.getClusterStatus(includesTopology, reply);
  }

  /** Returns null if every replica serves fresh reads and knows a leader, or else the reason. */
  public @Nullable String findUnreadyReason() {
    String reason = monitor.findUnreadyReason();
    // Without partitions, no watermark shows that the node is cut off.
    if (reason == null
        && replicaSet.getReplicas().isEmpty()
        && indexes.getCopies().isEmpty()
        && !control.hasLeaderContact()) {
      reason = "the node holds no partition, and has no contact with a metadata leader";
    }
    return control.findUnreadyReason(reason);
  }

  /**
   * Injects {@code fault}, and returns false if it names a partition that this node does not hold.
   */
  public boolean injectFault(Fault fault) {
    long nowNanos = context.getNowNanos();
    return switch (fault) {
      case Fault.DropTraffic drop -> {
        long endNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(drop.durationMillis());
        drop.peerIds().forEach(peerId -> getFaults().blockPeer(peerId, endNanos));
        yield true;
      }
      case Fault.SlowStage slow -> {
        List<StageGate<?>> gates =
            findGates(
                slow.stage(),
                partition -> slow.partition() == null || slow.partition() == partition);
        for (StageGate<?> gate : gates) {
          gate.injectDelay(
              TimeUnit.MILLISECONDS.toNanos(slow.delayMillis()),
              nowNanos + TimeUnit.MILLISECONDS.toNanos(slow.durationMillis()));
        }
        yield slow.partition() == null || !gates.isEmpty();
      }
    };
  }

  /**
   * Lets the blocked groups among those selected go on without the reports that the restart rule
   * needs, and returns their ids.
   */
  public List<Integer> trustDisk(IntPredicate isGroupSelected) {
    List<Integer> groupIds = new ArrayList<>();
    if (isGroupSelected.test(ClusterMetadata.METADATA_GROUP) && control.trustOfferedMetadata()) {
      groupIds.add(OFFERED_METADATA);
    }
    for (RaftGroup group : replicaSet.getGroups()) {
      if (isGroupSelected.test(group.getGroupId()) && group.trustDisk()) {
        if (group.getGroupId() != ClusterMetadata.METADATA_GROUP) {
          context.getLocalHistory().reportLoss(group.getGroupId());
        }
        groupIds.add(group.getGroupId());
      }
    }
    return groupIds;
  }

  /** Returns the highest watermark that a declared source has reported, if this node knows one. */
  public Optional<PartitionedWatermark<Long>> findSourceWatermark(int streamId, String source) {
    return Optional.of(
            context
                .getSourceWatermarks()
                .getHighestEventTimes(new SourceWatermarks.SourceId(streamId, source)))
        .filter(eventTimes -> !eventTimes.equals(SourceProgress.NO_EVENT_TIMES));
  }

  public void recordBlockedProducer(BlockedProducer producer) {
    monitor.getProducers().recordBlockedProducer(producer);
  }

  public List<SourceWatermarks.Status> listSources() {
    return monitor.listSources();
  }

  /** Tells the peers whether this node has started too recently to take over their load. */
  public void setWarmingUp(boolean isWarmingUp) {
    context.getReplication().getHeartbeats().setWarmingUp(isWarmingUp);
  }

  /** Returns whether a shutdown would move live load to a peer that is warming up. */
  public boolean isNeededByWarmingPeer() {
    long nowNanos = context.getNowNanos();
    return context.getLimits().getLiveRecordRate(nowNanos) > 0
        && context.getReplication().getHeartbeats().hasWarmingPeer(nowNanos);
  }

  /** Any thread may call this. */
  public VoterRemovalCheck createVoterRemovalCheck() {
    return new VoterRemovalCheck(context, replicaSet);
  }

  /** Returns whether every group has all that the node may have acknowledged before its start. */
  public boolean areLogsRecovered() {
    return findUnreadyReason() == null
        && replicaSet.getGroups().stream().allMatch(RaftGroup::isLogRecovered);
  }

  /** Runs {@code action} once everything in the WAL is durable. */
  public void runWhenDurable(Runnable action) {
    context.getReplication().getWal().runWhenDurable(action);
  }

  /** Starts handing over the node's leaderships. */
  public void beginShutdown() {
    context.getServices().beginShutdown();
  }

  public boolean hasLeaderships() {
    return replicaSet.getGroups().stream().anyMatch(RaftGroup::isLeader);
  }

  public NodeMetrics collectMetrics() {
    return monitor.collectMetrics();
  }

  /** Frees all row memory. No worker may be running, and the node is not used afterwards. */
  public void releaseMemory() {
    context.getRowStores().getMemory().close();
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

  LiveScheduler getLiveScheduler() {
    return liveScheduler;
  }

  ViewManager getViews() {
    return views;
  }

  private List<RejectedStore.Usage> listRejectedUsages() {
    return control.getRejectedRecords().listUsages();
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
    replicaSet.applyPlacement();
    if (role == NodeRole.INDEX) {
      indexes.applyMetadata(metadata);
    }
    // A node with no replicas passes reports to the voters of the metadata group.
    List<Integer> peerIds =
        Stream.concat(
                replicaSet.findPeerIds().stream(),
                metadata.findFeedPeerIds(context.getNodeId()).stream())
            .toList();
    context.getNetwork().setPartitionPeers(peerIds);
    sources.selectPeers(
        metadata, peerIds.isEmpty() ? metadata.metadataPlacement().target() : peerIds);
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
      return control.getPeerGate().admitFrame(peerId, metadata);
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
      control.onPeerMetadata(stamp.senderId(), metadata, stamp.hasRecentEcho());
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
            if (groupId == ClusterMetadata.METADATA_GROUP) {
              control.recordMetadataReplica(stamp.senderId());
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
        case HEARTBEAT -> {
          Heartbeat heartbeat = Heartbeat.readFrom(reader);
          yield stamp -> context.getReplication().getHeartbeats().onHeartbeat(heartbeat, stamp);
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
          yield stamp -> control.onMessage(stamp.senderId(), payload);
        }
      };
    }
  }

  private final class ControlAdapter implements ControlHost {
    @Override
    public void sendControlMessage(int nodeId, byte[] payload) {
      context.getNetwork().beginMessage(nodeId, PeerChannel.CONTROL).writeBytes(payload);
    }

    @Override
    public void onMetadataChanged(ClusterMetadata metadata) {
      applyMetadata(metadata);
    }

    @Override
    public void onConfirmationRound() {
      context.recordConfirmationRound();
    }

    @Override
    public long getTrustedTimeMillis() {
      return context.getTrustedTimeMillis();
    }

    @Override
    public @Nullable RaftGroup getMetadataGroup() {
      return replicaSet.findGroup(ClusterMetadata.METADATA_GROUP);
    }

    @Override
    public LocalHistory getLocalHistory() {
      return context.getLocalHistory();
    }

    @Override
    public long computeStateHash() {
      return monitor.computeStateHash();
    }

    @Override
    public NodeReport collectReport() {
      return monitor.createReport();
    }
  }
}
