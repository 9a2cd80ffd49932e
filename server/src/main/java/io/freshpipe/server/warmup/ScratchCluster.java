package io.freshpipe.server.warmup;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.compute.pipeline.PipelineFormatter;
import io.freshpipe.core.controller.InitialMetadata;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamTopic;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.server.network.ClientListener;
import io.freshpipe.server.network.NodeLoop;
import io.freshpipe.server.network.Sockets;
import io.freshpipe.server.security.NodeSecurity;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.MDC;

/**
 * Three nodes and their client on one thread, which store nothing and share no state with the real
 * cluster. Their load makes the JVM compile the paths of writes, replication and positions.
 */
final class ScratchCluster implements AutoCloseable {
  private static final int PARTITION_COUNT = 6;
  private static final long WORKER_INTERVAL_MILLIS = 2;
  private static final long RETRY_DELAY_MILLIS = 500;

  /** logback.xml drops the messages of a thread with this key. */
  private static final String LOG_CONTEXT_KEY = "scratch";

  private final EventLoopGroup group = Sockets.createEventLoops("scratch", 1);
  private final EventLoop eventLoop = group.next();
  private final List<ScratchNode> nodes = new ArrayList<>();
  private volatile @Nullable Throwable failure;

  /**
   * The real node's settings. Each scratch node takes a free port on {@code listenHost}, and admits
   * the same clients.
   *
   * @param host the name in the node's certificate, with brackets if it is an IPv6 address
   */
  record Environment(String listenHost, String host, NodeSecurity security, NodeClock clock) {}

  /** Starts the nodes, and returns a client that ends with them. */
  FreshpipeClient startNodes(Environment environment) throws IOException {
    eventLoop.execute(() -> MDC.put(LOG_CONTEXT_KEY, "true"));
    String clusterId = "scratch-" + UUID.randomUUID();
    List<NodeInfo> infos = new ArrayList<>();
    for (int nodeId = 1; nodeId <= Placement.REPLICA_COUNT; nodeId++) {
      infos.add(addNode(nodeId, clusterId, environment));
    }
    ClusterMetadata metadata = InitialMetadata.createMetadata(clusterId, infos, PARTITION_COUNT);
    try (var _ = MDC.putCloseable(LOG_CONTEXT_KEY, "true")) {
      for (NodeInfo info : infos) {
        nodes.get(info.id() - 1).foundCluster(info, metadata, environment.clock());
      }
    }
    nodes.forEach(ScratchNode::startLoop);
    var _ =
        eventLoop.scheduleWithFixedDelay(
            this::runWorkerSlices, 0, WORKER_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    return FreshpipeClient.builder()
        .bootstrap(infos.getFirst().address().clientAddress())
        .sslContext(environment.security().transport().getClientContext())
        .eventLoop(eventLoop)
        .build();
  }

  /** Applies the streams, tables and active views of {@code catalog}, without topics or sources. */
  CompletableFuture<AdminResult> applyPipeline(Catalog catalog) {
    String yaml =
        PipelineFormatter.formatCatalog(
            catalog.withStreams(
                catalog.streams().stream()
                    .map(stream -> stream.withTopic(StreamTopic.NONE).withSources(List.of()))
                    .toList()));
    return runUntilAnswered(new AdminCommand.Apply(yaml, 0));
  }

  /** Uncompiled nodes on a busy machine may need longer for an election than a command waits. */
  private CompletableFuture<AdminResult> runUntilAnswered(AdminCommand command) {
    return nodes
        .getFirst()
        .runCommand(command)
        .thenCompose(
            result ->
                result.status() == AdminResult.Status.UNAVAILABLE
                    ? new CompletableFuture<AdminCommand>()
                        .completeOnTimeout(command, RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS)
                        .thenCompose(this::runUntilAnswered)
                    : CompletableFuture.completedFuture(result));
  }

  /** Returns the first exception that a node has thrown, or null. */
  @Nullable Throwable findFailure() {
    return failure;
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    nodes.forEach(ScratchNode::releaseMemory);
  }

  private NodeInfo addNode(int nodeId, String clusterId, Environment environment)
      throws IOException {
    NodeLoop loop = new NodeLoop(eventLoop, environment.clock(), this::recordFailure);
    ScratchNode node = new ScratchNode(loop, peerId -> nodes.get(peerId - 1));
    nodes.add(node);
    Channel listener =
        ClientListener.bindListener(
            loop,
            new InetSocketAddress(environment.listenHost(), 0),
            clusterId,
            environment.security(),
            node::handleRequest);
    String address =
        environment.host() + ":" + ((InetSocketAddress) listener.localAddress()).getPort();
    // As separate machines, the nodes give answers that need each other's clocks.
    String machine = "scratch-" + nodeId;
    return new NodeInfo(new NodeAddress(nodeId, address, address, "", ""), machine, "")
        .withBootId(machine);
  }

  private void runWorkerSlices() {
    try {
      nodes.forEach(ScratchNode::runWorkerSlices);
    } catch (RuntimeException exception) {
      recordFailure(exception);
    }
  }

  private void recordFailure(Throwable cause) {
    if (failure == null && !group.isShuttingDown()) {
      failure = cause;
    }
  }
}
