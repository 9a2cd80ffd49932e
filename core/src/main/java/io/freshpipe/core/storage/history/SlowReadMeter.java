package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.NodeClock;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Adds the duration of each slow read to {@code totalNanos}. Thread-safe. */
record SlowReadMeter(NodeClock clock, LongAdder totalNanos) {
  /** A random read takes a healthy SSD or network volume less than this. */
  private static final long SLOW_READ_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  long startRead() {
    return clock.getMonotonicNanos();
  }

  void finishRead(long startNanos) {
    long durationNanos = clock.getMonotonicNanos() - startNanos;
    if (durationNanos > SLOW_READ_NANOS) {
      totalNanos.add(durationNanos);
    }
  }
}
