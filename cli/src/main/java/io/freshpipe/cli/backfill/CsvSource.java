package io.freshpipe.cli.backfill;

import io.freshpipe.protocol.catalog.StreamSchema;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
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
  private final List<@Nullable Column> columns;
  private final int namedCellCount;
  private final CellParser cellParser;
  private final JsonParser parser;
  private long rowLine;

  /** Creates a source. {@code prefix} is a copy of the first characters of {@code reader}. */
  CsvSource(
      Reader reader,
      String prefix,
      DoubleSupplier progress,
      StreamSchema schema,
      InputOptions options,
      Consumer<String> warningSink)
      throws IOException {
    this.progress = progress;
    this.options = options;
    this.header = findHeader(prefix, schema);
    this.columns = Column.mapHeadings(schema, header.headings(), warningSink);
    this.namedCellCount = countCells(header.headings());
    // Padding in the header shows that the file pads its cells, so the spaces are not data.
    boolean isPadded =
        header.headings().stream()
            .skip(1)
            .filter(heading -> !heading.isBlank())
            .allMatch(heading -> !heading.equals(heading.strip()));
    this.cellParser =
        new CellParser(
            schema,
            options,
            CellParser.isPointConventional(header.delimiter(), prefix),
            warningSink);
    if (reader.skip(header.length()) != header.length()) {
      throw new IOException("the file changed while it was read");
    }
    ObjectReader csv = createReader(header.delimiter());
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
        List<String> cells = new ArrayList<>(columns.size());
        long characterCount = 0;
        rowLine = (long) header.line() + parser.currentLocation().getLineNr();
        while (parser.nextToken() == JsonToken.VALUE_STRING) {
          if (cells.size() == MAX_CELL_COUNT) {
            throw new IOException(
                "line " + rowLine + " has more than " + MAX_CELL_COUNT + " cells");
          }
          cells.add(parser.getString());
          characterCount += cells.getLast().length() + 1;
        }
        if (countCells(cells) > 0 && !cells.equals(header.headings())) {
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

  private Map<String, @Nullable Object> convertCells(List<String> cells) {
    if (cells.size() < namedCellCount || countCells(cells) > columns.size()) {
      throw new InvalidRowException(
          "the row has %d cells, but the header on line %d has %d; add empty cells, or quote a value that contains the delimiter"
              .formatted(cells.size(), header.line(), columns.size()));
    }
    Map<String, @Nullable Object> properties = HashMap.newHashMap(namedCellCount);
    for (int index = 0; index < namedCellCount; index++) {
      Column column = columns.get(index);
      if (column != null) {
        RowSources.checkDecoded(cells.get(index), options);
        properties.put(column.name(), cellParser.parseCell(column, cells.get(index)));
      }
    }
    return properties;
  }

  /** Returns the number of cells up to the last one that is not blank. */
  private static int countCells(List<String> cells) {
    int count = cells.size();
    while (count > 0 && cells.get(count - 1).isBlank()) {
      count--;
    }
    return count;
  }

  private static Header findHeader(String prefix, StreamSchema schema) throws IOException {
    List<Column> columns = Column.listColumns(schema);
    List<String> lines = prefix.lines().limit(MAX_HEADER_LINE).toList();
    int length = 0;
    for (int index = 0; index < lines.size(); index++) {
      length += lines.get(index).length();
      length = Math.min(prefix.length(), length + (prefix.startsWith("\r\n", length) ? 2 : 1));
      for (char delimiter : DELIMITERS) {
        List<String> headings = splitLine(lines.get(index), delimiter);
        if (headings.stream().filter(heading -> Column.findColumn(columns, heading) != null).count()
            >= 2) {
          return new Header(index + 1, length, delimiter, headings);
        }
      }
    }
    throw new IOException(
        "the first %d lines have no header row; expected column names from %s"
            .formatted(MAX_HEADER_LINE, columns.stream().map(Column::name).toList()));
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
