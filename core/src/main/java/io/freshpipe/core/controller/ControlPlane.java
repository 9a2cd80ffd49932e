package io.freshpipe.core.controller;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.consensus.transport.MetadataStamp;
import io.freshpipe.core.controller.ControlMessage.AdminReply;
import io.freshpipe.core.controller.ControlMessage.AdminRequest;
import io.freshpipe.core.controller.ControlMessage.Deltas;
import io.freshpipe.core.controller.ControlMessage.Envelope;
import io.freshpipe.core.controller.ControlMessage.Fetch;
import io.freshpipe.core.controller.ControlMessage.Heartbeat;
import io.freshpipe.core.controller.ControlMessage.LeaderHint;
import io.freshpipe.core.controller.ControlMessage.LeaderRequest;
import io.freshpipe.core.controller.ControlMessage.PeriodicRequest;
import io.freshpipe.core.controller.ControlMessage.Refusal;
import io.freshpipe.core.controller.ControlMessage.Registration;
import io.freshpipe.core.controller.ControlMessage.RelayRequest;
import io.freshpipe.core.controller.ControlMessage.Relayed;
import io.freshpipe.core.controller.ControlMessage.Snapshot;
import io.freshpipe.core.controller.ControlMessage.StatusReply;
import io.freshpipe.core.controller.ControlMessage.StatusRequest;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.AdminResult.Status;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.CommandOutcome;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.core.metadata.restore.LocalHistory;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.MetadataVersions;
import io.freshpipe.protocol.message.NodeAddress;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part of the control plane. It keeps the node's copy of the {@link ClusterMetadata}
 * current, reports to the metadata leader, forwards admin commands, and acts as the leader while
 * the node leads the metadata group. The event loop owns it, and runs all callbacks.
 */
public final class ControlPlane {
  /**
   * How long a node is silent before its replicas are replaced, unless configured otherwise. It is
   * longer than a reboot, which must not move history.
   */
  public static final Duration DEFAULT_REPLACEMENT_DELAY = Duration.ofMinutes(10);

  private static final Logger LOG = LoggerFactory.getLogger(ControlPlane.class);
  private static final long STATUS_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);
  private static final int MISSED_REPORT_LIMIT = 6;
  private static final int MAX_PIPELINE_LENGTH = 1 << 20;

  private final NodeInfo self;
  private final String clusterId;
  private final NodeRuntime runtime;
  private final TaskExecutor executor;
  private final ControlHost host;
  private final long replacementDelayNanos;
  private final MetadataCache cache;
  private final MetadataStore store;
  private final LocalHistory localHistory;
  private final MetadataGuard.Step metadataStep;
  private final PeerGate peerGate;
  private final ErasureCheck erasureCheck;
  private final RestoreJoinRecorder restoreJoin;
  private final AddressPublisher addresses;
  private final FirstMetadataRule firstMetadataRule;
  private final ControlChannel channel;
  private final ControlRelay relay;
  private final NodeReporter reporter;
  private final RejectedStoreService rejectedRecords;
  private final TopicStoreService topics;
  private final RequestForwarder<AdminResult> adminRequests;
  private final RequestForwarder<ClusterStatus> statusRequests;
  private final ReplayProgress progress = new ReplayProgress();
  private final DowntimeTracker downtimes = new DowntimeTracker();
  private final ZoneOutageTracker zoneOutages = new ZoneOutageTracker();
  private final FetchBackoff fetches = new FetchBackoff();
  // For peers that may only be able to send, so that they delay no request to the others.
  private final FetchBackoff unconfirmedFetches = new FetchBackoff();
  private final Set<Integer> metadataReplicaIds = new HashSet<>();
  private @Nullable Controller controller;
  private @Nullable String clusterIdConflict;
  private List<NodeEntry> knownNodes = List.of();
  private Map<Integer, Long> replayTotals = Map.of();
  private Set<Integer> stalledPartitions = Set.of();
  private long publishedVersion;
  private boolean isSynchronized;
  private boolean isDiskTrusted;

  public ControlPlane(
      NodeInfo self,
      String clusterId,
      List<Integer> seedIds,
      NodeRuntime runtime,
      TaskExecutor executor,
      ControlHost host) {
    this(self, clusterId, seedIds, runtime, executor, host, DEFAULT_REPLACEMENT_DELAY);
  }

  /**
   * Loads the cached metadata, blocking. It does not notify {@code host}.
   *
   * @throws IllegalArgumentException if the cached metadata belongs to a different cluster
   */
  public ControlPlane(
      NodeInfo self,
      String clusterId,
      List<Integer> seedIds,
      NodeRuntime runtime,
      TaskExecutor executor,
      ControlHost host,
      Duration replacementDelay) {
    this.self = self;
    this.clusterId = clusterId;
    this.runtime = runtime;
    this.executor = executor;
    this.host = host;
    replacementDelayNanos = replacementDelay.toNanos();
    ControlMessageCodec.warmUpCodec();
    cache = new MetadataCache(runtime.files(), executor);
    ClusterMetadata cached = cache.loadMetadata();
    if (cached != null && !cached.clusterId().equals(clusterId)) {
      throw new IllegalArgumentException(
          "the data directory belongs to cluster %s, but the configured cluster id is %s"
              .formatted(cached.clusterId(), clusterId));
    }
    int storedEpoch = cache.loadRestoreEpoch();
    store = new MetadataStore(cached);
    store.setStoredEpoch(storedEpoch);
    localHistory = host.getLocalHistory();
    metadataStep = host.getMetadataGuard().createStep("its control plane");
    peerGate = new PeerGate(self, storedEpoch);
    erasureCheck = new ErasureCheck(executor);
    restoreJoin = new RestoreJoinRecorder(executor, self.id());
    localHistory.setErasureWaitReason(
        host.findObjectStore() == null ? null : ErasureCheck.LISTING_REASON);
    addresses = new AddressPublisher(self.address(), runtime.transport(), cached);
    firstMetadataRule =
        new FirstMetadataRule(self.id(), seedIds, runtime.transport()::isSeedAddress);
    publishedVersion = store.getVersion();
    channel =
        new ControlChannel(
            self.id(),
            clusterId,
            host,
            runtime.eventLoop(),
            store::getVersion,
            envelope -> dispatchMessage(self.id(), self.id(), envelope));
    relay = new ControlRelay(channel);
    rejectedRecords = new RejectedStoreService(channel, host, runtime, executor);
    topics = new TopicStoreService(channel, host, runtime);
    reporter = new NodeReporter(self, seedIds, channel, relay, host, cache::getStoredVersion);
    adminRequests = new RequestForwarder<>(channel, CommandQueue.COMMAND_TIMEOUT_NANOS);
    statusRequests = new RequestForwarder<>(channel, STATUS_TIMEOUT_NANOS);
    if (cached != null) {
      checkFeatureLevel(cached);
      metadataStep.runAction(() -> updateNodes(cached));
    }
  }

  /** Returns how long the metadata leader waits for a silent node before it counts it as down. */
  public static long computeSilenceTimeoutNanos(@Nullable ClusterMetadata metadata) {
    return MISSED_REPORT_LIMIT * NodeReporter.computeReportIntervalNanos(metadata);
  }

  /** Writes the metadata cache of a founding node, blocking. */
  public static void writeInitialCache(FileStore files, ClusterMetadata metadata)
      throws IOException {
    MetadataCache.writeFile(files, metadata);
  }

  /**
   * Marks the files of a stopped node as restored from a backup at {@code restoreTime}, blocking.
   *
   * @throws IllegalArgumentException unless that minute is later than the files' last restore, or
   *     if the backup was copied over later data or is from release 0.1.0
   */
  public static void markRestored(FileStore files, Instant restoreTime) throws IOException {
    ClusterMetadata metadata = MetadataCache.readFile(files);
    if (MetadataCache.hasFirstFormat(files)) {
      throw new IllegalArgumentException(
          "the data is from release 0.1.0, which cannot report a restore. To run that release, skip this command, restart all clients and discard their session tokens. To run this one, start this node alone, stop it, and repeat the command");
    }
    long markedVersion = VersionMarker.readVersion(files);
    if (markedVersion > metadata.version()) {
      throw new IllegalArgumentException(
          "data_dir has files from after the backup; empty it, and copy the backup into it again. If the backup itself has files/control/version-%d, it was written over one of a discarded history: use another backup, or delete that file from data_dir to accept that answers may mix the events of both"
              .formatted(markedVersion));
    }
    int epoch = MetadataVersions.toRestoreEpoch(restoreTime);
    if (epoch <= MetadataVersions.getRestoreEpoch(metadata.version())) {
      throw new IllegalArgumentException(
          "the data is already marked as restored at %s; a further restore needs a later minute than that, not %s"
              .formatted(
                  MetadataVersions.findRestoreTime(metadata.version()).orElse(Instant.EPOCH),
                  restoreTime));
    }
    MetadataCache.writeFile(files, metadata.withRestoreEpoch(epoch));
  }

  /**
   * Lets a node with no metadata adopt what one peer has offered, without a second peer's support,
   * and any node fetch from any peer. Returns whether the node was waiting for that.
   */
  public boolean trustOfferedMetadata() {
    isDiskTrusted = true;
    firstMetadataRule.trustOffers();
    return store.getMetadata() == null && firstMetadataRule.hasOffers();
  }

  public PeerGate getPeerGate() {
    return peerGate;
  }

  /** Returns why the metadata's addresses must not be given to clients, or null. */
  public @Nullable String findAddressProblem() {
    ClusterMetadata metadata = store.getMetadata();
    return metadata == null ? null : addresses.findOutdatedReason(metadata);
  }

  /**
   * Returns why the node is not ready, or null. {@code replicaReason} is why its replicas are not.
   * A ready node's release is known to the cluster, so an upgrade can be finalized at once.
   */
  public @Nullable String findUnreadyReason(@Nullable String replicaReason) {
    if (store.getMetadata() == null && firstMetadataRule.hasOffers()) {
      return "the node has no metadata, and waits for a metadata leader or a second node to confirm a peer's";
    }
    ClusterMetadata metadata = store.getMetadata();
    NodeEntry entry = metadata == null ? null : metadata.findNode(self.id());
    if (replicaReason != null) {
      String refusal = peerGate.findAnyRefusal();
      if (refusal == null
          && entry == null
          && reporter.getUnreachedLeaderId() != NodeAddress.NO_NODE) {
        return "the node has not yet heard from the cluster's metadata leader, node "
            + reporter.getUnreachedLeaderId()
            + ", which must register it";
      }
      return refusal == null ? replicaReason : replicaReason + "; " + refusal;
    }
    String historyReason = localHistory.findReadBlockedReason();
    if (historyReason != null) {
      return historyReason;
    }
    if (metadata != null && metadata.catalog().getErasureProgress().isImportPending()) {
      return "the cluster has yet to import its erasures from the object store";
    }
    String addressProblem = findAddressProblem();
    if (addressProblem != null) {
      return "the node " + addressProblem;
    }
    return entry != null && entry.info().featureLevels().equals(self.featureLevels())
        ? null
        : "the cluster's metadata still has the feature levels of the node's previous release";
  }

  /** Returns the newest metadata that this node has, or null until it has any. */
  public @Nullable ClusterMetadata getMetadata() {
    return store.getMetadata();
  }

  /** Returns the recent versions before the current one. */
  public List<ClusterMetadata> listEarlierMetadata() {
    return store.listEarlierVersions();
  }

  /**
   * Returns whether this node has, since it started, reached a version that a metadata leader
   * announced. Until then its metadata may come from an outdated cache.
   */
  public boolean isSynchronized() {
    return isSynchronized;
  }

  /** Returns whether the heartbeats of a metadata leader are arriving. */
  public boolean hasLeaderContact() {
    return reporter.getLeaderId() != NodeAddress.NO_NODE;
  }

  /** Makes the next tick send a report to the metadata leader. */
  public void requestReport() {
    reporter.requestReport();
  }

  /** Returns, by view id, the event count of each replay whose size the leader has announced. */
  public Map<Integer, Long> getReplayTotals() {
    return replayTotals;
  }

  /** Returns the node's partitions that, by the metadata leader, no peer serves either. */
  public Set<Integer> getStalledPartitions() {
    return hasLeaderContact() ? stalledPartitions : Set.of();
  }

  /** Returns why this node, as the metadata leader, cannot make some changes, or null. */
  public @Nullable String findControlProblem() {
    ClusterMetadata metadata = store.getMetadata();
    return controller == null || metadata == null ? null : controller.findProblem(metadata);
  }

  public RejectedStoreService getRejectedRecords() {
    return rejectedRecords;
  }

  public TopicStoreService getTopicStore() {
    return topics;
  }

  /** Applies committed metadata and runs the timers. Called every 10 ms. */
  public void onTick() {
    long nowNanos = runtime.clock().getMonotonicNanos();
    metadataStep.retryIfDue();
    RaftGroup group = host.getMetadataGroup();
    if (group != null) {
      store.applyLog(group, rejectedRecords, topics);
      publishMetadata();
    }
    if (store.getMetadata() == null) {
      adoptFirstMetadata();
    }
    updateController(nowNanos);
    ClusterMetadata metadata = store.getMetadata();
    if (metadata != null) {
      ObjectStore objectStore = host.findObjectStore();
      if (objectStore != null) {
        localHistory.setErasureWaitReason(
            erasureCheck.updateCheck(objectStore, metadata, nowNanos));
        restoreJoin.recordIfDue(objectStore, metadata, nowNanos);
      }
      cache.storeInBackground(metadata, nowNanos);
      localHistory.recordStoredVersion(cache.getStoredVersion());
      addresses.onTick(metadata, hasLeaderContact(), nowNanos);
    }
    reporter.onTick(metadata, nowNanos);
    relay.onTick(nowNanos);
    rejectedRecords.onTick(metadata, reporter.getLeaderId(), nowNanos);
    topics.onTick(metadata, reporter.getLeaderId(), nowNanos);
    adminRequests.onTick(reporter.getLeaderId(), nowNanos);
    statusRequests.onTick(reporter.getLeaderId(), nowNanos);
  }

  /** Handles a control message. A malformed one is logged and dropped. */
  public void onMessage(int fromNodeId, byte[] payload) {
    Envelope envelope;
    try {
      envelope = ControlMessageCodec.decodeEnvelope(payload);
    } catch (MalformedDataException e) {
      LOG.warn("Dropped a malformed control message from node {}: {}", fromNodeId, e.getMessage());
      return;
    }
    if (envelope.clusterId().equals(clusterId)) {
      dispatchMessage(fromNodeId, fromNodeId, envelope);
    } else {
      refuseMessage(fromNodeId, envelope);
    }
  }

  /** Handles the stamp of an admitted frame, and fetches the peer's metadata if that is newer. */
  public void onPeerMetadata(int peerId, MetadataStamp stamp, boolean hasRecentEcho) {
    ClusterMetadata metadata = store.getMetadata();
    if (metadata == null) {
      firstMetadataRule.recordStamp(peerId, stamp);
    }
    if (stamp.isHistoryOpen()) {
      localHistory.recordOpenPeer(stamp.historyId());
    }
    if (stamp.version() > store.getVersion()
        && (metadata == null || canFetchMetadata(peerId, stamp, metadata))
        && (hasRecentEcho ? fetches : unconfirmedFetches)
            .tryStartFetch(peerId, runtime.clock().getMonotonicNanos())) {
      channel.sendMessage(peerId, new Fetch());
    }
  }

  /** Notes that a peer has a replica of the metadata group, which old metadata may not show. */
  public void recordMetadataReplica(int peerId) {
    metadataReplicaIds.add(peerId);
  }

  /**
   * After a full stop, a node that missed a restore looks like one that is ahead. So until a
   * history is open, only the metadata group supplies metadata.
   */
  private boolean canFetchMetadata(int peerId, MetadataStamp stamp, ClusterMetadata metadata) {
    return stamp.isHistoryOpen()
        || localHistory.isOpen()
        || isDiskTrusted
        || metadataReplicaIds.contains(peerId)
        || metadata.metadataPlacement().hosts().contains(peerId);
  }

  /**
   * Runs a command at most once. {@code callback} runs once: when every running node has the
   * command's effect, or after 10 s. An apply has 10 s more if a metadata leader is in contact,
   * since its check can leave no time for the rest.
   */
  public void handleAdmin(AdminCommand command, Consumer<AdminResult> callback) {
    if (command instanceof AdminCommand.Apply apply
        && apply.yaml().length() > MAX_PIPELINE_LENGTH) {
      String message =
          "the pipeline file has %d characters; the limit is %d"
              .formatted(apply.yaml().length(), MAX_PIPELINE_LENGTH);
      callback.accept(AdminResult.of(Status.BAD_REQUEST, message));
      return;
    }
    String refusal = FeatureLevelNegotiation.findCommandRefusal(command, store.getMetadata());
    if (refusal != null) {
      callback.accept(AdminResult.of(Status.CONFLICT, refusal));
      return;
    }
    long nowNanos = runtime.clock().getMonotonicNanos();
    long commandId = runtime.random().nextLong();
    adminRequests.addRequest(
        commandId,
        new AdminRequest(commandId, store.getVersion(), command),
        callback,
        () -> findLocalResult(commandId),
        nowNanos);
    if (command instanceof AdminCommand.Apply) {
      adminRequests.allowExtension(commandId);
    }
    adminRequests.onTick(reporter.getLeaderId(), nowNanos);
  }

  /**
   * Gets the metadata leader's status, or after 1.5 s a local status with a warning. Its nodes and
   * partitions may be empty with {@code Detail.VIEWS}.
   */
  public void getClusterStatus(ClusterStatus.Detail detail, Consumer<ClusterStatus> callback) {
    long nowNanos = runtime.clock().getMonotonicNanos();
    if (!hasLeaderContact()) {
      // The local status needs the reports, which no heartbeat requests now.
      host.refreshReport(() -> {});
    }
    long requestId = runtime.random().nextLong();
    statusRequests.addRequest(
        requestId,
        new StatusRequest(requestId, detail),
        callback,
        () -> buildLocalStatus(detail),
        nowNanos);
    statusRequests.onTick(reporter.getLeaderId(), nowNanos);
  }

  private void updateController(long nowNanos) {
    RaftGroup group = host.getMetadataGroup();
    if (group == null || !group.isLeader() || store.getMetadata() == null) {
      controller = null;
      return;
    }
    if (controller == null || controller.getTerm() != group.getTerm()) {
      controller =
          new Controller(
              group.getTerm(),
              channel,
              relay,
              store,
              localHistory,
              progress,
              peerGate,
              erasureCheck,
              downtimes,
              zoneOutages,
              addresses,
              executor,
              host.findObjectStore(),
              replacementDelayNanos,
              nowNanos);
    }
    controller.onTick(group, host.getTrustedTimeMillis(), nowNanos);
  }

  /** Handles a message from {@code senderId}, which arrived from {@code hopId}. */
  private void dispatchMessage(int senderId, int hopId, Envelope envelope) {
    long nowNanos = runtime.clock().getMonotonicNanos();
    if (envelope.message() instanceof PeriodicRequest) {
      relay.getRoutes().recordReturnHop(senderId, hopId);
    }
    switch (envelope.message()) {
      case LeaderRequest request ->
          onLeaderRequest(senderId, envelope.senderVersion(), request, nowNanos);
      case Heartbeat heartbeat -> {
        firstMetadataRule.recordLeaderContact(senderId);
        if (store.getVersion() >= envelope.senderVersion()) {
          isSynchronized = true;
        }
        ClusterMetadata metadata = store.getMetadata();
        if (metadata != null && metadata.version() == envelope.senderVersion()) {
          localHistory.removeDiscardedLosses(metadata.getSplit().getLogCount());
        }
        if (heartbeat.stalledPartitions() != null) {
          stalledPartitions = Set.copyOf(heartbeat.stalledPartitions());
        }
        heartbeat.replayedEventCounts().forEach(progress::raiseCount);
        replayTotals = heartbeat.totalEventCounts();
        reporter.onHeartbeat(senderId, heartbeat, store.getMetadata(), nowNanos);
      }
      case LeaderHint hint -> onLeaderHint(senderId, hint);
      case AdminReply reply -> adminRequests.completeRequest(reply.requestId(), reply.result());
      case StatusReply reply -> onStatusReply(reply);
      case ControlMessage.RejectedRequest request ->
          rejectedRecords.onRequest(senderId, hopId, request);
      case ControlMessage.RejectedReply reply -> rejectedRecords.onReply(reply);
      case ControlMessage.TopicRequest request -> topics.onRequest(senderId, hopId, request);
      case ControlMessage.TopicReply reply -> topics.onReply(reply);
      case RelayRequest request -> relay.forwardMessage(senderId, envelope, request);
      case Relayed relayed ->
          dispatchMessage(
              relayed.originId(),
              senderId,
              new Envelope(clusterId, relayed.originVersion(), relayed.message()));
      case Fetch _ -> onFetch(senderId, envelope.senderVersion());
      case Deltas deltas -> {
        if (store.belongsTo(deltas.history())) {
          deltas.deltas().forEach(store::applyDelta);
        }
      }
      case Snapshot snapshot -> onSnapshot(senderId, snapshot);
      case Refusal _ -> {}
    }
    publishMetadata();
  }

  private void onLeaderHint(int senderId, LeaderHint hint) {
    runtime.transport().updateAddresses(hint.pendingAddresses());
    if (hint.leaderId() != NodeAddress.NO_NODE) {
      firstMetadataRule.recordLeaderContact(senderId);
    }
    reporter.onLeaderHint(senderId, hint);
  }

  private void onFetch(int senderId, long senderVersion) {
    ControlMessage update = store.createUpdate(senderVersion);
    RaftGroup group = host.getMetadataGroup();
    if (update instanceof Snapshot snapshot && group != null) {
      update = new Snapshot(snapshot.metadata(), group.getMembership().voters());
    }
    if (update != null) {
      channel.sendMessage(senderId, update);
    }
  }

  private void onSnapshot(int senderId, Snapshot snapshot) {
    if (store.getMetadata() == null) {
      firstMetadataRule.recordOffer(senderId, snapshot, runtime.clock().getMonotonicNanos());
    } else if (store.belongsTo(snapshot.metadata().history())) {
      store.installSnapshot(snapshot.metadata());
    }
  }

  private void adoptFirstMetadata() {
    ClusterMetadata offer =
        firstMetadataRule.takeConfirmedOffer(runtime.clock().getMonotonicNanos());
    if (offer != null) {
      store.installSnapshot(offer);
      publishMetadata();
    }
  }

  private void onStatusReply(StatusReply reply) {
    Consumer<ClusterStatus> complete =
        status ->
            statusRequests.completeRequest(
                reply.requestId(), StatusBuilder.raiseCounts(status, progress));
    ByteBuffer topology = reply.topology();
    ClusterMetadata metadata = store.getMetadata();
    if (topology == null) {
      complete.accept(reply.summary());
    } else {
      StatusService.runTopologyTask(
          executor,
          metadata == null ? 0 : metadata.getPartitionCount(),
          () -> reply.summary().withTopology(ControlMessageCodec.decodeTopology(topology)),
          complete);
    }
  }

  private void onLeaderRequest(
      int senderId, long senderVersion, LeaderRequest request, long nowNanos) {
    if (request instanceof Registration registration) {
      if (registration.node().id() != senderId) {
        LOG.warn("Node {} tried to register as node {}", senderId, registration.node().id());
        return;
      }
      addresses.recordRegistration(registration.node().address());
    }
    if (controller != null) {
      controller.onRequest(senderId, senderVersion, request, nowNanos);
    } else {
      RaftGroup group = host.getMetadataGroup();
      relay.sendDownstream(
          List.of(senderId),
          new LeaderHint(
              group == null ? reporter.getLeaderId() : group.getLeaderId(),
              addresses.listPendingAddresses()));
    }
  }

  private void refuseMessage(int senderId, Envelope envelope) {
    String conflict =
        "node %d has cluster id %s, but this node has %s"
            .formatted(senderId, envelope.clusterId(), clusterId);
    if (clusterIdConflict == null) {
      LOG.error("Refusing control messages: {}", conflict);
    }
    clusterIdConflict = conflict;
    if (!(envelope.message() instanceof Refusal)) {
      channel.sendMessage(senderId, new Refusal());
    }
  }

  private void publishMetadata() {
    ClusterMetadata metadata = store.getMetadata();
    if (metadata != null && metadata.version() > publishedVersion) {
      checkFeatureLevel(metadata);
      publishedVersion = metadata.version();
      fetches.resetBackoff();
      unconfirmedFetches.resetBackoff();
      metadataStep.runAction(
          () -> {
            updateNodes(metadata);
            progress.removeDroppedViews(metadata.catalog());
          });
      host.onMetadataChanged(metadata);
    }
  }

  private void checkFeatureLevel(ClusterMetadata metadata) {
    String incompatibility =
        FeatureLevelNegotiation.findIncompatibility(self, metadata.getRunningLevel());
    if (incompatibility != null) {
      throw new IllegalStateException(incompatibility);
    }
  }

  private void updateNodes(ClusterMetadata metadata) {
    peerGate.applyMetadata(metadata);
    zoneOutages.applyMetadata(metadata, runtime.clock().getMonotonicNanos());
    localHistory.applyMetadata(
        metadata.version(), metadata.history().getCurrentId(), metadata.recordedStarts());
    if (!metadata.nodes().equals(knownNodes)) {
      relay.updateNodes(metadata.nodes());
      downtimes.recordStates(metadata.nodes(), runtime.clock().getMonotonicNanos());
      addresses.applyMetadata(metadata);
      knownNodes = metadata.nodes();
    }
  }

  private AdminResult findLocalResult(long commandId) {
    ClusterMetadata metadata = store.getMetadata();
    CommandOutcome outcome = metadata == null ? null : metadata.findOutcome(commandId);
    String effect =
        outcome != null && outcome.result().status() == Status.OK
            ? "the command is committed, but may not have reached every node"
            : "the command may still take effect";
    return AdminResult.of(Status.UNAVAILABLE, describeUnavailability() + "; " + effect);
  }

  private ClusterStatus buildLocalStatus(ClusterStatus.Detail detail) {
    String warning = describeUnavailability() + "; this is what node " + self.id() + " knows";
    ClusterMetadata metadata = store.getMetadata();
    if (metadata == null) {
      return new ClusterStatus(
          clusterId, 0, 0, NodeAddress.NO_NODE, warning, List.of(), List.of(), List.of());
    }
    Map<Integer, IndexedReport> reports =
        Map.of(self.id(), new IndexedReport(host.collectReport()));
    ClusterStatus summary =
        StatusBuilder.buildSummary(
            metadata, reports, progress, NodeAddress.NO_NODE, warning, null, null);
    return detail != ClusterStatus.Detail.VIEWS
        ? summary.withTopology(StatusBuilder.buildTopology(metadata, reports).selectDetail(detail))
        : summary;
  }

  private String describeUnavailability() {
    ClusterMetadata metadata = store.getMetadata();
    if (metadata != null) {
      return "no leader of the metadata group (nodes %s) answered in time"
          .formatted(metadata.metadataPlacement().hosts());
    }
    return clusterIdConflict == null
        ? "no seed node has answered, or no second node has confirmed its metadata"
        : clusterIdConflict;
  }
}
