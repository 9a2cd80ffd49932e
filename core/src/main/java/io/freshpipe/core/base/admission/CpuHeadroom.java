package io.freshpipe.core.base.admission;

/**
 * Keeps the total load below saturation, where a hypervisor or a CPU quota delays live threads
 * whatever their priority. See journal/cpu-headroom.md.
 */
final class CpuHeadroom {
  /** The share of the CPUs or of the quota that background work may fill. */
  private static final double MAX_CPU_LOAD = 0.85;

  /** Longer than the age of a load sample, or the limit would oscillate. */
  private static final double SMOOTHING_SECONDS = 0.3;

  private final int cpuCount;
  private final MovingMean unmeteredCpus = new MovingMean();

  CpuHeadroom(int cpuCount) {
    this.cpuCount = cpuCount;
  }

  /** Takes one sample, and returns how many CPUs background work may use. */
  double updateSpareCpus(double cpuLoad, double meteredCpus, double elapsedSeconds) {
    unmeteredCpus.addSample(cpuLoad * cpuCount - meteredCpus, elapsedSeconds, SMOOTHING_SECONDS);
    return cpuLoad == 0 ? cpuCount : MAX_CPU_LOAD * cpuCount - unmeteredCpus.getMean();
  }
}
