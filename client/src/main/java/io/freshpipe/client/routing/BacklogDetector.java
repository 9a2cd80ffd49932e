package io.freshpipe.client.routing;

/**
 * Tells a client's backlog from the few late events among its current ones. A backlog is sent
 * apart, and leaders pace it (journal/backlog.md).
 */
final class BacklogDetector {
  private static final long MIN_AGE_MILLIS = 10_000;
  private static final double MAX_LATE_BURST = 256;
  private static final double LATE_EVENTS_PER_CURRENT_EVENT = 0.25;
  private static final double LATE_EVENTS_PER_MILLISECOND = 0.1;

  private double allowedCount = MAX_LATE_BURST;
  private long refilledMillis;

  /** Counts an event that is written at {@code nowMillis}, and returns whether it is backlog. */
  boolean classifyEvent(long eventTime, long nowMillis) {
    boolean isLate = nowMillis - eventTime > MIN_AGE_MILLIS;
    allowedCount += Math.max(0, nowMillis - refilledMillis) * LATE_EVENTS_PER_MILLISECOND;
    refilledMillis = nowMillis;
    // The debt keeps single events of a backlog from passing as late ones.
    allowedCount =
        Math.max(
            -MAX_LATE_BURST,
            Math.min(MAX_LATE_BURST, allowedCount) + (isLate ? -1 : LATE_EVENTS_PER_CURRENT_EVENT));
    return isLate && allowedCount < 0;
  }
}
