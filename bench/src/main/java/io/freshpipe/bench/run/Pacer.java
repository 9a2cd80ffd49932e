package io.freshpipe.bench.run;

import io.freshpipe.bench.report.Schedule;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** An open-loop schedule: Poisson arrivals, whatever the responses do. */
final class Pacer {
  /** A request that could not be sent within this time of when it was due counts as failed. */
  static final long MAX_LATENESS_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Schedule schedule;
  private final double intervalNanos;
  private final double rampNanos;
  private final RandomGenerator random;
  private final Burst burst;
  private double unrampedNanos;

  /**
   * Paces requests at a mean of {@code rate} a second. With a {@code loadFactor} above 1, the rate
   * rises from 0 over the first half of the warm-up, since JVMs that have yet to compile their code
   * would build up a backlog.
   */
  Pacer(Schedule schedule, double rate, double loadFactor, Burst burst, RandomGenerator random) {
    rampNanos = loadFactor > 1 ? (schedule.startNanos() - schedule.warmUpStartNanos()) / 2.0 : 0;
    this.burst = burst;
    this.schedule = schedule;
    this.random = random;
    intervalNanos = 1e9 / rate;
    advanceArrival();
  }

  boolean hasNext() {
    return peekDueNanos() < schedule.endNanos();
  }

  long peekDueNanos() {

    double elapsedNanos =
        unrampedNanos < rampNanos / 2
            ? Math.sqrt(2 * rampNanos * unrampedNanos)
            : unrampedNanos + rampNanos / 2;
    double steadyNanos = schedule.warmUpStartNanos() - schedule.startNanos() + elapsedNanos;
    return schedule.startNanos() + (long) burst.convertDueNanos(steadyNanos);
  }

  long takeDueNanos() {
    long dueNanos = peekDueNanos();
    advanceArrival();
    return dueNanos;
  }

  private void advanceArrival() {
    unrampedNanos += random.nextExponential() * intervalNanos;
  }

  long computeElapsedMillis(long dueNanos) {
    return TimeUnit.NANOSECONDS.toMillis(dueNanos - schedule.warmUpStartNanos());
  }
}
