package io.freshpipe.cli.export;

import io.freshpipe.cli.backfill.ExportMarkers;
import io.freshpipe.cli.error.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.io.FilenameUtils;

/** A Parquet, JSON Lines or CSV file, which appears only once it is complete. */
final class OutputFile {
  /**
   * Matches the text that a spreadsheet would evaluate, apart from numbers. One that does not split
   * at commas ignores this file's quoting, and starts a cell at a semicolon, tab or line break.
   */
  private static final String FORMULA_PATTERN =
      "(?s)(^|[;\\t\\r\\n])[\\s\"]*(=.|[-+@](.*[(|!*&]|([^;\\t\\r\\n]*\\W)?[A-Za-z]{1,3}[$]?\\d+\\b))";

  private static final String NESTED_TYPE_PATTERN = "(?s).*]|(STRUCT|MAP)\\(.*";
  private static final String DOUBLE_LIST_PATTERN = "(DOUBLE|FLOAT)\\[]";

  /** A file format, by extension. */
  enum Format {
    PARQUET,
    JSON,
    CSV;

    static Format selectByName(String option, String name) {
      return switch (FilenameUtils.getExtension(name).toLowerCase(Locale.ROOT)) {
        case "parquet" -> PARQUET;
        case "jsonl", "ndjson", "json" -> JSON;
        case "csv" -> CSV;
        default ->
            throw new CommandException(
                option
                    + " is '"
                    + name
                    + "'; expected a name that ends in .parquet, .jsonl or .csv");
      };
    }
  }

  /**
   * A column of the file, from a SQL expression.
   *
   * @param conversion gives the expression, for which it has a {@code %s}, the type {@code
   *     sqlType}. It runs after the sort, which is slow for lists.
   */
  record Column(String name, String expression, String sqlType, String conversion) {
    Column(String name, String expression, String sqlType) {
      this(name, expression, sqlType, "%s");
    }
  }

  private final Path path;
  private final Format format;

  OutputFile(Path path) {
    this.path = path.toAbsolutePath();
    format = Format.selectByName("--output", path.toString());
    if (Files.isDirectory(path) || !Files.isDirectory(this.path.resolveSibling("."))) {
      throw new CommandException(
          "--output is '" + path + "'; expected a file in an existing directory");
    }
    // DuckDB reads what follows either character in a database's path as options.
    if (this.path.toString().matches("(?s).*[;?].*")) {
      throw new CommandException(
          "--output is '" + this.path + "'; expected a path without ';' and '?'");
    }
  }

  /** Throws if two columns have one name, since readers ignore its case. */
  static void checkNames(List<Column> columns) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (Column column : columns) {
      if (!names.add(column.name())) {
        throw new CommandException(
            "the output would have two columns named '" + column.name() + "'");
      }
    }
  }

  Format getFormat() {
    return format;
  }

  Path getPath() {
    return path;
  }

  /** Returns the file's path with {@code suffix} appended. */
  Path resolveSibling(String suffix) {
    return path.resolveSibling(path.getFileName() + suffix);
  }

  /**
   * Writes the rows of {@code source}, a FROM clause, in {@code order}, and returns their number.
   */
  long writeRows(ScanJob job, List<Column> columns, String source, String order)
      throws IOException, SQLException {
    WorkDatabase database = job.getDatabase();
    if (format == Format.CSV) {
      checkFormulas(database, columns, source);
    }
    ParquetColumnNames parquetNames = new ParquetColumnNames();
    StringJoiner expressions = new StringJoiner(", ");
    StringJoiner conversions = new StringJoiner(", ");
    for (int index = 0; index < columns.size(); index++) {
      Column column = columns.get(index);
      expressions.add(column.expression() + " AS column_" + index);
      String value = column.conversion().formatted("sorted.column_" + index);
      conversions.add(selectColumn(column, convertColumn(column, value), parquetNames));
    }
    String header =
        ExportMarkers.formatCsvHeader(columns.stream().map(Column::name).toList()) + "\n";
    Path partialFile = job.getDirectory().resolve("output");
    long rowCount =
        database.executeSortedCopy(
            "COPY (SELECT %s FROM (SELECT %s FROM %s ORDER BY %s) AS sorted) TO %s (%s)"
                .formatted(
                    format == Format.JSON
                        ? formatJsonLine(conversions.toString(), columns)
                        : conversions,
                    expressions,
                    source,
                    order,
                    WorkDatabase.quoteText(partialFile.toString()),
                    formatCopyOptions(header)));
    if (format == Format.CSV && rowCount == 0) {
      // The suffix would be a blank row.
      Files.writeString(partialFile, header);
    }
    parquetNames.restoreNames(partialFile);
    Files.move(partialFile, path, StandardCopyOption.ATOMIC_MOVE);
    return rowCount;
  }

  /** DuckDB would rename a column whose name differs from another's only in case. */
  private String selectColumn(Column column, String expression, ParquetColumnNames parquetNames) {
    return switch (format) {
      case PARQUET ->
          expression + " AS " + WorkDatabase.quoteName(parquetNames.assignAlias(column.name()));
      case JSON -> WorkDatabase.quoteText(column.name()) + ", " + expression;
      case CSV -> expression;
    };
  }

  private static String formatJsonLine(String members, List<Column> columns) {
    String json = "json_object(" + members + ")";
    return "(%s)::VARCHAR || %s"
        .formatted(
            columns.stream().anyMatch(OutputFile::hasNestedDouble)
                ? quoteNonFiniteNumbers(json)
                : json,
            WorkDatabase.quoteText(ExportMarkers.JSON_LINE_SUFFIX));
  }

  /** Returns whether {@code column} has doubles that {@link #convertDouble} does not reach. */
  private static boolean hasNestedDouble(Column column) {
    return column.sqlType().matches(NESTED_TYPE_PATTERN)
        && column.sqlType().matches("(?s).*(DOUBLE|FLOAT).*")
        && !column.sqlType().matches(DOUBLE_LIST_PATTERN);
  }

  /** Each format has its {@link ExportMarkers marker}. A line of JSON is one unquoted cell. */
  private String formatCopyOptions(String csvHeader) {
    return switch (format) {
      case PARQUET ->
          "FORMAT PARQUET, %s, KV_METADATA {%s: '1'}"
              .formatted(WorkDatabase.ROW_GROUP_OPTION, ExportMarkers.PARQUET_KEY);
      case JSON -> "FORMAT CSV, HEADER false, QUOTE '', ESCAPE '', DELIMITER '\u0001'";
      case CSV ->
          "FORMAT CSV, HEADER false, SUFFIX '\n', PREFIX " + WorkDatabase.quoteText(csvHeader);
    };
  }

  private String convertColumn(Column column, String expression) {
    if (format == Format.PARQUET) {
      return expression;
    }
    if (column.sqlType().matches(DOUBLE_LIST_PATTERN)) {
      return "to_json(list_transform(%s, lambda x: %s))".formatted(expression, convertDouble("x"));
    }
    // A line of JSON converts its nested columns itself, since a second parse would round decimals.
    if (format == Format.CSV && column.sqlType().matches(NESTED_TYPE_PATTERN)) {
      String json = "to_json(" + expression + ")";
      return hasNestedDouble(column) ? quoteNonFiniteNumbers(json) : json;
    }
    return format == Format.JSON && column.sqlType().matches("DOUBLE|FLOAT")
        ? convertDouble(expression)
        : expression;
  }

  /** JSON has no number that is not finite. The HTTP API uses the same strings. */
  private static String convertDouble(String expression) {
    return """
        CASE WHEN isnan(%1$s) THEN to_json('NaN') WHEN isinf(%1$s) THEN to_json(if(%1$s > 0, 'Infinity', '-Infinity'))
          ELSE to_json(%1$s) END
        """
        .formatted(expression);
  }

  /**
   * Does the same at any depth of {@code json}. The pattern also matches strings in order to skip
   * them, and marks both kinds of match with a character that JSON text cannot contain.
   */
  static String quoteNonFiniteNumbers(String json) {
    return """
        regexp_replace(%s::VARCHAR, '("(?:[^"\\\\]|\\\\.)*")|([-+]?Infinity|[-+]INF|NaN)', '\\1' || chr(1) || '\\2' || chr(1), 'g')
          .replace(chr(1) || chr(1), '').replace(chr(1), '"')::JSON
        """
        .formatted(json);
  }

  /** CSV cannot mark a cell as text without changing its value. */
  private void checkFormulas(WorkDatabase database, List<Column> columns, String source)
      throws SQLException {
    String cases =
        columns.stream()
            .filter(column -> column.sqlType().matches("(?s).*(VARCHAR|JSON).*"))
            .map(
                column ->
                    "WHEN regexp_matches((%s)::VARCHAR, '%s') THEN %s"
                        .formatted(
                            convertColumn(
                                column, column.conversion().formatted(column.expression())),
                            FORMULA_PATTERN,
                            WorkDatabase.quoteText(column.name())))
            .collect(Collectors.joining(" "));
    List<String> names =
        database.queryStrings(
            "SELECT * FROM (SELECT CASE %s END AS name FROM %s) WHERE name IS NOT NULL LIMIT 1"
                .formatted(cases, source));
    columns.stream()
        .map(Column::name)
        .filter(Pattern.compile(FORMULA_PATTERN).asPredicate())
        .forEach(names::add);
    if (!names.isEmpty()) {
      throw new CommandException(
          "column '"
              + names.getFirst()
              + "' has text that a spreadsheet would run as a formula; write .parquet or .jsonl instead");
    }
  }
}
