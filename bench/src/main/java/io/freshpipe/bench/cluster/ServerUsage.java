package io.freshpipe.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** Measures the CPU time, memory and disk of a local cluster. One thread uses an instance. */
public final class ServerUsage {
  private static final int REPLICA_COUNT = 3;

  private final NodeControl nodes;

  /** Keeps the last sample of a process that has exited. */
  private final Map<Long, Duration> cpuByPid = new HashMap<>();

  private long peakResidentBytes;

  public ServerUsage(NodeControl nodes) {
    this.nodes = nodes;
  }

  /** Samples every node, and returns the CPU time of all processes so far. */
  public Duration sampleUsage() throws IOException {
    for (int nodeId = 1; nodeId <= nodes.getNodeCount(); nodeId++) {
      ProcessHandle process = nodes.findProcess(nodeId).orElse(null);
      if (process != null) {
        process.info().totalCpuDuration().ifPresent(cpu -> cpuByPid.put(process.pid(), cpu));
        peakResidentBytes = Math.max(peakResidentBytes, readResidentBytes(process));
      }
    }
    return cpuByPid.values().stream().reduce(Duration.ZERO, Duration::plus);
  }

  private static long readResidentBytes(ProcessHandle process) {
    try {
      return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException _) {
      return 0; // The process has exited.
    }
  }

  /** Returns the highest resident set size of any one node. */
  public long getPeakResidentBytes() {
    return peakResidentBytes;
  }

  /** Returns the bytes of the selected files for each record and replica. */
  public double measureBytesPerRecord(long recordCount, Predicate<Path> isSelected)
      throws IOException {
    long byteCount = 0;
    for (int nodeId = 1; nodeId <= nodes.getNodeCount(); nodeId++) {
      byteCount += Directories.sumFileSizes(nodes.getDataDirectory(nodeId), isSelected);
    }
    return (double) byteCount / (Math.max(1, recordCount) * REPLICA_COUNT);
  }
}
