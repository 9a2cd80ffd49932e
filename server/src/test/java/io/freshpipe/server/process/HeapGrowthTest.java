package io.freshpipe.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapGrowthTest {
  @ParameterizedTest
  @CsvSource({"256, 80, 100", "72, 72, 72"})
  void pagesAheadOfTheCommittedHeapAreAllocated(int maxHeapMib, int minMib, int maxMib)
      throws IOException {
    String output =
        runCommand(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+UseZGC",
            "-XX:-ZUncommit",
            "-Xms8m",
            "-Xmx" + maxHeapMib + "m",
            "-cp",
            System.getProperty("java.class.path"),
            GrowingHeap.class.getName());

    assertThat(Integer.parseInt(output.strip())).isBetween(minMib, maxMib);
  }

  private static String runCommand(String... command) throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  /** Grows its heap to about 66 MiB, and prints the MiB that the heap's file has allocated. */
  static final class GrowingHeap {
    private GrowingHeap() {}

    public static void main(String[] arguments) throws IOException {
      HeapSizer sizer = new HeapSizer(128 << 20);
      byte[] liveData = new byte[60 << 20];
      try {
        sizer.run();
      } finally {
        Reference.reachabilityFence(liveData);
      }
      System.out.print(
          runCommand(
              "sh",
              "-c",
              "find /proc/$PPID/fd -lname '/memfd:java_heap*' -exec du -Dm {} ';' -quit | cut -f 1"));
    }
  }
}
