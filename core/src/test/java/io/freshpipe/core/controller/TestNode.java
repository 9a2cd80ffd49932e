package io.freshpipe.core.controller;

import static io.freshpipe.core.metadata.cluster.ClusterMetadata.METADATA_GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.ManualTaskExecutor;
import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.runtime.PeerTransport;
import io.freshpipe.core.base.runtime.WalDevice;
import io.freshpipe.core.consensus.raft.CatchUpBudget;
import io.freshpipe.core.consensus.raft.FrameStamp;
import io.freshpipe.core.consensus.raft.GroupStorage;
import io.freshpipe.core.consensus.raft.Heartbeat;
import io.freshpipe.core.consensus.raft.Heartbeats;
import io.freshpipe.core.consensus.raft.LogSnapshot;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.consensus.raft.RaftHost;
import io.freshpipe.core.consensus.raft.RaftListener;
import io.freshpipe.core.consensus.raft.RaftMessage;
import io.freshpipe.core.consensus.raft.SharedWal;
import io.freshpipe.core.consensus.transport.MetadataStamp;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.metadata.report.NodeHealth;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.metadata.restore.LocalHistory;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Stage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One incarnation of a node: a real control plane and metadata replica, and modeled partitions. */
final class TestNode implements ControlHost, RaftHost, NodeClock, PeerTransport, WalDevice {
  static final long RECORDS_PER_PARTITION = 1000;

  private static final long HISTORY_BYTES = 1000;

  final NodeInfo info;
  final MemoryFileStore files;
  final List<byte[]> walBatches;
  final ControlPlane control;
  final Map<Integer, NodeAddress> addresses = new TreeMap<>();
  // The records that each replica has replayed, by view id.
  final Map<Integer, Long> replayedCounts = new HashMap<>();
  final Map<Integer, String> failures = new HashMap<>();
  // The nodes from which control messages have arrived.
  final Set<Integer> senderIds = new TreeSet<>();
  RaftGroup group;
  String throttleReason;

  boolean isPaused;
  boolean areWorkersPaused;
  long receivedMessageCount;
  long receivedBytes;
  long freeDiskBytes = 1L << 40;
  NodeHealth health = NodeHealth.HEALTHY;

  private final TestCluster cluster;
  private final Heartbeats heartbeats = new Heartbeats(_ -> false);
  private final Map<Integer, List<RaftMessage>> unsentMessages = new HashMap<>();
  private final CatchUpBudget catchUpBudget = new CatchUpBudget(0);
  private final SharedWal wal;
  private final LocalHistory localHistory;
  private final ManualTaskExecutor executor = new ManualTaskExecutor();
  private final Queue<Runnable> callbacks = new ArrayDeque<>();
  private final Map<Integer, TestNode> incarnations = new HashMap<>();
  private final Map<Long, Long> epochStartMillis = new HashMap<>();
  private List<Integer> partitions = List.of();
  private long version;

  TestNode(
      TestCluster cluster,
      NodeInfo info,
      String clusterId,
      MemoryFileStore files,
      List<byte[]> walBatches) {
    this.cluster = cluster;
    this.info = info;
    this.files = files;
    this.walBatches = walBatches;
    localHistory = new LocalHistory(cluster.random.nextLong());
    wal = new SharedWal(this, this);
    try {
      wal.recoverGroups().forEach(this::openGroup);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    NodeRuntime runtime =
        new NodeRuntime(
            this, cluster.random.split(), callbacks::add, this, this, files, null, _ -> {});
    control =
        new ControlPlane(
            info,
            clusterId,
            TestCluster.SEED_IDS,
            runtime,
            executor,
            this,
            TestCluster.REPLACEMENT_DELAY);
    if (control.getMetadata() != null) {
      onMetadataChanged(control.getMetadata());
    }
  }

  static TestNode createFounder(TestCluster cluster, NodeInfo info) {
    MemoryFileStore files = new MemoryFileStore();
    try {
      ControlPlane.writeInitialCache(files, cluster.initialMetadata);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    TestNode node = new TestNode(cluster, info, TestNodes.CLUSTER_ID, files, new ArrayList<>());
    if (node.group != null) {
      List<Integer> voters = cluster.initialMetadata.metadataPlacement().target();
      node.group.delete();
      node.openGroup(
          node.wal.createGroup(METADATA_GROUP, LogSnapshot.createFounding(voters, 1, new byte[0])));
      node.group.setTarget(voters, 1);
    }
    return node;
  }

  boolean isMetadataLeader() {
    return group != null && group.isLeader();
  }

  void recordIncarnation(TestNode peer) {
    if (!peer.equals(incarnations.put(peer.getNodeId(), peer)) && group != null) {
      group.onPeerRestarted(peer.getNodeId());
    }
  }

  void runStep() {
    if (isPaused) {
      return;
    }
    if ((cluster.nowMillis + (long) info.id() * TestCluster.STEP_MILLIS) % TestCluster.TICK_MILLIS
        < TestCluster.STEP_MILLIS) {
      if (group != null) {
        group.onTick(getNowNanos());
      }
      heartbeats.onTick(getNowNanos(), 0);
      control.onTick();
    }
    if (!areWorkersPaused) {
      executor.runUntilIdle();
    }
    while (!callbacks.isEmpty()) {
      callbacks.remove().run();
    }
    wal.flush();
    heartbeats.sendHeartbeats(false, getNowNanos(), this::sendRaftFrame);
  }

  @Override
  public void sendControlMessage(int nodeId, byte[] payload) {
    MetadataStamp metadata = createStamp();
    if (!cluster.isMessageDropped.test(
        nodeId, ControlMessageCodec.decodeEnvelope(payload).message())) {
      cluster.sendFrame(
          this,
          nodeId,
          recipient -> {
            recipient.receivedMessageCount++;
            recipient.senderIds.add(info.id());
            recipient.receivedBytes += payload.length;
            recipient.control.onMessage(info.id(), payload);
            recipient.control.onPeerMetadata(info.id(), metadata, true);
          });
    }
  }

  @Override
  public void onMetadataChanged(ClusterMetadata metadata) {
    assertThat(metadata.version()).isGreaterThan(version);
    assertThat(metadata)
        .isEqualTo(cluster.metadataByVersion.computeIfAbsent(metadata.version(), _ -> metadata));
    version = metadata.version();
    partitions =
        IntStream.range(0, metadata.getPartitionCount())
            .filter(partition -> metadata.getPlacement(partition).hosts().contains(info.id()))
            .boxed()
            .toList();
    Placement placement = metadata.metadataPlacement();
    boolean isHost = placement.hosts().contains(info.id());
    if (isHost && group == null) {
      openGroup(wal.createGroup(METADATA_GROUP, LogSnapshot.EMPTY));
    } else if (!isHost && group != null && group.getMembership().epoch() <= placement.epoch()) {
      group.delete();
      group = null;
    }
    if (group != null) {
      group.setTarget(placement.target(), placement.epoch());
      group.setHosts(placement.hosts());
    }
  }

  @Override
  public RaftGroup getMetadataGroup() {
    return group;
  }

  /** The time is known, and too early for any retention horizon. */
  @Override
  public long getTrustedTimeMillis() {
    return 1;
  }

  @Override
  public long computeStateHash() {
    return collectReport().hashCode();
  }

  @Override
  public NodeReport collectReport() {
    ClusterMetadata metadata = control.getMetadata();
    List<NodeReport.View> views = new ArrayList<>();
    for (ViewEntry view : metadata.catalog().views()) {
      int viewId = view.definition().id();
      long count = replayedCounts.getOrDefault(viewId, 0L);
      boolean isServing = count == RECORDS_PER_PARTITION;
      views.add(
          new NodeReport.View(
              viewId,
              partitions.stream()
                  .map(
                      partition ->
                          new NodeReport.ViewPartition(
                              partition, isServing, count, RECORDS_PER_PARTITION))
                  .toList(),
              throttleReason,
              failures.get(viewId)));
    }
    return new NodeReport(
        partitions.stream().map(partition -> describeReplica(partition, metadata)).toList(),
        views,
        1,
        2,
        freeDiskBytes,
        health);
  }

  /** Models a partition: its first running target node leads, and a move needs all three. */
  private NodeReport.Replica describeReplica(int partition, ClusterMetadata metadata) {
    Placement placement = metadata.getPlacement(partition);
    List<Integer> runningIds =
        placement.target().stream().filter(cluster.nodes::containsKey).toList();
    int leaderId = runningIds.isEmpty() ? NodeAddress.NO_NODE : runningIds.getFirst();
    long startMillis = epochStartMillis.computeIfAbsent(placement.epoch(), _ -> cluster.nowMillis);
    boolean isSettled =
        runningIds.equals(placement.target())
            && cluster.nowMillis - startMillis >= cluster.moveDurationMillis;
    boolean isCopying =
        placement.isMoving()
            && !cluster.initialMetadata.getPlacement(partition).hosts().contains(info.id());
    return new NodeReport.Replica(
        partition,
        leaderId,
        1L + placement.target().indexOf(leaderId),
        leaderId == info.id(),
        isSettled ? placement.epoch() : 0,
        true,
        null,
        info.id(),
        Stage.INDEX,
        isCopying ? 0 : HISTORY_BYTES,
        0,
        0,
        Map.of(),
        List.of(),
        List.of(),
        false,
        null,
        0,
        0,
        0,
        List.of());
  }

  @Override
  public MetadataGuard getMetadataGuard() {
    return new MetadataGuard(this);
  }

  @Override
  public LocalHistory getLocalHistory() {
    return localHistory;
  }

  private MetadataStamp createStamp() {
    ClusterMetadata metadata = control.getMetadata();
    return metadata == null
        ? MetadataStamp.NONE
        : metadata.createStamp(info.role(), localHistory.isOpen());
  }

  private void openGroup(GroupStorage storage) {
    group = new RaftGroup(this, storage, new RaftListener() {});
  }

  @Override
  public int getNodeId() {
    return info.id();
  }

  @Override
  public long getNowNanos() {
    return getMonotonicNanos();
  }

  @Override
  public RandomGenerator getRandom() {
    return cluster.random;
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
    unsentMessages.computeIfAbsent(peerId, _ -> new ArrayList<>()).add(message);
    heartbeats.scheduleHeartbeat(peerId);
  }

  private void sendRaftFrame(Heartbeat heartbeat, int peerId) {
    List<RaftMessage> messages =
        Objects.requireNonNullElse(unsentMessages.remove(peerId), List.of());
    long sentNanos = getNowNanos();
    MetadataStamp metadata = createStamp();
    cluster.sendFrame(
        this,
        peerId,
        recipient -> {
          recipient.control.onPeerMetadata(info.id(), metadata, true);
          recipient.control.recordMetadataReplica(info.id());
          FrameStamp stamp = new FrameStamp(info.id(), sentNanos, sentNanos, getNowNanos());
          if (recipient.group != null) {
            messages.forEach(message -> recipient.group.onMessage(message, stamp));
          }
          recipient.heartbeats.onHeartbeat(heartbeat, stamp);
        });
  }

  @Override
  public long getMaxAppendBytes() {
    return 1 << 20;
  }

  @Override
  public boolean isRevokedSinceRestore(int peerId) {
    return false;
  }

  @Override
  public boolean hasAnsweredSince(int peerId, long sinceNanos) {
    return true;
  }

  @Override
  public boolean isRefusingConnections(int peerId) {
    return false;
  }

  @Override
  public boolean canSendEntries(int peerId) {
    return true;
  }

  @Override
  public Map<Integer, Long> getIncarnations(List<Integer> nodeIds) {
    return Map.of();
  }

  @Override
  public void requestFrame(int peerId) {}

  @Override
  public void scheduleFlush(RaftGroup flushedGroup) {
    callbacks.add(flushedGroup::flush);
  }

  @Override
  public long getMonotonicNanos() {
    return TimeUnit.MILLISECONDS.toNanos(cluster.nowMillis);
  }

  @Override
  public long getWallMillis() {
    return cluster.nowMillis;
  }

  @Override
  public boolean isWritable(int nodeId) {
    return true;
  }

  @Override
  public void sendFrame(int nodeId, byte[] frame) {
    throw new AssertionError("the control plane sends through its host");
  }

  @Override
  public void updateAddresses(List<NodeAddress> nodes) {
    nodes.forEach(address -> addresses.put(address.id(), address));
  }

  /** A node on a host named {@code moved-N} has new addresses for all of its seeds. */
  @Override
  public boolean isSeedAddress(NodeAddress node) {
    return !info.machine().startsWith("moved-");
  }

  @Override
  public void recoverBatches(BatchConsumer consumer) {
    walBatches.forEach(batch -> consumer.accept(0, batch));
  }

  @Override
  public long appendBatch(byte[] batch, Runnable onDurable) {
    walBatches.add(batch);
    callbacks.add(onDurable);
    return 0;
  }

  @Override
  public int stopRecycling() {
    return 1;
  }

  @Override
  public void releaseFilesBefore(long fileNumber) {}
}
