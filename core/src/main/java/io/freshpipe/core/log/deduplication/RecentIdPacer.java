package io.freshpipe.core.log.deduplication;

import java.util.concurrent.TimeUnit;

/**
 * Slows a node's live writes before their ids fill its tables. An id cannot be evicted within the
 * resend window, so tables that a burst had filled would refuse every write until the window ended.
 *
 * <p>Most of the capacity is released evenly over the window, and the rest is for bursts. So any
 * steady rate that fits passes, and {@link #steadyShare} of the highest such rate passes at all
 * times. Each of the node's partitions is guaranteed an equal part of that; see {@code
 * LiveAdmission}. Thread-safe.
 */
public final class RecentIdPacer {
  public static final String REASON =
      "the event rate is above what the memory for recent event ids can sustain";

  private static final double BURST_SHARE = 0.15;

  /**
   * About one full batch of a client, which would otherwise be paced on an idle node with a small
   * heap.
   */
  private static final double MIN_BURST_COUNT = 8192;

  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);
  private static final long UPDATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int WINDOW_SECONDS = (int) (RecentIds.RESEND_WINDOW_MILLIS / 1000) + 1;

  private final long capacity;
  private final double steadyShare;
  private final long[] countsBySecond = new long[WINDOW_SECONDS];
  private long currentSecond = Long.MIN_VALUE;
  private long updateDeadlineNanos = Long.MIN_VALUE;
  private long limitingUntilNanos = Long.MIN_VALUE;
  private double allowedCount;
  private long windowIdCount;

  /** {@code capacity} is the number of ids that the node's tables can hold. */
  public RecentIdPacer(long capacity) {
    this.capacity = capacity;
    steadyShare = 1 - Math.clamp(MIN_BURST_COUNT / capacity, BURST_SHARE, 0.5);
  }

  /** Counts ids of live records that the node has stored, as a leader or as a follower. */
  public synchronized void addIds(int idCount, long nowNanos) {
    advanceTime(nowNanos);
    countsBySecond[Math.floorMod(currentSecond, WINDOW_SECONDS)] += idCount;
    allowedCount -= idCount;
  }

  /** Counts ids that the node has loaded, and whose records were stored {@code ageMillis} ago. */
  public synchronized void addLoadedIds(long idCount, long ageMillis, long nowNanos) {
    advanceTime(nowNanos);
    long ageSeconds = Math.max(0, ageMillis) / 1000;
    if (ageSeconds < WINDOW_SECONDS) {
      countsBySecond[Math.floorMod(currentSecond - ageSeconds, WINDOW_SECONDS)] += idCount;
    }
  }

  /** Returns the number of ids in the resend window, as of the last update. */
  public synchronized long getWindowIdCount() {
    return windowIdCount;
  }

  /** Returns the number of ids that were added in the last complete second. */
  public synchronized long getRate(long nowNanos) {
    advanceTime(nowNanos);
    return countsBySecond[Math.floorMod(currentSecond - 1, WINDOW_SECONDS)];
  }

  /**
   * Takes {@code idCount} ids from the allowance that all partitions share, if it has that many.
   */
  public synchronized boolean tryReserveIds(int idCount, long nowNanos) {
    advanceTime(nowNanos);
    if (allowedCount < idCount) {
      limitingUntilNanos = nowNanos + SECOND;
      return false;
    }
    // addIds subtracts them again, until the next update.
    allowedCount -= idCount;
    return true;
  }

  /** Returns the ids a second that the node's partitions together may add at all times. */
  public double getGuaranteedRate() {
    return capacity * steadyShare / WINDOW_SECONDS;
  }

  /** Returns whether a write was not allowed within the last second. */
  public synchronized boolean isLimiting(long nowNanos) {
    return nowNanos < limitingUntilNanos;
  }

  private void advanceTime(long nowNanos) {
    if (nowNanos < updateDeadlineNanos) {
      return;
    }
    updateDeadlineNanos = nowNanos + UPDATE_INTERVAL_NANOS;
    long second = Math.floorDiv(nowNanos, SECOND);
    currentSecond = Math.max(currentSecond, second - WINDOW_SECONDS);
    while (currentSecond < second) {
      countsBySecond[Math.floorMod(++currentSecond, WINDOW_SECONDS)] = 0;
    }
    allowedCount = capacity;
    long idCount = 0;
    for (long start = second; start > second - WINDOW_SECONDS; start--) {
      idCount += countsBySecond[Math.floorMod(start, WINDOW_SECONDS)];
      double windowShare = (double) (nowNanos - start * SECOND) / SECOND / WINDOW_SECONDS;
      allowedCount =
          Math.min(allowedCount, capacity * (1 - steadyShare * (1 - windowShare)) - idCount);
    }
    windowIdCount = idCount;
  }
}
