package io.freshpipe.core.admission;

/**
 * One delay of the live path, compared with its baseline: what it is without background work.
 *
 * <p>The baseline is measured while background work is negligible, and otherwise only falls, to the
 * lowest mean since. So delay that replay causes never becomes the norm, and delay that remains
 * after replay has given way, as on a slow network, stops counting against it.
 */
final class DelaySignal {
  private static final double RISE_SECONDS = 0.5;
  private static final double JITTER_FACTOR = 2;

  private final double minMarginNanos;
  private final double maxMarginNanos;
  private final double smoothingSeconds;
  private final double fallSeconds;
  private double smoothedNanos = Double.NaN;
  private double baselineNanos;
  // The mean distance of a sample from the baseline, learned like the baseline.
  private double jitterNanos;
  // The recent means of the delay and of that distance.
  private double meanNanos;
  private double meanJitterNanos;

  /**
   * Creates a signal whose margin follows the jitter, between the two limits.
   *
   * @param fallSeconds the time constant of the means to which the baseline and the jitter fall
   */
  DelaySignal(
      double minMarginNanos, double maxMarginNanos, double smoothingSeconds, double fallSeconds) {
    this.fallSeconds = fallSeconds;
    this.maxMarginNanos = maxMarginNanos;
    this.minMarginNanos = minMarginNanos;
    this.smoothingSeconds = smoothingSeconds;
  }

  /** Moves {@code mean} toward {@code sample}, with the time constant {@code timeConstant}. */
  static double updateMean(double mean, double sample, double elapsedSeconds, double timeConstant) {
    return mean - (sample - mean) * Math.expm1(-elapsedSeconds / timeConstant);
  }

  void addSample(double delayNanos, double elapsedSeconds, boolean isBackgroundIdle) {
    if (Double.isNaN(smoothedNanos)) {
      smoothedNanos = delayNanos;
      baselineNanos = delayNanos;
      meanNanos = delayNanos;
    }
    smoothedNanos = updateMean(smoothedNanos, delayNanos, elapsedSeconds, smoothingSeconds);
    double distanceNanos = Math.min(Math.abs(delayNanos - baselineNanos), maxMarginNanos);
    if (isBackgroundIdle) {
      baselineNanos = updateMean(baselineNanos, smoothedNanos, elapsedSeconds, RISE_SECONDS);
      jitterNanos = updateMean(jitterNanos, distanceNanos, elapsedSeconds, RISE_SECONDS);
      meanNanos = baselineNanos;
      meanJitterNanos = jitterNanos;
    } else {
      meanNanos = updateMean(meanNanos, smoothedNanos, elapsedSeconds, fallSeconds);
      meanJitterNanos = updateMean(meanJitterNanos, distanceNanos, elapsedSeconds, fallSeconds);
      baselineNanos = Math.min(baselineNanos, meanNanos);
      jitterNanos = Math.min(jitterNanos, meanJitterNanos);
    }
  }

  /** Returns the smoothed delay's excess over the baseline, in margins. */
  double getPressure() {
    return computePressure(smoothedNanos);
  }

  /** Returns the excess of {@code delayNanos} over the baseline, in margins. */
  double computePressure(double delayNanos) {
    double marginNanos = Math.clamp(JITTER_FACTOR * jitterNanos, minMarginNanos, maxMarginNanos);
    return Math.max(0, delayNanos - baselineNanos) / marginNanos;
  }
}
