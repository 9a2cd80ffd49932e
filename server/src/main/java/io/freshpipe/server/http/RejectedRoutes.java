package io.freshpipe.server.http;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.base.erasure.InvalidRecordEraser;
import io.freshpipe.core.operations.rejected.RejectedCommand;
import io.freshpipe.core.operations.rejected.RejectedResult;
import io.freshpipe.core.operations.rejected.RejectedStore;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.rejected.RejectedPage;
import io.freshpipe.protocol.rejected.RejectedQuery;
import io.freshpipe.server.gateway.NodeGateway;
import io.freshpipe.server.gateway.RequestMemory;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The routes that list and remove a stream's invalid Kafka records. Any partition can have some.
 * Those of releases before 0.3.0 are in the metadata group, and have the lowest ids.
 */
final class RejectedRoutes {
  private static final String PATH = "/v1/streams/{stream}/rejected";

  private static final WriteOptions WRITE_OPTIONS =
      WriteOptions.DEFAULT.withTimeout(Duration.ofSeconds(5));

  private final NodeGateway node;
  private final FreshpipeClient client;
  private final Executor workers;
  private final RequestMemory memory;

  RejectedRoutes(NodeGateway node, FreshpipeClient client, Executor workers, RequestMemory memory) {
    this.node = node;
    this.client = client;
    this.workers = workers;
    this.memory = memory;
  }

  void addRoutes(Router router) {
    router.addRoute(HttpMethod.GET, PATH, this::listRecords, "after_id");
    router.addRoute(HttpMethod.DELETE, PATH, this::clearRecords, "through_id", "max_count");
  }

  private CompletableFuture<ApiResponse> listRecords(ApiRequest request) {
    long afterId = request.getOptionalLong("after_id", 0, Long.MAX_VALUE, 0);
    return getStream(request)
        .thenCompose(
            stream ->
                listPage(
                    stream,
                    new RejectedQuery(stream.id(), afterId, Long.MAX_VALUE, Long.MAX_VALUE)));
  }

  private CompletableFuture<ApiResponse> listPage(StreamSchema stream, RejectedQuery query) {
    return RejectedPartitions.countRecords(client, workers, query)
        .thenCompose(
            partitions ->
                memory.runRequest(
                    partitions.estimateHeapBytes(),
                    workers,
                    reservation ->
                        queryMetadataGroup(query)
                            .thenApplyAsync(page -> maskKeyFields(stream, page), workers)
                            .thenComposeAsync(partitions::mergePages, workers)
                            .thenApplyAsync(page -> encodePage(page, reservation), workers),
                    () ->
                        CompletableFuture.failedFuture(
                            ApiException.unavailable(RequestMemory.TIMEOUT_REASON))));
  }

  /** The metadata group has an erased key until its batch. */
  private RejectedPage maskKeyFields(StreamSchema stream, RejectedPage page) {
    InvalidRecordEraser eraser =
        new InvalidRecordEraser(
            node.getCatalog().getErasures(), stream, InvalidRecordEraser.NO_SEARCH);
    return new RejectedPage(
        page.entries().stream().map(eraser::eraseEntry).toList(),
        page.maxListedId(),
        page.lastId(),
        page.recordCount(),
        page.sizeBytes());
  }

  private CompletableFuture<ApiResponse> clearRecords(ApiRequest request) {
    long throughId = request.getOptionalLong("through_id", 0, Long.MAX_VALUE, Long.MAX_VALUE);
    long maxCount = request.getOptionalLong("max_count", 0, Long.MAX_VALUE, Long.MAX_VALUE);
    return getStream(request)
        .thenCompose(stream -> clearStream(stream, throughId, maxCount))
        .thenApply(RejectedRoutes::encodeRemoval);
  }

  private CompletableFuture<List<WriteResult>> clearStream(
      StreamSchema stream, long throughId, long maxCount) {
    RejectedQuery query = RejectedQuery.createCount(stream.id(), throughId);
    RejectedCommand removal = new RejectedCommand.ClearEntries(stream.id(), throughId);
    return RejectedPartitions.countRecords(client, workers, query)
        .thenCompose(
            partitions ->
                queryMetadataGroup(query)
                    .thenComposeAsync(partitions::mergePages, workers)
                    .thenAccept(page -> checkCount(page.recordCount(), throughId, maxCount))
                    .thenCompose(_ -> submitCommand(removal))
                    .thenApplyAsync(_ -> encodeMarkers(stream, partitions.getCounts()), workers))
        .thenCompose(markers -> client.write(markers, WRITE_OPTIONS));
  }

  private static void checkCount(long recordCount, long throughId, long maxCount) {
    if (recordCount > maxCount) {
      throw new ApiException(
          HttpResponseStatus.CONFLICT,
          "nothing was removed: %d records have an id up to %d, but max_count is %d; list them again"
              .formatted(recordCount, throughId, maxCount));
    }
  }

  private List<EncodedEvent> encodeMarkers(
      StreamSchema stream, List<Response.RejectedRecords> counts) {
    List<EncodedEvent> markers = new ArrayList<>();
    for (int partition = 0; partition < counts.size(); partition++) {
      Response.RejectedRecords count = counts.get(partition);
      if (count.page().recordCount() > 0) {
        markers.add(
            client
                .createRejectedRecordEncoder(stream, partition)
                .encodeMarker(count.page().lastId(), count.offset()));
      }
    }
    return markers;
  }

  private CompletableFuture<StreamSchema> getStream(ApiRequest request) {
    String name = request.getString("stream");
    return node.getCatalog().findTable(name) == null
        ? ClusterRouting.getStream(node, client, name, null)
        : ClusterRouting.getTableSchema(node, client, name);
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

  private static ApiResponse encodePage(RejectedPage page, RequestMemory.Reservation reservation) {
    try {
      return RejectedPageEncoder.encodePage(page, reservation::addBytes);
    } catch (RequestMemory.LimitException _) {
      throw ApiException.unavailable(
          "the page of records up to id %d exceeds this node's memory for one request; use a node with a larger heap"
              .formatted(page.maxListedId()));
    }
  }
}
