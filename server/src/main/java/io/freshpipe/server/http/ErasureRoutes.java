package io.freshpipe.server.http;

import io.freshpipe.core.control.AdminCommand;
import io.freshpipe.core.control.AdminResult;
import io.freshpipe.core.control.ErasureCommand;
import io.freshpipe.core.control.ErasureRepeater;
import io.freshpipe.core.erasure.SharedKeyFields;
import io.freshpipe.core.objects.AcceptedLosses;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.ErasureProgress;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.server.gateway.NodeGateway;
import io.freshpipe.server.objects.BackupService;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The routes that erase a key or a lost object's events, and show an erasure's state. */
final class ErasureRoutes {
  private final NodeGateway node;
  private final @Nullable BackupService backups;
  private final SecureRandom random = new SecureRandom();

  ErasureRoutes(NodeGateway node, @Nullable BackupService backups) {
    this.node = node;
    this.backups = backups;
  }

  void addRoutes(Router router) {
    router.addRoute(HttpMethod.POST, "/v1/erasures", this::eraseKey);
    router.addRoute(HttpMethod.POST, "/v1/lost-objects", this::acceptObjectLoss);
    router.addRoute(
        HttpMethod.GET,
        "/v1/erasures/{id}",
        request ->
            CompletableFuture.completedFuture(
                describeErasure(request.getLong("id", 1, Long.MAX_VALUE))));
  }

  private CompletableFuture<ApiResponse> eraseKey(ApiRequest request) {
    if (backups == null && node.hasAdoptedStore()) {
      throw ApiException.unavailable(
          "the cluster has an object store, but this node's configuration has no object_store, so a restore would undo the erasure; add it, or use another node");
    }
    JsonObjectReader body =
        JsonObjectReader.parseBody(request.body(), List.of("entity", "key", "urgent"));
    String entity = body.getString("entity");
    String key = body.getString("key");
    boolean isUrgent = body.hasProperty("urgent") && body.getBoolean("urgent");
    if (entity.equals(AcceptedLosses.ENTITY)) {
      throw new ApiException(HttpResponseStatus.BAD_REQUEST, "unknown entity");
    }
    return eraseUnderEntities(List.of(entity), key, isUrgent);
  }

  /**
   * Erases {@code key} under the last of {@code entities}, and then under each other entity that
   * shares a key field. The answer has the last erasure, which is complete no earlier than the
   * others.
   */
  private CompletableFuture<ApiResponse> eraseUnderEntities(
      List<String> entities, String key, boolean isUrgent) {
    // The batch that the last erasure starts takes the others too.
    boolean startsBatch = isUrgent && findNextEntity(entities, key).isEmpty();
    AdminCommand.Erase command =
        new AdminCommand.Erase(
            entities.getLast(), key, startsBatch, random.nextLong(), random.nextLong());
    return submitErasure(
        command,
        () ->
            confirmErasure(command)
                .thenCompose(
                    erasureId ->
                        // Only now is the catalog known to have every key that preceded the
                        // request.
                        findNextEntity(entities, key)
                            .map(entity -> Stream.concat(entities.stream(), Stream.of(entity)))
                            .map(next -> eraseUnderEntities(next.toList(), key, isUrgent))
                            .orElseGet(
                                () ->
                                    CompletableFuture.completedFuture(
                                        describeErasure(erasureId, entities)))));
  }

  private Optional<String> findNextEntity(List<String> entities, String key) {
    return SharedKeyFields.listEntities(node.getCatalog(), entities.getFirst(), key).stream()
        .filter(entity -> !entities.contains(entity))
        .findFirst();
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
    AdminCommand.Erase command =
        new AdminCommand.Erase(
            AcceptedLosses.ENTITY, objectKey, true, random.nextLong(), random.nextLong());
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
              return submitErasure(
                  command,
                  () ->
                      CompletableFuture.completedFuture(
                          describeErasure(findErasure(command).id())));
            });
  }

  private CompletableFuture<ApiResponse> submitErasure(
      AdminCommand.Erase command, Supplier<CompletableFuture<ApiResponse>> onCommitted) {
    return node.submitCommand(command)
        .thenCompose(
            result ->
                result.status() == AdminResult.Status.OK
                    ? onCommitted.get()
                    : CompletableFuture.completedFuture(AdminRoutes.createResponse(result)));
  }

  private Erasure findErasure(AdminCommand.Erase command) {
    return node.getCatalog().getErasures().entries().stream()
        .filter(erasure -> erasure.surrogate() == command.surrogate())
        .findFirst()
        .orElseThrow(
            () ->
                ApiException.unavailable(
                    "the erasure is committed, but this node has not received it; erase the key again"));
  }

  /** Returns the erasure's id. */
  private CompletableFuture<Long> confirmErasure(AdminCommand.Erase command) {
    Erasure erasure = findErasure(command);
    CompletableFuture<Void> stored =
        backups == null
            ? CompletableFuture.allOf()
            : backups.storeErasure(erasure, ErasureCommand.findStoredKey(command, erasure));
    return stored.handleAsync(
        (_, failure) -> {
          if (failure != null) {
            throw ApiException.unavailable(
                "the key is erased, but a restore could undo that; erase it again once the object store and the key's partition answer: "
                    + failure.getMessage());
          }
          return erasure.id();
        },
        CompletableFuture.delayedExecutor(2 * Erasure.TIME_MARGIN_MILLIS, TimeUnit.MILLISECONDS));
  }

  private ApiResponse describeErasure(long id) {
    return describeErasure(id, List.of());
  }

  private ApiResponse describeErasure(long id, List<String> entities) {
    Catalog catalog = node.getCatalog();
    Erasures erasures = catalog.getErasures();
    Optional<Erasure> erasure =
        erasures.entries().stream().filter(each -> each.id() == id).findFirst();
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
    for (Erasure erasure : catalog.getErasures().entries()) {
      long batchId = ErasureRepeater.computeMinBatchId(catalog, erasure);
      if (batchId > progress.purgedId()) {
        countsByState.merge(getState(progress, batchId), 1L, Long::sum);
      }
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
