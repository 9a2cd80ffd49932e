package io.freshpipe.cli.backfill;

import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts the text of CSV cells to field values, and rejects text that has two readings. It is
 * thread-safe.
 */
final class CellParser {
  private static final Pattern SCIENTIFIC = Pattern.compile("[+-]?\\d([.,]\\d+)?[eE]\\+\\d{1,3}");
  private static final Pattern POINT_NUMBER = compileNumberPattern(',', '.');
  private static final Pattern COMMA_NUMBER = compileNumberPattern('.', ',');
  private static final Pattern GROUP_SEPARATORS = Pattern.compile("[\\h'\u2019]");
  private static final Pattern POINT_EVIDENCE =
      Pattern.compile("(?m)(^|;)-?\\d++\\.(\\d{1,2}|\\d{4,})(;|$)");
  private static final Pattern COMMA_EVIDENCE = Pattern.compile("\\d,\\d");
  private static final Set<String> NULL_MARKERS = Set.of("NULL", "null", "\\N", "N/A", "#N/A");
  private static final int MAX_NUMBER_LENGTH = 400;
  private static final int MAX_PLAIN_DIGITS = 15;
  private static final String LOST_DIGITS =
      "which is scientific notation: a spreadsheet has probably rounded the original digits away; export the column as text";

  private final InputOptions options;
  private final TimeParser timeParser;
  private final boolean isPointConventional;
  private final Consumer<String> warningSink;
  private final Set<String> warnedColumns = ConcurrentHashMap.newKeySet();

  CellParser(
      StreamSchema schema,
      InputOptions options,
      boolean isPointConventional,
      Consumer<String> warningSink) {
    this.options = options;
    this.timeParser = new TimeParser(schema.eventTimeField(), options);
    this.isPointConventional = isPointConventional;
    this.warningSink = warningSink;
  }

  /**
   * Returns whether a point in a double is a decimal mark. Spreadsheets write semicolons where the
   * locale has a decimal comma, so such a file must show it: {@code sample} has a cell such as
   * 0.25, and no comma between digits.
   */
  static boolean isPointConventional(char delimiter, String sample) {
    return delimiter != ';'
        || (POINT_EVIDENCE.matcher(sample).find() && !COMMA_EVIDENCE.matcher(sample).find());
  }

  @Nullable Object parseCell(Column column, String cell) {
    String text = stripSpaces(cell);
    if (cell.isEmpty() || options.nullValues.contains(text)) {
      return null;
    }
    if (column.type() == FieldType.STRING) {
      return parseString(column, cell, text);
    }
    if (text.isEmpty()) {
      return null;
    }
    if (column.isParsedAsTime()) {
      checkDigits(column, text);
      return timeParser.parseTime(text);
    }
    return switch (column.type()) {
      case LONG -> parseLong(column, text);
      case DOUBLE -> parseDouble(column, text);
      case BOOLEAN -> parseBoolean(column, text);
      case STRING -> text;
    };
  }

  private @Nullable String parseString(Column column, String cell, String stripped) {
    if (options.stringMode == InputOptions.StringMode.VERBATIM) {
      return cell;
    }
    String text = options.stringMode == InputOptions.StringMode.TRIM ? stripped : cell;
    String problem = null;
    if (text.length() != stripped.length()) {
      problem = "which has surrounding spaces; pass --strings trim to remove them";
    } else if (isScientific(text)) {
      problem = LOST_DIGITS;
    } else if (NULL_MARKERS.contains(text)) {
      problem = "which may mean null; if so, pass --null-value '" + text + "'";
    } else if (text.startsWith("=\"") && text.endsWith("\"")) {
      problem = "which is a spreadsheet formula; export the column's values";
    }
    if (problem != null && column.role() != Column.Role.VALUE) {
      throw new InvalidRowException(
          column.name(), text, problem + ", or pass --strings verbatim to keep it");
    }
    if (problem != null && warnedColumns.add(column.name())) {
      warningSink.accept(
          "imported as it is: "
              + new InvalidRowException(column.name(), text, problem).getMessage());
    }
    return text.isEmpty() ? null : text;
  }

  private long parseLong(Column column, String text) {
    if (isPlainInteger(text)) {
      return Long.parseLong(text);
    }
    checkDigits(column, text);
    try {
      return parseNumber(column, text).longValueExact();
    } catch (ArithmeticException e) {
      throw new InvalidRowException(
          column.name(), text, "but must be an integer in the range of a long");
    }
  }

  private double parseDouble(Column column, String text) {
    if (isPlainInteger(text)) {
      return Double.parseDouble(text);
    }
    BigDecimal number = parseNumber(column, text);
    double value = number.doubleValue();
    if (Double.isInfinite(value) || (value == 0 && number.signum() != 0)) {
      throw new InvalidRowException(column.name(), text, "which is outside the range of a double");
    }
    if (number.scale() == 0 && new BigDecimal(value).compareTo(number) != 0) {
      throw new InvalidRowException(column.name(), text, "which a double cannot hold exactly");
    }
    return value;
  }

  private BigDecimal parseNumber(Column column, String text) {
    BigDecimal withPoint =
        options.decimalMark == InputOptions.DecimalMark.COMMA
            ? null
            : matchNumber(text, POINT_NUMBER, ",");
    if (withPoint != null
        && isPointConventional
        && column.type() == FieldType.DOUBLE
        && !text.contains(",")) {
      return withPoint;
    }
    BigDecimal withComma =
        options.decimalMark == InputOptions.DecimalMark.POINT
            ? null
            : matchNumber(text, COMMA_NUMBER, ".");
    if (withPoint != null && withComma != null && withPoint.compareTo(withComma) != 0) {
      throw new InvalidRowException(
          column.name(),
          text,
          "which is ambiguous; pass --decimal-mark point to read it as %s, or comma to read it as %s"
              .formatted(withPoint, withComma));
    }
    BigDecimal number = withPoint != null ? withPoint : withComma;
    if (number == null) {
      throw new InvalidRowException(
          column.name(),
          text,
          "which is not a number; write digits with no unit, or pass --null-value if it means null");
    }
    return number;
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

  private static boolean parseBoolean(Column column, String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "y", "1" -> true;
      case "false", "f", "no", "n", "0" -> false;
      default ->
          throw new InvalidRowException(
              column.name(),
              text,
              "which is not a boolean; write true or false, or pass --null-value if it means null");
    };
  }

  private static void checkDigits(Column column, String text) {
    if (isScientific(text)) {
      throw new InvalidRowException(column.name(), text, LOST_DIGITS);
    }
  }

  private static boolean isScientific(String text) {
    return text.indexOf('+') > 0 && SCIENTIFIC.matcher(text).matches();
  }

  private static boolean isPlainInteger(String text) {
    return text.length() <= MAX_PLAIN_DIGITS && TimeParser.isDigits(text);
  }

  /** Strips whitespace and no-break spaces. */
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
    return Character.isWhitespace(character) || Character.isSpaceChar(character);
  }

  private static Pattern compileNumberPattern(char groupSeparator, char decimalMark) {
    return Pattern.compile(
        "[+\\-\u2212]?((\\d+|[1-9]\\d{0,2}([%1$s\\h'\u2019]\\d{3})+)([%2$s]\\d*)?|[%2$s]\\d+)([eE][+-]?\\d{1,3})?"
            .formatted(groupSeparator, decimalMark));
  }
}
