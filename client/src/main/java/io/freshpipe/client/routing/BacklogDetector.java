package io.freshpipe.client.routing;

/**
 * Tells a client's backlog from its live traffic. A backlog is the late events beyond a few among
 * the current ones, and the part of a burst that is far above the client's recent rate. It is sent
 * apart, and leaders pace it (journal/backlog.md).
 */
final class BacklogDetector {
  private static final long MIN_AGE_MILLIS = 10_000;
  private static final double MAX_LATE_BURST = 256;
  private static final double LATE_EVENTS_PER_CURRENT_EVENT = 0.25;
  private static final double LATE_EVENTS_PER_MILLISECOND = 0.1;

  /** With three keys, these take each replica's event loop about 30 ms. */
  private static final double MIN_CURRENT_BURST = 4096;

  private static final double MIN_CURRENT_EVENTS_PER_MILLISECOND = 10;

  // A client may also catch up on a pause of this length, and multiply its rate by this factor.
  private static final double MAX_PAUSE_MILLIS = 500;
  private static final double MAX_RATE_FACTOR = 4;
  private static final double RATE_SMOOTHING_MILLIS = 2000;

  private double allowedLateCount = MAX_LATE_BURST;
  private double allowedCurrentCount = MIN_CURRENT_BURST;
  // The moving mean of the current events a millisecond that were no backlog.
  private double currentRate;
  private long refilledMillis;

  /** Counts an event that is written at {@code nowMillis}, and returns whether it is backlog. */
  boolean classifyEvent(long eventTime, long nowMillis) {
    if (nowMillis > refilledMillis) {
      refillAllowances(nowMillis - refilledMillis);
    }
    refilledMillis = nowMillis;
    boolean isLate = nowMillis - eventTime > MIN_AGE_MILLIS;
    // The debt keeps single events of a backlog from passing as late ones.
    allowedLateCount =
        Math.max(
            -MAX_LATE_BURST,
            Math.min(MAX_LATE_BURST, allowedLateCount)
                + (isLate ? -1 : LATE_EVENTS_PER_CURRENT_EVENT));
    if (isLate) {
      return allowedLateCount < 0;
    }
    if (allowedCurrentCount < 1) {
      return true;
    }
    allowedCurrentCount--;
    currentRate += 1 / RATE_SMOOTHING_MILLIS;
    return false;
  }

  private void refillAllowances(long elapsedMillis) {
    allowedLateCount += elapsedMillis * LATE_EVENTS_PER_MILLISECOND;
    currentRate *= Math.exp(-elapsedMillis / RATE_SMOOTHING_MILLIS);
    allowedCurrentCount =
        Math.min(
            MIN_CURRENT_BURST + MAX_PAUSE_MILLIS * currentRate,
            allowedCurrentCount
                + elapsedMillis
                    * (MIN_CURRENT_EVENTS_PER_MILLISECOND + MAX_RATE_FACTOR * currentRate));
  }
}
