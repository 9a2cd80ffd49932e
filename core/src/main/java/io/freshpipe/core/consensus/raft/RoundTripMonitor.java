package io.freshpipe.core.consensus.raft;

import java.util.concurrent.TimeUnit;

/**
 * A node's shortest recent round trip to any peer. If it is long, while a follower's is short, the
 * delay is on this node's own link, and the follower would lead better.
 */
final class RoundTripMonitor {
  static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long SLOW_MILLIS = 40;
  static final long SLOW_RATIO = 3;

  /**
   * In an overloaded cluster, each node's loop is the slowest in turn, and a transfer gains
   * nothing.
   */
  private static final int MAX_IGNORED_BUSY_WINDOWS = 20;

  /**
   * The sum of the windows' excess over {@link #SLOW_MILLIS} that justifies a transfer: 5 s at 50
   * ms.
   */
  private static final long MIN_EXCESS_MILLIS = 200;

  /** One stall can inflate two windows. */
  private static final int MIN_SLOW_WINDOWS = 3;

  /** While a node receives frames but cannot send any, its samples grow without limit. */
  private static final int MAX_TIMEOUT_EXTENSION_MILLIS = 2000;

  private static final int UNKNOWN = 0;

  private long windowEndNanos;
  private long windowLatenessNanos;
  private long previousLatenessNanos;
  private boolean isLoopSaturated;
  private boolean isOverloaded;
  private int busyWindowCount;
  private int slowWindowCount;
  private long excessMillis;
  private long windowMinNanos;
  private int minMillis;

  /** Returns whether a node's round trip is far longer than another's. */
  static boolean exceedsLatencyRatio(int roundTripMillis, int otherMillis) {
    return otherMillis != UNKNOWN
        && roundTripMillis > SLOW_MILLIS
        && roundTripMillis > SLOW_RATIO * otherMillis;
  }

  void addSample(long roundTripNanos, long receivedNanos) {
    if (receivedNanos < windowEndNanos) {
      windowMinNanos = Math.min(windowMinNanos, roundTripNanos);
    } else {
      closeWindow();
      windowMinNanos = roundTripNanos;
      windowEndNanos = receivedNanos + WINDOW_NANOS;
    }
  }

  void recordLoopState(long latenessNanos, boolean isSaturated) {
    isLoopSaturated = isSaturated;
    windowLatenessNanos = Math.max(windowLatenessNanos, latenessNanos);
  }

  /** Returns whether the round trips have been long for longer than a busy network explains. */
  boolean isPersistentlySlow() {
    return slowWindowCount >= MIN_SLOW_WINDOWS && excessMillis >= MIN_EXCESS_MILLIS;
  }

  /** Returns whether the event loop explains any window of the current slow period. */
  boolean isOverloaded() {
    return isOverloaded;
  }

  /**
   * Returns the time to add to a timeout that awaits a peer's answer: the shortest round trip if
   * every link is persistently slow, and otherwise 0.
   */
  long computeTimeoutExtensionNanos() {
    return isPersistentlySlow()
        ? TimeUnit.MILLISECONDS.toNanos(Math.min(minMillis, MAX_TIMEOUT_EXTENSION_MILLIS))
        : 0;
  }

  private void closeWindow() {
    minMillis = Math.clamp(TimeUnit.NANOSECONDS.toMillis(windowMinNanos), 1, Integer.MAX_VALUE);
    boolean isLoopTheCause =
        minMillis > SLOW_MILLIS
            && (isLoopSaturated
                || SLOW_RATIO * Math.max(windowLatenessNanos, previousLatenessNanos)
                    > windowMinNanos);
    busyWindowCount = isLoopTheCause ? busyWindowCount + 1 : 0;
    if (isLoopTheCause && busyWindowCount <= MAX_IGNORED_BUSY_WINDOWS) {
      minMillis = UNKNOWN;
    }
    isOverloaded = minMillis > SLOW_MILLIS && (isOverloaded || isLoopTheCause);
    slowWindowCount = minMillis > SLOW_MILLIS ? slowWindowCount + 1 : 0;
    excessMillis = minMillis > SLOW_MILLIS ? excessMillis + minMillis - SLOW_MILLIS : 0;
    previousLatenessNanos = windowLatenessNanos;
    windowLatenessNanos = 0;
  }

  /**
   * Returns the minimum of the last complete window, or 0 if a briefly busy event loop explains it.
   */
  int getMinMillis() {
    return minMillis;
  }
}
