package io.freshpipe.cli.export;

import io.freshpipe.cli.admin.ProgressLine;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.HistoryScan;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import io.freshpipe.server.scan.ParallelScans;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.io.file.PathUtils;
import org.duckdb.DuckDBAppender;

/**
 * Stores the rows of scans in a directory beside the output. Rows and positions are committed
 * together, so the same command continues an interrupted job with each row once.
 */
final class ScanJob implements AutoCloseable {
  private static final long COMMIT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MAX_UNCOMMITTED_BYTES = 4 << 20;

  /** Appends a scan's row to a table, or omits it. Several threads call it. */
  interface RowAppender {
    void appendRow(ScanRow row, DuckDBAppender appender) throws SQLException;
  }

  /** A scan that {@code table} and {@code number} identify in every run of the job. */
  record Scan(String table, int number, int partition, ScanQuery query, RowAppender appender) {}

  private final FreshpipeClient client;
  private final Path directory;
  private final WorkDatabase database;
  private final ProgressLine progress;
  private final ParallelScans scans;
  private final AtomicLong rowCount = new AtomicLong();
  // By scan, the last page that an earlier run has committed, without its rows.
  private final Map<String, HistoryScan.Page> storedPages = new HashMap<>();
  private final long startTime;
  private boolean isComplete;

  /** {@code description} has all that determines the rows, apart from the time. */
  ScanJob(FreshpipeClient client, OutputFile output, String description, ProgressLine progress)
      throws IOException, SQLException {
    this.client = client;
    this.progress = progress;
    directory = output.resolveSibling(".freshpipe-job");
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    database = WorkDatabase.openFile(directory.resolve("rows.duckdb"));
    if (canResume(description)) {
      progress.printLine("continuing the interrupted job in " + directory);
    } else {
      resetDatabase(description);
    }
    startTime = Long.parseLong(database.queryStrings("SELECT start_time FROM job").getFirst());
    try (ResultSet rows =
        database.openQuery("SELECT scan, position, is_last FROM positions ORDER BY rowid")) {
      while (rows.next()) {
        storedPages.put(
            rows.getString(1),
            new HistoryScan.Page(new byte[0], rows.getBytes(2), rows.getBoolean(3)));
      }
    }
    scans = new ParallelScans(client);
  }

  WorkDatabase getDatabase() {
    return database;
  }

  Path getDirectory() {
    return directory;
  }

  /** Returns the cluster time at which the job's first run began. */
  long getStartTime() {
    return startTime;
  }

  int getPartitionCount() {
    return client.getRoutingTable().replicas().size();
  }

  /** Starts or continues a scan. A stage submits its scans by ascending partition. */
  void submitScan(String stage, Scan scan) throws InterruptedException, ExecutionException {
    scans.submitScan(() -> runScan(stage, scan));
  }

  void awaitAllScans() throws InterruptedException, ExecutionException {
    scans.awaitAllScans();
  }

  /** Lets {@link #close} delete the job's directory. */
  void markComplete() {
    isComplete = true;
  }

  @Override
  public void close() throws IOException, SQLException {
    scans.close();
    try (database) {
      if (isComplete || database.countRows("positions") == 0) {
        database.executeSql("PRAGMA disable_checkpoint_on_shutdown");
        PathUtils.deleteDirectory(directory);
      } else {
        progress.printLine("run the command again to continue, or delete " + directory);
      }
    }
  }

  private boolean canResume(String description) throws SQLException {
    database.executeSql(
        "CREATE TABLE IF NOT EXISTS job (description VARCHAR, history_id BLOB, start_time BIGINT)");
    return database
        .queryStrings(
            "SELECT hex(history_id) FROM job WHERE description = " + quoteDescription(description))
        .stream()
        .map(id -> HistoryId.readFrom(new ByteReader(HexFormat.of().parseHex(id))))
        .anyMatch(client.getRoutingTable().history()::isValid);
  }

  private String quoteDescription(String description) {
    return WorkDatabase.quoteText(getPartitionCount() + " partitions, " + description);
  }

  private void resetDatabase(String description) throws SQLException {
    database.executeSql("BEGIN; DELETE FROM job");
    for (String table :
        database.queryStrings("SELECT name FROM (SHOW TABLES) WHERE name <> 'job'")) {
      database.executeSql("DROP TABLE " + WorkDatabase.quoteName(table));
    }
    ByteWriter historyId = new ByteWriter();
    client.getRoutingTable().history().getCurrentId().writeTo(historyId);
    database.executeSql(
        """
        CREATE TABLE positions (scan VARCHAR, position BLOB, is_last BOOLEAN);
        INSERT INTO job VALUES (%s, unhex('%s'), %d);
        COMMIT
        """
            .formatted(
                quoteDescription(description),
                HexFormat.of().formatHex(historyId.toByteArray()),
                client.getClusterTimeMillis()));
  }

  private void runScan(String stage, Scan scan) throws InterruptedException, SQLException {
    String name = scan.table() + "/" + scan.query().entityId() + "/" + scan.number();
    HistoryScan.Page page =
        storedPages.getOrDefault(name, new HistoryScan.Page(new byte[0], new byte[0], false));
    HistoryScan pages = client.openScan(scan.partition(), scan.query(), page.position());
    try (WorkDatabase connection = database.openConnection()) {
      while (!page.isLast()) {
        connection.executeSql("BEGIN");
        page = appendPages(stage, scan, pages, connection);
        try (DuckDBAppender positions = connection.createAppender("positions")) {
          positions.beginRow().append(name).append(page.position()).append(page.isLast()).endRow();
        }
        connection.executeSql("COMMIT");
      }
    }
  }

  /** Appends the pages of one transaction, and returns the last. */
  private HistoryScan.Page appendPages(
      String stage, Scan scan, HistoryScan pages, WorkDatabase connection)
      throws InterruptedException, SQLException {
    long startNanos = System.nanoTime();
    long byteCount = 0;
    HistoryScan.Page page;
    try (DuckDBAppender appender = connection.createAppender(scan.table())) {
      do {
        page = pages.fetchPage();
        byteCount += page.encodedRows().length;
        List<ScanRow> rows = page.decodeRows();
        for (ScanRow row : rows) {
          scan.appender().appendRow(row, appender);
        }
        long count = rowCount.addAndGet(rows.size());
        progress.showProgress(
            (double) scan.partition() / getPartitionCount(),
            () ->
                "%s: partition %d of %d; %,d rows received"
                    .formatted(stage, scan.partition() + 1, getPartitionCount(), count));
      } while (!page.isLast()
          && byteCount < MAX_UNCOMMITTED_BYTES
          && System.nanoTime() - startNanos < COMMIT_INTERVAL_NANOS);
    }
    return page;
  }
}
