package io.freshpipe.cli.export;

import io.freshpipe.cli.admin.ProgressLine;
import io.freshpipe.cli.backfill.LabelReader;
import io.freshpipe.cli.error.CommandException;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.scan.EventSelection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.duckdb.DuckDBAppender;

/** Finds the stored event of each row of {@code --events}. */
final class Labels {
  /** The labels with their events. */
  static final String MATCHED_ROWS =
      "labels JOIN matches ON matches.row_number = labels.row_number JOIN events ON events.row_id = matches.event_row";

  private static final String UNMATCHED_ROWS = "label_keys ANTI JOIN matches USING (row_number)";
  private static final int MAX_LISTED_COUNT = 10;

  private final ScanJob job;
  private final WorkDatabase database;
  private final EventTable events;
  private final StreamSchema stream;
  private final LabelReader reader;
  private final LabelColumns columns;

  /** Reads the labels into the tables {@code labels} and {@code label_keys}. */
  Labels(ScanJob job, EventTable events, StreamSchema stream, LabelReader reader)
      throws SQLException, IOException {
    this.job = job;
    this.events = events;
    this.stream = stream;
    this.reader = reader;
    database = job.getDatabase();
    columns = new LabelColumns(database, stream, reader);
    createTables();
  }

  List<OutputFile.Column> listOtherColumns(OutputFile output, ProgressLine progress)
      throws SQLException {
    return columns.listColumns(output.getFormat(), progress::printLine);
  }

  /**
   * Stores the events, and the table {@code matches}. A time on a whole second matches any in it. A
   * label's later keys are used if the earlier ones lack its event, as after an erasure.
   */
  void fetchEvents(EventSelection selection)
      throws SQLException, InterruptedException, ExecutionException {
    for (String endTime : database.queryStrings("SELECT max(time) + 1000 FROM label_keys")) {
      job.limitEndTime(Long.parseLong(endTime));
    }
    database.executeSql("CREATE OR REPLACE TABLE matches (row_number BIGINT, event_row BIGINT)");
    for (StreamSchema.KeyBinding key : stream.keys()) {
      String unmatched =
          "(FROM %s WHERE entity = %d%s) AS unmatched"
              .formatted(UNMATCHED_ROWS, key.entityId(), key.isRekeying() ? " AND is_first" : "");
      events.fetchKeyEvents(selection, key, "SELECT partition_id, key, hash FROM " + unmatched);
      database.executeSql(
          """
          INSERT INTO matches
          SELECT row_number, arg_min(events.row_id, abs(events.time - unmatched.time))
          FROM %s JOIN events USING (entity, key, id, hash)
          WHERE events.time = unmatched.time OR events.time %% 1000 = 0 OR unmatched.time %% 1000 = 0
          GROUP BY row_number
          """
              .formatted(unmatched));
    }
  }

  /** Reports the labels of a time range that have no event, and returns their number. */
  long reportUnmatchedLabels(long startTime, long endTime, OutputFile output, ProgressLine progress)
      throws SQLException, IOException {
    String source =
        "%s WHERE is_first AND time >= %d AND time < %d"
            .formatted(UNMATCHED_ROWS, startTime, endTime);
    Path reportFile = output.resolveSibling(".missing.jsonl");
    Files.deleteIfExists(reportFile);
    long count = database.countRows(source);
    if (count > 0) {
      database
          .queryStrings(
              "SELECT format('row {}: no stored event has the id {}, the time {} and the key {}', row_number, id, time, key) FROM %s ORDER BY row_number LIMIT %d"
                  .formatted(source, MAX_LISTED_COUNT))
          .forEach(line -> progress.printLine(reader.getPath() + ", " + line));
      List<OutputFile.Column> columns =
          List.of(
              new OutputFile.Column("row", "row_number", "BIGINT"),
              new OutputFile.Column("event_id", "id", "VARCHAR"),
              new OutputFile.Column("event_time", "time", "BIGINT"),
              new OutputFile.Column("key", "key", "VARCHAR"));
      new OutputFile(reportFile).writeRows(job, columns, source, "row_number");
      progress.printLine(
          "%,d of the labels have no stored event, and no row; %s lists them"
              .formatted(count, reportFile));
    }
    return count;
  }

  private void createTables() throws SQLException, IOException {
    database.executeSql(
        "CREATE OR REPLACE TABLE label_keys (row_number BIGINT, id VARCHAR, time BIGINT, hash BIGINT, entity INTEGER, key VARCHAR, partition_id INTEGER, is_first BOOLEAN)");
    try (DuckDBAppender keys = database.createAppender("label_keys");
        DuckDBAppender cells = columns.createAppender()) {
      reader.readLabels(
          stream,
          columns::addName,
          label -> {
            appendKeys(label, keys);
            columns.appendRow(label, cells);
          });
    }
    columns.createTable();
    List<String> rowNumbers =
        database.queryStrings(
            "SELECT min(row_number) FROM labels ANTI JOIN label_keys USING (row_number) WHERE "
                + columns.formatValueCondition());
    if (!rowNumbers.isEmpty()) {
      throw new CommandException(
          "%s, row %s: the event's id, time and keys are missing"
              .formatted(reader.getPath(), rowNumbers.getFirst()));
    }
  }

  private void appendKeys(LabelReader.Label label, DuckDBAppender appender) throws SQLException {
    boolean isFirst = true;
    for (Map.Entry<StreamSchema.KeyBinding, String> key : label.keys().entrySet()) {
      appender
          .beginRow()
          .append(label.rowNumber())
          .append(label.eventId())
          .append(label.eventTime())
          .append(EventTable.hashEvent(label.eventId(), label.eventTime()))
          .append(key.getKey().entityId())
          .append(key.getValue())
          .append(events.computePartition(key.getKey(), key.getValue()))
          .append(isFirst)
          .endRow();
      isFirst = false;
    }
  }
}
