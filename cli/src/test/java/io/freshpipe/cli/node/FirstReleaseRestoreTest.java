package io.freshpipe.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.controller.ControlPlane;
import io.freshpipe.server.disk.DataDirectory;
import io.freshpipe.server.disk.DiskFileStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FirstReleaseRestoreTest {
  @Test
  void restoreRefusesTheDataAndLeavesItUnchanged(@TempDir Path root) throws IOException {
    try (ZipFile archive = new ZipFile("src/test/resources/data-archives/0.1.0.zip");
        DataDirectory directory = DataDirectory.openDirectory(root, "test", 1)) {
      ZipEntry entry =
          archive.stream()
              .filter(each -> each.getName().endsWith("control/metadata"))
              .findFirst()
              .orElseThrow();
      byte[] contents = archive.getInputStream(entry).readAllBytes();
      Path cache =
          Files.createDirectories(directory.getFilesDirectory().resolve("control"))
              .resolve("metadata");
      Files.write(cache, contents);
      DiskFileStore files = new DiskFileStore(directory, 0);

      assertThatThrownBy(
              () -> ControlPlane.markRestored(files, Instant.parse("2030-01-02T03:04:00Z")))
          .hasMessageContaining("release 0.1.0");
      assertThat(cache).hasBinaryContent(contents);
    }
  }
}
