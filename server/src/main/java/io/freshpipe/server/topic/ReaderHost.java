package io.freshpipe.server.topic;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.RowEncoder;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.controller.TopicStoreService;
import io.freshpipe.core.metadata.topic.TopicCommand;
import io.freshpipe.protocol.catalog.PostBackupChanges;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.Barrier;
import io.freshpipe.protocol.message.SourceProgress;
import io.freshpipe.server.format.SchemaPendingException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a reader needs from its node. Every future completes in time, on any thread. */
interface ReaderHost {
  CompletableFuture<TopicStoreService.Result> submitCommand(TopicCommand command);

  CompletableFuture<Barrier> fetchBarrier();

  long getClusterTimeMillis();

  void reportProgress(SourceProgress progress);

  /** Throws {@link SchemaPendingException} if the call must be repeated. */
  EncodedEvent decodeValue(byte[] value);

  /** Like {@link #decodeValue}, for a record or a tombstone of a table's topic. */
  RowDecoder.Row decodeRow(TopicCursor.Entry entry, RowEncoder.TopicOrigin origin);

  /** Starts to fetch the schema that {@link #decodeValue} will need. */
  void prefetchSchema(byte[] value);

  /**
   * Blocks until {@link #decodeValue} follows every command that has succeeded, or throws {@link
   * SchemaPendingException}. It also throws if such a command has replaced the topic.
   */
  void confirmCatalog();

  /**
   * Writes each list in one call of the client, in which no event overtakes a failed one of its
   * key.
   */
  List<CompletableFuture<List<WriteResult>>> writeEvents(List<List<QueuedRecord>> batches);

  /** The future fails unless all records are stored. */
  CompletableFuture<?> storeInvalidRecords(List<QueuedRecord> records);

  /** Returns the stream in the node's current catalog. */
  StreamSchema getCurrentStream();

  /** Returns the stream's entry in the node's current catalog, or null. */
  @Nullable PostBackupChanges findPostBackupChanges();

  /** Returns whether the catalog awaits the end time of the topic's initial load. */
  boolean hasOpenLoad();

  /** Pays for the initial load's work since the last permit, and returns whether more may start. */
  boolean tryTakePermit();

  /** Returns whether {@code partition} has acknowledged a record since the previous call. */
  boolean takeProgressFlag(int partition);
}
