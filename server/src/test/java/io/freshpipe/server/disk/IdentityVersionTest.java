package io.freshpipe.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdentityVersionTest {
  @TempDir private Path root;

  @Test
  void openingRaisesTheVersionThatEarlierReleasesRequire() throws IOException {
    Path file =
        Files.writeString(root.resolve("identity"), "format_version=1 cluster_id=c node_id=1");

    DataDirectory.openDirectory(root, "c", 1).close();

    assertThat(file).hasContent("format_version=2 cluster_id=c node_id=1");
  }

  @Test
  void laterVersionIsRefused() throws IOException {
    Files.writeString(root.resolve("identity"), "format_version=3 cluster_id=c node_id=1");

    assertThatThrownBy(() -> DataDirectory.openDirectory(root, "c", 1))
        .hasMessageContaining("format_version=3");
  }
}
