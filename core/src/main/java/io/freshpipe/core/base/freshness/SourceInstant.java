package io.freshpipe.core.base.freshness;

import io.freshpipe.protocol.ClockSum;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;

/**
 * The instant up to which a source's input is acknowledged, on two clocks. Its age is the larger of
 * theirs: the monotonic clock does not step, and cluster time does not stop with one machine.
 *
 * @param localNanos a lower limit on this node's monotonic clock at the instant, less the time that
 *     this clock can have lost until {@code coveredNanos}
 */
public record SourceInstant(long localNanos, long coveredNanos, long clusterMillis)
    implements Comparable<SourceInstant> {
  /** Precedes every other instant, and ages from the Unix epoch. */
  public static final SourceInstant NONE = new SourceInstant(Long.MIN_VALUE, Long.MAX_VALUE, 0);

  private static final Comparator<SourceInstant> ORDER =
      Comparator.comparingLong(SourceInstant::localNanos)
          .thenComparingLong(SourceInstant::coveredNanos)
          .thenComparingLong(SourceInstant::clusterMillis);

  @Override
  public int compareTo(SourceInstant other) {
    return ORDER.compare(this, other);
  }

  /** Returns an instant that is at least as old as this one and as {@code other}. */
  SourceInstant limitTo(SourceInstant other) {
    return equals(NONE) || other.equals(NONE)
        ? NONE
        : new SourceInstant(
            Math.min(localNanos, other.localNanos),
            Math.min(coveredNanos, other.coveredNanos),
            Math.min(clusterMillis, other.clusterMillis));
  }

  /** Returns the age at {@code now}, if the local clock has run since {@link #coveredNanos}. */
  public long computeAgeNanos(SourceInstant now) {
    long elapsedNanos = equals(NONE) ? 0 : now.localNanos - localNanos;
    // Cluster time is rounded down to a millisecond.
    return Math.max(
        ClockSum.addDriftAllowance(elapsedNanos),
        TimeUnit.MILLISECONDS.toNanos(now.clusterMillis + 1 - clusterMillis));
  }

  /**
   * Returns this instant, or the cluster time {@code maxMillis} if that is earlier. The monotonic
   * clock then shows the whole age at {@code now}, so a later step of cluster time cannot lower it.
   */
  public SourceInstant limitTo(long maxMillis, SourceInstant now) {
    long millis = Math.max(0, Math.min(clusterMillis, maxMillis));
    long ageNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(0, now.clusterMillis - millis));
    long elapsedNanos = ageNanos - ageNanos / (ClockSum.DRIFT_DIVISOR + 1);
    return equals(NONE)
        ? NONE
        : new SourceInstant(
            Math.min(localNanos, now.localNanos - elapsedNanos), coveredNanos, millis);
  }

  /** Returns this instant for a monotonic clock that is at least {@code offsetNanos} ahead. */
  public SourceInstant addOffset(long offsetNanos, long newCoveredNanos) {
    return equals(NONE)
        ? NONE
        : new SourceInstant(localNanos + offsetNanos, newCoveredNanos, clusterMillis);
  }
}
