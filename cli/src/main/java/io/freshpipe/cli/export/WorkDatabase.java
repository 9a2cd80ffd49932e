package io.freshpipe.cli.export;

import io.freshpipe.cli.error.CommandException;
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
import java.util.StringJoiner;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBFunctions;
import org.jspecify.annotations.Nullable;

/**
 * A connection to the DuckDB file in which a job keeps its labels, and joins and sorts its rows.
 */
final class WorkDatabase implements AutoCloseable {
  /** With half of this, a join of 4 million rows of 45 columns exceeded the memory limit. */
  private static final long MEMORY_BYTES_PER_THREAD = 500_000_000;

  private static final long MIN_MEMORY_BYTES = 4 * MEMORY_BYTES_PER_THREAD;
  private static final long MAX_MEMORY_BYTES = 8 * MEMORY_BYTES_PER_THREAD;

  /** A Parquet writer holds a whole row group, which by default has 122,880 rows of any size. */
  static final String ROW_GROUP_OPTION = "ROW_GROUP_SIZE_BYTES '64MB'";

  private final DuckDBConnection connection;

  private WorkDatabase(DuckDBConnection connection) {
    this.connection = connection;
  }

  /** Unpacks and links DuckDB's library on another thread, while the command connects. */
  static void startLoadingLibrary() {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                DriverManager.getConnection("jdbc:duckdb:").close();
              } catch (SQLException | LinkageError _) {
                // openFile reports the failure.
              }
            });
  }

  /** Opens or creates the database. Beyond its memory limit, DuckDB uses files beside it. */
  static WorkDatabase openFile(Path file) throws SQLException {
    Properties settings = new Properties();
    int cpuCount = Runtime.getRuntime().availableProcessors();
    // The heap's limit is a quarter of the machine's memory by default.
    long memoryBytes =
        Math.clamp(
            Math.min(cpuCount * MEMORY_BYTES_PER_THREAD, Runtime.getRuntime().maxMemory()),
            MIN_MEMORY_BYTES,
            MAX_MEMORY_BYTES);
    settings.put("memory_limit", memoryBytes + "B");
    settings.put(
        "threads", String.valueOf(Math.min(cpuCount, memoryBytes / MEMORY_BYTES_PER_THREAD)));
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

  /** Returns text for a cast to {@code VARCHAR[]}. A cast from JSON takes more memory. */
  static String formatTextList(List<@Nullable Object> elements) {
    StringJoiner text = new StringJoiner(",", "[", "]");
    for (Object element : elements) {
      text.add(
          element == null
              ? "NULL"
              : "'" + element.toString().replace("\\", "\\\\").replace("'", "\\'") + "'");
    }
    return text.toString();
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

  /**
   * Runs a {@code COPY} of a sorted query, and returns the number of rows. The rows' size is
   * unknown until they are joined, so a query that exceeds the memory limit runs again in the
   * smallest steps that DuckDB has.
   */
  long executeSortedCopy(String sql) throws SQLException {
    // With equal row counts, each join would build its hash table from all earlier joins' columns.
    executeSql("SET disabled_optimizers = 'build_side_probe_side'");
    try {
      return executeUpdate(sql);
    } catch (SQLException e) {
      requireOutOfMemory(e);
    }
    // Only this pragma makes a sort merge 2,048 rows at a time, instead of 122,880.
    executeSql("SET threads = 1; PRAGMA verify_parallelism");
    // A sort that fits in memory would leave none for the casts and the writer.
    executeSql("SET operator_memory_limit = '500MB'");
    try {
      return executeUpdate(sql);
    } catch (SQLException e) {
      requireOutOfMemory(e);
      throw new CommandException(
          "2,048 rows of the output exceed the command's memory; select fewer views or shorter lists",
          e);
    }
  }

  private static void requireOutOfMemory(SQLException failure) throws SQLException {
    if (!String.valueOf(failure.getMessage()).contains("Out of Memory Error")) {
      throw failure;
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
