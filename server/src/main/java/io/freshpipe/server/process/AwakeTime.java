package io.freshpipe.server.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Sums the time in which one thread has run or waited for a CPU. Only Linux reports the waits. */
final class AwakeTime {
  /** A stopped virtual machine reports nothing but steal time. */
  private static final double MAX_STEAL_SHARE = 0.9;

  private final Path schedulerStatistics;
  private final boolean isWaitReported;
  private long previousCpuNanos;
  private long runningNanos;
  private long waitNanos;

  AwakeTime(Path schedulerStatistics) {
    this.schedulerStatistics = schedulerStatistics;
    isWaitReported = Files.exists(schedulerStatistics);
  }

  /**
   * Returns the total. A thread's {@code cpuNanos} omit the time that a hypervisor took while it
   * ran, so they are scaled by the machine's {@code stealShare}.
   */
  long readAwakeNanos(long cpuNanos, double stealShare) {
    runningNanos +=
        (long) ((cpuNanos - previousCpuNanos) / (1 - Math.min(stealShare, MAX_STEAL_SHARE)));
    previousCpuNanos = cpuNanos;
    if (isWaitReported) {
      try {
        waitNanos = Long.parseLong(Files.readString(schedulerStatistics).split(" ", -1)[1]);
      } catch (IOException _) {
        // The process is out of file descriptors. The next reading includes this interval.
      }
    }
    return runningNanos + waitNanos;
  }
}
