package io.freshpipe.cli.backfill;

import java.util.List;
import java.util.StringJoiner;

/**
 * Marks a file that freshpipe wrote, whose values have one reading. Other readers ignore the marks,
 * and a program that rewrites the values of a text file drops them.
 */
public final class ExportMarkers {
  /** A key in a Parquet file's metadata. */
  public static final String PARQUET_KEY = "freshpipe_export";

  /** Follows the object in each line of JSON. */
  public static final String JSON_LINE_SUFFIX = "\t";

  private ExportMarkers() {}

  /** Returns a header in which the first name is quoted, and the others only if they need it. */
  public static String formatCsvHeader(List<String> names) {
    StringJoiner header = new StringJoiner(",");
    for (String name : names) {
      boolean isQuoted = header.length() == 0 || name.matches("(?s).*[,\"\r\n].*");
      header.add(isQuoted ? '"' + name.replace("\"", "\"\"") + '"' : name);
    }
    return header.toString();
  }
}
