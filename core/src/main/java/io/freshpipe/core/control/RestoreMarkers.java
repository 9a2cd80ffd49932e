package io.freshpipe.core.control;

import io.freshpipe.core.runtime.FileStore;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An empty file for each restore of a node's data, whose name has the new restore epoch and the
 * previous one. Copies with different previous epochs have different histories, although the
 * restore gives them one epoch.
 */
final class RestoreMarkers {
  private static final String PREFIX = MetadataCache.DIRECTORY + "/restore-";
  private static final Pattern NAME_PATTERN =
      Pattern.compile(PREFIX + "(\\d{1,9})-after-(\\d{1,9})");

  private RestoreMarkers() {}

  /** Returns the previous epoch by the epoch of each restore, blocking. */
  static Map<Integer, Integer> readPreviousEpochs(FileStore files) throws IOException {
    Map<Integer, Integer> previousEpochs = new TreeMap<>();
    for (FileStore.FileInfo file : files.listFiles(MetadataCache.DIRECTORY)) {
      Matcher name = NAME_PATTERN.matcher(file.name());
      if (name.matches()) {
        previousEpochs.put(Integer.parseInt(name.group(1)), Integer.parseInt(name.group(2)));
      }
    }
    return previousEpochs;
  }

  /** Adds a marker, blocking. It must precede the metadata with {@code epoch}. */
  static void writeMarker(FileStore files, int epoch, int previousEpoch) throws IOException {
    try (FileStore.Writer writer =
        files.createReplacementFile(PREFIX + epoch + "-after-" + previousEpoch)) {
      writer.publish();
    }
  }
}
