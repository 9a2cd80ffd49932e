package io.freshpipe.cli.export;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A record that an exported event still lacked under one of its keys. An erasure can remove the
 * event's other records, and then only this shows that the event is not new. See
 * journal/export-cursor.md.
 *
 * @param hash 56 bits, of the event's id and time, and that key
 * @param logAppendSecond when another key stored the event
 */
record MissingCopy(long hash, long logAppendSecond) {
  /** A cursor with this many has about 50 KB, and still fits in an argument of a command. */
  static final int MAX_COUNT = 4096;

  /** Most older ones belong to erased keys or conflicts, and never arrive. */
  private static final long MAX_AGE_SECONDS = 86_400;

  /**
   * Deletes the events that have one of {@code previous} from the table {@code variants}. Returns
   * the newest of the copies that are still missing, with those of the remaining events.
   */
  static List<MissingCopy> updateCopies(
      ScanJob job, StreamSchema stream, List<MissingCopy> previous) throws SQLException {
    WorkDatabase database = job.getDatabase();
    List<MissingCopy> copies = new ArrayList<>(previous);
    if (stream.keys().size() > 1 && EventCopies.hasPartialVariants(database)) {
      database.executeSql(
          """
          CREATE OR REPLACE TABLE key_copies AS SELECT *, is_stored AND copy_hash IN (SELECT unnest(%s::BIGINT[])) AS was_missing FROM (%s);
          DELETE FROM variants WHERE row_id IN (SELECT row_id FROM key_copies WHERE was_missing)
          """
              .formatted(previous.stream().map(MissingCopy::hash).toList(), selectCopies(stream)));
      Set<String> storedHashes =
          Set.copyOf(database.queryStrings("SELECT copy_hash FROM key_copies WHERE was_missing"));
      copies.removeIf(copy -> storedHashes.contains(Long.toString(copy.hash)));
      try (ResultSet rows =
          database.openQuery(
              "SELECT copy_hash, log_time // 1000 FROM key_copies SEMI JOIN variants USING (row_id) WHERE NOT is_stored ORDER BY log_time DESC LIMIT "
                  + MAX_COUNT)) {
        while (rows.next()) {
          copies.add(new MissingCopy(rows.getLong(1), rows.getLong(2)));
        }
      }
    }
    return copies.stream()
        .filter(copy -> copy.logAppendSecond >= job.getStartTime() / 1000 - MAX_AGE_SECONDS)
        .sorted(Comparator.comparingLong(MissingCopy::logAppendSecond).reversed())
        .limit(MAX_COUNT)
        .toList();
  }

  /**
   * Returns a query with a row for each key of each partial event. MD5 is the same in every release
   * of DuckDB.
   */
  private static String selectCopies(StreamSchema stream) {
    return """
        SELECT row_id, events.log_time, (key_mask & key_bit) <> 0 AS is_stored,
          ('0x' || left(md5(concat_ws(chr(0), id, time, key_bit, key_text)), 14))::BIGINT AS copy_hash
        FROM events JOIN (FROM variants WHERE is_partial) USING (row_id),
          LATERAL (SELECT unnest([%s]) AS key_text, unnest(%s) AS key_bit)
        WHERE (expected_mask & key_bit) <> 0
        """
        .formatted(
            stream.keys().stream()
                .map(key -> "field_%d::VARCHAR".formatted(key.fieldIndex()))
                .collect(Collectors.joining(", ")),
            IntStream.range(0, stream.keys().size()).mapToObj(index -> 1L << index).toList());
  }

  /** Writes the time relative to the cursor's {@code timeMillis}. */
  void writeTo(ByteWriter output, long timeMillis) {
    output.writeVarLong(hash);
    output.writeSignedVarLong(timeMillis / 1000 - logAppendSecond);
  }

  static MissingCopy readFrom(ByteReader input, long timeMillis) {
    return new MissingCopy(input.readVarLong(), timeMillis / 1000 - input.readSignedVarLong());
  }
}
