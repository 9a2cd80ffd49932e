package io.freshpipe.core.base.admission;

/**
 * The limit on one resource. Its logarithm changes in proportion to the slack, {@code 1 -
 * pressure}, so it settles where the mean pressure is 1, and falls far faster than it grows.
 *
 * <p>Under lasting maximum pressure the limit is cut off to its minimum, and afterwards resumes
 * from where the cutoff began. So one burst of delay has a bounded cost, however long it is.
 */
final class RateLimit {
  private static final double GAIN_PER_SECOND = 4;
  private static final double USAGE_SMOOTHING_SECONDS = 0.1;

  /** The time in which the maximum pressure divides the limit by 5. */
  private static final double CUTOFF_SECONDS = 0.027;

  private final double minRate;
  private final double maxRate;
  private final MovingMean usedRate = new MovingMean();
  private final MovingMean recentRate = new MovingMean();
  private double rate;
  private double previousUsedTotal;
  private double saturatedSeconds;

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
    recentRate.addSample(getRate(), elapsedSeconds, USAGE_SMOOTHING_SECONDS);
    return currentRate;
  }

  void applyPressure(double pressure, double elapsedSeconds) {
    boolean isSaturated = pressure >= DelaySignal.MAX_PRESSURE;
    double stepSeconds =
        isSaturated
            ? Math.clamp(CUTOFF_SECONDS - saturatedSeconds, 0, elapsedSeconds)
            : elapsedSeconds;
    saturatedSeconds = isSaturated ? saturatedSeconds + elapsedSeconds : 0;
    rate *= Math.exp(GAIN_PER_SECOND * (1 - pressure) * stepSeconds);
    rate = Math.clamp(rate, minRate, maxRate);
  }

  void resetToMinimum() {
    rate = minRate;
  }

  void resetToMaximum() {
    rate = maxRate;
  }

  double getRate() {
    return saturatedSeconds > CUTOFF_SECONDS ? minRate : rate;
  }

  /** Returns whether the limit or the usage is too low to cause delay. */
  boolean isIdle() {
    return Math.min(recentRate.getMean(), usedRate.getMean()) <= 1.5 * minRate;
  }

  /** Returns whether the usage is near the limit. */
  boolean isBinding() {
    return 2 * usedRate.getMean() > getRate();
  }
}
