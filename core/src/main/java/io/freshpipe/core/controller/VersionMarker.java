package io.freshpipe.core.controller;

import io.freshpipe.core.base.runtime.FileStore;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An empty file whose name is the version in the {@link MetadataCache}. It keeps the restore epoch
 * if the cache is damaged, and it remains if a backup is copied over the directory.
 */
final class VersionMarker {
  private static final String PREFIX = MetadataCache.DIRECTORY + "/version-";
  private static final Pattern NAME_PATTERN = Pattern.compile(PREFIX + "(\\d{1,18})");

  private VersionMarker() {}

  /** Returns the highest marked version, or 0, blocking. */
  static long readVersion(FileStore files) throws IOException {
    return listVersions(files).stream().reduce(0L, Math::max);
  }

  /** Replaces all markers, blocking. The cache must already have {@code version}. */
  static void writeVersion(FileStore files, long version) throws IOException {
    try (FileStore.Writer writer = files.createFile(PREFIX + version)) {
      writer.publish();
    }
    for (long markedVersion : listVersions(files)) {
      if (markedVersion != version) {
        files.deletePath(PREFIX + markedVersion);
      }
    }
  }

  private static List<Long> listVersions(FileStore files) throws IOException {
    return files.listFiles(MetadataCache.DIRECTORY).stream()
        .map(file -> NAME_PATTERN.matcher(file.name()))
        .filter(Matcher::matches)
        .map(name -> Long.parseLong(name.group(1)))
        .toList();
  }
}
