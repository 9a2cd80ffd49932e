package io.freshpipe.protocol.record;

/**
 * What the log append time of a rekey's copy says about its original. A late original passes its
 * own on. Any other copy's is rounded up, so that many share an entry.
 */
public final class CopyTimes {
  /** The rounded time of an old original precedes its entry by this much. */
  public static final long ROUNDED_LAG_MILLIS = RecordTimes.RESEND_WINDOW_MILLIS + 1000;

  private static final long MAX_TIMELY_DELAY_MILLIS = 60_000;

  /** Exceeds the difference between two leaders' cluster times. */
  private static final long CLOCK_MARGIN_MILLIS = 2000;

  private CopyTimes() {}

  public static boolean isLate(long eventTime, long logAppendTime) {
    return logAppendTime - eventTime > MAX_TIMELY_DELAY_MILLIS;
  }

  /**
   * Returns whether {@code logAppendTime} may be the rounded time of an old original, in a rekey
   * from {@code addedTime} to {@code rekeyedTime}.
   */
  public static boolean mayBeRounded(long logAppendTime, long addedTime, long rekeyedTime) {
    long entryTime = logAppendTime + ROUNDED_LAG_MILLIS;
    return entryTime >= addedTime - CLOCK_MARGIN_MILLIS
        && entryTime <= rekeyedTime + CLOCK_MARGIN_MILLIS;
  }
}
