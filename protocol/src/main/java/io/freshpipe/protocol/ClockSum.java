package io.freshpipe.protocol;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Limits the true length of an interval by what several machines have counted during it. If at most
 * one machine is suspended at a time, n machines together count at least n - 1 times that length.
 * See journal/sum-of-clocks.md.
 */
public final class ClockSum {
  /** An elapsed time that no clock has measured: 50 years. */
  public static final long UNKNOWN_NANOS = TimeUnit.DAYS.toNanos(50 * 365);

  /** A monotonic clock may run slow by 1 part in this many: twice the limit of NTP's slew. */
  public static final long DRIFT_DIVISOR = 1000;

  private ClockSum() {}

  /** Returns the most true time in which a running clock counts {@code elapsedNanos}. */
  public static long addDriftAllowance(long elapsedNanos) {
    return elapsedNanos - Math.floorDiv(-elapsedNanos, DRIFT_DIVISOR);
  }

  /**
   * Returns the lowest limit that any subset of the machines gives, or {@link #UNKNOWN_NANOS}.
   *
   * @param elapsedNanos one time for each machine, which this method sorts
   */
  public static long computeLimitNanos(long[] elapsedNanos) {
    Arrays.sort(elapsedNanos);
    long limitNanos = UNKNOWN_NANOS;
    long sumNanos = elapsedNanos[0];
    for (int index = 1; index < elapsedNanos.length && elapsedNanos[index] < limitNanos; index++) {
      sumNanos += elapsedNanos[index];
      limitNanos = (sumNanos + index - 1) / index;
    }
    return limitNanos;
  }
}
