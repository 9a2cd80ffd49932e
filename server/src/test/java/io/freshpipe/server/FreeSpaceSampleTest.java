package io.freshpipe.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.freshpipe.server.disk.DataDirectory;
import io.freshpipe.server.disk.DiskFileStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FreeSpaceSampleTest {
  @Test
  void failedReadKeepsThePreviousSample(@TempDir Path root) throws IOException {
    try (DataDirectory directory = DataDirectory.openDirectory(root.resolve("data"), "test", 1)) {
      DiskFileStore files = new DiskFileStore(directory, 0);
      long previousBytes = files.getFreeBytes();
      Files.move(root.resolve("data"), root.resolve("moved"));
      assertThatIOException().isThrownBy(files::sampleFreeBytes);

      NodeServer.sampleFreeSpace(files);

      assertThat(files.getFreeBytes()).isPositive().isEqualTo(previousBytes);
    }
  }
}
