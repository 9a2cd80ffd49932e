package io.freshpipe.server.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An empty file that gets a new name whenever a data directory is opened. A backup that was copied
 * over later data therefore has two.
 */
public final class OpenMarker {
  private static final Logger LOGGER = LoggerFactory.getLogger(OpenMarker.class);
  private static final String PREFIX = "opened-";

  private OpenMarker() {}

  public static boolean hasMergedCopies(Path dataDirectory) throws IOException {
    return listMarkers(dataDirectory).size() > 1;
  }

  static void replaceMarkers(Path dataDirectory) {
    try {
      // The deletion is durable first, so that a crash never leaves two.
      for (Path marker : listMarkers(dataDirectory)) {
        Files.delete(marker);
      }
      FileOperations.syncPath(dataDirectory);
      Files.createFile(dataDirectory.resolve(PREFIX + UUID.randomUUID()));
      FileOperations.syncPath(dataDirectory);
    } catch (IOException exception) {
      // A node must start on a full disk.
      LOGGER.warn("Cannot mark {} as opened: {}", dataDirectory, exception.toString());
    }
  }

  private static List<Path> listMarkers(Path dataDirectory) throws IOException {
    return FileOperations.listDirectory(dataDirectory).stream()
        .filter(file -> String.valueOf(file.getFileName()).startsWith(PREFIX))
        .toList();
  }
}
