package io.freshpipe.cli.export;

import io.freshpipe.cli.CommandException;
import io.freshpipe.cli.admin.ProgressLine;
import io.freshpipe.cli.backfill.TimeParser;
import io.freshpipe.client.InputMapping;
import io.freshpipe.client.InputProperty;
import io.freshpipe.client.InvalidInputException;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.scan.EventSelection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.duckdb.DuckDBAppender;
import org.jspecify.annotations.Nullable;

/** Finds the stored event of each row of {@code --events}. */
final class Labels {
  /** The labels with their events. */
  static final String MATCHED_ROWS =
      "labels POSITIONAL JOIN label_keys JOIN matches ON matches.row_number = label_keys.row_number JOIN events ON events.row_id = matches.event_row";

  private static final String UNMATCHED_ROWS = "label_keys ANTI JOIN matches USING (row_number)";
  private static final int MAX_LISTED_COUNT = 10;

  private final ScanJob job;
  private final WorkDatabase database;
  private final EventTable events;
  private final InputMapping mapping;
  private final Path path;
  private final LabelFile file;
  private final TimeParser timeParser;

  /** Reads the file, unless an earlier run of the job has. */
  Labels(ScanJob job, EventTable events, StreamSchema stream, Path path, TimeParser timeParser)
      throws SQLException {
    this.job = job;
    this.events = events;
    this.path = path;
    this.timeParser = timeParser;
    database = job.getDatabase();
    mapping = new InputMapping(stream);
    file = new LabelFile(database, mapping, path);
    if (!job.hasPages()) {
      database.executeSql("DROP TABLE IF EXISTS labels");
      file.createTable();
      createKeyTable();
    }
  }

  List<OutputFile.Column> listOtherColumns() throws SQLException {
    return file.listOtherColumns();
  }

  /**
   * Stores the events, and the table {@code matches}. A time on a whole second matches any in it.
   */
  void fetchEvents(EventSelection selection)
      throws SQLException, InterruptedException, ExecutionException {
    for (StreamSchema.KeyBinding key : mapping.getSchema().keys()) {
      events.fetchKeyEvents(
          selection,
          key,
          "SELECT partition_id, key, hash FROM label_keys WHERE entity = " + key.entityId());
    }
    database.executeSql(
        """
        CREATE OR REPLACE TABLE matches AS
        SELECT row_number, arg_min(events.row_id, abs(events.time - label_keys.time)) AS event_row
        FROM label_keys JOIN events USING (entity, key, id, hash)
        WHERE events.time = label_keys.time OR events.time % 1000 = 0 OR label_keys.time % 1000 = 0
        GROUP BY row_number
        """);
  }

  /** Reports the labels of a time range that have no event, and returns their number. */
  long reportUnmatchedLabels(long startTime, long endTime, OutputFile output, ProgressLine progress)
      throws SQLException, IOException {
    String source =
        "%s WHERE time >= %d AND time < %d".formatted(UNMATCHED_ROWS, startTime, endTime);
    Path reportFile = output.resolveSibling(".missing.jsonl");
    Files.deleteIfExists(reportFile);
    long count = database.countRows(source);
    if (count > 0) {
      database
          .queryStrings(
              "SELECT format('row {}: no stored event has the id {}, the time {} and the key {}', row_number, id, time, key) FROM %s ORDER BY row_number LIMIT %d"
                  .formatted(source, MAX_LISTED_COUNT))
          .forEach(line -> progress.printLine(path + ", " + line));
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

  private void createKeyTable() throws SQLException {
    database.executeSql(
        "CREATE OR REPLACE TABLE label_keys (row_number BIGINT, id VARCHAR, time BIGINT, hash BIGINT, entity INTEGER, key VARCHAR, partition_id INTEGER)");
    long rowNumber = 0;
    String selection = selectIdentityColumns();
    try (WorkDatabase reader = database.openConnection();
        ResultSet rows = reader.openQuery("SELECT " + selection + " FROM labels");
        DuckDBAppender appender = database.createAppender("label_keys")) {
      while (rows.next()) {
        appendKey(++rowNumber, rows, appender);
      }
    } catch (InvalidInputException e) {
      throw new CommandException(path + ", row " + rowNumber + ": " + e.getMessage(), e);
    }
  }

  /** Returns expressions for the id, the time and each key, as text. */
  private String selectIdentityColumns() throws SQLException {
    Set<String> names = file.describeColumns("labels").keySet();
    @Nullable Object[] columns =
        mapping
            .matchNames(
                names.stream()
                    .filter(mapping::isKnownName)
                    .collect(Collectors.toMap(name -> name, WorkDatabase::quoteName)))
            .values();
    StringJoiner selection = new StringJoiner(", ");
    for (InputProperty property : List.of(mapping.getEventId(), mapping.getEventTime())) {
      if (columns[property.index()] == null) {
        throw new CommandException(
            "%s has no column '%s'; its columns are %s".formatted(path, property.name(), names));
      }
      selection.add(columns[property.index()] + "::VARCHAR");
    }
    mapping
        .getSchema()
        .keys()
        .forEach(key -> selection.add(columns[key.fieldIndex()] + "::VARCHAR"));
    return selection.toString();
  }

  private void appendKey(long rowNumber, ResultSet row, DuckDBAppender appender)
      throws SQLException {
    if (row.getString(1) == null || row.getString(2) == null) {
      throw new InvalidInputException("the event's id or time is missing");
    }
    String eventId = String.valueOf(mapping.getEventId().convertValue(row.getString(1)));
    long time = timeParser.parseTime(mapping.getEventTime().name(), row.getString(2));
    List<String> keyNames = new ArrayList<>();
    for (StreamSchema.KeyBinding binding : mapping.getSchema().keys()) {
      InputProperty property = mapping.getProperties().get(binding.fieldIndex());
      Object key = property.convertValue(row.getString(3 + keyNames.size()));
      if (key != null) {
        appender
            .beginRow()
            .append(rowNumber)
            .append(eventId)
            .append(time)
            .append(EventTable.hashEvent(eventId, time));
        appender
            .append(binding.entityId())
            .append(key.toString())
            .append(events.computePartition(binding, key.toString()))
            .endRow();
        return;
      }
      keyNames.add(property.name());
    }
    throw new InvalidInputException(
        "one of the keys " + keyNames + " is required to find the event");
  }
}
