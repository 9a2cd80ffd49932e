package io.freshpipe.cli.export;

import io.freshpipe.protocol.catalog.FieldType;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBFunctions;

/**
 * A connection to the DuckDB file in which a job keeps its labels, and joins and sorts its rows.
 */
final class WorkDatabase implements AutoCloseable {
  /**
   * Each takes a share of the memory limit. Eight exceeded it with 4 million rows of 45 columns.
   */
  private static final int MAX_THREAD_COUNT = 4;

  private final DuckDBConnection connection;

  private WorkDatabase(DuckDBConnection connection) {
    this.connection = connection;
  }

  /** Opens or creates the database. Beyond its memory limit, DuckDB uses files beside it. */
  static WorkDatabase openFile(Path file) throws SQLException {
    Properties settings = new Properties();
    settings.put("memory_limit", "2GB");
    settings.put(
        "threads",
        String.valueOf(Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors())));
    settings.put("checkpoint_threshold", "256MB");
    settings.put("force_compression", "uncompressed");
    settings.put("autoinstall_known_extensions", "false");
    settings.put("jdbc_stream_results", "true");
    return new WorkDatabase(
        DriverManager.getConnection("jdbc:duckdb:" + file.toAbsolutePath(), settings)
            .unwrap(DuckDBConnection.class));
  }

  static String quoteText(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  static String getSqlType(FieldType type) {
    return switch (type) {
      case STRING -> "VARCHAR";
      case LONG -> "BIGINT";
      case DOUBLE -> "DOUBLE";
      case BOOLEAN -> "BOOLEAN";
    };
  }

  /** Creates a view for this connection. */
  void createView(String name, PageTableFunction rows) throws SQLException {
    DuckDBFunctions.tableFunction()
        .withName("read_" + name)
        .withProjectionPushdown()
        .withFunction(rows)
        .register(connection);
    executeSql("CREATE TEMPORARY VIEW %1$s AS FROM read_%1$s()".formatted(name));
  }

  /** Returns a connection for another thread, or for a query that stays open. */
  WorkDatabase openConnection() throws SQLException {
    return new WorkDatabase(connection.duplicate());
  }

  void executeSql(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Returns the number of rows that {@code sql} has written. */
  long executeUpdate(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.executeLargeUpdate(sql);
    }
  }

  ResultSet openQuery(String sql) throws SQLException {
    Statement statement = connection.createStatement();
    statement.closeOnCompletion();
    return statement.executeQuery(sql);
  }

  /** Returns the first column of a small result, without its nulls. */
  List<String> queryStrings(String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (ResultSet rows = openQuery(sql)) {
      while (rows.next()) {
        Optional.ofNullable(rows.getString(1)).ifPresent(values::add);
      }
    }
    return values;
  }

  /** {@code source} is a table, with any condition. */
  long countRows(String source) throws SQLException {
    return Long.parseLong(queryStrings("SELECT count(*) FROM " + source).getFirst());
  }

  DuckDBAppender createAppender(String table) throws SQLException {
    return connection.createAppender(table);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
