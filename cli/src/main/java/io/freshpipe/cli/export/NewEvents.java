package io.freshpipe.cli.export;

import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.CopyTimes;
import io.freshpipe.protocol.record.RecordTimes;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.RecordFilter;
import io.freshpipe.protocol.scan.ScanQuery;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;

/**
 * Selects the events whose first stored copy lies between two cursors. See
 * journal/export-cursor.md.
 */
record NewEvents(ScanJob job, StreamSchema stream, ExportCursor previous, ExportCursor next) {
  /** Covers a resend window, and the time that an export takes to fetch its offsets. */
  private static final long RECENT_MILLIS = 2 * RecordTimes.RESEND_WINDOW_MILLIS;

  private static final String PARTIAL_EVENTS =
      "events SEMI JOIN (FROM variants WHERE is_partial) USING (row_id)";

  /** Stores the selected events in {@code events}, and returns their FROM clause. */
  String fetchEvents(EventTable events, EventSelection selection)
      throws InterruptedException, ExecutionException, SQLException, IOException {
    RecordFilter recentRecords =
        RecordFilter.ALL.withLogAppendTimes(previous.time() - RECENT_MILLIS, Long.MAX_VALUE);
    events.scanKeys(
        (key, partition) ->
            ScanQuery.ofEvents(
                    key.entityId(),
                    selection,
                    previous.getOffset(partition) + 1,
                    next.getOffset(partition))
                // A rekey's copies of older events have new offsets.
                .withFilter(key.addedTime() == 0 ? RecordFilter.ALL : recentRecords));
    WorkDatabase database = job.getDatabase();
    String source = new EventCopies(stream).selectDistinctEvents(job, /* alignsResends= */ true);
    if (stream.keys().size() > 1 && database.countRows(PARTIAL_EVENTS) > 0) {
      fetchEarlierCopies("equal_times", limitToPartialEvents(selection), RecordFilter.ALL, "hash");
      fetchEarlierCopies("recent", selection, recentRecords, "NULL");
      deleteExportedEvents();
      deleteRekeyedEvents();
    }
    return source;
  }

  private EventSelection limitToPartialEvents(EventSelection selection) throws SQLException {
    List<String> times =
        job.getDatabase()
            .queryStrings(
                "SELECT unnest([min(time) // 1000, max(time) // 1000 + 1]) * 1000 FROM "
                    + PARTIAL_EVENTS);
    return new EventSelection(
        selection.streamId(), Long.parseLong(times.getFirst()), Long.parseLong(times.getLast()));
  }

  /** Stores the records that the partial events' keys had at the previous cursor. */
  private void fetchEarlierCopies(
      String table, EventSelection selection, RecordFilter filter, String eventHash)
      throws InterruptedException, ExecutionException, SQLException, IOException {
    var _ = new EventTable(job, stream, table);
    for (StreamSchema.KeyBinding key : stream.keys()) {
      ScanQuery query =
          new ScanQuery(ScanQuery.Kind.EVENTS, key.entityId(), List.of(), selection, List.of())
              .withFilter(filter);
      new KeyedScans(
              job,
              "earlier copies by " + key.entity(),
              new ScanJob.Scan(table, 0, 0, query),
              previous::getOffset)
          .submitScans(
              "SELECT partition_%1$d, field_%2$d::VARCHAR, %3$s FROM %4$s WHERE partition_%1$d IS NOT NULL"
                  .formatted(key.entityId(), key.fieldIndex(), eventHash, PARTIAL_EVENTS));
    }
    job.awaitAllScans();
  }

  /**
   * An earlier copy has the event's time, or is a first attempt with equal fields that this copy's
   * key never stored.
   */
  private void deleteExportedEvents() throws SQLException {
    job.getDatabase()
        .executeSql(
            """
            DELETE FROM variants WHERE row_id IN (
              WITH earlier AS MATERIALIZED (FROM equal_times UNION ALL FROM recent)
              SELECT copy.row_id FROM (FROM %1$s) copy JOIN earlier other ON copy.id = other.id
              LEFT JOIN earlier own ON own.id = other.id AND own.time = other.time
                AND own.entity = copy.entity AND own.key = copy.key
              WHERE (%2$s) AND (copy.time = other.time
                OR (copy.time // 1000 = other.time // 1000
                  AND (copy.time %% 1000 = 0 OR other.time %% 1000 = 0))
                OR (own.id IS NULL AND copy.content_high = other.content_high AND copy.content_low = other.content_low
                  AND abs(copy.log_time - other.log_time) <= %3$d)))
            """
                .formatted(
                    PARTIAL_EVENTS,
                    stream.keys().stream()
                        .map(this::formatKeyCondition)
                        .collect(Collectors.joining(" OR ")),
                    RecordTimes.RESEND_WINDOW_MILLIS));
  }

  /** Returns the condition that {@code other} is a copy under {@code key} that was exported. */
  private String formatKeyCondition(StreamSchema.KeyBinding key) {
    return "(other.entity = %d AND other.key = copy.field_%d::VARCHAR%s)"
        .formatted(
            key.entityId(),
            key.fieldIndex(),
            stream.keys().stream()
                .limit(previous.hasAllKeys() ? 0 : stream.keys().indexOf(key))
                .map(earlier -> " AND copy.partition_%d IS NULL".formatted(earlier.entityId()))
                .collect(Collectors.joining()));
  }

  /**
   * An erasure can remove the original of a rekey's copy. The copy's {@link CopyTimes} then show
   * whether that preceded the cursor.
   */
  private void deleteRekeyedEvents() throws SQLException {
    for (StreamSchema.KeyBinding key : stream.keys()) {
      if (key.addedTime() != 0) {
        job.getDatabase()
            .executeSql(
                """
            DELETE FROM variants WHERE row_id IN (SELECT row_id FROM %s WHERE entity = %d AND (log_time < %d
              OR (log_time %% 1000 = 0 AND log_time <= %d AND time + %d < %3$d)))
            """
                    .formatted(
                        PARTIAL_EVENTS,
                        key.entityId(),
                        previous.time(),
                        key.isRekeying()
                            ? Long.MAX_VALUE
                            : key.rekeyedTime() - RecordTimes.RESEND_WINDOW_MILLIS,
                        CopyTimes.MAX_TIMELY_DELAY_MILLIS));
      }
    }
  }
}
