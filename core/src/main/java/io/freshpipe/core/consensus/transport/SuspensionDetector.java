package io.freshpipe.core.consensus.transport;

import io.freshpipe.core.base.freshness.FreshnessBudget;
import io.freshpipe.core.consensus.raft.FrameStamp;
import io.freshpipe.protocol.ClockSum;
import java.util.concurrent.TimeUnit;

/**
 * Compares the local monotonic clock with one peer's, to find time that it did not count, as in a
 * suspended virtual machine. The {@link ClusterClock} then corrects its time. A watermark's bound
 * does not depend on this, since consecutive suspensions of both machines cancel here.
 */
final class SuspensionDetector {
  private static final long MIN_LOSS_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private boolean hasOffset;
  // The peer's clock minus the local one is at most this, unless the local one has lost time.
  private long maxOffsetNanos;
  private long receivedNanos;
  private long echoNanos;

  /** Returns an upper limit on the peer's clock minus the local one, as of its last frame. */
  long getMaxOffsetNanos() {
    return maxOffsetNanos;
  }

  void onPeerRestarted() {
    hasOffset = false;
  }

  /** Returns whether the frame shows that the local clock has lost time. */
  boolean recordFrame(FrameStamp stamp) {
    long nowNanos = stamp.receivedNanos();
    long limitNanos =
        maxOffsetNanos + Math.ceilDiv(nowNanos - receivedNanos, ClockSum.DRIFT_DIVISOR);
    // The peer read its clock between the echoed reading and now, so transit never looks like loss.
    boolean hasLoss = hasOffset && stamp.senderNanos() - nowNanos - limitNanos > MIN_LOSS_NANOS;
    maxOffsetNanos = stamp.senderNanos() - stamp.echoNanos();
    // After a long time without a round trip, the drift allowance could hide a loss.
    if (hasOffset && !hasLoss && nowNanos - echoNanos <= FreshnessBudget.NANOS) {
      maxOffsetNanos = Math.min(maxOffsetNanos, limitNanos);
    }
    hasOffset = true;
    receivedNanos = nowNanos;
    echoNanos = stamp.echoNanos();
    return hasLoss;
  }
}
