package io.freshpipe.core.runtime;

import java.util.concurrent.TimeUnit;

/**
 * The share of time in which an event loop is not asleep: it runs, or it waits for a CPU. Near 1,
 * requests queue for the loop, however little CPU time it gets.
 */
public final class LoopLoad {
  private static final long MIN_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final double SMOOTHING_NANOS = 500e6;

  private final NodeClock clock;
  private long sampledNanos;
  private long sampledAwakeNanos;
  private volatile double load;

  public LoopLoad(NodeClock clock) {
    this.clock = clock;
  }

  /** Takes a sample if one is due. Only the loop may call this. */
  public void updateLoad(long nowNanos) {
    long elapsedNanos = nowNanos - sampledNanos;
    if (elapsedNanos < MIN_SAMPLE_NANOS) {
      return;
    }
    long awakeNanos = clock.getThreadAwakeNanos();
    if (sampledNanos != 0) {
      double sample = Math.min(1, (double) (awakeNanos - sampledAwakeNanos) / elapsedNanos);
      double previousLoad = load;
      load = previousLoad - (sample - previousLoad) * Math.expm1(-elapsedNanos / SMOOTHING_NANOS);
    }
    sampledNanos = nowNanos;
    sampledAwakeNanos = awakeNanos;
  }

  /** Returns the mean of about the last half second, from 0 to 1. Any thread may call this. */
  public double getLoad() {
    return load;
  }
}
