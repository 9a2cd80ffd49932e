package io.freshpipe.core.partition;

import java.util.concurrent.TimeUnit;

/**
 * Tells a slow disk, from which a leadership should move, from a backlog of lookups, which would
 * move with it.
 */
final class LookupProgress {
  /** A slice makes about one read, which takes a healthy disk less than this. */
  private static final long MAX_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final long windowNanos;
  private long windowStartNanos;
  private long windowStartSliceCount;

  LookupProgress(long windowNanos) {
    this.windowNanos = windowNanos;
  }

  /**
   * Returns whether the node's total {@code sliceCount} has grown too slowly for a whole window.
   */
  boolean checkSlow(long sliceCount, long nowNanos) {
    if (sliceCount - windowStartSliceCount >= windowNanos / MAX_SLICE_NANOS) {
      windowStartSliceCount = sliceCount;
      windowStartNanos = nowNanos;
    }
    return nowNanos - windowStartNanos > windowNanos;
  }
}
