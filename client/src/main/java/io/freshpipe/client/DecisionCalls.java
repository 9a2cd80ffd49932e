package io.freshpipe.client;

import io.freshpipe.client.routing.RoutingCore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Passes decisions from the callers' threads to the event loop, and limits how many wait. A timeout
 * starts at the call. Thread-safe.
 */
final class DecisionCalls {
  static final int MAX_PENDING_COUNT = 100_000;

  /** A shorter queue is cheap to drain, even after a pause of the event loop. */
  private static final int MIN_REFUSING_QUEUE_LENGTH = 1024;

  private final NettyDriver driver;
  private final Semaphore readPermits = new Semaphore(MAX_PENDING_COUNT);
  private final Semaphore writePermits = new Semaphore(MAX_PENDING_COUNT);
  private final AtomicInteger queuedCount = new AtomicInteger();
  // No queued call is older.
  private volatile long queueStartNanos;

  DecisionCalls(NettyDriver driver) {
    this.driver = driver;
  }

  /** Submits a decision on {@code event}, or only its reads if that is null. */
  CompletableFuture<DecisionContext> submitDecision(
      @Nullable EncodedEvent event, boolean isRetry, List<KeyRead> reads, ReadOptions options) {
    List<KeyRead> copy = List.copyOf(reads);
    long calledNanos = System.nanoTime();
    Semaphore permits = event == null ? readPermits : writePermits;
    if (queuedCount.get() >= MIN_REFUSING_QUEUE_LENGTH
        && calledNanos - queueStartNanos > options.timeout().toNanos()) {
      return refuseCall(event, copy, "its queue of calls is longer than their timeout");
    } else if (!permits.tryAcquire()) {
      return refuseCall(event, copy, "it has the limit of " + MAX_PENDING_COUNT + " pending calls");
    }
    if (queuedCount.getAndIncrement() == 0) {
      queueStartNanos = calledNanos;
    }
    return driver.submit(
        future -> {
          queuedCount.decrementAndGet();
          queueStartNanos = calledNanos;
          driver
              .getCore()
              .decide(
                  event,
                  isRetry,
                  copy,
                  options,
                  System.nanoTime() - calledNanos,
                  context -> {
                    future.complete(context);
                    permits.release();
                  });
        },
        permits::release);
  }

  /** Waits until no decision with an event is pending. An interrupt stays pending. */
  void awaitWrites(long timeoutNanos) {
    boolean wasInterrupted = Thread.interrupted();
    try {
      if (writePermits.tryAcquire(MAX_PENDING_COUNT, timeoutNanos, TimeUnit.NANOSECONDS)) {
        writePermits.release(MAX_PENDING_COUNT);
      }
    } catch (InterruptedException e) {
      wasInterrupted = true;
    }
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private static CompletableFuture<DecisionContext> refuseCall(
      @Nullable EncodedEvent event, List<KeyRead> reads, String cause) {
    return CompletableFuture.completedFuture(
        RoutingCore.createRefusal(event != null, reads, "the client is overloaded: " + cause));
  }
}
