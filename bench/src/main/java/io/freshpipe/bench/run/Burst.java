package io.freshpipe.bench.run;

import io.freshpipe.bench.workload.Durations;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A period in which the event and decision rates are multiplied, written as {@code
 * FACTOR@START+DURATION}.
 *
 * @param start the time after the end of the warm-up
 */
public record Burst(double factor, Duration start, Duration duration) {
  public static final Burst NONE = new Burst(1, Duration.ZERO, Duration.ZERO);

  private static final Pattern FORMAT =
      Pattern.compile("([1-9]\\d{0,2}(?:\\.\\d{1,3})?)@(\\w+)\\+(\\w+)");

  public static Burst parse(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "burst '"
              + text
              + "' must be FACTOR@START+DURATION, such as 3@10s+5s, with FACTOR from 1 to 999");
    }
    return new Burst(
        Double.parseDouble(matcher.group(1)),
        Durations.parse(matcher.group(2)),
        Durations.parse(matcher.group(3)));
  }

  /** Returns when a request is due, given when it would be without the burst. */
  double convertDueNanos(double steadyNanos) {
    double burstLoadNanos =
        Math.clamp(steadyNanos - start.toMillis() * 1e6, 0, duration.toMillis() * 1e6 * factor);
    return steadyNanos - burstLoadNanos * (1 - 1 / factor);
  }
}
