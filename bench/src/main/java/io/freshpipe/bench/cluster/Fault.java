package io.freshpipe.bench.cluster;

import io.freshpipe.bench.workload.Durations;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A scheduled fault, written as {@code KIND[:NODE]@START+DURATION}.
 *
 * @param nodeId the node, or 0 for the one that leads the most partitions
 * @param start the time after the end of the warm-up
 */
public record Fault(Kind kind, int nodeId, Duration start, Duration duration) {
  private static final Pattern FORMAT =
      Pattern.compile("([a-z-]+)(?::([1-9]\\d{0,3}))?@(\\w+)\\+(\\w+)");

  /** What happens to the node. */
  public enum Kind {
    KILL,
    PAUSE,
    ISOLATE,
    WIPE,
    ROLLBACK,
    SLOW_LOG,
    SLOW_PROCESSOR,
    SLOW_INDEX;

    public String getLabel() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  public static Fault parse(String text) {
    Matcher matcher = FORMAT.matcher(text);
    List<String> labels = Arrays.stream(Kind.values()).map(Kind::getLabel).toList();
    if (!matcher.matches() || !labels.contains(matcher.group(1))) {
      throw new IllegalArgumentException(
          "fault '"
              + text
              + "' must be KIND[:NODE]@START+DURATION, such as kill@10s+5s, with KIND one of "
              + labels);
    }
    return new Fault(
        Kind.values()[labels.indexOf(matcher.group(1))],
        matcher.group(2) == null ? 0 : Integer.parseInt(matcher.group(2)),
        Durations.parse(matcher.group(3)),
        Durations.parse(matcher.group(4)));
  }
}
