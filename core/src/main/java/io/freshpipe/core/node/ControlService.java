package io.freshpipe.core.node;

import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.consensus.raft.FrameStamp;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.consensus.transport.MetadataStamp;
import io.freshpipe.core.consensus.transport.PeerChannel;
import io.freshpipe.core.controller.ControlHost;
import io.freshpipe.core.controller.ControlPlane;
import io.freshpipe.core.controller.MetadataGuard;
import io.freshpipe.core.controller.PeerGate;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.metadata.restore.LocalHistory;
import io.freshpipe.core.operations.backup.StoredInvalidRecords;
import io.freshpipe.core.operations.backup.UploadHistory;
import io.freshpipe.core.operations.rejected.RejectedStore;
import io.freshpipe.core.operations.rekey.RekeyWorker;
import io.freshpipe.core.storage.objects.ClusterKey;
import io.freshpipe.core.storage.objects.IdentifiedStore;
import io.freshpipe.protocol.message.ClusterHistory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Runs the {@link ControlPlane} on the loop of shard 0, and publishes its state to all shards. */
final class ControlService implements ControlHost {
  private final ShardSet shards;
  private final Executor eventLoop;
  private final @Nullable IdentifiedStore objectStore;
  private final long memoryLimitBytes;
  private final LocalHistory localHistory;
  private final MetadataGuard metadataGuard;
  private final MetadataGuard.Step rekeyStep;
  private final ControlPlane plane;
  private volatile ControlState state;
  private @Nullable ClusterMetadata metadata;
  private List<ClusterMetadata> earlierMetadata = List.of();
  private long confirmationRoundCount;
  // The last results of the other shards.
  private List<NodeReport> otherReports = List.of();
  private long otherStateHash;
  private boolean isHashPending;
  private @Nullable RekeyWorker rekeys;

  /** Loads the cached metadata, blocking. {@code shards} may still be empty. */
  ControlService(NodeServices services, NodeRuntime runtime, ShardSet shards) {
    NodeSettings settings = services.getSettings();
    this.shards = shards;
    eventLoop = runtime.eventLoop();
    objectStore = services.findObjectStore();
    memoryLimitBytes = settings.rowMemoryLimitBytes();
    localHistory = services.createLocalHistory();
    metadataGuard = services.getMetadataGuard();
    rekeyStep = metadataGuard.createStep("its rekeys");
    plane =
        new ControlPlane(
            settings.self(),
            settings.clusterId(),
            settings.seedIds(),
            runtime,
            services.getScheduler(),
            this,
            Duration.ofMillis(settings.replacementDelayMillis()));
    metadata = plane.getMetadata();
    updateStoreId();
    state = createState();
  }

  /** Any thread may call this. */
  ControlState getState() {
    return state;
  }

  /** Any thread may call this. */
  Executor getEventLoop() {
    return eventLoop;
  }

  /** Any thread may call this. */
  PeerGate getPeerGate() {
    return plane.getPeerGate();
  }

  ControlPlane getPlane() {
    return plane;
  }

  void setRekeyWorker(RekeyWorker worker) {
    rekeys = worker;
  }

  void onTick() {
    plane.onTick();
    publishState();
    rekeyStep.runAction(this::tickRekeys);
  }

  private void tickRekeys() {
    if (rekeys != null && metadata != null) {
      rekeys.onTick(
          metadata.catalog(),
          metadata.version(),
          shards.getControlShard().getContext().getNowNanos());
    }
  }

  void onMessage(int senderId, byte[] payload) {
    plane.onMessage(senderId, payload);
    publishState();
  }

  void onPeerMetadata(FrameStamp frame, MetadataStamp stamp) {
    plane.onPeerMetadata(frame.senderId(), stamp, frame.hasRecentEcho());
    publishState();
  }

  @Override
  public void sendControlMessage(int nodeId, byte[] payload) {
    shards
        .getControlShard()
        .getContext()
        .getNetwork()
        .beginMessage(nodeId, PeerChannel.CONTROL)
        .writeBytes(payload);
  }

  @Override
  public void onMetadataChanged(ClusterMetadata newMetadata) {
    metadata = newMetadata;
    updateStoreId();
    earlierMetadata = plane.listEarlierMetadata();
    publishState();
  }

  @Override
  public void onConfirmationRound() {
    confirmationRoundCount++;
    publishState();
  }

  @Override
  public long getTrustedTimeMillis() {
    return shards.getControlShard().getContext().getTrustedTimeMillis();
  }

  @Override
  public @Nullable RaftGroup getMetadataGroup() {
    return shards.getControlShard().getReplicaSet().findGroup(ClusterMetadata.METADATA_GROUP);
  }

  @Override
  public @Nullable IdentifiedStore findObjectStore() {
    return objectStore;
  }

  @Override
  public void uploadInvalidRecords(ClusterHistory history, RejectedStore records, long timeMillis)
      throws IOException {
    if (objectStore != null && UploadHistory.hasOwnId(history)) {
      StoredInvalidRecords.replaceRecords(objectStore, history, records, timeMillis);
      ClusterKey.deleteInvalidRecordVersions(objectStore);
    }
  }

  @Override
  public MetadataGuard getMetadataGuard() {
    return metadataGuard;
  }

  @Override
  public LocalHistory getLocalHistory() {
    return localHistory;
  }

  /** The part of the other shards is from the previous call. */
  @Override
  public long computeStateHash() {
    if (!isHashPending) {
      isHashPending = true;
      shards.queryOtherShards(
          shard -> shard.getMonitor().computeStateHash(),
          hashes -> {
            isHashPending = false;
            otherStateHash = hashes.stream().mapToLong(Long::longValue).sum();
          });
    }
    return shards.getControlShard().getMonitor().computeStateHash() + otherStateHash;
  }

  @Override
  public void refreshReport(Runnable onRefreshed) {
    shards.queryOtherShards(
        shard -> shard.getMonitor().createReport(),
        reports -> {
          otherReports = reports;
          onRefreshed.run();
        });
  }

  @Override
  public NodeReport collectReport() {
    List<NodeReport> reports = new ArrayList<>(otherReports);
    reports.addFirst(shards.getControlShard().getMonitor().createReport());
    return ShardReports.mergeReports(reports, memoryLimitBytes);
  }

  /** Precedes the publication of the metadata, and so each request that follows from it. */
  private void updateStoreId() {
    if (objectStore != null && metadata != null) {
      objectStore.setExpectedId(metadata.storeId(), metadata.lacksStoreId());
    }
  }

  private void publishState() {
    ControlState current = createState();
    if (!current.equals(state)) {
      state = current;
      shards.getControlShard().applyControlState();
    }
  }

  private ControlState createState() {
    return new ControlState(
        metadata,
        earlierMetadata,
        localHistory.getState(),
        plane.isSynchronized(),
        plane.hasLeaderContact(),
        plane.findAddressProblem(),
        plane.getReplayTotals(),
        confirmationRoundCount);
  }
}
