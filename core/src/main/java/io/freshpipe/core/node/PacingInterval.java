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

  /** The longest interval is 96 ms, a twentieth of the freshness budget. */
  private static final int MAX_DOUBLING_COUNT = 5;

  // The loads above which the shortest and the longest interval are used.
  private static final double FIRST_THRESHOLD = 0.35;
  private static final double LAST_THRESHOLD = 0.68;

  // A node with few writes has CPU time to spend on their latency, so its first threshold is
  // higher. That advantage ends between these live records a second.
  private static final double LIGHT_FIRST_THRESHOLD = 0.60;
  private static final double LIGHT_RECORD_RATE = 10_000;
  private static final double HEAVY_RECORD_RATE = 20_000;

  /** Exceeds the load that one doubling saves, or the interval would alternate. */
  private static final double HYSTERESIS = 0.12;

  /** Where a doubling saves more, a halving is soon reverted. The next one then has this margin. */
  private static final double WIDE_HYSTERESIS = 0.19;

  private static final long REVERSAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The load shows the effect of a change after this time. */
  private static final long MIN_RISE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final long MIN_FALL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * An interval with this many records is never used, since its fixed costs are negligible beside
   * theirs. One with fewer has a threshold that is higher by the square of their fraction.
   */
  private static final double MAX_RECORD_COUNT = 10_000;

  private int doublingCount = -1;
  private long changedNanos;
  private boolean hasFallen;
  private double hysteresis = HYSTERESIS;
  private volatile long intervalNanos;

  /** The live records that the shard, and its whole node, store each second. */
  record RecordRates(long shardRate, long nodeRate) {}

  /** Any thread may call this. */
  long getNanos() {
    return intervalNanos;
  }

  void updateInterval(double load, RecordRates rates, long nowNanos) {
    long elapsedNanos = nowNanos - changedNanos;
    if (elapsedNanos >= MIN_RISE_DELAY_NANOS
        && doublingCount < MAX_DOUBLING_COUNT
        && load > computeThreshold(doublingCount + 1, rates)) {
      setDoublingCount(doublingCount + 1, nowNanos);
    } else if (elapsedNanos >= MIN_FALL_DELAY_NANOS
        && doublingCount >= 0
        && load < computeThreshold(doublingCount, rates) - hysteresis) {
      setDoublingCount(doublingCount - 1, nowNanos);
    }
  }

  /** Returns the load above which the interval with {@code count} doublings is used. */
  private static double computeThreshold(int count, RecordRates rates) {
    double heaviness =
        Math.clamp(
            (rates.nodeRate() - LIGHT_RECORD_RATE) / (HEAVY_RECORD_RATE - LIGHT_RECORD_RATE), 0, 1);
    double first = LIGHT_FIRST_THRESHOLD + heaviness * (FIRST_THRESHOLD - LIGHT_FIRST_THRESHOLD);
    double recordFraction = rates.shardRate() * ((MIN_NANOS << count) / 1e9) / MAX_RECORD_COUNT;
    return first
        + (LAST_THRESHOLD - first) * count / MAX_DOUBLING_COUNT
        + recordFraction * recordFraction;
  }

  private void setDoublingCount(int count, long nowNanos) {
    boolean isReversal =
        hasFallen && count > doublingCount && nowNanos - changedNanos < REVERSAL_NANOS;
    hysteresis = isReversal ? WIDE_HYSTERESIS : HYSTERESIS;
    hasFallen = count < doublingCount;
    doublingCount = count;
    changedNanos = nowNanos;
    intervalNanos = count < 0 ? 0 : MIN_NANOS << count;
  }
}
