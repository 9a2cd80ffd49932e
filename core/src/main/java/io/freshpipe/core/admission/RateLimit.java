package io.freshpipe.core.admission;

/**
 * The limit on one resource. Its logarithm changes in proportion to the slack, {@code 1 -
 * pressure}, so it settles where the mean pressure is 1, and falls far faster than it grows.
 */
final class RateLimit {
  private static final double GAIN_PER_SECOND = 4;
  private static final double USAGE_SMOOTHING_SECONDS = 0.1;

  private final double minRate;
  private final double maxRate;
  private final MovingMean usedRate = new MovingMean();
  private final MovingMean recentRate = new MovingMean();
  private double rate;
  private double previousUsedTotal;

  RateLimit(double minRate, double maxRate) {
    this.minRate = minRate;
    this.maxRate = maxRate;
    rate = minRate;
  }

  /** Returns the rate of usage since the previous call. */
  double recordUsage(double usedTotal, double elapsedSeconds) {
    double currentRate = (usedTotal - previousUsedTotal) / elapsedSeconds;
    previousUsedTotal = usedTotal;
    usedRate.addSample(currentRate, elapsedSeconds, USAGE_SMOOTHING_SECONDS);
    recentRate.addSample(rate, elapsedSeconds, USAGE_SMOOTHING_SECONDS);
    return currentRate;
  }

  void applyPressure(double pressure, double elapsedSeconds) {
    rate *= Math.exp(GAIN_PER_SECOND * (1 - pressure) * elapsedSeconds);
    rate = Math.clamp(rate, minRate, maxRate);
  }

  void resetToMinimum() {
    rate = minRate;
  }

  double getRate() {
    return rate;
  }

  /** Returns whether the limit or the usage is too low to cause delay. */
  boolean isIdle() {
    return Math.min(recentRate.getMean(), usedRate.getMean()) <= 1.5 * minRate;
  }

  /** Returns whether the usage is near the limit. */
  boolean isBinding() {
    return 2 * usedRate.getMean() > rate;
  }
}
