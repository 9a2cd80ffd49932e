package io.freshpipe.core.admission;

import io.freshpipe.core.runtime.NodeClock;

/**
 * Limits background CPU time by the delays of the event loop, which calls this. It never goes below
 * the guaranteed share.
 *
 * <p>The loop's lateness is held within a margin of its baseline. Its wait in the kernel's run
 * queue sets a ceiling that has no baseline: a long wait shows that the CPUs are oversubscribed, by
 * whatever, and a loop that is late only through its own work does not have it.
 *
 * <p>A second ceiling keeps the total load below saturation, where a hypervisor or a CPU quota
 * delays live threads whatever their priority. See journal/cpu-headroom.md.
 */
final class CpuController {
  private static final double MIN_WORKERS = WorkQueue.GUARANTEED_WORKERS;

  /** One long pause, such as a compilation's, says little about the CPUs. */
  private static final double MAX_LATENESS_SAMPLE_NANOS = 10e6;

  /**
   * The cutoff answers a higher one, so a short burst of late ticks lowers the limit only a little.
   */
  private static final double MAX_PRESSURE = 1.4;

  // Between these shares of time in the run queue, the ceiling falls from all workers to none.
  private static final double LOW_RUN_QUEUE_SHARE = 0.15;
  private static final double HIGH_RUN_QUEUE_SHARE = 0.35;

  /** Longer than a collector's cycle, which the ceiling should not follow. */
  private static final double RUN_QUEUE_SMOOTHING_SECONDS = 1;

  /** The share of the machine or the CPU quota that background work may fill. */
  private static final double MAX_CPU_LOAD = 0.82;

  private static final double LOAD_SMOOTHING_SECONDS = 0.3;

  private final NodeClock clock;
  private final int workerCount;
  private final RateLimit limit;
  private final DelaySignal lateness = new DelaySignal(1e6, 1e6, 0.15, 3);
  private long previousRunQueueNanos = -1;
  private double runQueueShare;
  private double previousUsedSeconds;
  private double unmeteredCpus;

  CpuController(NodeClock clock, int workerCount) {
    this.clock = clock;
    this.workerCount = workerCount;
    limit = new RateLimit(MIN_WORKERS, workerCount, 1.5 * MIN_WORKERS);
  }

  /**
   * Takes one sample, and returns the allowed CPU seconds for each second.
   *
   * @param usedSeconds the CPU time of metered work since the start
   * @param weight the factor on each pressure
   */
  double updateLimit(long latenessNanos, double usedSeconds, double weight, double elapsedSeconds) {
    double stepSeconds = Math.min(AdmissionController.MAX_STEP_SECONDS, elapsedSeconds);
    limit.recordUsage(usedSeconds, elapsedSeconds);
    lateness.addSample(
        Math.min(MAX_LATENESS_SAMPLE_NANOS, (double) latenessNanos), stepSeconds, limit.isIdle());
    double pressure = weight * lateness.getPressure();
    limit.applyPressure(Math.min(MAX_PRESSURE, pressure), stepSeconds);
    updateRunQueueShare(elapsedSeconds);
    double ceiling =
        workerCount
            * (HIGH_RUN_QUEUE_SHARE - weight * runQueueShare)
            / (HIGH_RUN_QUEUE_SHARE - LOW_RUN_QUEUE_SHARE);
    ceiling = Math.min(ceiling, computeSpareCpus(usedSeconds, weight, elapsedSeconds));
    return pressure > AdmissionController.CUTOFF_PRESSURE
        ? MIN_WORKERS
        : Math.clamp(ceiling, MIN_WORKERS, limit.getRate());
  }

  private double computeSpareCpus(double usedSeconds, double weight, double elapsedSeconds) {
    double meteredCpus = (usedSeconds - previousUsedSeconds) / elapsedSeconds;
    previousUsedSeconds = usedSeconds;
    unmeteredCpus =
        DelaySignal.updateMean(
            unmeteredCpus,
            clock.getCpuLoad() * workerCount - meteredCpus,
            elapsedSeconds,
            LOAD_SMOOTHING_SECONDS);
    return (weight < 1 || clock.getCpuLoad() == 0)
        ? workerCount
        : MAX_CPU_LOAD * workerCount - unmeteredCpus;
  }

  private void updateRunQueueShare(double elapsedSeconds) {
    long totalNanos = clock.getThreadRunQueueNanos();
    long waitNanos = previousRunQueueNanos < 0 ? 0 : totalNanos - previousRunQueueNanos;
    previousRunQueueNanos = totalNanos;
    runQueueShare =
        DelaySignal.updateMean(
            runQueueShare,
            waitNanos / 1e9 / elapsedSeconds,
            elapsedSeconds,
            RUN_QUEUE_SMOOTHING_SECONDS);
  }
}
