package io.freshpipe.cli.backfill;

import io.freshpipe.cli.error.CommandException;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the directory layout that Spark, Hive and Arrow write. */
final class Datasets {
  private static final String NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__";

  private Datasets() {}

  /** Replaces each directory in {@code paths} with the data files below it, in name order. */
  static List<Path> listFiles(List<Path> paths) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path path : paths) {
      int previousCount = files.size();
      addFiles(path, files);
      if (Files.isDirectory(path)
          || (Files.isRegularFile(path) && path.toRealPath().toString().endsWith(".parquet"))) {
        for (Path parent = path.toRealPath().getParent();
            parent != null;
            parent = parent.getParent()) {
          checkNotVersionedTable(parent);
        }
      }
      if (files.size() == previousCount) {
        throw new CommandException(path + ": the directory has no data files");
      }
    }
    return files;
  }

  /** Returns the values of the {@code name=value} directories above a file. */
  static Map<String, @Nullable String> readPartitionValues(Path file) {
    Map<String, @Nullable String> values = new HashMap<>();
    // Unlike Path.toString, a URI decodes the name's bytes as UTF-8 in every locale.
    String[] names = file.toAbsolutePath().normalize().toUri().getPath().split("/", -1);
    for (int index = 0; index < names.length - 1; index++) {
      String[] parts = names[index].split("=", 2);
      if (parts.length == 2) {
        values.put(
            decodeEscapes(parts[0]),
            parts[1].equals(NULL_PARTITION) ? null : decodeEscapes(parts[1]));
      }
    }
    return values;
  }

  private static void addFiles(Path path, List<Path> files) throws IOException {
    path.getFileSystem().provider().checkAccess(path, AccessMode.READ);
    if (!Files.isDirectory(path)) {
      files.add(path);
      return;
    }
    checkNotVersionedTable(path);
    try (Stream<Path> children = Files.list(path)) {
      for (Path child : children.sorted().toList()) {
        // Writers give their markers and checksums these prefixes.
        if (!child.getFileName().toString().matches("\\..*|_[^=]*")) {
          addFiles(child, files);
        }
      }
    }
  }

  private static void checkNotVersionedTable(Path directory) {
    String[] icebergVersions =
        directory.resolve("metadata").toFile().list((_, name) -> name.contains(".metadata.json"));
    if (Files.exists(directory.resolve("_delta_log"))
        || Files.exists(directory.resolve(".hoodie"))
        || (icebergVersions != null && icebergVersions.length > 0)) {
      throw new CommandException(
          directory
              + ": a Delta, Hudi or Iceberg table's files include deleted rows; export the table first");
    }
  }

  /** Decodes {@code %XX}. A plus sign and any other percent sign stand for themselves. */
  private static String decodeEscapes(String text) {
    return URLDecoder.decode(
        text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), StandardCharsets.UTF_8);
  }
}
