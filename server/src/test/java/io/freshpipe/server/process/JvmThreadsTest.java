package io.freshpipe.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class JvmThreadsTest {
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
    // The index in /proc/PID/stat, after the name.
    private static final int POLICY_FIELD = 38;
    private static final String BATCH_POLICY = "3";

    private BatchThreadPrinter() {}

    public static void main(String[] arguments) throws IOException {
      JvmThreads.lowerBackgroundPriority();
      try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
        for (Path thread : threads) {
          String status = Files.readString(thread.resolve("stat"));
          if (status
              .substring(status.lastIndexOf(") ") + 2)
              .split(" ", -1)[POLICY_FIELD]
              .equals(BATCH_POLICY)) {
            System.out.print(Files.readString(thread.resolve("comm")));
          }
        }
      }
    }
  }
}
