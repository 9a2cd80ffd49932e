package io.freshpipe.server.http;

import io.freshpipe.core.operations.backup.BackupRepository;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.server.objects.BackupService;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The routes that create, list and delete backups. */
final class BackupRoutes {
  private final @Nullable BackupService service;

  BackupRoutes(@Nullable BackupService service) {
    this.service = service;
  }

  void addRoutes(Router router) {
    router.addRoute(
        HttpMethod.POST,
        "/v1/backups",
        _ -> encodeResult(requireService().createBackup(), BackupRoutes::writeSummary));
    router.addRoute(
        HttpMethod.GET,
        "/v1/backups",
        _ -> encodeResult(requireService().listBackups(), BackupRoutes::writeSummaries));
    router.addRoute(
        HttpMethod.DELETE,
        "/v1/backups/{id}",
        request ->
            encodeResult(
                requireService().deleteBackup(request.getString("id"), request.getFlag("force")),
                (json, id) -> json.writeStringProperty("message", "deleted backup " + id)),
        "force");
  }

  private BackupService requireService() {
    if (service == null) {
      throw new ApiException(
          HttpResponseStatus.CONFLICT,
          "backups require object_store in every node's configuration");
    }
    return service;
  }

  private static <T> CompletableFuture<ApiResponse> encodeResult(
      CompletableFuture<T> result, BiConsumer<JsonGenerator, T> encoder) {
    return result
        .thenApply(value -> ApiResponse.createJson(json -> encoder.accept(json, value)))
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    switch (failure.getCause()) {
                      case IllegalArgumentException e ->
                          ApiException.badRequest(String.valueOf(e.getMessage()));
                      case Exception e
                          when e instanceof IOException || e instanceof MalformedDataException ->
                          ApiException.unavailable(String.valueOf(e.getMessage()));
                      case null, default -> failure;
                    }));
  }

  private static void writeSummaries(JsonGenerator json, List<BackupRepository.Summary> backups) {
    json.writeArrayPropertyStart("backups");
    for (BackupRepository.Summary backup : backups) {
      json.writeStartObject();
      writeSummary(json, backup);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeSummary(JsonGenerator json, BackupRepository.Summary backup) {
    json.writeStringProperty("backup_id", backup.id());
    json.writeStringProperty("state", backup.state().name());
    json.writeNumberProperty("time", backup.timeMillis());
    if (backup.problem() != null) {
      json.writeStringProperty("problem", backup.problem());
    }
  }
}
