package io.freshpipe.server.http;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.core.freshness.SourceWatermarks;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.protocol.message.Response;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The routes that take and list declared sources' watermarks. */
final class SourceRoutes {
  private final NodeGateway node;
  private final FreshpipeClient client;

  SourceRoutes(NodeGateway node, FreshpipeClient client) {
    this.node = node;
    this.client = client;
  }

  void addRoutes(Router router) {
    router.addRoute(
        HttpMethod.POST, "/v1/streams/{stream}/sources/{source}/watermark", this::reportWatermark);
    router.addRoute(HttpMethod.GET, "/v1/sources", _ -> listSources());
  }

  private CompletableFuture<ApiResponse> reportWatermark(ApiRequest request) {
    String source = request.getString("source");
    JsonObjectReader body =
        JsonObjectReader.parseBody(request.body(), List.of("event_time", "partitions"));
    return ClusterRouting.getStream(node, client, request.getString("stream"), source)
        .thenCompose(stream -> client.reportSource(stream.id(), source, readWatermark(body)))
        .thenApply(SourceRoutes::encodeReport);
  }

  private PartitionedWatermark<Long> readWatermark(JsonObjectReader body) {
    Map<Integer, Long> lowerTimes = new HashMap<>();
    int lastPartition = client.getRoutingTable().replicas().size() - 1;
    for (JsonObjectReader entry :
        body.getOptionalObjects(
            "partitions",
            PartitionedWatermark.MAX_LISTED_PARTITIONS,
            List.of("partition", "event_time"))) {
      lowerTimes.merge(
          entry.getInt("partition", 0, lastPartition), entry.getTime("event_time"), Math::min);
    }
    return new PartitionedWatermark<>(body.getTime("event_time"), lowerTimes);
  }

  private static ApiResponse encodeReport(Response response) {
    if (response instanceof Response.Failure failure) {
      return ApiResponse.createError(
          failure.code() == ErrorCode.INVALID_REQUEST
              ? HttpResponseStatus.BAD_REQUEST
              : HttpResponseStatus.SERVICE_UNAVAILABLE,
          failure.message());
    }
    long eventTime = ((Response.SourceWatermark) response).eventTime();
    return ApiResponse.createJson(json -> json.writeNumberProperty("event_time", eventTime));
  }

  private CompletableFuture<ApiResponse> listSources() {
    return node.listSources()
        .thenApply(
            sources ->
                ApiResponse.createJson(
                    json -> {
                      json.writeArrayPropertyStart("sources");
                      for (SourceWatermarks.Status source : sources) {
                        json.writeStartObject();
                        json.writeStringProperty("stream", source.stream());
                        json.writeStringProperty("source", source.source());
                        json.writePOJOProperty("event_time", source.eventTime());
                        json.writePOJOProperty("age_ms", source.ageMillis());
                        json.writePOJOProperty("lagging_partitions", source.laggingPartitions());
                        json.writeEndObject();
                      }
                      json.writeEndArray();
                    }));
  }
}
