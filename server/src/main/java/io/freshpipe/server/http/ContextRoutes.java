package io.freshpipe.server.http;

import io.freshpipe.client.Consistency;
import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.Features;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.Limits;
import io.freshpipe.client.OnStale;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.core.metadata.report.ReadCounts;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.message.ReadArguments;
import io.freshpipe.server.gateway.DataGateway;
import io.freshpipe.server.gateway.GatewayClients;
import io.freshpipe.server.gateway.RequestMemory;
import io.freshpipe.server.security.Role;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/**
 * The route that reads a decision's context.
 *
 * <p>The client's bound holds at the instant when it delivers the answer. That is after the request
 * arrived and before the response is written, so it is passed on unchanged.
 */
final class ContextRoutes {
  private static final List<String> REQUEST_PROPERTIES =
      List.of(
          "reads",
          "write",
          "request",
          "max_staleness_ms",
          "on_stale",
          "timeout_ms",
          "consistency",
          "fallback",
          "session_token");
  private static final List<String> READ_PROPERTIES =
      List.of("view", "table", "key", "version", "features");
  private static final int MAX_TIMEOUT_MILLIS = 120_000;

  /** The usual heap of an answer's decoded values, for each byte of its encoded features. */
  private static final long VALUE_BYTES_PER_BYTE = 2;

  /** The same with the buffers of its JSON. */
  private static final long HEAP_BYTES_PER_BYTE = 6;

  private final DataGateway node;
  private final GatewayClients clients;
  private final RequestMetrics metrics;
  private final Executor workers;
  private final RequestMemory memory;
  private final DecodedBodies bodies;
  private final HeapBudget.Account encodingBytes;
  private final Semaphore keyPermits = new Semaphore(HttpLimits.MAX_PENDING_READ_KEYS);

  /**
   * What an answer needs from its request.
   *
   * @param tables the names that were read as tables
   */
  record AnswerOptions(RequestSession session, Set<String> tables, JsonMapper mapper) {}

  ContextRoutes(
      DataGateway node,
      GatewayClients clients,
      RequestMetrics metrics,
      Executor workers,
      RequestMemory memory) {
    this.node = node;
    this.memory = memory;
    bodies = new DecodedBodies(memory);
    encodingBytes = memory.getBudget().getAccount(HeapShare.UNENCODED_ANSWERS);
    clients.setMaxPendingAnswerBytes(memory.getBudget().getBytes(HeapShare.PENDING_ANSWERS));
    this.workers = workers;
    this.clients = clients;
    this.metrics = metrics;
  }

  void addRoutes(Router router) {
    router.addRoute(HttpMethod.POST, "/v1/context", this::readContext);
  }

  CompletableFuture<ApiResponse> readContext(ApiRequest request) {
    return bodies.parseBody(request, REQUEST_PROPERTIES, body -> readContext(request, body));
  }

  private CompletableFuture<ApiResponse> readContext(ApiRequest request, JsonObjectReader body) {
    if (body.hasProperty("write")) {
      request.caller().requireRole(Role.WRITE);
    }
    DecisionEvent write =
        body.hasProperty("write") ? DecisionEvent.parseWrite(body, request.body()) : null;
    List<JsonObjectReader> readObjects =
        body.getObjects("reads", Limits.MAX_READS_PER_DECISION, READ_PROPERTIES);
    List<KeyRead> reads = readObjects.stream().map(read -> parseRead(read, write != null)).toList();
    if (write != null) {
      request.caller().requireName(write.stream());
    }
    reads.forEach(read -> request.caller().requireName(read.view()));
    Set<String> tables = listTables(readObjects);
    String token = body.hasProperty("session_token") ? body.getString("session_token") : "";
    RequestSession session = RequestSession.openSession(token, node);
    ReadOptions options =
        parseOptions(body, token.isEmpty() ? Consistency.LATEST : Consistency.SESSION)
            .withSession(session.session());
    long valueCount =
        body.countValues("request")
            + body.countValues("write")
            + reads.stream().mapToLong(read -> read.features().size()).sum();
    AnswerOptions answer = new AnswerOptions(session, tables, request.answerMapper());
    return bodies.holdValues(
        request,
        valueCount,
        () ->
            tables.isEmpty()
                ? startReads(request, write, reads, options, answer)
                : requireTables(tables)
                    .thenCompose(_ -> startReads(request, write, reads, options, answer)));
  }

  private static Set<String> listTables(List<JsonObjectReader> reads) {
    Set<String> tables = new HashSet<>(0);
    for (JsonObjectReader read : reads) {
      if (read.hasProperty("table")) {
        if (read.hasProperty("view") || read.hasProperty("version")) {
          throw ApiException.badRequest("a read with 'table' takes neither 'view' nor 'version'");
        }
        tables.add(read.getString("table"));
      }
    }
    return tables;
  }

  private CompletableFuture<Void> requireTables(Set<String> tables) {
    FreshpipeClient client = clients.selectClient();
    return CompletableFuture.allOf(
        tables.stream()
            .map(table -> ClusterRouting.getTableSchema(node, client, table))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<ApiResponse> startReads(
      ApiRequest request,
      @Nullable DecisionEvent write,
      List<KeyRead> reads,
      ReadOptions options,
      AnswerOptions answer) {
    if (!keyPermits.tryAcquire(reads.size())) {
      String reason =
          "the node is at its limit of "
              + HttpLimits.MAX_PENDING_READ_KEYS
              + " keys in pending reads";
      node.recordReads(new ReadCounts(reads.size(), reads.size(), reason));
      throw ApiException.unavailable(reason);
    }
    return CompletableFuture.completedFuture(reads)
        .thenCompose(
            keys ->
                write == null
                    ? clients.selectClient().read(keys, options)
                    : decideOnEvent(request, write, keys, options))
        .thenComposeAsync(context -> encodeOrRefuse(context, answer), request.executor())
        .whenComplete((_, _) -> keyPermits.release(reads.size()));
  }

  private CompletableFuture<DecisionContext> decideOnEvent(
      ApiRequest request, DecisionEvent write, List<KeyRead> reads, ReadOptions options) {
    FreshpipeClient client = clients.selectDecisionClient(request.clientId());
    return ClusterRouting.getStream(node, client, write.stream(), null)
        .thenApply(request.caller()::requireLookups)
        .thenCompose(
            _ -> {
              EncodedEvent event = write.encodeEvent(client);
              metrics.recordUnknownFields(write.stream(), event.getUnknownFieldCount());
              request.checkAge();
              return write.isRetry()
                  ? client.retryDecision(event, reads, options)
                  : client.decide(event, reads, options);
            })
        .thenApply(
            context -> {
              metrics.recordDecision(write.stream(), context);
              return context;
            });
  }

  /** An event may be stored, so an answer that cannot be encoded still has the write's result. */
  CompletableFuture<ApiResponse> encodeOrRefuse(DecisionContext context, AnswerOptions answer) {
    return CompletableFuture.completedFuture(context)
        .thenCompose(_ -> scheduleEncoding(context, answer))
        .exceptionallyCompose(
            failure ->
                mayBeStored(context) && failure.getCause() instanceof ApiException refusal
                    ? CompletableFuture.completedFuture(
                        encodeContext(refuseReads(context, refusal), answer, _ -> {}))
                    : CompletableFuture.failedFuture(failure));
  }

  private static boolean mayBeStored(DecisionContext context) {
    WriteResult write = context.write();
    return write != null && write.status() != WriteStatus.REJECTED;
  }

  private static DecisionContext refuseReads(DecisionContext context, ApiException refusal) {
    ReadCause cause =
        refusal.toResponse().status().equals(HttpResponseStatus.BAD_REQUEST)
            ? ReadCause.INVALID_REQUEST
            : ReadCause.UNAVAILABLE;
    List<ReadResult> results = new ArrayList<>();
    for (ReadResult result : context.results()) {
      results.add(
          result.status() == ReadStatus.REFUSED || result.status() == ReadStatus.SKIPPED
              ? result
              : new ReadResult(
                  result.view(),
                  result.version(),
                  result.key(),
                  ReadStatus.REFUSED,
                  OptionalLong.empty(),
                  0,
                  0,
                  result.partition(),
                  result.nodeId(),
                  Features.EMPTY,
                  cause,
                  refusal.getMessage(),
                  result.group(),
                  false));
    }
    return new DecisionContext(results, context.waitedMillis(), context.write());
  }

  /** Encodes a large answer on a worker, so that it delays no other connection. */
  private CompletableFuture<ApiResponse> scheduleEncoding(
      DecisionContext context, AnswerOptions answer) {
    int byteCount =
        context.results().stream().mapToInt(result -> result.features().getEncodedBytes()).sum();
    if (byteCount <= RequestBody.SMALL_BODY_BYTES) {
      return CompletableFuture.completedFuture(encodeContext(context, answer, _ -> {}));
    }
    long limitBytes = encodingBytes.computeLimitBytes();
    if (encodingBytes.addBytes(byteCount) > limitBytes) {
      encodingBytes.addBytes(-byteCount);
      throw ApiException.unavailable(
          "the node is encoding its limit of " + limitBytes + " bytes of features");
    }
    return memory
        .runRequest(
            HEAP_BYTES_PER_BYTE * byteCount,
            workers,
            reservation ->
                CompletableFuture.supplyAsync(
                    () -> encodeLargeContext(context, answer, byteCount, reservation), workers),
            () ->
                CompletableFuture.failedFuture(
                    ApiException.unavailable(RequestMemory.TIMEOUT_REASON)))
        .whenComplete((_, _) -> encodingBytes.addBytes(-byteCount));
  }

  private ApiResponse encodeLargeContext(
      DecisionContext context,
      AnswerOptions answer,
      int featureBytes,
      RequestMemory.Reservation reservation) {
    try {
      reservation.addBytes(VALUE_BYTES_PER_BYTE * featureBytes);
      return encodeContext(context, answer, reservation::addBytes);
    } catch (RequestMemory.LimitException e) {
      throw ApiException.badRequest(String.valueOf(e.getMessage()));
    }
  }

  static KeyRead parseRead(JsonObjectReader read, boolean hasEvent) {
    boolean usesEventKey = hasEvent && !read.namesProperty("key");
    int version =
        read.hasProperty("version")
            ? read.getInt("version", 1, Integer.MAX_VALUE)
            : Catalog.ACTIVE_VERSION;
    List<@Nullable Object> parts =
        usesEventKey
            ? Collections.<@Nullable Object>singletonList(null)
            : read.getKeyParts("key", 1 + ViewDefinition.MAX_GROUP_PARTS);
    List<String> features =
        read.hasProperty("features")
            ? read.getStrings("features", ReadArguments.MAX_ELEMENTS)
            : List.of();
    try {
      return new KeyRead(
              read.getString(read.hasProperty("table") ? "table" : "view"),
              version,
              (String) parts.getFirst(),
              List.of(),
              features,
              usesEventKey)
          .withGroup(parts.subList(1, parts.size()).toArray());
    } catch (IllegalArgumentException e) {
      throw ApiException.badRequest(String.valueOf(e.getMessage()));
    }
  }

  private static ReadOptions parseOptions(JsonObjectReader body, Consistency defaultConsistency) {
    ReadOptions options =
        ReadOptions.DEFAULT.withConsistency(
            body.hasProperty("consistency")
                ? body.getEnum("consistency", Consistency.class)
                : defaultConsistency);
    if (body.hasProperty("fallback")) {
      options = options.withFallback(body.getEnum("fallback", Consistency.class));
    }
    if (body.hasProperty("request")) {
      options = options.withRequest(body.getMap("request"));
    }
    if (body.hasProperty("max_staleness_ms")) {
      options =
          options.withMaxStaleness(
              Duration.ofMillis(
                  body.getInt("max_staleness_ms", 0, (int) Limits.STALENESS_BUDGET.toMillis())));
    }
    if (body.hasProperty("on_stale")) {
      options = options.withOnStale(body.getEnum("on_stale", OnStale.class));
    }
    if (body.hasProperty("timeout_ms")) {
      options =
          options.withTimeout(Duration.ofMillis(body.getInt("timeout_ms", 1, MAX_TIMEOUT_MILLIS)));
    }
    return options;
  }

  private ApiResponse encodeContext(
      DecisionContext context, AnswerOptions answer, LongConsumer heapCounter) {
    WriteResult write = context.write();
    // An error response has no write result, so it must mean that nothing was stored.
    boolean mayBeStored = mayBeStored(context);
    for (ReadResult result : mayBeStored ? List.<ReadResult>of() : context.results()) {
      if (result.cause() == ReadCause.UNKNOWN_VIEW) {
        throw ApiException.notFound(String.valueOf(result.error()));
      }
      if (result.cause() == ReadCause.INVALID_REQUEST) {
        throw ApiException.badRequest(String.valueOf(result.error()));
      }
    }
    countReads(context.results());
    ReadStatus status = context.getStatus();
    return ApiResponse.createJson(
            status == ReadStatus.REFUSED
                ? HttpResponseStatus.SERVICE_UNAVAILABLE
                : HttpResponseStatus.OK,
            answer.mapper(),
            heapCounter,
            json -> {
              json.writeStringProperty("status", status.name());
              writeBound(json, context.getStalenessBoundMillis());
              json.writeNumberProperty("waited_ms", context.waitedMillis());
              context.results().stream()
                  .filter(result -> result.status() == ReadStatus.REFUSED)
                  .findFirst()
                  .ifPresent(result -> json.writeStringProperty("error", result.error()));
              json.writeStringProperty("session_token", answer.session().toToken());
              if (write != null) {
                json.writeName("write");
                EventRoutes.writeResult(json, write, null);
              }
              json.writeArrayPropertyStart("results");
              for (ReadResult result : context.results()) {
                metrics.recordRead(result.status().name());
                result.stalenessBoundMillis().ifPresent(metrics::recordBound);
                writeResult(json, result, write != null, answer.tables().contains(result.view()));
              }
              json.writeEndArray();
            })
        .withReportsWrite(mayBeStored);
  }

  private void countReads(List<ReadResult> results) {
    int refusedCount = 0;
    String reason = null;
    for (ReadResult result : results) {
      if (result.status() == ReadStatus.REFUSED
          && (result.cause() == ReadCause.UNAVAILABLE
              || result.cause() == ReadCause.BOUND_EXCEEDED)) {
        refusedCount++;
        reason = result.error();
      }
    }
    node.recordReads(new ReadCounts(results.size(), refusedCount, reason));
  }

  static void writeResult(
      JsonGenerator json, ReadResult result, boolean hasWrite, boolean isTable) {
    json.writeStartObject();
    json.writeStringProperty(isTable ? "table" : "view", result.view());
    if (!isTable && result.version() != Catalog.ACTIVE_VERSION) {
      json.writeNumberProperty("version", result.version());
    }
    if (result.group().isEmpty()) {
      json.writeStringProperty("key", result.key());
    } else {
      json.writeArrayPropertyStart("key");
      json.writeString(result.key());
      result.group().forEach(json::writePOJO);
      json.writeEndArray();
    }
    json.writeStringProperty("status", result.status().name());
    if (hasWrite) {
      json.writeBooleanProperty("before_write", result.beforeWrite());
    }
    writeBound(json, result.stalenessBoundMillis());
    if (result.status() == ReadStatus.FRESH || result.status() == ReadStatus.STALE) {
      json.writeNumberProperty("evaluated_at", result.evaluatedAt());
      json.writeNumberProperty("partition", result.partition());
      json.writeNumberProperty("offset", result.offset());
      if (hasWrite) {
        json.writeBooleanProperty("has_request_fields", result.features().hasRequestFields());
      }
      if (result.features().isTableRow()) {
        json.writeBooleanProperty("exists", result.exists());
      }
      json.writePOJOProperty("features", result.features().getValues());
      if (!result.features().getIncompleteFeatures().isEmpty()) {
        json.writePOJOProperty("incomplete_features", result.features().getIncompleteFeatures());
      }
      if (!result.features().getErrors().isEmpty()) {
        json.writePOJOProperty("feature_errors", result.features().getErrors());
      }
    }
    ReadCause cause = result.cause();
    if (cause != null) {
      json.writeStringProperty("cause", cause.name());
      json.writeStringProperty(
          result.status() == ReadStatus.REFUSED ? "error" : "warning", result.error());
    } else if (result.error() != null) {
      json.writeStringProperty("error", result.error());
    }
    json.writeEndObject();
  }

  private static void writeBound(JsonGenerator json, OptionalLong boundMillis) {
    boundMillis.ifPresent(bound -> json.writeNumberProperty("staleness_bound_ms", bound));
  }
}
