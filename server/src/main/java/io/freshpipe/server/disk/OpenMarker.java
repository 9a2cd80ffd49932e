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
 * A file that gets a new name whenever a data directory is opened, and a file that lists all of
 * those names. Copying one directory over another replaces the list, but keeps both markers. An
 * unlisted marker therefore reveals files of a state that does not precede the copied one. A marker
 * contains the list's inode number and change time, which no copy of the list has.
 */
public final class OpenMarker {
  private static final Logger LOGGER = LoggerFactory.getLogger(OpenMarker.class);
  private static final String PREFIX = "opened-";
  private static final String HISTORY_NAME = "open-history";

  private OpenMarker() {}

  /** Returns the names of the markers that are from a later state, or from a discarded history. */
  public static List<String> listForeignMarkers(Path dataDirectory) throws IOException {
    List<String> markerNames = listMarkerNames(dataDirectory);
    if (markerNames.size() < 2) {
      // A damaged list must not block the restore of a single copy.
      return List.of();
    }
    String history = readHistory(dataDirectory);
    return markerNames.stream().filter(name -> !history.contains(name)).toList();
  }

  /** Returns whether an earlier state was copied into the directory without replacing its files. */
  public static boolean hasSkippedFiles(Path dataDirectory) throws IOException {
    List<String> names = readHistory(dataDirectory).lines().toList();
    List<String> markerNames = listMarkerNames(dataDirectory);
    if (names.isEmpty()
        || names.subList(0, names.size() - 1).stream().noneMatch(markerNames::contains)) {
      return false;
    }
    // A later backup over an earlier one also has both markers, but its list is a copy.
    return !markerNames.contains(names.getLast())
        || Files.readString(dataDirectory.resolve(names.getLast()), StandardCharsets.ISO_8859_1)
            .equals(describeHistoryInode(dataDirectory));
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
      FileOperations.syncPath(
          Files.writeString(dataDirectory.resolve(name), describeHistoryInode(dataDirectory)));
      FileOperations.syncPath(dataDirectory);
    } catch (IOException exception) {
      // A node must start on a full disk.
      LOGGER.warn("Cannot mark {} as opened: {}", dataDirectory, exception.toString());
    }
  }

  private static String readHistory(Path dataDirectory) throws IOException {
    Path file = dataDirectory.resolve(HISTORY_NAME);
    return Files.exists(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "";
  }

  private static String describeHistoryInode(Path dataDirectory) throws IOException {
    Path file = dataDirectory.resolve(HISTORY_NAME);
    return Files.getAttribute(file, "unix:ino") + " " + Files.getAttribute(file, "unix:ctime");
  }

  private static List<String> listMarkerNames(Path dataDirectory) throws IOException {
    return listMarkers(dataDirectory).stream()
        .map(marker -> String.valueOf(marker.getFileName()))
        .toList();
  }

  private static List<Path> listMarkers(Path dataDirectory) throws IOException {
    return FileOperations.listDirectory(dataDirectory).stream()
        .filter(file -> String.valueOf(file.getFileName()).startsWith(PREFIX))
        .toList();
  }
}
