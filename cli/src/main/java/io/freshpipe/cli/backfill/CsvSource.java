package io.freshpipe.cli.backfill;

import io.freshpipe.client.InputMapping;
import io.freshpipe.client.InputProperty;
import io.freshpipe.client.InvalidInputException;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.ObjectReader;
import tools.jackson.dataformat.csv.CsvFactory;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvReadFeature;
import tools.jackson.dataformat.csv.CsvSchema;

/**
 * Reads delimited text. The header is the first line that names two or more of the stream's
 * properties.
 */
final class CsvSource implements RowSource {
  private record Header(int line, int length, char delimiter, List<String> headings) {}

  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_HEADER_LINE = 50;
  private static final int MAX_CELL_COUNT = 10_000;
  private static final CsvMapper MAPPER =
      CsvMapper.builder(
              CsvFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxStringLength(RowSources.MAX_ROW_LENGTH)
                          .build())
                  .build())
          .build();

  private final DoubleSupplier progress;
  private final InputOptions options;
  private final Header header;
  private final RowMapper rowMapper;
  private final List<InputProperty> properties;
  private final @Nullable Object[] cellIndexes;
  private final int namedCellCount;
  private final CellParser cellParser;
  private final JsonParser parser;
  private long rowLine;

  /** Creates a source. {@code prefix} is a copy of the first characters of {@code reader}. */
  CsvSource(Reader reader, String prefix, DoubleSupplier progress, SourceFile file)
      throws IOException {
    this.progress = progress;
    this.options = file.options();
    this.header = findHeader(prefix, file.mapping());
    this.rowMapper = new RowMapper(file, true);
    this.properties = file.mapping().getProperties();
    this.cellIndexes = rowMapper.bindColumns(indexHeadings(header.headings(), file.mapping()));
    this.namedCellCount = countCells(header.headings());
    // Padding in the header shows that the file pads its cells, so the spaces are not data.
    boolean isPadded =
        header.headings().stream()
            .skip(1)
            .filter(heading -> !heading.isBlank())
            .allMatch(heading -> !heading.equals(heading.strip()));
    this.cellParser =
        new CellParser(file, CellParser.isPointConventional(header.delimiter(), prefix));
    if (reader.skip(header.length()) != header.length()) {
      throw new IOException("the file changed while it was read");
    }
    ObjectReader csv =
        createReader(header.delimiter()).with(CsvReadFeature.EMPTY_UNQUOTED_STRING_AS_NULL);
    this.parser =
        (isPadded && options.stringMode != InputOptions.StringMode.VERBATIM
                ? csv.with(CsvReadFeature.TRIM_SPACES)
                : csv)
            .createParser(reader);
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    try {
      while (parser.nextToken() != null) {
        List<@Nullable String> cells = new ArrayList<>(namedCellCount);
        long characterCount = 0;
        rowLine = (long) header.line() + parser.currentLocation().getLineNr();
        while (parser.nextToken().isScalarValue()) {
          if (cells.size() == MAX_CELL_COUNT) {
            throw new IOException(
                "line " + rowLine + " has more than " + MAX_CELL_COUNT + " cells");
          }
          String cell = parser.hasToken(JsonToken.VALUE_NULL) ? null : parser.getString();
          cells.add(cell);
          characterCount += cell == null ? 1 : cell.length() + 1;
        }
        if (countCells(cells) > 0 && !isRepeatedHeader(cells)) {
          return new Row(rowLine, characterCount, () -> convertCells(cells));
        }
      }
      return null;
    } catch (JacksonIOException e) {
      throw e.getCause();
    } catch (JacksonException e) {
      throw new IOException(
          "the row on line "
              + rowLine
              + " is not valid CSV, so the rest of the file was not read; check its quotes ("
              + e.getOriginalMessage()
              + ")",
          e);
    }
  }

  @Override
  public double getProgress() {
    return progress.getAsDouble();
  }

  @Override
  public void close() {
    parser.close();
  }

  private @Nullable Object[] convertCells(List<@Nullable String> cells) {
    if (cells.size() < namedCellCount || countCells(cells) > header.headings().size()) {
      throw new InvalidInputException(
          "the row has %d cells, but the header on line %d has %d; add empty cells, or quote a value that contains the delimiter"
              .formatted(cells.size(), header.line(), header.headings().size()));
    }
    @Nullable Object[] values = new Object[properties.size()];
    for (int index = 0; index < values.length; index++) {
      String cell = cellIndexes[index] instanceof Integer cellIndex ? cells.get(cellIndex) : null;
      if (cell != null) {
        RowSources.checkDecoded(cell, options);
        values[index] = cellParser.parseCell(properties.get(index), cell);
      }
    }
    return rowMapper.completeRow(values);
  }

  private boolean isRepeatedHeader(List<@Nullable String> cells) {
    boolean isEqual = cells.size() == header.headings().size();
    for (int index = 0; isEqual && index < cells.size(); index++) {
      isEqual =
          header.headings().get(index).equals(Objects.requireNonNullElse(cells.get(index), ""));
    }
    return isEqual;
  }

  private static Map<String, Object> indexHeadings(List<String> headings, InputMapping mapping)
      throws IOException {
    Map<String, Object> indexesByName = new LinkedHashMap<>();
    for (int index = 0; index < headings.size(); index++) {
      String name = headings.get(index).strip();
      if (!name.isEmpty() && indexesByName.put(name, index) != null && mapping.isKnownName(name)) {
        throw new IOException("two columns are named '" + name + "'; remove or rename one");
      }
    }
    return indexesByName;
  }

  /** Returns the number of cells up to the last one that is not blank. */
  private static int countCells(List<? extends @Nullable String> cells) {
    int count = cells.size();
    while (count > 0 && Objects.toString(cells.get(count - 1), "").isBlank()) {
      count--;
    }
    return count;
  }

  private static Header findHeader(String prefix, InputMapping mapping) throws IOException {
    List<String> lines = prefix.lines().limit(MAX_HEADER_LINE).toList();
    int length = 0;
    for (int index = 0; index < lines.size(); index++) {
      length += lines.get(index).length();
      length = Math.min(prefix.length(), length + (prefix.startsWith("\r\n", length) ? 2 : 1));
      for (char delimiter : DELIMITERS) {
        List<String> headings = splitLine(lines.get(index), delimiter);
        if (headings.stream().filter(mapping::isKnownName).count() >= 2) {
          return new Header(index + 1, length, delimiter, headings);
        }
      }
    }
    throw new IOException(
        "the first %d lines have no header row; expected column names from %s"
            .formatted(
                MAX_HEADER_LINE,
                mapping.getProperties().stream().map(InputProperty::name).toList()));
  }

  /** Returns the cells of {@code line}, or none if it is not valid with this delimiter. */
  private static List<String> splitLine(String line, char delimiter) {
    try {
      List<String> cells =
          List.of(createReader(delimiter).forType(String[].class).<String[]>readValue(line));
      // A quoted heading after a space keeps its quotes.
      return cells.stream().map(cell -> cell.replace("\"", "")).toList();
    } catch (JacksonException e) {
      return List.of();
    }
  }

  private static ObjectReader createReader(char delimiter) {
    return MAPPER.reader(CsvSchema.emptySchema().withColumnSeparator(delimiter));
  }
}
