package io.freshpipe.core.node;

import java.util.concurrent.TimeUnit;

/**
 * The time over which a shard collects work, which trades freshness for CPU time. It is 0 on an
 * idle loop, and doubles in steps as the loop's load rises. See journal/pacing-interval.md.
 *
 * <p>The interval is a rising function of the load, and the load a falling function of the
 * interval, so they have one equilibrium. Each interval divides the longer ones, so shards with
 * different loads still flush at the same instants.
 */
final class PacingInterval {
  private static final long MIN_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  /**
   * The load above which each interval from {@link #MIN_NANOS} on is used. The last is 96 ms, a
   * twentieth of the freshness budget.
   */
  private static final double[] LOAD_THRESHOLDS = {0.30, 0.35, 0.40, 0.50, 0.60, 0.70};

  /** Exceeds the load that one doubling saves, or the interval would alternate. */
  private static final double HYSTERESIS = 0.12;

  /** The load shows the effect of a change after this time. */
  private static final long MIN_RISE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final long MIN_FALL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** With this many records, an interval's fixed costs are negligible beside theirs. */
  private static final long MAX_RECORD_COUNT = 8192;

  private int doublingCount = -1;
  private long changedNanos;
  private volatile long intervalNanos;

  /** Any thread may call this. */
  long getNanos() {
    return intervalNanos;
  }

  /** Takes the loop's load, and the live records that the shard stores each second. */
  void updateInterval(double load, long recordsPerSecond, long nowNanos) {
    long elapsedNanos = nowNanos - changedNanos;
    int nextCount = doublingCount + 1;
    if (elapsedNanos >= MIN_RISE_DELAY_NANOS
        && nextCount < LOAD_THRESHOLDS.length
        && load > LOAD_THRESHOLDS[nextCount]
        && countRecords(nextCount, recordsPerSecond) <= MAX_RECORD_COUNT) {
      setDoublingCount(nextCount, nowNanos);
    } else if (elapsedNanos >= MIN_FALL_DELAY_NANOS
        && doublingCount >= 0
        && (load < LOAD_THRESHOLDS[doublingCount] - HYSTERESIS
            || countRecords(doublingCount, recordsPerSecond) > 1.25 * MAX_RECORD_COUNT)) {
      setDoublingCount(doublingCount - 1, nowNanos);
    }
  }

  private static double countRecords(int doublingCount, long recordsPerSecond) {
    return recordsPerSecond * ((MIN_NANOS << doublingCount) / 1e9);
  }

  private void setDoublingCount(int count, long nowNanos) {
    doublingCount = count;
    changedNanos = nowNanos;
    intervalNanos = count < 0 ? 0 : MIN_NANOS << count;
  }
}
