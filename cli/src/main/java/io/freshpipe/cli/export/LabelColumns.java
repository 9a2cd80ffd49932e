package io.freshpipe.cli.export;

import io.freshpipe.cli.backfill.LabelCell;
import io.freshpipe.cli.backfill.LabelReader;
import io.freshpipe.cli.error.CommandException;
import io.freshpipe.client.InputMapping;
import io.freshpipe.client.InvalidInputException;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.duckdb.DuckDBAppender;
import org.jspecify.annotations.Nullable;

/**
 * The label columns that pass through to a training set, in the table {@code labels}. Its list
 * {@code cells} has the values of text files: JSON text, or a quotation mark and unescaped text.
 * DuckDB copies the columns of Parquet files with their types.
 */
final class LabelColumns {
  private static final int MAX_COLUMN_COUNT = 10_000;
  private static final int MAX_DECIMAL_PRECISION = 38;

  private final WorkDatabase database;
  private final StreamSchema stream;
  private final LabelReader reader;
  private final Map<String, LabelType> typesByName = new LinkedHashMap<>();
  private final Map<String, OutputFile.Column> parquetColumnsByName = new LinkedHashMap<>();

  LabelColumns(WorkDatabase database, StreamSchema stream, LabelReader reader) {
    this.database = database;
    this.stream = stream;
    this.reader = reader;
  }

  DuckDBAppender createAppender() throws SQLException {
    database.executeSql("CREATE OR REPLACE TABLE labels (row_number BIGINT, cells VARCHAR[])");
    return database.createAppender("labels");
  }

  void addName(String name) {
    typesByName.computeIfAbsent(name, _ -> new LabelType());
    if (typesByName.size() > MAX_COLUMN_COUNT) {
      throw new InvalidInputException("the labels have more than " + MAX_COLUMN_COUNT + " columns");
    }
  }

  void appendRow(LabelReader.Label label, DuckDBAppender appender) throws SQLException {
    label.cells().keySet().forEach(this::addName);
    List<@Nullable String> texts = new ArrayList<>();
    typesByName.forEach(
        (name, type) -> {
          LabelCell cell = label.cells().get(name);
          if (cell == null) {
            texts.add(null);
          } else {
            type.addCell(cell);
            texts.add(cell.form() == LabelCell.Form.JSON ? cell.text() : '"' + cell.text());
          }
        });
    appender.beginRow().append(label.rowNumber()).append(texts).endRow();
  }

  /** Completes the table after its last row. */
  void createTable() throws SQLException {
    if (reader.getParquetFiles().isEmpty()) {
      return;
    }
    // DuckDB takes glob patterns.
    String files =
        reader.getParquetFiles().stream()
            .map(file -> file.toAbsolutePath().toString().replaceAll("[*?\\[]", "[$0]"))
            .map(WorkDatabase::quoteText)
            .collect(Collectors.joining(", ", "[", "]"));
    String source = "read_parquet(" + files + ", hive_partitioning = false, union_by_name = true)";
    try {
      checkDecimalPrecision(files);
      Map<String, String> sqlTypesByName = describeColumns("FROM " + source);
      StringJoiner selection = new StringJoiner(", ").add("labels.*");
      for (String name : LabelReader.listOtherNames(stream, sqlTypesByName.keySet())) {
        String alias = "column_" + parquetColumnsByName.size();
        selection.add("files." + WorkDatabase.quoteName(name) + " AS " + alias);
        parquetColumnsByName.put(
            name,
            new OutputFile.Column(
                renameColumn(name),
                "labels." + alias,
                Objects.requireNonNull(sqlTypesByName.get(name))));
      }
      database.executeSql(
          "CREATE OR REPLACE TABLE labels AS SELECT %s FROM labels POSITIONAL JOIN %s AS files"
              .formatted(selection, source));
    } catch (SQLException e) {
      throw new CommandException("cannot read " + reader.getPath() + ": " + e.getMessage(), e);
    }
  }

  /** DuckDB would round a wider decimal to a double. */
  private void checkDecimalPrecision(String files) throws SQLException {
    List<String> names =
        LabelReader.listOtherNames(
            stream,
            database.queryStrings(
                "SELECT name FROM parquet_schema(%s) WHERE \"precision\" > %d"
                    .formatted(files, MAX_DECIMAL_PRECISION)));
    if (!names.isEmpty()) {
      throw new CommandException(
          "%s: column '%s' is a decimal with over %d digits; cast it to text or a narrower type"
              .formatted(reader.getPath(), names.getFirst(), MAX_DECIMAL_PRECISION));
    }
  }

  /** Returns the SQL condition that a row of {@code labels} has a value. */
  String formatValueCondition() {
    return parquetColumnsByName.values().stream()
        .map(column -> ", " + column.expression() + "::VARCHAR")
        .collect(
            Collectors.joining(
                "", "concat(replace(array_to_string(cells, ''), '\"', '')", ") <> ''"));
  }

  /** Returns the columns. One that is named like a field gets a prefix. */
  List<OutputFile.Column> listColumns(OutputFile.Format format, Consumer<String> warningSink)
      throws SQLException {
    List<OutputFile.Column> columns = new ArrayList<>(parquetColumnsByName.values());
    Set<String> outputNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    columns.forEach(column -> outputNames.add(column.name()));
    boolean isPointDecimal =
        reader.isPointDecimal()
            || typesByName.values().stream().anyMatch(LabelType::showsDecimalPoint);
    int index = 0;
    for (Map.Entry<String, LabelType> entry : typesByName.entrySet()) {
      String name = entry.getKey();
      LabelType type = entry.getValue();
      String cell = "labels.cells[" + ++index + "]";
      if (parquetColumnsByName.containsKey(name)) {
        continue;
      }
      String sqlType =
          reader.isCommaDecimal() ? type.inferCommaSqlType() : type.inferSqlType(isPointDecimal);
      if (!reader.isCommaDecimal() && !sqlType.equals(type.inferSqlType(true))) {
        warningSink.accept(
            "column '%s' stays text, since the point in its numbers may group thousands; pass --decimal-mark point if it does not"
                .formatted(name));
      } else if (!isPointDecimal && !sqlType.equals(type.inferCommaSqlType())) {
        warningSink.accept(
            "column '%s' stays text; pass --decimal-mark comma if it has numbers with a decimal comma"
                .formatted(name));
      }
      String outputName = renameColumn(name);
      while (!outputNames.add(outputName)) {
        outputName += "_1";
      }
      columns.add(createColumn(outputName, cell, type, sqlType, format));
    }
    return columns;
  }

  private OutputFile.Column createColumn(
      String name, String cell, LabelType type, String sqlType, OutputFile.Format format)
      throws SQLException {
    String text = "if(starts_with(%1$s, '\"'), %1$s[2:], %1$s)".formatted(cell);
    String json =
        "if(starts_with(%1$s, '\"'), to_json(%1$s[2:])::VARCHAR, %1$s)::JSON".formatted(cell);
    if (sqlType.equals("JSON") && format == OutputFile.Format.JSON) {
      return createJsonColumn(name, json);
    }
    if (type.hasNestedValue() && format == OutputFile.Format.PARQUET) {
      return createNestedColumn(name, json);
    }
    String number =
        reader.isCommaDecimal()
            ? "if(starts_with(%1$s, '\"'), %2$s, %1$s)"
                .formatted(cell, LabelType.formatCommaConversion(cell + "[2:]"))
            : text;
    String value = "nullif(%s, '')::%s".formatted(number, sqlType);
    // Codes such as 13.1 and 13.10 must stay distinct.
    boolean isText =
        sqlType.matches("JSON|VARCHAR")
            || (sqlType.equals("DOUBLE")
                && type.isUntyped()
                && !testAggregate(
                    "count(DISTINCT nullif(%s, '')) = count(DISTINCT %s)".formatted(text, value)));
    return isText
        ? new OutputFile.Column(name, text, "VARCHAR")
        : new OutputFile.Column(name, value, sqlType);
  }

  private static OutputFile.Column createJsonColumn(String name, String json) {
    return new OutputFile.Column(name, OutputFile.quoteNonFiniteNumbers(json), "JSON");
  }

  /** Returns a list or struct column if that keeps every value, or else a JSON column. */
  private OutputFile.Column createNestedColumn(String name, String json) throws SQLException {
    String structure =
        database
            .queryStrings("SELECT json_group_structure(%s) FROM labels".formatted(json))
            .getFirst()
            .replaceAll("\"(UBIGINT|HUGEINT)\"(?!:)", "\"BIGINT\"");
    String value = "json_transform(%s, %s)".formatted(json, WorkDatabase.quoteText(structure));
    try {
      if (!testAggregate(
          "bool_and(to_json(%1$s)::VARCHAR IS NOT DISTINCT FROM json(%2$s)::VARCHAR)"
              .formatted(value, json))) {
        return createJsonColumn(name, json);
      }
    } catch (SQLException _) {
      // A struct has no empty name, and no two that differ only in case.
      return createJsonColumn(name, json);
    }
    String sqlType = describeColumns("SELECT " + value + " AS nested FROM labels").get("nested");
    return new OutputFile.Column(name, value, Objects.requireNonNull(sqlType));
  }

  private boolean testAggregate(String condition) throws SQLException {
    return database.queryStrings("SELECT " + condition + " FROM labels").contains("true");
  }

  private String renameColumn(String name) {
    return new InputMapping(stream).isKnownName(name) ? "label_" + name : name;
  }

  /** Returns the type of each column of {@code query}, in order. */
  private Map<String, String> describeColumns(String query) throws SQLException {
    Map<String, String> types = new LinkedHashMap<>();
    try (ResultSet columns = database.openQuery("DESCRIBE " + query)) {
      while (columns.next()) {
        types.put(columns.getString("column_name"), columns.getString("column_type"));
      }
    }
    return types;
  }
}
