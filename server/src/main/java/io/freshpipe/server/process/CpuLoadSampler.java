package io.freshpipe.server.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Measures the share of time in which the CPUs that the process may use are not idle. Unlike the
 * JDK's figure, it includes steal time and other cgroups, and follows the CPU affinity.
 */
final class CpuLoadSampler {
  private static final String AFFINITY_PREFIX = "Cpus_allowed:";

  // The columns of /proc/stat. Those after steal time repeat earlier ones.
  private static final int IDLE_COLUMN = 4;
  private static final int IO_WAIT_COLUMN = 5;
  private static final int STEAL_COLUMN = 8;

  private final Path procDirectory;
  private long previousIdleTicks;
  private long previousTotalTicks;
  private long previousStealTicks;
  private volatile double stealShare;

  CpuLoadSampler(Path procDirectory) {
    this.procDirectory = procDirectory;
  }

  /** Returns the load since the previous call, or 0 on a system that does not report it. */
  double sampleLoad() {
    Path statisticsFile = procDirectory.resolve("stat");
    if (!Files.isReadable(statisticsFile)) {
      return 0;
    }
    long idleTicks = 0;
    long totalTicks = 0;
    long stealTicks = 0;
    try (Stream<String> lines = Files.lines(statisticsFile)) {
      BigInteger affinity = readAffinity();
      // The first line is the sum of all CPUs.
      for (String line : lines.skip(1).takeWhile(each -> each.startsWith("cpu")).toList()) {
        String[] columns = line.split(" ", -1);
        if (affinity.testBit(Integer.parseInt(columns[0].substring("cpu".length())))) {
          idleTicks +=
              Long.parseLong(columns[IDLE_COLUMN]) + Long.parseLong(columns[IO_WAIT_COLUMN]);
          stealTicks += Long.parseLong(columns[STEAL_COLUMN]);
          for (int column = 1; column <= STEAL_COLUMN; column++) {
            totalTicks += Long.parseLong(columns[column]);
          }
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read the CPU load from " + procDirectory, exception);
    }
    long elapsedTicks = totalTicks - previousTotalTicks;
    long busyTicks = elapsedTicks - (idleTicks - previousIdleTicks);
    stealShare =
        Math.clamp((double) (stealTicks - previousStealTicks) / Math.max(1, busyTicks), 0, 1);
    previousStealTicks = stealTicks;
    previousIdleTicks = idleTicks;
    previousTotalTicks = totalTicks;
    return Math.clamp((double) busyTicks / Math.max(1, elapsedTicks), 0, 1);
  }

  /** Returns the part of the last sample's load that a hypervisor withheld. */
  double getStealShare() {
    return stealShare;
  }

  private BigInteger readAffinity() throws IOException {
    try (Stream<String> lines = Files.lines(procDirectory.resolve("self/status"))) {
      String line =
          lines.filter(each -> each.startsWith(AFFINITY_PREFIX)).findFirst().orElseThrow();
      return new BigInteger(line.substring(AFFINITY_PREFIX.length()).strip().replace(",", ""), 16);
    }
  }
}
