package io.freshpipe.protocol.record;

/** The rules that relate a record's event time to its log append time and to its copies. */
public final class RecordTimes {
  /** The log append time of a record from 0.1.0 or earlier, whose history did not store one. */
  public static final long UNKNOWN_LOG_APPEND_TIME = 0;

  /** How far a producer's clock may be ahead before a live event's time counts as wrong. */
  public static final long MAX_ORDER_LEAD_MILLIS = 100;

  /** A leader refuses an event time more than 1 hour ahead of its clock. This adds a margin. */
  public static final long MAX_STORED_LEAD_MILLIS = 65 * 60_000;

  /** The order cap of a backfill row, and of a record without a log append time. */
  public static final long NO_ORDER_CAP = Long.MAX_VALUE;

  /** For this long after its first live copy, a live resend may have any event time. */
  public static final long RESEND_WINDOW_MILLIS = 125_000;

  private RecordTimes() {}

  /**
   * Returns whether two records with one stream, key and id are copies of one event. Warehouses
   * truncate times, so a whole second stands for any time in that second.
   */
  public static boolean areCopyTimes(long left, long right) {
    return left == right || left == computeMinCopyTime(right) || right == computeMinCopyTime(left);
  }

  /** Returns the lowest event time of a copy, which is the start of the second. */
  public static long computeMinCopyTime(long eventTime) {
    return eventTime - Math.floorMod(eventTime, 1000);
  }

  /** Returns the highest event time of a copy. */
  public static long computeMaxCopyTime(long eventTime) {
    return eventTime % 1000 == 0 ? eventTime + 999 : eventTime;
  }
}
