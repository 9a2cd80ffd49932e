package io.freshpipe.bench.report;

/**
 * A run's phases, in nanoseconds on its clock. Requests that are due in the warm-up are not
 * measured.
 */
public record Schedule(long warmUpStartNanos, long startNanos, long endNanos) {
  public boolean isMeasured(long dueNanos) {
    return dueNanos >= startNanos && dueNanos < endNanos;
  }

  public double getDurationSeconds() {
    return (endNanos - startNanos) / 1e9;
  }
}
