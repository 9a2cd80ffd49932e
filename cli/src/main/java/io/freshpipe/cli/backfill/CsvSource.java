package io.freshpipe.cli.backfill;

import io.freshpipe.client.InputMapping;
import io.freshpipe.client.InputProperty;
import io.freshpipe.client.InvalidInputException;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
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
 * properties. A later header replaces it.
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
  private final SourceFile file;
  private final Header header;
  private final DecimalMarkDetector decimalMarks;
  private final LineEndReader lines;
  private final JsonParser parser;
  private final Queue<Row> rowsAboveHeader;
  private CsvColumns columns;
  private long rowLine;

  /** Creates a source. {@code prefix} is a copy of the first characters of {@code reader}. */
  CsvSource(Reader reader, String prefix, DoubleSupplier progress, SourceFile file)
      throws IOException {
    this.progress = progress;
    this.file = file;
    this.header = findHeader(prefix, file.mapping());
    this.columns = new CsvColumns(file, header.line(), header.delimiter(), header.headings());
    this.rowsAboveHeader = findRowsAboveHeader(prefix, header, file);
    // Padding in the header shows that the file pads its cells, so the spaces are not data.
    boolean isPadded =
        header.headings().stream()
            .skip(1)
            .filter(heading -> !heading.isBlank())
            .allMatch(heading -> !heading.equals(heading.strip()));
    this.decimalMarks =
        new DecimalMarkDetector(file, CellParser.isPointConventional(header.delimiter(), prefix));
    if (reader.skip(header.length()) != header.length()) {
      throw new IOException("the file changed while it was read");
    }
    ObjectReader csv =
        createReader(header.delimiter()).with(CsvReadFeature.EMPTY_UNQUOTED_STRING_AS_NULL);
    if (isPadded && file.options().stringMode != InputOptions.StringMode.VERBATIM) {
      csv = csv.with(CsvReadFeature.TRIM_SPACES);
    }
    this.lines = new LineEndReader(reader);
    this.parser = csv.createParser(lines);
  }

  /** Returns whether the rest of the file could change the reading of the first rows. */
  boolean needsSample() {
    return decimalMarks.needsSample();
  }

  /** Looks for a decimal comma in all rows of {@code copy}, a second source of the same file. */
  void sampleFile(CsvSource copy) {
    sampleRows(copy.parser);
    decimalMarks.finishSample();
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    if (!rowsAboveHeader.isEmpty()) {
      return rowsAboveHeader.remove();
    }
    try {
      while (parser.nextToken() != null) {
        rowLine = (long) header.line() + parser.currentLocation().getLineNr();
        List<@Nullable String> cells = readCells(parser);
        if (cells.size() > MAX_CELL_COUNT) {
          throw new IOException("line " + rowLine + " has more than " + MAX_CELL_COUNT + " cells");
        }
        if (CsvColumns.countCells(cells) == 0) {
          continue;
        }
        CsvColumns nextColumns = bindHeader(file, columns, cells);
        if (nextColumns == null) {
          return createRow(cells);
        }
        columns = nextColumns;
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

  private Row createRow(List<@Nullable String> cells) throws IOException {
    if (lines.hasEndedWithinLine() && !Files.isRegularFile(file.path())) {
      return createRejectedRow(
          rowLine,
          "the pipe ended with no line ending, so this row may be incomplete; if it is complete, append one, or import a file");
    }
    decimalMarks.checkRow(columns, cells, rowLine);
    long characterCount = 0;
    for (String cell : cells) {
      characterCount += cell == null ? 1 : cell.length() + 1;
    }
    CsvColumns rowColumns = columns;
    boolean isPointConventional = decimalMarks.isPointConventional();
    return new Row(
        rowLine, characterCount, () -> rowColumns.convertCells(cells, isPointConventional));
  }

  private static Row createRejectedRow(long line, String error) {
    return new Row(
        line,
        0,
        () -> {
          throw new InvalidInputException(error);
        });
  }

  /** Rejects the lines above the header that have an event time, if one identifies an event. */
  private static Queue<Row> findRowsAboveHeader(String prefix, Header header, SourceFile file)
      throws IOException {
    CsvColumns silentColumns =
        new CsvColumns(
            file.withoutWarnings(), header.line(), header.delimiter(), header.headings());
    String error =
        "the row is above the header on line %d, so its columns are unknown; move the header above it"
            .formatted(header.line());
    List<String> lines = prefix.lines().limit(header.line() - 1).toList();
    Queue<Row> rows = new ArrayDeque<>();
    boolean hasEvent = false;
    for (int index = 0; index < lines.size(); index++) {
      List<String> cells =
          splitLine(lines.get(index), header.delimiter()).stream().map(String::strip).toList();
      if (silentColumns.hasEventTime(cells)) {
        rows.add(createRejectedRow(index + 1, error));
        hasEvent |= silentColumns.identifiesEvent(cells);
      }
    }
    return hasEvent ? rows : new ArrayDeque<>();
  }

  /** Returns the columns that {@code cells} names, or null if it is not a header. */
  private @Nullable CsvColumns bindHeader(
      SourceFile source, CsvColumns current, List<@Nullable String> cells) throws IOException {
    try {
      List<String> headings = current.parseHeader(cells);
      if (headings == null) {
        return null;
      }
      if (headings.equals(current.getHeadings())) {
        return current;
      }
      CsvColumns next = new CsvColumns(source, rowLine, header.delimiter(), headings);
      next.checkReplacement(current);
      return next;
    } catch (IOException | InvalidInputException e) {
      throw new IOException(
          "line %d is another header, and the rest of the file was not read: %s"
              .formatted(rowLine, e.getMessage()),
          e);
    }
  }

  /** Looks for a decimal comma in the rows of {@code sample}, before any row is converted. */
  private void sampleRows(JsonParser sample) {
    SourceFile silentFile = file.withoutWarnings();
    CsvColumns current = columns;
    try {
      boolean hasRow = sample.nextToken() != null;
      while (hasRow && decimalMarks.isPointConventional()) {
        List<@Nullable String> cells = readCells(sample);
        hasRow = cells.size() <= MAX_CELL_COUNT && sample.nextToken() != null;
        current = Objects.requireNonNullElse(bindHeader(silentFile, current, cells), current);
        decimalMarks.sampleRow(current, cells);
        decimalMarks.sampleOtherColumns(current, cells);
      }
    } catch (JacksonException | IOException _) {
      // readRow reports the error at its line.
    }
  }

  /** Reads the cells of the row that has started, but at most one more than the limit. */
  private static List<@Nullable String> readCells(JsonParser parser) {
    List<@Nullable String> cells = new ArrayList<>();
    while (cells.size() <= MAX_CELL_COUNT && parser.nextToken().isScalarValue()) {
      cells.add(parser.hasToken(JsonToken.VALUE_NULL) ? null : parser.getString());
    }
    return cells;
  }

  private static Header findHeader(String prefix, InputMapping mapping) throws IOException {
    List<String> lines = prefix.lines().limit(MAX_HEADER_LINE).toList();
    int length = 0;
    for (int index = 0; index < lines.size(); index++) {
      length += lines.get(index).length();
      length = Math.min(prefix.length(), length + (prefix.startsWith("\r\n", length) ? 2 : 1));
      for (char delimiter : DELIMITERS) {
        List<String> headings = splitLine(lines.get(index), delimiter);
        if (CsvColumns.isHeader(headings, mapping)) {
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
