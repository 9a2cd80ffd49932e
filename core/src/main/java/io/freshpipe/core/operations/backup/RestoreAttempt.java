package io.freshpipe.core.operations.backup;

import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataCodec;
import io.freshpipe.core.metadata.topic.TopicState;
import io.freshpipe.core.storage.objects.ClusterKey;
import io.freshpipe.core.storage.objects.RestoreRecord;
import io.freshpipe.core.storage.objects.RestoreRole;
import io.freshpipe.core.storage.objects.RoleRecord;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.PostBackupChanges;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One restore of a {@link RestorePoint} onto a set of nodes. Their commands run separately, and
 * agree on the first history id through the store. Another restore of the same point gets another
 * id, so that a node which misses it is refused.
 *
 * @param metadata that with which the nodes found the cluster
 */
public record RestoreAttempt(RestorePoint point, ClusterMetadata metadata) {
  /** The bits of a first history id's nonce that differ between the restores of one state. */
  private static final long ATTEMPT_MASK = 0xFFFF_FFFFL;

  /** An attempt is abandoned if its source has run for this long since its last command. */
  private static final long MAX_COMMAND_INTERVAL_MILLIS = TimeUnit.HOURS.toMillis(1);

  private static final RecordObjects<Changes> CHANGES =
      new RecordObjects<>("restore changes", Changes.class);

  /** The parts of a {@link RestorePoint} that depend on the {@link LaterCatalogs}. */
  record Changes(
      List<StreamSchema> streams,
      List<TopicState> topics,
      Map<String, PostBackupChanges> laterChanges) {
    RestorePoint applyTo(RestorePoint point) {
      return point.withChanges(
          point.metadata().catalog().withStreams(streams).withPostBackupChanges(laterChanges),
          topics);
    }
  }

  /**
   * Returns the newest attempt on the nodes of {@code founding}, or a new one if that has started
   * and {@code nodeId} was part of it. It changes nothing in the store. If the source's catalog has
   * changed since the first command of an attempt that still lacks the node, it returns that
   * attempt, if that has started or is a recent one for a rehearsal.
   */
  public static RestoreAttempt selectAttempt(
      RestorePoint point, ClusterMetadata founding, int nodeId, RestoreRole role)
      throws IOException {
    List<ClusterKey> keys = ClusterKey.listKeys(point.store(), ClusterKey.Kind.RESTORES);
    RestoreAttempt current = selectAttemptOfState(point, founding, nodeId, keys);
    if (keys.stream().anyMatch(key -> key.owner().equals(current.getFirstId()))) {
      return current;
    }
    for (ClusterKey key : ClusterKey.listKeys(point.store(), ClusterKey.Kind.RESTORE_CHANGES)) {
      if (key.number() == point.completeTime()
          && key.owner().metadataVersion() == current.getFirstId().metadataVersion()
          && !keys.contains(new ClusterKey(ClusterKey.Kind.RESTORES, key.owner(), nodeId))) {
        Changes changes;
        try {
          changes = CHANGES.readValue(point.store(), key);
        } catch (MalformedDataException _) {
          // A new attempt needs no earlier one, and the nodes of different attempts refuse each
          // other.
          continue;
        }
        RestoreAttempt earlier =
            selectAttemptOfState(changes.applyTo(point), founding, nodeId, keys);
        // A replacement needs every change, since its source is gone.
        if (earlier.getFirstId().equals(key.owner())
            && (keys.contains(RestoreRecord.createStartedKey(key.owner()))
                || (role == RestoreRole.REHEARSAL && !earlier.isAbandoned()))) {
          return earlier;
        }
      }
    }
    return current;
  }

  private boolean isAbandoned() throws IOException {
    RestoreRecord newest = RestoreRecord.findRecord(point.store(), metadata.history());
    return newest == null
        || readSourceEndMillis(point) - newest.sourceEndMillis() > MAX_COMMAND_INTERVAL_MILLIS;
  }

  private HistoryId getFirstId() {
    return metadata.history().getCurrentId();
  }

  private static RestoreAttempt selectAttemptOfState(
      RestorePoint point, ClusterMetadata founding, int nodeId, List<ClusterKey> keys) {
    Set<HistoryId> usedIds = keys.stream().map(ClusterKey::owner).collect(Collectors.toSet());
    HistoryId stateId = point.computeStateId();
    byte[] encodedFounding = MetadataCodec.encodeMetadata(founding);
    int number = 0;
    while (usedIds.contains(computeId(stateId, encodedFounding, number + 1))) {
      number++;
    }
    HistoryId id = computeId(stateId, encodedFounding, number);
    if (keys.contains(RestoreRecord.createStartedKey(id))
        && keys.contains(new ClusterKey(ClusterKey.Kind.RESTORES, id, nodeId))) {
      id = computeId(stateId, encodedFounding, number + 1);
    }
    return new RestoreAttempt(point, point.createMetadata(founding, id.nonce()));
  }

  /** Returns whether {@code firstId} is that of a restore of the state with {@code stateId}. */
  static boolean restoresState(HistoryId firstId, HistoryId stateId) {
    return firstId.metadataVersion() == stateId.metadataVersion()
        && (firstId.nonce() & ~ATTEMPT_MASK) == (stateId.nonce() & ~ATTEMPT_MASK);
  }

  private static HistoryId computeId(HistoryId stateId, byte[] encodedFounding, int number) {
    CRC32C checksum = new CRC32C();
    checksum.update(encodedFounding);
    return new HistoryId(
        stateId.metadataVersion(),
        (stateId.nonce() & ~ATTEMPT_MASK) | ((checksum.getValue() + number) & ATTEMPT_MASK));
  }

  /** Records that node {@code nodeId} has been formatted with {@link #metadata}. */
  public void recordNode(int nodeId) throws IOException {
    ClusterHistory source = point.metadata().history();
    List<HistoryId> ancestorIds = List.copyOf(RestoreRecord.readLineageIds(point.store(), source));
    CHANGES.writeValue(
        point.store(),
        new ClusterKey(ClusterKey.Kind.RESTORE_CHANGES, getFirstId(), point.completeTime()),
        new Changes(
            point.metadata().catalog().streams(),
            point.topics(),
            point.metadata().catalog().getPostBackupChanges()));
    new RestoreRecord(source.ids(), ancestorIds, readSourceEndMillis(point))
        .writeObject(point.store(), getFirstId(), nodeId);
  }

  /**
   * Returns the role that a node's command records. A cluster that has started keeps its role
   * against a default, which would count that cluster itself as a running replacement. The result
   * is null if such a cluster has none. A new rehearsal at an address of the original is refused.
   */
  public @Nullable RoleRecord resolveRole(RoleRecord requested) throws IOException {
    if (hasStarted()) {
      return requested.isDeclared()
          ? requested
          : RoleRecord.findRecord(point.store(), getFirstId());
    }
    if (requested.role() == RestoreRole.REHEARSAL) {
      RoleSelector.requireSeparateAddresses(point, metadata.getAddresses());
    }
    return requested;
  }

  /**
   * Returns whether node {@code nodeId} must stay unformatted, because this attempt has started
   * without it and has stopped. Its peers may then restart, or begin a new attempt, and an empty
   * node joins either. The result is false if one of its groups would have two empty replicas.
   *
   * @param sleeper blocks for the given milliseconds
   */
  public boolean mustJoinEmpty(int nodeId, long nowMillis, LongConsumer sleeper)
      throws IOException {
    if (!hasStarted()) {
      return false;
    }
    Set<Integer> recordedIds =
        ClusterKey.listKeys(point.store(), ClusterKey.Kind.RESTORES).stream()
            .filter(key -> key.owner().equals(getFirstId()))
            .map(key -> Math.toIntExact(key.number()))
            .collect(Collectors.toSet());
    boolean arePeersRecorded =
        IntStream.range(ClusterMetadata.METADATA_GROUP, metadata.getPartitionCount())
            .mapToObj(groupId -> metadata.getPlacement(groupId).target())
            .filter(voterIds -> voterIds.contains(nodeId))
            .flatMap(List::stream)
            .allMatch(voterId -> voterId == nodeId || recordedIds.contains(voterId));
    if (!arePeersRecorded) {
      return false;
    }
    Set<HistoryId> historyIds =
        UploadHistory.listHistories(point.store()).intact().stream()
            .map(upload -> upload.metadata().history().ids())
            .filter(ids -> ids.contains(getFirstId()))
            .flatMap(List::stream)
            .collect(Collectors.toSet());
    return !RoleSelector.isRunning(point.store(), historyIds, nowMillis, sleeper);
  }

  /**
   * Must precede {@link #recordNode}. Until the cluster starts, the newest command decides, since
   * the other records may be of abandoned commands.
   */
  public void recordRole(int nodeId, RoleRecord role) throws IOException {
    role.writeObject(point.store(), getFirstId(), nodeId);
    if (!hasStarted()) {
      role.replaceNodeRecords(point.store(), getFirstId());
    }
  }

  private boolean hasStarted() throws IOException {
    return ClusterKey.listKeys(point.store(), ClusterKey.Kind.RESTORES)
        .contains(RestoreRecord.createStartedKey(getFirstId()));
  }

  /** Earlier restores keep the time once the source's continuous upload is deleted. */
  static long readSourceEndMillis(RestorePoint point) throws IOException {
    List<HistoryId> sourceIds = point.metadata().history().ids();
    long endMillis =
        Math.max(point.completeTime(), UploadHistory.readLastTime(point.store(), sourceIds));
    for (RestoreRecord earlier : RestoreRecord.readRecords(point.store(), _ -> true)) {
      if (RestoreRecord.sharesId(sourceIds, earlier.sourceIds())) {
        endMillis = Math.max(endMillis, earlier.sourceEndMillis());
      }
    }
    return endMillis;
  }
}
