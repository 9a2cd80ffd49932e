package io.freshpipe.protocol.record;

import io.freshpipe.protocol.catalog.StreamSchema;

/**
 * What the log append time of a rekey's copy says about its original. A late original passes its
 * own on. Any other copy's is rounded up, so that many share an entry.
 */
public final class CopyTimes {
  /**
   * The rounded time of an old original precedes its entry by this much, and under a second more.
   */
  private static final long ROUNDED_LAG_MILLIS = RecordTimes.RESEND_WINDOW_MILLIS + 1000;

  /** An original with a longer delay is late. */
  public static final long MAX_TIMELY_DELAY_MILLIS = 60_000;

  /** Exceeds the rounding, and the difference between two leaders' cluster times. */
  private static final long CLOCK_MARGIN_MILLIS = 3000;

  private CopyTimes() {}

  public static boolean isLate(long eventTime, long logAppendTime) {
    return logAppendTime - eventTime > MAX_TIMELY_DELAY_MILLIS;
  }

  /** Returns the time of an old original's copy in an entry. Its resend window has ended. */
  public static long computeRoundedTime(long entryTime) {
    return (entryTime - ROUNDED_LAG_MILLIS) / 1000 * 1000;
  }

  /** Returns the time of a late original's copy, which is no whole second. */
  public static long computeLateTime(long logAppendTime) {
    return logAppendTime % 1000 == 0 ? logAppendTime + 1 : logAppendTime;
  }

  /** Returns whether a record under {@code key} may have the time of an old original's copy. */
  public static boolean mayBeRounded(long logAppendTime, StreamSchema.KeyBinding key) {
    long entryTime = logAppendTime + ROUNDED_LAG_MILLIS;
    return (!key.roundsToSeconds() || logAppendTime % 1000 == 0)
        && entryTime >= key.addedTime() - CLOCK_MARGIN_MILLIS
        && entryTime <= key.rekeyedTime() + CLOCK_MARGIN_MILLIS;
  }
}
