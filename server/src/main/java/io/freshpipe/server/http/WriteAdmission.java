package io.freshpipe.server.http;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Limits the bytes of large write requests in progress, before any is parsed. An overload then
 * waits as raw bodies, and is refused at no cost. Thread-safe.
 *
 * <p>Waiting requests start in order of virtual finish time, as in fair queueing. A connection has
 * one request at a time, so connections get similar bytes whatever their batch sizes.
 */
final class WriteAdmission {
  private final long maxActiveBytes;
  private final Duration maxWait;
  private final PriorityQueue<Waiter> waiters =
      new PriorityQueue<>(Comparator.comparingLong(Waiter::virtualFinishTime));
  private long activeBytes;
  // The bytes that each waiting connection would have had under exactly equal shares.
  private long virtualTime;

  private record Waiter(
      int byteCount, long virtualFinishTime, CompletableFuture<Boolean> isAdmitted) {}

  WriteAdmission(long maxActiveBytes, Duration maxWait) {
    this.maxActiveBytes = maxActiveBytes;
    this.maxWait = maxWait;
  }

  /**
   * Runs {@code write} on {@code executor} once admitted, or fails with 503 after the maximum wait.
   */
  <T> CompletableFuture<T> submitWrite(
      int byteCount, Executor executor, Supplier<CompletableFuture<T>> write) {
    Waiter waiter;
    synchronized (this) {
      waiter = new Waiter(byteCount, virtualTime + byteCount, new CompletableFuture<>());
      waiters.add(waiter);
    }
    releaseBytes(0);
    return waiter
        .isAdmitted()
        .completeOnTimeout(false, maxWait.toNanos(), TimeUnit.NANOSECONDS)
        .thenCompose(
            isAdmitted -> {
              if (!isAdmitted) {
                throw ApiException.unavailable(
                    "writes exceed the node's capacity: the request waited "
                        + maxWait.toMillis()
                        + " ms; nothing was applied, so resend it");
              }
              return runWrite(byteCount, executor, write);
            });
  }

  private <T> CompletableFuture<T> runWrite(
      int byteCount, Executor executor, Supplier<CompletableFuture<T>> write) {
    CompletableFuture<T> result =
        CompletableFuture.completedFuture(write).thenComposeAsync(Supplier::get, executor);
    // A write that waits for a stalled partition must not keep the other requests out. So
    // its bytes expire, and at least maxActiveBytes are admitted in each fifth of the maximum wait.
    long leaseNanos = maxWait.toNanos() / 5 * Math.max(1, byteCount / maxActiveBytes);
    var _ =
        result
            .copy()
            .orTimeout(leaseNanos, TimeUnit.NANOSECONDS)
            .whenComplete((_, _) -> releaseBytes(byteCount));
    return result;
  }

  private void releaseBytes(int byteCount) {
    List<Waiter> admitted = new ArrayList<>();
    synchronized (this) {
      activeBytes -= byteCount;
      while (activeBytes < maxActiveBytes && !waiters.isEmpty()) {
        Waiter waiter = waiters.remove();
        if (!waiter.isAdmitted().isDone()) {
          activeBytes += waiter.byteCount();
          virtualTime += Math.ceilDiv(waiter.byteCount(), waiters.size() + 1);
          admitted.add(waiter);
        }
      }
    }
    for (Waiter waiter : admitted) {
      if (!waiter.isAdmitted().complete(true)) {
        releaseBytes(waiter.byteCount());
      }
    }
  }
}
