package io.freshpipe.server.config;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses and formats sizes such as {@code 512MiB}. */
public final class DataSizes {
  private static final List<String> UNITS = List.of("B", "KiB", "MiB", "GiB", "TiB");
  private static final Pattern SIZE = Pattern.compile("(\\d{1,15}) ?([KMGT]iB|B)");
  private static final int UNIT_SHIFT = 10;

  private DataSizes() {}

  public static long parseSize(String text) {
    Matcher matcher = SIZE.matcher(text);
    if (matcher.matches()) {
      long count = Long.parseLong(matcher.group(1));
      int shift = UNIT_SHIFT * UNITS.indexOf(matcher.group(2));
      if (count <= Long.MAX_VALUE >> shift) {
        return count << shift;
      }
    }
    throw new ConfigException(
        "'" + text + "' is not a size; expected an integer and one of the units " + UNITS);
  }

  /** Formats a size exactly, in the largest unit that divides it. */
  public static String formatSize(long sizeBytes) {
    int unitIndex = Math.min(Long.numberOfTrailingZeros(sizeBytes) / UNIT_SHIFT, UNITS.size() - 1);
    return (sizeBytes >> (UNIT_SHIFT * unitIndex)) + UNITS.get(unitIndex);
  }
}
