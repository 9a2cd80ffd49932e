package io.freshpipe.core.compute.pipeline;

import io.freshpipe.core.compute.expression.Suggestions;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the durations of the pipeline file and of a node's configuration. */
public final class DurationParser {
  private static final Pattern DURATION = Pattern.compile("(\\d{1,15}) ?(ms|s|m|h|d)");
  private static final long MAX_DURATION_DAYS = 36_500;

  private DurationParser() {}

  /** Throws {@link IllegalArgumentException} if {@code text} is invalid. */
  public static long parseMillis(String text) {
    Matcher matcher = DURATION.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "expected an integer and a unit (ms, s, m, h or d), such as 90m, but found "
              + Suggestions.quoteText(text));
    }
    TimeUnit unit =
        switch (matcher.group(2)) {
          case "d" -> TimeUnit.DAYS;
          case "h" -> TimeUnit.HOURS;
          case "m" -> TimeUnit.MINUTES;
          case "s" -> TimeUnit.SECONDS;
          default -> TimeUnit.MILLISECONDS;
        };
    long millis = unit.toMillis(Long.parseLong(matcher.group(1)));
    if (millis < 1 || millis > TimeUnit.DAYS.toMillis(MAX_DURATION_DAYS)) {
      throw new IllegalArgumentException(
          "expected a duration from 1ms to " + MAX_DURATION_DAYS + "d, but found " + text);
    }
    return millis;
  }
}
