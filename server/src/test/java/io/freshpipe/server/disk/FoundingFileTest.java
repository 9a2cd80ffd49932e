package io.freshpipe.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FoundingFileTest {
  @Test
  void fileOfTheLastReleaseIsReadAndLaterDamageIsIgnored(@TempDir Path root) throws IOException {
    try (DataDirectory directory = DataDirectory.openDirectory(root, "test", 1)) {
      Path file = Files.writeString(root.resolve("founding"), "12 partitions\n");
      byte[] intactBytes = Files.readAllBytes(file);
      assertThat(directory.readFoundingDescription()).isEqualTo("12 partitions");

      for (int bit = 0; bit < Byte.SIZE; bit++) {
        byte[] damagedBytes = intactBytes.clone();
        damagedBytes[0] ^= (byte) (1 << bit);
        Files.write(file, damagedBytes);
        assertThat(directory.readFoundingDescription()).isEmpty();
      }
    }
  }
}
