package io.freshpipe.cli.export;

import io.freshpipe.cli.admin.ProgressLine;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.HistoryScan;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import io.freshpipe.server.scan.ParallelScans;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/**
 * Stores the pages of scans in a directory beside the output, so that the same command continues an
 * interrupted job with each row once, unless {@link StartOffsets} finds a later event that it
 * needs.
 */
final class ScanJob implements AutoCloseable {
  /**
   * A scan that {@code table} and {@code number} identify in every run of the job.
   *
   * @param isRowKept null if all rows are kept, which spares decoding them
   */
  record Scan(
      String table,
      int number,
      int partition,
      ScanQuery query,
      @Nullable Predicate<ScanRow> isRowKept) {
    Scan(String table, int number, int partition, ScanQuery query) {
      this(table, number, partition, query, null);
    }
  }

  private final FreshpipeClient client;
  private final Path directory;
  private final WorkDatabase database;
  private final ProgressLine progress;
  private final ParallelScans scans;
  private final StartOffsets startOffsets;
  private final AtomicLong rowCount = new AtomicLong();
  private final Map<String, PageFile> filesByTable = new HashMap<>();
  private final long startTime;
  private final int partitionCount;
  // An erasure changes the key from which an event is read, so all scans must apply the same ones.
  private final long erasureId;
  private boolean isComplete;

  /**
   * Opens or creates the job.
   *
   * @param description has all that determines the rows, apart from the time and the events
   * @param streams the streams whose events determine the rows
   */
  ScanJob(
      FreshpipeClient client,
      OutputFile output,
      String description,
      List<StreamSchema> streams,
      ProgressLine progress)
      throws IOException, SQLException, InterruptedException {
    this.client = client;
    partitionCount = client.getRoutingTable().replicas().size();
    erasureId = fetchLastErasureId(client, partitionCount);
    this.progress = progress;
    directory = output.resolveSibling(".freshpipe-job");
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    database = WorkDatabase.openFile(directory.resolve("rows.duckdb"));
    startOffsets = new StartOffsets(client, database, partitionCount);
    if (!canResume(description)) {
      resetDatabase(description);
    } else if (startOffsets.hasLaterEvent(streams)) {
      progress.printLine(
          "restarting the interrupted job, which lacks events that were stored since");
      resetDatabase(description);
    } else {
      progress.printLine("continuing the interrupted job in " + directory);
    }
    startTime = Long.parseLong(database.queryStrings("SELECT start_time FROM job").getFirst());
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

  /** Declares that no row depends on an event with a time of {@code endTime} or above. */
  void limitEndTime(long endTime) throws SQLException {
    startOffsets.limitEndTime(endTime);
  }

  int getPartitionCount() {
    return partitionCount;
  }

  /**
   * Returns each partition's offset at the start of the job's first run. It must precede all scans.
   */
  List<Long> fetchStartOffsets() throws InterruptedException, ExecutionException, SQLException {
    for (int index = 0; index < partitionCount; index++) {
      int partition = index;
      scans.submitScan(() -> startOffsets.recordOffset(partition));
    }
    scans.awaitAllScans();
    return startOffsets.listOffsets();
  }

  /** Creates the view {@code table} of the rows that scans store, in this run or an earlier one. */
  void openTable(
      String table,
      SequencedMap<String, String> sqlTypesByColumn,
      PageTableFunction.RowDecoder decoder)
      throws IOException, SQLException {
    // After a power loss, the deleted files of an earlier job may exist again.
    PageFile file =
        new PageFile(Files.createDirectories(getPageDirectory()).resolve(table + "-" + startTime));
    filesByTable.put(table, file);
    database.createView(table, new PageTableFunction(file, sqlTypesByColumn, decoder));
  }

  /** Returns whether an open table has a page. */
  boolean hasPages() {
    return filesByTable.values().stream().anyMatch(PageFile::hasPages);
  }

  /** Starts or continues a scan. A stage submits its scans by ascending partition. */
  void submitScan(String stage, Scan scan) throws InterruptedException, ExecutionException {
    PageFile file = Objects.requireNonNull(filesByTable.get(scan.table()));
    scans.submitScan(() -> runScan(stage, scan, file));
  }

  /** Like {@link #submitScan}, without a wait, for a query that lists no keys. */
  void queueScan(String stage, Scan scan) {
    PageFile file = Objects.requireNonNull(filesByTable.get(scan.table()));
    scans.queueScan(() -> runScan(stage, scan, file));
  }

  /** Returns the share of the logs' records that the complete {@code table} has. */
  double computeRecordShare(String table) throws SQLException {
    long recordCount = startOffsets.listOffsets().stream().mapToLong(Long::longValue).sum();
    return (double) Objects.requireNonNull(filesByTable.get(table)).getRowCount() / recordCount;
  }

  /** Lets later queries of the complete {@code table} omit rows whose ids {@code rows} lacks. */
  void skipUnlistedRows(String table, String rows) throws SQLException {
    BitSet cells = new BitSet();
    database
        .queryStrings("SELECT DISTINCT row_id >> %d FROM %s".formatted(PageFile.CELL_BITS, rows))
        .forEach(cell -> cells.set(Integer.parseInt(cell)));
    Objects.requireNonNull(filesByTable.get(table)).selectCells(cells);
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
      for (PageFile file : filesByTable.values()) {
        file.close();
      }
      if (isComplete || !hasPages()) {
        database.executeSql("PRAGMA disable_checkpoint_on_shutdown");
        PathUtils.deleteDirectory(directory);
      } else {
        progress.printLine("run the command again to continue, or delete " + directory);
      }
    }
  }

  private static long fetchLastErasureId(FreshpipeClient client, int partitionCount)
      throws InterruptedException {
    ScanQuery query =
        new ScanQuery(ScanQuery.Kind.LAST_ERASURE, 0, List.of(), EventSelection.NONE, List.of());
    return client
        .openScan(new PartitionKeys(0, partitionCount), query, new byte[0])
        .fetchPage()
        .decodeRows()
        .getFirst()
        .time();
  }

  private Path getPageDirectory() {
    return directory.resolve("pages");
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
    return WorkDatabase.quoteText(
        partitionCount + " partitions, distinct keys, erasure " + erasureId + ", " + description);
  }

  private void resetDatabase(String description) throws IOException, SQLException {
    PathUtils.cleanDirectory(Files.createDirectories(getPageDirectory()));
    database.executeSql("BEGIN; DELETE FROM job");
    for (String table :
        database.queryStrings("SELECT name FROM (SHOW TABLES) WHERE name <> 'job'")) {
      database.executeSql("DROP TABLE " + WorkDatabase.quoteName(table));
    }
    startOffsets.createTables();
    ByteWriter historyId = new ByteWriter();
    client.getRoutingTable().history().getCurrentId().writeTo(historyId);
    database.executeSql(
        """
        INSERT INTO job VALUES (%s, unhex('%s'), %d);
        COMMIT
        """
            .formatted(
                quoteDescription(description),
                HexFormat.of().formatHex(historyId.toByteArray()),
                client.getClusterTimeMillis()));
  }

  private void runScan(String stage, Scan scan, PageFile file)
      throws InterruptedException, IOException {
    startOffsets.recordOffset(scan.partition());
    String name = scan.table() + "/" + scan.query().entityId() + "/" + scan.number();
    HistoryScan.Page page = file.getLastPage(name);
    HistoryScan pages =
        client.openScan(
            new PartitionKeys(scan.partition(), partitionCount),
            scan.query().withErasureId(erasureId),
            page.position());
    while (!page.isLast()) {
      page = pages.fetchPage();
      Predicate<ScanRow> isRowKept = scan.isRowKept();
      long count =
          rowCount.addAndGet(
              isRowKept == null
                  ? file.appendPage(name, page)
                  : file.appendPage(
                      name, page, page.decodeRows().stream().filter(isRowKept).toList()));
      progress.showProgress(
          (double) scan.partition() / getPartitionCount(),
          () ->
              "%s: partition %d of %d; %,d rows received"
                  .formatted(stage, scan.partition() + 1, getPartitionCount(), count));
    }
  }
}
