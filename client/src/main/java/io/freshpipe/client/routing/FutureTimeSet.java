package io.freshpipe.client.routing;

import io.freshpipe.client.Limits;
import java.util.BitSet;

/** The future times that a source has sent, with one bit for each millisecond. */
final class FutureTimeSet {
  private static final long TRIM_INTERVAL_MILLIS = 60_000;

  private BitSet offsets = new BitSet();
  private long baseMillis;

  /** Adds a {@code time} after {@code nowMillis}, and returns whether it is new. */
  boolean addTime(long time, long nowMillis) {
    long elapsedMillis = nowMillis - baseMillis;
    if (time < baseMillis
        || elapsedMillis < -TRIM_INTERVAL_MILLIS
        || elapsedMillis >= offsets.length()) {
      offsets = new BitSet();
      baseMillis = nowMillis;
    } else if (elapsedMillis > TRIM_INTERVAL_MILLIS) {
      offsets = offsets.get((int) elapsedMillis, offsets.length());
      baseMillis = nowMillis;
    }
    // No valid event is further ahead, and such a Kafka timestamp only lowers the watermark.
    if (time > nowMillis + Limits.MAX_EVENT_TIME_LEAD_MILLIS) {
      return true;
    }
    int offset = (int) (time - baseMillis);
    boolean isNew = !offsets.get(offset);
    offsets.set(offset);
    return isNew;
  }
}
