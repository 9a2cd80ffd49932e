package io.freshpipe.core.admission;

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

  private static final int EXPONENT = 4;
  private static final double MAX_SLOWDOWN = 1.25;
  private static final double BASELINE_SECONDS = 1;

  private final double minTargetNanos;
  // These are powers of delays, in units of minTargetNanos.
  private final MovingMean recentPower = new MovingMean();
  private double baselinePower;

  DelaySignal(Duration target) {
    minTargetNanos = (double) target.toNanos();
  }

  /** Takes one sample, and returns its pressure, which is 1 at the target. */
  double addSample(long delayNanos, double elapsedSeconds, boolean isBackgroundIdle) {
    double targetPower = Math.max(1, Math.pow(MAX_SLOWDOWN, EXPONENT) * baselinePower);
    double pressure =
        Math.min(MAX_PRESSURE, Math.pow(delayNanos / minTargetNanos, EXPONENT) / targetPower);
    if (isBackgroundIdle) {
      // The mean may still hold delay that background work caused.
      recentPower.setMean(baselinePower);
    }
    recentPower.addSample(pressure * targetPower, elapsedSeconds, BASELINE_SECONDS);
    if (isBackgroundIdle || recentPower.getMean() < baselinePower) {
      baselinePower = recentPower.getMean();
    }
    return pressure;
  }
}
