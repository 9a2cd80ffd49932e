package io.freshpipe.protocol.record;

/** The rules that relate a record's event time to its source time and to its copies. */
public final class RecordTimes {
  /** The source time of a record from 0.1.0 or earlier, whose history did not store one. */
  public static final long UNKNOWN_SOURCE_TIME = 0;

  /** How far a producer's clock may be ahead before a live event's time counts as wrong. */
  public static final long MAX_ORDER_LEAD_MILLIS = 100;

  private RecordTimes() {}

  /**
   * Returns the highest event time of a live record that a new one can duplicate. Warehouses
   * truncate times, so a backfill row on a whole second stands for any time in that second. So does
   * a live record, which may be that row, sent again.
   */
  public static long computeMaxLiveCopyTime(long eventTime) {
    return eventTime % 1000 == 0 ? eventTime + 999 : eventTime;
  }

  /** Returns the time, apart from its own, of a backfill row that a new record duplicates. */
  public static long computeTruncatedCopyTime(long eventTime, boolean backfill) {
    return backfill ? eventTime : eventTime - Math.floorMod(eventTime, 1000);
  }

  /** Returns the time by which a record is older or newer than its key's other records. */
  public static long computeOrderTime(long eventTime, long sourceTime, boolean backfill) {
    return backfill || sourceTime == UNKNOWN_SOURCE_TIME
        ? eventTime
        : Math.min(eventTime, sourceTime + MAX_ORDER_LEAD_MILLIS);
  }
}
