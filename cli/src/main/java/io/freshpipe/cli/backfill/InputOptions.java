package io.freshpipe.cli.backfill;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that settle what an input file leaves ambiguous. */
public final class InputOptions {
  /** The treatment of strings that look altered by an export. */
  enum StringMode {
    CHECK,
    TRIM,
    VERBATIM
  }

  /** The character between a number's integer and fractional digits. */
  enum DecimalMark {
    POINT,
    COMMA
  }

  /** Where a backslash in CSV escapes the next character. */
  enum EscapeMode {
    NONE,
    QUOTED,
    ALL
  }

  /** The form in which a derived event id covers the event time. */
  enum IdTimeForm {
    TEXT,
    MILLIS
  }

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "The zone of times that have none, such as UTC or Europe/Berlin.")
  @Nullable ZoneId timeZone;

  @Option(
      names = "--time-format",
      paramLabel = "PATTERN",
      description =
          "The java.time pattern of times that are not ISO 8601, such as 'dd/MM/yyyy HH:mm'.")
  @Nullable String timeFormat;

  @Option(
      names = "--decimal-mark",
      paramLabel = "point|comma",
      description = "The decimal mark in CSV numbers. Needed only for a number such as 1,250.")
  @Nullable DecimalMark decimalMark;

  @Option(
      names = "--skip-lines",
      paramLabel = "N",
      description =
          "Skips the first N lines of each CSV file. Needed only for a title with several cells.")
  int skippedLineCount;

  @Option(
      names = "--escapes",
      paramLabel = "none|quoted|all",
      description =
          "Where a backslash in CSV is an escape: nowhere, in quoted cells (Spark), or in all cells (MySQL, PostgreSQL's text format).")
  @Nullable EscapeMode escapeMode;

  @Option(
      names = "--null-value",
      paramLabel = "TEXT",
      description = "Text that means null, like an empty CSV cell. Repeatable.")
  List<String> nullValues = new ArrayList<>();

  @Option(
      names = "--strings",
      paramLabel = "check|trim|verbatim",
      description =
          "check (default) rejects ids and keys with surrounding spaces or in scientific notation; trim removes the spaces from all strings; verbatim takes them as they are.")
  StringMode stringMode = StringMode.CHECK;

  @Option(
      names = "--encoding",
      paramLabel = "CHARSET",
      description = "The encoding of text files, such as windows-1252 or UTF-16. Default: UTF-8.")
  Charset encoding = StandardCharsets.UTF_8;

  @Option(names = "--integer-keys", description = "Reads an id or key such as 4711.0 as 4711.")
  boolean hasIntegerKeys;

  @Option(
      names = "--number-unit",
      paramLabel = "TEXT",
      description =
          "A currency sign or unit to remove before or after CSV numbers, such as EUR. Repeatable.")
  List<String> numberUnits = new ArrayList<>();

  @Option(
      names = "--event-id-from",
      paramLabel = "FIELD",
      split = ",",
      description =
          "Derives a missing event id from the event time and these fields. Rows that agree in all of them count once.")
  List<String> eventIdFields = new ArrayList<>();

  @Option(
      names = "--event-id-time",
      paramLabel = "text|millis",
      description =
          "For --event-id-from, if the event time is a string field: millis if the rows were first imported before that field was added, otherwise text.")
  @Nullable IdTimeForm idTimeForm;

  /** Whether the file has an {@link ExportMarkers export's marker}. */
  boolean isExport;

  /** Whether ids and keys only select stored events, so that a wrong one is reported as missing. */
  boolean isLookup;

  /** Returns a copy that reads each value as {@code export} wrote it. */
  InputOptions copyForExport() {
    InputOptions copy = new InputOptions();
    copy.isExport = true;
    copy.decimalMark = DecimalMark.POINT;
    copy.escapeMode = EscapeMode.NONE;
    copy.stringMode = stringMode == StringMode.CHECK ? StringMode.VERBATIM : stringMode;
    copy.timeZone = timeZone;
    copy.timeFormat = timeFormat;
    copy.nullValues = nullValues;
    copy.encoding = encoding;
    copy.hasIntegerKeys = hasIntegerKeys;
    copy.eventIdFields = eventIdFields;
    copy.idTimeForm = idTimeForm;
    return copy;
  }
}
