package io.freshpipe.bench.workload;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The time span and density of a history that is written directly into the nodes' files.
 *
 * @param densityPercent the event rate before the last {@link #DENSE_MILLIS}, against the live rate
 * @param busiestPartitionPercent if present, the partition also has the hot key, and this share of
 *     every key's events
 */
public record SeededHistory(
    long endMillis, double densityPercent, @Nullable Double busiestPartitionPercent) {
  public static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /** Covers a 24-hour window with its oldest bucket. */
  public static final long DENSE_MILLIS = Duration.ofHours(25).toMillis();

  private static final int DAY_COUNT = 35;

  /** Returns the first midnight within the retention. */
  public long getStartMillis() {
    return (Math.ceilDiv(endMillis, DAY_MILLIS) - DAY_COUNT) * DAY_MILLIS;
  }

  /** Returns how long live traffic takes to produce the events before {@code timeMillis}. */
  public double toTrafficSeconds(long timeMillis) {
    long clampedMillis = Math.clamp(timeMillis, getStartMillis(), endMillis);
    long denseMillis = Math.max(0, clampedMillis - (endMillis - DENSE_MILLIS));
    long sparseMillis = clampedMillis - getStartMillis() - denseMillis;
    return (sparseMillis * densityPercent / 100 + denseMillis) / 1000 * getSampleShare();
  }

  /** The inverse of {@link #toTrafficSeconds}. */
  public long toTimeMillis(double trafficSeconds) {
    long denseStartMillis = endMillis - DENSE_MILLIS;
    double denseMillis =
        (trafficSeconds - toTrafficSeconds(denseStartMillis)) * 1000 / getSampleShare();
    return denseStartMillis
        + Math.round(denseMillis >= 0 ? denseMillis : denseMillis * 100 / densityPercent);
  }

  private double getSampleShare() {
    return busiestPartitionPercent == null ? 1 : busiestPartitionPercent / 100;
  }
}
