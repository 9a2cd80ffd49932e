package io.freshpipe.client;

import io.freshpipe.protocol.record.InputRules;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.TemporalAccessor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts event times, for every input path. It never guesses a zone or a unit. */
public final class InputTimes {
  // RFC 3339, and what databases print for it: a space for the T, and short or named offsets. The
  // JDK's ISO parsers refuse a leap second with an offset, more than nine fraction digits, and
  // offsets above 18 hours.
  private static final Pattern ISO_TIME =
      Pattern.compile(
          "(\\d{4})[-/](\\d\\d)[-/](\\d\\d)"
              + "(?:[Tt ](\\d\\d?):(\\d\\d)(?::(\\d\\d)(?:[.,](\\d{1,3})\\d*+)?)?"
              + "(?: ?([Zz]|UTC|GMT)| ?([+-])([01]\\d|2[0-3])(?::?([0-5]\\d))?)?)?");
  private static final int LEAP_SECOND = 60;

  private InputTimes() {}

  /**
   * Converts an instant, ISO 8601 text with an offset, or epoch milliseconds.
   *
   * @param name the property's name, for the message of an {@link InvalidInputException}
   */
  public static long toEpochMillis(String name, Object value) {
    if (value instanceof TemporalAccessor time) {
      return convertInstant(name, time);
    }
    if (value instanceof String text) {
      TemporalAccessor time = parseIsoTime(name, text);
      if (time != null) {
        return convertInstant(name, time);
      }
    }
    if (value instanceof Number number) {
      checkUnit(name, value, number.doubleValue());
    } else if (value instanceof NumberLiteral || (value instanceof String text && isNumber(text))) {
      checkUnit(name, value, Double.parseDouble(value.toString()));
    } else {
      throw new InvalidInputException(
          name, value, "but must be an RFC 3339 time with an offset, or epoch milliseconds");
    }
    return InputValues.toLong(name, value);
  }

  /** Returns whether {@link #toEpochMillis} reads {@code text} as a number. */
  public static boolean isNumber(String text) {
    return InputRules.isDecimal(text);
  }

  /**
   * Returns an {@link Instant}, a {@link LocalDateTime} if {@code text} has no offset, or null if
   * it is not in ISO 8601 form.
   */
  public static @Nullable TemporalAccessor parseIsoTime(String name, String text) {
    Matcher matcher = ISO_TIME.matcher(text);
    if (!matcher.matches()) {
      return null;
    }
    int second = parseGroup(text, matcher, 6);
    String fraction = matcher.group(7);
    LocalDateTime time;
    try {
      time =
          LocalDateTime.of(
              parseGroup(text, matcher, 1),
              parseGroup(text, matcher, 2),
              parseGroup(text, matcher, 3),
              parseGroup(text, matcher, 4),
              parseGroup(text, matcher, 5),
              second == LEAP_SECOND ? second - 1 : second,
              fraction == null ? 0 : Integer.parseInt(fraction + "00", 0, 3, 10) * 1_000_000);
    } catch (DateTimeException e) {
      throw new InvalidInputException(
          name, text, "which is not a valid time (" + e.getMessage() + ")");
    }
    if (matcher.start(9) < 0) {
      return matcher.start(8) < 0 ? time : time.toInstant(ZoneOffset.UTC);
    }
    long offsetSeconds =
        parseGroup(text, matcher, 10) * 3600L + parseGroup(text, matcher, 11) * 60L;
    return time.toInstant(ZoneOffset.UTC)
        .minusSeconds(text.charAt(matcher.start(9)) == '+' ? offsetSeconds : -offsetSeconds);
  }

  static long convertInstant(String name, TemporalAccessor time) {
    try {
      return Instant.from(time).toEpochMilli();
    } catch (DateTimeException e) {
      throw new InvalidInputException(
          name, time, "which has no time zone; add an offset, such as Z or +01:00");
    } catch (ArithmeticException e) {
      throw new InvalidInputException(name, time, "which is outside the range of a long");
    }
  }

  /** Rejects the magnitudes that the years 2001 to 2286 have in other units. */
  private static void checkUnit(String name, Object value, double magnitude) {
    String diagnosis;
    if (magnitude >= 1e9 && magnitude < 1e10) {
      diagnosis = "seconds; multiply it by 1000";
    } else if (magnitude >= 1e15 && magnitude < 1e16) {
      diagnosis = "microseconds; divide it by 1000";
    } else if (magnitude >= 1e18 && magnitude < 1e19) {
      diagnosis = "nanoseconds; divide it by 1000000";
    } else {
      return;
    }
    throw new InvalidInputException(
        name, value, "which looks like epoch " + diagnosis + " to get milliseconds");
  }

  private static int parseGroup(String text, Matcher matcher, int group) {
    int start = matcher.start(group);
    return start < 0 ? 0 : Integer.parseInt(text, start, matcher.end(group), 10);
  }
}
