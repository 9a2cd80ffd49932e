package io.freshpipe.core.admission;

import java.time.Duration;

/**
 * Lowers the minimum byte rates of background work while they exceed a disk's spare bandwidth. The
 * disk's queue would otherwise grow until no slack is left, and that delay would count as the
 * baseline. See journal/bug-replay-saturates-slow-disk.md.
 */
final class DiskSaturationLimit {
  private static final double MIN_FRACTION = 0.02;

  /** The time at {@link #MIN_FRACTION} after which no earlier transfer is taken to be queued. */
  private static final double DRAIN_SECONDS = 3;

  // A write can wait for four syncs, which must take under 1 s at the cutoff of twice this target.
  private final DelaySignal diskDelay = new DelaySignal(Duration.ofMillis(100));
  private final RateLimit fraction = new RateLimit(MIN_FRACTION, 1);
  private double grantedTotal;
  private double idleSeconds;

  DiskSaturationLimit() {
    fraction.resetToMaximum();
  }

  /** Takes one sample, and returns the fraction of each minimum byte rate that may be used. */
  double updateFraction(long diskNanos, double elapsedSeconds) {
    // A transfer is queued long after it was charged, so all that is granted counts as used.
    grantedTotal += fraction.getRate() * elapsedSeconds;
    fraction.recordUsage(grantedTotal, elapsedSeconds);
    idleSeconds = fraction.isIdle() ? idleSeconds + elapsedSeconds : 0;
    fraction.applyPressure(
        diskDelay.addSample(diskNanos, elapsedSeconds, idleSeconds > DRAIN_SECONDS),
        elapsedSeconds);
    return fraction.getRate();
  }
}
