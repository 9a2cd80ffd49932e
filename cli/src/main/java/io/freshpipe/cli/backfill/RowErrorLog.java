package io.freshpipe.cli.backfill;

import io.freshpipe.cli.admin.TextFormats;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Lists one file's row errors by line, and reports a fault of a whole column once. */
final class RowErrorLog {
  private static final int MIN_COLUMN_FAULT_ROWS = 5;
  // These bound the memory. A fault with more rows is reported once, with ranges of lines.
  private static final int MAX_LISTED_ROWS_PER_FAULT = 1000;
  private static final int MAX_FAULT_COUNT = 100;
  // The parts of a message that differ between the rows of one fault: the value, and numbers that
  // are not part of a name.
  private static final Pattern ROW_SPECIFIC_TEXT =
      Pattern.compile("(?s) is '.*?', |(?<!\\w)-?\\d[\\w.:+-]*");

  private final Consumer<String> lineSink;
  private final Map<String, Fault> faults = new LinkedHashMap<>();

  private record RowError(long line, String message) {}

  private record LineRange(long first, long last) {}

  /** The rows whose messages differ only in their values. */
  private static final class Fault {
    final List<RowError> firstErrors = new ArrayList<>();
    final List<LineRange> firstRanges = new ArrayList<>();
    long rowCount;
    boolean hasUnlistedLines;

    void addRow(long line, String message) {
      if (++rowCount <= MAX_LISTED_ROWS_PER_FAULT) {
        firstErrors.add(new RowError(line, message));
      }
      if (!firstRanges.isEmpty() && firstRanges.getLast().last() == line - 1) {
        firstRanges.add(new LineRange(firstRanges.removeLast().first(), line));
      } else if (firstRanges.size() < MAX_LISTED_ROWS_PER_FAULT) {
        firstRanges.add(new LineRange(line, line));
      } else {
        hasUnlistedLines = true;
      }
    }

    String formatSummary() {
      StringJoiner lines = new StringJoiner(", ", "", hasUnlistedLines ? ", ..." : "");
      for (LineRange range : firstRanges) {
        lines.add(range.first() + (range.first() == range.last() ? "" : "-" + range.last()));
      }
      return "%s (%s rows have this fault: lines %s)"
          .formatted(firstErrors.getFirst().message(), TextFormats.formatCount(rowCount), lines);
    }
  }

  RowErrorLog(Consumer<String> lineSink) {
    this.lineSink = lineSink;
  }

  void addError(long line, String message) {
    String faultKey = ROW_SPECIFIC_TEXT.matcher(message).replaceAll("");
    if (faults.size() < MAX_FAULT_COUNT || faults.containsKey(faultKey)) {
      faults.computeIfAbsent(faultKey, _ -> new Fault()).addRow(line, message);
    } else {
      printError(line, message);
    }
  }

  /** Prints the errors in line order, once all {@code fileRowCount} rows have a result. */
  void printErrors(long fileRowCount) {
    Map<Long, String> messagesByLine = new TreeMap<>();
    for (Fault fault : faults.values()) {
      if (fault.rowCount > MAX_LISTED_ROWS_PER_FAULT
          || (fault.rowCount >= MIN_COLUMN_FAULT_ROWS && 2 * fault.rowCount > fileRowCount)) {
        messagesByLine.put(fault.firstErrors.getFirst().line(), fault.formatSummary());
      } else {
        fault.firstErrors.forEach(error -> messagesByLine.put(error.line(), error.message()));
      }
    }
    messagesByLine.forEach(this::printError);
  }

  private void printError(long line, String message) {
    lineSink.accept("line " + line + ": " + message);
  }
}
