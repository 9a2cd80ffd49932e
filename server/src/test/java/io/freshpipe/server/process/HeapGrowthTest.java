package io.freshpipe.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapGrowthTest {
  /**
   * In the second case, the pages ahead reach the heap's maximum. ZGC needs free pages of 2 MiB to
   * relocate into, and the child's own objects can fill 10 MiB, so each case leaves far more.
   */
  @ParameterizedTest
  @CsvSource({"256, 60", "200, 160"})
  void pagesAheadOfTheCommittedHeapAreAllocated(int maxHeapMib, int liveMib) throws IOException {
    String output =
        runCommand(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+UseZGC",
            "-XX:-ZUncommit",
            "--enable-native-access=ALL-UNNAMED",
            "-Xms8m",
            "-Xmx" + maxHeapMib + "m",
            "-cp",
            System.getProperty("java.class.path"),
            GrowingHeap.class.getName(),
            Integer.toString(liveMib));

    List<Integer> sizesMib = output.lines().map(Integer::valueOf).toList();
    int minCommittedMib = sizesMib.get(0);
    int allocatedMib = sizesMib.get(1);
    int maxCommittedMib = sizesMib.get(2);
    assertThat(allocatedMib)
        .isBetween(
            Math.min(maxHeapMib, minCommittedMib * 3 / 2), Math.ceilDiv(maxCommittedMib * 3, 2));
  }

  private static String runCommand(String... command) throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  /**
   * Grows its heap, and prints the allocated MiB of the heap's file between two committed sizes.
   */
  static final class GrowingHeap {
    private GrowingHeap() {}

    public static void main(String[] arguments) throws IOException {
      HeapSizer sizer = new HeapSizer(128 << 20);
      byte[] liveData = new byte[Integer.parseInt(arguments[0]) << 20];
      System.out.println(Runtime.getRuntime().totalMemory() >> 20);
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
      System.out.println(Runtime.getRuntime().totalMemory() >> 20);
    }
  }
}
