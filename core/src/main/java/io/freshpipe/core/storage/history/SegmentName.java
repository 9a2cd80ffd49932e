package io.freshpipe.core.storage.history;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a segment's file name.
 *
 * @param sequence increases with each file that this replica starts; of two files with the same
 *     offsets, the higher supersedes the lower
 */
record SegmentName(long firstOffset, long lastOffset, long sequence) {
  private static final int OFFSET_DIGIT_COUNT = 18;
  private static final Pattern PATTERN =
      Pattern.compile("(?:.*/)?(\\d{18})-(\\d{18})-(\\d{1,18})\\.segment");

  /** Parses a path, and returns null if it does not name a segment. */
  static @Nullable SegmentName parse(String path) {
    Matcher matcher = PATTERN.matcher(path);
    if (!matcher.matches()) {
      return null;
    }
    return new SegmentName(
        Long.parseLong(matcher.group(1)),
        Long.parseLong(matcher.group(2)),
        Long.parseLong(matcher.group(3)));
  }

  String formatFileName() {
    return formatOffset(firstOffset) + "-" + formatOffset(lastOffset) + "-" + sequence + ".segment";
  }

  private static String formatOffset(long offset) {
    String digits = Long.toString(offset);
    return "0".repeat(OFFSET_DIGIT_COUNT - digits.length()) + digits;
  }

  OffsetRange getOffsets() {
    return new OffsetRange(firstOffset - 1, lastOffset);
  }
}
