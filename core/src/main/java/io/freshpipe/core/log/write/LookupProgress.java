package io.freshpipe.core.log.write;

import java.util.concurrent.TimeUnit;

/**
 * Tells a slow disk, from which a leadership should move, from a backlog of lookups, which would
 * move with it.
 */
final class LookupProgress {
  /** A worker that is not stalled takes less than this for a typical slice. */
  private static final long MAX_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final long windowNanos;
  private long windowStartNanos;
  private long windowStartSliceCount;
  private long windowStartSlowReadNanos;

  LookupProgress(long windowNanos) {
    this.windowNanos = windowNanos;
  }

  /**
   * Returns whether, for a whole window, the node's total {@code sliceCount} has grown too slowly,
   * or its total {@code slowReadNanos} by most of the elapsed time.
   */
  boolean checkSlow(long sliceCount, long slowReadNanos, long nowNanos) {
    if (sliceCount - windowStartSliceCount >= windowNanos / MAX_SLICE_NANOS
        && 2 * (slowReadNanos - windowStartSlowReadNanos) <= nowNanos - windowStartNanos) {
      windowStartSlowReadNanos = slowReadNanos;
      windowStartSliceCount = sliceCount;
      windowStartNanos = nowNanos;
    }
    return nowNanos - windowStartNanos > windowNanos;
  }
}
