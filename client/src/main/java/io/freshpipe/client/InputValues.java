package io.freshpipe.client;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Collection;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts the Java values of an event. A wrong value throws {@link IllegalArgumentException}. */
public final class InputValues {
  private static final Pattern RFC_3339 =
      Pattern.compile(
          "(\\d{4})-(\\d\\d)-(\\d\\d)[Tt ](\\d\\d):(\\d\\d):([0-5]\\d|60)(?:\\.(\\d{1,3})\\d*)?"
              + "(?:[Zz]|([+-])([01]\\d|2[0-3]):([0-5]\\d))");
  private static final Pattern EPOCH_MILLIS = Pattern.compile("\\d{1,18}");
  private static final double EXACT_DOUBLE_LIMIT = 0x1p53;
  private static final int MAX_QUOTED_LENGTH = 64;

  private InputValues() {}

  /** Accepts any number that is exactly an integer in the long range. */
  static long toLong(String name, Object value) {
    try {
      if (value instanceof Long
          || value instanceof Integer
          || value instanceof Short
          || value instanceof Byte) {
        return ((Number) value).longValue();
      } else if (value instanceof BigInteger integer) {
        return integer.longValueExact();
      } else if (value instanceof BigDecimal decimal) {
        return decimal.longValueExact();
      }
    } catch (ArithmeticException e) {
      throw createTypeError(name, "a long", value);
    }
    if (value instanceof Double number
        && number == Math.rint(number)
        && Math.abs(number) < EXACT_DOUBLE_LIMIT) {
      return number.longValue();
    }
    throw createTypeError(name, "a long", value);
  }

  static String toEventId(String name, @Nullable Object value) {
    Object id = requirePresent(name, value);
    if (id instanceof String text) {
      return text;
    } else if (id instanceof Long || id instanceof Integer || id instanceof BigInteger) {
      return id.toString();
    }
    throw createTypeError(name, "a string or an integer", id);
  }

  /** Converts a time in any form that an event may use. {@code name} is for the error message. */
  public static long toEpochMillis(String name, @Nullable Object value) {
    Object time = requirePresent(name, value);
    try {
      if (time instanceof Number) {
        return toLong(name, time);
      } else if (time instanceof String text) {
        return parseTime(text);
      } else if (time instanceof Instant instant) {
        return instant.toEpochMilli();
      } else if (time instanceof OffsetDateTime dateTime) {
        return dateTime.toInstant().toEpochMilli();
      } else if (time instanceof ZonedDateTime dateTime) {
        return dateTime.toInstant().toEpochMilli();
      }
      throw new DateTimeException("unsupported type");
    } catch (DateTimeException | ArithmeticException e) {
      throw createTypeError(name, "an RFC 3339 time with an offset, or epoch milliseconds", time);
    }
  }

  static IllegalArgumentException createTypeError(String name, String expectedType, Object value) {
    return new IllegalArgumentException(
        name + " must be " + expectedType + ", but is " + describeValue(value));
  }

  private static String describeValue(Object value) {
    if (value instanceof Map) {
      return "an object";
    } else if (value instanceof Collection) {
      return "an array";
    }
    String text = value.toString();
    if (text.length() > MAX_QUOTED_LENGTH) {
      text = text.substring(0, MAX_QUOTED_LENGTH) + "...";
    }
    return value instanceof String ? "the string '" + text + "'" : text;
  }

  private static Object requirePresent(String name, @Nullable Object value) {
    if (value == null) {
      throw new IllegalArgumentException(name + " is required");
    }
    return value;
  }

  // The JDK's ISO parsers refuse parts of RFC 3339: a leap second with an offset, more than nine
  // fraction digits, and offsets above 18 hours.
  private static long parseTime(String text) {
    Matcher matcher = RFC_3339.matcher(text);
    if (!matcher.matches()) {
      if (EPOCH_MILLIS.matcher(text).matches()) {
        return Long.parseLong(text);
      }
      throw new DateTimeException("not RFC 3339");
    }
    long seconds =
        LocalDateTime.of(
                parseGroup(matcher, 1),
                parseGroup(matcher, 2),
                parseGroup(matcher, 3),
                parseGroup(matcher, 4),
                parseGroup(matcher, 5),
                Math.min(59, parseGroup(matcher, 6)))
            .toEpochSecond(ZoneOffset.UTC);
    if (matcher.group(8) != null) {
      long offsetSeconds = parseGroup(matcher, 9) * 3600L + parseGroup(matcher, 10) * 60L;
      seconds += matcher.group(8).equals("+") ? -offsetSeconds : offsetSeconds;
    }
    String fraction = matcher.group(7);
    return seconds * 1000 + (fraction == null ? 0 : Integer.parseInt(fraction + "00", 0, 3, 10));
  }

  private static int parseGroup(Matcher matcher, int group) {
    return Integer.parseInt(matcher.group(group));
  }
}
