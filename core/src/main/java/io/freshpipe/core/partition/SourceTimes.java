package io.freshpipe.core.partition;

import static io.freshpipe.protocol.record.RecordTimes.MAX_ORDER_LEAD_MILLIS;

import io.freshpipe.core.transport.ClusterClock;
import io.freshpipe.protocol.record.RecordCursor;

/**
 * Selects the source time for one write. A live record is ordered no later than 100 ms after its
 * source time, so the source time sets that cap.
 *
 * <p>The cap must be above every plausible event time so far, or it would reorder correct events.
 * Otherwise it is the present, so that a future-dated event precedes those created after it. {@link
 * OrderCaps} lowers it for each key. See journal/bug-fast-clock-misorders-events.md.
 */
final class SourceTimes {
  private long maxPlausibleTime;
  private long maxEventTime;

  /** Returns the source time of records that are all in the past. */
  static long computeBaseTime(PartitionHost host) {
    return host.getClusterClock().getTimeMillis() - getLagMillis(host);
  }

  /** Reads the event times of a live write, when it arrives. */
  void scanRecords(RecordCursor cursor, ClusterClock clock) {
    // Cluster time is behind by a link's delay if this node's clock is wrong.
    long limit = clock.getMaxPlausibleTimeMillis() + MAX_ORDER_LEAD_MILLIS;
    while (cursor.next()) {
      long eventTime = cursor.getTimeMillis();
      maxEventTime = Math.max(maxEventTime, eventTime);
      if (eventTime < limit) {
        maxPlausibleTime = Math.max(maxPlausibleTime, eventTime);
      }
    }
  }

  /** Returns the lowest source time that caps no plausible event time. */
  long computeMinTime() {
    return maxPlausibleTime + 1 - MAX_ORDER_LEAD_MILLIS;
  }

  /**
   * Returns the source time to acknowledge: {@code storedTime} if it caps a record, and otherwise
   * the time of acceptance.
   */
  long computeAcknowledgedTime(long storedTime, PartitionHost host) {
    return maxEventTime > storedTime + MAX_ORDER_LEAD_MILLIS
        ? storedTime
        : Math.clamp(
            host.getClusterClock().getTimeMillis(), storedTime, storedTime + getLagMillis(host));
  }

  private static long getLagMillis(PartitionHost host) {
    return host.usesRevisedOrder() ? MAX_ORDER_LEAD_MILLIS : 0;
  }
}
