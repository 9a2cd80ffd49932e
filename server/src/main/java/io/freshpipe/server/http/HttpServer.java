package io.freshpipe.server.http;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.server.gateway.GatewayClients;
import io.freshpipe.server.gateway.NodeGateway;
import io.freshpipe.server.gateway.RequestMemory;
import io.freshpipe.server.objects.BackupService;
import io.freshpipe.server.security.NodeSecurity;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * A node's HTTP API.
 *
 * <p>It runs on the clients' event loops, so a request changes threads only to reach the node, and
 * JSON never delays replication. Large bodies are parsed on worker threads, so they do not delay
 * small reads. The workers' queue is bounded by the connection limit, since a connection has one
 * request in progress.
 */
public final class HttpServer implements AutoCloseable {
  private static final int MAX_WORKER_COUNT = 4;
  static final Duration MAX_MEMORY_WAIT = Duration.ofSeconds(5);

  private final ExecutorService workers = createWorkers();
  private final RequestMetrics metrics = new RequestMetrics();
  private final RequestMemory memory;
  private final AgeHistory ages;
  private final HttpListener listener;

  /**
   * Starts to listen on {@code address}.
   *
   * @param clients carry events and reads. The caller closes them.
   */
  public HttpServer(
      InetSocketAddress address,
      NodeSecurity security,
      boolean isFaultInjectionEnabled,
      NodeGateway node,
      GatewayClients clients,
      @Nullable BackupService backups)
      throws IOException {
    HeapBudget heapBudget = node.getHeapBudget();
    memory = new RequestMemory(heapBudget, MAX_MEMORY_WAIT);

    SecurityMetrics.registerGauges(security, metrics.getRegistry());
    ages = new AgeHistory(node, clients.getMainClient());
    Router router =
        createRouter(
            isFaultInjectionEnabled, ages, node, clients, metrics, workers, memory, backups);
    this.listener =
        new HttpListener(
            clients.eventLoops(),
            address,
            security,
            HttpLimits.createDefault(heapBudget),
            router,
            workers,
            metrics);
    ages.startSampling();
  }

  static ExecutorService createWorkers() {
    int workerCount =
        Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_WORKER_COUNT);
    return Executors.newFixedThreadPool(
        workerCount, new DefaultThreadFactory("freshpipe-http-worker", true));
  }

  static Router createRouter(
      boolean isFaultInjectionEnabled,
      AgeHistory ages,
      NodeGateway node,
      GatewayClients clients,
      RequestMetrics metrics,
      Executor workers,
      RequestMemory memory,
      @Nullable BackupService backups) {
    FreshpipeClient client = clients.getMainClient();
    Router router = new Router();
    new ContextRoutes(node, clients, metrics, workers, memory).addRoutes(router);
    new EventRoutes(node, clients, metrics, memory).addRoutes(router);
    new SourceRoutes(node, client).addRoutes(router);
    new RejectedRoutes(node, client, workers, memory).addRoutes(router);
    new ScanRoutes(client, workers, memory).addRoutes(router);
    new PartitionRoutes(client).addRoutes(router);
    new MonitoringRoutes(node, client, metrics, workers).addRoutes(router);
    ages.addRoutes(router, workers);
    new DashboardRoutes().addRoutes(router);
    new AdminRoutes(node).addRoutes(router);
    new BackupRoutes(backups).addRoutes(router);
    new ErasureRoutes(node, backups).addRoutes(router);
    if (isFaultInjectionEnabled) {
      new FaultRoutes(node).addRoutes(router);
    }
    return router;
  }

  /** Returns the request metrics of {@code /metrics}, to which other listeners add theirs. */
  public RequestMetrics getMetrics() {
    return metrics;
  }

  /** Returns the memory for requests, which the Kafka listener shares. */
  public RequestMemory getRequestMemory() {
    return memory;
  }

  public int getPort() {
    return listener.getPort();
  }

  @Override
  public void close() {
    ages.close();
    listener.close();
    workers.shutdownNow();
  }
}
