package io.freshpipe.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.cli.Main;
import io.freshpipe.server.disk.DataDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MergedBackupTest {
  private final StringWriter output = new StringWriter();

  @Test
  void restoreRefusesABackupOverLaterDataWithTheSameMetadata(@TempDir Path root)
      throws IOException {
    assertThat(
            runCommand(
                "init",
                "--hosts",
                "a,b,c",
                "--cluster-id",
                "test",
                "--output-dir",
                root.toString()))
        .isZero();
    String configFile = root.resolve("node-1/node.yaml").toString();
    String[] restore = {"restore", "--config", configFile, "--time", Instant.now().toString()};
    Path data = root.resolve("node-1/data");
    Path backup = root.resolve("backup");
    assertThat(runCommand("format", "--config", configFile)).isZero();
    copyFiles(data, backup);
    DataDirectory.openDirectory(data, "test", 1).close();

    copyFiles(backup, data);
    assertThat(runCommand(restore)).isNotZero();
    assertThat(runCommand(restore)).as("a second attempt").isNotZero();
    assertThat(output.toString()).contains("has files of two copies");

    Files.move(data, root.resolve("discarded"));
    copyFiles(backup, data);
    assertThat(runCommand(restore)).isZero();
  }

  private int runCommand(String... arguments) {
    PrintWriter writer = new PrintWriter(output, true);
    return Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
  }

  private static void copyFiles(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Path copy = target.resolve(source.relativize(file));
        Files.createDirectories(copy.getParent());
        Files.copy(file, copy, StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }
}
