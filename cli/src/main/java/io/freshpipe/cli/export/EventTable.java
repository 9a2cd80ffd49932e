package io.freshpipe.cli.export;

import io.freshpipe.cli.CommandException;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.ScalarValues;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.duckdb.DuckDBAppender;
import org.jspecify.annotations.Nullable;

/**
 * The table {@code events} of a job. It has the scanned record's {@code entity} and {@code key},
 * the event's {@code id}, {@code time} and {@code hash}, each field, and each key's partition.
 */
final class EventTable {
  static final String NAME = "events";

  private final ScanJob job;
  private final StreamSchema stream;

  EventTable(ScanJob job, StreamSchema stream) throws SQLException {
    this.job = job;
    this.stream = stream;
    StringBuilder columns =
        new StringBuilder(
            "entity INTEGER, key VARCHAR, id VARCHAR, time BIGINT, hash BIGINT, log_offset BIGINT");
    for (int index = 0; index < stream.fields().size(); index++) {
      columns.append(
          ", field_%d %s"
              .formatted(index, WorkDatabase.getSqlType(stream.fields().get(index).type())));
    }
    stream.keys().forEach(key -> columns.append(", partition_%d BIGINT".formatted(key.entityId())));
    job.getDatabase().executeSql("CREATE TABLE IF NOT EXISTS events (" + columns + ")");
  }

  static long hashEvent(String eventId, long eventTime) {
    return EventSelection.hashEvent(eventId.getBytes(StandardCharsets.UTF_8), eventTime);
  }

  /** Returns the columns of the id, the time and the fields. A field may be either one. */
  List<OutputFile.Column> listColumns(String idName, String timeName) {
    Map<String, OutputFile.Column> columns = new LinkedHashMap<>();
    columns.put(idName, new OutputFile.Column(idName, "events.id", "VARCHAR"));
    columns.put(timeName, new OutputFile.Column(timeName, "events.time", "BIGINT"));
    for (int index = 0; index < stream.fields().size(); index++) {
      StreamSchema.Field field = stream.fields().get(index);
      String expression = "events.field_" + index;
      OutputFile.Column identity = columns.get(field.name());
      String type = WorkDatabase.getSqlType(field.type());
      if (identity == null) {
        columns.put(field.name(), new OutputFile.Column(field.name(), expression, type));
      } else if (field.type() == FieldType.STRING) {
        // Earlier events lack the field.
        String text = "coalesce(%s, %s::VARCHAR)".formatted(expression, identity.expression());
        columns.put(field.name(), new OutputFile.Column(field.name(), text, type));
      }
    }
    return List.copyOf(columns.values());
  }

  /** Stores each selected event once. */
  void fetchEvents(EventSelection selection) throws InterruptedException, ExecutionException {
    for (StreamSchema.KeyBinding key : stream.keys()) {
      ScanQuery query =
          new ScanQuery(
              ScanQuery.Kind.FIRST_KEY_EVENTS, key.entityId(), List.of(), selection, List.of());
      for (int partition = 0; partition < job.getPartitionCount(); partition++) {
        job.submitScan(
            "events by " + key.entity(),
            new ScanJob.Scan(NAME, partition, partition, query, this::appendEvent));
      }
    }
    job.awaitAllScans();
  }

  /** Stores the selected events of some keys; see {@link KeyedScans#submitScans}. */
  void fetchKeyEvents(EventSelection selection, StreamSchema.KeyBinding key, String keySelection)
      throws InterruptedException, ExecutionException, SQLException {
    if (key.isRekeying() && job.getDatabase().countRows("(" + keySelection + ")") > 0) {
      throw new CommandException(
          "stream '%s' is still being rekeyed by '%s'; wait, or select the events by another key"
              .formatted(stream.name(), key.entity()));
    }
    ScanQuery query =
        new ScanQuery(ScanQuery.Kind.EVENTS, key.entityId(), List.of(), selection, List.of());
    new KeyedScans(
            job,
            "events by " + key.entity(),
            new ScanJob.Scan(NAME, 0, 0, query, this::appendEvent))
        .submitScans(keySelection);
    job.awaitAllScans();
  }

  int computePartition(StreamSchema.KeyBinding binding, String key) {
    return Partitioner.computePartition(
        binding.entityId(), key.getBytes(StandardCharsets.UTF_8), job.getPartitionCount());
  }

  private void appendEvent(ScanRow row, DuckDBAppender appender) throws SQLException {
    RecordCursor event = RecordCursor.openRecord(row.record());
    String eventId = event.decodeEventId();
    long time = event.getTimeMillis();
    appender.beginRow().append(event.getEntityId()).append(event.decodeKey());
    appender.append(eventId).append(time).append(hashEvent(eventId, time)).append(row.offset());
    @Nullable Object[] values = new Object[stream.fields().size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = ScalarValues.getField(event, index, stream.fields().get(index).type());
      WorkDatabase.appendValue(appender, values[index]);
    }
    for (StreamSchema.KeyBinding binding : stream.keys()) {
      Object key = values[binding.fieldIndex()];
      WorkDatabase.appendValue(
          appender, key == null ? null : Long.valueOf(computePartition(binding, key.toString())));
    }
    appender.endRow();
  }
}
