package io.freshpipe.cli.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;

/** Keeps the load generator off the servers' CPUs. */
final class CpuAffinity {
  private static final String ALLOWED_PREFIX = "Cpus_allowed_list:";

  private CpuAffinity() {}

  /** Pins this process to its allowed CPUs outside {@code cpuList}, if there are any. */
  static void avoidCpus(String cpuList) throws IOException, InterruptedException {
    BitSet cpus = new BitSet();
    for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
      if (line.startsWith(ALLOWED_PREFIX)) {
        cpus = parseCpuList(line.substring(ALLOWED_PREFIX.length()).strip());
      }
    }
    cpus.andNot(parseCpuList(cpuList));
    if (!cpus.isEmpty()) {
      String list = String.join(",", cpus.stream().mapToObj(Integer::toString).toList());
      Process process =
          new ProcessBuilder(
                  "taskset", "-a", "-p", "-c", list, Long.toString(ProcessHandle.current().pid()))
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      // The exit code is not checked: it is also 1 when a thread ends during the call.
      process.waitFor();
    }
  }

  private static BitSet parseCpuList(String text) {
    BitSet cpus = new BitSet();
    for (String range : text.split(",", -1)) {
      String[] ends = range.split("-", -1);
      cpus.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
    }
    return cpus;
  }
}
