package io.freshpipe.server.http;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.FreshpipeException;
import io.freshpipe.protocol.message.RoutingTable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Looks names up in the client's routing table. */
final class ClusterRouting {
  private static final long REFRESH_TIMEOUT_SECONDS = 5;

  private ClusterRouting() {}

  /**
   * Returns a routing table. If the cached one fails {@code isSufficient}, it may be outdated, so a
   * new one is fetched.
   */
  static CompletableFuture<RoutingTable> getTable(
      FreshpipeClient client, Predicate<RoutingTable> isSufficient) {
    RoutingTable cached = findCachedTable(client);
    if (cached != null && isSufficient.test(cached)) {
      return CompletableFuture.completedFuture(cached);
    }
    return client
        .refreshRouting()
        .copy()
        .orTimeout(REFRESH_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionally(
            _ -> {
              throw ApiException.unavailable(
                  "this node cannot get the cluster's metadata; see GET /readyz, or use another node");
            });
  }

  /** Returns null before the client has its first table. */
  static @Nullable RoutingTable findCachedTable(FreshpipeClient client) {
    try {
      return client.getRoutingTable();
    } catch (FreshpipeException e) {
      return null;
    }
  }
}
