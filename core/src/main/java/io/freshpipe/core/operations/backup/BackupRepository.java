package io.freshpipe.core.operations.backup;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.compute.expression.Suggestions;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.topic.LaterTopics;
import io.freshpipe.core.storage.objects.ClusterKey;
import io.freshpipe.core.storage.objects.Envelope;
import io.freshpipe.core.storage.objects.ErasureOwners;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.core.storage.objects.ObjectManifest;
import io.freshpipe.core.storage.objects.ReleasedPartitions;
import io.freshpipe.core.storage.objects.RestoreRecord;
import io.freshpipe.core.storage.objects.RestoreRole;
import io.freshpipe.core.storage.objects.RoleRecord;
import io.freshpipe.core.storage.objects.StoredErasures;
import io.freshpipe.core.storage.objects.TailPins;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The backups in an object store. Methods block, and throw {@link IllegalArgumentException} for an
 * unusable id.
 */
public final class BackupRepository {
  /** After this long, a backup's node has stopped, or could not record its failure. */
  private static final long MAX_CREATION_MILLIS = TimeUnit.MINUTES.toMillis(5);

  private final ObjectStore store;
  private final RequestRunner runner;
  private final LongSupplier clock;

  /**
   * A backup, or a cluster's continuous upload.
   *
   * @param timeMillis the backup's start, or the time up to which the upload is complete; 0 if it
   *     is unknown
   * @param problem why the state is {@code DAMAGED}, and otherwise null
   */
  public record Summary(String id, State state, long timeMillis, @Nullable String problem) {}

  /** What an id stands for. */
  public enum State {
    COMPLETE,
    /** A backup whose command may still complete it. */
    RUNNING,
    INCOMPLETE,
    CONTINUOUS,
    /** A backup or continuous upload for which the store lacks data. */
    DAMAGED
  }

  /** {@code clock} returns the wall time in epoch milliseconds. */
  public BackupRepository(ObjectStore store, RequestRunner runner, LongSupplier clock) {
    this.clock = clock;
    this.store = store;
    this.runner = runner;
  }

  /** Returns everything that keeps objects, oldest first. */
  public List<Summary> listBackups() throws IOException {
    List<Summary> backups = listUnverifiedBackups();
    // A complete backup's objects precede these listings. A continuous upload adds some meanwhile.
    BackupRepository cached = new BackupRepository(new ListingCache(store), runner, clock);
    return runner.runRequests(
        backups,
        backup ->
            switch (backup.state()) {
              case COMPLETE -> cached.checkListings(backup);
              case CONTINUOUS -> checkListings(backup);
              case RUNNING, INCOMPLETE, DAMAGED -> backup;
            });
  }

  private Summary checkListings(Summary backup) throws IOException {
    try {
      RestorePoint point =
          backup.state() == State.CONTINUOUS
              ? readLatestPoint(findHistory(backup.id()), StoredLogReader.Depth.UNTIL_JOINED)
              : readStoredPoint(backup.id());
      point.readInvalidRecords();
      Set<ObjectKey> suspectKeys = ObjectKey.listKeys(store, ObjectKey.Kind.SUSPECTS);
      runner.runRequests(point.logs(), log -> point.checkListings(log, suspectKeys));
      return new Summary(backup.id(), backup.state(), point.completeTime(), null);
    } catch (MissingDataException | ObjectStore.MissingObjectException | MalformedDataException e) {
      return new Summary(backup.id(), State.DAMAGED, backup.timeMillis(), e.getMessage());
    }
  }

  /** A backup's first object is that of its tails, and a store may have lost it. */
  private List<HistoryId> listBackupIds() throws IOException {
    return Stream.concat(
            ClusterKey.listKeys(store, ClusterKey.Kind.TAIL_PINS).stream(),
            ClusterKey.listKeys(store, ClusterKey.Kind.BACKUPS).stream())
        .map(ClusterKey::owner)
        .distinct()
        .toList();
  }

  private List<Summary> listUnverifiedBackups() throws IOException {
    Map<HistoryId, Long> times = new HashMap<>();
    ClusterKey.listKeys(store, ClusterKey.Kind.BACKUPS)
        .forEach(key -> times.put(key.owner(), key.number()));
    Set<HistoryId> failedIds = TailPins.listFailedIds(store);
    List<Summary> backups = new ArrayList<>();
    for (HistoryId id : listBackupIds()) {
      State state = State.COMPLETE;
      if (!times.containsKey(id)) {
        // An id starts with the second of its command.
        long ageMillis = clock.getAsLong() - TimeUnit.SECONDS.toMillis(id.metadataVersion());
        state =
            failedIds.contains(id) || ageMillis > MAX_CREATION_MILLIS
                ? State.INCOMPLETE
                : State.RUNNING;
      }
      backups.add(new Summary(ObjectKey.formatId(id), state, times.getOrDefault(id, 0L), null));
    }
    UploadHistory.Listing histories = UploadHistory.listHistories(store);
    for (UploadHistory history : histories.intact()) {
      backups.add(new Summary(history.formatId(), State.CONTINUOUS, history.getLastTime(), null));
    }
    histories
        .problemsByOwner()
        .forEach(
            (owner, problem) ->
                backups.add(new Summary(UploadHistory.formatId(owner), State.DAMAGED, 0, problem)));
    backups.sort(Comparator.comparingLong(Summary::timeMillis));
    return backups;
  }

  /**
   * Reads every byte of a backup, and returns their count. A corrupt object is marked, so that
   * {@link #listBackups} reports it for each backup that needs it.
   */
  public long verifyContents(String id) throws IOException {
    if (id.startsWith(UploadHistory.LATEST)) {
      throw new IllegalArgumentException(
          "a continuous upload changes while it is read; verify an id from 'backup create'");
    }
    RestorePoint point = readStoredPoint(id);
    point.readInvalidRecords();
    // A restore imports these, and serves nothing while one is damaged.
    runner.runRequests(StoredErasures.listAllKeys(store), key -> Envelope.readContents(store, key));
    runner.runRequests(ErasureOwners.listAllKeys(store), key -> Envelope.readContents(store, key));
    return runner.runRequests(point.logs(), point::verifyContents).stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  /**
   * Deletes the objects that name others. The leaders of a running cluster then collect those.
   *
   * @param isForced whether the operator has confirmed that a cluster which does not descend from
   *     {@code ownHistory} will never run again
   */
  public void deleteBackup(String id, ClusterHistory ownHistory, boolean isForced)
      throws IOException {
    if (listUnverifiedBackups().stream()
        .anyMatch(backup -> backup.id().equals(id) && backup.state() == State.RUNNING)) {
      throw new IllegalArgumentException("backup " + id + " is still being created");
    }
    for (HistoryId backupId : listBackupIds()) {
      if (ObjectKey.formatId(backupId).equals(id)) {
        deleteObjects(ClusterKey.Kind.BACKUPS, backupId::equals);
        deleteObjects(ClusterKey.Kind.INVALID_RECORDS, backupId::equals);
        deleteObjects(ObjectKey.Kind.PINS, backupId::equals);
        deleteObjects(ClusterKey.Kind.TAIL_PINS, backupId::equals);
        return;
      }
    }
    for (HistoryId owner : UploadHistory.listHistories(store).problemsByOwner().keySet()) {
      if (UploadHistory.formatId(owner).equals(id)) {
        requireOtherHistory(owner, ownHistory);
        if (!isForced) {
          throw new IllegalArgumentException(
              id
                  + " has corrupt metadata, so its cluster is unknown. If that cluster will never run again, repeat the command with --force");
        }
        deleteUpload(owner::equals, ownHistory.containsId(owner));
        return;
      }
    }

    UploadHistory upload = findHistory(id);
    ClusterHistory history = upload.metadata().history();
    requireOtherHistory(history.getCurrentId(), ownHistory);
    if (!isForced && !descendsFrom(history, ownHistory)) {
      throw new IllegalArgumentException(
          "%s belongs to a cluster that was not restored from this one, and has the only copy of that cluster's evicted history; its last upload was at %s. If that cluster will never run again, repeat the command with --force"
              .formatted(id, Instant.ofEpochMilli(upload.getLastTime())));
    }
    HistoryDependencies.requireIndependence(store, ownHistory, upload);
    deleteUpload(
        owner -> history.isValid(owner) && !ownHistory.isValid(owner),
        !history.containsId(HistoryId.INITIAL) && ownHistory.containsId(history.getCurrentId()));
  }

  private static void requireOtherHistory(HistoryId currentId, ClusterHistory ownHistory) {
    if (ownHistory.isValid(currentId)) {
      throw new IllegalArgumentException(
          UploadHistory.formatId(currentId)
              + " is this cluster's own history, and cannot be deleted");
    }
  }

  /**
   * With {@code mayBeRestored}, the oldest positions stay. They record this cluster's start, after
   * which no other cluster's erasure applies to it, also at a later {@code recover}.
   */
  private void deleteUpload(Predicate<HistoryId> isOwner, boolean mayBeRestored)
      throws IOException {
    deleteObjects(ObjectKey.Kind.MANIFESTS, isOwner);
    deleteObjects(ClusterKey.Kind.INVALID_RECORDS, isOwner);
    deleteKeys(
        ClusterKey.listKeys(store, ClusterKey.Kind.POSITIONS).stream()
            .filter(key -> isOwner.test(key.owner()))
            .skip(mayBeRestored ? 1 : 0)
            .map(ClusterKey::format)
            .toList());
    deleteObjects(ClusterKey.Kind.METADATA, isOwner);
  }

  /** Returns whether {@code history} is of the same cluster, or of one restored from it. */
  private boolean descendsFrom(ClusterHistory history, ClusterHistory ownHistory)
      throws IOException {
    RestoreRecord restore = RestoreRecord.findRecord(store, history);
    return RestoreRecord.sharesId(ownHistory.ids(), history.ids())
        || (restore != null && RestoreRecord.sharesId(ownHistory.ids(), restore.ancestorIds()));
  }

  /** Overrides the role of a restored cluster. {@code id} is its upload's, or its first one. */
  public void setRole(String id, RestoreRole role) throws IOException {
    String formattedId =
        id.startsWith(UploadHistory.LATEST)
            ? ObjectKey.formatId(findHistory(id).metadata().history().ids().getFirst())
            : id;
    HistoryId firstId =
        ClusterKey.listKeys(store, ClusterKey.Kind.RESTORES).stream()
            .map(ClusterKey::owner)
            .filter(owner -> ObjectKey.formatId(owner).equals(formattedId))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "the object store records no restore of " + Suggestions.quoteText(id)));
    new RoleRecord(role, true).writeObject(store, firstId, RoleRecord.OVERRIDE_NUMBER);
  }

  /** Finds what {@code id} restores. It changes nothing in the store. */
  public RestorePoint readRestorePoint(String id) throws IOException {
    RestorePoint point = readStoredPoint(id).withRepairHorizons(runner);
    RoleSelector.requireUnambiguousRoles(point);
    List<Catalog> laterCatalogs = LaterCatalogs.listCatalogs(store, point.metadata());
    for (Catalog later : laterCatalogs) {
      point = point.withRetentionsOf(later);
    }
    return point.withTopicChangesOf(laterCatalogs);
  }

  private RestorePoint readStoredPoint(String id) throws IOException {

    for (ClusterKey key : ClusterKey.listKeys(store, ClusterKey.Kind.BACKUPS)) {
      if (ObjectKey.formatId(key.owner()).equals(id)) {
        BackupRecord backup = BackupRecord.OBJECTS.readValue(store, key);
        StoredLogReader reader = new StoredLogReader(store, runner);
        List<StoredLog> logs = reader.readBackupLogs(key.owner(), backup.lastOffsets());
        try {
          BackupWriter.requireOffsets(logs, backup.lastOffsets());
        } catch (MissingDataException e) {
          throw reader.getLostTails().isEmpty()
              ? e
              : new MissingDataException(
                  "object %s is missing or corrupt, and %s"
                      .formatted(reader.getLostTails().iterator().next(), e.getMessage()));
        }
        return new RestorePoint(
            store,
            backup.metadata(),
            backup.topics(),
            logs,
            key.number(),
            backup.hasInvalidRecords()
                ? StoredInvalidRecords.createKey(key.owner(), key.number())
                : null);
      }
    }
    if (!id.equals(UploadHistory.LATEST)) {
      return readLatestPoint(findHistory(id), StoredLogReader.Depth.ALL);
    }
    UploadHistory latest = findLatestHistory();
    try {
      return readLatestPoint(latest, StoredLogReader.Depth.ALL);
    } catch (MissingDataException e) {
      // An earlier id lacks what this cluster has acknowledged, so only the operator may select it.
      throw new MissingDataException(
          appendIds("'latest' is %s, but %s".formatted(latest.formatId(), e.getMessage())));
    }
  }

  private RestorePoint readLatestPoint(UploadHistory history, StoredLogReader.Depth depth)
      throws IOException {
    StoredLogReader reader = new StoredLogReader(store, runner);
    List<StoredLog> logs = reader.readCurrentLogs(history.metadata(), depth);
    long completeTime = Collections.min(runner.runRequests(logs, this::readCompleteTime));
    ClusterMetadata metadata =
        UploadHistory.readNewestMetadata(store, history.metadata().history());
    reader.requireMetadataVersion(metadata, logs);
    BackupWriter.requirePartitionCount(metadata, logs);
    return new RestorePoint(
        store,
        metadata.withCatalog(
            LaterTopics.recordEndedTopics(
                metadata.catalog(), history.readEarlyTopics(store, completeTime), completeTime)),
        history.readTopics(store, completeTime),
        logs,
        completeTime,
        StoredInvalidRecords.findNewestKey(store, metadata.history()));
  }

  /**
   * Log append times never decrease, so a prefix has all that was acknowledged before its last one.
   */
  private long readCompleteTime(StoredLog log) throws IOException {
    return log.completeTime() > 0
        ? log.completeTime()
        : ObjectManifest.readObject(store, log.manifestKey()).getMaxLogAppendTime();
  }

  private UploadHistory findLatestHistory() throws IOException {
    UploadHistory.Listing listing = UploadHistory.listHistories(store);
    if (!listing.problemsByOwner().isEmpty()) {
      throw createIdError(
          "'latest' may be a cluster with corrupt metadata: " + listing.problemsByOwner().values());
    }
    List<UploadHistory> histories = listing.intact();
    List<UploadHistory> candidates = new ArrayList<>();
    for (UploadHistory history : histories) {
      if (!isContinued(history, histories)) {
        candidates.add(history);
      }
    }
    if (candidates.size() != 1) {
      throw createIdError(
          "'latest' needs exactly one cluster in the object store, but it has "
              + candidates.size());
    }
    return candidates.getFirst();
  }

  /**
   * Returns whether the cluster went on after a recovery, or another that is no rehearsal was
   * restored from all of {@code history}, and started after its end.
   */
  private boolean isContinued(UploadHistory history, List<UploadHistory> histories)
      throws IOException {
    List<HistoryId> firstIds = new ArrayList<>();
    for (UploadHistory other : histories) {
      HistoryId firstId = other.metadata().history().ids().getFirst();
      if (other.getFirstTime() >= history.getLastTime()
          && firstId.metadataVersion() == history.metadata().version() + 1) {
        RoleRecord record = RoleRecord.findRecord(store, firstId);
        if (record == null || record.role() == RestoreRole.REPLACEMENT) {
          firstIds.add(firstId);
        }
      }
    }
    if (histories.stream().anyMatch(other -> other.followsRecoveryOf(history))) {
      return true;
    }
    if (firstIds.isEmpty()) {
      return false;
    }
    RestorePoint point = readLatestPoint(history, StoredLogReader.Depth.ALL);
    HistoryId stateId = point.computeStateId();
    return firstIds.stream().anyMatch(id -> RestoreAttempt.restoresState(id, stateId))
        || firstIds.contains(LegacyStateId.computeId(point));
  }

  private UploadHistory findHistory(String id) throws IOException {
    for (UploadHistory history : UploadHistory.listHistories(store).intact()) {
      if (history.formatId().equals(id)) {
        return history;
      }
    }
    throw createIdError("the object store has no complete backup " + Suggestions.quoteText(id));
  }

  private IllegalArgumentException createIdError(String problem) throws IOException {
    return new IllegalArgumentException(appendIds(problem));
  }

  private String appendIds(String problem) throws IOException {
    return problem
        + "; its newest ids are "
        + listUnverifiedBackups().reversed().stream()
            .filter(backup -> backup.state() != State.INCOMPLETE && backup.state() != State.RUNNING)
            .limit(10)
            .map(backup -> backup.id() + " (" + Instant.ofEpochMilli(backup.timeMillis()) + ")")
            .toList();
  }

  private void deleteObjects(ClusterKey.Kind kind, Predicate<HistoryId> isOwner)
      throws IOException {
    deleteKeys(
        ClusterKey.listKeys(store, kind).stream()
            .filter(key -> isOwner.test(key.owner()))
            .map(ClusterKey::format)
            .toList());
  }

  private void deleteObjects(ObjectKey.Kind kind, Predicate<HistoryId> isOwner) throws IOException {
    List<ObjectKey> keys =
        ObjectKey.listKeys(store, kind).stream().filter(key -> isOwner.test(key.owner())).toList();
    if (!keys.isEmpty()) {
      ReleasedPartitions.writeCount(
          store, keys.stream().mapToInt(ObjectKey::partition).max().orElseThrow() + 1);
    }
    deleteKeys(keys.stream().map(ObjectKey::format).toList());
  }

  private void deleteKeys(List<String> keys) throws IOException {
    runner.runRequests(
        keys,
        key -> {
          store.deleteObject(key);
          return key;
        });
  }
}
