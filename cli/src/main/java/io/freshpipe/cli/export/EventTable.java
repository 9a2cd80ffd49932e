package io.freshpipe.cli.export;

import io.freshpipe.cli.backfill.ExportedTimes;
import io.freshpipe.cli.error.CommandException;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.KeyFields;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.ScalarValues;
import io.freshpipe.protocol.record.ValueTag;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ExecutionException;
import java.util.function.BiFunction;
import java.util.function.IntToLongFunction;
import java.util.function.UnaryOperator;

/**
 * The table {@code events} of a job. It has the scanned record's {@code entity} and {@code key},
 * the event's {@code id}, {@code time} and {@code hash}, each field, each key's partition, the
 * {@code expected_mask} of its keys, and the {@link JoinHashes}. A partition and a record's hash
 * are null if the event lacks that key.
 */
final class EventTable {
  static final String NAME = "events";

  private final ScanJob job;
  private final StreamSchema stream;
  private final String tableName;

  EventTable(ScanJob job, StreamSchema stream) throws IOException, SQLException {
    this(job, stream, NAME);
  }

  /** Opens a further table, for the events of some keys. */
  EventTable(ScanJob job, StreamSchema stream, String tableName) throws IOException, SQLException {
    this.tableName = tableName;
    this.job = job;
    this.stream = stream;
    SequencedMap<String, String> columns = new LinkedHashMap<>();
    for (String name :
        List.of(
            "row_id",
            "entity",
            "time",
            "log_offset",
            "log_time",
            "expected_mask",
            "content_high",
            "content_low",
            "hash",
            "event_hash")) {
      columns.put(name, "BIGINT");
    }
    columns.put("key", "VARCHAR");
    columns.put("id", "VARCHAR");
    for (int index = 0; index < stream.fields().size(); index++) {
      columns.put("field_" + index, WorkDatabase.getSqlType(stream.fields().get(index).type()));
    }
    for (StreamSchema.KeyBinding key : stream.keys()) {
      columns.put("partition_" + key.entityId(), "BIGINT");
      columns.put("record_hash_" + key.entityId(), "BIGINT");
    }
    job.openTable(tableName, columns, this::decodeEvent);
  }

  static long hashEvent(String eventId, long eventTime) {
    return EventSelection.hashEvent(eventId.getBytes(StandardCharsets.UTF_8), eventTime);
  }

  /** Returns the columns of an export, whose names an import needs unchanged. */
  List<OutputFile.Column> listExportColumns() {
    List<OutputFile.Column> columns =
        new ArrayList<>(listColumns(stream.eventIdField(), stream.eventTimeField(), name -> name));
    if (ExportedTimes.hasColumn(stream)) {
      // Where the text gives the time, the column is null, so that an edit of the text counts.
      String expression =
          """
          CASE WHEN regexp_full_match(%1$s, '\\d{4}-\\d\\d-\\d\\dT\\d\\d:\\d\\d:\\d\\d(\\.\\d{1,9})?(Z|[-+]\\d\\d:\\d\\d)')
            AND epoch_ms(try_cast(%1$s AS TIMESTAMPTZ)) = events.time THEN NULL ELSE events.time END
          """
              .formatted("(" + columns.get(1).expression() + ")::VARCHAR");
      columns.add(new OutputFile.Column(ExportedTimes.COLUMN_NAME, expression, "BIGINT"));
    }
    return columns;
  }

  /** A field that is named like the id's or the time's column gets the prefix {@code field_}. */
  List<OutputFile.Column> listTrainingColumns() {
    return listColumns(
        "event_id",
        "event_time",
        name -> name.matches("(?i)event_(id|time)") ? "field_" + name : name);
  }

  /** Returns the columns of the id, the time and the fields. A field may be either one. */
  private List<OutputFile.Column> listColumns(
      String idName, String timeName, UnaryOperator<String> renameField) {
    Map<String, OutputFile.Column> columns = new LinkedHashMap<>();
    columns.put(idName, new OutputFile.Column(idName, "events.id", "VARCHAR"));
    columns.put(timeName, new OutputFile.Column(timeName, "events.time", "BIGINT"));
    for (int index = 0; index < stream.fields().size(); index++) {
      StreamSchema.Field field = stream.fields().get(index);
      String name = field.name();
      String expression = "events.field_" + index;
      String type = WorkDatabase.getSqlType(field.type());
      boolean isIdentity =
          (name.equals(idName) && name.equals(stream.eventIdField()))
              || (name.equals(timeName) && name.equals(stream.eventTimeField()));
      if (!isIdentity) {
        columns.put(
            "field " + name, new OutputFile.Column(renameField.apply(name), expression, type));
      } else if (field.type() == FieldType.STRING) {
        // Earlier events lack the field.
        String identity = name.equals(idName) ? "events.id" : "events.time";
        String text = "coalesce(%s, %s::VARCHAR)".formatted(expression, identity);
        columns.put(name, new OutputFile.Column(name, text, type));
      }
    }
    return List.copyOf(columns.values());
  }

  /** Stores the selected events of all keys, up to each partition's {@code maxOffsets}. */
  void fetchEvents(EventSelection selection, IntToLongFunction maxOffsets)
      throws InterruptedException, ExecutionException {
    scanKeys(
        (key, partition) ->
            ScanQuery.ofEvents(key.entityId(), selection, 0, maxOffsets.applyAsLong(partition)));
  }

  /** {@code createQuery} takes a key and a partition. */
  void scanKeys(BiFunction<StreamSchema.KeyBinding, Integer, ScanQuery> createQuery)
      throws InterruptedException, ExecutionException {
    for (StreamSchema.KeyBinding key : stream.keys()) {
      for (int partition = 0; partition < job.getPartitionCount(); partition++) {
        job.submitScan(
            "events by " + key.entity(),
            new ScanJob.Scan(tableName, partition, partition, createQuery.apply(key, partition)));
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
    new KeyedScans(job, "events by " + key.entity(), new ScanJob.Scan(tableName, 0, 0, query))
        .submitScans(keySelection);
    job.awaitAllScans();
  }

  int computePartition(StreamSchema.KeyBinding binding, String key) {
    return Partitioner.computePartition(
        binding.entityId(), key.getBytes(StandardCharsets.UTF_8), job.getPartitionCount());
  }

  private void decodeEvent(long rowId, ScanRow row, RecordCursor event, ColumnWriter output) {
    output.writeLong(rowId);
    output.writeLong(event.getEntityId());
    output.writeLong(event.getTimeMillis());
    output.writeLong(row.offset());
    output.writeLong(row.time());
    output.writeLong(output.isNextColumnUsed() ? computeExpectedMask(event) : 0);
    // Queries use both halves or neither.
    if (output.isNextColumnUsed()) {
      JoinHashes.writeContentHashes(event, stream, output);
    } else {
      output.writeNull();
      output.writeNull();
    }
    if (!output.hasUsedColumns()) {
      return;
    }
    output.writeLong(
        output.isNextColumnUsed() ? hashEvent(event.decodeEventId(), event.getTimeMillis()) : 0);
    output.writeLong(output.isNextColumnUsed() ? JoinHashes.hashEvent(event) : 0);
    output.writeText(event.getArray(), event.getKeyStart(), event.getKeyLength());
    output.writeText(event.getArray(), event.getEventIdStart(), event.getEventIdLength());
    for (int index = 0; index < stream.fields().size(); index++) {
      output.writeField(event, index, stream.fields().get(index).type());
    }
    for (StreamSchema.KeyBinding binding : stream.keys()) {
      if (output.isNextColumnUsed() && KeyFields.hasKey(event, stream, binding)) {
        output.writeLong(
            Partitioner.computePartition(
                binding.entityId(), encodeKey(event, binding), job.getPartitionCount()));
      } else {
        output.writeNull();
      }
      if (output.isNextColumnUsed() && KeyFields.hasKey(event, stream, binding)) {
        byte[] key = encodeKey(event, binding);
        output.writeLong(JoinHashes.hashRecord(event, key, 0, key.length));
      } else {
        output.writeNull();
      }
    }
  }

  /** Returns a bit for each key, by its index, under which a producer has written the event. */
  private long computeExpectedMask(RecordCursor event) {
    long mask = 0;
    for (int keyIndex = stream.countWrittenKeys() - 1; keyIndex >= 0; keyIndex--) {
      int index = stream.keys().get(keyIndex).fieldIndex();
      boolean isEmpty =
          event.isNull(index)
              || (event.getTag(index) == ValueTag.STRING && event.getStringLength(index) == 0);
      mask |= isEmpty ? 0 : 1L << keyIndex;
    }
    return mask;
  }

  private byte[] encodeKey(RecordCursor event, StreamSchema.KeyBinding binding) {
    int index = binding.fieldIndex();
    if (event.getTag(index) == ValueTag.STRING) {
      int start = event.getStringStart(index);
      return Arrays.copyOfRange(event.getArray(), start, start + event.getStringLength(index));
    }
    return String.valueOf(ScalarValues.getField(event, index, stream.fields().get(index).type()))
        .getBytes(StandardCharsets.UTF_8);
  }
}
