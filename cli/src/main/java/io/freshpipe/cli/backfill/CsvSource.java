package io.freshpipe.cli.backfill;

import io.freshpipe.cli.backfill.InputOptions.EscapeMode;
import io.freshpipe.client.InvalidInputException;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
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

/** Reads delimited text. A later header replaces the first. */
final class CsvSource implements RowSource {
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
  private final CsvHeader header;
  private final boolean isPointDecimal;
  private final LineEndReader lines;
  private final JsonParser parser;
  private CsvColumns columns;
  private long rowLine;

  /** Whether the first row below the current header ends in a delimiter that the header lacks. */
  private @Nullable Boolean hasTrailingDelimiter;

  /** Creates a source. {@code prefix} is a copy of the first characters of {@code reader}. */
  CsvSource(Reader reader, String prefix, DoubleSupplier progress, SourceFile file)
      throws IOException {
    this.progress = progress;
    this.file = file;
    this.header = CsvHeader.findHeader(prefix, file);
    SourceFile firstPart = header.isExport() ? file.copyForExport() : file;
    this.columns = new CsvColumns(firstPart, header.line(), header.delimiter(), header.headings());
    this.isPointDecimal = file.decimalMarks().isPointDecimal(header.delimiter());
    if (reader.skip(header.endIndex()) != header.endIndex()) {
      throw new IOException("the file changed while it was read");
    }
    this.lines = new LineEndReader(filterRows(reader, header, firstPart.options()));
    this.parser = createParser(lines, header, firstPart.options());
  }

  boolean isExport() {
    return header.isExport();
  }

  CsvColumns getColumns() {
    return columns;
  }

  char getDelimiter() {
    return header.delimiter();
  }

  long getLine() {
    return rowLine;
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    List<@Nullable String> cells = readDataCells();
    if (cells == null) {
      return null;
    }
    return file.options().isLookup ? createLabelRow(cells) : createRow(cells);
  }

  /** Returns the cells of the next row that is neither blank nor a header, or null at the end. */
  @Nullable List<@Nullable String> readDataCells() throws IOException {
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
        CsvColumns nextColumns = bindHeader(cells);
        if (nextColumns == null) {
          return cells;
        }
        columns = nextColumns;
        hasTrailingDelimiter = null;
      }
      return null;
    } catch (JacksonIOException e) {
      throw e.getCause();
    } catch (JacksonException e) {
      throw new IOException(
          "the row on line "
              + rowLine
              + " is not valid CSV, so the rest of the file was not read; check its quotes, or pass --escapes quoted if a backslash escapes them ("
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

  /**
   * An empty extra cell is harmless only if every row has it: in one row, it may come from an
   * unquoted delimiter. An import stores each row before it has read the next, so it rejects both.
   */
  private Row createLabelRow(List<@Nullable String> cells) {
    int headingCount = columns.getHeadings().size();
    boolean hasExtraCell =
        cells.size() == headingCount + 1 && CsvColumns.countCells(cells) <= headingCount;
    hasTrailingDelimiter = Objects.requireNonNullElse(hasTrailingDelimiter, hasExtraCell);
    if (!hasTrailingDelimiter) {
      return createRow(cells);
    }
    return hasExtraCell
        ? createRow(cells.subList(0, headingCount))
        : createRejectedRow(
            rowLine,
            "the row has %d cells, but the rows above it have %d, the last of them empty; quote a value that contains the delimiter"
                .formatted(cells.size(), headingCount + 1));
  }

  private Row createRow(List<@Nullable String> cells) {
    if (lines.hasEndedWithinLine() && !Files.isRegularFile(file.path())) {
      return createRejectedRow(
          rowLine,
          "the pipe ended with no line ending, so this row may be incomplete; if it is complete, append one, or import a file");
    }
    long characterCount = 0;
    for (String cell : cells) {
      characterCount += cell == null ? 1 : cell.length() + 1;
    }
    CsvColumns rowColumns = columns;
    return new Row(
        rowLine,
        characterCount,
        () -> rowColumns.convertCells(cells, isPointDecimal),
        () -> rowColumns.listOtherCells(cells));
  }

  private static Row createRejectedRow(long line, String error) {
    return new Row(
        line,
        0,
        () -> {
          throw new InvalidInputException(error);
        });
  }

  /** Returns the columns that {@code cells} names, or null if it is not a header. */
  private @Nullable CsvColumns bindHeader(List<@Nullable String> cells) throws IOException {
    try {
      List<String> headings = columns.parseHeader(cells);
      if (headings == null) {
        return null;
      }
      if (headings.equals(columns.getHeadings())) {
        return columns;
      }
      CsvColumns next = new CsvColumns(file, rowLine, header.delimiter(), headings);
      next.checkReplacement(columns);
      return next;
    } catch (IOException | InvalidInputException e) {
      throw new IOException(
          "line %d is another header, and the rest of the file was not read: %s"
              .formatted(rowLine, e.getMessage()),
          e);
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

  private static JsonParser createParser(Reader rows, CsvHeader header, InputOptions options) {
    ObjectReader csv =
        createReader(header.delimiter()).with(CsvReadFeature.EMPTY_UNQUOTED_STRING_AS_NULL);
    if (trimsSpaces(header, options)) {
      csv = csv.with(CsvReadFeature.TRIM_SPACES);
    }
    if (options.escapeMode == EscapeMode.ALL) {
      CsvSchema schema =
          CsvSchema.emptySchema()
              .withColumnSeparator(header.delimiter())
              .withEscapeChar('\\')
              .withNullValue(BackslashFilter.NULL_CELL);
      csv = csv.without(CsvReadFeature.EMPTY_UNQUOTED_STRING_AS_NULL);
      csv = csv.with(hasQuoting(header, options) ? schema : schema.withoutQuoteChar());
    }
    return csv.createParser(rows);
  }

  private static Reader filterRows(Reader rows, CsvHeader header, InputOptions options) {
    if (header.isExport()) {
      return rows;
    }
    EscapeMode escapeMode = Objects.requireNonNullElse(options.escapeMode, EscapeMode.NONE);
    return new ByteOrderMarkFilter(
        escapeMode == EscapeMode.NONE
            ? rows
            : new BackslashFilter(rows, escapeMode, header.delimiter()),
        hasQuoting(header, options)
            ? new ByteOrderMarkFilter.Quoting(
                header.delimiter(), trimsSpaces(header, options), escapeMode == EscapeMode.ALL)
            : null);
  }

  private static boolean trimsSpaces(CsvHeader header, InputOptions options) {
    return header.isPadded() && options.stringMode != InputOptions.StringMode.VERBATIM;
  }

  /** The databases' tab-separated formats have no quoting. */
  private static boolean hasQuoting(CsvHeader header, InputOptions options) {
    return options.escapeMode != EscapeMode.ALL || header.delimiter() != '\t' || header.hasQuotes();
  }

  static ObjectReader createReader(char delimiter) {
    return MAPPER.reader(CsvSchema.emptySchema().withColumnSeparator(delimiter));
  }
}
