package io.freshpipe.server.http;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.TableSchema;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.server.gateway.DataGateway;
import io.freshpipe.server.gateway.GatewayClients;
import io.freshpipe.server.json.Json;
import java.util.Objects;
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
    RoutingTable cached = GatewayClients.findCachedTable(client);
    if (cached != null && isSufficient.test(cached)) {
      return CompletableFuture.completedFuture(cached);
    }
    return client
        .refreshRouting(isSufficient)
        .copy()
        .orTimeout(REFRESH_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionally(
            _ -> {
              throw ApiException.unavailable(
                  "this node cannot get the cluster's metadata; see GET /readyz, or use another node");
            });
  }

  /** Returns a stream, or fails with 404 if it is unknown or does not declare {@code source}. */
  static CompletableFuture<StreamSchema> getStream(
      DataGateway node, FreshpipeClient client, String name, @Nullable String source) {
    return getTable(
            client,
            table ->
                findProblem(table.catalog(), name, source) == null
                    && !node.isStreamDropped(
                        Objects.requireNonNull(table.catalog().findStream(name)).id()))
        .thenApply(
            table -> {
              String problem = findProblem(table.catalog(), name, source);
              if (problem != null) {
                throw ApiException.notFound(problem);
              }
              return Objects.requireNonNull(table.catalog().findStream(name));
            });
  }

  /** Returns a table's stream, or fails with 404. */
  static CompletableFuture<StreamSchema> getTableSchema(
      DataGateway node, FreshpipeClient client, String name) {
    return getTable(
            client,
            routing -> {
              StreamSchema table = routing.catalog().findTable(name);
              return table != null && !node.isStreamDropped(table.id());
            })
        .thenApply(
            routing -> {
              try {
                return routing.catalog().requireTable(name);
              } catch (IllegalArgumentException e) {
                throw ApiException.notFound(String.valueOf(e.getMessage()));
              }
            });
  }

  private static @Nullable String findProblem(
      Catalog catalog, String name, @Nullable String source) {
    StreamSchema schema = catalog.findStream(name);
    if (schema == null) {
      return "unknown stream '"
          + Json.abbreviateText(name)
          + "'; the streams are "
          + catalog.listStreamNames();
    }
    if (schema.isTable()) {
      return TableSchema.describeUseAsStream(name);
    }
    return source == null || schema.sources().contains(source)
        ? null
        : schema.describeUndeclaredSource(Json.abbreviateText(source));
  }
}
