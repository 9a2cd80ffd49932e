package io.freshpipe.bench.run;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/** Counts the requests in flight, so that a phase can wait for its last response. Thread-safe. */
final class PendingRequests {
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);

  private final AtomicInteger count = new AtomicInteger();

  int getCount() {
    return count.get();
  }

  void addRequest() {
    count.incrementAndGet();
  }

  void removeRequest() {
    count.decrementAndGet();
  }

  /** Waits until none is in flight. Every request has a shorter timeout than this wait. */
  void awaitResponses(String kind) throws InterruptedException {
    awaitResponses(kind, () -> {});
  }

  /** Also runs {@code pollAction} during and after the wait. */
  void awaitResponses(String kind, Runnable pollAction) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (count.get() > 0) {
      if (System.nanoTime() - startNanos > DRAIN_TIMEOUT.toNanos()) {
        throw new IllegalStateException(
            "the client did not complete "
                + count
                + " "
                + kind
                + " within "
                + DRAIN_TIMEOUT.toSeconds()
                + " s");
      }
      pollAction.run();
      Thread.sleep(1);
    }
    pollAction.run();
  }
}
