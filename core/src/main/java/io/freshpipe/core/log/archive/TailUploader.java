package io.freshpipe.core.log.archive;

import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.log.state.BatchSnapshot;
import io.freshpipe.core.log.state.LogHost;
import io.freshpipe.core.storage.objects.ClusterKey;
import io.freshpipe.core.storage.objects.Envelope;
import io.freshpipe.core.storage.objects.LogTail;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.core.storage.objects.StoredMetadata;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.record.RecordBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uploads the new entries of all partitions that a shard leads as one {@link LogTail}, so that the
 * number of requests does not grow with the partitions. Event loop only, unless a method says
 * otherwise.
 */
public final class TailUploader {
  private static final Logger LOGGER = LoggerFactory.getLogger(TailUploader.class);
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long PROBLEM_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MAX_CHUNK_BYTES = 2 << 20;
  private static final long MAX_TAIL_BYTES = 8 << 20;

  private final LogHost host;
  private final ObjectStorage storage;
  private final Supplier<@Nullable StoredMetadata> metadataSource;
  private final Function<byte[], StoredMetadata> metadataDecoder;
  private final long writerId;
  // The offset up to which each log is in a tail, least recently uploaded first.
  private final LinkedHashMap<ArchivedLog, Long> uploadedOffsets = new LinkedHashMap<>();
  private final List<UploadedChunk> uploadedChunks = new ArrayList<>();
  private volatile @Nullable StoredMetadata storedMetadata;
  private HistoryId historyId = HistoryId.INITIAL;
  private boolean isUploading;
  private long uploadCount;
  private long resetCount;
  private long nextCheckNanos;
  private long nextUploadNanos;
  private long nextWarningNanos;
  private long failingSinceNanos = Long.MAX_VALUE;
  private String lastFailure = "";
  private final Map<ArchivedLog, String> collectionProblems = new HashMap<>();

  private record UploadedChunk(ObjectKey key, ArchivedLog log, long throughOffset) {}

  private record UploadResult(ObjectKey key, boolean hasLostObjects) {}

  public TailUploader(
      LogHost host,
      ObjectStorage storage,
      Supplier<@Nullable StoredMetadata> metadataSource,
      Function<byte[], StoredMetadata> metadataDecoder) {
    this.metadataDecoder = metadataDecoder;
    this.host = host;
    this.storage = storage;
    this.metadataSource = metadataSource;
    writerId = host.getRuntime().random().nextLong(1L << 56);
  }

  ObjectStorage getStorage() {
    return storage;
  }

  Function<byte[], StoredMetadata> getMetadataDecoder() {
    return metadataDecoder;
  }

  void addLog(ArchivedLog log) {
    uploadedOffsets.put(log, 0L);
  }

  void removeLog(ArchivedLog log) {
    uploadedOffsets.remove(log);
    collectionProblems.remove(log);
    uploadedChunks.removeIf(chunk -> chunk.log().equals(log));
  }

  /** Uploads the metadata and the entries again, since the store has lost objects. */
  void forgetUploads() {
    resetCount++;
    storedMetadata = null;
    uploadedChunks.clear();
    uploadedOffsets.replaceAll((_, _) -> 0L);
  }

  /** Returns null while the history id may change, or a log may have records of a newer catalog. */
  @Nullable StoredMetadata findCurrentMetadata() {
    return host.getLocalHistory().allowsWrites() && !host.hasNewerMetadataSince(0)
        ? metadataSource.get()
        : null;
  }

  /**
   * Writes {@code metadata} unless the store has its catalog, and returns the stored version. A
   * worker calls it.
   */
  long storeMetadata(StoredMetadata metadata) throws IOException {
    StoredMetadata stored = storedMetadata;
    if (stored == null
        || !stored.history().equals(metadata.history())
        || stored.partitionCount() != metadata.partitionCount()
        || stored.featureLevel() != metadata.featureLevel()
        || !Objects.equals(stored.storeId(), metadata.storeId())
        || !stored.catalog().equals(metadata.catalog())) {
      metadata.writeObject(storage.store());
      storedMetadata = metadata;
      return metadata.version();
    }
    return stored.version();
  }

  long getFailureNanos() {
    return Math.max(0, host.getNowNanos() - failingSinceNanos);
  }

  /** Returns why the store lacks data of a partition that this shard leads, or null. */
  public @Nullable String findProblem() {
    for (ArchivedLog log : uploadedOffsets.keySet()) {
      RaftGroup group = log.getGroup();
      if (group.isLeader()) {
        if (getFailureNanos() >= PROBLEM_DELAY_NANOS) {
          return "uploads to the object store fail, so backups fail and erasures wait: "
              + lastFailure;
        }
        List<StoredObject> damaged =
            log.getHistory()
                .getDamagedObjects()
                .listObjects(log.getManifests().getManifest(group.getCommitIndex()));
        if (!damaged.isEmpty()) {
          return "object %s is missing or corrupt; backups fail, and erasures and splits wait, until it is put back or repaired, its events have expired or are dropped, or 'accept-loss --object' gives them up"
              .formatted(damaged.getFirst().formatKey(group.getGroupId()));
        }
        if (collectionProblems.containsKey(log)) {
          return "%s; no object is deleted, and erasures wait, until it is put back or its backup is deleted"
              .formatted(collectionProblems.get(log));
        }
      }
    }
    return null;
  }

  /** Records the corrupt object that has failed the last collection of {@code log}, or null. */
  void setCollectionProblem(ArchivedLog log, @Nullable String problem) {
    collectionProblems.compute(log, (_, _) -> problem);
  }

  void logFailure(Exception cause) {
    if (host.getNowNanos() >= nextWarningNanos) {
      nextWarningNanos = host.getNowNanos() + WARNING_INTERVAL_NANOS;
      LOGGER.warn("Work on the object store failed, and will be retried: {}", cause.toString());
    }
  }

  void uploadIfDue(long nowNanos) {
    if (isUploading || nowNanos < nextUploadNanos) {
      return;
    }
    StoredMetadata metadata = findCurrentMetadata();
    if (metadata == null) {
      return;
    }
    // A recorded loss invalidates the earlier ids, and with them their tails.
    if (!metadata.history().isValid(historyId)) {
      forgetUploads();
    }
    historyId = metadata.history().getCurrentId();
    nextUploadNanos = nowNanos + INTERVAL_NANOS;
    Map<ArchivedLog, LogTail.Input> inputs = collectInputs(nowNanos);
    if (!inputs.isEmpty()) {
      startUpload(inputs, metadata);
    }
  }

  private Map<ArchivedLog, LogTail.Input> collectInputs(long nowNanos) {
    Map<ArchivedLog, LogTail.Input> inputs = new LinkedHashMap<>();
    long totalBytes = 0;
    for (Map.Entry<ArchivedLog, Long> entry : uploadedOffsets.entrySet()) {
      ArchivedLog log = entry.getKey();
      RaftGroup group = log.getGroup();
      IndexedWatermark mark = log.getMark();
      if (totalBytes >= MAX_TAIL_BYTES) {
        nextUploadNanos = nowNanos;
      } else if (group.isLeader() && mark.watermark().hasProof() && log.canUploadTail()) {
        long afterOffset = Math.max(entry.getValue(), log.getSnapshotWatermark().getOffset());
        long afterIndex =
            Math.min(mark.index(), BatchSnapshot.findConsumedIndex(group, afterOffset));
        long throughIndex = mark.index();
        while (throughIndex > afterIndex + 1
            && group.getBytesBetween(afterIndex, throughIndex) > MAX_CHUNK_BYTES) {
          throughIndex = (afterIndex + throughIndex) / 2;
          nextUploadNanos = nowNanos;
        }
        totalBytes += group.getBytesBetween(afterIndex, throughIndex);
        List<RecordBatch> batches = log.collectBatches(afterOffset, throughIndex);
        while (batches.isEmpty() && throughIndex < mark.index()) {
          batches = log.collectBatches(afterOffset, ++throughIndex);
        }
        long completeTime =
            throughIndex < mark.index()
                ? 0
                : Math.max(
                    0,
                    host.getTrustedTimeMillis()
                        - mark.watermark().computeAgeMillis(host.getNowNanos()));
        inputs.put(
            log,
            new LogTail.Input(
                group.getGroupId(),
                afterOffset,
                batches.isEmpty() ? afterOffset : batches.getLast().getLastOffset(),
                completeTime,
                batches));
      }
    }
    return inputs;
  }

  private void startUpload(Map<ArchivedLog, LogTail.Input> inputs, StoredMetadata metadata) {
    List<LogTail.Input> sorted =
        inputs.values().stream().sorted(Comparator.comparingInt(LogTail.Input::partition)).toList();
    long sequence = ++uploadCount;
    long startResetCount = resetCount;
    boolean isCheckDue = host.getNowNanos() >= nextCheckNanos;
    if (isCheckDue) {
      nextCheckNanos = host.getNowNanos() + CHECK_INTERVAL_NANOS;
      uploadedChunks.removeIf(TailUploader::isSealed);
    }
    List<ObjectKey> requiredTails =
        isCheckDue
            ? uploadedChunks.stream().map(UploadedChunk::key).distinct().toList()
            : List.of();
    isUploading = true;
    host.getScheduler()
        .submitTask(
            WorkClass.STORE_REQUEST,
            TaskExecutor.URGENT_JOB_ID,
            () -> {
              long version = storeMetadata(metadata);
              ObjectKey key =
                  new ObjectKey(
                      ObjectKey.Kind.TAILS,
                      sorted.getFirst().partition(),
                      metadata.history().getCurrentId(),
                      writerId,
                      sequence,
                      version);
              storage.store().writeObject(key.format(), LogTail.encodeTail(sorted));
              return new UploadResult(
                  key, isCheckDue && !(hasMetadata(metadata, version) && hasTails(requiredTails)));
            },
            result -> {
              isUploading = false;
              failingSinceNanos = Long.MAX_VALUE;
              if (result.hasLostObjects()) {
                LOGGER.warn("The object store lacks metadata or a tail, which is uploaded again");
                forgetUploads();
              }
              inputs.forEach(
                  (log, input) -> {
                    if (resetCount == startResetCount && uploadedOffsets.containsKey(log)) {
                      uploadedOffsets.putLast(log, input.throughOffset());
                      if (!input.batches().isEmpty()) {
                        uploadedChunks.add(
                            new UploadedChunk(result.key(), log, input.throughOffset()));
                      }
                    }
                  });
            },
            cause -> {
              isUploading = false;
              nextUploadNanos = host.getNowNanos() + INTERVAL_NANOS;
              failingSinceNanos = Math.min(failingSinceNanos, host.getNowNanos());
              lastFailure = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
              logFailure(cause);
            });
  }

  /**
   * Returns whether a segment has the records of {@code chunk}, and so replaces it in the store.
   */
  private static boolean isSealed(UploadedChunk chunk) {
    ArchivedLog log = chunk.log();
    return chunk.throughOffset()
        <= Math.max(
            log.getSnapshotWatermark().getOffset(),
            log.getManifests().getManifest(log.getGroup().getCommitIndex()).getLastOffset());
  }

  /** A worker calls it. */
  private boolean hasMetadata(StoredMetadata metadata, long minVersion) throws IOException {
    for (ClusterKey key :
        ClusterKey.listKeys(storage.store(), ClusterKey.Kind.METADATA).reversed()) {
      if (metadata.history().isValid(key.owner()) && key.number() >= minVersion) {
        try {
          Envelope.readContents(storage.store(), key.format());
          return true;
        } catch (MalformedDataException | ObjectStore.MissingObjectException _) {
          return false;
        }
      }
    }
    return false;
  }

  /** A worker calls it. */
  private boolean hasTails(List<ObjectKey> keys) throws IOException {
    Set<ObjectKey> storedKeys = new HashSet<>();
    for (int partition : keys.stream().map(ObjectKey::partition).distinct().toList()) {
      storedKeys.addAll(ObjectKey.listKeys(storage.store(), ObjectKey.Kind.TAILS, partition));
    }
    return storedKeys.containsAll(keys);
  }
}
