package io.freshpipe.core.freshness;

import java.util.concurrent.TimeUnit;

/**
 * The instant up to which a source's input is acknowledged, on two clocks. Its age is the larger of
 * theirs: the monotonic clock does not step, and cluster time does not stop with one machine.
 *
 * @param localNanos a lower limit on this node's monotonic clock at the instant
 */
public record SourceInstant(long localNanos, long clusterMillis)
    implements Comparable<SourceInstant> {
  /** Precedes every other instant, and ages from the Unix epoch. */
  public static final SourceInstant NONE = new SourceInstant(Long.MIN_VALUE, 0);

  @Override
  public int compareTo(SourceInstant other) {
    return localNanos == other.localNanos
        ? Long.compare(clusterMillis, other.clusterMillis)
        : Long.compare(localNanos, other.localNanos);
  }

  /** Returns an upper limit on the time from this instant to {@code now}. */
  public long computeAgeNanos(SourceInstant now) {
    long elapsedNanos = equals(NONE) ? 0 : now.localNanos - localNanos;
    // Cluster time is rounded down to a millisecond.
    return Math.max(
        elapsedNanos + Math.ceilDiv(elapsedNanos, Watermark.DRIFT_DIVISOR),
        TimeUnit.MILLISECONDS.toNanos(now.clusterMillis + 1 - clusterMillis));
  }

  /**
   * Returns this instant, or the cluster time {@code maxMillis} if that is earlier. The monotonic
   * clock then shows the whole age at {@code now}, so a later step of cluster time cannot lower it.
   */
  public SourceInstant limitTo(long maxMillis, SourceInstant now) {
    long millis = Math.max(0, Math.min(clusterMillis, maxMillis));
    long ageNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(0, now.clusterMillis - millis));
    long elapsedNanos = ageNanos - ageNanos / (Watermark.DRIFT_DIVISOR + 1);
    return new SourceInstant(Math.min(localNanos, now.localNanos - elapsedNanos), millis);
  }

  /** Returns this instant for a monotonic clock that is at least {@code offsetNanos} ahead. */
  public SourceInstant addOffset(long offsetNanos) {
    return equals(NONE) ? NONE : new SourceInstant(localNanos + offsetNanos, clusterMillis);
  }
}
