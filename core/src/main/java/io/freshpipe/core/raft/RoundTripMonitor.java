package io.freshpipe.core.raft;

import java.util.concurrent.TimeUnit;

/**
 * A node's shortest recent round trip to any peer. If it is long, while a follower's is short, the
 * delay is on this node's own link, and the follower would lead better.
 */
final class RoundTripMonitor {
  static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long SLOW_MILLIS = 40;
  private static final long SLOW_RATIO = 3;

  private long windowEndNanos;
  private long windowMinNanos;
  private int minMillis;

  /** Returns whether a node's round trip is far longer than another's. */
  static boolean exceedsLatencyRatio(int roundTripMillis, int otherMillis) {
    return roundTripMillis > SLOW_MILLIS && roundTripMillis > SLOW_RATIO * otherMillis;
  }

  void addSample(FrameStamp stamp) {
    long roundTripNanos = stamp.receivedNanos() - stamp.echoNanos();
    if (stamp.receivedNanos() < windowEndNanos) {
      windowMinNanos = Math.min(windowMinNanos, roundTripNanos);
    } else {
      minMillis = Math.clamp(TimeUnit.NANOSECONDS.toMillis(windowMinNanos), 0, Integer.MAX_VALUE);
      windowMinNanos = roundTripNanos;
      windowEndNanos = stamp.receivedNanos() + WINDOW_NANOS;
    }
  }

  /** Returns the minimum of the last complete window. */
  int getMinMillis() {
    return minMillis;
  }
}
