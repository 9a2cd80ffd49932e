package io.freshpipe.core.simulation;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.ForwardingReader;
import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.runtime.PeerTransport;
import io.freshpipe.core.base.runtime.RemoteFiles;
import io.freshpipe.core.base.runtime.ShardId;
import io.freshpipe.core.base.runtime.WalDevice;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.consensus.transport.NextReleaseFrames;
import io.freshpipe.core.consensus.transport.PeerNetwork;
import io.freshpipe.core.node.Node;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** One incarnation of a node: the production {@link Node} on a simulated runtime. */
final class SimulatedProcess implements PeerTransport, RemoteFiles {
  private static final int WORKER_COUNT = 2;

  private final SimulatedCluster cluster;
  private final Set<SimulatedProcess> connectedPeers =
      Collections.newSetFromMap(new WeakHashMap<>());
  private final SimulatedMachine machine;
  private final Timeline timeline;
  private final SimulatedClock clock;
  private final FileStore files;
  private final SimulatedNode node;
  private final List<SimulatedLoop> loops = new ArrayList<>();
  private final ArrayDeque<Runnable> deferredActions = new ArrayDeque<>();
  private final ArrayDeque<Runnable> stalledSyncs = new ArrayDeque<>();
  private PeerTraffic traffic = new PeerTraffic();
  private boolean isAlive = true;
  private boolean isPaused;
  private boolean isWalStalled;
  private boolean isCpuBusy;
  private final Set<WorkClass> stalledClasses = EnumSet.noneOf(WorkClass.class);
  private boolean isRunningInline;
  private long workerDueNanos = Long.MAX_VALUE;
  private long lastSyncNanos;
  private long openedPeerFileCount;
  private long syncDurationNanos;
  private byte[] lastSentFrame = new byte[0];

  SimulatedProcess(SimulatedCluster cluster, SimulatedMachine machine) {
    this.cluster = cluster;
    this.machine = machine;
    timeline = cluster.getTimeline();
    clock = new SimulatedClock(timeline, cluster.getRandom(), machine::getWallErrorMillis);
    files = machine.openFiles();
    if (cluster.getObjectStorage() == null) {
      stalledClasses.addAll(List.of(WorkClass.STORE_REQUEST, WorkClass.STORE_TRANSFER));
    }
    WalDevice wal = machine.getDisk().openWal(this::scheduleSync);
    try {
      node =
          new SimulatedNode(
              this,
              cluster.createSettings(machine.getId(), WORKER_COUNT),
              cluster.drawShardCount(machine.getId()),
              shard -> createRuntime(shard, wal));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    runOnLoop(() -> {});
  }

  private NodeRuntime createRuntime(ShardId shard, WalDevice wal) {
    loops.add(new SimulatedLoop(cluster, this, shard));
    return new NodeRuntime(
        clock,
        new SplittableRandom(cluster.getRandom().nextLong()),
        loops.getLast(),
        this,
        wal,
        files,
        this,
        _ -> {
          scheduleWorker(0);
          timeline.getRuntimeListener().run();
        },
        machine.lacksObjectStore() ? null : cluster.getObjectStorage());
  }

  List<SimulatedLoop> getLoops() {
    return loops;
  }

  SimulatedNode getNode() {
    return node;
  }

  byte[] getLastSentFrame() {
    return lastSentFrame;
  }

  /** Returns the traffic since the previous call. */
  PeerTraffic takeTraffic() {
    PeerTraffic measured = traffic;
    traffic = new PeerTraffic();
    return measured;
  }

  int getNodeId() {
    return machine.getId();
  }

  SimulatedClock getClock() {
    return clock;
  }

  boolean isAlive() {
    return isAlive;
  }

  boolean isRunning() {
    return isAlive && !isPaused;
  }

  void kill() {
    isAlive = false;
    node.releaseMemory();
  }

  void pause() {
    isPaused = true;
  }

  /** Keeps the replay workers from running, while the rest of the process goes on. */
  void setReplayStalled(boolean stalled) {
    setWorkersStalled(WorkClass.REPLAY, stalled);
  }

  void setWorkersStalled(WorkClass workClass, boolean stalled) {
    if (stalled) {
      stalledClasses.add(workClass);
    } else {
      stalledClasses.remove(workClass);
    }
    scheduleWorker(0);
  }

  /** Keeps WAL syncs from ending, as a full disk does, while the process still answers peers. */
  void setWalStalled(boolean stalled) {
    isWalStalled = stalled;
    finishSyncs();
  }

  /** Makes the WAL run one sync at a time, each for {@code durationNanos}. */
  void setSyncDurationNanos(long durationNanos) {
    syncDurationNanos = durationNanos;
  }

  private void finishSyncs() {
    while (!isWalStalled && !machine.getDisk().isWalExhausted() && !stalledSyncs.isEmpty()) {
      runInProcess(stalledSyncs.removeFirst());
    }
  }

  void resume() {
    isPaused = false;
    runDeferredActions();
  }

  private void runDeferredActions() {
    while (!deferredActions.isEmpty() && !isPaused && !isCpuBusy) {
      runInProcess(deferredActions.removeFirst());
    }
  }

  /** Runs an action while all event loops wait, and then the duty cycle of each. */
  void runOnLoop(Runnable action) {
    runInProcess(
        () -> {
          action.run();
          cluster.getObserver().observeNode(this);
          loops.forEach(SimulatedLoop::runDutyCycle);
        });
  }

  /** Passes the requests of one frame to the loops of their shards. */
  void submitRequests(List<Request> requests, Consumer<Response> reply) {
    long arrivalNanos = timeline.getNowNanos();
    requests.stream()
        .collect(Collectors.groupingBy(node::selectShard, LinkedHashMap::new, Collectors.toList()))
        .forEach(
            (shard, batch) ->
                loops
                    .get(shard.getId().index())
                    .submitAction(
                        () ->
                            batch.forEach(
                                request ->
                                    shard.onQueuedRequest(
                                        request, reply, timeline.getNowNanos() - arrivalNanos))));
  }

  /** Runs {@code action}, and with it all that the shards ask of each other. */
  void runInline(Runnable action) {
    isRunningInline = true;
    action.run();
    isRunningInline = false;
  }

  boolean isRunningInline() {
    return isRunningInline;
  }

  @Override
  public boolean isWritable(int nodeId) {
    return !machine.isCongested(nodeId);
  }

  @Override
  public boolean isRefusingConnections(int nodeId) {
    return cluster.getNetwork().isRefused(getNodeId(), nodeId, cluster.findProcess(nodeId) == null);
  }

  @Override
  public boolean isLosingPackets(int nodeId) {
    return cluster.getNetwork().isLossy(getNodeId(), nodeId);
  }

  @Override
  public void sendFrame(int nodeId, byte[] encodedFrame) {
    byte[] frame =
        machine.runsNextRelease() ? NextReleaseFrames.addUnknownFields(encodedFrame) : encodedFrame;
    lastSentFrame = frame;
    traffic.recordSentFrame(nodeId, frame);
    if (machine.findProcessFor(nodeId) != this) {
      return;
    }
    cluster
        .getNetwork()
        .sendUnreliably(
            getNodeId(),
            nodeId,
            () -> {
              SimulatedProcess peer = findPeer(nodeId);
              if (peer != null && tryConnect(peer)) {
                peer.traffic.recordReceivedFrame(frame);
                int index = PeerNetwork.readSenderShard(frame).index() % peer.loops.size();
                peer.loops
                    .get(index)
                    .submitAction(
                        () -> peer.node.getShards().get(index).decodePeerFrame(frame).run());
              }
            });
  }

  @Override
  public void updateAddresses(List<NodeAddress> nodes) {}

  @Override
  public List<FileStore.FileInfo> listFiles(int nodeId, String directory) throws IOException {
    return getPeerFiles(nodeId).listFiles(directory);
  }

  @Override
  public FileStore.Reader openFile(int nodeId, String name) throws IOException {
    openedPeerFileCount++;
    return new ForwardingReader(getPeerFiles(nodeId).openFile(name), _ -> getPeerFiles(nodeId));
  }

  long getOpenedPeerFileCount() {
    return openedPeerFileCount;
  }

  private SimulatedProcess findPeer(int nodeId) {
    return cluster.getMachines().get(nodeId - 1).findProcessFor(getNodeId());
  }

  /** Runs the handshake until it succeeds. The connection then lasts as long as both processes. */
  private boolean tryConnect(SimulatedProcess peer) {
    return connectedPeers.contains(peer)
        || (!peer.refusesPeer(this) && !refusesPeer(peer) && connectedPeers.add(peer));
  }

  private boolean refusesPeer(SimulatedProcess peer) {
    return node.getPeerAdmission()
            .findRefusal(peer.getNodeId(), peer.node.getPeerAdmission().getIdentity())
        != null;
  }

  private FileStore getPeerFiles(int nodeId) throws IOException {
    SimulatedProcess peer = findPeer(nodeId);
    if (peer == null
        || !peer.isRunning()
        || machine.isFileTransferBlocked()
        || cluster.getNetwork().isCut(getNodeId(), nodeId)
        || cluster.getNetwork().isCut(nodeId, getNodeId())) {
      throw new IOException("node " + nodeId + " is unreachable");
    }
    if (refusesPeer(peer) || peer.refusesPeer(this)) {
      throw new IOException("the connection with node " + nodeId + " is refused");
    }
    return peer.files;
  }

  void runInProcess(Runnable action) {
    if (isAlive && (isPaused || isCpuBusy)) {
      deferredActions.addLast(action);
    } else if (isAlive) {
      action.run();
    }
  }

  private long sumWorkerCpuNanos() {
    long totalNanos = 0;
    for (WorkClass each : WorkClass.values()) {
      totalNanos += node.getScheduler().getUsedNanos(each);
    }
    return totalNanos;
  }

  void chargeQuota(long cpuNanos) {
    long throttledNanos = clock.getQuota() == null ? 0 : clock.getQuota().chargeCpuTime(cpuNanos);
    if (throttledNanos > 0) {
      occupyCpu(throttledNanos);
    }
  }

  /** Keeps all threads from running. */
  private void occupyCpu(long durationNanos) {
    isCpuBusy = true;
    timeline.schedule(
        durationNanos,
        () -> {
          isCpuBusy = false;
          runDeferredActions();
        });
  }

  private void scheduleSync(Runnable onSynced) {
    long nowNanos = timeline.getNowNanos();
    // A batch joins the last sync unless that has started, as in a group commit.
    if (lastSyncNanos - syncDurationNanos <= nowNanos) {
      lastSyncNanos = Math.max(lastSyncNanos, nowNanos) + syncDurationNanos;
    }
    lastSyncNanos = Math.max(lastSyncNanos, nowNanos + machine.drawDiskNanos());
    timeline.schedule(
        lastSyncNanos - timeline.getNowNanos(),
        () -> {
          stalledSyncs.addLast(onSynced);
          finishSyncs();
        });
  }

  private void scheduleWorker(long delayNanos) {
    long dueNanos = timeline.getNowNanos() + delayNanos + machine.drawDiskNanos() / 4;
    if (dueNanos < workerDueNanos) {
      workerDueNanos = dueNanos;
      timeline.schedule(
          dueNanos - timeline.getNowNanos(),
          () -> {
            if (workerDueNanos == dueNanos) {
              runInProcess(
                  () -> {
                    workerDueNanos = Long.MAX_VALUE;
                    long startCpuNanos = sumWorkerCpuNanos();
                    for (WorkClass workClass : WorkClass.values()) {
                      if (!stalledClasses.contains(workClass)) {
                        scheduleWorker(node.getScheduler().runNextSlice(workClass));
                      }
                    }
                    if (clock.getSliceCpuNanos() > 0) {
                      occupyCpu(sumWorkerCpuNanos() - startCpuNanos);
                    } else {
                      chargeQuota(sumWorkerCpuNanos() - startCpuNanos);
                    }
                  });
            }
          });
    }
  }
}
