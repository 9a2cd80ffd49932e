package io.freshpipe.client.routing;

import io.freshpipe.protocol.record.RecordTimes;

/**
 * Keeps a declared source's wrongly dated events from advancing its watermark. Future times count
 * only once most events of the last second had one, since the source's own clock is then fast. A
 * time far beyond that clock needs another such second.
 */
public final class FutureEventFilter {
  /** Times of one clock have leads within this range. */
  static final long LEAD_TOLERANCE_MILLIS = 1000;

  private final MajorityRun aheadRun = new MajorityRun();
  private final MajorityRun correctRun = new MajorityRun();
  private final FutureTimeSet refusedTimes = new FutureTimeSet();
  private long maxAcceptedLeadMillis = RecordTimes.MAX_ORDER_LEAD_MILLIS;

  /** Returns whether {@code eventTime} is further ahead than a correct clock can be. */
  public static boolean isFuture(long eventTime, long nowMillis) {
    return eventTime > nowMillis + RecordTimes.MAX_ORDER_LEAD_MILLIS;
  }

  /** Returns whether the source's next event may advance the watermark. */
  public boolean checkEvent(long eventTime, long nowMillis) {
    long leadMillis = eventTime - nowMillis;
    if (correctRun.addEvent(!isFuture(eventTime, nowMillis), eventTime, nowMillis)) {
      maxAcceptedLeadMillis = RecordTimes.MAX_ORDER_LEAD_MILLIS;
    }
    boolean isAhead = leadMillis > maxAcceptedLeadMillis;
    boolean isResend =
        isAhead && isFuture(eventTime, nowMillis) && !refusedTimes.addTime(eventTime, nowMillis);
    if (aheadRun.addEvent(isAhead, eventTime, nowMillis, isResend)) {
      maxAcceptedLeadMillis = aheadRun.getMinLeadMillis() + LEAD_TOLERANCE_MILLIS;
    }
    return leadMillis <= maxAcceptedLeadMillis;
  }
}
