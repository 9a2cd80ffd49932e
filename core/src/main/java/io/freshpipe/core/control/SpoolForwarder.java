package io.freshpipe.core.control;

import io.freshpipe.core.rejected.RejectedCommand.AddBatches;
import io.freshpipe.core.rejected.RejectedCommand.Batch;
import io.freshpipe.core.rejected.RejectedResult;
import io.freshpipe.protocol.catalog.Catalog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Moves the records of a node's {@link SpoolFiles} to the store, one file at a time. A file that
 * the store does not take is written to a majority again, which replaces its lost copies.
 */
final class SpoolForwarder {
  static final RecordCodec<AddBatches> CODEC =
      new RecordCodec<>("spooled records", 1, AddBatches.class);

  private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final SpoolFiles files;
  private final SpoolWriter writer;
  private final BiConsumer<AddBatches, Consumer<RejectedResult>> store;
  private final Deque<String> remainingNames = new ArrayDeque<>();
  // The streams of which the store has not taken a batch in this pass over the files.
  private final Set<Integer> refusedStreamIds = new HashSet<>();
  private boolean isBusy;
  private boolean hasKeptFile;
  private long nextPassNanos;

  SpoolForwarder(
      SpoolFiles files,
      SpoolWriter writer,
      BiConsumer<AddBatches, Consumer<RejectedResult>> store) {
    this.files = files;
    this.writer = writer;
    this.store = store;
  }

  /** Offers every file to the store again, without the retry interval. */
  void restartPass() {
    remainingNames.clear();
    hasKeptFile = false;
  }

  void onTick(Catalog catalog, long nowNanos) {
    if (isBusy) {
      return;
    }
    if (remainingNames.isEmpty() && (!hasKeptFile || nowNanos >= nextPassNanos)) {
      hasKeptFile = false;
      refusedStreamIds.clear();
      remainingNames.addAll(files.listIdleNames());
    }
    String name = remainingNames.poll();
    if (name != null) {
      isBusy = true;
      nextPassNanos = nowNanos + RETRY_INTERVAL_NANOS;
      files.readFile(name, contents -> forwardFile(name, contents, catalog), this::keepFile);
    }
  }

  private void forwardFile(String name, byte[] contents, Catalog catalog) {
    List<Batch> batches =
        CODEC.decodeValue(contents).batches().stream()
            .filter(batch -> !catalog.isStreamDropped(batch.streamId()))
            .toList();
    if (batches.isEmpty()) {
      deleteFile(name);
    } else if (batches.stream().map(Batch::streamId).allMatch(refusedStreamIds::contains)) {
      repairFile(contents);
    } else {
      store.accept(
          new AddBatches(batches),
          result -> {
            List<Batch> refusedBatches =
                result instanceof RejectedResult.Added added
                    ? added.refusedIndexes().stream().map(batches::get).toList()
                    : batches;
            refusedBatches.forEach(batch -> refusedStreamIds.add(batch.streamId()));
            if (refusedBatches.isEmpty()) {
              deleteFile(name);
            } else if (refusedBatches.size() == batches.size()) {
              repairFile(contents);
            } else {
              files.writeFile(
                  CODEC.encodeValue(new AddBatches(refusedBatches)),
                  () -> deleteFile(name),
                  this::keepFile);
            }
          });
    }
  }

  private void repairFile(byte[] contents) {
    writer.startWrite(contents, _ -> keepFile());
  }

  private void deleteFile(String name) {
    files.deleteFile(name, () -> isBusy = false, this::keepFile);
  }

  private void keepFile() {
    isBusy = false;
    hasKeptFile = true;
  }
}
