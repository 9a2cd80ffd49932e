package io.freshpipe.server.http;

import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.server.gateway.RequestMemory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Counts the heap of JSON bodies while they are parsed, and while their requests wait. */
final class DecodedBodies {
  /** A body of nested empty objects takes this much as a tree and as Java values. */
  private static final long MAX_HEAP_BYTES_PER_BYTE = 64;

  private static final long MAX_PARSING_BYTES =
      JsonObjectReader.MAX_TOKEN_COUNT * JsonObjectReader.HEAP_BYTES_PER_VALUE;

  private final RequestMemory memory;
  private final HeapBudget.Account bodyBytes;
  private final HttpLimits limits;

  DecodedBodies(RequestMemory memory) {
    this.memory = memory;
    bodyBytes = memory.getBudget().getAccount(HeapShare.HTTP_BODIES);
    limits = HttpLimits.createDefault(memory.getBudget());
  }

  /** Passes the parsed body to {@code handler}, which must not keep it beyond the call. */
  @SuppressWarnings("FutureReturnValueIgnored") // The reservation ends before the inner future.
  <T> CompletableFuture<T> parseBody(
      ApiRequest request,
      List<String> properties,
      Function<JsonObjectReader, CompletableFuture<T>> handler) {
    byte[] body = request.body();
    if (body.length <= RequestBody.SMALL_BODY_BYTES) {
      return handler.apply(JsonObjectReader.parseBody(body, properties));
    }
    return memory
        .<CompletableFuture<T>>runRequest(
            Math.min(MAX_PARSING_BYTES, MAX_HEAP_BYTES_PER_BYTE * body.length),
            request.executor(),
            _ ->
                CompletableFuture.completedFuture(
                    handler.apply(JsonObjectReader.parseBody(body, properties))),
            () ->
                CompletableFuture.failedFuture(
                    ApiException.unavailable(RequestMemory.TIMEOUT_REASON)))
        .thenCompose(result -> result);
  }

  /** Runs {@code work}, and until it ends counts {@code valueCount} values as part of the body. */
  <T> CompletableFuture<T> holdValues(
      ApiRequest request, long valueCount, Supplier<CompletableFuture<T>> work) {
    long byteCount = valueCount * JsonObjectReader.HEAP_BYTES_PER_VALUE;
    long bodyLength = request.body().length;
    long limitBytes =
        limits.computeBodyLimitBytes(
            bodyBytes,
            Math.max(bodyLength, Math.min(byteCount, (long) RequestBody.SMALL_BODY_BYTES)));
    // One request may exceed the limit, so that each fits on an idle node.
    if (bodyBytes.addBytes(byteCount) - byteCount > limitBytes) {
      bodyBytes.addBytes(-byteCount);
      throw RequestBody.createLimitException(limitBytes);
    }
    return CompletableFuture.completedFuture(work)
        .thenCompose(Supplier::get)
        .whenComplete((_, _) -> bodyBytes.addBytes(-byteCount));
  }
}
