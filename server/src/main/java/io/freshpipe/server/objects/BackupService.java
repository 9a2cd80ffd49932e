package io.freshpipe.server.objects;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.controller.TopicStoreService;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.topic.TopicCommand;
import io.freshpipe.core.metadata.topic.TopicKey;
import io.freshpipe.core.metadata.topic.TopicState;
import io.freshpipe.core.operations.backup.BackupRepository;
import io.freshpipe.core.operations.backup.BackupWriter;
import io.freshpipe.core.operations.backup.RequestRunner;
import io.freshpipe.core.operations.backup.TailRepairer;
import io.freshpipe.core.operations.backup.UploadHistory;
import io.freshpipe.core.operations.rejected.RejectedStore;
import io.freshpipe.core.storage.objects.AcceptedLosses;
import io.freshpipe.core.storage.objects.ClusterKey;
import io.freshpipe.core.storage.objects.IdentifiedStore;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.server.gateway.NodeGateway;
import io.freshpipe.server.process.FatalErrors;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the backup commands on a thread of its own. One node also stores the positions of Kafka
 * topics, which {@code latest} needs.
 */
public final class BackupService {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupService.class);
  private static final long TIMEOUT_SECONDS = 20;
  private static final long RETRY_DELAY_MILLIS = 250;
  private static final long POSITION_INTERVAL_SECONDS = 2;
  private static final int POSITIONS_PER_DELETION = 30;

  private final int nodeId;
  private final ObjectStore store;
  private final NodeGateway gateway;
  private final Supplier<@Nullable ClusterMetadata> metadataSource;
  private final FreshpipeClient client;
  private final RequestRunner runner = new ConcurrentRequests();
  private final BackupRepository repository;
  private final Executor commands =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("backup", true));
  private final Executor listings =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("backup-list", true));
  private final InvalidRecordCopier invalidRecords;
  private long positionCount;

  public BackupService(
      int nodeId,
      ObjectStore store,
      NodeGateway gateway,
      Supplier<@Nullable ClusterMetadata> metadataSource,
      FreshpipeClient client) {
    this.nodeId = nodeId;
    this.store = store;
    this.gateway = gateway;
    this.metadataSource = metadataSource;
    this.client = client;
    repository = new BackupRepository(store, runner, System::currentTimeMillis);
    invalidRecords = new InvalidRecordCopier(store, gateway::submitRejectedCommand);
  }

  /** Starts the periodic work, which one node of the cluster does at a time. */
  public void startMaintenance(long repairIntervalNanos) {
    startThread(
        "backup-positions",
        TimeUnit.SECONDS.toNanos(POSITION_INTERVAL_SECONDS),
        this::uploadPositions);
    startThread(
        "backup-repairs",
        repairIntervalNanos,
        metadata -> new TailRepairer(store, runner).repairBackups(metadata.history(), readTime()));
  }

  private interface Maintenance {
    void run(ClusterMetadata metadata) throws IOException;
  }

  private void startThread(String name, long intervalNanos, Maintenance maintenance) {
    FatalErrors.startThread(
        name,
        FatalErrors::haltProcess,
        () -> {
          while (true) {
            LockSupport.parkNanos(intervalNanos);
            try {
              ClusterMetadata metadata = metadataSource.get();
              if (metadata != null && isResponsible(metadata)) {
                maintenance.run(metadata);
              }
            } catch (IOException | CompletionException e) {
              LOGGER.debug("The step of {} failed: {}", name, e.toString());
            }
          }
        });
  }

  public CompletableFuture<BackupRepository.Summary> createBackup() {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    return submitCommand(
        () -> {
          BackupWriter.Start start = readStart(deadlineNanos);
          BackupWriter writer = new BackupWriter(store, runner, start);
          try {
            return retryUntil(
                deadlineNanos,
                () -> {
                  writer.writeBackup();
                  return new BackupRepository.Summary(
                      ObjectKey.formatId(start.id()),
                      BackupRepository.State.COMPLETE,
                      start.timeMillis(),
                      null);
                });
          } catch (IOException | RuntimeException e) {
            try {
              writer.recordFailure();
            } catch (IOException suppressed) {
              e.addSuppressed(suppressed);
            }
            throw e;
          }
        });
  }

  public CompletableFuture<List<BackupRepository.Summary>> listBackups() {
    return submitOperation(repository::listBackups, listings);
  }

  public CompletableFuture<String> deleteBackup(String id, boolean isForced) {
    return submitCommand(
        () -> {
          repository.deleteBackup(id, confirmMetadata().history(), isForced);
          return id;
        });
  }

  /** See {@link AcceptedLosses#isUnknownSegment}. It does not wait for a running command. */
  public CompletableFuture<Boolean> isUnknownSegment(String objectKey) {
    return submitOperation(
        () -> {
          ClusterMetadata metadata = confirmMetadata();
          return AcceptedLosses.isUnknownSegment(
              store, metadata.history(), metadata.getPartitionCount(), objectKey);
        },
        Thread::startVirtualThread);
  }

  /**
   * Stores {@code erasures} outside the backups, with the ids of their future-dated events. It does
   * not wait for a running command.
   *
   * @param keys the requested key of each erasure
   */
  public CompletableFuture<Void> storeErasures(List<Erasure> erasures, List<String> keys) {
    return new ErasureUploader(store, client, metadataSource).storeErasures(erasures, keys);
  }

  private interface Operation<T> {
    T run() throws IOException;
  }

  private <T> CompletableFuture<T> submitCommand(Operation<T> command) {
    return submitOperation(command, commands);
  }

  private static <T> CompletableFuture<T> submitOperation(Operation<T> command, Executor executor) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return command.run();
          } catch (IOException e) {
            throw new CompletionException(e);
          }
        },
        executor);
  }

  private static <T> T retryUntil(long deadlineNanos, Operation<T> operation) throws IOException {
    while (true) {
      try {
        return operation.run();
      } catch (BackupWriter.ConcurrentChangeException e) {
        throw e;
      } catch (IOException e) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(
              "no backup was made within " + TIMEOUT_SECONDS + " s: " + e.getMessage(), e);
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_DELAY_MILLIS));
      }
    }
  }

  private BackupWriter.Start readStart(long deadlineNanos) throws IOException {
    long timeMillis = retryUntil(deadlineNanos, this::readTime);
    ClusterMetadata metadata = retryUntil(deadlineNanos, this::confirmMetadata);
    List<TopicState> topics = retryUntil(deadlineNanos, () -> readTopics(metadata));
    RejectedStore records = retryUntil(deadlineNanos, () -> invalidRecords.readRecords(metadata));
    long startNanos = System.nanoTime();
    List<Long> offsets =
        runner.runRequests(
            IntStream.range(0, metadata.getPartitionCount()).boxed().toList(),
            partition -> retryUntil(deadlineNanos, () -> readOffset(partition, startNanos)));
    return new BackupWriter.Start(
        new HistoryId(TimeUnit.MILLISECONDS.toSeconds(timeMillis), new SecureRandom().nextLong()),
        timeMillis,
        metadata,
        topics,
        offsets,
        records);
  }

  /**
   * Returns an offset that is proven after {@code startNanos}, by two clocks, since one may have
   * been suspended.
   */
  private long readOffset(int partition, long startNanos) throws IOException {
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    LongSummaryStatistics offsets =
        client.inspectPartition(partition).join().stream()
            .flatMap(replica -> Stream.ofNullable(replica.status()))
            .map(status -> status.watermarks().getFirst())
            .filter(
                watermark -> watermark.ageMillis() >= 0 && watermark.ageMillis() < elapsedMillis)
            .mapToLong(Response.StageWatermark::offset)
            .summaryStatistics();
    if (offsets.getCount() < 2) {
      throw new IOException(
          "fewer than two replicas of partition " + partition + " have a fresh watermark");
    }
    return offsets.getMax();
  }

  private ClusterMetadata confirmMetadata() throws IOException {
    ClusterMetadata metadata = gateway.hasCurrentCatalog().join() ? metadataSource.get() : null;
    if (metadata == null) {
      throw new IOException("this node cannot confirm that its metadata is current");
    }
    if (metadata.lacksStoreId()) {
      IdentifiedStore.checkWriteAccess(store);
      throw IdentifiedStore.explainMissingId(store);
    }
    return metadata;
  }

  private long readTime() throws IOException {
    long timeMillis = gateway.getTrustedTimeMillis().join();
    if (timeMillis == 0) {
      throw new IOException("this node does not know the cluster time");
    }
    return timeMillis;
  }

  private List<TopicState> readTopics(ClusterMetadata metadata) throws IOException {
    List<TopicState> topics = new ArrayList<>();
    for (StreamSchema stream : metadata.catalog().streams()) {
      if (stream.getTopic().hasReader()) {
        TopicStoreService.Result result =
            gateway.submitTopicCommand(new TopicCommand.Load(TopicKey.of(stream))).join();
        if (!result.isCommitted()) {
          throw new IOException("no leader of the metadata group answered in time");
        }
        Stream.ofNullable(result.state()).forEach(topics::add);
      }
    }
    return topics;
  }

  private boolean isResponsible(ClusterMetadata metadata) {
    return UploadHistory.hasOwnId(metadata.history())
        && metadata.getPlacement(0).hosts().contains(nodeId)
        && client.inspectPartition(0).join().stream()
            .anyMatch(replica -> replica.status() != null && replica.status().leaderId() == nodeId);
  }

  private void uploadPositions(ClusterMetadata metadata) throws IOException {
    List<TopicState> topics = readTopics(metadata);
    long timeMillis = readTime();
    UploadHistory.writePositions(store, metadata.history(), topics, timeMillis);
    invalidRecords.updateCopy(metadata, timeMillis);
    if (positionCount++ % POSITIONS_PER_DELETION == 0) {
      UploadHistory.deleteOutdatedObjects(store, metadata.history(), timeMillis);
      if (metadata.catalog().getErasureProgress().batchId() > 0) {
        ClusterKey.deleteInvalidRecordVersions(store);
      }
    }
  }
}
