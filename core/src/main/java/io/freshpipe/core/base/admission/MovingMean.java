package io.freshpipe.core.base.admission;

/** An exponential moving mean of samples at irregular intervals. It starts at 0. */
final class MovingMean {
  private double mean;

  void addSample(double sample, double elapsedSeconds, double timeConstantSeconds) {
    mean -= (sample - mean) * Math.expm1(-elapsedSeconds / timeConstantSeconds);
  }

  void setMean(double mean) {
    this.mean = mean;
  }

  double getMean() {
    return mean;
  }
}
