package io.freshpipe.server.disk;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An empty file that gets a new name whenever a data directory is opened, and a file that lists all
 * of those names. Copying one directory over another replaces the list, but keeps both markers. An
 * unlisted marker therefore reveals files of a state that does not precede the copied one.
 */
public final class OpenMarker {
  private static final Logger LOGGER = LoggerFactory.getLogger(OpenMarker.class);
  private static final String PREFIX = "opened-";
  private static final String HISTORY_NAME = "open-history";

  private OpenMarker() {}

  /** Returns the names of the markers that are from a later state, or from a discarded history. */
  public static List<String> listForeignMarkers(Path dataDirectory) throws IOException {
    List<Path> markers = listMarkers(dataDirectory);
    if (markers.size() < 2) {
      // A damaged list must not block the restore of a single copy.
      return List.of();
    }
    Path historyFile = dataDirectory.resolve(HISTORY_NAME);
    String history =
        Files.exists(historyFile) ? Files.readString(historyFile, StandardCharsets.ISO_8859_1) : "";
    return markers.stream()
        .map(marker -> String.valueOf(marker.getFileName()))
        .filter(name -> !history.contains(name))
        .toList();
  }

  static void replaceMarkers(Path dataDirectory) {
    try {
      // The deletion is durable first, so that a crash never leaves two.
      for (Path marker : listMarkers(dataDirectory)) {
        Files.delete(marker);
      }
      FileOperations.syncPath(dataDirectory);
      String name = PREFIX + UUID.randomUUID();
      Files.createFile(dataDirectory.resolve(name));
      FileOperations.syncPath(
          Files.writeString(
              dataDirectory.resolve(HISTORY_NAME),
              name + "\n",
              StandardOpenOption.CREATE,
              StandardOpenOption.APPEND));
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
