package io.freshpipe.core.admission;

import java.util.concurrent.TimeUnit;

/**
 * Tells whether decisions with {@code write} have lately queued for a third of their 100 ms. The
 * other delays let a replay return within a second, but a host that is short of CPU time stays so
 * for longer. See journal/capacity-for-decisions.md.
 */
final class DecisionSlack {
  private static final long MAX_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(32);
  private static final double MAX_SLOW_SHARE = 0.001;

  /** Below this rate, one slow decision counts as if this many had arrived each second. */
  private static final double MIN_RATE = 100;

  private static final double SMOOTHING_SECONDS = 3;

  private final MovingMean rate = new MovingMean();
  private final MovingMean slowRate = new MovingMean();
  private int newCount;
  private int newSlowCount;

  void recordDecision(long queuedNanos) {
    newCount++;
    newSlowCount += queuedNanos > MAX_QUEUE_NANOS ? 1 : 0;
  }

  /** Takes the decisions since the previous call, and returns whether few enough were slow. */
  boolean updateSlack(double elapsedSeconds) {
    rate.addSample(newCount / elapsedSeconds, elapsedSeconds, SMOOTHING_SECONDS);
    slowRate.addSample(newSlowCount / elapsedSeconds, elapsedSeconds, SMOOTHING_SECONDS);
    newCount = 0;
    newSlowCount = 0;
    return slowRate.getMean() <= MAX_SLOW_SHARE * Math.max(MIN_RATE, rate.getMean());
  }
}
