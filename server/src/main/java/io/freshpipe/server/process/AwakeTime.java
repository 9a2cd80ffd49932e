package io.freshpipe.server.process;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Sums the time in which one thread has run or waited for a CPU. Only Linux reports the waits. */
final class AwakeTime {
  /** A stopped virtual machine reports nothing but steal time. */
  private static final double MAX_STEAL_SHARE = 0.9;

  private final @Nullable RandomAccessFile statisticsFile;
  private final byte[] line = new byte[64];
  private long previousCpuNanos;
  private long runningNanos;

  AwakeTime(Path schedulerStatistics) {
    try {
      statisticsFile =
          Files.exists(schedulerStatistics)
              ? new RandomAccessFile(schedulerStatistics.toFile(), "r")
              : null;
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot open " + schedulerStatistics, exception);
    }
  }

  /**
   * Returns the total. A thread's {@code cpuNanos} omit the time that a hypervisor took while it
   * ran, so they are scaled by the machine's {@code stealShare}.
   */
  long readAwakeNanos(long cpuNanos, double stealShare) {
    runningNanos +=
        (long) ((cpuNanos - previousCpuNanos) / (1 - Math.min(stealShare, MAX_STEAL_SHARE)));
    previousCpuNanos = cpuNanos;
    return runningNanos + (statisticsFile == null ? 0 : readWaitNanos(statisticsFile));
  }

  private long readWaitNanos(RandomAccessFile file) {
    try {
      file.seek(0);
      String text = new String(line, 0, file.read(line), StandardCharsets.US_ASCII);
      return Long.parseLong(text.split(" ", -1)[1]);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read the thread's scheduler statistics", exception);
    }
  }
}
