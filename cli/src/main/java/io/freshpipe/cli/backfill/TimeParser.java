package io.freshpipe.cli.backfill;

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
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts event times to epoch milliseconds. It never guesses a zone, a unit, or the order of day
 * and month.
 */
final class TimeParser {
  /** ISO 8601, and what databases print for it: a space for the T, and short or named offsets. */
  private static final Pattern ISO_TIME =
      Pattern.compile(
          "(\\d{4})[-/](\\d\\d)[-/](\\d\\d)(?:[Tt ](\\d\\d?):(\\d\\d)(?::(\\d\\d)(?:[.,](\\d{1,9})\\d*)?)?(?: ?([Zz]|UTC|GMT)| ?([+-]\\d\\d(?::?\\d\\d)?))?)?");

  private static final int LEAP_SECOND = 60;
  private static final int MAX_EPOCH_DIGITS = 18;
  private static final int EPOCH_SECONDS_DIGITS = 10;

  private final String field;
  private final @Nullable ZoneId defaultZone;
  private final @Nullable DateTimeFormatter customFormat;

  TimeParser(String field, InputOptions options) {
    this.field = field;
    this.defaultZone = options.timeZone;
    this.customFormat = options.timeFormat == null ? null : compileFormat(options.timeFormat);
  }

  long parseTime(String text) {
    try {
      if (customFormat != null) {
        return parseCustomTime(text, customFormat);
      }
      if (text.length() <= MAX_EPOCH_DIGITS && isDigits(text)) {
        if (text.length() == EPOCH_SECONDS_DIGITS) {
          throw new InvalidRowException(
              field, text, "which looks like epoch seconds; multiply it by 1000");
        }
        return Long.parseLong(text);
      }
      Matcher iso = ISO_TIME.matcher(text);
      if (!iso.matches()) {
        throw new InvalidRowException(
            field,
            text,
            "which is neither ISO 8601 nor epoch milliseconds; pass its --time-format, such as 'dd/MM/yyyy HH:mm:ss' or 'M/d/yyyy h:mm a'");
      }
      return parseIsoTime(iso);
    } catch (DateTimeException | ArithmeticException e) {
      throw new InvalidRowException(
          field, text, "which is not a valid time (" + e.getMessage() + ")");
    }
  }

  /** Converts a time that has no zone, using {@code --time-zone}. */
  long convertLocalTime(LocalDateTime time, String text) {
    if (defaultZone == null) {
      throw new InvalidRowException(
          field, text, "which has no time zone; pass --time-zone, such as UTC or Europe/Berlin");
    }
    return convertZonedTime(time, defaultZone, text);
  }

  static boolean isDigits(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) < '0' || text.charAt(index) > '9') {
        return false;
      }
    }
    return !text.isEmpty();
  }

  private long parseIsoTime(Matcher iso) {
    int second = parseGroup(iso, 6);
    String fraction = iso.group(7);
    int nanos =
        fraction == null ? 0 : Integer.parseInt(fraction + "0".repeat(9 - fraction.length()));
    LocalDateTime time =
        LocalDateTime.of(
            parseGroup(iso, 1),
            parseGroup(iso, 2),
            parseGroup(iso, 3),
            parseGroup(iso, 4),
            parseGroup(iso, 5),
            second == LEAP_SECOND ? second - 1 : second,
            nanos);
    if (iso.group(8) != null) {
      return time.toInstant(ZoneOffset.UTC).toEpochMilli();
    }
    String offset = iso.group(9);
    return offset == null
        ? convertLocalTime(time, iso.group())
        : time.toInstant(ZoneOffset.of(offset)).toEpochMilli();
  }

  private long parseCustomTime(String text, DateTimeFormatter format) {
    TemporalAccessor parsed = format.parse(text);
    LocalTime timeOfDay = parsed.query(TemporalQueries.localTime());
    if (timeOfDay == null && parsed.isSupported(ChronoField.HOUR_OF_AMPM)) {
      throw new InvalidRowException(
          field, text, "but --time-format has a 12-hour field (h) with no AM/PM (a); use H");
    }
    LocalDateTime time =
        LocalDate.from(parsed).atTime(timeOfDay == null ? LocalTime.MIDNIGHT : timeOfDay);
    if (parsed.query(TemporalQueries.offset()) != null) {
      return Instant.from(time.atOffset(ZoneOffset.from(parsed))).toEpochMilli();
    }
    ZoneId zone = parsed.query(TemporalQueries.zoneId());
    return zone == null ? convertLocalTime(time, text) : convertZonedTime(time, zone, text);
  }

  private long convertZonedTime(LocalDateTime time, ZoneId zone, String text) {
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(time);
    if (offsets.size() != 1) {
      throw new InvalidRowException(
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

  private static int parseGroup(Matcher matcher, int group) {
    String digits = matcher.group(group);
    return digits == null ? 0 : Integer.parseInt(digits);
  }

  private static DateTimeFormatter compileFormat(String pattern) {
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
