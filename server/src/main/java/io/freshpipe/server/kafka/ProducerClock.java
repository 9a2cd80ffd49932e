package io.freshpipe.server.kafka;

import io.freshpipe.client.routing.FutureEventFilter;
import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.protocol.record.RecordTimes;

/**
 * A lower limit on a fast producer's clock, from its least delayed timestamp. It runs on the
 * monotonic clock, so cluster time that was behind for a while leaves no false lead.
 */
final class ProducerClock {
  private final FutureEventFilter futureFilter = new FutureEventFilter();
  private long previousTimestamp;
  // The least delayed future timestamp, or 0.
  private long sampleTimestamp;
  private long sampleMonotonicMillis;

  void addTimestamp(long timestamp, long nowMillis, long monotonicMillis) {
    // A send queue keeps the order of timestamps, so a step back is a correction of the clock.
    if (FutureEventFilter.isFuture(previousTimestamp, timestamp)) {
      sampleTimestamp = 0;
    }
    previousTimestamp = timestamp;
    if (futureFilter.checkEvent(timestamp, nowMillis)
        && FutureEventFilter.isFuture(timestamp, nowMillis)
        && timestamp > estimateTimeMillis(monotonicMillis)) {
      sampleTimestamp = timestamp;
      sampleMonotonicMillis = monotonicMillis;
    }
  }

  /** Adopts what {@link #computeLeadMillis} returned on another connection of the producer. */
  void setLeadMillis(long leadMillis, long lastTimestamp, long nowMillis, long monotonicMillis) {
    previousTimestamp = lastTimestamp;
    sampleTimestamp =
        leadMillis == 0 ? 0 : nowMillis + RecordTimes.MAX_ORDER_LEAD_MILLIS + leadMillis;
    sampleMonotonicMillis = monotonicMillis;
  }

  /** Returns the lead over cluster time {@code nowMillis}, beyond that of a correct clock. */
  long computeLeadMillis(long nowMillis, long monotonicMillis) {
    return Math.max(
        0, estimateTimeMillis(monotonicMillis) - nowMillis - RecordTimes.MAX_ORDER_LEAD_MILLIS);
  }

  private long estimateTimeMillis(long monotonicMillis) {
    long elapsedMillis = monotonicMillis - sampleMonotonicMillis;
    return sampleTimestamp == 0
        ? 0
        : sampleTimestamp + elapsedMillis - elapsedMillis / Watermark.DRIFT_DIVISOR;
  }
}
