package io.freshpipe.cli.cluster;

import io.freshpipe.cli.error.CommandException;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts, finds and signals node processes, on Linux. */
final class NodeProcesses {
  private static final String MAIN_CLASS = "io.freshpipe.cli.Main";
  private static final long MIN_HEAP_BYTES = 384L << 20;
  private static final long SMALL_HEAP_BYTES = 256L << 20;
  private static final long INITIAL_HEAP_BYTES_PER_CPU = 768L << 20;

  /**
   * The limit in node-jvm.options. Recent ids take 40% of the heap, which limits the event rate.
   */
  private static final long MAX_HEAP_BYTES = 24L << 30;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final int PROGRESS_SAMPLE_COUNT = 10;

  private NodeProcesses() {}

  /** Starts a node in a session of its own, so that it outlives the command and its terminal. */
  static Process spawnNode(
      ClusterOptions options, Path configFile, Path logFile, List<String> extraJvmOptions)
      throws IOException {
    List<String> command = new ArrayList<>(List.of("setsid"));
    String cpuList = options.runtime().cpuList();
    if (cpuList != null) {
      command.addAll(List.of("taskset", "-c", cpuList));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(getJvmOptions(options));
    command.addAll(extraJvmOptions);
    command.addAll(List.of(MAIN_CLASS, "node", "--config", configFile.toString()));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(Objects.requireNonNull(configFile.getParent()).toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    // In the environment, the class path leaves the command line short enough for findProcess.
    builder.environment().put("CLASSPATH", getAbsoluteClassPath());
    return builder.start();
  }

  /** Returns the process with {@code pid} only if it runs the node of {@code configFile}. */
  static Optional<ProcessHandle> findProcess(long pid, Path configFile) {
    return ProcessHandle.of(pid)
        .filter(
            process ->
                process.info().commandLine().orElse("").endsWith(" node --config " + configFile));
  }

  /** Returns true once a process has released its ports and files, even if it is not yet reaped. */
  static boolean hasExited(ProcessHandle process) {
    if (!process.isAlive()) {
      return true;
    }
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
      return status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n");
    } catch (IOException exception) {
      return !process.isAlive();
    }
  }

  /** Sends a signal, such as {@code STOP}, that {@link ProcessHandle} cannot send. */
  static void sendSignal(ProcessHandle process, String signal) throws IOException {
    Process sender =
        new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
            .redirectErrorStream(true)
            .start();
    String output = new String(sender.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (sender.onExit().join().exitValue() != 0 && process.isAlive()) {
      throw new IOException(
          "cannot send SIG" + signal + " to pid " + process.pid() + ": " + output.strip());
    }
  }

  /** Polls a condition, and returns false if it is still false after {@code timeout}. */
  static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      if (Thread.currentThread().isInterrupted()) {
        throw new CommandException("interrupted while waiting for a node");
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    return true;
  }

  /** Like {@link #waitUntil}, but {@code timeout} restarts when {@code progressReader} changes. */
  static boolean waitWhileProgressing(
      BooleanSupplier condition, Duration timeout, Supplier<?> progressReader) {
    Object progress = null;
    for (int idleCount = 0; idleCount < PROGRESS_SAMPLE_COUNT; ) {
      if (waitUntil(condition, timeout.dividedBy(PROGRESS_SAMPLE_COUNT))) {
        return true;
      }
      Object newProgress = progressReader.get();
      idleCount = Objects.equals(newProgress, progress) ? idleCount + 1 : 0;
      progress = newProgress;
    }
    return false;
  }

  private static List<String> getJvmOptions(ClusterOptions options) throws IOException {
    List<String> jvmOptions = new ArrayList<>();
    try (InputStream stream =
        Objects.requireNonNull(NodeProcesses.class.getResourceAsStream("node-jvm.options"))) {
      new String(stream.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .forEach(jvmOptions::add);
    }
    int cpuCount = Math.max(2, countCpus(options.runtime().cpuList()) / options.nodeCount());
    long heapBytes =
        Math.clamp(options.getMemoryShareBytes() * 35 / 100, MIN_HEAP_BYTES, MAX_HEAP_BYTES);
    jvmOptions.add("-Xmx" + (heapBytes >> 20) + "m");
    // Nodes on CPUs of their own are being measured; the others should start fast and stay small.
    jvmOptions.add(
        "-Xms"
            + (Math.min(
                    heapBytes,
                    options.runtime().cpuList() == null
                        ? SMALL_HEAP_BYTES
                        : INITIAL_HEAP_BYTES_PER_CPU * cpuCount)
                >> 20)
            + "m");
    // Each JVM would otherwise size its collector, compiler and worker pools for the whole machine.
    jvmOptions.add("-XX:ActiveProcessorCount=" + cpuCount);
    String extraOptions = System.getenv().getOrDefault("FRESHPIPE_NODE_JAVA_OPTIONS", "");
    Arrays.stream(extraOptions.split("\\s+", -1))
        .filter(option -> !option.isEmpty())
        .forEach(jvmOptions::add);
    return jvmOptions;
  }

  /** Counts the CPUs in a list such as {@code 0-3,8}, or the machine's if it is null. */
  static int countCpus(@Nullable String cpuList) {
    if (cpuList == null) {
      return Runtime.getRuntime().availableProcessors();
    }
    BitSet cpus = new BitSet();
    for (String range : cpuList.split(",", -1)) {
      String[] bounds = range.split("-", -1);
      if (!range.matches("\\d{1,4}(-\\d{1,4})?")
          || Integer.parseInt(bounds[0]) > Integer.parseInt(bounds[bounds.length - 1])) {
        throw new CommandException("'" + cpuList + "' is not a CPU list such as 0-3,8");
      }
      cpus.set(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]) + 1);
    }
    return cpus.cardinality();
  }

  private static String getAbsoluteClassPath() {
    return String.join(
        File.pathSeparator,
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .map(entry -> Path.of(entry).toAbsolutePath().toString())
            .toList());
  }
}
