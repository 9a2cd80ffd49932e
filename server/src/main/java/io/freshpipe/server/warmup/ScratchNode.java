package io.freshpipe.server.warmup;

import io.freshpipe.core.base.admission.AdmissionPolicy;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.runtime.PeerTransport;
import io.freshpipe.core.base.runtime.RemoteFiles;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.node.FoundingStorage;
import io.freshpipe.core.node.Node;
import io.freshpipe.core.node.NodeSettings;
import io.freshpipe.core.node.Shard;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.server.network.NodeLoop;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A node of a {@link ScratchCluster}. It reaches its peers without sockets. */
final class ScratchNode implements PeerTransport, RemoteFiles {
  private static final long ROW_MEMORY_BYTES = 64 << 20;
  private static final long HEAP_BYTES = 256 << 20;
  private static final long REPLACEMENT_DELAY_MILLIS = TimeUnit.HOURS.toMillis(1);

  /** Seals and merges begin within seconds, so their code is compiled too. */
  private static final LogTuning TUNING =
      new LogTuning(256 << 10, TimeUnit.SECONDS.toNanos(5), LogTuning.DEFAULT.minCopiedRecords());

  private final NodeLoop loop;
  private final IntFunction<ScratchNode> peersById;
  private final ScratchStorage storage = new ScratchStorage();
  private volatile @Nullable Node node;

  ScratchNode(NodeLoop loop, IntFunction<ScratchNode> peersById) {
    this.loop = loop;
    this.peersById = peersById;
  }

  /** Creates the node, which runs from {@link #startLoop} on. */
  void foundCluster(NodeInfo self, ClusterMetadata metadata, NodeClock clock) throws IOException {
    FoundingStorage.formatStorage(
        self.id(),
        metadata,
        FoundingStorage.startLogsAfter(Watermark.INITIAL),
        storage,
        storage,
        clock,
        () -> {});
    storage.finishFounding();
    NodeSettings settings =
        new NodeSettings(
            self,
            metadata.clusterId(),
            List.of(),
            ROW_MEMORY_BYTES,
            HEAP_BYTES,
            /* workerCount= */ 1,
            AdmissionPolicy.PRIORITY,
            REPLACEMENT_DELAY_MILLIS,
            TUNING);
    node =
        new Node(
            settings,
            /* shardCount= */ 0,
            _ ->
                new NodeRuntime(
                    clock, new SplittableRandom(), loop, this, storage, storage, this, _ -> {}));
  }

  void startLoop() {
    loop.startNode(getShard()::runDutyCycle);
  }

  /** Takes the place of the worker threads. Only the event loop may call this. */
  void runWorkerSlices() {
    for (WorkClass workClass : WorkClass.values()) {
      getNode().getScheduler().runNextSlice(workClass);
    }
  }

  CompletableFuture<AdminResult> runCommand(AdminCommand command) {
    CompletableFuture<AdminResult> result = new CompletableFuture<>();
    loop.execute(() -> getNode().handleAdmin(command, result::complete));
    return result;
  }

  /** Only the event loop may call this. */
  void handleRequest(Request request, Consumer<Response> reply) {
    getShard().onQueuedRequest(request, reply, 0);
  }

  /** The event loop must have ended. */
  void releaseMemory() {
    if (node != null) {
      getNode().releaseMemory();
    }
  }

  @Override
  public boolean isWritable(int nodeId) {
    return true;
  }

  @Override
  public void sendFrame(int nodeId, byte[] frame) {
    ScratchNode peer = peersById.apply(nodeId);
    peer.loop.execute(() -> peer.getShard().decodePeerFrame(frame).run());
  }

  @Override
  public void updateAddresses(List<NodeAddress> nodes) {}

  @Override
  public List<FileStore.FileInfo> listFiles(int nodeId, String directory) {
    return peersById.apply(nodeId).storage.listFiles(directory);
  }

  @Override
  public FileStore.Reader openFile(int nodeId, String name) throws IOException {
    return peersById.apply(nodeId).storage.openFile(name);
  }

  private Node getNode() {
    return Objects.requireNonNull(node, "the scratch node has not founded its cluster");
  }

  private Shard getShard() {
    return getNode().getShards().getFirst();
  }
}
