package io.freshpipe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LauncherTest {
  @Test
  void jvmWarningsStayOutOfStandardOutput() throws IOException {
    ProcessBuilder launcher =
        new ProcessBuilder(
            "bash", "-c", "source ../scripts/launch.sh && launch_freshpipe . backfill");
    launcher.environment().put("JAVA_HOME", System.getProperty("java.home"));
    launcher.environment().put("FRESHPIPE_JAVA_OPTIONS", "-Xmx512m -version");

    Process process = launcher.start();

    assertThat(process.getInputStream()).isEmpty();
    assertThat(process.getErrorStream()).asString(StandardCharsets.UTF_8).contains("MaxNewSize");
  }

  @ParameterizedTest
  @CsvSource({"-Xmx1000m, 1000", "-XX:MaxRAM=2000m, 600"})
  void nodeOptionsAllowASmallHeap(String option, long expectedHeapMib) throws IOException {
    ProcessBuilder launcher =
        new ProcessBuilder(
                "bash",
                "-c",
                "source ../scripts/launch.sh && launch_freshpipe src/main/resources/io/freshpipe/cli/cluster node")
            .redirectErrorStream(true);
    launcher.environment().put("JAVA_HOME", System.getProperty("java.home"));
    launcher
        .environment()
        .put("FRESHPIPE_NODE_JAVA_OPTIONS", option + " -XX:+PrintFlagsFinal -version");

    Process process = launcher.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.onExit().join().exitValue()).as(output).isZero();
    assertThat(output).containsPattern(" MaxHeapSize += " + (expectedHeapMib << 20) + " ");
  }

  /** A package is named after its version, and is unpacked beside the previous release's. */
  @Test
  void versionDiffersFromEveryArchivedRelease() {
    String version =
        Main.createCommandLine().getCommandSpec().version()[0].replace("freshpipe ", "");

    assertThat(Path.of("src/test/resources/data-archives"))
        .isNotEmptyDirectory()
        .isDirectoryNotContaining("glob:**/" + version + ".zip");
  }
}
