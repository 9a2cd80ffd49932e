package io.freshpipe.core.base.runtime;

import java.util.concurrent.TimeUnit;

/**
 * The share of time in which an event loop is not asleep: it runs, or it waits for a CPU. Near 1,
 * requests queue for the loop, however little CPU time it gets.
 */
public final class LoopLoad {
  private static final long MIN_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final double SMOOTHING_NANOS = 500e6;

  // Between these shares of time in which the loop runs, its own work comes to explain its delays.
  private static final double MIN_BUSY_SHARE = 0.5;
  private static final double MAX_BUSY_SHARE = 0.6;

  /** A loop that waits for a CPU half as long as it runs owes all of its delays to others. */
  private static final double FULL_WAIT_RATIO = 0.5;

  private final NodeClock clock;
  private long sampledNanos;
  private long sampledAwakeNanos;
  private volatile double load;
  private long cpuSampledNanos;
  private long sampledCpuNanos;
  private double runningShare;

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

  /** Takes a sample of the loop's total CPU time. */
  public void updateRunningShare(long cpuNanos, long nowNanos) {
    long elapsedNanos = Math.max(1, nowNanos - cpuSampledNanos);
    double sample = (double) (cpuNanos - sampledCpuNanos) / elapsedNanos;
    runningShare -= (sample - runningShare) * Math.expm1(-elapsedNanos / SMOOTHING_NANOS);
    cpuSampledNanos = nowNanos;
    sampledCpuNanos = cpuNanos;
  }

  /**
   * Returns the part of a delay on this loop that other threads may have caused. A busy loop that
   * rarely waits for a CPU is late by its own work, so slowing them would not help it.
   */
  public long computeForeignDelayNanos(long delayNanos) {
    double running = Math.min(runningShare, load);
    if (running <= MIN_BUSY_SHARE) {
      return delayNanos;
    }
    double idleFraction = (MAX_BUSY_SHARE - running) / (MAX_BUSY_SHARE - MIN_BUSY_SHARE);
    double waitFraction = (load - running) / running / FULL_WAIT_RATIO;
    return (long) (delayNanos * Math.min(1, Math.max(idleFraction, waitFraction)));
  }

  /** Returns the mean of about the last half second, from 0 to 1. Any thread may call this. */
  public double getLoad() {
    return load;
  }
}
