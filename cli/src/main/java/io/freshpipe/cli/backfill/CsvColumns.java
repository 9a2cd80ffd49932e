package io.freshpipe.cli.backfill;

import io.freshpipe.client.InputMapping;
import io.freshpipe.client.InputProperty;
import io.freshpipe.client.InvalidInputException;
import io.freshpipe.protocol.catalog.FieldType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Maps the cells of the rows below one CSV header to the stream's properties. Thread-safe. */
final class CsvColumns {
  /** A date alone, such as 07/01/27, has this many digits. */
  private static final int MIN_TIME_DIGITS = 6;

  private static final int MIN_KNOWN_HEADINGS = 2;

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

  /** The properties that an earlier header of the file had. */
  private final Set<InputProperty> earlierProperties = new HashSet<>();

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
    this.cellIndexes = rowMapper.bindColumns(indexHeadings(this.headings, mapping, options));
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

  boolean hasCellCountOfHeader(List<@Nullable String> cells) {
    return cells.size() >= namedCellCount && !hasExtraCells(cells);
  }

  private boolean hasExtraCells(List<@Nullable String> cells) {
    return cells.size() > headings.size();
  }

  private boolean isIgnored(int cellIndex) {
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
    return isHeader(names, mapping) ? names : null;
  }

  /**
   * Throws if a new unknown name may be a renamed or damaged name of a field that has no column: an
   * earlier header had that field, or the name ends in the field's.
   */
  void checkReplacement(CsvColumns previous) throws IOException {
    earlierProperties.addAll(previous.earlierProperties);
    mapping.getProperties().stream().filter(previous::hasColumn).forEach(earlierProperties::add);
    for (int index = 0; index < headings.size(); index++) {
      String name = headings.get(index);
      if (!isIgnored(index) || previous.headings.contains(name)) {
        continue;
      }
      for (InputProperty property : mapping.getProperties()) {
        if (!hasColumn(property)
            && property.index() != ExportedTimes.findColumnIndex(mapping)
            && (earlierProperties.contains(property)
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

  /** Returns whether {@code names}, which has extra cells, ends in this header. */
  private boolean endsInHeadings(List<String> names) {
    int joinIndex = names.size() - headings.size();
    return joinIndex == headings.size() - 1
        && names.get(joinIndex).endsWith(headings.getFirst())
        && names.subList(joinIndex + 1, names.size()).equals(headings.subList(1, headings.size()));
  }

  /** Throws if a row ends in a header with other columns, whose first name is in its last cell. */
  private void checkJoinedHeader(List<String> names) throws IOException {
    if (endsInHeadings(names)) {
      return;
    }
    String lastCell = names.get(headings.size() - 1);
    boolean hasJoinedName = knownHeadings.stream().anyMatch(lastCell::endsWith);
    if (isHeader(names, mapping)
        || (hasJoinedName && names.stream().skip(headings.size()).anyMatch(mapping::isKnownName))) {
      throw new IOException("it is joined to the previous row; insert a line ending between them");
    }
  }

  /** A table's rows have no time, so each of them passes through here and {@link #isHeader}. */
  private static List<String> parseNames(List<@Nullable String> cells) {
    List<String> names = new ArrayList<>(cells.size());
    for (String cell : cells) {
      String name = Objects.toString(cell, "").replace("\uFEFF", "").replace("\"", "").strip();
      names.add(name.replace("\r\n", "\n").replace('\r', '\n'));
    }
    return names;
  }

  static boolean isHeader(List<String> names, InputMapping mapping) {
    int missingCount = MIN_KNOWN_HEADINGS;
    for (int index = 0; missingCount > 0 && missingCount <= names.size() - index; index++) {
      missingCount -= mapping.isKnownName(names.get(index)) ? 1 : 0;
    }
    return missingCount == 0;
  }

  @Nullable Object[] convertCells(List<@Nullable String> cells, boolean isPointDecimal) {
    if (!hasCellCountOfHeader(cells)) {
      throw new InvalidInputException(
          "the row has %d cells, but the header on line %d has %d; add empty cells to the shorter one, or quote a value that contains the delimiter%s"
              .formatted(
                  cells.size(),
                  headerLine,
                  headings.size(),
                  cells.stream().anyMatch(this::mayBeEscaped) ? ", or pass --escapes" : ""));
    }
    checkQuotedLines(cells);
    @Nullable Object[] values = new Object[cellIndexes.length];
    for (InputProperty property : mapping.getProperties()) {
      String cell = findCell(cells, property);
      if (cell != null) {
        RowSources.checkDecoded(cell, options);
        if (property.type() == FieldType.STRING && mayBeEscaped(cell)) {
          throw new InvalidInputException(
              property.name(),
              cell,
              "in which a backslash may be an escape; pass --escapes none to keep it, quoted for Spark's files, or all for those of MySQL and PostgreSQL");
        }
        values[property.index()] =
            rowMapper.getCellParser().parseCell(property, cell, isPointDecimal);
      }
    }
    return rowMapper.completeRow(values);
  }

  /** Returns the cells that fill no property. An unnamed column is named by its index. */
  Map<String, @Nullable LabelCell> listOtherCells(List<@Nullable String> cells) {
    Map<String, @Nullable LabelCell> cellsByName = new LinkedHashMap<>();
    for (int index = 0; index < headings.size(); index++) {
      String cell = index < cells.size() ? cells.get(index) : null;
      String name = headings.get(index);
      if (!isIgnored(index) || (name.isEmpty() && cell == null)) {
        continue;
      }
      name = name.isEmpty() ? "column" + index : name;
      while (cellsByName.containsKey(name) || headings.subList(0, index).contains(name)) {
        name += "_1";
      }
      RowSources.checkDecoded(name, options);
      RowSources.checkDecoded(Objects.toString(cell, ""), options);
      cellsByName.put(
          name,
          cell == null || options.nullValues.contains(cell)
              ? null
              : new LabelCell(LabelCell.Form.UNTYPED, cell));
    }
    return cellsByName;
  }

  private boolean mayBeEscaped(@Nullable String cell) {
    return options.escapeMode == null
        && !options.isLookup
        && options.stringMode != InputOptions.StringMode.VERBATIM
        && cell != null
        && BackslashFilter.mayBeEscaped(cell, delimiter.charAt(0));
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
    return hasDigitsOfTime(cell);
  }

  static boolean hasDigitsOfTime(String cell) {
    int digitCount = 0;
    for (int index = 0; index < cell.length() && digitCount < MIN_TIME_DIGITS; index++) {
      digitCount += Character.isDigit(cell.charAt(index)) ? 1 : 0;
    }
    return digitCount == MIN_TIME_DIGITS;
  }

  private static Map<String, Object> indexHeadings(
      List<String> headings, InputMapping mapping, InputOptions options) throws IOException {
    Map<String, Object> indexesByName = new LinkedHashMap<>();
    for (int index = 0; index < headings.size(); index++) {
      String name = headings.get(index);
      // A join repeats the labels' key column. A wrong key finds no event, and is reported.
      if (!name.isEmpty() && indexesByName.putIfAbsent(name, index) != null && !options.isLookup) {
        RowMapper.checkRepeatedColumn(name, mapping);
      }
    }
    return indexesByName;
  }
}
