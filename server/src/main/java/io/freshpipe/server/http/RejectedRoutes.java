package io.freshpipe.server.http;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.rejected.RejectedCommand;
import io.freshpipe.core.rejected.RejectedResult;
import io.freshpipe.core.rejected.RejectedStore;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.rejected.RejectedEntry;
import io.freshpipe.protocol.rejected.RejectedPage;
import io.freshpipe.protocol.rejected.RejectedQuery;
import io.freshpipe.protocol.rejected.RejectedRecord;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import tools.jackson.core.JsonGenerator;

/**
 * The routes that list and remove a stream's invalid Kafka records. Any partition can have some.
 * Those of releases before 0.3.0 are in the metadata group, and have the lowest ids.
 */
final class RejectedRoutes {
  private static final String PATH = "/v1/streams/{stream}/rejected";
  private static final int MAX_CONCURRENT_QUERIES = 32;

  private static final WriteOptions WRITE_OPTIONS =
      WriteOptions.DEFAULT.withTimeout(Duration.ofSeconds(5));

  private final NodeGateway node;
  private final FreshpipeClient client;

  RejectedRoutes(NodeGateway node, FreshpipeClient client) {
    this.node = node;
    this.client = client;
  }

  void addRoutes(Router router) {
    router.addRoute(HttpMethod.GET, PATH, this::listRecords, "after_id");
    router.addRoute(HttpMethod.DELETE, PATH, this::clearRecords, "through_id", "max_count");
  }

  /** One query of all partitions. The first few answers narrow the ids that the others list. */
  private final class Listing {
    private final StreamSchema stream;
    private final RejectedQuery query;
    private final List<EncodedEvent> markers = new ArrayList<>();
    private RejectedPage page;

    Listing(StreamSchema stream, RejectedQuery query, RejectedPage firstPage) {
      this.stream = stream;
      this.query = query;
      page = firstPage;
    }

    CompletableFuture<Listing> queryPartitions(int start, Executor executor) {
      int end =
          Math.min(
              start + Math.clamp(start, 4, MAX_CONCURRENT_QUERIES),
              client.getRoutingTable().replicas().size());
      RejectedQuery narrowed =
          new RejectedQuery(
              stream.id(),
              query.afterId(),
              Math.min(query.maxListedId(), page.maxListedId()),
              query.maxCountedId());
      CompletableFuture<Void> merged = CompletableFuture.completedFuture(null);
      for (int partition : IntStream.range(start, end).toArray()) {
        merged =
            merged.thenAcceptBothAsync(
                client.listRejectedRecords(partition, narrowed),
                (_, response) -> addAnswer(partition, response),
                executor);
      }
      return start >= end
          ? CompletableFuture.completedFuture(this)
          : merged.thenCompose(_ -> queryPartitions(end, executor));
    }

    private void addAnswer(int partition, Response response) {
      if (response instanceof Response.Failure failure) {
        throw ApiException.unavailable("partition " + partition + ": " + failure.message());
      }
      Response.RejectedRecords answer = (Response.RejectedRecords) response;
      page = page.mergeWith(answer.page());
      if (answer.page().recordCount() > 0) {
        markers.add(
            client
                .createRejectedRecordEncoder(stream, partition)
                .encodeMarker(answer.page().lastId(), answer.offset()));
      }
    }
  }

  private CompletableFuture<ApiResponse> listRecords(ApiRequest request) {
    long afterId = request.getOptionalLong("after_id", 0, Long.MAX_VALUE, 0);
    return queryCluster(
            request,
            streamId -> new RejectedQuery(streamId, afterId, Long.MAX_VALUE, Long.MAX_VALUE))
        .thenApply(listing -> encodePage(listing.page));
  }

  private CompletableFuture<ApiResponse> clearRecords(ApiRequest request) {
    long throughId = request.getOptionalLong("through_id", 0, Long.MAX_VALUE, Long.MAX_VALUE);
    long maxCount = request.getOptionalLong("max_count", 0, Long.MAX_VALUE, Long.MAX_VALUE);
    return queryCluster(request, streamId -> RejectedQuery.createCount(streamId, throughId))
        .thenCompose(
            listing -> {
              if (listing.page.recordCount() > maxCount) {
                throw new ApiException(
                    HttpResponseStatus.CONFLICT,
                    "nothing was removed: %d records have an id up to %d, but max_count is %d; list them again"
                        .formatted(listing.page.recordCount(), throughId, maxCount));
              }
              return submitCommand(new RejectedCommand.ClearEntries(listing.stream.id(), throughId))
                  .thenCompose(_ -> client.write(listing.markers, WRITE_OPTIONS));
            })
        .thenApply(RejectedRoutes::encodeRemoval);
  }

  private CompletableFuture<Listing> queryCluster(
      ApiRequest request, IntFunction<RejectedQuery> queryFactory) {
    return ClusterRouting.getStream(node, client, request.getString("stream"), null)
        .thenCompose(
            stream -> {
              RejectedQuery query = queryFactory.apply(stream.id());
              return queryMetadataGroup(query)
                  .thenCompose(
                      page ->
                          new Listing(stream, query, page).queryPartitions(0, request.executor()));
            });
  }

  private CompletableFuture<RejectedPage> queryMetadataGroup(RejectedQuery query) {
    return submitCommand(new RejectedCommand.ListEntries(query.streamId(), query.afterId()))
        .thenApply(RejectedResult.Page.class::cast)
        .thenApply(
            stored -> {
              RejectedStore.Usage usage = stored.usage();
              // This store gains no entry, so the removal of a part of it needs no count.
              return usage.lastId() > query.maxCountedId()
                  ? new RejectedPage(List.of(), query.maxListedId(), 0, 0, 0)
                  : new RejectedPage(
                      stored.entries(),
                      query.maxListedId(),
                      usage.lastId(),
                      usage.recordCount(),
                      usage.sizeBytes());
            });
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

  private static ApiResponse encodeRemoval(List<WriteResult> markerResults) {
    for (WriteResult result : markerResults) {
      if (!result.isAcknowledged()) {
        throw ApiException.unavailable("some records may remain: " + result.error());
      }
    }
    return ApiResponse.createJson(
        json -> json.writeStringProperty("message", "the rejected records are removed"));
  }

  private static ApiResponse encodePage(RejectedPage page) {
    return ApiResponse.createJson(
        json -> {
          json.writeArrayPropertyStart("records");
          page.entries().forEach(entry -> writeEntry(json, entry));
          json.writeEndArray();
          json.writeBooleanProperty("has_more", page.hasMore());
          json.writeNumberProperty("record_count", page.recordCount());
          json.writeNumberProperty("size_bytes", page.sizeBytes());
          json.writeNumberProperty("limit_bytes", RejectedRecord.MAX_VALUE_BYTES);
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
