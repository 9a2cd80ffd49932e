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
    return admitRequest(nowNanos, BURST_NANOS);
  }

  /**
   * Like {@link #admitRequest}, but leaves half of the burst to the other requests. A client
   * resends a refused read far more often than a write, so reads would otherwise take every permit.
   */
  public boolean admitRead(long nowNanos) {
    return admitRequest(nowNanos, Math.max(intervalNanos, BURST_NANOS / 2)) == 0;
  }

  private long admitRequest(long nowNanos, long burstNanos) {
    while (true) {
      long end = endNanos.get();
      long backlogNanos = Math.max(0, end - nowNanos) + intervalNanos;
      if (backlogNanos > burstNanos) {
        return backlogNanos - burstNanos;
      }
      if (endNanos.compareAndSet(end, nowNanos + backlogNanos)) {
        return 0;
      }
    }
  }
}
