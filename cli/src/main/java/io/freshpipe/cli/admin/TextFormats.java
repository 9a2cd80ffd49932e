package io.freshpipe.cli.admin;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Formats quantities and tables for a terminal. An unknown quantity is a dash. */
public final class TextFormats {
  static final String UNKNOWN = "-";

  private static final Pattern CONTROL_CHARACTER =
      Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

  private TextFormats() {}

  /** Replaces the characters that control a terminal or its text direction with JSON escapes. */
  public static String escapeControlCharacters(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(
            match ->
                match
                    .group()
                    .chars()
                    .mapToObj("\\\\u%04X"::formatted)
                    .collect(Collectors.joining()));
  }

  public static String formatCount(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  public static String formatDuration(Duration duration) {
    if (duration.toDays() > 0) {
      return duration.toDays() + "d " + duration.toHoursPart() + "h";
    }
    if (duration.toHours() > 0) {
      return duration.toHours() + "h " + duration.toMinutesPart() + "m";
    }
    return (duration.toMinutes() > 0 ? duration.toMinutes() + "m " : "")
        + duration.toSecondsPart()
        + "s";
  }

  static String formatBytes(JsonNode bytes) {
    if (!bytes.isNumber()) {
      return UNKNOWN;
    }
    double mebibytes = bytes.asDouble() / (1 << 20);
    return mebibytes < 1024
        ? String.format(Locale.ROOT, "%.0f MiB", mebibytes)
        : String.format(Locale.ROOT, "%.1f GiB", mebibytes / 1024);
  }

  static String formatValue(JsonNode value) {
    return value.isNull() || value.isMissingNode()
        ? UNKNOWN
        : value.isString() ? value.stringValue() : value.toString();
  }

  /** Aligns rows of equal length into columns. */
  public static String formatTable(List<List<String>> rows) {
    int[] widths = new int[rows.isEmpty() ? 0 : rows.getFirst().size()];
    for (List<String> row : rows) {
      Arrays.setAll(widths, index -> Math.max(widths[index], row.get(index).length()));
    }
    StringBuilder table = new StringBuilder();
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int index = 0; index < widths.length; index++) {
        line.append(row.get(index)).repeat(' ', widths[index] - row.get(index).length() + 2);
      }
      table.append(line.toString().stripTrailing()).append('\n');
    }
    return table.toString();
  }
}
