package io.freshpipe.server.http;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.core.base.freshness.SourceWatermarks;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.core.node.NodeMetrics;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.server.gateway.GatewayClients;
import io.freshpipe.server.gateway.NodeGateway;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import tools.jackson.core.JsonGenerator;

/** The routes for status, health, metrics and the API description. */
final class MonitoringRoutes {
  private final NodeGateway node;
  private final FreshpipeClient client;
  private final RequestMetrics requestMetrics;
  private final Executor workers;

  /**
   * Creates the routes. Answers that grow with the partition count are encoded on {@code workers}.
   */
  MonitoringRoutes(
      NodeGateway node, FreshpipeClient client, RequestMetrics requestMetrics, Executor workers) {
    this.node = node;
    this.client = client;
    this.requestMetrics = requestMetrics;
    this.workers = workers;
  }

  void addRoutes(Router router) {
    router.addRoute(
        HttpMethod.GET,
        "/v1/status",
        request ->
            node.getClusterStatus(
                    request.getOptionalLong("condensed", 0, 1, 0) == 1
                        ? ClusterStatus.Detail.CONDENSED
                        : ClusterStatus.Detail.FULL)
                .thenCombineAsync(
                    node.listSources(),
                    (status, sources) ->
                        ApiResponse.createJson(
                            json ->
                                writeStatus(
                                    json, status, sources, request.caller().maySeeAllKeys())),
                    workers),
        "condensed");
    router.addRoute(
        HttpMethod.GET,
        "/v1/views",
        _ ->
            node.getClusterStatus(ClusterStatus.Detail.VIEWS)
                .thenApplyAsync(
                    status ->
                        ApiResponse.createJson(json -> StatusEncoder.writeViews(json, status)),
                    workers));
    router.addRoute(
        HttpMethod.GET,
        "/healthz",
        _ ->
            node.getUnreadyReason()
                .thenApply(_ -> ApiResponse.createText(HttpResponseStatus.OK, "ok\n")));
    router.addRoute(
        HttpMethod.GET,
        "/readyz",
        _ -> node.getUnreadyReason().thenApply(MonitoringRoutes::encodeReadiness));
    router.addRoute(
        HttpMethod.GET,
        "/metrics",
        _ -> node.collectMetrics().thenApplyAsync(this::encodeMetrics, workers));
    ApiResponse description = ApiResponse.loadResource("openapi.yaml", "application/yaml");
    router.addRoute(
        HttpMethod.GET, "/v1/openapi.yaml", _ -> CompletableFuture.completedFuture(description));
  }

  private void writeStatus(
      JsonGenerator json,
      ClusterStatus status,
      List<SourceWatermarks.Status> sources,
      boolean includesKeys) {
    StatusEncoder.writeStatus(json, status, sources, includesKeys);
    StatusEncoder.writeRekeys(json, node.getCatalog());
    StatusEncoder.writeTables(json, node.getCatalog());
    ErasureRoutes.writeUnfinishedErasures(json, node.getCatalog());
    RoutingTable table = GatewayClients.findCachedTable(client);
    json.writeNumberProperty(
        "partition_count", table == null ? status.partitions().size() : table.replicas().size());
  }

  private static ApiResponse encodeReadiness(Optional<String> unreadyReason) {
    return unreadyReason
        .map(reason -> ApiResponse.createError(HttpResponseStatus.SERVICE_UNAVAILABLE, reason))
        .orElseGet(() -> ApiResponse.createText(HttpResponseStatus.OK, "ready\n"));
  }

  private ApiResponse encodeMetrics(NodeMetrics sample) {
    List<MetricSnapshot> snapshots =
        new ArrayList<>(NodeMetricsEncoder.encodeSample(sample, node.getCatalog()));
    snapshots.addAll(requestMetrics.collectSnapshots());
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(body, new MetricSnapshots(snapshots));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new ApiResponse(
        HttpResponseStatus.OK,
        PrometheusTextFormatWriter.CONTENT_TYPE,
        body.toByteArray(),
        Map.of());
  }
}
