package io.freshpipe.client.routing;

import io.freshpipe.protocol.record.RecordTimes;

/**
 * Keeps a declared source's wrongly dated events from advancing its watermark. Future times count
 * only once all events of the last second had one, since the source's own clock is then fast.
 */
public final class FutureEventFilter {
  private static final long MIN_RUN_MILLIS = 1000;

  private long runStartMillis = Long.MAX_VALUE;
  private long firstEventTime;

  /** Returns whether {@code eventTime} is further ahead than a correct clock can be. */
  public static boolean isFuture(long eventTime, long nowMillis) {
    return eventTime > nowMillis + RecordTimes.MAX_ORDER_LEAD_MILLIS;
  }

  /** Returns whether the source's next event may advance the watermark. */
  public boolean checkEvent(long eventTime, long nowMillis) {
    if (!isFuture(eventTime, nowMillis)) {
      runStartMillis = Long.MAX_VALUE;
      return true;
    }
    if (nowMillis < runStartMillis) {
      runStartMillis = nowMillis;
      firstEventTime = eventTime;
    }
    // A resend of the first event does not show that the source's clock is fast.
    return eventTime != firstEventTime && nowMillis - runStartMillis >= MIN_RUN_MILLIS;
  }
}
