package io.freshpipe.core.log.deduplication;

import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The event times of records that were dated after their log append time. Such a record leaves
 * {@link RecentIds} like any other, while its event time is still above the horizon. Only an event
 * whose time can match it then needs a history lookup. The size depends on the clock error, not on
 * the event rate.
 */
final class FutureEventTimes {
  private final NavigableMap<Long, Second> seconds = new TreeMap<>();

  private static final class Second {
    final BitSet millis = new BitSet();
    long minLogAppendTime = Long.MAX_VALUE;
  }

  void addRecord(long eventTime, long logAppendTime) {
    Second second = seconds.computeIfAbsent(eventTime / 1000, _ -> new Second());
    second.millis.set((int) (eventTime % 1000));
    second.minLogAppendTime = Math.min(second.minLogAppendTime, logAppendTime);
  }

  /**
   * Returns whether a record with a log append time up to {@code horizon} may be a copy of one with
   * {@code eventTime}.
   */
  boolean mayContain(long eventTime, long horizon) {
    Second second = seconds.isEmpty() ? null : seconds.get(eventTime / 1000);
    return second != null
        && second.minLogAppendTime <= horizon
        && (eventTime % 1000 == 0
            || second.millis.get(0)
            || second.millis.get((int) (eventTime % 1000)));
  }

  void removeBefore(long horizon) {
    seconds.headMap(horizon / 1000).clear();
  }
}
