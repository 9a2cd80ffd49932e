package io.freshpipe.cli.export;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.HistoryScan;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The offset of each partition before a job first scanned it. The job's pages may lack any later
 * record.
 */
final class StartOffsets {
  private final FreshpipeClient client;
  private final WorkDatabase database;
  private final int partitionCount;
  private final Set<Integer> recordedPartitions = ConcurrentHashMap.newKeySet();

  StartOffsets(FreshpipeClient client, WorkDatabase database, int partitionCount) {
    this.client = client;
    this.database = database;
    this.partitionCount = partitionCount;
  }

  void createTables() throws SQLException {
    database.executeSql(
        """
        CREATE TABLE start_offsets (partition_id INTEGER, log_offset BIGINT);
        CREATE TABLE time_limit AS SELECT %d AS end_time
        """
            .formatted(Long.MAX_VALUE));
  }

  void limitEndTime(long endTime) throws SQLException {
    database.executeSql("UPDATE time_limit SET end_time = least(end_time, " + endTime + ")");
  }

  /** Stores the partition's current offset. Any thread may call it, before each scan. */
  void recordOffset(int partition) throws InterruptedException, IOException {
    if (recordedPartitions.contains(partition)) {
      return;
    }
    // A lookup of no view reads no record, and has the partition's offset.
    ScanQuery query =
        new ScanQuery(
            ScanQuery.Kind.LOOKUP,
            0,
            List.of(),
            EventSelection.NONE,
            List.of(new ScanQuery.Key("")));
    long offset = openScan(partition, query).fetchPage().decodeRows().getFirst().offset();
    try (WorkDatabase writer = database.openConnection()) {
      writer.executeSql("INSERT INTO start_offsets VALUES (%d, %d)".formatted(partition, offset));
    } catch (SQLException e) {
      throw new IOException("cannot store the offset of partition " + partition + ": " + e, e);
    }
    recordedPartitions.add(partition);
  }

  /** Returns the first recorded offset of each partition that has one, by partition. */
  List<Long> listOffsets() throws SQLException {
    return database
        .queryStrings(
            "SELECT min(log_offset) FROM start_offsets GROUP BY partition_id ORDER BY partition_id")
        .stream()
        .map(Long::valueOf)
        .toList();
  }

  /** Returns whether a scanned partition has gained an event of {@code streams} below the limit. */
  boolean hasLaterEvent(List<StreamSchema> streams) throws SQLException, InterruptedException {
    long endTime = Long.parseLong(database.queryStrings("FROM time_limit").getFirst());
    try (ResultSet offsets =
        database.openQuery("SELECT partition_id, min(log_offset) FROM start_offsets GROUP BY 1")) {
      while (offsets.next()) {
        for (StreamSchema stream : streams) {
          for (StreamSchema.KeyBinding key : stream.keys()) {
            ScanQuery query =
                ScanQuery.ofEvents(
                    key.entityId(),
                    new EventSelection(stream.id(), 0, endTime),
                    offsets.getLong(2) + 1,
                    ScanQuery.LATEST_OFFSET);
            HistoryScan.Page page = openScan(offsets.getInt(1), query).fetchPage();
            if (page.encodedRows().length > 0 || !page.isLast()) {
              return true;
            }
          }
        }
      }
    }
    return false;
  }

  private HistoryScan openScan(int partition, ScanQuery query) {
    return client.openScan(new PartitionKeys(partition, partitionCount), query, new byte[0]);
  }
}
