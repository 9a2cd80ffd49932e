package io.freshpipe.core.simulation;

/**
 * A limit on a process's CPU time in each period, as a cgroup or a hypervisor sets. Once it is used
 * up, all threads wait for the next period.
 */
final class CpuQuota {
  static final long LOOP_STEP_NANOS = 100_000;
  static final long SLICE_NANOS = 250_000;

  private static final long DEFAULT_PERIOD_NANOS = 100 * Timeline.MILLISECOND;

  private final Timeline timeline;
  private final long periodNanos;
  private final long limitNanos;
  private final boolean isReported;
  private long period;
  private long usedNanos;
  private long previousUsedNanos;

  /** Creates a quota, which shows in the CPU load only if {@code isReported}. */
  CpuQuota(Timeline timeline, double cpuCount, boolean isReported) {
    this(timeline, cpuCount, isReported, DEFAULT_PERIOD_NANOS);
  }

  CpuQuota(Timeline timeline, double cpuCount, boolean isReported, long periodNanos) {
    this.periodNanos = periodNanos;
    this.timeline = timeline;
    this.isReported = isReported;
    limitNanos = (long) (cpuCount * periodNanos);
  }

  /** Returns how long the process is throttled afterwards. */
  long chargeCpuTime(long nanos) {
    long nowNanos = timeline.getNowNanos();
    if (nowNanos / periodNanos > period) {
      previousUsedNanos = usedNanos;
      // A step that exceeds the limit is paid from the following periods.
      usedNanos = Math.max(0, usedNanos - (nowNanos / periodNanos - period) * limitNanos);
      period = nowNanos / periodNanos;
    }
    usedNanos += nanos;
    return usedNanos < limitNanos ? 0 : (period + usedNanos / limitNanos) * periodNanos - nowNanos;
  }

  double getLoad() {
    return isReported ? (double) previousUsedNanos / limitNanos : 0;
  }
}
