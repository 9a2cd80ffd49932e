package io.freshpipe.server.http;

import io.freshpipe.client.Explanation;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.HistoryScan;
import io.freshpipe.client.KeyRead;
import io.freshpipe.protocol.message.ErrorCode;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The route that computes a past answer again. */
final class ExplainRoutes {
  private static final int TIMEOUT_SECONDS = 25;
  private static final int MAX_CONCURRENT_COUNT = 4;
  private static final List<String> PROPERTIES =
      List.of("view", "version", "key", "offset", "evaluated_at", "features", "request");

  private final FreshpipeClient client;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_COUNT);

  ExplainRoutes(FreshpipeClient client) {
    this.client = client;
  }

  void addRoutes(Router router) {
    router.addRoute(HttpMethod.POST, "/v1/explain", this::explainAnswer);
  }

  private CompletableFuture<ApiResponse> explainAnswer(ApiRequest request) {
    JsonObjectReader body = JsonObjectReader.parseBody(request.body(), PROPERTIES);
    KeyRead read = ContextRoutes.parseRead(body, false);
    long offset = body.getOffset("offset");
    long evaluatedAt = body.getTime("evaluated_at");
    Map<String, @Nullable Object> fields =
        body.hasProperty("request") ? body.getMap("request") : Collections.emptyMap();
    CompletableFuture<ApiResponse> response = new CompletableFuture<>();
    Thread thread =
        Thread.startVirtualThread(
            () -> {
              var _ =
                  response.completeAsync(
                      () -> computeResponse(read, offset, evaluatedAt, fields), Runnable::run);
            });
    CompletableFuture.delayedExecutor(TIMEOUT_SECONDS, TimeUnit.SECONDS).execute(thread::interrupt);
    return response;
  }

  private ApiResponse computeResponse(
      KeyRead read, long offset, long evaluatedAt, Map<String, @Nullable Object> fields) {
    try {
      permits.acquire();
      try {
        Explanation explanation = client.explain(read, offset, evaluatedAt, fields);
        return ApiResponse.createJson(
            json -> explanation.toProperties().forEach(json::writePOJOProperty));
      } finally {
        permits.release();
      }
    } catch (IllegalArgumentException e) {
      throw ApiException.badRequest(String.valueOf(e.getMessage()));
    } catch (HistoryScan.ScanException e) {
      String message = String.valueOf(e.getMessage());
      throw e.getCode() == ErrorCode.INVALID_REQUEST
          ? ApiException.badRequest(message)
          : ApiException.unavailable(message);
    } catch (InterruptedException e) {
      throw ApiException.unavailable(
          "the key's history was not read within "
              + TIMEOUT_SECONDS
              + " s; 'freshpipe explain' has no time limit");
    }
  }
}
