package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;

import java.util.Arrays;

/**
 * The distribution of the recent round trips that answered a key first. A hedge that wins replaces
 * a slow sample with a fast one, so the delay stays short while hedges help, and otherwise only 1%
 * of the keys are hedged. See journal/hedge-budget.md.
 */
final class RoundTrips {
  private static final int SAMPLE_COUNT = 1024;
  private static final int UPDATE_INTERVAL = 256;
  private static final int HEDGE_PERCENTILE = 99;
  private static final long MIN_HEDGE_DELAY_NANOS = 3 * MILLISECOND;
  private static final long STALL_MARGIN_NANOS = 25 * MILLISECOND;
  private static final long OVERDUE_MARGIN_NANOS = 10 * MILLISECOND;

  // With this share of stalled attempts, a key often needs a third one, so hedges start at the
  // median.
  private static final double MAX_STALLED_SHARE = 0.1;

  private final long[] samples = new long[SAMPLE_COUNT];
  private long addedCount;
  private long medianNanos;
  private long percentileNanos;
  private double stalledShare;

  RoundTrips(long initialMedianNanos) {
    medianNanos = initialMedianNanos;
  }

  void addSample(long nanos) {
    samples[(int) (addedCount++ % SAMPLE_COUNT)] = nanos;
    if (addedCount % UPDATE_INTERVAL == 0 || Long.bitCount(addedCount) == 1) {
      long[] sorted = Arrays.copyOf(samples, (int) Math.min(addedCount, SAMPLE_COUNT));
      Arrays.sort(sorted);
      medianNanos = sorted[sorted.length / 2];
      percentileNanos = sorted[(sorted.length - 1) * HEDGE_PERCENTILE / 100];
    }
  }

  /** Records the round trip of any attempt, including one that another has overtaken. */
  void recordAttempt(long nanos) {
    stalledShare +=
        ((nanos > medianNanos + STALL_MARGIN_NANOS ? 1 : 0) - stalledShare) / (8 * SAMPLE_COUNT);
  }

  long getMedian() {
    return medianNanos;
  }

  long getHedgeDelay() {
    long delay = Math.min(getOverdueDelay(), Math.max(medianNanos * 3 / 2, percentileNanos));
    return Math.max(MIN_HEDGE_DELAY_NANOS, medianNanos + shortenByStalls(delay - medianNanos));
  }

  /** Returns the wait after which a read may use the reserve of the {@link AttemptBudget}. */
  long getOverdueDelay() {
    return Math.max(
        PendingRead.OVERDUE_DELAY_NANOS, shortenByStalls(medianNanos) + OVERDUE_MARGIN_NANOS);
  }

  private long shortenByStalls(long nanos) {
    return (long) (nanos * Math.max(0, 1 - stalledShare / MAX_STALLED_SHARE));
  }
}
