package io.freshpipe.core.operations.backup;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataCodec;
import io.freshpipe.core.metadata.topic.TopicState;
import io.freshpipe.core.storage.objects.ClusterKey;
import io.freshpipe.core.storage.objects.Envelope;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.core.storage.objects.RestoreRecord;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.MetadataVersions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * What one cluster has uploaded between two restores. It is the source of {@code latest}.
 *
 * @param metadata the newest that the store has
 * @param positionKeys oldest first. They also show when the cluster ran.
 */
public record UploadHistory(ClusterMetadata metadata, List<ClusterKey> positionKeys) {
  static final String LATEST = "latest";

  /** How far two nodes' cluster times may differ. */
  private static final long CLOCK_ERROR_MILLIS = 2000;

  private static final long UNTHINNED_MILLIS = TimeUnit.MINUTES.toMillis(1);
  private static final RecordObjects<Positions> POSITIONS =
      new RecordObjects<>("topic positions", Positions.class);

  record Positions(List<TopicState> topics) {}

  /**
   * The histories in a store.
   *
   * @param problemsByOwner those whose metadata is corrupt, of which only one id is known
   */
  record Listing(List<UploadHistory> intact, Map<HistoryId, String> problemsByOwner) {}

  /** Other clusters may have the same first history id, so nothing is stored under it. */
  public static boolean hasOwnId(ClusterHistory history) {
    return history.ids().size() > 1;
  }

  /** Stores the positions of Kafka topics that were read before {@code timeMillis}. */
  public static void writePositions(
      ObjectStore store, ClusterHistory history, List<TopicState> topics, long timeMillis)
      throws IOException {
    POSITIONS.writeValue(
        store,
        new ClusterKey(ClusterKey.Kind.POSITIONS, history.getCurrentId(), timeMillis),
        new Positions(topics));
  }

  /** Keeps the newest metadata, and of older positions one for each doubling of their age. */
  public static void deleteOutdatedObjects(
      ObjectStore store, ClusterHistory history, long timeMillis) throws IOException {
    List<ClusterKey> outdated = new ArrayList<>(listKeys(store, ClusterKey.Kind.METADATA, history));
    if (!outdated.isEmpty()) {
      outdated.removeLast();
    }
    Set<Long> ageClasses = new HashSet<>();
    for (ClusterKey key : listKeys(store, ClusterKey.Kind.POSITIONS, history)) {
      long ageMillis = timeMillis - key.number();
      if (ageMillis > UNTHINNED_MILLIS && !ageClasses.add(Long.highestOneBit(ageMillis))) {
        outdated.add(key);
      }
    }
    for (ClusterKey key : outdated) {
      store.deleteObject(key.format());
    }
  }

  static Listing listHistories(ObjectStore store) throws IOException {
    Map<HistoryId, String> problemsByOwner = new LinkedHashMap<>();
    List<UploadHistory> histories = new ArrayList<>();
    for (ClusterKey key : ClusterKey.listKeys(store, ClusterKey.Kind.METADATA).reversed()) {
      if (histories.stream()
          .noneMatch(history -> history.metadata.history().isValid(key.owner()))) {
        try {
          ClusterMetadata metadata = readMetadata(store, key);
          histories.add(
              new UploadHistory(
                  metadata, listKeys(store, ClusterKey.Kind.POSITIONS, metadata.history())));
        } catch (MalformedDataException e) {
          problemsByOwner.putIfAbsent(key.owner(), String.valueOf(e.getMessage()));
        }
      }
    }
    // A history with an older, intact version is listed, and its restore names the damage.
    problemsByOwner
        .keySet()
        .removeIf(
            owner ->
                histories.stream().anyMatch(history -> history.metadata.history().isValid(owner)));
    return new Listing(histories, problemsByOwner);
  }

  static ClusterMetadata readNewestMetadata(ObjectStore store, ClusterHistory history)
      throws IOException {
    List<ClusterKey> keys = listKeys(store, ClusterKey.Kind.METADATA, history);
    if (keys.isEmpty()) {
      throw new IOException("the object store has no metadata of this cluster");
    }
    return readMetadata(store, keys.getLast());
  }

  /** Returns {@code metadata} in the encoding of the release that uploaded it. */
  static byte[] readMetadataBytes(ObjectStore store, ClusterMetadata metadata) throws IOException {
    ClusterKey key =
        new ClusterKey(
            ClusterKey.Kind.METADATA, metadata.history().getCurrentId(), metadata.version());
    return Envelope.readContents(store, key.format()).readBytes();
  }

  /** Returns the last time at which the cluster that had {@code ids} stored positions, or 0. */
  static long readLastTime(ObjectStore store, List<HistoryId> ids) throws IOException {
    Set<HistoryId> clusterIds = new HashSet<>(ids);
    for (ClusterKey key : ClusterKey.listKeys(store, ClusterKey.Kind.METADATA).reversed()) {
      if (!clusterIds.contains(key.owner())) {
        try {
          List<HistoryId> laterIds = readMetadata(store, key).history().ids();
          if (RestoreRecord.sharesId(ids, laterIds)) {
            clusterIds.addAll(laterIds);
          }
        } catch (MalformedDataException | ObjectStore.MissingObjectException _) {
          // A backup does not need this object, so its restore goes on with an earlier time.
        }
      }
    }
    return ClusterKey.listKeys(store, ClusterKey.Kind.POSITIONS).stream()
        .filter(key -> clusterIds.contains(key.owner()))
        .mapToLong(ClusterKey::number)
        .max()
        .orElse(0);
  }

  String formatId() {
    return formatId(metadata.history().getCurrentId());
  }

  static String formatId(HistoryId currentId) {
    return LATEST + "-" + ObjectKey.formatId(currentId);
  }

  boolean followsRecoveryOf(UploadHistory earlier) {
    long version = earlier.metadata.version();
    return metadata.version() > version
        && MetadataVersions.getRestoreEpoch(metadata.version())
            == MetadataVersions.getRestoreEpoch(version)
        && metadata.history().containsVersion(version, earlier.metadata.history().getCurrentId());
  }

  long getFirstTime() {
    return positionKeys.isEmpty() ? 0 : positionKeys.getFirst().number();
  }

  long getLastTime() {
    return positionKeys.isEmpty() ? 0 : positionKeys.getLast().number();
  }

  /** Returns each topic's newest positions from before {@code completeTime}, or else its start. */
  List<TopicState> readTopics(ObjectStore store, long completeTime) throws IOException {
    if (positionKeys.isEmpty()) {
      return List.of();
    }
    List<TopicState> earlyStates = readEarlyTopics(store, completeTime);
    return readNewestPositions(store, positionKeys).stream()
        .map(
            newest ->
                earlyStates.stream()
                    .filter(early -> early.key().equals(newest.key()))
                    .findFirst()
                    .orElse(
                        new TopicState(
                            newest.key(),
                            newest.topicId(),
                            newest.loadRanges(),
                            Map.of(),
                            newest.loss())))
        .toList();
  }

  /** Returns the newest positions from before {@code completeTime}. */
  List<TopicState> readEarlyTopics(ObjectStore store, long completeTime) throws IOException {
    return readNewestPositions(
        store,
        positionKeys.stream()
            .filter(key -> key.number() + CLOCK_ERROR_MILLIS <= completeTime)
            .toList());
  }

  /** Skips corrupt objects, since earlier positions only repeat more records. */
  private static List<TopicState> readNewestPositions(ObjectStore store, List<ClusterKey> keys)
      throws IOException {
    MalformedDataException failure = null;
    for (ClusterKey key : keys.reversed()) {
      try {
        return POSITIONS.readValue(store, key).topics();
      } catch (MalformedDataException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
    return List.of();
  }

  static List<ClusterKey> listKeys(ObjectStore store, ClusterKey.Kind kind, ClusterHistory history)
      throws IOException {
    return ClusterKey.listKeys(store, kind).stream()
        .filter(key -> history.isValid(key.owner()))
        .toList();
  }

  private static ClusterMetadata readMetadata(ObjectStore store, ClusterKey key)
      throws IOException {
    return MetadataCodec.decodeMetadata(Envelope.readContents(store, key.format()).readBytes());
  }
}
