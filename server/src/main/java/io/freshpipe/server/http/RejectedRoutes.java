package io.freshpipe.server.http;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.core.rejected.RejectedCommand;
import io.freshpipe.core.rejected.RejectedEntry;
import io.freshpipe.core.rejected.RejectedResult;
import io.freshpipe.core.rejected.RejectedStore;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import tools.jackson.core.JsonGenerator;

/** The routes that list and remove a stream's invalid Kafka records. */
final class RejectedRoutes {
  private static final String PATH = "/v1/streams/{stream}/rejected";

  private final NodeGateway node;
  private final FreshpipeClient client;

  RejectedRoutes(NodeGateway node, FreshpipeClient client) {
    this.node = node;
    this.client = client;
  }

  void addRoutes(Router router) {
    router.addRoute(HttpMethod.GET, PATH, this::listRecords, "after_id");
    router.addRoute(HttpMethod.DELETE, PATH, this::clearRecords, "through_id");
  }

  private CompletableFuture<ApiResponse> listRecords(ApiRequest request) {
    return readPage(request, request.getOptionalLong("after_id", 0, Long.MAX_VALUE, 0))
        .thenApplyAsync(RejectedRoutes::encodePage, request.executor());
  }

  /** Limits the command to existing ids, so that a delayed copy of it removes no later entry. */
  private CompletableFuture<ApiResponse> clearRecords(ApiRequest request) {
    long throughId = request.getOptionalLong("through_id", 0, Long.MAX_VALUE, Long.MAX_VALUE);
    return readPage(request, Long.MAX_VALUE)
        .thenCompose(
            page ->
                submitCommand(
                    new RejectedCommand.ClearEntries(
                        page.usage().streamId(), Math.min(throughId, page.usage().lastId()))))
        .thenApply(
            _ ->
                ApiResponse.createJson(
                    json ->
                        json.writeStringProperty("message", "the rejected records are removed")));
  }

  private CompletableFuture<RejectedResult.Page> readPage(ApiRequest request, long afterId) {
    return ClusterRouting.getStream(node, client, request.getString("stream"), null)
        .thenCompose(stream -> submitCommand(new RejectedCommand.ListEntries(stream.id(), afterId)))
        .thenApply(RejectedResult.Page.class::cast);
  }

  private CompletableFuture<RejectedResult> submitCommand(RejectedCommand command) {
    return node.submitRejectedCommand(command)
        .thenApply(
            result -> {
              if (result instanceof RejectedResult.Unavailable unavailable) {
                throw ApiException.unavailable(unavailable.reason());
              }
              return result;
            });
  }

  private static ApiResponse encodePage(RejectedResult.Page page) {
    return ApiResponse.createJson(
        json -> {
          json.writeArrayPropertyStart("records");
          page.entries().forEach(entry -> writeEntry(json, entry));
          json.writeEndArray();
          json.writeBooleanProperty(
              "has_more",
              !page.entries().isEmpty() && page.entries().getLast().id() < page.usage().lastId());
          json.writeNumberProperty("record_count", page.usage().recordCount());
          json.writeNumberProperty("size_bytes", page.usage().sizeBytes());
          json.writeNumberProperty("limit_bytes", RejectedStore.MAX_STREAM_BYTES);
        });
  }

  private static void writeEntry(JsonGenerator json, RejectedEntry entry) {
    byte[] value = entry.record().value();
    String text = new String(value, StandardCharsets.UTF_8);
    json.writeStartObject();
    json.writeNumberProperty("id", entry.id());
    json.writeNumberProperty("rejected_at", entry.storedAtMillis());
    json.writeStringProperty("client_id", entry.record().clientId());
    json.writeStringProperty("reason", entry.record().reason());
    json.writeStringProperty("value", text);
    if (!Arrays.equals(text.getBytes(StandardCharsets.UTF_8), value)) {
      json.writeBinaryProperty("value_base64", value);
    }
    json.writeEndObject();
  }
}
