package io.freshpipe.server.http;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.core.base.freshness.SourceWatermarks;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.Barrier;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.SourcePart;
import io.freshpipe.protocol.message.SourceProgress;
import io.freshpipe.server.gateway.NodeGateway;
import io.freshpipe.server.json.Json;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The routes that issue barriers, and take and list declared sources' watermarks. */
final class SourceRoutes {
  private final NodeGateway node;
  private final FreshpipeClient client;

  SourceRoutes(NodeGateway node, FreshpipeClient client) {
    this.node = node;
    this.client = client;
  }

  void addRoutes(Router router) {
    router.addRoute(
        HttpMethod.GET, "/v1/streams/{stream}/sources/{source}/barrier", this::issueBarrier);
    router.addRoute(
        HttpMethod.POST, "/v1/streams/{stream}/sources/{source}/watermark", this::reportWatermark);
    router.addRoute(HttpMethod.GET, "/v1/sources", _ -> listSources());
  }

  private CompletableFuture<ApiResponse> issueBarrier(ApiRequest request) {
    String source = request.getString("source");
    return ClusterRouting.getStream(node, client, request.getString("stream"), source)
        .thenCompose(stream -> client.fetchBarrier(stream.id(), source))
        .thenApply(response -> encodeAnswer(response, /* isReport= */ false));
  }

  private CompletableFuture<ApiResponse> reportWatermark(ApiRequest request) {
    String source = request.getString("source");
    JsonObjectReader body =
        JsonObjectReader.parseBody(
            request.body(),
            List.of("event_time", "barrier", "partitions", "partition_count", "key_count"));
    return ClusterRouting.getStream(node, client, request.getString("stream"), source)
        .thenCompose(
            stream -> {
              String barrierRoute =
                  "GET /v1/streams/%s/sources/%s/barrier".formatted(stream.name(), source);
              return client.reportSource(
                  stream.id(), source, readProgress(body, stream, barrierRoute));
            })
        .thenApply(response -> encodeAnswer(response, /* isReport= */ true));
  }

  private SourceProgress readProgress(
      JsonObjectReader body, StreamSchema stream, String barrierRoute) {
    Map<Integer, Long> lowerTimes = new HashMap<>();
    Map<Integer, Barrier> olderBarriers = new HashMap<>();
    int lastPartition = client.getRoutingTable().replicas().size() - 1;
    for (JsonObjectReader entry :
        body.getOptionalObjects(
            "partitions",
            PartitionedWatermark.MAX_LISTED_PARTITIONS,
            List.of("partition", "event_time", "barrier"))) {
      int partition = entry.getInt("partition", 0, lastPartition);
      if (entry.hasProperty("barrier")) {
        Barrier barrier = readBarrier(entry, barrierRoute);
        if (!olderBarriers.computeIfAbsent(partition, _ -> barrier).equals(barrier)) {
          throw ApiException.badRequest("'partitions' has two barriers for partition " + partition);
        }
      }
      if (entry.hasProperty("event_time") || !entry.hasProperty("barrier")) {
        lowerTimes.merge(partition, entry.getTime("event_time"), Math::min);
      }
    }
    int partitionCount =
        body.hasProperty("partition_count")
            ? body.getInt("partition_count", 1, ClusterMetadata.MAX_PARTITION_COUNT)
            : 0;
    // A result's node may have had another catalog, so a different count is no error.
    int keyCount =
        body.hasProperty("key_count")
                && body.getInt("key_count", 0, Integer.MAX_VALUE) == stream.countWrittenKeys()
            ? stream.countWrittenKeys()
            : SourceProgress.UNKNOWN_KEY_COUNT;
    return new SourceProgress(
        SourcePart.WHOLE,
        new PartitionedWatermark<>(body.getTime("event_time"), lowerTimes, partitionCount),
        readBarrier(body, barrierRoute),
        olderBarriers,
        partitionCount,
        keyCount);
  }

  private static Barrier readBarrier(JsonObjectReader object, String barrierRoute) {
    String step =
        "; take one from "
            + barrierRoute
            + " or from the last report's answer, and report it once all input that existed then is acknowledged";
    if (!object.hasProperty("barrier")) {
      throw ApiException.badRequest("property 'barrier' is required" + step);
    }
    String token = object.getString("barrier");
    try {
      return Barrier.fromToken(token);
    } catch (IllegalArgumentException e) {
      throw ApiException.badRequest(
          "barrier '" + Json.abbreviateText(token) + "' is malformed" + step);
    }
  }

  private static ApiResponse encodeAnswer(Response response, boolean isReport) {
    if (response instanceof Response.Failure failure) {
      return ApiResponse.createError(
          failure.code() == ErrorCode.INVALID_REQUEST
              ? HttpResponseStatus.BAD_REQUEST
              : HttpResponseStatus.SERVICE_UNAVAILABLE,
          failure.message());
    }
    Response.SourceWatermark answer = (Response.SourceWatermark) response;
    return ApiResponse.createJson(
        json -> {
          json.writeStringProperty("barrier", answer.barrier().toToken());
          if (isReport) {
            // After a hedge, the answering node may not have heard of any report.
            json.writePOJOProperty(
                "event_time",
                answer.watermark().equals(SourceProgress.NO_EVENT_TIMES)
                    ? null
                    : answer.eventTime());
          }
          if (isReport && !answer.isBarrierAccepted()) {
            json.writeStringProperty(
                "warning",
                "the report may have had no effect: the node that issued its barrier did not answer, has restarted or is of another cluster; continue with the new barrier");
          }
        });
  }

  /** Returns whether the source's age is part of any view's bound. */
  static boolean hasView(Catalog catalog, SourceWatermarks.Status source) {
    StreamSchema stream = catalog.findStream(source.stream());
    return stream != null
        && catalog.views().stream()
            .flatMap(view -> view.definition().features().stream())
            .anyMatch(feature -> feature.streamId() == stream.id());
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
                        json.writeBooleanProperty("over_budget", source.isLagging());
                        json.writePOJOProperty("lagging_partitions", source.laggingPartitions());
                        json.writeBooleanProperty("has_view", hasView(node.getCatalog(), source));
                        json.writeEndObject();
                      }
                      json.writeEndArray();
                    }));
  }
}
