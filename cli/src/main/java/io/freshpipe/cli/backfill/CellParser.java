package io.freshpipe.cli.backfill;

import io.freshpipe.client.InputProperty;
import io.freshpipe.client.InvalidInputException;
import io.freshpipe.client.NumberLiteral;
import io.freshpipe.protocol.catalog.FieldType;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts CSV cells to the values that JSON would have, and rejects text that has two readings.
 * Thread-safe.
 */
final class CellParser {
  private static final Pattern SCIENTIFIC = Pattern.compile("[+-]?\\d([.,]\\d+)?[eE]\\+\\d{1,3}");
  private static final Pattern POINT_NUMBER = compileNumberPattern(',', '.');
  private static final Pattern COMMA_NUMBER = compileNumberPattern('.', ',');
  private static final Pattern EXPONENT = Pattern.compile("\\d[eE][+-]?\\d");
  private static final Pattern EXPORTED_DOUBLE = Pattern.compile("-?\\d+(\\.\\d+)?(e[+-]?\\d+)?");
  private static final Pattern GROUP_SEPARATORS = Pattern.compile("[\\h'\u2019]");
  private static final Set<String> NULL_MARKERS =
      Set.of("NULL", "null", "\\N", "N/A", "#N/A", "NA", "<NA>", "nan", "NaN", "None");
  private static final int MAX_NUMBER_LENGTH = 400;
  private static final int MAX_PLAIN_DIGITS = 18;
  private static final String LOST_DIGITS =
      "which is scientific notation: a spreadsheet has probably rounded the original digits away; export the column as text";

  private final InputOptions options;
  private final Consumer<String> warningSink;
  private final Set<String> warnedColumns = ConcurrentHashMap.newKeySet();

  CellParser(SourceFile file) {
    this.options = file.options();
    this.warningSink = file.warningSink();
  }

  /** Applies the options and checks for strings to a string of a format that has types. */
  @Nullable Object parseTypedString(InputProperty property, String value) {
    if (property.type() == FieldType.STRING) {
      return parseCell(property, value, /* isPointDecimal= */ true);
    }
    return options.nullValues.contains(stripSpaces(value)) ? null : value;
  }

  /** Returns the only decimal mark with which {@code cell} is a number, or null. */
  InputOptions.@Nullable DecimalMark findRequiredMark(String cell) {
    if (cell.length() > MAX_NUMBER_LENGTH || (cell.indexOf('.') < 0 && cell.indexOf(',') < 0)) {
      return null;
    }
    String text = removeUnit(stripSpaces(cell));
    boolean isPointNumber = POINT_NUMBER.matcher(text).matches();
    if (isPointNumber == COMMA_NUMBER.matcher(text).matches()) {
      return null;
    }
    return isPointNumber ? InputOptions.DecimalMark.POINT : InputOptions.DecimalMark.COMMA;
  }

  /** For an invalid key of a label, returns the exception, since another key may find its event. */
  @Nullable Object parseCell(InputProperty property, String cell, boolean isPointDecimal) {
    try {
      return convertCell(property, cell, isPointDecimal);
    } catch (InvalidInputException e) {
      if (options.isLookup
          && property.role() == InputProperty.Role.KEY
          && options.eventIdFields.isEmpty()) {
        return e;
      }
      throw e;
    }
  }

  private @Nullable Object convertCell(
      InputProperty property, String cell, boolean isPointDecimal) {
    String text = stripSpaces(cell);
    if (options.nullValues.contains(text)) {
      return null;
    }
    if (property.type() == FieldType.STRING) {
      return parseString(property, cell, text);
    }
    if (text.isEmpty()) {
      return null;
    }
    if (property.isStoredAsTime()) {
      checkDigits(property, text);
      return text;
    }
    if (options.isExport && property.type() == FieldType.DOUBLE && isExportedDouble(text)) {
      return Double.valueOf(text);
    }
    return switch (property.type()) {
      case LONG, DOUBLE ->
          isPlainInteger(text) ? Long.valueOf(text) : parseLiteral(property, text, isPointDecimal);
      case BOOLEAN -> parseBoolean(property, text);
      case STRING -> text;
    };
  }

  private @Nullable String parseString(InputProperty property, String cell, String stripped) {
    if (options.stringMode == InputOptions.StringMode.VERBATIM) {
      return cell;
    }
    String text = options.stringMode == InputOptions.StringMode.TRIM ? stripped : cell;
    String problem = null;
    if (text.length() != stripped.length()) {
      problem =
          "which has surrounding spaces or byte-order marks; pass --strings trim to remove them";
    } else if (isScientific(text)) {
      problem = LOST_DIGITS;
    } else if (NULL_MARKERS.contains(text)) {
      problem = "which may mean null; if so, pass --null-value '" + text + "'";
    } else if (text.startsWith("=\"") && text.endsWith("\"")) {
      problem = "which is a spreadsheet formula; export the column's values";
    }
    if (problem != null && property.role() != InputProperty.Role.VALUE && !options.isLookup) {
      throw new InvalidInputException(
          property.name(), text, problem + ", or pass --strings verbatim to keep it");
    }
    if (problem != null && warnedColumns.add(property.name())) {
      warningSink.accept(
          "imported as it is: "
              + new InvalidInputException(property.name(), text, problem).getMessage());
    }
    return text.isEmpty() && !cell.isEmpty() ? null : text;
  }

  private NumberLiteral parseLiteral(InputProperty property, String text, boolean isPointDecimal) {
    BigDecimal number = parseNumber(property, text, isPointDecimal);
    if (property.type() == FieldType.LONG && number.scale() < 0) {
      checkDigits(property, text);
    }
    // The exponent marks a double as rounded, and BigDecimal omits it at a scale of 0.
    boolean needsExponent =
        property.type() == FieldType.DOUBLE && number.scale() == 0 && EXPONENT.matcher(text).find();
    return new NumberLiteral(number + (needsExponent ? "E0" : ""));
  }

  private static boolean isExportedDouble(String text) {
    return text.length() <= MAX_NUMBER_LENGTH && EXPORTED_DOUBLE.matcher(text).matches();
  }

  private BigDecimal parseNumber(InputProperty property, String cell, boolean isPointDecimal) {
    String text = removeUnit(cell);
    BigDecimal withPoint =
        options.decimalMark == InputOptions.DecimalMark.COMMA
            ? null
            : matchNumber(text, POINT_NUMBER, ",");
    if (withPoint != null
        && isPointDecimal
        && property.type() == FieldType.DOUBLE
        && !text.contains(",")) {
      return withPoint;
    }
    BigDecimal withComma =
        options.decimalMark == InputOptions.DecimalMark.POINT
            ? null
            : matchNumber(text, COMMA_NUMBER, ".");
    if (withPoint != null && withComma != null && withPoint.compareTo(withComma) != 0) {
      throw new InvalidInputException(
          property.name(),
          text,
          "which is ambiguous; pass --decimal-mark point to read it as %s, or comma to read it as %s"
              .formatted(withPoint, withComma));
    }
    BigDecimal number = withPoint != null ? withPoint : withComma;
    if (number == null) {
      throw new InvalidInputException(
          property.name(),
          text,
          "which is not a number; pass --number-unit to remove a currency sign or unit, or --null-value if it means null");
    }
    return number;
  }

  private String removeUnit(String text) {
    for (String unit : options.numberUnits) {
      String sign = text.startsWith("-") ? "-" : "";
      if (text.startsWith(unit, sign.length())) {
        return sign + stripSpaces(text.substring(sign.length() + unit.length()));
      }
      if (text.endsWith(unit)) {
        return stripSpaces(text.substring(0, text.length() - unit.length()));
      }
    }
    return text;
  }

  private static @Nullable BigDecimal matchNumber(
      String text, Pattern pattern, String groupSeparator) {
    if (text.length() > MAX_NUMBER_LENGTH || !pattern.matcher(text).matches()) {
      return null;
    }
    return new BigDecimal(
        GROUP_SEPARATORS
            .matcher(text)
            .replaceAll("")
            .replace(groupSeparator, "")
            .replace(',', '.')
            .replace('\u2212', '-'));
  }

  static boolean parseBoolean(InputProperty property, String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "y", "1" -> true;
      case "false", "f", "no", "n", "0" -> false;
      default ->
          throw new InvalidInputException(
              property.name(),
              text,
              "which is not a boolean; write true or false, or pass --null-value if it means null");
    };
  }

  private static void checkDigits(InputProperty property, String text) {
    if (isScientific(text)) {
      throw new InvalidInputException(property.name(), text, LOST_DIGITS);
    }
  }

  private static boolean isScientific(String text) {
    return text.indexOf('+') > 0 && SCIENTIFIC.matcher(text).matches();
  }

  static boolean isPlainInteger(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) < '0' || text.charAt(index) > '9') {
        return false;
      }
    }
    return text.length() <= MAX_PLAIN_DIGITS;
  }

  /** Strips whitespace, no-break spaces and byte-order marks. */
  private static String stripSpaces(String text) {
    int start = 0;
    int end = text.length();
    while (start < end && isSpace(text.charAt(start))) {
      start++;
    }
    while (end > start && isSpace(text.charAt(end - 1))) {
      end--;
    }
    return text.substring(start, end);
  }

  private static boolean isSpace(char character) {
    if (character > ' ' && character < 0x7F) {
      return false;
    }
    return Character.isWhitespace(character)
        || Character.isSpaceChar(character)
        || character == ByteOrderMarkFilter.BYTE_ORDER_MARK;
  }

  private static Pattern compileNumberPattern(char groupSeparator, char decimalMark) {
    return Pattern.compile(
        "[+\\-\u2212]?((\\d+|[1-9]\\d{0,2}([%1$s\\h'\u2019]\\d{3})+)([%2$s]\\d*)?|[%2$s]\\d+)([eE][+-]?\\d{1,3})?"
            .formatted(groupSeparator, decimalMark));
  }
}
