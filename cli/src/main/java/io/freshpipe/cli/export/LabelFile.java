package io.freshpipe.cli.export;

import io.freshpipe.cli.CommandException;
import io.freshpipe.client.InputMapping;
import io.freshpipe.client.InputProperty;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Reads the file of {@code --events} into the table {@code labels}, without changing any value. */
final class LabelFile {
  private final WorkDatabase database;
  private final InputMapping mapping;
  private final OutputFile.Format format;
  private final Path path;

  LabelFile(WorkDatabase database, InputMapping mapping, Path path) {
    this.database = database;
    this.mapping = mapping;
    this.path = path;
    format = OutputFile.Format.selectByName("--events", path.toString().replaceFirst("\\.gz$", ""));
  }

  void createTable() throws SQLException {
    // DuckDB takes a glob pattern.
    String pattern =
        WorkDatabase.quoteText(path.toAbsolutePath().toString().replaceAll("[*?\\[]", "[$0]"));
    String arguments = pattern + ", hive_partitioning = false";
    try {
      String source =
          switch (format) {
            case PARQUET -> "read_parquet(" + arguments + ")";
            case CSV ->
                "read_csv("
                    + arguments
                    + ", header = true, all_varchar = true, skip = 0, comment = '', quote = '\"')";
            case JSON -> createJsonSource(arguments);
          };
      database.executeSql("CREATE TABLE labels AS FROM " + source);
    } catch (SQLException e) {
      throw new CommandException("cannot read " + path + ": " + e.getMessage(), e);
    }
    // Spreadsheets save trailing rows of empty cells.
    database.executeSql(
        "CREATE OR REPLACE TABLE labels AS FROM labels WHERE concat(UNPACK(COLUMNS(*)::VARCHAR)) <> ''");
    if (format == OutputFile.Format.CSV) {
      checkQuotes();
    }
  }

  /**
   * Returns the columns that do not identify the event. One that is named like a field gets a
   * prefix.
   */
  List<OutputFile.Column> listOtherColumns() throws SQLException {
    List<OutputFile.Column> columns = new ArrayList<>();
    for (Map.Entry<String, String> column : describeColumns("labels").entrySet()) {
      String name = column.getKey();
      if (!isIdentityColumn(name)) {
        String expression = "labels." + WorkDatabase.quoteName(name);
        String type =
            format == OutputFile.Format.CSV || column.getValue().equals("JSON")
                ? inferType(expression)
                : column.getValue();
        columns.add(
            new OutputFile.Column(
                mapping.isKnownName(name) ? "label_" + name : name,
                expression + "::" + type,
                type));
      }
    }
    return columns;
  }

  /** Returns the type of each column of {@code source}, in order. */
  Map<String, String> describeColumns(String source) throws SQLException {
    Map<String, String> types = new LinkedHashMap<>();
    try (ResultSet columns = database.openQuery("DESCRIBE FROM " + source)) {
      while (columns.next()) {
        types.put(columns.getString("column_name"), columns.getString("column_type"));
      }
    }
    return types;
  }

  private boolean isIdentityColumn(String name) {
    if (!mapping.isKnownName(name)) {
      return false;
    }
    @Nullable Object[] values = mapping.matchNames(Map.of(name, name)).values();
    return mapping.getProperties().stream()
        .anyMatch(
            property ->
                values[property.index()] != null && property.role() != InputProperty.Role.VALUE);
  }

  /** Two stray quotes would make the rows between them one cell. */
  private void checkQuotes() throws SQLException {
    List<String> rowNumbers =
        database.queryStrings(
            "SELECT min(rowid) + 1 FROM (UNPIVOT (SELECT rowid, * FROM labels) ON COLUMNS(* EXCLUDE rowid)) WHERE regexp_matches(value, '\\n(.*[,;|\\t]){2}')");
    if (!rowNumbers.isEmpty()) {
      throw new CommandException(
          "%s, row %s: a quoted cell seems to hold further rows; remove a stray quote, or use .parquet or .jsonl"
              .formatted(path, rowNumbers.getFirst()));
    }
  }

  /** Keeps strings as text, which DuckDB would read as times or UUIDs, and long numbers as JSON. */
  private String createJsonSource(String arguments) throws SQLException {
    StringJoiner columns = new StringJoiner(", ");
    describeColumns("read_json(" + arguments + ", sample_size = -1)")
        .forEach(
            (name, type) -> {
              boolean isText = mapping.isKnownName(name) || type.matches("UUID|DATE|TIME[A-Z ]*");
              columns.add(
                  WorkDatabase.quoteText(name)
                      + ": "
                      + WorkDatabase.quoteText(
                          isText ? "VARCHAR" : type.replaceAll("^(DOUBLE|HUGEINT)$", "JSON")));
            });
    return "read_json(" + arguments + ", columns = {" + columns + "})";
  }

  /** Returns the type of a CSV column. Leading zeros and long digit strings keep it text. */
  private String inferType(String expression) throws SQLException {
    return database
        .queryStrings(
            """
            SELECT CASE WHEN bool_and(regexp_full_match(%1$s, '0|-?[1-9]\\d{0,17}')) THEN 'BIGINT'
              WHEN bool_and(regexp_full_match(%1$s, '-?(0|[1-9]\\d{0,14})(\\.\\d+)?(e[-+]\\d+)?'))
                AND count(DISTINCT %1$s) = count(DISTINCT TRY_CAST(%1$s AS DOUBLE)) THEN 'DOUBLE'
              WHEN bool_and(lower(%1$s) IN ('true', 'false')) THEN 'BOOLEAN' ELSE 'VARCHAR' END FROM labels
            """
                .formatted(expression))
        .getFirst();
  }
}
