package io.freshpipe.core.base.admission;

import java.time.Duration;

/**
 * One delay of the live path, compared with its operating target. Delays count by their fourth
 * power, so that the tail decides.
 *
 * <p>Where the delay misses the target without background work too, as on a slow network, the
 * target rises to {@link #MAX_SLOWDOWN} times that baseline. The baseline is measured while
 * background work is negligible, and otherwise only falls, so delay that replay causes never
 * becomes the norm.
 */
final class DelaySignal {
  /** The pressure of a delay at twice its target. A longer one counts no more. */
  static final double MAX_PRESSURE = 16;

  static final int EXPONENT = 4;
  static final double MAX_SLOWDOWN = 1.25;
  private static final double BASELINE_FALL_SECONDS = 1;

  /**
   * Short enough for the baseline to converge before background work resumes. With a shorter one,
   * the target would overtake the growing delay of a stall.
   */
  private static final double BASELINE_RISE_SECONDS = 0.3;

  private final double minTargetNanos;
  // These are powers of delays, in units of minTargetNanos.
  private final MovingMean recentPower = new MovingMean();
  private double baselinePower;
  // The lowest of the consecutive samples at MAX_PRESSURE, or infinity after any other sample.
  private double minSaturatedPower = Double.POSITIVE_INFINITY;
  private double saturatedSeconds;

  DelaySignal(Duration target) {
    minTargetNanos = (double) target.toNanos();
  }

  /** Takes one sample, and returns its pressure, which is 1 at the target. */
  double addSample(long delayNanos, double elapsedSeconds, boolean isBackgroundIdle) {
    double targetPower = computeTargetPower();
    double power = Math.pow(delayNanos / minTargetNanos, EXPONENT);
    double pressure = Math.min(MAX_PRESSURE, power / targetPower);
    boolean isSaturated = pressure >= MAX_PRESSURE;
    minSaturatedPower = isSaturated ? Math.min(minSaturatedPower, power) : Double.POSITIVE_INFINITY;
    saturatedSeconds = isSaturated ? saturatedSeconds + elapsedSeconds : 0;
    if (isBackgroundIdle) {
      // The mean may still hold delay that background work caused. A step that outlasts that
      // work becomes the baseline at once.
      boolean isStep = saturatedSeconds >= BASELINE_RISE_SECONDS;
      recentPower.setMean(isStep ? Math.max(baselinePower, minSaturatedPower) : baselinePower);
    }
    recentPower.addSample(
        pressure * targetPower,
        elapsedSeconds,
        isBackgroundIdle ? BASELINE_RISE_SECONDS : BASELINE_FALL_SECONDS);
    if (isBackgroundIdle || recentPower.getMean() < baselinePower) {
      baselinePower = recentPower.getMean();
    }
    return pressure;
  }

  double computeTargetNanos() {
    return minTargetNanos * Math.pow(computeTargetPower(), 1.0 / EXPONENT);
  }

  private double computeTargetPower() {
    return Math.max(1, Math.pow(MAX_SLOWDOWN, EXPONENT) * baselinePower);
  }
}
