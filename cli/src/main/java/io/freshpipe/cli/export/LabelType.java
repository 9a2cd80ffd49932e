package io.freshpipe.cli.export;

import io.freshpipe.cli.backfill.LabelCell;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Pattern;

/** Infers the type that holds every value of a text file's label column without a change. */
final class LabelType {
  private static final Pattern INTEGER = Pattern.compile("-?(0|[1-9]\\d{0,18})");
  private static final Pattern UNTYPED_DOUBLE =
      Pattern.compile("-?(0|[1-9]\\d{0,20})(\\.\\d{1,340}([eE][-+]?\\d{1,3})?|[eE][-+]\\d{1,3})");
  private static final Pattern JSON_DOUBLE =
      Pattern.compile("-?\\d+(\\.\\d+|(\\.\\d+)?[eE][-+]?\\d{1,3})");
  private static final Pattern NON_FINITE = Pattern.compile("(?i)nan|-?inf(inity)?");
  private static final Pattern GROUPED_THOUSANDS = Pattern.compile("-?[1-9]\\d{0,2}\\.\\d{3}");
  private static final Pattern COMMA_NUMBER =
      Pattern.compile("-?([1-9]\\d{0,2}(\\.\\d{3}){1,6}(,\\d+)?|\\d+,\\d+([eE][-+]?\\d+)?)");
  private static final int DOUBLE_PRECISION_BITS = 53;

  private enum Kind {
    INTEGER,
    /** An integer that a double may not hold. */
    LARGE_INTEGER,
    DOUBLE,
    /** Untyped text such as 1.250. */
    AMBIGUOUS_NUMBER,
    NON_FINITE,
    /** A JSON number that neither a long nor a double holds. */
    LONG_NUMBER,
    BOOLEAN,
    TEXT,
    NESTED
  }

  private final Set<Kind> kinds = EnumSet.noneOf(Kind.class);
  // The same cells, read with a decimal comma.
  private final Set<Kind> commaKinds = EnumSet.noneOf(Kind.class);
  private boolean isUntyped;

  void addCell(LabelCell cell) {
    boolean isUntypedCell = cell.form() == LabelCell.Form.UNTYPED;
    isUntyped |= isUntypedCell;
    if (cell.form() == LabelCell.Form.STRING) {
      kinds.add(Kind.TEXT);
      commaKinds.add(Kind.TEXT);
    } else if (!cell.text().isEmpty()) {
      Kind kind = classifyText(cell.text(), isUntypedCell);
      kinds.add(kind);
      if (isUntypedCell
          && (kind == Kind.TEXT || kind == Kind.AMBIGUOUS_NUMBER)
          && COMMA_NUMBER.matcher(cell.text()).matches()) {
        kind = classifyText(cell.text().replace(".", "").replace(',', '.'), true);
      }
      commaKinds.add(kind);
    }
  }

  /** Returns the type of the cells after {@link #formatCommaConversion}. */
  String inferCommaSqlType() {
    return inferSqlType(commaKinds, true);
  }

  /** Returns SQL that gives the untyped {@code text} a decimal point instead of a comma. */
  static String formatCommaConversion(String text) {
    return "if(regexp_full_match(%1$s, '%2$s'), replace(replace(%1$s, '.', ''), ',', '.'), %1$s)"
        .formatted(text, COMMA_NUMBER.pattern());
  }

  boolean isUntyped() {
    return isUntyped;
  }

  /** Returns whether the column has a number, such as 12.5, whose point cannot group thousands. */
  boolean showsDecimalPoint() {
    return kinds.contains(Kind.DOUBLE) && inferSqlType(true).equals("DOUBLE");
  }

  boolean hasNestedValue() {
    return kinds.contains(Kind.NESTED);
  }

  /** Returns {@code JSON} for JSON values that have no common scalar type. */
  String inferSqlType(boolean isPointDecimal) {
    return inferSqlType(kinds, isPointDecimal);
  }

  private String inferSqlType(Set<Kind> kinds, boolean isPointDecimal) {
    if (kinds.isEmpty()) {
      return "VARCHAR";
    }
    if (Set.of(Kind.INTEGER, Kind.LARGE_INTEGER).containsAll(kinds)) {
      return "BIGINT";
    }
    if (Set.of(Kind.INTEGER, Kind.DOUBLE, Kind.AMBIGUOUS_NUMBER, Kind.NON_FINITE).containsAll(kinds)
        && !(isUntyped && kinds.equals(Set.of(Kind.NON_FINITE)))
        && (isPointDecimal || !kinds.contains(Kind.AMBIGUOUS_NUMBER))) {
      return "DOUBLE";
    }
    if (kinds.equals(Set.of(Kind.BOOLEAN))) {
      return "BOOLEAN";
    }
    // Most JSON readers would round a long number.
    boolean isText =
        isUntyped || kinds.equals(Set.of(Kind.TEXT)) || kinds.contains(Kind.LONG_NUMBER);
    return isText && !hasNestedValue() ? "VARCHAR" : "JSON";
  }

  private static Kind classifyText(String text, boolean isUntyped) {
    if (INTEGER.matcher(text).matches()) {
      int bitCount = new BigInteger(text).bitLength();
      if (bitCount < Long.SIZE) {
        return bitCount <= DOUBLE_PRECISION_BITS ? Kind.INTEGER : Kind.LARGE_INTEGER;
      }
    }
    if ((isUntyped ? UNTYPED_DOUBLE : JSON_DOUBLE).matcher(text).matches() && isDouble(text)) {
      return isUntyped && GROUPED_THOUSANDS.matcher(text).matches()
          ? Kind.AMBIGUOUS_NUMBER
          : Kind.DOUBLE;
    }
    if (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")) {
      return Kind.BOOLEAN;
    }
    if (NON_FINITE.matcher(text).matches()) {
      return Kind.NON_FINITE;
    }
    if (isUntyped) {
      return Kind.TEXT;
    }
    return text.startsWith("[") || text.startsWith("{") ? Kind.NESTED : Kind.LONG_NUMBER;
  }

  /** Returns whether the nearest double has all significant digits of {@code text}. */
  private static boolean isDouble(String text) {
    double number = Double.parseDouble(text);
    BigDecimal decimal = new BigDecimal(text).stripTrailingZeros();
    return Double.isFinite(number)
        && (BigDecimal.valueOf(number).compareTo(decimal) == 0
            || new BigDecimal(number).round(new MathContext(decimal.precision())).compareTo(decimal)
                == 0);
  }
}
