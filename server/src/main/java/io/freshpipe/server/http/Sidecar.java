package io.freshpipe.server.http;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.Session;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.metadata.report.BlockedProducer;
import io.freshpipe.core.metadata.report.ReadCounts;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.server.gateway.DataGateway;
import io.freshpipe.server.gateway.GatewayClients;
import io.freshpipe.server.gateway.RequestMemory;
import io.freshpipe.server.network.Sockets;
import io.freshpipe.server.security.NodeSecurity;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves a node's routes of reads and events on loopback, through one Java client. Every local
 * process can use its token.
 */
public final class Sidecar implements AutoCloseable {

  private static final long READINESS_TIMEOUT_SECONDS = 1;

  private final GatewayClients clients;
  private final ExecutorService workers = HttpServer.createWorkers();
  private final RequestMetrics metrics = new RequestMetrics();
  private final RequestMemory memory;
  private final ContextRoutes contexts;
  private final EventRoutes events;
  private final HttpListener listener;
  private final @Nullable GrpcListener grpcListener;

  /** The nodes' status has what they see of the sidecar's requests, as for any Java client. */
  private record RemoteGateway(String clusterUrl, Session sharedSession) implements DataGateway {
    @Override
    public Session findSharedSession() {
      return sharedSession;
    }

    @Override
    public boolean isStreamDropped(int streamId) {
      return false;
    }

    @Override
    public CompletableFuture<Optional<PartitionedWatermark<Long>>> findSourceWatermark(
        int streamId, String source) {
      throw ApiException.badRequest(
          "a sidecar takes no 'source'; send a declared source's events and reports to "
              + clusterUrl);
    }

    @Override
    public void recordBlockedProducer(BlockedProducer producer) {}

    @Override
    public void recordResumedProducer(
        BlockedProducer.Protocol protocol, String name, String stream) {}

    @Override
    public void recordReads(ReadCounts counts) {}
  }

  /**
   * Connects to the cluster, blocking, and then listens on {@code port}.
   *
   * @param clusterUrl what errors name for the other routes
   * @param grpcPort null for no gRPC port
   */
  public Sidecar(
      FreshpipeClient.Builder builder, String clusterUrl, int port, @Nullable Integer grpcPort)
      throws IOException {
    HeapBudget budget = new HeapBudget(Runtime.getRuntime().maxMemory());
    // Each further client would cost the nodes its own frames.
    EventLoopGroup eventLoops = Sockets.createEventLoops("sidecar", 1);
    clients = GatewayClients.create(eventLoops, loop -> builder.eventLoop(loop).connect());
    DataGateway gateway = new RemoteGateway(clusterUrl, createSharedSession());
    memory = new RequestMemory(budget, HttpServer.MAX_MEMORY_WAIT);
    contexts = new ContextRoutes(gateway, clients, metrics, workers, memory);
    events = new EventRoutes(gateway, clients, metrics, memory);
    SidecarWarmUp warmUp =
        SidecarWarmUp.selectNames(clients.getMainClient().getRoutingTable().catalog());
    try (HttpListener scratch = openHttpPort(0, clusterUrl)) {
      warmUp.sendHttpRequest(scratch.getPort());
    }
    if (grpcPort != null) {
      try (GrpcListener scratch = openGrpcPort(0)) {
        warmUp.sendGrpcRequest(scratch.getPort());
      }
    }
    // It opens first, so that a successful /readyz covers both ports.
    grpcListener = grpcPort == null ? null : openGrpcPort(grpcPort);
    listener = openHttpPort(port, clusterUrl);
  }

  public int getPort() {
    return listener.getPort();
  }

  public Optional<Integer> findGrpcPort() {
    return Optional.ofNullable(grpcListener).map(GrpcListener::getPort);
  }

  /** Waits up to 5 s for the client's writes, so that their callers get the results. */
  @Override
  public void close() {
    clients.getMainClient().close();
    if (grpcListener != null) {
      grpcListener.close();
    }
    listener.close();
    workers.shutdownNow();
    var _ = clients.eventLoops().shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  /** It omits every partition, so that its first read of each covers an earlier process's. */
  private Session createSharedSession() {
    Session session = new Session();
    session.tryEnterHistory(clients.getMainClient().getRoutingTable().history(), null);
    return Session.fromToken(session.toToken() + "~");
  }

  private HttpListener openHttpPort(int port, String clusterUrl) throws IOException {
    return new HttpListener(
        clients.eventLoops(),
        new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
        NodeSecurity.NONE,
        HttpLimits.createDefault(memory.getBudget()),
        createRouter(clusterUrl),
        workers,
        metrics);
  }

  private GrpcListener openGrpcPort(int port) throws IOException {
    return new GrpcListener(
        clients.eventLoops().next(),
        new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
        contexts::readContext,
        events::writeEvents,
        workers,
        memory);
  }

  private Router createRouter(String clusterUrl) {
    Router router =
        new Router("a sidecar serves only reads and events, and the cluster is at " + clusterUrl);
    contexts.addRoutes(router);
    events.addStreamRoute(router);
    ApiResponse alive = ApiResponse.createText(HttpResponseStatus.OK, "ok\n");
    router.addRoute(HttpMethod.GET, "/healthz", _ -> CompletableFuture.completedFuture(alive));
    router.addRoute(HttpMethod.GET, "/readyz", _ -> checkReadiness(clusterUrl));
    return router;
  }

  private CompletableFuture<ApiResponse> checkReadiness(String clusterUrl) {
    return clients
        .getMainClient()
        .refreshRouting()
        .thenApply(_ -> ApiResponse.createText(HttpResponseStatus.OK, "ready\n"))
        .orTimeout(READINESS_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionally(
            _ ->
                ApiException.unavailable(
                        "no node of %s accepted the sidecar's connection and answered within %d s"
                            .formatted(clusterUrl, READINESS_TIMEOUT_SECONDS))
                    .toResponse());
  }
}
