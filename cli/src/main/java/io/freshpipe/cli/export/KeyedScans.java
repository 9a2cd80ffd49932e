package io.freshpipe.cli.export;

import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;

/** Divides a selection of keys, or of their events, into scans of bounded size. */
final class KeyedScans {
  private static final int MAX_SELECTION_BYTES = ScanQuery.MAX_BYTES / 2;

  private final ScanJob job;
  private final String stage;
  private final ScanJob.Scan template;
  private final IntToLongFunction maxOffsets;
  private Map<String, Set<Long>> hashesByKey = new LinkedHashMap<>();
  private int partition;
  private int byteCount;
  private int scanCount;

  /** Each scan gets its own number, partition, keys and event hashes. */
  KeyedScans(ScanJob job, String stage, ScanJob.Scan template) {
    this(job, stage, template, _ -> ScanQuery.LATEST_OFFSET);
  }

  /** Omits the records above each partition's {@code maxOffsets}. */
  KeyedScans(ScanJob job, String stage, ScanJob.Scan template, IntToLongFunction maxOffsets) {
    this.maxOffsets = maxOffsets;
    this.job = job;
    this.stage = stage;
    this.template = template;
  }

  /**
   * {@code selection} is a query for a partition, a key, and an event's hash or null for all
   * events.
   */
  void submitScans(String selection) throws SQLException, InterruptedException, ExecutionException {
    try (ResultSet rows =
        job.getDatabase()
            .openQuery("SELECT DISTINCT * FROM (" + selection + ") ORDER BY 1, 2, 3")) {
      while (rows.next()) {
        if (rows.getInt(1) != partition || byteCount > MAX_SELECTION_BYTES) {
          submitScan();
        }
        partition = rows.getInt(1);
        String key = rows.getString(2);
        Set<Long> hashes = hashesByKey.computeIfAbsent(key, _ -> new HashSet<>());
        byteCount += Long.BYTES + (hashes.isEmpty() ? Long.BYTES + 3 * key.length() : 0);
        if (rows.getObject(3) instanceof Long hash) {
          hashes.add(hash);
        }
      }
    }
    submitScan();
  }

  private void submitScan() throws InterruptedException, ExecutionException {
    Map<String, Set<Long>> selected = hashesByKey;
    if (selected.isEmpty()) {
      return;
    }
    hashesByKey = new LinkedHashMap<>();
    byteCount = 0;
    long[] hashes =
        selected.values().stream()
            .flatMap(Set::stream)
            .mapToLong(Long::longValue)
            .sorted()
            .toArray();
    ScanQuery base = template.query();
    ScanQuery query =
        new ScanQuery(
                base.kind(),
                base.entityId(),
                base.viewIds(),
                base.events().withEventHashes(hashes),
                selected.keySet().stream().map(ScanQuery.Key::new).toList(),
                maxOffsets.applyAsLong(partition),
                0)
            .withFilter(base.filter());
    // A query has every combination of its keys and hashes, so two can share an event.
    Predicate<ScanRow> isRowKept =
        hashes.length == 0
            ? null
            : row -> isSelected(selected, RecordCursor.openRecord(row.record()));
    job.submitScan(
        stage, new ScanJob.Scan(template.table(), scanCount++, partition, query, isRowKept));
  }

  private static boolean isSelected(Map<String, Set<Long>> selected, RecordCursor event) {
    return Objects.requireNonNull(selected.get(event.decodeKey()))
        .contains(EventTable.hashEvent(event.decodeEventId(), event.getTimeMillis()));
  }
}
