package io.freshpipe.server.warmup;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.server.security.NodeSecurity;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The writes of a {@link WarmUp}: a {@link SyntheticLoad} on a {@link ScratchCluster} with the real
 * cluster's pipeline. A failure ends only these writes. One thread may use it.
 */
public final class ScratchWrites implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScratchWrites.class);

  /** The scratch nodes would compile a larger pipeline for longer than the warm-up lasts. */
  private static final int MAX_VIEW_COUNT = 64;

  private final ScratchCluster.Environment environment;
  private final Supplier<Catalog> catalogSupplier;
  private final RequestWindow requests = new RequestWindow();
  private @Nullable ScratchCluster cluster;
  private CompletableFuture<SyntheticLoad> load = new CompletableFuture<>();

  /** See {@link ScratchCluster.Environment}. */
  public ScratchWrites(
      String listenHost,
      String host,
      NodeSecurity security,
      NodeClock clock,
      Supplier<Catalog> catalogSupplier) {
    environment = new ScratchCluster.Environment(listenHost, host, security, clock);
    this.catalogSupplier = catalogSupplier;
  }

  /** Returns without waiting for the cluster. */
  void startCluster() {
    Catalog catalog = catalogSupplier.get();
    if (catalog.listStreamNames().isEmpty() || catalog.views().size() > MAX_VIEW_COUNT) {
      return;
    }
    ScratchCluster newCluster = new ScratchCluster();
    cluster = newCluster;
    try {
      FreshpipeClient client = newCluster.startNodes(environment);
      load =
          newCluster
              .applyPipeline(catalog)
              .thenAccept(ScratchWrites::checkApplied)
              .thenCompose(
                  _ -> client.refreshRouting(table -> !table.catalog().streams().isEmpty()))
              .thenApply(table -> new SyntheticLoad(client, table.catalog()));
    } catch (IOException | RuntimeException exception) {
      load = CompletableFuture.failedFuture(exception);
    }
  }

  void sendRequests() {
    if (cluster == null) {
      return;
    }
    Throwable failure =
        load.isCompletedExceptionally() ? load.exceptionNow() : cluster.findFailure();
    if (failure != null) {
      LOGGER.warn("Warming up without writes, since the scratch cluster failed", failure);
      close();
    } else if (load.isDone()) {
      try {
        requests.sendIfFree(load.resultNow()::sendRequests);
      } catch (RuntimeException exception) {
        load = CompletableFuture.failedFuture(exception);
      }
    }
  }

  boolean isRunning() {
    return cluster != null;
  }

  long getSuccessCount() {
    return requests.getSuccessCount();
  }

  @Override
  public void close() {
    if (cluster != null) {
      cluster.close();
      cluster = null;
      // The load's client refers to the scratch nodes, through its event loop.
      load = new CompletableFuture<>();
    }
  }

  private static void checkApplied(AdminResult result) {
    if (result.status() != AdminResult.Status.OK) {
      throw new IllegalStateException("the pipeline was not applied: " + result.message());
    }
  }
}
