package io.freshpipe.core.base.admission;

/**
 * Lowers the minimum byte rates of background work while they exceed a disk's spare bandwidth. A
 * long delay is accepted as the disk's baseline only if it does not fall without that work, and
 * only until that work raises it. See
 * journal/bugs/disks-and-recovery/replay-saturates-slow-disk.md.
 */
final class DiskSaturationLimit {
  private static final double MIN_FRACTION = 0.02;

  /** A write can wait for four syncs, which must take under 1 s at the cutoff of twice this. */
  private static final double MIN_TARGET_NANOS = 100e6;

  /**
   * A delay that falls to {@link #DRAINING_RATIO} within this time is a queue that still drains.
   */
  private static final double DRAIN_SECONDS = 3;

  private static final double DRAINING_RATIO = 0.9;

  private final RateLimit fraction = new RateLimit(MIN_FRACTION, 1);
  private final MovingMean meanDelay = new MovingMean();
  private final MovingMean withheldFraction = new MovingMean();
  private double baselineNanos;
  private double grantedTotal;
  private double idleSeconds;
  private double idlePeakNanos;

  DiskSaturationLimit() {
    fraction.resetToMaximum();
  }

  /** Takes one sample, and returns the fraction of each minimum byte rate that may be used. */
  double updateFraction(long diskNanos, double elapsedSeconds) {
    // A transfer is queued long after it was charged, so all that is granted counts as used.
    grantedTotal += fraction.getRate() * elapsedSeconds;
    fraction.recordUsage(grantedTotal, elapsedSeconds);
    meanDelay.addSample((double) diskNanos, elapsedSeconds, DRAIN_SECONDS / 3);
    updateBaseline(elapsedSeconds);
    double targetNanos = Math.max(MIN_TARGET_NANOS, DelaySignal.MAX_SLOWDOWN * baselineNanos);
    fraction.applyPressure(
        Math.min(DelaySignal.MAX_PRESSURE, Math.pow(diskNanos / targetNanos, DelaySignal.EXPONENT)),
        elapsedSeconds);
    return fraction.getRate();
  }

  /** A queue that takes all slack stops background work before the fraction can fall. */
  void onSlackExhausted() {
    resetBaseline();
  }

  private void updateBaseline(double elapsedSeconds) {
    boolean isLevel = fraction.isIdle() && meanDelay.getMean() > DRAINING_RATIO * idlePeakNanos;
    idleSeconds = isLevel ? idleSeconds + elapsedSeconds : 0;
    idlePeakNanos = Math.max(isLevel ? idlePeakNanos : 0, meanDelay.getMean());
    // On a disk that is only slow, the minimum rates add no delay, and the fraction returns to 1.
    withheldFraction.addSample(
        fraction.isIdle() ? 0 : 1 - fraction.getRate(), elapsedSeconds, DRAIN_SECONDS);
    if (idleSeconds > DRAIN_SECONDS) {
      baselineNanos = meanDelay.getMean();
    } else if (withheldFraction.getMean() > 0.5 || meanDelay.getMean() < baselineNanos / 2) {
      resetBaseline();
    }
  }

  private void resetBaseline() {
    baselineNanos = 0;
    withheldFraction.setMean(0);
  }
}
