package io.freshpipe.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.cli.Main;
import io.freshpipe.server.disk.DataDirectory;
import io.freshpipe.server.disk.DiskFileStore;
import io.freshpipe.server.security.RevokedNodes;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MergedBackupTest {
  private final StringWriter output = new StringWriter();

  @Test
  void restoreRefusesABackupOverLaterDataWithTheSameMetadata(@TempDir Path root)
      throws IOException {
    String[] restore = formatNode(root);
    Path data = root.resolve("node-1/data");
    Path backup = root.resolve("backup");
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

  /** With {@code deletesLaterMarker}, the copy is like that of {@code rsync -u --delete}. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreRefusesACopyThatSkippedNewerFiles(boolean deletesLaterMarker, @TempDir Path root)
      throws Exception {
    String[] restore = formatNode(root);
    Path data = root.resolve("node-1/data");
    Path backup = root.resolve("backup");
    runCopy("-a", data, backup);
    Files.setLastModifiedTime(backup.resolve("open-history"), FileTime.fromMillis(0));
    DataDirectory.openDirectory(data, "test", 1).close();

    runCopy("-au", backup, data);
    if (deletesLaterMarker) {
      Files.delete(data.resolve(Files.readAllLines(data.resolve("open-history")).getLast()));
    }
    assertThat(runCommand(restore)).isNotZero();
    assertThat(runCommand(restore)).as("a second attempt").isNotZero();
    assertThat(output.toString()).contains("still has its files from after the backup");

    Files.move(data, root.resolve("discarded"));
    runCopy("-au", backup, data);
    assertThat(runCommand(restore)).isZero();
  }

  @Test
  void restoreAcceptsADiskSnapshotWithTheOriginalInodes(@TempDir Path root) {
    assertThat(runCommand(formatNode(root))).isZero();
  }

  @Test
  void restoreAcceptsABackupThatWasWrittenOverEarlierOnes(@TempDir Path root) throws IOException {
    String[] restore = formatNode(root);
    Path data = root.resolve("node-1/data");
    for (int i = 0; i < 3; i++) {
      DataDirectory.openDirectory(data, "test", 1).close();
      DataDirectory.openDirectory(data, "test", 1).close();
      copyFiles(data, root.resolve("backup"));
    }

    Files.move(data, root.resolve("discarded"));
    copyFiles(root.resolve("backup"), data);
    assertThat(runCommand(restore)).isZero();
  }

  @Test
  void restoreNamesTheMarkerOfADiscardedHistoryInTheBackup(@TempDir Path root) throws IOException {
    String[] restore = formatNode(root);
    Path data = root.resolve("node-1/data");
    Path restored = root.resolve("restored");
    copyFiles(data, restored);
    DataDirectory.openDirectory(data, "test", 1).close();
    String discardedMarker = Files.readAllLines(data.resolve("open-history")).getLast();
    DataDirectory.openDirectory(restored, "test", 1).close();
    DataDirectory.openDirectory(restored, "test", 1).close();

    copyFiles(restored, data);
    assertThat(runCommand(restore)).isNotZero();
    assertThat(output.toString()).contains(": " + discardedMarker + " is not in the history");

    Files.delete(data.resolve(discardedMarker));
    assertThat(runCommand(restore)).isZero();
  }

  @Test
  void restoreRecordsTheNodesThatAreRevokedByThen(@TempDir Path root) throws IOException {
    String[] restore = formatNode(root);
    assertThat(runCommand("init", "revoke-node", "3", "--output-dir", root.toString())).isZero();

    assertThat(runCommand(restore)).isZero();

    try (DataDirectory data = DataDirectory.openDirectory(root.resolve("node-1/data"), "test", 1)) {
      assertThat(RevokedNodes.readRevokedAtRestore(new DiskFileStore(data, 0))).containsExactly(3);
      assertThat(data.getFilesDirectory().resolve("revoked-nodes/3")).exists();
    }
  }

  /** Returns the arguments that restore the node. */
  private String[] formatNode(Path root) {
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
    assertThat(runCommand("format", "--config", configFile)).isZero();
    return new String[] {"restore", "--config", configFile, "--time", Instant.now().toString()};
  }

  private int runCommand(String... arguments) {
    PrintWriter writer = new PrintWriter(output, true);
    return Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
  }

  private static void runCopy(String options, Path source, Path target) throws Exception {
    Process process = new ProcessBuilder("cp", options, source + "/.", target.toString()).start();
    assertThat(process.waitFor()).isZero();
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
