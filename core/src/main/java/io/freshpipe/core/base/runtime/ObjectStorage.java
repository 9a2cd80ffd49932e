package io.freshpipe.core.base.runtime;

import java.util.concurrent.TimeUnit;

/**
 * A node's object store, and how the node uses it.
 *
 * @param localHistoryMillis the age at which a segment's records leave the disk
 * @param keepsRestartInput whether older records stay while a restart would read them. Only the
 *     simulator turns it off, so that short runs evict.
 */
public record ObjectStorage(ObjectStore store, long localHistoryMillis, boolean keepsRestartInput) {
  private static final long MIN_COLLECTION_INTERVAL_MILLIS = 1000;
  private static final long MAX_COLLECTION_INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(5);
  private static final long MIN_DELETION_DELAY_MILLIS = 3000;
  private static final long MAX_DELETION_DELAY_MILLIS = TimeUnit.HOURS.toMillis(1);

  private static final long MIN_SCRUB_PERIOD_MILLIS = TimeUnit.SECONDS.toMillis(20);
  private static final long MAX_SCRUB_PERIOD_MILLIS = TimeUnit.DAYS.toMillis(7);

  public ObjectStorage withStore(ObjectStore newStore) {
    return new ObjectStorage(newStore, localHistoryMillis, keepsRestartInput);
  }

  public long getCollectionIntervalNanos() {
    return TimeUnit.MILLISECONDS.toNanos(
        Math.clamp(
            localHistoryMillis, MIN_COLLECTION_INTERVAL_MILLIS, MAX_COLLECTION_INTERVAL_MILLIS));
  }

  /** Returns the period in which a leader reads all of its partition's objects once. */
  public long getScrubPeriodMillis() {
    return Math.clamp(
        4 * Math.min(localHistoryMillis, MAX_SCRUB_PERIOD_MILLIS),
        MIN_SCRUB_PERIOD_MILLIS,
        MAX_SCRUB_PERIOD_MILLIS);
  }

  /** Returns how long a replaced segment stays for the scans that have started on it. */
  public long getDeletionDelayNanos() {
    return TimeUnit.MILLISECONDS.toNanos(
        Math.clamp(localHistoryMillis, MIN_DELETION_DELAY_MILLIS, MAX_DELETION_DELAY_MILLIS));
  }
}
