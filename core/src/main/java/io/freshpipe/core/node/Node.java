package io.freshpipe.core.node;

import io.freshpipe.core.admission.AdmissionController;
import io.freshpipe.core.admission.AdmissionPolicy;
import io.freshpipe.core.admission.BackgroundScheduler;
import io.freshpipe.core.admission.WatermarkSurvey;
import io.freshpipe.core.control.AdminCommand;
import io.freshpipe.core.control.AdminResult;
import io.freshpipe.core.control.ClusterMetadata;
import io.freshpipe.core.control.ClusterStatus;
import io.freshpipe.core.control.ControlHost;
import io.freshpipe.core.control.ControlPlane;
import io.freshpipe.core.control.MetadataCodec;
import io.freshpipe.core.control.NodeReport;
import io.freshpipe.core.control.NodeRole;
import io.freshpipe.core.control.Placement;
import io.freshpipe.core.freshness.SourceWatermarks;
import io.freshpipe.core.log.FrameStamp;
import io.freshpipe.core.log.LogBase;
import io.freshpipe.core.log.RaftGroup;
import io.freshpipe.core.log.RaftMessage;
import io.freshpipe.core.log.RaftMessageCodec;
import io.freshpipe.core.log.SharedWal;
import io.freshpipe.core.partition.ResourceLimits;
import io.freshpipe.core.peer.PeerChannel;
import io.freshpipe.core.peer.PeerNetwork;
import io.freshpipe.core.replay.ViewManager;
import io.freshpipe.core.runtime.FileStore;
import io.freshpipe.core.runtime.NodeClock;
import io.freshpipe.core.runtime.NodeRuntime;
import io.freshpipe.core.runtime.WalDevice;
import io.freshpipe.core.runtime.WorkClass;
import io.freshpipe.core.serving.FeedMessage;
import io.freshpipe.core.serving.FeedMessageCodec;
import io.freshpipe.core.serving.FeedService;
import io.freshpipe.core.serving.IndexCopy;
import io.freshpipe.core.serving.IndexService;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.Stage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node, with no I/O of its own: it takes frames, requests and time, and acts through its {@link
 * NodeRuntime}. The event loop calls every method, unless it says otherwise.
 */
public final class Node {
  private static final long MILLISECOND = 1_000_000;
  private static final long MIN_TICK_NANOS = 10 * MILLISECOND;
  private static final long MAX_TICK_NANOS = 50 * MILLISECOND;
  private static final long TICK_NANOS_PER_REPLICA = 20_000;
  private static final int TICKS_PER_HOUSEKEEPING = 10;
  // A message costs far more than an event, so each flush buys a pause in proportion to its frames.
  private static final long FLUSH_PAUSE_NANOS_PER_FRAME = 1_250_000;
  private static final long MAX_FLUSH_PAUSE_NANOS = 5 * MILLISECOND;

  private static final long PAUSE_NANOS_PER_LATE_NANO = 5;
  private static final long LATENESS_TICK_COUNT = 32;

  private final NodeContext context;
  private final LiveScheduler liveScheduler;
  private final ViewManager views;
  private final FeedService feeds;
  private final IndexService indexes;
  private final NodeRole role;
  private final ReplicaSet replicaSet;
  private final AdmissionController admission;
  private final ControlPlane control;
  private final SourceGossip sources;
  private final PeerNetwork.Receiver receiver = new FrameReceiver();
  private long tickDeadlineNanos;
  private long housekeepingDeadlineNanos;
  private long flushAllowedNanos;
  private long meanLatenessNanos;
  private int nextHousekeepingIndex;

  /**
   * Recovers the node from its disk. It blocks, so it runs before the event loop serves the node.
   */
  public Node(NodeSettings settings, NodeRuntime runtime) throws IOException {
    context = new NodeContext(settings, runtime);
    sources = new SourceGossip(context);
    liveScheduler =
        new LiveScheduler(
            runtime.clock(),
            settings.admissionPolicy() == AdmissionPolicy.NONE ? context.getScheduler() : null);
    views = new ViewManager(context, settings.workerCount());
    feeds = new FeedService(context, settings.workerCount());
    indexes = new IndexService(context, source -> new ReadQueue(context, source));
    role = settings.self().role();
    replicaSet = new ReplicaSet(context, views, feeds, liveScheduler);
    admission =
        new AdmissionController(
            settings.admissionPolicy(), context.getScheduler(), settings.workerCount());
    context.getWal().recoverGroups().forEach(replicaSet::openGroup);
    control =
        new ControlPlane(
            settings.self(),
            settings.clusterId(),
            settings.seedIds(),
            runtime,
            context.getScheduler(),
            new ControlAdapter(),
            Duration.ofMillis(settings.replacementDelayMillis()));
    ClusterMetadata metadata = control.getMetadata();
    if (metadata != null) {
      applyMetadata(metadata);
    }
    tickDeadlineNanos = context.getNowNanos();
  }

  /**
   * Writes a founding node's share of a new cluster to empty storage.
   *
   * @param onDurable runs as a callback of {@code device}, once the storage is complete
   */
  public static void formatStorage(
      int nodeId,
      ClusterMetadata metadata,
      WalDevice device,
      FileStore files,
      NodeClock clock,
      Runnable onDurable)
      throws IOException {
    SharedWal wal = new SharedWal(device, clock);
    if (!wal.recoverGroups().isEmpty()) {
      throw new IOException("the storage of node " + nodeId + " already holds replicas");
    }
    ControlPlane.writeInitialCache(files, metadata);
    for (int groupId = ClusterMetadata.METADATA_GROUP;
        groupId < metadata.getPartitionCount();
        groupId++) {
      Placement placement = metadata.getPlacement(groupId);
      if (placement.target().contains(nodeId)) {
        byte[] state =
            groupId == ClusterMetadata.METADATA_GROUP
                ? MetadataCodec.encodeMetadata(metadata)
                : new byte[0];
        wal.createGroup(
            groupId, LogBase.createFounding(placement.target(), placement.epoch(), state));
      }
    }
    wal.runWhenDurable(onDurable);
    wal.flush();
  }

  /** Returns the scheduler that worker threads drive. Any thread may call this. */
  public BackgroundScheduler getScheduler() {
    return context.getScheduler();
  }

  /** Any thread may call this. */
  public NetworkFaults getFaults() {
    return context.getFaults();
  }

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
    if (indexes.tryHandleRequest(request, reply)) {
      return;
    }
    switch (request) {
      case Request.GetRouting routing -> reply.accept(describeRouting(routing));
      case Request.ReportSource report -> sources.onReport(report, reply);
      case Request.Write write ->
          withReplica(
              write,
              write.partition(),
              reply,
              replica -> replica.getLog().submitWrite(write, reply));
      case Request.Read read ->
          withReplica(
              read, read.partition(), reply, replica -> replica.getReads().submitRead(read, reply));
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
    if (nowNanos >= tickDeadlineNanos) {
      runTick(nowNanos);
    }
    if (nowNanos >= flushAllowedNanos && context.hasUnflushedWork()) {
      flushAllowedNanos = nowNanos + computeFlushPauseNanos(context.flush());
    }
    if (liveScheduler.runCycle()) {
      return nowNanos;
    }
    return context.hasUnflushedWork()
        ? Math.min(flushAllowedNanos, tickDeadlineNanos)
        : tickDeadlineNanos;
  }

  public void handleAdmin(AdminCommand command, Consumer<AdminResult> reply) {
    control.handleAdmin(command, reply);
  }

  public void getClusterStatus(Consumer<ClusterStatus> reply) {
    control.getClusterStatus(reply);
  }

  /** Returns null if every replica serves fresh reads and knows a leader, or else the reason. */
  public @Nullable String getReadiness() {
    ClusterMetadata metadata = context.getMetadata();
    if (context.isShuttingDown()) {
      return "the node is shutting down";
    }
    if (metadata == null
        || metadata.findNode(context.getNodeId()) == null
        || !context.getClusterClock().isTrusted()) {
      return "the node has not yet heard from the cluster";
    }
    if (Objects.requireNonNull(metadata.findNode(context.getNodeId())).info().role() != role) {
      return "the node has joined the cluster with another role; restore it, or use a new node_id";
    }
    for (Replica replica : replicaSet.getReplicas()) {
      String reason = replica.findBlockedReason();
      if (reason == null
          && replica.getIndexWatermark().computeBoundNanos(context.getNowNanos())
              > AdmissionController.BUDGET_NANOS) {
        reason = "the watermark is older than the budget";
      }
      if (reason != null) {
        return "partition " + replica.getGroup().getGroupId() + ": " + reason;
      }
    }
    return indexes.findUnreadyReason();
  }

  /** Starts a drill, and returns false if it names a partition that this node does not hold. */
  public boolean injectFault(Fault fault) {
    long nowNanos = context.getNowNanos();
    switch (fault) {
      case Fault.DropTraffic drop ->
          drop.peerIds()
              .forEach(
                  peerId ->
                      context
                          .getFaults()
                          .blockPeer(peerId, nowNanos + drop.durationMillis() * MILLISECOND));
      case Fault.SlowStage slow -> {
        List<Replica> replicas =
            replicaSet.getReplicas().stream()
                .filter(
                    replica ->
                        slow.partition() == null
                            || slow.partition() == replica.getGroup().getGroupId())
                .toList();
        replicas.forEach(
            replica ->
                replica
                    .getGate(slow.stage())
                    .injectDelay(
                        slow.delayMillis() * MILLISECOND,
                        nowNanos + slow.durationMillis() * MILLISECOND));
        List<IndexCopy> copies =
            indexes.getCopies().stream()
                .filter(copy -> slow.stage() == Stage.INDEX)
                .filter(copy -> slow.partition() == null || slow.partition() == copy.partition())
                .toList();
        copies.forEach(
            copy ->
                copy.index()
                    .getGate()
                    .injectDelay(
                        slow.delayMillis() * MILLISECOND,
                        nowNanos + slow.durationMillis() * MILLISECOND));
        return slow.partition() == null || !replicas.isEmpty() || !copies.isEmpty();
      }
    }
    return true;
  }

  /**
   * Lets the blocked groups among those selected go on without the reports that the restart rule
   * needs, and returns their ids.
   */
  public List<Integer> trustDisk(IntPredicate isGroupSelected) {
    List<Integer> groupIds = new ArrayList<>();
    for (RaftGroup group : replicaSet.getGroups()) {
      if (isGroupSelected.test(group.getGroupId()) && group.trustDisk()) {
        groupIds.add(group.getGroupId());
      }
    }
    return groupIds;
  }

  /** Returns the highest watermark that a declared source has reported, if this node knows one. */
  public OptionalLong findSourceWatermark(int streamId, String source) {
    SourceWatermarks.Claim claim =
        context
            .getSourceWatermarks()
            .findNewestClaim(new SourceWatermarks.SourceId(streamId, source));
    return claim == null ? OptionalLong.empty() : OptionalLong.of(claim.eventTime());
  }

  public List<SourceWatermarks.Status> listSources() {
    return context
        .getSourceWatermarks()
        .listStatuses(context.getCatalog(), context.getClusterClock().getTimeMillis());
  }

  /** Starts handing over the node's leaderships. */
  public void beginShutdown() {
    context.beginShutdown();
  }

  public boolean hasLeaderships() {
    return replicaSet.getGroups().stream().anyMatch(RaftGroup::isLeader);
  }

  public NodeMetrics collectMetrics() {
    Map<WorkClass, Long> backgroundNanos = new EnumMap<>(WorkClass.class);
    for (WorkClass workClass : WorkClass.values()) {
      backgroundNanos.put(workClass, getScheduler().getUsedNanos(workClass));
    }
    ResourceLimits limits = context.getLimits();
    PeerNetwork network = context.getNetwork();
    return new NodeMetrics(
        Stream.concat(
                replicaSet.getReplicas().stream().map(Replica::collectMetrics),
                indexes.getCopies().stream()
                    .map(
                        copy ->
                            new NodeMetrics.Partition(
                                copy.partition(),
                                false,
                                copy.describeWatermarks(context.getNowNanos()),
                                0,
                                0,
                                0)))
            .toList(),
        createReport(),
        admission.getSlackNanos(),
        admission.getAllowedWorkers(),
        backgroundNanos,
        limits.getTailBytes(),
        limits.getRecentIdBytes(),
        network.getSentFrameCount(),
        network.getSentBytes(),
        context.getClusterClock().getOwnErrorMillis(),
        context.getIngestStatistics().getSamples(),
        listSources(),
        context
            .getIngestStatistics()
            .getHotKeys()
            .findEstimate(context.getClusterClock().getTimeMillis()));
  }

  /** Frees all row memory. No worker may be running, and the node is not used afterwards. */
  public void releaseMemory() {
    context.getLimits().getRowMemory().close();
  }

  IndexService getIndexService() {
    return indexes;
  }

  NodeContext getContext() {
    return context;
  }

  ReplicaSet getReplicaSet() {
    return replicaSet;
  }

  /** A late event loop is short of CPU, so it batches more: fewer frames then lower the latency. */
  private long computeFlushPauseNanos(int frameCount) {
    long pauseNanos = Math.min(MAX_FLUSH_PAUSE_NANOS, frameCount * FLUSH_PAUSE_NANOS_PER_FRAME);
    return pauseNanos + Math.min(pauseNanos, meanLatenessNanos * PAUSE_NANOS_PER_LATE_NANO);
  }

  private void runTick(long nowNanos) {
    List<Replica> replicas = replicaSet.getReplicas();
    long latenessNanos = nowNanos - tickDeadlineNanos;
    meanLatenessNanos +=
        (Math.min(latenessNanos, MIN_TICK_NANOS) - meanLatenessNanos) / LATENESS_TICK_COUNT;
    long tickNanos =
        Math.clamp(replicas.size() * TICK_NANOS_PER_REPLICA, MIN_TICK_NANOS, MAX_TICK_NANOS);
    tickDeadlineNanos = nowNanos + tickNanos;
    context.checkDiskStall(nowNanos);
    long indexNodeDelayNanos =
        Math.max(
            indexes.onTick(nowNanos, tickNanos, latenessNanos),
            feeds.computeWorstDelayNanos(nowNanos));
    WatermarkSurvey survey = new WatermarkSurvey();
    for (Replica replica : replicas) {
      replica.onTick(nowNanos);
      // A new learner has no watermark yet, and serves nobody.
      if (replica.getGroup().getMembership().isVoter(context.getNodeId())) {
        survey.addReplica(
            replica.getLog().getMark().watermark().computeBoundNanos(nowNanos),
            replica.getIndexWatermark().computeBoundNanos(nowNanos),
            replica.getBacklogNanos(nowNanos));
      }
    }
    admission.updateAllowance(
        new AdmissionController.Sample(
            Math.max(survey.getWorstAgeNanos(), indexNodeDelayNanos),
            survey.getWorstBacklogNanos(),
            latenessNanos,
            context.getWal().takeMaxSyncNanos(nowNanos)),
        nowNanos);
    context.getLimits().setHasSlack(admission.getAllowedWorkers() > 0);
    // Each tick takes a share of the replicas, so that housekeeping causes no pause.
    for (long count = Math.ceilDiv(replicas.size(), TICKS_PER_HOUSEKEEPING); count > 0; count--) {
      nextHousekeepingIndex = (nextHousekeepingIndex + 1) % replicas.size();
      replicas.get(nextHousekeepingIndex).runHousekeeping(nowNanos);
    }
    if (nowNanos >= housekeepingDeadlineNanos) {
      housekeepingDeadlineNanos = nowNanos + TICKS_PER_HOUSEKEEPING * tickNanos;
      context.getNetwork().updateClusterClock();
      context.getWal().releaseOldFiles();
      views.runHousekeeping();
      feeds.runHousekeeping(nowNanos);
      indexes.runHousekeeping();
    }
    RaftGroup metadataGroup = replicaSet.findGroup(ClusterMetadata.METADATA_GROUP);
    if (metadataGroup != null) {
      metadataGroup.onTick(nowNanos);
    }
    sources.onTick(nowNanos);
    control.onTick();
    if (control.isSynchronized()) {
      replicaSet.confirmMetadata();
    }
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
    sources.setPeerIds(peerIds.isEmpty() ? metadata.metadataPlacement().target() : peerIds);
  }

  private Response describeRouting(Request.GetRouting request) {
    ClusterMetadata metadata = context.getMetadata();
    if (metadata == null || !context.getClusterClock().isTrusted()) {
      return context.createFailure(
          request,
          ErrorCode.UNAVAILABLE,
          "node " + context.getNodeId() + " has not yet heard from the cluster");
    }
    return new Response.Routing(
        request.requestId(),
        context.getClusterClock().getTimeMillis(),
        metadata.version() > request.knownMetadataVersion() ? metadata.toRoutingTable() : null);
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
      action.accept(replica);
    }
  }

  private NodeReport createReport() {
    long nowNanos = context.getNowNanos();
    ResourceLimits limits = context.getLimits();
    return new NodeReport(
        Stream.concat(
                replicaSet.getReplicas().stream().map(replica -> replica.createReport(nowNanos)),
                indexes.getCopies().stream().map(copy -> copy.createReport(nowNanos)))
            .toList(),
        role == NodeRole.INDEX
            ? indexes.createViewReports(admission.getHoldReason())
            : views.createReports(admission.getHoldReason()),
        limits.getRowMemory().getUsedBytes(),
        limits.getRowLimitBytes(),
        context.getRuntime().files().getFreeBytes());
  }

  private final class FrameReceiver implements PeerNetwork.Receiver {
    @Override
    public void onPeerRestarted(int peerId) {
      replicaSet.getGroups().forEach(group -> group.onPeerRestarted(peerId));
      feeds.onPeerRestarted(peerId);
      indexes.onPeerRestarted(peerId);
    }

    @Override
    public void onPeerMetadataVersion(int peerId, long metadataVersion) {
      control.onPeerVersion(peerId, metadataVersion);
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
            RaftGroup group = replicaSet.findGroup((int) groupId);
            if (group != null) {
              group.onMessage(message, stamp);
            }
          };
        }
        case FEED ->
            switch (FeedMessageCodec.readMessage(reader, context.getUpdatePool())) {
              case FeedMessage.Upstream message ->
                  stamp -> feeds.onMessage(message, stamp, admission.getHoldReason());
              case FeedMessage.Downstream message -> stamp -> indexes.onMessage(message, stamp);
            };
        case SOURCE -> {
          SourceWatermarks.Claim claim = SourceWatermarks.Claim.readFrom(reader);
          yield _ -> sources.addClaim(claim);
        }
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
    public @Nullable RaftGroup getMetadataGroup() {
      return replicaSet.findGroup(ClusterMetadata.METADATA_GROUP);
    }

    @Override
    public NodeReport collectReport() {
      return createReport();
    }
  }
}
