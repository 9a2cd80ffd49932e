package io.freshpipe.server.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * An empty file that exists from the truncation of a damaged WAL until peers have restored the
 * node's replicas. The truncation leaves no other trace for a later start.
 */
public record WalDamageMarker(Path walDirectory) {
  /** Returns why the disk must not be trusted, if the marker exists. */
  public Optional<String> describeDamage() {
    return Files.notExists(getFile())
        ? Optional.empty()
        : Optional.of(
            "this node discarded a damaged part of its WAL, which may have held acknowledged events; "
                + "bring the missing nodes back, or accept that loss by deleting "
                + getFile());
  }

  public void deleteFile() throws IOException {
    Files.deleteIfExists(getFile());
    FileOperations.syncPath(walDirectory);
  }

  void createFile() throws IOException {
    Files.write(getFile(), new byte[0]);
    FileOperations.syncPath(walDirectory);
  }

  private Path getFile() {
    return walDirectory.resolve("damaged");
  }
}
