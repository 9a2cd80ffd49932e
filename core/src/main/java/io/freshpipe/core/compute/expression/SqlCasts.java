package io.freshpipe.core.compute.expression;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.regex.Pattern;

/** The conversions that generated code calls. */
public final class SqlCasts {
  // The bounds on digits keep the cost of a conversion independent of an event's content.
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?(\\d{1,400}+(\\.\\d{0,400}+)?|\\.\\d{1,400}+)(e[+-]?\\d{1,3})?");

  private SqlCasts() {}

  /** Rounds to the nearest long, and a tie to the even one. */
  public static long roundToLong(double value) {
    if (value >= -0x1p63 && value < 0x1p63) {
      return (long) Math.rint(value);
    }
    throw new EvaluationException("cannot cast " + value + " to long");
  }

  public static long parseLong(byte[] array, int start, int length) {
    String text = requireNumber(normalizeText(array, start, length), "long");
    return new BigDecimal(text).setScale(0, RoundingMode.HALF_UP).longValueExact();
  }

  public static double parseDouble(byte[] array, int start, int length) {
    String text = normalizeText(array, start, length);
    return switch (text) {
      case "nan" -> Double.NaN;
      case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      default -> Double.parseDouble(requireNumber(text, "double"));
    };
  }

  public static boolean parseBoolean(byte[] array, int start, int length) {
    String text = SqlStrings.decodeUtf8(array, start, length).toLowerCase(Locale.ROOT);
    return switch (text) {
      case "true", "t", "yes", "y", "1" -> true;
      case "false", "f", "no", "n", "0" -> false;
      default -> throw createCastError(text, "boolean");
    };
  }

  /** Returns the shortest decimal, with an exponent if it is below 1e-4 or at least 1e16. */
  public static byte[] formatDouble(double value) {
    if (value == 0) {
      return SqlStrings.encodeUtf8(Double.toString(value));
    }
    if (!Double.isFinite(value)) {
      return SqlStrings.encodeUtf8(Double.isNaN(value) ? "nan" : value > 0 ? "inf" : "-inf");
    }
    BigDecimal decimal = BigDecimal.valueOf(value).stripTrailingZeros();
    int exponent = decimal.precision() - decimal.scale() - 1;
    return SqlStrings.encodeUtf8(
        exponent >= -4 && exponent < 16
            ? decimal.toPlainString() + (decimal.scale() > 0 ? "" : ".0")
            : decimal.scaleByPowerOfTen(-exponent).toPlainString()
                + String.format(Locale.ROOT, "e%+03d", exponent));
  }

  private static String normalizeText(byte[] array, int start, int length) {
    return SqlStrings.decodeUtf8(array, start, length).trim().toLowerCase(Locale.ROOT);
  }

  private static String requireNumber(String text, String typeName) {
    if (!NUMBER.matcher(text).matches()) {
      throw createCastError(text, typeName);
    }
    return text;
  }

  private static EvaluationException createCastError(String text, String typeName) {
    return new EvaluationException(
        "cannot cast "
            + Suggestions.quoteText(text)
            + " to "
            + typeName
            + "; TRY_CAST gives null instead");
  }
}
