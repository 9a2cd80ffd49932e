package io.freshpipe.server.http;

import io.freshpipe.core.base.erasure.SharedKeyFields;
import io.freshpipe.core.controller.ErasureRepeater;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.storage.objects.AcceptedLosses;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.ErasureProgress;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.server.gateway.NodeGateway;
import io.freshpipe.server.objects.BackupService;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The routes that erase keys or a lost object's events, and show an erasure's state. */
final class ErasureRoutes {
  private static final int MAX_KEY_COUNT = 10_000;

  private final NodeGateway node;
  private final @Nullable BackupService backups;
  private final ErasureBatcher batcher;

  ErasureRoutes(NodeGateway node, @Nullable BackupService backups) {
    this.node = node;
    this.backups = backups;
    batcher = new ErasureBatcher(node);
  }

  void addRoutes(Router router) {
    router.addRoute(HttpMethod.POST, "/v1/erasures", this::eraseKeys);
    router.addRoute(HttpMethod.POST, "/v1/lost-objects", this::acceptObjectLoss);
    router.addRoute(
        HttpMethod.GET,
        "/v1/erasures/{id}",
        request ->
            CompletableFuture.completedFuture(
                describeErasure(request.getLong("id", 1, Long.MAX_VALUE))));
  }

  private CompletableFuture<ApiResponse> eraseKeys(ApiRequest request) {
    if (backups == null && node.hasAdoptedStore()) {
      throw ApiException.unavailable(
          "the cluster has an object store, but this node's configuration has no object_store, so a restore would undo the erasure; add it, or use another node");
    }
    JsonObjectReader body =
        JsonObjectReader.parseBody(request.body(), List.of("entity", "key", "keys", "urgent"));
    String entity = body.getString("entity");
    if (body.hasProperty("key") == body.hasProperty("keys")) {
      throw ApiException.badRequest("the request needs either the property 'key' or 'keys'");
    }
    List<String> keys =
        body.hasProperty("key")
            ? List.of(body.getString("key"))
            : body.getStrings("keys", MAX_KEY_COUNT);
    boolean isUrgent = body.hasProperty("urgent") && body.getBoolean("urgent");
    if (entity.equals(AcceptedLosses.ENTITY)) {
      throw new ApiException(HttpResponseStatus.BAD_REQUEST, "unknown entity");
    }
    return eraseUnderEntities(new ErasureRequest(entity, keys, isUrgent), entity, keys);
  }

  /** A request's keys, and those that it has submitted under each entity so far. */
  private final class ErasureRequest {
    final String entity;
    final List<String> keys;
    final boolean isUrgent;
    final Map<String, Set<String>> submittedKeysByEntity = new LinkedHashMap<>();

    ErasureRequest(String entity, List<String> keys, boolean isUrgent) {
      this.entity = entity;
      this.keys = keys;
      this.isUrgent = isUrgent;
    }

    /** Returns, by each entity that shares a key field, the keys that are not yet submitted. */
    SequencedMap<String, List<String>> findRemainingKeys() {
      Catalog catalog = node.getCatalog();
      SequencedMap<String, List<String>> keysByEntity = new LinkedHashMap<>();
      for (String key : keys) {
        for (String other : SharedKeyFields.listEntities(catalog, entity, key)) {
          if (!submittedKeysByEntity.getOrDefault(other, Set.of()).contains(key)) {
            keysByEntity.computeIfAbsent(other, _ -> new ArrayList<>()).add(key);
          }
        }
      }
      return keysByEntity;
    }
  }

  /**
   * Erases {@code keys} under {@code entity}, and then under each other entity that shares a key
   * field. The answer has the last erasure, which is complete no earlier than the others.
   */
  private CompletableFuture<ApiResponse> eraseUnderEntities(
      ErasureRequest request, String entity, List<String> keys) {
    request.submittedKeysByEntity.computeIfAbsent(entity, _ -> new HashSet<>()).addAll(keys);
    // The batch that the last erasure starts takes the others too.
    boolean startsBatch = request.isUrgent && request.findRemainingKeys().isEmpty();
    return submitErasures(
        entity,
        keys,
        startsBatch,
        erasures ->
            confirmErasures(erasures, keys)
                .thenCompose(
                    _ -> {
                      // Only now is the catalog known to have every key that preceded the request.
                      Map.Entry<String, List<String>> next =
                          request.findRemainingKeys().firstEntry();
                      return next == null
                          ? CompletableFuture.completedFuture(
                              describeErasure(
                                  erasures.getLast().id(), request.submittedKeysByEntity.keySet()))
                          : eraseUnderEntities(request, next.getKey(), next.getValue());
                    }));
  }

  private CompletableFuture<ApiResponse> acceptObjectLoss(ApiRequest request) {
    String objectKey =
        JsonObjectReader.parseBody(request.body(), List.of("object")).getString("object");
    Optional<Erasure> accepted =
        AcceptedLosses.findErasure(node.getCatalog().getErasures(), objectKey);
    if (accepted.isPresent()) {
      return CompletableFuture.completedFuture(describeErasure(accepted.get().id()));
    }
    if (backups == null) {
      throw new ApiException(
          HttpResponseStatus.BAD_REQUEST, "this node's configuration has no object_store");
    }
    return backups
        .isUnknownSegment(objectKey)
        .exceptionally(
            failure -> {
              throw ApiException.unavailable("cannot look up the object: " + failure.getMessage());
            })
        .thenCompose(
            isUnknown -> {
              if (isUnknown) {
                throw new ApiException(
                    HttpResponseStatus.BAD_REQUEST,
                    "history has no object " + objectKey + "; pass the key that status names");
              }
              return submitErasures(
                  AcceptedLosses.ENTITY,
                  List.of(objectKey),
                  /* isUrgent= */ true,
                  erasures ->
                      CompletableFuture.completedFuture(describeErasure(erasures.getFirst().id())));
            });
  }

  private CompletableFuture<ApiResponse> submitErasures(
      String entity,
      List<String> keys,
      boolean isUrgent,
      Function<List<Erasure>, CompletableFuture<ApiResponse>> onCommitted) {
    return batcher
        .eraseKeys(entity, keys, isUrgent)
        .thenCompose(
            outcome ->
                outcome.result().status() == AdminResult.Status.OK
                    ? onCommitted.apply(outcome.erasures())
                    : CompletableFuture.completedFuture(
                        AdminRoutes.createResponse(outcome.result())));
  }

  private CompletableFuture<Void> confirmErasures(List<Erasure> erasures, List<String> keys) {
    CompletableFuture<Void> stored =
        backups == null ? CompletableFuture.allOf() : backups.storeErasures(erasures, keys);
    return stored.handleAsync(
        (_, failure) -> {
          if (failure != null) {
            throw ApiException.unavailable(
                "the key is erased, but a restore could undo that; erase it again once the object store and the key's partition answer: "
                    + failure.getMessage());
          }
          return null;
        },
        CompletableFuture.delayedExecutor(2 * Erasure.TIME_MARGIN_MILLIS, TimeUnit.MILLISECONDS));
  }

  private ApiResponse describeErasure(long id) {
    return describeErasure(id, List.of());
  }

  private ApiResponse describeErasure(long id, Collection<String> entities) {
    Catalog catalog = node.getCatalog();
    Erasures erasures = catalog.getErasures();
    Optional<Erasure> erasure =
        erasures.selectIds(id - 1, id).values().stream().flatMap(List::stream).findFirst();
    if (id > erasures.progress().expiredId() && erasure.isEmpty()) {
      throw new ApiException(HttpResponseStatus.NOT_FOUND, "this node knows no erasure " + id);
    }
    long batchId = erasure.map(each -> ErasureRepeater.computeMinBatchId(catalog, each)).orElse(id);
    return ApiResponse.createJson(
        json -> {
          json.writeNumberProperty("erasure_id", id)
              .writeStringProperty("state", getState(erasures.progress(), batchId));
          if (entities.size() > 1) {
            json.writeArrayPropertyStart("entities");
            entities.forEach(json::writeString);
            json.writeEndArray();
          }
        });
  }

  /** Writes the number of erasures in each state before {@code COMPLETE}. */
  static void writeUnfinishedErasures(JsonGenerator json, Catalog catalog) {
    ErasureProgress progress = catalog.getErasures().progress();
    Map<String, Long> countsByState = new TreeMap<>();
    for (List<Erasure> erasures : catalog.getErasures().selectIds(0, Long.MAX_VALUE).values()) {
      long minBatchId = ErasureRepeater.computeMinBatchId(catalog, erasures.getFirst());
      erasures.reversed().stream()
          .map(erasure -> Math.max(erasure.id(), minBatchId))
          .takeWhile(batchId -> batchId > progress.purgedId())
          .forEach(batchId -> countsByState.merge(getState(progress, batchId), 1L, Long::sum));
    }
    json.writeArrayPropertyStart("erasures");
    countsByState.forEach(
        (state, count) ->
            json.writeStartObject()
                .writeStringProperty("state", state)
                .writeNumberProperty("count", count)
                .writeEndObject());
    json.writeEndArray();
  }

  private static String getState(ErasureProgress progress, long id) {
    if (id <= progress.rebuiltId()) {
      return id <= progress.purgedId() ? "COMPLETE" : "PURGING";
    }
    if (id <= progress.batchId()) {
      return id <= progress.rewrittenId() ? "REBUILDING" : "REWRITING";
    }
    return "PENDING";
  }
}
