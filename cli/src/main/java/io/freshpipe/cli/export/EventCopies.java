package io.freshpipe.cli.export;

import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.RecordTimes;
import java.sql.SQLException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Reduces an {@link EventTable} with the records of all keys to one row for each event, and one for
 * each copy that conflicts with it. A <i>variant</i> is a set of records with equal ids, times and
 * fields. Its {@code key_mask} has a bit for each key that stores it, by the key's index.
 */
record EventCopies(StreamSchema stream) {
  /**
   * Returns a FROM clause with the alias {@code events}. With {@code alignsResends}, a conflicting
   * resend has the time of its first attempt, so that an import takes it for the same event.
   */
  String selectDistinctEvents(ScanJob job, boolean alignsResends) throws SQLException {
    WorkDatabase database = job.getDatabase();
    if (stream.keys().size() == 1) {
      return EventTable.NAME;
    }
    createVariants(database);
    job.skipUnlistedRows(EventTable.NAME, "variants");
    if (hasPartialVariants(database)) {
      ResendTimes resendTimes = new ResendTimes(stream, database);
      boolean hasResends = alignsResends && resendTimes.linkDuplicates();
      deleteRetries(database);
      deleteSubsets(database);
      if (hasResends) {
        return resendTimes.selectAlignedEvents();
      }
    }
    return "events SEMI JOIN variants USING (row_id)";
  }

  /** After {@link #selectDistinctEvents}, returns false if each event is stored under all keys. */
  boolean mayLackCopies(WorkDatabase database) throws SQLException {
    return stream.keys().size() > 1
        && (stream.countWrittenKeys() < stream.keys().size() || hasPartialVariants(database));
  }

  static boolean hasPartialVariants(WorkDatabase database) throws SQLException {
    return database.countRows("variants WHERE is_partial") > 0;
  }

  /** A variant is partial if one of its keys lacks it, as after an erasure or a conflict. */
  private void createVariants(WorkDatabase database) throws SQLException {
    List<StreamSchema.KeyBinding> keys = stream.keys();
    database.executeSql(
        """
        CREATE OR REPLACE TABLE variants AS
        SELECT arg_min(row_id, key_index) AS row_id, arg_min(log_time, key_index) AS log_time,
          content_high, content_low, min(key_index) AS first_key_index, bit_or(1 << key_index) AS key_mask,
          (any_value(expected_mask) & ~key_mask) <> 0 AS is_partial
        FROM (SELECT row_id, time, log_time, list_position(%s, entity) - 1 AS key_index,
          content_high, content_low, expected_mask FROM events)
        GROUP BY content_high, content_low, time
        """
            .formatted(keys.stream().map(StreamSchema.KeyBinding::entityId).toList()));
  }

  /** The retry of a partial write can have a new time, which only the remaining keys store. */
  private static void deleteRetries(WorkDatabase database) throws SQLException {
    database.executeSql(
        """
        DELETE FROM variants WHERE row_id IN (
          SELECT row_id FROM variants WHERE is_partial
          QUALIFY first_key_index > min(first_key_index) OVER (PARTITION BY content_high, content_low
            ORDER BY log_time RANGE BETWEEN %1$d PRECEDING AND %1$d FOLLOWING))
        """
            .formatted(RecordTimes.RESEND_WINDOW_MILLIS));
  }

  /**
   * Deletes each variant whose values are all in one of other keys. That one has an earlier key, or
   * the same key values and more fields, so no two variants delete each other.
   */
  private void deleteSubsets(WorkDatabase database) throws SQLException {
    int fieldCount = stream.fields().size();
    String hasEqualKeys =
        joinTerms(
            stream.keys().size(),
            " AND ",
            index ->
                "copy.field_%1$d IS NOT DISTINCT FROM other.field_%1$d"
                    .formatted(stream.keys().get(index).fieldIndex()));
    String hasMoreFields =
        joinTerms(
            fieldCount,
            " OR ",
            "(copy.field_%1$d IS NULL AND other.field_%1$d IS NOT NULL)"::formatted);
    database.executeSql(
        """
        DELETE FROM variants WHERE row_id IN (
          SELECT copy.row_id FROM (FROM events JOIN variants USING (row_id)) copy
          JOIN (FROM events JOIN variants USING (row_id) WHERE is_partial) other
          ON copy.id = other.id AND copy.time // 1000 = other.time // 1000
          WHERE (copy.time = other.time OR copy.time %% 1000 = 0 OR other.time %% 1000 = 0)
            AND (copy.key_mask & other.key_mask) = 0 AND %s
            AND (other.first_key_index < copy.first_key_index OR (%s AND (%s))))
        """
            .formatted(
                joinTerms(fieldCount, " AND ", this::formatFieldMatch),
                hasEqualKeys,
                hasMoreFields));
  }

  /** The copy may have a surrogate in place of a key under which the other row is stored. */
  private String formatFieldMatch(int fieldIndex) {
    int keyMask =
        IntStream.range(0, stream.keys().size())
            .filter(index -> stream.keys().get(index).fieldIndex() == fieldIndex)
            .map(index -> 1 << index)
            .sum();
    return mayDifferAmongCopies(stream, fieldIndex)
        ? "true"
        : "(copy.field_%1$d IS NULL OR copy.field_%1$d = other.field_%1$d OR (other.key_mask & %2$d) <> 0)"
            .formatted(fieldIndex, keyMask);
  }

  /** Returns whether a retry can have another value: it has its own time and its own lookups. */
  static boolean mayDifferAmongCopies(StreamSchema stream, int fieldIndex) {
    return stream.fields().get(fieldIndex).name().equals(stream.eventTimeField())
        || (stream.isFilled(fieldIndex) && !isKey(stream, fieldIndex));
  }

  /** An id is unique only within a key, so records with different keys are different events. */
  private static boolean isKey(StreamSchema stream, int fieldIndex) {
    for (StreamSchema.KeyBinding key : stream.keys()) {
      if (key.fieldIndex() == fieldIndex) {
        return true;
      }
    }
    return false;
  }

  private static String joinTerms(int count, String operator, IntFunction<String> formatTerm) {
    return IntStream.range(0, count).mapToObj(formatTerm).collect(Collectors.joining(operator));
  }
}
