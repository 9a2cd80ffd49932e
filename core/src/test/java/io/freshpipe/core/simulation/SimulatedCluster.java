package io.freshpipe.core.simulation;

import io.freshpipe.core.base.admission.AdmissionPolicy;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.base.runtime.MemoryObjectStore;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.controller.InitialMetadata;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.core.node.FoundingStorage;
import io.freshpipe.core.node.NodeSettings;
import io.freshpipe.core.operations.backup.RestoreAttempt;
import io.freshpipe.core.operations.backup.RestorePoint;
import io.freshpipe.core.storage.objects.RestoreRole;
import io.freshpipe.protocol.VersionRange;
import io.freshpipe.protocol.message.NodeAddress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The machines, network and time of one simulation. */
final class SimulatedCluster implements AutoCloseable {
  private static final String CLUSTER_ID = "simulation";

  private final RandomGenerator random;
  private final Shape shape;
  private final ObjectStorage objectStorage;
  private final IntUnaryOperator machineNumbers;
  private IntFunction<String> bootIds = _ -> null;
  private final IntFunction<String> zones;
  private final IntUnaryOperator shardCounts;
  private final Timeline timeline = new Timeline();
  private final SimulatedNetwork network;
  private final int maxFeatureLevel;
  private final LogObserver observer = new LogObserver(timeline);
  private final List<SimulatedMachine> machines = new ArrayList<>();

  /** What varies between clusters. */
  record Shape(
      int nodeCount,
      int indexNodeCount,
      int partitionCount,
      long networkDelayNanos,
      long rowMemoryLimitBytes,
      long heapBytes,
      long replacementDelayMillis,
      LogTuning tuning) {
    /** Three nodes with one partition and ample memory. */
    static final Shape SINGLE_PARTITION =
        new Shape(3, 0, 1, Timeline.MILLISECOND, 1L << 30, 1L << 30, 60_000, LogTuning.DEFAULT);
  }

  SimulatedCluster(RandomGenerator random, Shape shape) {
    this(random, shape, IntUnaryOperator.identity());
  }

  /** {@code machineNumbers} maps a node id to the number in its {@code machine} setting. */
  SimulatedCluster(RandomGenerator random, Shape shape, IntUnaryOperator machineNumbers) {
    this(random, shape, machineNumbers, _ -> Integer.getInteger("shards", 0), null, null);
  }

  /**
   * {@code shardCounts} maps a node id to its shard count, at each start. {@code storage} is null,
   * or has a {@link MemoryObjectStore}. {@code restorePoint} is null for a new cluster.
   */
  SimulatedCluster(
      RandomGenerator random,
      Shape shape,
      IntUnaryOperator machineNumbers,
      IntUnaryOperator shardCounts,
      ObjectStorage storage,
      RestorePoint restorePoint) {
    this(
        random,
        shape,
        machineNumbers,
        shardCounts,
        storage,
        restorePoint,
        FeatureLevels.SUPPORTED.max());
  }

  /** Founds a cluster whose nodes announce no feature level above {@code maxFeatureLevel}. */
  static SimulatedCluster createAtFeatureLevel(
      RandomGenerator random, Shape shape, int maxFeatureLevel) {
    return new SimulatedCluster(
        random, shape, IntUnaryOperator.identity(), _ -> 0, null, null, maxFeatureLevel);
  }

  SimulatedCluster(
      RandomGenerator random,
      Shape shape,
      IntUnaryOperator machineNumbers,
      IntUnaryOperator shardCounts,
      ObjectStorage storage,
      RestorePoint restorePoint,
      int maxFeatureLevel) {
    this(
        random,
        shape,
        machineNumbers,
        shardCounts,
        storage,
        restorePoint,
        maxFeatureLevel,
        _ -> "zone");
  }

  /** {@code zones} maps a node id to its zone. */
  static SimulatedCluster createInZones(
      RandomGenerator random, Shape shape, int shardCount, IntFunction<String> zones) {
    return new SimulatedCluster(
        random,
        shape,
        IntUnaryOperator.identity(),
        _ -> shardCount,
        null,
        null,
        FeatureLevels.SUPPORTED.max(),
        zones);
  }

  SimulatedCluster(
      RandomGenerator random,
      Shape shape,
      IntUnaryOperator machineNumbers,
      IntUnaryOperator shardCounts,
      ObjectStorage storage,
      RestorePoint restorePoint,
      int maxFeatureLevel,
      IntFunction<String> zones) {
    this.zones = zones;
    this.maxFeatureLevel = maxFeatureLevel;
    objectStorage =
        storage == null
            ? null
            : storage.withStore(new SimulatedStore(this, (MemoryObjectStore) storage.store()));
    this.shardCounts = shardCounts;
    this.machineNumbers = machineNumbers;
    this.random = random;
    this.shape = shape;
    network = new SimulatedNetwork(timeline, random, shape.networkDelayNanos());
    if (restorePoint != null) {
      timeline.runFor(
          (restorePoint.completeTime() - timeline.getWallMillis()) * Timeline.MILLISECOND
              + 600 * Timeline.SECOND);
    }
    ClusterMetadata metadata =
        InitialMetadata.createMetadata(
            CLUSTER_ID,
            IntStream.rangeClosed(1, shape.nodeCount() + shape.indexNodeCount())
                .mapToObj(this::createNodeInfo)
                .toList(),
            shape.partitionCount());
    for (int i = 0; i < shape.nodeCount() + shape.indexNodeCount(); i++) {
      formatMachine(addMachine(), metadata, restorePoint);
    }
    if (restorePoint != null) {
      observer.loadManifests(restorePoint);
    }
    machines.forEach(SimulatedMachine::startProcess);
  }

  /** The index nodes follow the founding replicas. Nodes that join later alternate in role. */
  NodeInfo createNodeInfo(int nodeId) {
    int joinNumber = nodeId - shape.nodeCount() - shape.indexNodeCount();
    boolean isIndexNode =
        shape.indexNodeCount() > 0
            && nodeId > shape.nodeCount()
            && (joinNumber <= 0 || joinNumber % 2 == 1);
    boolean runsNextRelease =
        nodeId <= machines.size() && machines.get(nodeId - 1).runsNextRelease();
    String host = "machine-" + nodeId;
    return new NodeInfo(
        new NodeAddress(nodeId, host + ":4", host + ":3", "http://" + host + ":1", host + ":2"),
        "machine-" + machineNumbers.applyAsInt(nodeId),
        zones.apply(nodeId),
        isIndexNode ? NodeRole.INDEX : NodeRole.REPLICA,
        new VersionRange(
            FeatureLevels.SUPPORTED.min(), maxFeatureLevel + (runsNextRelease ? 1 : 0)),
        bootIds.apply(nodeId));
  }

  /** Maps a node id to the boot id with which its later processes start. */
  void setBootIds(IntFunction<String> newBootIds) {
    bootIds = newBootIds;
  }

  static int parseNodeId(String address) {
    return Integer.parseInt(address.substring(address.indexOf('-') + 1, address.indexOf(':')));
  }

  RandomGenerator getRandom() {
    return random;
  }

  Shape getShape() {
    return shape;
  }

  Timeline getTimeline() {
    return timeline;
  }

  SimulatedNetwork getNetwork() {
    return network;
  }

  /** Returns null if the cluster has no object store. */
  ObjectStorage getObjectStorage() {
    return objectStorage;
  }

  SimulatedStore getStore() {
    return (SimulatedStore) objectStorage.store();
  }

  LogObserver getObserver() {
    return observer;
  }

  List<SimulatedMachine> getMachines() {
    return machines;
  }

  SimulatedMachine pickMachine() {
    return pickOne(machines);
  }

  <T> T pickOne(List<T> candidates) {
    return candidates.get(random.nextInt(candidates.size()));
  }

  /** Returns a node's process, or null while it is down. */
  SimulatedProcess findProcess(int nodeId) {
    return machines.get(nodeId - 1).getProcess();
  }

  /** Adds a machine with an empty disk, whose process is not started. */
  SimulatedMachine addMachine() {
    machines.add(new SimulatedMachine(this, machines.size() + 1));
    return machines.getLast();
  }

  /** Sends an operator's command to a node. If that node is down or dies, there is no reply. */
  void sendAdminCommand(
      SimulatedMachine machine, AdminCommand command, Consumer<AdminResult> reply) {
    SimulatedProcess process = machine.getProcess();
    if (process != null) {
      process.runOnLoop(() -> process.getNode().handleAdmin(command, reply));
    }
  }

  /** Returns the newest metadata that any node has. */
  ClusterMetadata getNewestMetadata() {
    return observer.getNewestMetadata();
  }

  int drawShardCount(int nodeId) {
    return shardCounts.applyAsInt(nodeId);
  }

  NodeSettings createSettings(int nodeId, int workerCount) {
    List<Integer> seedIds =
        IntStream.rangeClosed(1, Math.min(5, shape.nodeCount())).boxed().toList();
    return new NodeSettings(
        createNodeInfo(nodeId),
        CLUSTER_ID,
        seedIds,
        shape.rowMemoryLimitBytes(),
        shape.heapBytes(),
        workerCount,
        AdmissionPolicy.SLACK,
        shape.replacementDelayMillis(),
        shape.tuning());
  }

  @Override
  public void close() {
    machines.forEach(SimulatedMachine::killProcess);
  }

  private void formatMachine(
      SimulatedMachine machine, ClusterMetadata metadata, RestorePoint point) {
    try {
      RestoreAttempt attempt =
          point == null
              ? null
              : RestoreAttempt.selectAttempt(
                  point, metadata, machine.getId(), RestoreRole.REPLACEMENT);
      FoundingStorage.formatStorage(
          machine.getId(),
          attempt == null ? metadata : attempt.metadata(),
          point == null ? FoundingStorage.startLogsAfter(Watermark.INITIAL) : point::restoreGroup,
          machine.getDisk().openWal(_ -> {}),
          machine.getDisk().getFiles(),
          new SimulatedClock(timeline, random, () -> 0),
          () -> {});
      if (attempt != null) {
        attempt.recordNode(machine.getId());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
