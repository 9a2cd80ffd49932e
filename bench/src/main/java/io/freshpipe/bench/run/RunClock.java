package io.freshpipe.bench.run;

import java.util.concurrent.locks.LockSupport;

/** Monotonic nanoseconds since the start of a run. */
final class RunClock {
  private final long originNanos = System.nanoTime();

  long getNanos() {
    return System.nanoTime() - originNanos;
  }

  void sleepUntil(long nanos) throws InterruptedException {
    for (long remaining = nanos - getNanos(); remaining > 0; remaining = nanos - getNanos()) {
      LockSupport.parkNanos(remaining);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }
}
