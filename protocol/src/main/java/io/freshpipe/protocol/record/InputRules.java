package io.freshpipe.protocol.record;

import io.freshpipe.protocol.catalog.FieldType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAccessor;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * The input rules for names and scalar values, which clients and nodes share. A conversion that
 * would lose information throws {@link ConversionException}.
 */
public final class InputRules {
  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d+");
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(\\d++(\\.\\d*+)?|\\.\\d++)([eE][+-]?\\d++)?");
  private static final Pattern ZERO = Pattern.compile("[+-]?[0.]+([eE].*)?");
  private static final Pattern GROUPED_THOUSANDS = Pattern.compile("[+-]?[1-9]\\d{0,2}\\.000");
  private static final int MAX_NUMBER_LENGTH = 1000;
  // From these magnitudes, the floating-point types do not hold every integer.
  private static final double EXACT_DOUBLE_LIMIT = 0x1p53;
  private static final double EXACT_FLOAT_LIMIT = 0x1p24;

  /** An unquoted number, whose {@code toString} is its text. */
  public interface NumberText {}

  /** A date or a time of day in a format's own encoding. A string field stores its ISO text. */
  public interface CalendarValue {
    /**
     * Returns a {@link LocalDate} or a {@link LocalTime}.
     *
     * @throws DateTimeException if the encoded value is out of range
     */
    TemporalAccessor toTemporal();
  }

  /**
   * Its message follows "NAME is VALUE, ". It has no stack trace, since a file can cause millions.
   */
  public static final class ConversionException extends Exception {
    private static final long serialVersionUID = 1;

    private ConversionException(String problem) {
      super(problem, null, false, false);
    }
  }

  private InputRules() {}

  /** Returns the form in which names that differ only in case and separators are equal. */
  public static String normalizeName(String name) {
    StringBuilder normalized = new StringBuilder(name.length());
    for (int i = 0; i < name.length(); i++) {
      char character = name.charAt(i);
      if ("_-\t\r\n\uFEFF".indexOf(character) < 0 && !Character.isSpaceChar(character)) {
        normalized.append(character);
      }
    }
    return normalized.toString().toLowerCase(Locale.ROOT);
  }

  /** Returns the String, Long, Double or Boolean that {@code type} stores for {@code value}. */
  public static Object convertValue(FieldType type, Object value) throws ConversionException {
    return switch (type) {
      case STRING -> toText(value);
      case LONG -> toLong(value);
      case DOUBLE -> toDouble(value);
      case BOOLEAN -> toBoolean(value);
    };
  }

  private static String toText(Object value) throws ConversionException {
    if (value instanceof String text) {
      return text;
    } else if (value instanceof LocalDate) {
      return value.toString();
    } else if (value instanceof LocalTime time) {
      return DateTimeFormatter.ISO_LOCAL_TIME.format(time);
    } else if (value instanceof CalendarValue encoded) {
      try {
        return toText(encoded.toTemporal());
      } catch (DateTimeException e) {
        throw new ConversionException("which is no valid date or time of day");
      }
    }
    if (isPrimitiveInteger(value)
        || ((value instanceof Number || value instanceof NumberText)
            && INTEGER.matcher(value.toString()).matches())) {
      return value.toString();
    }
    throw new ConversionException("but must be a string or an integer");
  }

  private static boolean toBoolean(Object value) throws ConversionException {
    if (value instanceof Boolean flag) {
      return flag;
    }
    throw new ConversionException("but must be a boolean");
  }

  private static long toLong(Object value) throws ConversionException {
    if (isPrimitiveInteger(value)) {
      return ((Number) value).longValue();
    }
    String text = getNumberText(value, "long");
    if (value instanceof String && GROUPED_THOUSANDS.matcher(text).matches()) {
      throw new ConversionException(
          "in which the point may group thousands; write only the digits");
    }
    long integer;
    try {
      integer = new BigDecimal(text).longValueExact();
    } catch (ArithmeticException | NumberFormatException e) {
      throw new ConversionException("but must be an integer in the range of a long");
    }
    boolean isFloatingPoint = !(value instanceof BigDecimal) && !INTEGER.matcher(text).matches();
    double exactLimit = value instanceof Float ? EXACT_FLOAT_LIMIT : EXACT_DOUBLE_LIMIT;
    if (isFloatingPoint && Math.abs((double) integer) >= exactLimit) {
      throw new ConversionException(
          "a floating-point number that may have been rounded; write it as an integer");
    }
    return integer;
  }

  /** Rounds a fraction to the nearest double, but never an integer. */
  private static double toDouble(Object value) throws ConversionException {
    if (value instanceof Double || value instanceof Float) {
      return ((Number) value).doubleValue();
    }
    String text = getNumberText(value, "double");
    double number = Double.parseDouble(text);
    if (Double.isInfinite(number) || (number == 0 && !ZERO.matcher(text).matches())) {
      throw new ConversionException("which is outside the range of a double");
    }
    if (Math.abs(number) >= EXACT_DOUBLE_LIMIT
        && !text.contains("e")
        && !text.contains("E")
        && new BigDecimal(number).compareTo(new BigDecimal(text)) != 0) {
      throw new ConversionException("which a double cannot hold exactly");
    }
    return number;
  }

  private static String getNumberText(Object value, String typeName) throws ConversionException {
    if (value instanceof NumberText || value instanceof BigInteger || isPrimitiveInteger(value)) {
      return value.toString();
    }
    if (value instanceof Number || value instanceof String) {
      String text = value.toString();
      if (isDecimal(text)) {
        return text;
      }
    }
    throw new ConversionException("but must be a " + typeName);
  }

  public static boolean isDecimal(String text) {
    return text.length() <= MAX_NUMBER_LENGTH && DECIMAL.matcher(text).matches();
  }

  private static boolean isPrimitiveInteger(Object value) {
    return value instanceof Long
        || value instanceof Integer
        || value instanceof Short
        || value instanceof Byte;
  }
}
