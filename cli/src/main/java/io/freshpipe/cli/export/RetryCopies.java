package io.freshpipe.cli.export;

import static io.freshpipe.protocol.record.RecordTimes.RESEND_WINDOW_MILLIS;

import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.scan.EventSelection;
import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the events that a key stores with another time than the selected copy has. The retry of a
 * partial write can have a new time, which may be outside the job's range, sample or labels.
 */
final class RetryCopies {
  /**
   * For the {@code event_hash} and {@code record_hash} of a selected event, the {@code
   * copy_event_hash}, {@code copy_record_hash}, {@code partition_id}, {@code key} and {@code hash}
   * of its copy.
   *
   * @param selection includes all of the copies
   */
  record Matches(String table, EventSelection selection) {}

  private static final String CANDIDATES = "retry_candidates";

  private final WorkDatabase database;
  private final StreamSchema stream;
  private final EventTable candidates;

  RetryCopies(ScanJob job, StreamSchema stream) throws IOException, SQLException {
    this.stream = stream;
    database = job.getDatabase();
    candidates = new EventTable(job, stream, CANDIDATES);
  }

  /**
   * Returns the copies under {@code key}, or null if there are none.
   *
   * @param source a FROM clause whose {@code events} lack a copy with their own time
   */
  @Nullable Matches findCopies(StreamSchema.KeyBinding key, String source)
      throws SQLException, InterruptedException, ExecutionException {
    int entityId = key.entityId();
    database.executeSql(
        """
        CREATE OR REPLACE TABLE unmatched_rows AS
        SELECT DISTINCT events.row_id, events.time, events.log_time,
          events.partition_%1$d AS partition_id, events.field_%2$d::VARCHAR AS key
        FROM %3$s WHERE events.partition_%1$d IS NOT NULL
        """
            .formatted(entityId, key.fieldIndex(), source));
    if (database.countRows("unmatched_rows") == 0) {
      return null;
    }
    // Either copy may be the retry, whose time is near the time at which it was stored.
    EventSelection selection =
        new EventSelection(
            stream.id(),
            queryTime("min(least(time, log_time))") - RESEND_WINDOW_MILLIS,
            queryTime("max(greatest(time, log_time))") + RESEND_WINDOW_MILLIS);
    candidates.fetchKeyEvents(selection, key, "SELECT partition_id, key, NULL FROM unmatched_rows");
    String table = "retry_matches_" + entityId;
    database.executeSql(
        """
        CREATE OR REPLACE TABLE %1$s AS
        SELECT DISTINCT ON (events.event_hash, events.record_hash_%2$d) events.event_hash,
          events.record_hash_%2$d AS record_hash, copy.event_hash AS copy_event_hash,
          copy.record_hash_%2$d AS copy_record_hash, copy.partition_%2$d AS partition_id, copy.key, copy.hash
        FROM (FROM events SEMI JOIN unmatched_rows USING (row_id)) events JOIN %3$s copy USING (id)
        WHERE copy.entity = %2$d AND abs(copy.log_time - events.log_time) <= %4$d AND %5$s
        ORDER BY abs(copy.log_time - events.log_time), copy.log_offset
        """
            .formatted(table, entityId, CANDIDATES, RESEND_WINDOW_MILLIS, formatEqualFields()));
    return database.countRows(table) == 0 ? null : new Matches(table, selection);
  }

  private long queryTime(String aggregate) throws SQLException {
    return Long.parseLong(
        database.queryStrings("SELECT " + aggregate + " FROM unmatched_rows").getFirst());
  }

  private String formatEqualFields() {
    return IntStream.range(0, stream.fields().size())
        .filter(index -> !EventCopies.mayDifferAmongCopies(stream, index))
        .mapToObj(" AND copy.field_%1$d IS NOT DISTINCT FROM events.field_%1$d"::formatted)
        .collect(Collectors.joining("", "true", ""));
  }
}
