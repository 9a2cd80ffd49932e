package io.freshpipe.server.objects;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.operations.backup.StoredInvalidRecords;
import io.freshpipe.core.operations.rejected.RejectedCommand;
import io.freshpipe.core.operations.rejected.RejectedResult;
import io.freshpipe.core.operations.rejected.RejectedStore;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.rejected.RejectedEntry;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Copies the {@link RejectedStore} out of the metadata group. Methods block. */
final class InvalidRecordCopier {
  private final ObjectStore store;
  private final Function<RejectedCommand, CompletableFuture<RejectedResult>> commandSink;

  // What this node has last stored for the continuous upload.
  private @Nullable List<RejectedStore.Usage> storedUsages;

  InvalidRecordCopier(
      ObjectStore store, Function<RejectedCommand, CompletableFuture<RejectedResult>> commandSink) {
    this.store = store;
    this.commandSink = commandSink;
  }

  RejectedStore readRecords(ClusterMetadata metadata) throws IOException {
    RejectedStore records = new RejectedStore();
    for (StreamSchema stream : metadata.catalog().streams()) {
      List<RejectedEntry> entries = readPage(stream.id(), 0).entries();
      while (!entries.isEmpty()) {
        entries.forEach(entry -> records.addEntry(stream.id(), entry));
        entries = readPage(stream.id(), entries.getLast().id()).entries();
      }
    }
    return records;
  }

  /** Updates the copy of the continuous upload, if it is outdated. Only one thread calls this. */
  void updateCopy(ClusterMetadata metadata, long timeMillis) throws IOException {
    // Records are only ever removed.
    if (storedUsages != null && (storedUsages.isEmpty() || isCopyCurrent(storedUsages, metadata))) {
      return;
    }
    RejectedStore records = readRecords(metadata);
    StoredInvalidRecords.replaceRecords(store, metadata.history(), records, timeMillis);
    storedUsages = records.listUsages();
  }

  private boolean isCopyCurrent(List<RejectedStore.Usage> usages, ClusterMetadata metadata)
      throws IOException {
    for (RejectedStore.Usage usage : usages) {
      if (!readPage(usage.streamId(), usage.lastId()).usage().equals(usage)) {
        return false;
      }
    }
    return StoredInvalidRecords.findNewestKey(store, metadata.history()) != null;
  }

  private RejectedResult.Page readPage(int streamId, long afterId) throws IOException {
    if (commandSink.apply(new RejectedCommand.ListEntries(streamId, afterId)).join()
        instanceof RejectedResult.Page page) {
      return page;
    }
    throw new IOException("no leader of the metadata group answered in time");
  }
}
