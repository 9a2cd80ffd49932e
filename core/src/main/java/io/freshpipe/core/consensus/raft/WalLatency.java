package io.freshpipe.core.consensus.raft;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * How long a node's WAL batches wait to become durable. A batch waits for the running sync and then
 * for its own, so equal disks differ by up to a factor of 2. See journal/election-storm.md.
 */
public final class WalLatency {
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final long SLOW_RATIO = 3;

  /** A peak counts for one to two windows, and so outlasts a peer's last slow sync. */
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ArrayDeque<Long> pendingSinceNanos = new ArrayDeque<>();
  private long windowIndex;
  private long windowPeakNanos;
  private long previousWindowPeakNanos;
  private long unsampledMaxNanos;

  /**
   * Returns whether {@code peakNanos} is too near the stall threshold to take over a leadership.
   */
  static boolean isNearStall(long peakNanos) {
    return peakNanos > STALL_NANOS / 2;
  }

  /** Returns the time to add to a timeout that awaits a sync on a node with {@code peakNanos}. */
  static long computeTimeoutExtensionNanos(long peakNanos) {
    return Math.min(peakNanos, 2 * WINDOW_NANOS);
  }

  void recordSubmittedBatch(long nowNanos) {
    pendingSinceNanos.addLast(nowNanos);
  }

  void recordDurableBatch(long nowNanos) {
    long latencyNanos = nowNanos - pendingSinceNanos.removeFirst();
    advanceWindow(nowNanos);
    windowPeakNanos = Math.max(windowPeakNanos, latencyNanos);
    unsampledMaxNanos = Math.max(unsampledMaxNanos, latencyNanos);
  }

  public int getPendingBatchCount() {
    return pendingSinceNanos.size();
  }

  /** Returns the longest wait since the previous call, a pending one included. */
  public long takeMaxNanos(long nowNanos) {
    long maxNanos = Math.max(unsampledMaxNanos, getPendingNanos(nowNanos));
    unsampledMaxNanos = 0;
    return maxNanos;
  }

  /** Returns the longest wait of this and the previous window, a pending one included. */
  long computePeakNanos(long nowNanos) {
    advanceWindow(nowNanos);
    return Math.max(getPendingNanos(nowNanos), Math.max(windowPeakNanos, previousWindowPeakNanos));
  }

  public boolean isStalled(long nowNanos) {
    return getPendingNanos(nowNanos) > STALL_NANOS;
  }

  /** Returns whether the WAL is stalled, for far longer than a peer's {@code peerPeakNanos}. */
  boolean isSlowerThan(long peerPeakNanos, long nowNanos) {
    return isStalled(nowNanos) && getPendingNanos(nowNanos) / SLOW_RATIO > peerPeakNanos;
  }

  private long getPendingNanos(long nowNanos) {
    return pendingSinceNanos.isEmpty() ? 0 : nowNanos - pendingSinceNanos.getFirst();
  }

  private void advanceWindow(long nowNanos) {
    long index = nowNanos / WINDOW_NANOS;
    if (index != windowIndex) {
      previousWindowPeakNanos = index == windowIndex + 1 ? windowPeakNanos : 0;
      windowPeakNanos = 0;
      windowIndex = index;
    }
  }
}
