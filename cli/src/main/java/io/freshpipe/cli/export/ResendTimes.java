package io.freshpipe.cli.export;

import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.RecordTimes;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Gives the attempts of one event the time of the first, since an import takes an id with two times
 * for two events. The attempts are a connected component of the variants of {@link EventCopies}, in
 * which each duplicate is linked to the variant that its key stores instead.
 */
record ResendTimes(StreamSchema stream, WorkDatabase database) {
  /** Links the variants, before any is deleted. Returns whether one is a resend with a new time. */
  boolean linkDuplicates() throws SQLException {
    createVariantKeys();
    // An imported row has no resend window, so a stored copy with its own time takes precedence.
    database.executeSql(
        """
        CREATE OR REPLACE TABLE links AS
        WITH copies AS (
          SELECT copy.row_id, copy.key_index, stored.row_id AS stored_id, false AS has_new_time
          FROM variant_keys copy JOIN variant_keys stored USING (id, key_index, key_value, time_second)
          WHERE NOT copy.is_stored AND stored.is_stored AND %s)
        FROM copies UNION ALL
        SELECT resend.row_id, resend.key_index, arg_min(stored.row_id,
          (stored.log_time > resend.log_time, abs(stored.time - resend.time), stored.row_id)), true
        FROM (FROM variant_keys ANTI JOIN copies USING (row_id, key_index) WHERE NOT is_stored) resend
        JOIN variant_keys stored USING (id, key_index, key_value)
        WHERE stored.is_stored AND abs(resend.log_time - stored.log_time) <= %d
        GROUP BY resend.row_id, resend.key_index
        """
            .formatted(
                formatCopyTimes("copy.time", "stored.time"), RecordTimes.RESEND_WINDOW_MILLIS));
    return database.countRows("links WHERE has_new_time") > 0;
  }

  /**
   * Returns a FROM clause of the remaining variants. Each duplicate sorts after its stored copy.
   */
  String selectAlignedEvents() throws SQLException {
    createComponents();
    database.executeSql(
        """
        CREATE OR REPLACE TABLE attempts AS
        SELECT row_id, component_id, first_value(time) OVER attempt_order AS first_time,
          first_value(log_time) OVER attempt_order + row_number() OVER attempt_order - 1 AS sort_time
        FROM components JOIN variants USING (row_id) JOIN (SELECT row_id, time FROM events) USING (row_id)
        WHERE component_id IN (SELECT component_id FROM components JOIN links USING (row_id) WHERE has_new_time)
        WINDOW attempt_order AS (PARTITION BY component_id ORDER BY is_partial, log_time, row_id)
        """);
    deleteCollidingAttempts();
    return """
        (SELECT events.* REPLACE (coalesce(first_time, time) AS time, coalesce(sort_time, log_time) AS log_time)
        FROM events SEMI JOIN variants USING (row_id) LEFT JOIN attempts USING (row_id)) events
        """;
  }

  /** Lists each key value of the variants whose id has a partial one. */
  private void createVariantKeys() throws SQLException {
    String keyValues =
        IntStream.range(0, stream.keys().size())
            .mapToObj(index -> "field_%d::VARCHAR".formatted(stream.keys().get(index).fieldIndex()))
            .collect(Collectors.joining(", ", "[", "]"));
    database.executeSql(
        """
        CREATE OR REPLACE TABLE variant_keys AS
        SELECT * EXCLUDE (key_mask), floor(time / 1000)::BIGINT AS time_second,
          (key_mask & (1 << key_index)) <> 0 AS is_stored
        FROM (SELECT row_id, id, time, log_time, key_mask,
            unnest(range(%d)) AS key_index, unnest(%s) AS key_value
          FROM events JOIN variants USING (row_id, log_time)
          WHERE id IN (SELECT id FROM events JOIN variants USING (row_id) WHERE is_partial))
        WHERE key_value <> '' AND (is_stored OR key_index < %d)
        """
            .formatted(stream.keys().size(), keyValues, stream.countWrittenKeys()));
  }

  /** A component's id is its lowest row id, which each round propagates over one link. */
  private void createComponents() throws SQLException {
    database.executeSql(
        """
        CREATE OR REPLACE TABLE edges AS
        SELECT row_id, stored_id AS neighbor_id FROM links UNION SELECT stored_id, row_id FROM links;
        CREATE OR REPLACE TABLE components AS SELECT DISTINCT row_id, row_id AS component_id FROM edges
        """);
    long updatedCount;
    do {
      updatedCount =
          database.executeUpdate(
              """
              UPDATE components SET component_id = lowest_id
              FROM (SELECT edges.row_id, min(component_id) AS lowest_id
                FROM edges JOIN components ON components.row_id = neighbor_id GROUP BY edges.row_id) neighbors
              WHERE components.row_id = neighbors.row_id AND lowest_id < component_id
              """);
    } while (updatedCount > 0);
  }

  /**
   * A component keeps its times if one of its keys stores a further event with the id and the first
   * time, before or after the alignment. An import would drop one of the two.
   */
  private void deleteCollidingAttempts() throws SQLException {
    database.executeSql(
        """
        DELETE FROM attempts WHERE component_id IN (
          WITH stored AS (
            FROM variant_keys LEFT JOIN components USING (row_id)
            LEFT JOIN (SELECT DISTINCT component_id, first_time FROM attempts) USING (component_id)
            WHERE is_stored)
          SELECT moved.component_id FROM stored moved JOIN stored other USING (id, key_index, key_value)
          WHERE moved.first_time <> moved.time AND moved.row_id <> other.row_id AND (%s OR %s))
        """
            .formatted(
                formatCopyTimes("moved.first_time", "other.time"),
                formatCopyTimes("moved.first_time", "other.first_time")));
  }

  /** Returns {@link RecordTimes#areCopyTimes} in SQL. */
  private static String formatCopyTimes(String left, String right) {
    return "(%1$s = %2$s OR %1$s = floor(%2$s / 1000) * 1000 OR %2$s = floor(%1$s / 1000) * 1000)"
        .formatted(left, right);
  }
}
