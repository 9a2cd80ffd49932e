package io.freshpipe.core.node;

import java.util.concurrent.TimeUnit;

/** Measures a rate over windows that end at the first query after a few seconds. */
final class RateMeter {
  private static final long MIN_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);

  private long windowStartNanos;
  private long windowCount;
  private long ratePerSecond;

  RateMeter(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  void incrementCount() {
    windowCount++;
  }

  long measureRatePerSecond(long nowNanos) {
    if (nowNanos - windowStartNanos >= MIN_WINDOW_NANOS) {
      ratePerSecond = Math.round(windowCount * 1e9 / (nowNanos - windowStartNanos));
      windowStartNanos = nowNanos;
      windowCount = 0;
    }
    return ratePerSecond;
  }
}
