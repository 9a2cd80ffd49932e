package io.freshpipe.client;

import io.freshpipe.protocol.catalog.StreamSchema;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads the rows of one table. Thread-safe. A key's writes from one thread keep their
 * order, and the client's own resend never restores an earlier row.
 */
public final class Table {
  private final FreshpipeClient client;
  private final StreamSchema openedSchema;

  Table(FreshpipeClient client, StreamSchema schema) {
    this.client = client;
    openedSchema = schema;
  }

  /** Replaces whole rows, so that an omitted field becomes null. Results have the same order. */
  public CompletableFuture<List<WriteResult>> writeRows(
      List<? extends Map<String, ? extends @Nullable Object>> rows, WriteOptions options) {
    StreamSchema schema = getSchema();
    RowEncoder encoder = client.newRowEncoder(schema, RowEncoder.createWriteId());
    return writeRecords(
        schema, rows.stream().map(row -> encoder.encodeRow(row, null)).toList(), options);
  }

  public CompletableFuture<List<WriteResult>> writeRows(
      List<? extends Map<String, ? extends @Nullable Object>> rows) {
    return writeRows(rows, WriteOptions.DEFAULT);
  }

  public CompletableFuture<WriteResult> writeRow(Map<String, ? extends @Nullable Object> row) {
    return writeRows(List.of(row)).thenApply(results -> results.get(0));
  }

  /** {@code version} must be present exactly if the table has a {@code version_field}. */
  public CompletableFuture<WriteResult> deleteRow(
      String key, OptionalLong version, WriteOptions options) {
    StreamSchema schema = getSchema();
    EncodedEvent deletion =
        client.newRowEncoder(schema, RowEncoder.createWriteId()).encodeDeletion(key, version, null);
    return writeRecords(schema, List.of(deletion), options).thenApply(results -> results.get(0));
  }

  public CompletableFuture<WriteResult> deleteRow(String key) {
    return deleteRow(key, OptionalLong.empty(), WriteOptions.DEFAULT);
  }

  public CompletableFuture<WriteResult> deleteRow(String key, long version) {
    return deleteRow(key, OptionalLong.of(version), WriteOptions.DEFAULT);
  }

  /** Returns the read of a row, for a decision that also reads views. */
  public KeyRead createRead(@Nullable String key) {
    return new KeyRead(openedSchema.name(), key);
  }

  /** Reads one row. Its fields are the result's features; see {@link ReadResult#exists}. */
  public CompletableFuture<ReadResult> readRow(String key, ReadOptions options) {
    return client
        .read(List.of(createRead(key)), options)
        .thenApply(context -> context.results().get(0));
  }

  public CompletableFuture<ReadResult> readRow(String key) {
    return readRow(key, ReadOptions.DEFAULT);
  }

  private CompletableFuture<List<WriteResult>> writeRecords(
      StreamSchema schema, List<EncodedEvent> records, WriteOptions options) {
    return client
        .write(records, options)
        .thenApply(results -> RowEncoder.rejectLateRows(schema, records, results));
  }

  /** The table may have been dropped and defined again. */
  private StreamSchema getSchema() {
    return Objects.requireNonNullElse(
        client.getRoutingTable().catalog().findTable(openedSchema.name()), openedSchema);
  }
}
