package io.freshpipe.core.consensus.raft;

import java.util.concurrent.TimeUnit;

/**
 * Delays the return of leaderships to a node that stalls, or whose round trips or lookups become
 * slow, again and again. If leading overloads the node, it seems healthy as soon as it has yielded.
 * See journal/hundred-machines-tail.md.
 */
final class LeadershipBackoff {
  private static final long MIN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long MAX_DELAY_NANOS = TimeUnit.MINUTES.toNanos(4);

  /** Leaderships cannot have returned within a shorter gap, so it does not end a slow period. */
  private static final long MIN_GAP_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A node that stays fast for this long after its delay starts again with none. */
  private static final long RESET_NANOS = TimeUnit.MINUTES.toNanos(1);

  private boolean hasBeenSlow;
  private long lastSlowNanos;
  private long delayNanos;

  void recordSlowness(long nowNanos) {
    long gapNanos = nowNanos - lastSlowNanos;
    if (!hasBeenSlow || gapNanos > delayNanos + RESET_NANOS) {
      delayNanos = 0;
    } else if (gapNanos > delayNanos + MIN_GAP_NANOS) {
      delayNanos = Math.clamp(2 * delayNanos, MIN_DELAY_NANOS, MAX_DELAY_NANOS);
    }
    hasBeenSlow = true;
    lastSlowNanos = nowNanos;
  }

  boolean isActive(long nowNanos) {
    return hasBeenSlow && nowNanos - lastSlowNanos < delayNanos;
  }
}
