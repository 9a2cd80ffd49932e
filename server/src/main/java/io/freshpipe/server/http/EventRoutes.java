package io.freshpipe.server.http;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.LookupResult;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.server.gateway.DataGateway;
import io.freshpipe.server.gateway.EventHeap;
import io.freshpipe.server.gateway.GatewayClients;
import io.freshpipe.server.gateway.RequestMemory;
import io.freshpipe.server.gateway.WriteAdmission;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The routes that write a stream's events and a table's rows. */
final class EventRoutes {
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(5);

  private final DataGateway node;
  private final GatewayClients clients;
  private final RequestMetrics metrics;
  private final RequestMemory memory;
  private final WriteFailures failures;
  private final WriteAdmission admission = new WriteAdmission(WRITE_TIMEOUT);

  EventRoutes(
      DataGateway node, GatewayClients clients, RequestMetrics metrics, RequestMemory memory) {
    this.memory = memory;
    this.node = node;
    this.clients = clients;
    this.metrics = metrics;
    failures = new WriteFailures(node);
  }

  void addStreamRoute(Router router) {
    router.addRoute(
        HttpMethod.POST,
        "/v1/streams/{stream}/events",
        this::writeEvents,
        "session_token",
        "source",
        "timeout_ms");
  }

  void addRoutes(Router router) {
    addStreamRoute(router);
    router.addRoute(
        HttpMethod.POST,
        "/v1/tables/{table}/rows",
        this::writeRows,
        "session_token",
        "write_id",
        "timeout_ms");
    router.addRoute(
        HttpMethod.DELETE,
        "/v1/tables/{table}/rows/{key}",
        this::writeRows,
        "version",
        "session_token",
        "write_id",
        "timeout_ms");
  }

  private CompletableFuture<ApiResponse> writeRows(ApiRequest request) {
    RequestSession session = RequestSession.openSession(request.findString("session_token"), node);
    FreshpipeClient client = clients.selectClient();
    return ClusterRouting.getTableSchema(node, client, request.getString("table"))
        .thenCompose(
            table ->
                admitWrite(
                    request,
                    lease ->
                        reserveAndWrite(client, table, Optional.empty(), request, session, lease)));
  }

  private static String getTargetName(ApiRequest request) {
    return Objects.requireNonNullElseGet(
        request.findString("table"), () -> request.getString("stream"));
  }

  CompletableFuture<ApiResponse> writeEvents(ApiRequest request) {
    String source = request.findString("source");
    RequestSession session = RequestSession.openSession(request.findString("session_token"), node);
    FreshpipeClient client = clients.selectClient();
    return ClusterRouting.getStream(node, client, request.getString("stream"), source)
        .thenApply(request.caller()::requireLookups)
        .thenCompose(
            schema ->
                findWatermark(schema, source)
                    .thenCompose(
                        watermark ->
                            admitWrite(
                                request,
                                lease ->
                                    reserveAndWrite(
                                        client, schema, watermark, request, session, lease))));
  }

  private CompletableFuture<ApiResponse> admitWrite(
      ApiRequest request,
      Function<Optional<WriteAdmission.Lease>, CompletableFuture<ApiResponse>> write) {
    if (!WriteAdmission.isRequired(request.body().length)) {
      return CompletableFuture.completedFuture(write)
          .thenComposeAsync(small -> small.apply(Optional.empty()), request.executor());
    }
    long startNanos = System.nanoTime();
    return admission
        .submitWrite(
            request.body().length,
            computeRemainingTimeout(request),
            request.executor(),
            lease -> write.apply(Optional.of(lease)))
        .exceptionally(
            failure -> {
              ApiResponse response =
                  failure.getCause() instanceof WriteAdmission.CapacityException refusal
                      ? ApiException.unavailable(String.valueOf(refusal.getMessage())).toResponse()
                      : ConnectionHandler.describeHandlerFailure(failure);
              if (response.status().equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
                recordBlockedProducer(request, startNanos, "writes exceed the node's capacity");
              }
              return response;
            });
  }

  private CompletableFuture<Optional<PartitionedWatermark<Long>>> findWatermark(
      StreamSchema schema, @Nullable String source) {
    return source == null
        ? CompletableFuture.completedFuture(Optional.empty())
        : node.findSourceWatermark(schema.id(), source);
  }

  private void recordResults(ApiRequest request, List<WriteResult> results, long startNanos) {
    String stream = getTargetName(request);
    String source = request.findString("source");
    if (source != null) {
      metrics.recordLateEvents(
          stream,
          source,
          results.stream()
              .filter(result -> result.late() && result.status() == WriteStatus.ACCEPTED)
              .count());
    }
    results.stream()
        .filter(result -> result.status() == WriteStatus.UNKNOWN)
        .findFirst()
        .ifPresentOrElse(
            result -> recordBlockedProducer(request, startNanos, String.valueOf(result.error())),
            () ->
                failures.recordSuccess(
                    stream,
                    Objects.requireNonNullElse(source, ""),
                    request.body(),
                    System.nanoTime()));
  }

  private void recordBlockedProducer(ApiRequest request, long startNanos, String reason) {
    failures.recordFailure(
        getTargetName(request),
        Objects.requireNonNullElse(request.findString("source"), ""),
        request.body(),
        startNanos,
        System.nanoTime(),
        reason);
  }

  /** Returns what remains of the request's {@code timeout_ms}, or else the default timeout. */
  private static Duration computeRemainingTimeout(ApiRequest request) {
    if (request.findString("timeout_ms") == null) {
      return WRITE_TIMEOUT;
    }
    long timeoutMillis = request.getLong("timeout_ms", 1, WRITE_TIMEOUT.toMillis());
    long waitedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - request.receivedNanos());
    return Duration.ofMillis(Math.max(1, timeoutMillis - waitedMillis));
  }

  private CompletableFuture<ApiResponse> reserveAndWrite(
      FreshpipeClient client,
      StreamSchema schema,
      Optional<PartitionedWatermark<Long>> watermark,
      ApiRequest request,
      RequestSession session,
      Optional<WriteAdmission.Lease> lease) {
    long startNanos = System.nanoTime();
    Supplier<CompletableFuture<ApiResponse>> onTimeout =
        () -> {
          recordBlockedProducer(request, startNanos, RequestMemory.TIMEOUT_REASON);
          return CompletableFuture.completedFuture(
              ApiException.unavailable(
                      RequestMemory.TIMEOUT_REASON + "; nothing was applied, so resend the request")
                  .toResponse());
        };
    return memory.runWrite(
        EventHeap.BYTES_PER_JSON_BYTE * request.body().length,
        computeRemainingTimeout(request),
        request.executor(),
        reservation -> {
          try {
            return writeBatch(client, schema, watermark, request, session, lease, reservation);
          } catch (RequestMemory.LimitException e) {
            throw createTooLargeException(e);
          }
        },
        measurement -> {
          measureBatch(client, schema, request, measurement);
          return onTimeout.get();
        },
        onTimeout);
  }

  private static void measureBatch(
      FreshpipeClient client,
      StreamSchema schema,
      ApiRequest request,
      RequestMemory.Measurement measurement) {
    try {
      var _ =
          new WriteTarget(schema, request)
              .<Long>parseRequest(
                  client,
                  measurement,
                  eventBytes -> {
                    measurement.releaseBytes();
                    return eventBytes;
                  },
                  EventHeap::estimateBytes);
    } catch (RequestMemory.LimitException e) {
      throw createTooLargeException(e);
    }
  }

  private static ApiException createTooLargeException(RequestMemory.LimitException cause) {
    return new ApiException(
        HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, cause.getMessage() + "; no event was applied");
  }

  private CompletableFuture<ApiResponse> writeBatch(
      FreshpipeClient client,
      StreamSchema schema,
      Optional<PartitionedWatermark<Long>> watermark,
      ApiRequest request,
      RequestSession session,
      Optional<WriteAdmission.Lease> lease,
      RequestMemory.Reservation reservation) {
    Duration timeout = computeRemainingTimeout(request);
    WriteTarget target = new WriteTarget(schema, request);
    List<EncodedEvent> events =
        target.parseRequest(
            client, reservation::addBytes, EventHeap::estimateBytes, Function.identity());
    metrics.recordUnknownFields(
        schema.name(), events.stream().mapToLong(EncodedEvent::getUnknownFieldCount).sum());
    // A connection has one request at a time, and concurrent requests have no order.
    WriteOptions options =
        WriteOptions.DEFAULT
            .withProducer(new Object())
            .withSession(session.session())
            .withTimeout(timeout);
    SourceWrite sourceWrite =
        request.findString("source") == null
            ? null
            : new SourceWrite(events, watermark.orElse(null));
    long startNanos = System.nanoTime();
    request.checkAge();
    if (sourceWrite != null) {
      options = options.withKeyListener(sourceWrite);
    }
    return client
        .write(events, lease.isEmpty() ? options : lease.get().trackRecords(events, options))
        .thenApplyAsync(
            results -> {
              List<WriteResult> marked =
                  sourceWrite == null
                      ? target.checkResults(events, results)
                      : sourceWrite.markLateEvents(results);
              recordResults(request, marked, startNanos);
              return encodeResults(schema.name(), marked, session, sourceWrite);
            },
            request.executor());
  }

  private ApiResponse encodeResults(
      String stream,
      List<WriteResult> results,
      RequestSession session,
      @Nullable SourceWrite sourceWrite) {
    boolean needsResend =
        results.stream().anyMatch(result -> result.status() == WriteStatus.UNKNOWN);
    return ApiResponse.createJson(
            needsResend ? HttpResponseStatus.SERVICE_UNAVAILABLE : HttpResponseStatus.OK,
            json -> {
              json.writeArrayPropertyStart("results");
              for (int index = 0; index < results.size(); index++) {
                WriteResult result = results.get(index);
                metrics.recordEvent(stream, result.status().name());
                writeResult(
                    json,
                    result,
                    sourceWrite != null && result.status() == WriteStatus.UNKNOWN
                        ? sourceWrite.describeHold(index)
                        : null);
              }
              json.writeEndArray();
              json.writeStringProperty("session_token", session.toToken());
            })
        .withReportsWrite(true);
  }

  static void writeResult(JsonGenerator json, WriteResult result, SourceWrite.@Nullable Hold hold) {
    json.writeStartObject();
    json.writeStringProperty("status", result.status().name());
    if (result.isAcknowledged()) {
      if (result.sourceTime() != 0) {
        json.writeNumberProperty("source_time", result.sourceTime());
      }
      json.writeObjectPropertyStart("offsets");
      result.offsets().forEach(json::writeNumberProperty);
      json.writeEndObject();
      if (result.conflict()) {
        json.writeBooleanProperty("conflict", true);
      }
      if (result.late()) {
        json.writeBooleanProperty("late", true);
      }
      writeLookups(json, result.lookups());
    } else {
      json.writeStringProperty("error", result.error());
      if (hold != null) {
        json.writePOJOProperty(
            "pending_partitions",
            hold.partitions().stream().map(PartitionKeys::partition).toList());
        json.writeNumberProperty("partition_count", hold.partitions().getFirst().partitionCount());
        json.writeNumberProperty("key_count", hold.keyCount());
      }
    }
    json.writeEndObject();
  }

  private static void writeLookups(JsonGenerator json, Map<String, LookupResult> lookups) {
    if (lookups.isEmpty()) {
      return;
    }
    json.writeObjectPropertyStart("lookups");
    lookups.forEach(
        (field, lookup) -> {
          json.writeObjectPropertyStart(field);
          json.writeStringProperty("status", lookup.status().name());
          lookup
              .stalenessBoundMillis()
              .ifPresent(bound -> json.writeNumberProperty("staleness_bound_ms", bound));
          if (lookup.error() != null) {
            json.writeStringProperty("error", lookup.error());
          }
          json.writeEndObject();
        });
    json.writeEndObject();
  }
}
