package io.freshpipe.protocol.catalog;

/**
 * Which of a stream's records keep the order of a release before 0.3.0. Retention has deleted
 * expired records by that order, and on each replica at another time, so no other order gives equal
 * answers on all replicas. See journal/immutable-events.md.
 *
 * @param horizon the stream's retention horizon at the upgrade
 * @param secondLevelTime the cluster time from which a backfill row needed a higher event time to
 *     follow a capped record
 */
public record LegacyOrder(long horizon, long secondLevelTime) {
  public static final LegacyOrder NONE = new LegacyOrder(0, 0);

  /** Returns whether a capped record is compared with backfill rows by {@code orderTime} alone. */
  public boolean ignoresEventTime(long orderTime) {
    return orderTime < Math.min(horizon, secondLevelTime);
  }
}
