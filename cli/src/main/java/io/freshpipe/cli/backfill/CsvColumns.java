package io.freshpipe.cli.backfill;

import io.freshpipe.client.InputMapping;
import io.freshpipe.client.InputProperty;
import io.freshpipe.client.InvalidInputException;
import java.io.IOException;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Maps the cells of the rows below one CSV header to the stream's properties. Thread-safe. */
final class CsvColumns {
  /** A date alone, such as 07/01/27, has this many digits. */
  private static final int MIN_TIME_DIGITS = 6;

  /** A title such as "Exported,2027-01-07" has fewer values: a label and a time. */
  private static final int MIN_ROW_VALUE_COUNT = 3;

  /** Matches text that can be the start of a longer column name, as in net_amount. */
  private static final Pattern NAME_PREFIX = Pattern.compile("(?s)(.*[\\p{L}\\h_.:/-])?");

  private final InputMapping mapping;
  private final InputOptions options;
  private final long headerLine;
  private final String delimiter;
  private final List<String> headings;
  private final int namedCellCount;
  private final RowMapper rowMapper;
  private final TimeParser timeParser;
  private final @Nullable Object[] cellIndexes;
  private final List<String> knownHeadings;

  CsvColumns(SourceFile file, long headerLine, char delimiter, List<String> headings)
      throws IOException {
    this.mapping = file.mapping();
    this.options = file.options();
    this.headerLine = headerLine;
    this.delimiter = String.valueOf(delimiter);
    this.headings = headings.stream().map(String::strip).toList();
    this.namedCellCount = countCells(headings);
    this.rowMapper = new RowMapper(file, true);
    this.timeParser = new TimeParser(options);
    this.cellIndexes = rowMapper.bindColumns(indexHeadings(this.headings, mapping));
    this.knownHeadings = this.headings.stream().filter(mapping::isKnownName).toList();
  }

  List<String> getHeadings() {
    return headings;
  }

  /** Returns the cell of {@code property}, or null if the row has none. */
  @Nullable String findCell(List<? extends @Nullable String> cells, InputProperty property) {
    return cellIndexes[property.index()] instanceof Integer index && index < cells.size()
        ? cells.get(index)
        : null;
  }

  boolean hasExtraCells(List<? extends @Nullable String> cells) {
    return cells.size() > headings.size();
  }

  boolean isIgnored(int cellIndex) {
    return !Arrays.asList(cellIndexes).contains(cellIndex);
  }

  /** Returns the headings if {@code cells} is another header, as in concatenated files, or null. */
  @Nullable List<String> parseHeader(List<@Nullable String> cells) throws IOException {
    if (hasTimeCell(cells)) {
      if (hasExtraCells(cells)) {
        checkJoinedHeader(parseNames(cells));
      }
      return null;
    }
    List<String> names = parseNames(cells);
    return isHeader(names, mapping) && !isJoinedRepetition(names) ? names : null;
  }

  /**
   * Throws if a new unknown name may be a renamed or damaged name of a field that has no column:
   * {@code previous} had that field, or the name ends in the field's.
   */
  void checkReplacement(CsvColumns previous) throws IOException {
    for (int index = 0; index < headings.size(); index++) {
      String name = headings.get(index);
      if (!isIgnored(index) || previous.headings.contains(name)) {
        continue;
      }
      for (InputProperty property : mapping.getProperties()) {
        if (!hasColumn(property)
            && (previous.hasColumn(property)
                || removePunctuation(name).endsWith(removePunctuation(property.name())))) {
          throw new IOException(
              "it lacks column '%s' and has the unknown column '%s'; correct that name, insert a line ending if it is joined to the previous line, or import this part as a separate file"
                  .formatted(property.name(), name));
        }
      }
    }
  }

  private static String removePunctuation(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\d]", "");
  }

  private boolean hasColumn(InputProperty property) {
    return cellIndexes[property.index()] != null;
  }

  /** Returns whether {@code cells} has a time in the event time's column. */
  boolean hasEventTime(List<String> cells) {
    return findCell(cells, mapping.getEventTime()) != null && canBeRow(cells);
  }

  /**
   * Returns whether a line that has an event time also has an id and a key, where the header has
   * such columns. Its cell count and its other values may be invalid.
   */
  boolean identifiesEvent(List<String> cells) {
    Map<InputProperty.Role, Boolean> hasValueByRole = new EnumMap<>(InputProperty.Role.class);
    for (InputProperty property : mapping.getProperties()) {
      if (hasColumn(property) && property.role() != InputProperty.Role.VALUE) {
        String cell = Objects.toString(findCell(cells, property), "");
        hasValueByRole.merge(property.role(), !cell.isEmpty(), Boolean::logicalOr);
      }
    }
    long valueCount = cells.stream().filter(cell -> !cell.isEmpty()).count();
    return !hasValueByRole.containsValue(false)
        && valueCount >= Math.min(MIN_ROW_VALUE_COUNT, namedCellCount)
        && !isPeriodTitle(cells);
  }

  /** Returns whether a line has two dates, and is no valid row or has one of them as its key. */
  private boolean isPeriodTitle(List<String> cells) {
    String format = maskDigits(findCell(cells, mapping.getEventTime()));
    if (format.matches("0+")
        || cells.stream().map(CsvColumns::maskDigits).filter(format::equals).count() < 2) {
      return false;
    }
    List<@Nullable String> resizedCells =
        Arrays.asList(Arrays.copyOf(cells.toArray(String[]::new), headings.size()));
    try {
      var _ = convertCells(resizedCells, /* isPointConventional= */ true);
    } catch (InvalidInputException _) {
      return true;
    }
    return countCells(cells) < namedCellCount
        && mapping.getProperties().stream()
            .filter(property -> property.role() == InputProperty.Role.KEY)
            .anyMatch(property -> maskDigits(findCell(cells, property)).equals(format));
  }

  private static String maskDigits(@Nullable String cell) {
    return Objects.toString(cell, "").replaceAll("\\d", "0");
  }

  /** Returns whether {@code names} is this header, appended to a footer or a truncated row. */
  private boolean isJoinedRepetition(List<String> names) {
    String prefix = findTextBeforeHeadings(names);
    return prefix != null
        && !NAME_PREFIX.matcher(prefix).matches()
        && !mapping.isKnownName(prefix + headings.getFirst());
  }

  /** If {@code names} ends in this header, returns the rest of its first cell, otherwise null. */
  private @Nullable String findTextBeforeHeadings(List<String> names) {
    int joinIndex = names.size() - headings.size();
    if (joinIndex < 0
        || !names.get(joinIndex).endsWith(headings.getFirst())
        || !names
            .subList(joinIndex + 1, names.size())
            .equals(headings.subList(1, headings.size()))) {
      return null;
    }
    String cell = names.get(joinIndex);
    return cell.substring(0, cell.length() - headings.getFirst().length());
  }

  /** Throws if a row ends in a header with other columns, whose first name is in its last cell. */
  private void checkJoinedHeader(List<String> names) throws IOException {
    if (findTextBeforeHeadings(names) != null) {
      return;
    }
    String lastCell = names.get(headings.size() - 1);
    boolean hasJoinedName = knownHeadings.stream().anyMatch(lastCell::endsWith);
    if (isHeader(names, mapping)
        || (hasJoinedName && names.stream().skip(headings.size()).anyMatch(mapping::isKnownName))) {
      throw new IOException("it is joined to the previous row; insert a line ending between them");
    }
  }

  private static List<String> parseNames(List<@Nullable String> cells) {
    return cells.stream()
        .map(cell -> Objects.toString(cell, "").replace("\uFEFF", "").replace("\"", "").strip())
        .toList();
  }

  static boolean isHeader(List<String> names, InputMapping mapping) {
    return names.stream().filter(mapping::isKnownName).count() >= 2;
  }

  @Nullable Object[] convertCells(List<@Nullable String> cells, boolean isPointConventional) {
    if (cells.size() < namedCellCount || hasExtraCells(cells)) {
      throw new InvalidInputException(
          "the row has %d cells, but the header on line %d has %d; add empty cells to the shorter one, or quote a value that contains the delimiter"
              .formatted(cells.size(), headerLine, headings.size()));
    }
    if (!hasTimeCell(cells) && isJoinedRepetition(parseNames(cells))) {
      throw new InvalidInputException(
          "the line is joined to a repeated header; insert a line ending between them");
    }
    checkQuotedLines(cells);
    @Nullable Object[] values = new Object[cellIndexes.length];
    for (InputProperty property : mapping.getProperties()) {
      String cell = findCell(cells, property);
      if (cell != null) {
        RowSources.checkDecoded(cell, options);
        values[property.index()] =
            rowMapper.getCellParser().parseCell(property, cell, isPointConventional);
      }
    }
    return rowMapper.completeRow(values);
  }

  /** Returns the number of cells up to the last one that is not blank. */
  static int countCells(List<? extends @Nullable String> cells) {
    int count = cells.size();
    while (count > 0 && Objects.toString(cells.get(count - 1), "").isBlank()) {
      count--;
    }
    return count;
  }

  /** In a file written without quoting, two literal quotes make one cell of the rows between. */
  private void checkQuotedLines(List<@Nullable String> cells) {
    if (options.stringMode == InputOptions.StringMode.VERBATIM || !hasLineBreak(cells)) {
      return;
    }
    long rowCount =
        cells.stream()
            .map(cell -> Objects.toString(cell, ""))
            .collect(Collectors.joining(delimiter))
            .lines()
            .map(line -> List.of(line.split(Pattern.quote(delimiter), -1)))
            .filter(line -> line.size() >= namedCellCount)
            .filter(this::canBeRow)
            .count();
    if (rowCount > 1) {
      throw new InvalidInputException(
          "a quoted cell spans %d lines that are rows by themselves; escape the stray quotes, or pass --strings verbatim to read the lines as one row"
              .formatted(rowCount));
    }
  }

  private static boolean hasLineBreak(List<@Nullable String> cells) {
    for (String cell : cells) {
      if (cell != null && (cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0)) {
        return true;
      }
    }
    return false;
  }

  private boolean canBeRow(List<String> cells) {
    String time = findCell(cells, mapping.getEventTime());
    return time == null || timeParser.hasTimeSyntax(time);
  }

  private boolean hasTimeCell(List<? extends @Nullable String> cells) {
    String cell = Objects.toString(findCell(cells, mapping.getEventTime()), "");
    for (String heading : knownHeadings) {
      if (cell.endsWith(heading)) {
        return false;
      }
    }
    int digitCount = 0;
    for (int index = 0; index < cell.length() && digitCount < MIN_TIME_DIGITS; index++) {
      digitCount += Character.isDigit(cell.charAt(index)) ? 1 : 0;
    }
    return digitCount == MIN_TIME_DIGITS;
  }

  private static Map<String, Object> indexHeadings(List<String> headings, InputMapping mapping)
      throws IOException {
    Map<String, Object> indexesByName = new LinkedHashMap<>();
    for (int index = 0; index < headings.size(); index++) {
      String name = headings.get(index);
      if (!name.isEmpty() && indexesByName.put(name, index) != null && mapping.isKnownName(name)) {
        throw new IOException("two columns are named '" + name + "'; remove or rename one");
      }
    }
    return indexesByName;
  }
}
