package io.freshpipe.client.routing;

/**
 * Detects that most of a source's events have met a condition for a second. That tells a change of
 * the source's clock from single events that are late or wrongly dated.
 */
final class MajorityRun {
  private static final long MIN_RUN_MILLIS = 1000;

  // The run's matching events minus its other events; 0 without a run.
  private long surplusCount;
  private long runStartMillis;
  private long firstEventTime;
  private long minLeadMillis;

  /** Returns whether the event completes a run. */
  boolean addEvent(boolean isMatch, long eventTime, long nowMillis) {
    return addEvent(isMatch, eventTime, nowMillis, /* isResend= */ eventTime == firstEventTime);
  }

  /**
   * An event with {@code isResend} shows nothing about the source's clock, and completes no run.
   */
  boolean addEvent(boolean isMatch, long eventTime, long nowMillis, boolean isResend) {
    if (!isMatch) {
      boolean isExpired = nowMillis - runStartMillis >= 2 * MIN_RUN_MILLIS;
      surplusCount = isExpired ? 0 : Math.max(0, surplusCount - 1);
      return false;
    }
    if (surplusCount++ == 0 || nowMillis < runStartMillis) {
      runStartMillis = nowMillis;
      firstEventTime = eventTime;
      minLeadMillis = Long.MAX_VALUE;
    }
    minLeadMillis = Math.min(minLeadMillis, eventTime - nowMillis);
    if (!isResend && nowMillis - runStartMillis >= MIN_RUN_MILLIS) {
      surplusCount = 0;
      return true;
    }
    return false;
  }

  /** Returns the least lead over cluster time among the last run's matching events. */
  long getMinLeadMillis() {
    return minLeadMillis;
  }
}
