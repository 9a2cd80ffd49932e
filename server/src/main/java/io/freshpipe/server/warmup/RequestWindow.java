package io.freshpipe.server.warmup;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Limits the requests in flight, and counts those that succeed. Thread-safe. */
final class RequestWindow {
  private static final int MAX_PENDING_COUNT = 64;

  private final Semaphore permits = new Semaphore(MAX_PENDING_COUNT);
  private final AtomicLong successCount = new AtomicLong();

  /** Calls {@code request} unless the window is full. Its result is whether it succeeded. */
  void sendIfFree(Supplier<CompletableFuture<Boolean>> request) {
    if (permits.tryAcquire()) {
      var _ =
          request
              .get()
              .whenComplete(
                  (hasSucceeded, failure) -> {
                    successCount.addAndGet(failure == null && hasSucceeded ? 1 : 0);
                    permits.release();
                  });
    }
  }

  long getSuccessCount() {
    return successCount.get();
  }
}
