package io.freshpipe.client;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.temporal.TemporalAccessor;
import java.util.regex.Pattern;

/**
 * Converts input values to field types, for every input path. A conversion that would lose
 * information throws {@link InvalidInputException}.
 */
final class InputValues {
  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d+");
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(\\d++(\\.\\d*+)?|\\.\\d++)([eE][+-]?\\d++)?");
  private static final Pattern ZERO = Pattern.compile("[+-]?[0.]+([eE].*)?");
  private static final Pattern GROUPED_THOUSANDS = Pattern.compile("[+-]?[1-9]\\d{0,2}\\.000");
  private static final int MAX_NUMBER_LENGTH = 1000;
  // From these magnitudes, the floating-point types do not hold every integer.
  private static final double EXACT_DOUBLE_LIMIT = 0x1p53;
  private static final double EXACT_FLOAT_LIMIT = 0x1p24;

  private InputValues() {}

  static String toText(String name, Object value) {
    if (value instanceof String text) {
      return text;
    }
    if (isPrimitiveInteger(value)
        || ((value instanceof Number || value instanceof NumberLiteral)
            && INTEGER.matcher(value.toString()).matches())) {
      return value.toString();
    }
    throw new InvalidInputException(name, value, "but must be a string or an integer");
  }

  static boolean toBoolean(String name, Object value) {
    if (value instanceof Boolean flag) {
      return flag;
    }
    throw new InvalidInputException(name, value, "but must be a boolean");
  }

  static long toLong(String name, Object value) {
    if (isPrimitiveInteger(value)) {
      return ((Number) value).longValue();
    } else if (value instanceof TemporalAccessor time) {
      return InputTimes.convertInstant(name, time);
    }
    String text = getNumberText(name, value, "long");
    if (value instanceof String && GROUPED_THOUSANDS.matcher(text).matches()) {
      throw new InvalidInputException(
          name, value, "in which the point may group thousands; write only the digits");
    }
    long integer;
    try {
      integer = new BigDecimal(text).longValueExact();
    } catch (ArithmeticException | NumberFormatException e) {
      throw new InvalidInputException(name, value, "but must be an integer in the range of a long");
    }
    boolean isFloatingPoint = !(value instanceof BigDecimal) && !INTEGER.matcher(text).matches();
    double exactLimit = value instanceof Float ? EXACT_FLOAT_LIMIT : EXACT_DOUBLE_LIMIT;
    if (isFloatingPoint && Math.abs((double) integer) >= exactLimit) {
      throw new InvalidInputException(
          name,
          value,
          "a floating-point number that may have been rounded; write it as an integer");
    }
    return integer;
  }

  /** Rounds a fraction to the nearest double, but never an integer. */
  static double toDouble(String name, Object value) {
    if (value instanceof Double || value instanceof Float) {
      return ((Number) value).doubleValue();
    }
    String text = getNumberText(name, value, "double");
    double number = Double.parseDouble(text);
    if (Double.isInfinite(number) || (number == 0 && !ZERO.matcher(text).matches())) {
      throw new InvalidInputException(name, value, "which is outside the range of a double");
    }
    if (Math.abs(number) >= EXACT_DOUBLE_LIMIT
        && !text.contains("e")
        && !text.contains("E")
        && new BigDecimal(number).compareTo(new BigDecimal(text)) != 0) {
      throw new InvalidInputException(name, value, "which a double cannot hold exactly");
    }
    return number;
  }

  private static String getNumberText(String name, Object value, String typeName) {
    if (value instanceof NumberLiteral
        || value instanceof BigInteger
        || isPrimitiveInteger(value)) {
      return value.toString();
    }
    if (value instanceof Number || value instanceof String) {
      String text = value.toString();
      if (isDecimal(text)) {
        return text;
      }
    }
    throw new InvalidInputException(name, value, "but must be a " + typeName);
  }

  static boolean isDecimal(String text) {
    return text.length() <= MAX_NUMBER_LENGTH && DECIMAL.matcher(text).matches();
  }

  private static boolean isPrimitiveInteger(Object value) {
    return value instanceof Long
        || value instanceof Integer
        || value instanceof Short
        || value instanceof Byte;
  }
}
