package io.freshpipe.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class BackgroundThreadsTest {
  // The index in /proc/PID/stat, after the name.
  private static final int POLICY_FIELD = 38;
  private static final String BATCH_POLICY = "3";
  private static final String IDLE_POLICY = "5";

  private final BackgroundThreads threads = new BackgroundThreads();
  private volatile boolean isBusy;

  /** The test's clock runs far ahead of the thread's CPU time, as if that were starved. */
  @Test
  void threadIsIdleOnlyWhileThatDoesNotStarveIt() throws Exception {
    String idlePolicy = ThreadPriority.canLeaveIdle() ? IDLE_POLICY : BATCH_POLICY;
    CompletableFuture<Path> directory = new CompletableFuture<>();
    Thread worker = Thread.ofPlatform().daemon().start(() -> runWorker(directory));
    Path thread = directory.get();
    try {
      long nowNanos = System.nanoTime();
      assertThat(samplePolicy(worker, thread, false, nowNanos)).isEqualTo(BATCH_POLICY);
      nowNanos += BackgroundThreads.SHARE_NANOS;
      assertThat(samplePolicy(worker, thread, true, nowNanos)).isEqualTo(BATCH_POLICY);
      assertThat(samplePolicy(worker, thread, false, nowNanos)).isEqualTo(idlePolicy);
      nowNanos += BackgroundThreads.MAX_WAIT_NANOS / 2;
      assertThat(samplePolicy(worker, thread, true, nowNanos)).isEqualTo(idlePolicy);
      nowNanos += 10 * BackgroundThreads.MAX_WAIT_NANOS;
      assertThat(samplePolicy(worker, thread, true, nowNanos)).isEqualTo(BATCH_POLICY);
      assertThat(samplePolicy(worker, thread, false, nowNanos)).isEqualTo(BATCH_POLICY);
      nowNanos += BackgroundThreads.SHARE_NANOS;
      assertThat(samplePolicy(worker, thread, false, nowNanos)).isEqualTo(idlePolicy);
    } finally {
      worker.interrupt();
    }
  }

  private void runWorker(CompletableFuture<Path> directory) {
    threads.addCurrentThread();
    try {
      directory.complete(Path.of("/proc/thread-self").toRealPath());
    } catch (IOException exception) {
      directory.completeExceptionally(exception);
    }
    while (!Thread.currentThread().isInterrupted()) {
      if (!isBusy) {
        LockSupport.park();
      }
    }
  }

  /** Takes a sample once the kernel shows the worker in the intended state. */
  private String samplePolicy(Thread worker, Path thread, boolean isWorkerBusy, long nowNanos)
      throws IOException {
    isBusy = isWorkerBusy;
    if (isWorkerBusy) {
      LockSupport.unpark(worker);
    }
    while (!readStat(thread)[0].equals(isWorkerBusy ? "R" : "S")) {
      Thread.onSpinWait();
    }
    threads.updatePriorities(nowNanos);
    return readStat(thread)[POLICY_FIELD];
  }

  private static String[] readStat(Path thread) throws IOException {
    String stat = Files.readString(thread.resolve("stat"));
    return stat.substring(stat.lastIndexOf(") ") + 2).split(" ", -1);
  }

  @Test
  void onlyTheOptimizingCompilersAndCollectorWorkersBecomeBatchThreads() throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:CICompilerCount=3",
                "-XX:-UseDynamicNumberOfCompilerThreads",
                "-XX:+UseZGC",
                "-XX:ConcGCThreads=1",
                "-cp",
                System.getProperty("java.class.path"),
                BatchThreadPrinter.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(process.inputReader(StandardCharsets.UTF_8).lines())
        .containsExactlyInAnyOrder(
            "C2 CompilerThre", "C2 CompilerThre", "ZWorkerOld#0", "ZWorkerYoung#0");
  }

  static final class BatchThreadPrinter {
    private BatchThreadPrinter() {}

    public static void main(String[] arguments) throws IOException {
      new BackgroundThreads().addJvmThreads();
      try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
        for (Path thread : threads) {
          if (readStat(thread)[POLICY_FIELD].equals(BATCH_POLICY)) {
            System.out.print(Files.readString(thread.resolve("comm")));
          }
        }
      }
    }
  }
}
