package io.freshpipe.cli.backfill;

import io.freshpipe.client.InputTimes;
import io.freshpipe.client.InvalidInputException;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Extends {@link InputTimes} with {@code --time-zone} and {@code --time-format}. */
final class TimeParser {
  /** The start of a date, or of an epoch time in any unit, which may be in scientific notation. */
  private static final Pattern TIME_PREFIX =
      Pattern.compile(
          "\\W*+((\\d{4}|\\d\\d?)[-/.](\\d\\d?|\\p{L}{3})[-/.]\\d|\\d{10}|\\d[.,]\\d++[eE]\\+?\\d)");

  private static final int EPOCH_MILLIS_DIGITS = 13;

  private final @Nullable ZoneId defaultZone;
  private final @Nullable DateTimeFormatter customFormat;
  private final boolean readsZoneIds;

  TimeParser(InputOptions options) {
    this.defaultZone = options.timeZone;
    this.customFormat = options.timeFormat == null ? null : compileFormat(options.timeFormat);
    this.readsZoneIds = options.timeFormat != null && options.timeFormat.contains("VV");
  }

  long parseTime(String field, String text) {
    try {
      if (customFormat != null) {
        return parseCustomTime(field, text, customFormat);
      }
      if (text.length() == EPOCH_MILLIS_DIGITS
          && CellParser.isPlainInteger(text)
          && text.charAt(0) != '0') {
        return Long.parseLong(text);
      }
      TemporalAccessor time = InputTimes.parseIsoTime(field, text);
      if (time instanceof LocalDateTime localTime) {
        return convertLocalTime(field, localTime, text);
      }
      if (time == null && !InputTimes.isNumber(text)) {
        throw new InvalidInputException(
            field,
            text,
            "which is neither ISO 8601 nor epoch milliseconds; pass its --time-format, such as 'dd/MM/yyyy HH:mm:ss' or 'M/d/yyyy h:mm a'");
      }
      return InputTimes.toEpochMillis(field, time == null ? text : time);
    } catch (DateTimeException | ArithmeticException e) {
      throw new InvalidInputException(
          field, text, "which is not a valid time (" + e.getMessage() + ")");
    }
  }

  /** Returns whether {@code text} has the syntax of a time, even if it is invalid or ambiguous. */
  boolean hasTimeSyntax(String text) {
    try {
      return TIME_PREFIX.matcher(text).lookingAt()
          || (customFormat != null
              && customFormat.parseUnresolved(text.strip(), new ParsePosition(0)) != null);
    } catch (DateTimeException e) {
      // The format matched up to an offset that is out of range.
      return true;
    }
  }

  /** Converts a time that has no zone, using {@code --time-zone}. */
  long convertLocalTime(String field, LocalDateTime time, String text) {
    if (defaultZone == null) {
      throw new InvalidInputException(
          field, text, "which has no time zone; pass --time-zone, such as UTC or Europe/Berlin");
    }
    return convertZonedTime(field, time, defaultZone, text);
  }

  private long parseCustomTime(String field, String text, DateTimeFormatter format) {
    TemporalAccessor parsed = format.parse(text);
    LocalTime timeOfDay = parsed.query(TemporalQueries.localTime());
    if (timeOfDay == null && parsed.isSupported(ChronoField.HOUR_OF_AMPM)) {
      throw new InvalidInputException(
          field, text, "but --time-format has a 12-hour field (h) with no AM/PM (a); use H");
    }
    if (timeOfDay == null
        && Arrays.stream(ChronoField.values())
            .anyMatch(unit -> unit.isTimeBased() && parsed.isSupported(unit))) {
      throw new InvalidInputException(
          field,
          text,
          "but --time-format gives no complete time of day; hours are HH, minutes mm, seconds ss, and their fraction SSS");
    }
    LocalDateTime time =
        LocalDate.from(parsed).atTime(timeOfDay == null ? LocalTime.MIDNIGHT : timeOfDay);
    if (parsed.query(TemporalQueries.offset()) != null) {
      return Instant.from(time.atOffset(ZoneOffset.from(parsed))).toEpochMilli();
    }
    ZoneId zone = parsed.query(TemporalQueries.zoneId());
    if (zone == null) {
      return convertLocalTime(field, time, text);
    }
    if (readsZoneIds || ZoneNames.containsZoneId(text, zone)) {
      return convertZonedTime(field, time, zone, text);
    }
    List<ZoneOffset> offsets = ZoneNames.findOffsets(text, time, defaultZone);
    if (offsets.size() != 1) {
      throw new InvalidInputException(
          field,
          text,
          offsets.isEmpty()
              ? "whose zone name is not in use at that time; write it with its UTC offset"
              : "whose zone name can mean any of "
                  + offsets
                  + "; pass the --time-zone that has this name, or write its UTC offset");
    }
    return time.toInstant(offsets.getFirst()).toEpochMilli();
  }

  private long convertZonedTime(String field, LocalDateTime time, ZoneId zone, String text) {
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(time);
    if (offsets.size() != 1) {
      throw new InvalidInputException(
          field,
          text,
          "which "
              + (offsets.isEmpty() ? "does not occur" : "occurs twice")
              + " in "
              + zone
              + " because of a clock change; write it with its UTC offset");
    }
    return time.toInstant(offsets.getFirst()).toEpochMilli();
  }

  private static DateTimeFormatter compileFormat(String pattern) {
    // This would parse whenever the minute equals the month, and lose the minute.
    if (pattern.matches(".*[Hh]:M.*")) {
      throw new IllegalArgumentException(
          "--time-format '" + pattern + "' has a month (M) after its hour; minutes are mm");
    }
    try {
      return new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .appendPattern(pattern)
          .parseDefaulting(ChronoField.ERA, 1)
          .toFormatter(Locale.ENGLISH)
          .withResolverStyle(ResolverStyle.STRICT);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "--time-format '" + pattern + "' is not a valid pattern: " + e.getMessage(), e);
    }
  }
}
