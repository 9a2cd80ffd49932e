package io.freshpipe.client.routing;

import io.freshpipe.protocol.record.RecordTimes;

/**
 * Keeps a declared source's wrongly dated events from advancing its watermark. Future times count
 * only once all events of the last second had one, since the source's own clock is then fast.
 */
public final class FutureEventFilter {
  private static final long MIN_RUN_MILLIS = 1000;

  private long runStartMillis = Long.MAX_VALUE;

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
    runStartMillis = Math.min(runStartMillis, nowMillis);
    return nowMillis - runStartMillis >= MIN_RUN_MILLIS;
  }
}
