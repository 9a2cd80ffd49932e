package io.freshpipe.core.operations.backup;

import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.compute.pipeline.RetentionChange;
import io.freshpipe.core.log.state.SnapshotStateCodec;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataCodec;
import io.freshpipe.core.metadata.restore.LogStart;
import io.freshpipe.core.metadata.topic.LaterTopics;
import io.freshpipe.core.metadata.topic.TopicKey;
import io.freshpipe.core.metadata.topic.TopicState;
import io.freshpipe.core.metadata.topic.TopicStore;
import io.freshpipe.core.operations.rejected.RejectedStore;
import io.freshpipe.core.operations.rekey.RekeyStates;
import io.freshpipe.core.storage.history.OfflineHistory;
import io.freshpipe.core.storage.objects.ClusterKey;
import io.freshpipe.core.storage.objects.LogTail;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.core.storage.objects.ObjectManifest;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamTopic;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.record.RecordBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The state from which empty nodes found a restored cluster. They download the segments once they
 * run.
 *
 * @param logs by partition
 * @param completeTime the logs have every event that was acknowledged before this cluster time. A
 *     later one may be there for only some of its keys.
 * @param invalidRecordsKey that of the {@link StoredInvalidRecords}, or null if there are none
 * @param storedCatalog the catalog without later retentions, which decides whether a repair counts
 */
public record RestorePoint(
    ObjectStore store,
    ClusterMetadata metadata,
    List<TopicState> topics,
    List<StoredLog> logs,
    long completeTime,
    @Nullable ClusterKey invalidRecordsKey,
    Catalog storedCatalog) {
  private static final long SEGMENT_INPUT_BYTES = 8 << 20;

  public RestorePoint(
      ObjectStore store,
      ClusterMetadata metadata,
      List<TopicState> topics,
      List<StoredLog> logs,
      long completeTime,
      @Nullable ClusterKey invalidRecordsKey) {
    this(store, metadata, topics, logs, completeTime, invalidRecordsKey, metadata.catalog());
  }

  /** Returns the restored metadata on the nodes of {@code founding}, with one history id. */
  public ClusterMetadata createMetadata(ClusterMetadata founding, long historyNonce) {
    return RekeyStates.reopenRekeys(metadata, completeTime).moveToNodes(founding, historyNonce);
  }

  /**
   * Returns the id from which each {@link RestoreAttempt} derives its own. It has a hash of the
   * restored state, so nodes that restored different states refuse each other.
   */
  HistoryId computeStateId() {
    ByteWriter state = new ByteWriter();
    state.writeBytes(
        TopicStore.encodeSnapshot(listTopicStates(), MetadataCodec.encodeMetadata(metadata)));
    if (invalidRecordsKey != null) {
      state.writeString(invalidRecordsKey.format());
    }
    return hashState(state);
  }

  /** Appends each log's last offset to {@code state}, and returns an id with the hash of that. */
  HistoryId hashState(ByteWriter state) {
    logs.forEach(log -> state.writeVarLong(log.getLastOffset()));
    return new HistoryId(
        metadata.version() + 1,
        UUID.nameUUIDFromBytes(state.toByteArray()).getMostSignificantBits());
  }

  /**
   * Raises the horizons to those of the repairs that the logs need. A replacement may lack earlier
   * events, so no other segment's may count either, as they would under a longer retention.
   */
  RestorePoint withRepairHorizons(RequestRunner runner) throws IOException {
    Set<Integer> repairedPartitions =
        ObjectKey.listKeys(store, ObjectKey.Kind.REPAIRS).stream()
            .map(ObjectKey::partition)
            .collect(Collectors.toSet());
    List<Map<Integer, Long>> horizons =
        runner.runRequests(
            logs.stream()
                .map(StoredLog::manifestKey)
                .filter(key -> repairedPartitions.contains(key.partition()))
                .toList(),
            this::readRepairHorizons);
    List<StreamSchema> streams =
        metadata.catalog().streams().stream()
            .map(
                stream ->
                    stream.withRetentionHorizon(
                        horizons.stream()
                            .mapToLong(byStreamId -> byStreamId.getOrDefault(stream.id(), 0L))
                            .reduce(stream.retentionHorizon(), Math::max)))
            .toList();
    return withChanges(metadata.catalog().withStreams(streams), topics);
  }

  private Map<Integer, Long> readRepairHorizons(ObjectKey manifestKey) throws IOException {
    StoredSegments segments =
        new StoredSegments(store, manifestKey.partition(), StoredSegments.Check.SUSPECTS);
    segments.resolveManifest(
        ObjectManifest.readObject(store, manifestKey), metadata.withCatalog(storedCatalog));
    return segments.getRepairHorizonsByStreamId();
  }

  /**
   * Adopts each retention that {@code later}, a newer catalog of the source, has extended. The
   * former one would expire events before an operator could repeat that {@code apply}.
   */
  RestorePoint withRetentionsOf(Catalog later) {
    Catalog catalog = metadata.catalog();
    List<StreamSchema> streams =
        catalog.streams().stream()
            .map(stream -> extendRetention(stream, selectOwnStreams(later).findStream(stream.id())))
            .toList();
    return withChanges(metadata.catalog().withStreams(streams), topics);
  }

  /** A cluster that was restored from an earlier backup gives the same ids to other streams. */
  private Catalog selectOwnStreams(Catalog later) {
    return Catalog.EMPTY.withStreams(
        later.streams().stream()
            .filter(
                stream -> {
                  StreamSchema own = metadata.catalog().findStream(stream.id());
                  return own == null || own.name().equals(stream.name());
                })
            .toList());
  }

  RestorePoint withChanges(Catalog catalog, List<TopicState> newTopics) {
    return new RestorePoint(
        store,
        metadata.withCatalog(catalog),
        newTopics,
        logs,
        completeTime,
        invalidRecordsKey,
        storedCatalog);
  }

  private StreamSchema extendRetention(StreamSchema stream, @Nullable StreamSchema later) {
    return later == null
        ? stream
        : RetentionChange.adoptRetention(stream, later, metadata.catalog(), completeTime);
  }

  /** Records what {@code laterCatalogs} have changed in the streams that read a topic. */
  RestorePoint withTopicChangesOf(List<Catalog> laterCatalogs) {
    return withChanges(
        LaterTopics.recordChanges(metadata.catalog(), laterCatalogs, completeTime), topics);
  }

  /** Writes the files of one replica, and returns the state of its log's snapshot. */
  public byte[] restoreGroup(FileStore files, ClusterMetadata restored, int groupId)
      throws IOException {
    if (groupId == ClusterMetadata.METADATA_GROUP) {
      return TopicStore.encodeSnapshot(
          addMissingStates(listTopicStates(), StreamTopic.Start.EARLIEST, TopicState::createUnread),
          readInvalidRecords().encodeSnapshot(MetadataCodec.encodeMetadata(restored)));
    }
    StoredLog log = logs.get(groupId);
    ObjectManifest manifest = readManifest(log.manifestKey());
    Watermark end;
    if (manifest.getLastOffset() > log.getLastOffset()) {
      StoredObject last = manifest.objects().getLast();
      manifest = new ObjectManifest(manifest.objects().subList(0, manifest.objects().size() - 1));
      OfflineHistory.copyOffsets(
          files, store, groupId, logs.size(), last, manifest.getLastOffset(), log.getLastOffset());
      end = new Watermark(log.getLastOffset(), last.maxLogAppendTime(), Watermark.NO_PROOF);
    } else {
      end = sealChunks(files, log, manifest);
    }
    return SnapshotStateCodec.encodeState(new IndexedWatermark(0, end), LogStart.NONE, manifest);
  }

  /**
   * Throws if {@link #restoreGroup} would miss a segment of {@code log}, or a suspect is corrupt.
   */
  StoredLog checkListings(StoredLog log, Set<ObjectKey> suspectKeys) throws IOException {
    for (LogTail.Chunk chunk : log.chunks()) {
      if (suspectKeys.contains(chunk.key().withKind(ObjectKey.Kind.SUSPECTS))) {
        chunk.readBatches(store);
      }
    }
    ObjectKey key = log.manifestKey();
    try {
      readManifest(key);
    } catch (ObjectStore.MissingObjectException e) {
      // A running cluster replaces its manifests.
      ObjectKey newest =
          ObjectKey.findNewest(
              ObjectKey.listKeys(store, key.kind(), key.partition()), metadata.history());
      if (newest == null) {
        throw e;
      }
      readManifest(newest);
    }
    return log;
  }

  /** Compares the checksums of all that {@code log} needs, and returns its size in bytes. */
  long verifyContents(StoredLog log) throws IOException {
    ObjectKey key = log.manifestKey();
    ObjectManifest manifest =
        new StoredSegments(store, key.partition(), StoredSegments.Check.ALL)
            .resolveManifest(
                ObjectManifest.readObject(store, key), metadata.withCatalog(storedCatalog));
    long byteCount = manifest.objects().stream().mapToLong(StoredObject::sizeBytes).sum();
    for (LogTail.Chunk chunk : log.chunks()) {
      try {
        chunk.readBatches(store);
      } catch (MalformedDataException e) {
        chunk.key().markSuspect(store);
        throw e;
      }
      byteCount += chunk.length();
    }
    return byteCount;
  }

  private ObjectManifest readManifest(ObjectKey key) throws IOException {
    ObjectManifest manifest = ObjectManifest.readObject(store, key);
    return new StoredSegments(store, key.partition(), StoredSegments.Check.SUSPECTS)
        .resolveManifest(manifest, metadata.withCatalog(storedCatalog));
  }

  RejectedStore readInvalidRecords() throws IOException {
    return invalidRecordsKey == null
        ? new RejectedStore()
        : StoredInvalidRecords.readRecords(store, invalidRecordsKey);
  }

  /** Without a state, a topic with {@code start: latest} would silently start at its new end. */
  List<TopicState> listTopicStates() {
    return addMissingStates(topics, StreamTopic.Start.LATEST, TopicState::createUnknownStart);
  }

  /** Adds a state for each topic with {@code start} that no reader had claimed. */
  private List<TopicState> addMissingStates(
      List<TopicState> storedStates,
      StreamTopic.Start start,
      Function<TopicKey, TopicState> createState) {
    List<TopicState> states = new ArrayList<>(storedStates);
    for (StreamSchema stream : metadata.catalog().streams()) {
      TopicKey key = TopicKey.of(stream);
      if (stream.getTopic().hasReader()
          && stream.getTopic().start() == start
          && storedStates.stream().noneMatch(state -> state.key().equals(key))) {
        states.removeIf(
            state ->
                state.key().streamId() == stream.id()
                    && state.key().generation() < key.generation());
        states.add(createState.apply(key));
      }
    }
    return states;
  }

  private Watermark sealChunks(FileStore files, StoredLog log, ObjectManifest manifest)
      throws IOException {
    long offset = manifest.getLastOffset();
    long logAppendTime = manifest.getMaxLogAppendTime();
    List<RecordBatch> batches = new ArrayList<>();
    long batchBytes = 0;
    for (LogTail.Chunk chunk : log.chunks()) {
      for (RecordBatch batch : chunk.readBatches(store)) {
        if (batch.getLastOffset() > offset && batch.getLastOffset() <= log.getLastOffset()) {
          batches.add(batch);
          batchBytes += batch.payload().length;
          offset = batch.getLastOffset();
          logAppendTime = batch.logAppendTime();
        }
      }
      if (!batches.isEmpty()
          && (batchBytes >= SEGMENT_INPUT_BYTES || offset == log.getLastOffset())) {
        OfflineHistory.sealBatches(files, chunk.partition(), batches);
        batches.clear();
        batchBytes = 0;
      }
    }
    return new Watermark(offset, logAppendTime, Watermark.NO_PROOF);
  }
}
