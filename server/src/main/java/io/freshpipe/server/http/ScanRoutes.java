package io.freshpipe.server.http;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.HistoryScan;
import io.freshpipe.client.KeyRead;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.server.gateway.RequestMemory;
import io.freshpipe.server.scan.VersionComparison;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.node.ObjectNode;

/** The routes that scan history: for a past answer, and for a comparison of versions. */
final class ScanRoutes {
  private static final int TIMEOUT_SECONDS = 25;
  private static final int MAX_CONCURRENT_COUNT = 4;
  private static final int MAX_SAMPLE_SIZE = 2000;
  private static final List<String> PROPERTIES =
      List.of("view", "version", "key", "offset", "evaluated_at", "features", "request");

  private final FreshpipeClient client;
  private final Executor workers;
  private final RequestMemory memory;
  private final DecodedBodies bodies;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_COUNT);

  private interface Job {
    ApiResponse computeResponse() throws InterruptedException, ExecutionException;
  }

  ScanRoutes(FreshpipeClient client, Executor workers, RequestMemory memory) {
    this.client = client;
    this.workers = workers;
    this.memory = memory;
    bodies = new DecodedBodies(memory);
  }

  void addRoutes(Router router) {
    router.addRoute(HttpMethod.POST, "/v1/explain", this::explainAnswer);
    router.addRoute(HttpMethod.POST, "/v1/compare", this::compareVersions);
  }

  private CompletableFuture<ApiResponse> explainAnswer(ApiRequest request) {
    return bodies.parseBody(request, PROPERTIES, body -> explainAnswer(request, body));
  }

  private CompletableFuture<ApiResponse> explainAnswer(ApiRequest request, JsonObjectReader body) {
    KeyRead read = ContextRoutes.parseRead(body, false);
    request.caller().requireHistory(read.view(), read.version(), this::getCatalog);
    long offset = body.getOffset("offset");
    long evaluatedAt = body.getTime("evaluated_at");
    Map<String, @Nullable Object> fields =
        body.hasProperty("request") ? body.getMap("request") : Collections.emptyMap();
    Job job =
        () -> {
          Map<String, Object> properties =
              client.explain(read, offset, evaluatedAt, fields).toProperties();
          return encodeResponse(json -> properties.forEach(json::writePOJOProperty));
        };
    return bodies.holdValues(
        request, body.countValues("request") + read.features().size(), () -> startJob(job));
  }

  private ApiResponse encodeResponse(Consumer<JsonGenerator> writeProperties)
      throws InterruptedException, ExecutionException {
    return memory
        .runRequest(
            RequestBody.SMALL_BODY_BYTES,
            workers,
            reservation ->
                CompletableFuture.completedFuture(
                    ApiResponse.createPresizedJson(reservation::addBytes, writeProperties)),
            () ->
                CompletableFuture.<ApiResponse>failedFuture(
                    ApiException.unavailable(RequestMemory.TIMEOUT_REASON)))
        .get();
  }

  private CompletableFuture<ApiResponse> compareVersions(ApiRequest request) {
    JsonObjectReader body =
        JsonObjectReader.parseBody(request.body(), List.of("view", "versions", "sample"));
    String view = body.getString("view");
    List<Integer> versions = body.getInts("versions", 2, 1, Integer.MAX_VALUE);
    int sampleSize =
        body.hasProperty("sample")
            ? body.getInt("sample", 1, MAX_SAMPLE_SIZE)
            : VersionComparison.DEFAULT_SAMPLE_SIZE;
    if (versions.size() < 2) {
      throw ApiException.badRequest(
          "property 'versions' is " + versions + "; expected two numbers");
    }
    versions.forEach(version -> request.caller().requireHistory(view, version, this::getCatalog));
    return startJob(
        () -> {
          ObjectNode result =
              new VersionComparison(_ -> {}).compareVersions(client, view, versions, sampleSize);
          return encodeResponse(json -> result.forEachEntry(json::writePOJOProperty));
        });
  }

  private Catalog getCatalog() {
    return client.getRoutingTable().catalog();
  }

  private CompletableFuture<ApiResponse> startJob(Job job) {
    return CompletableFuture.supplyAsync(
        () -> runJob(job),
        task ->
            CompletableFuture.delayedExecutor(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .execute(Thread.startVirtualThread(task)::interrupt));
  }

  private ApiResponse runJob(Job job) {
    try {
      permits.acquire();
      try {
        return job.computeResponse();
      } finally {
        permits.release();
      }
    } catch (IllegalArgumentException | HistoryScan.ScanException e) {
      throw convertFailure(e);
    } catch (ExecutionException e) {
      throw convertFailure(Objects.requireNonNull(e.getCause()));
    } catch (InterruptedException e) {
      throw ApiException.unavailable(
          "the history was not read within "
              + TIMEOUT_SECONDS
              + " s; the command line has no time limit");
    }
  }

  private static ApiException convertFailure(Throwable failure) {
    boolean isInvalid =
        failure instanceof IllegalArgumentException
            || failure instanceof RequestMemory.LimitException
            || (failure instanceof HistoryScan.ScanException scan
                && scan.getCode() == ErrorCode.INVALID_REQUEST);
    String message = String.valueOf(failure.getMessage());
    return isInvalid ? ApiException.badRequest(message) : ApiException.unavailable(message);
  }
}
