package io.freshpipe.server.objects;

import io.freshpipe.core.operations.backup.RequestRunner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs requests on virtual threads, since each mostly waits for the store. Calls may nest, and
 * share one limit: beyond it, a request runs on its caller's thread.
 */
final class ConcurrentRequests implements RequestRunner {
  static final int MAX_REQUEST_COUNT = 128;

  private final Semaphore threadPermits = new Semaphore(MAX_REQUEST_COUNT);

  /** After a failure, no request starts, and none is interrupted. */
  @Override
  public <T, R> List<R> runRequests(Collection<T> inputs, StoreRequest<T, R> request)
      throws IOException {
    List<CompletableFuture<R>> results = new ArrayList<>();
    AtomicBoolean hasFailed = new AtomicBoolean();
    for (T input : inputs) {
      if (hasFailed.get()) {
        break;
      }
      boolean hasPermit = threadPermits.tryAcquire();
      results.add(
          CompletableFuture.supplyAsync(
              () -> {
                try {
                  return request.apply(input);
                } catch (IOException | RuntimeException e) {
                  hasFailed.set(true);
                  throw new CompletionException(e);
                } finally {
                  threadPermits.release(hasPermit ? 1 : 0);
                }
              },
              hasPermit ? Thread::startVirtualThread : Runnable::run));
    }
    CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .join();
    try {
      return results.stream().map(CompletableFuture::join).toList();
    } catch (CompletionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case null, default -> throw e;
      }
    }
  }
}
