package io.freshpipe.server.objects;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.HistoryScan;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.storage.objects.ErasureOwners;
import io.freshpipe.core.storage.objects.StoredErasures;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ErasedEvents;
import io.freshpipe.protocol.catalog.Erasure;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores erasures outside the backups, with the ids of their future-dated events. Thread-safe. */
final class ErasureUploader {
  private static final Logger LOGGER = LoggerFactory.getLogger(ErasureUploader.class);
  private static final long TIMEOUT_SECONDS = 20;
  private static final long RETRY_DELAY_MILLIS = 250;
  private static final int MAX_CONCURRENT_ERASURES = 32;

  private final ObjectStore store;
  private final FreshpipeClient client;
  private final Supplier<@Nullable ClusterMetadata> metadataSource;

  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private interface Scan {
    void run(Catalog catalog, int partitionCount) throws IOException, InterruptedException;
  }

  ErasureUploader(
      ObjectStore store,
      FreshpipeClient client,
      Supplier<@Nullable ClusterMetadata> metadataSource) {
    this.store = store;
    this.client = client;
    this.metadataSource = metadataSource;
  }

  /** Stores the erasures of one command first, since their scans may wait for slack. */
  CompletableFuture<Void> storeErasures(List<Erasure> erasures, List<String> keys) {
    FutureEventReader reader = new FutureEventReader(client, erasures, keys);
    return runSteps(erasures.size(), index -> () -> storeErasure(erasures.get(index)))
        .thenCompose(_ -> runStep(() -> runScan(erasures.getLast(), reader::readRekeyingStreams)))
        .thenCompose(
            _ ->
                runSteps(
                    erasures.size(),
                    index -> () -> storeEvents(erasures.get(index), index, reader)));
  }

  private void storeErasure(Erasure erasure) throws IOException {
    ErasureOwners.writeOwner(store, erasure, getMetadata().history());
    StoredErasures.writeErasure(store, erasure);
  }

  private void storeEvents(Erasure erasure, int index, FutureEventReader reader)
      throws IOException, InterruptedException {
    runScan(
        erasure,
        (catalog, partitionCount) -> {
          ErasedEvents events = reader.readEvents(index, catalog, partitionCount);
          if (!events.idHashes().isEmpty()) {
            StoredErasures.writeEvents(store, erasure, events);
          }
        });
  }

  /** Repeats {@code scan} until it succeeds, or the leaders have stored the ids for a batch. */
  private void runScan(Erasure erasure, Scan scan) throws IOException, InterruptedException {
    while (true) {
      ClusterMetadata metadata = getMetadata();
      if (metadata.catalog().getErasures().getResendFilter().collectedId() >= erasure.id()) {
        return;
      }
      try {
        scan.run(metadata.catalog(), metadata.getPartitionCount());
        return;
      } catch (HistoryScan.ScanException e) {
        LOGGER.debug("The scan for erasure {} failed: {}", erasure.id(), e.toString());
        Thread.sleep(RETRY_DELAY_MILLIS);
      }
    }
  }

  private ClusterMetadata getMetadata() {
    return Objects.requireNonNull(metadataSource.get());
  }

  private static CompletableFuture<Void> runSteps(int stepCount, IntFunction<Step> stepFactory) {
    CompletableFuture<?>[] chains = new CompletableFuture<?>[MAX_CONCURRENT_ERASURES];
    Arrays.fill(chains, CompletableFuture.completedFuture(null));
    for (int index = 0; index < stepCount; index++) {
      Step step = stepFactory.apply(index);
      chains[index % chains.length] = chains[index % chains.length].thenCompose(_ -> runStep(step));
    }
    return CompletableFuture.allOf(chains);
  }

  private static CompletableFuture<Void> runStep(Step step) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    Thread thread =
        Thread.startVirtualThread(
            () -> {
              try {
                step.run();
                result.complete(null);
              } catch (IOException | InterruptedException | RuntimeException e) {
                result.completeExceptionally(e);
              }
            });
    CompletableFuture.delayedExecutor(TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .execute(
            () -> {
              if (result.completeExceptionally(
                  new IOException("no answer within " + TIMEOUT_SECONDS + " s"))) {
                thread.interrupt();
              }
            });
    return result;
  }
}
