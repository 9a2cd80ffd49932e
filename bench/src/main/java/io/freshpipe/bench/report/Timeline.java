package io.freshpipe.bench.report;

import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Figures for each 100 ms of a run. An absent figure is NaN. One thread uses an instance. */
public final class Timeline {
  public static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A column of the CSV file. Counts and rates are sums, and the others are maxima. */
  public enum Column {
    DECISION_COUNT,
    NOT_FRESH_COUNT,
    CONTEXT_AGE_MAX_MS,
    STALENESS_BOUND_MAX_MS,
    READ_MAX_MS,
    ACKNOWLEDGED_EVENT_COUNT,
    ACK_MAX_MS,
    REPLAY_EVENTS_PER_SECOND,
    LOG_WATERMARK_AGE_MS,
    INDEX_WATERMARK_AGE_MS
  }

  private final Schedule schedule;
  private final int rowCount;
  private final float[][] columns;

  Timeline(Schedule schedule) {
    this.schedule = schedule;
    rowCount =
        Math.toIntExact(
            Math.ceilDiv(schedule.endNanos() - schedule.warmUpStartNanos(), INTERVAL_NANOS));
    columns = new float[Column.values().length][rowCount];
    for (Column column : Column.values()) {
      Arrays.fill(getValues(column), column.name().endsWith("_COUNT") ? 0 : Float.NaN);
    }
  }

  void incrementCount(Column column, long nanos) {
    int row = locateRow(nanos);
    if (row >= 0) {
      getValues(column)[row]++;
    }
  }

  /** Keeps the maximum of the values in an interval. */
  public void recordValue(Column column, long nanos, double value) {
    int row = locateRow(nanos);
    float[] values = getValues(column);
    if (row >= 0 && (Float.isNaN(values[row]) || value > values[row])) {
      values[row] = (float) value;
    }
  }

  /** Writes a row for each interval. Time 0 is the end of the warm-up. */
  public void writeCsv(Path file) throws IOException {
    try (BufferedWriter writer = Files.newBufferedWriter(file)) {
      writer.write("time_s");
      for (Column column : Column.values()) {
        writer.write("," + column.name().toLowerCase(Locale.ROOT));
      }
      for (int row = 0; row < rowCount; row++) {
        long nanos = schedule.warmUpStartNanos() + row * INTERVAL_NANOS - schedule.startNanos();
        writer.write(String.format(Locale.ROOT, "%n%.1f", nanos / 1e9));
        for (float[] values : columns) {
          writer.write("," + formatValue(values[row]));
        }
      }
      writer.newLine();
    }
  }

  private static String formatValue(float value) {
    if (!Float.isFinite(value)) {
      return Float.isNaN(value) ? "" : "inf";
    }
    return String.format(Locale.ROOT, value == Math.rint(value) ? "%.0f" : "%.2f", value);
  }

  @SuppressWarnings("EnumOrdinal") // The index is never stored.
  private float[] getValues(Column column) {
    return columns[column.ordinal()];
  }

  private int locateRow(long nanos) {
    long row = Math.floorDiv(nanos - schedule.warmUpStartNanos(), INTERVAL_NANOS);
    return row >= 0 && row < rowCount ? (int) row : -1;
  }
}
