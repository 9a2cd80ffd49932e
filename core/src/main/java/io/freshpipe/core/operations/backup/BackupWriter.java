package io.freshpipe.core.operations.backup;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.topic.TopicKey;
import io.freshpipe.core.metadata.topic.TopicState;
import io.freshpipe.core.operations.rejected.RejectedStore;
import io.freshpipe.core.storage.objects.ClusterKey;
import io.freshpipe.core.storage.objects.LogTail;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.core.storage.objects.ObjectManifest;
import io.freshpipe.core.storage.objects.TailPins;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.List;

/**
 * Makes a backup from the objects that the cluster uploads anyway, by pinning them. Methods block.
 */
public final class BackupWriter {
  private final ObjectStore store;
  private final RequestRunner runner;
  private final Start start;
  private final StoredLogReader reader;
  private int attemptCount;

  /**
   * What the cluster had when the backup began, read in this order.
   *
   * @param offsets by partition, an offset that includes every event acknowledged until {@code
   *     topics} were read
   * @param invalidRecords those that releases before 0.3.0 stored outside the partitions
   */
  public record Start(
      HistoryId id,
      long timeMillis,
      ClusterMetadata metadata,
      List<TopicState> topics,
      List<Long> offsets,
      RejectedStore invalidRecords) {}

  /** The partition count, a topic or the backup itself has changed since the metadata was read. */
  public static final class ConcurrentChangeException extends IOException {
    private static final long serialVersionUID = 1;

    ConcurrentChangeException(String change) {
      super(change + " during the command; run it again");
    }
  }

  public BackupWriter(ObjectStore store, RequestRunner runner, Start start) {
    this.store = store;
    this.runner = runner;
    this.start = start;
    reader = new StoredLogReader(store, runner);
  }

  /**
   * Writes the backup. It fails until the leaders have uploaded the start's offsets, and may be
   * repeated.
   */
  public void writeBackup() throws IOException {
    List<StoredLog> logs =
        reader.readCurrentLogs(start.metadata(), StoredLogReader.Depth.UNTIL_JOINED);
    requireOffsets(logs, start.offsets());
    TailPins.writeKeys(
        store,
        start.id(),
        ++attemptCount,
        logs.stream()
            .flatMap(log -> log.chunks().stream())
            .map(LogTail.Chunk::key)
            .distinct()
            .toList());
    runner.runRequests(logs, log -> pinManifest(log.manifestKey()));
    // The records may be of streams and fields that were added since the start.
    ClusterMetadata stored = UploadHistory.readNewestMetadata(store, start.metadata().history());
    ClusterMetadata metadata =
        stored.version() > start.metadata().version() ? stored : start.metadata();
    requirePartitionCount(metadata, logs);
    if (!listTopicKeys(start.metadata()).equals(listTopicKeys(metadata))) {
      throw new ConcurrentChangeException("a topic was added, replaced or removed");
    }
    boolean hasInvalidRecords = !start.invalidRecords().listUsages().isEmpty();
    if (hasInvalidRecords) {
      StoredInvalidRecords.writeRecords(
          store,
          StoredInvalidRecords.createKey(start.id(), start.timeMillis()),
          start.invalidRecords());
    }
    BackupRecord.OBJECTS.writeValue(
        store,
        new ClusterKey(ClusterKey.Kind.BACKUPS, start.id(), start.timeMillis()),
        new BackupRecord(
            metadata,
            start.topics(),
            logs.stream().map(StoredLog::getLastOffset).toList(),
            hasInvalidRecords));
    requirePins(logs.size());
  }

  /** Another node lists a running backup as incomplete, and may be told to delete it. */
  private void requirePins(int partitionCount) throws IOException {
    long pinnedCount =
        ObjectKey.listKeys(store, ObjectKey.Kind.PINS).stream()
            .filter(key -> key.owner().equals(start.id()))
            .map(ObjectKey::partition)
            .distinct()
            .count();
    if (pinnedCount < partitionCount
        || !ClusterKey.listKeys(store, ClusterKey.Kind.TAIL_PINS)
            .contains(new ClusterKey(ClusterKey.Kind.TAIL_PINS, start.id(), attemptCount))) {
      throw new ConcurrentChangeException(
          "backup " + ObjectKey.formatId(start.id()) + " was deleted");
    }
  }

  /** Records that no attempt follows, so that what the earlier ones wrote may be deleted. */
  public void recordFailure() throws IOException {
    if (attemptCount > 0) {
      TailPins.markFailed(store, start.id());
    }
  }

  private static List<TopicKey> listTopicKeys(ClusterMetadata metadata) {
    return metadata.catalog().streams().stream()
        .filter(stream -> stream.getTopic().hasReader())
        .map(TopicKey::of)
        .toList();
  }

  /** After a split, the parents' logs may lack their children's keys. */
  static void requirePartitionCount(ClusterMetadata metadata, List<StoredLog> logs)
      throws IOException {
    if (metadata.getPartitionCount() != logs.size()) {
      throw new ConcurrentChangeException("the partitions were split");
    }
  }

  static void requireOffsets(List<StoredLog> logs, List<Long> offsets) throws IOException {
    for (int partition = 0; partition < logs.size(); partition++) {
      if (logs.get(partition).getLastOffset() < offsets.get(partition)) {
        throw new MissingDataException(
            "the object store has partition %d up to offset %d, but the backup needs %d"
                .formatted(partition, logs.get(partition).getLastOffset(), offsets.get(partition)));
      }
    }
  }

  /**
   * A collection that has missed the pin has seen the manifest, if that is still the newest
   * afterwards.
   */
  private ObjectKey pinManifest(ObjectKey key) throws IOException {

    ObjectManifest manifest = null;
    try {
      manifest = ObjectManifest.readObject(store, key);
      manifest.writeObject(
          store,
          new ObjectKey(
              ObjectKey.Kind.PINS,
              key.partition(),
              start.id(),
              key.term(),
              key.sequence(),
              key.lastOffset()),
          start.metadata().version());
    } catch (ObjectStore.MissingObjectException _) {
      // A newer manifest may have replaced it.
    }
    ObjectKey newest =
        ObjectKey.findNewest(
            ObjectKey.listKeys(store, ObjectKey.Kind.MANIFESTS, key.partition()),
            start.metadata().history());
    if (newest != null && !newest.equals(key)) {
      return pinManifest(newest);
    }
    if (newest == null || manifest == null) {
      throw new ObjectStore.MissingObjectException(key.format());
    }
    new StoredSegments(store, key.partition(), StoredSegments.Check.SUSPECTS)
        .resolveManifest(manifest, start.metadata());
    return key;
  }
}
