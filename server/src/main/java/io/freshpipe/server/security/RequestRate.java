package io.freshpipe.server.security;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** A limit on one token's requests at this node, which allows a burst of 1 s. Thread-safe. */
public final class RequestRate {
  private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final int maxPerSecond;
  private final long intervalNanos;
  // When the admitted requests would end if each took one interval.
  private final AtomicLong endNanos;

  public RequestRate(int maxPerSecond, long nowNanos) {
    this.maxPerSecond = maxPerSecond;
    intervalNanos = BURST_NANOS / maxPerSecond;
    endNanos = new AtomicLong(nowNanos);
  }

  public int getMaxPerSecond() {
    return maxPerSecond;
  }

  /** Counts a request and returns 0, or returns the time after which one could be admitted. */
  public long admitRequest(long nowNanos) {
    while (true) {
      long end = endNanos.get();
      long backlogNanos = Math.max(0, end - nowNanos) + intervalNanos;
      if (backlogNanos > BURST_NANOS) {
        return backlogNanos - BURST_NANOS;
      }
      if (endNanos.compareAndSet(end, nowNanos + backlogNanos)) {
        return 0;
      }
    }
  }
}
