package io.freshpipe.core.admission;

/**
 * The limit on one resource. Its logarithm changes at {@code GAIN * (1 - pressure^2)} a second, so
 * it settles where the pressure is 1, and falls far faster than it grows.
 */
final class RateLimit {
  private static final double GAIN_PER_SECOND = 4;
  private static final double USAGE_SMOOTHING_SECONDS = 0.05;
  private static final double PEAK_DECAY_SECONDS = 1;
  private static final double MAX_HEADROOM_FACTOR = 2;

  private final double minRate;
  private final double maxRate;
  private final double idleRate;
  private double rate;
  private double usedRate;
  private double peakUsedRate;
  private double previousUsedTotal;

  /** Creates a limit whose resource counts as idle while the usage is at most {@code idleRate}. */
  RateLimit(double minRate, double maxRate, double idleRate) {
    this.minRate = minRate;
    this.maxRate = maxRate;
    this.idleRate = idleRate;
    rate = minRate;
  }

  void recordUsage(double usedTotal, double elapsedSeconds) {
    usedRate =
        DelaySignal.updateMean(
            usedRate,
            (usedTotal - previousUsedTotal) / elapsedSeconds,
            elapsedSeconds,
            USAGE_SMOOTHING_SECONDS);
    peakUsedRate =
        Math.max(
            usedRate,
            DelaySignal.updateMean(peakUsedRate, usedRate, elapsedSeconds, PEAK_DECAY_SECONDS));
    previousUsedTotal = usedTotal;
  }

  void applyPressure(double pressure, double elapsedSeconds) {
    if (pressure > 1) {
      // Lowering a limit that is far above the usage would have no effect. The peak ignores the
      // gaps between tasks.
      rate = Math.min(rate, MAX_HEADROOM_FACTOR * peakUsedRate);
    }
    rate *= Math.exp(GAIN_PER_SECOND * (1 - pressure * pressure) * elapsedSeconds);
    rate = Math.clamp(rate, minRate, maxRate);
  }

  void resetToMinimum() {
    rate = minRate;
  }

  double getRate() {
    return rate;
  }

  /** Returns whether the usage is too low to cause delay, or the limit cannot lower it further. */
  boolean isIdle() {
    return usedRate <= idleRate || rate == minRate;
  }
}
