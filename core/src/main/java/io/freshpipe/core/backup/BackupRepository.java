package io.freshpipe.core.backup;

import io.freshpipe.core.control.ClusterMetadata;
import io.freshpipe.core.expression.Suggestions;
import io.freshpipe.core.objects.ClusterKey;
import io.freshpipe.core.objects.ObjectKey;
import io.freshpipe.core.objects.ObjectManifest;
import io.freshpipe.core.objects.TailPins;
import io.freshpipe.core.runtime.ObjectStore;
import io.freshpipe.protocol.MalformedDataException;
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
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The backups in an object store. Methods block, and throw {@link IllegalArgumentException} for an
 * unusable id.
 */
public final class BackupRepository {
  private final ObjectStore store;
  private final RequestRunner runner;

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
    INCOMPLETE,
    CONTINUOUS,
    /** A backup or continuous upload for which the store lacks data. */
    DAMAGED
  }

  public BackupRepository(ObjectStore store, RequestRunner runner) {
    this.store = store;
    this.runner = runner;
  }

  /** Returns everything that keeps objects, oldest first. */
  public List<Summary> listBackups() throws IOException {
    List<Summary> backups = new ArrayList<>();
    for (Summary backup : listUnverifiedBackups()) {
      backups.add(backup.state() == State.INCOMPLETE ? backup : checkListings(backup));
    }
    return backups;
  }

  private Summary checkListings(Summary backup) throws IOException {
    try {
      RestorePoint point = readRestorePoint(backup.id());
      Set<ObjectKey> suspectKeys = ObjectKey.listKeys(store, ObjectKey.Kind.SUSPECTS);
      runner.runRequests(point.logs(), log -> point.checkListings(log, suspectKeys));
      return new Summary(backup.id(), backup.state(), point.completeTime(), null);
    } catch (MissingDataException | ObjectStore.MissingObjectException | MalformedDataException e) {
      return new Summary(backup.id(), State.DAMAGED, backup.timeMillis(), e.getMessage());
    }
  }

  private List<Summary> listUnverifiedBackups() throws IOException {
    Map<HistoryId, Long> times = new HashMap<>();
    ClusterKey.listKeys(store, ClusterKey.Kind.BACKUPS)
        .forEach(key -> times.put(key.owner(), key.number()));
    return Stream.concat(
            TailPins.listBackupIds(store).stream()
                .map(
                    id ->
                        new Summary(
                            ObjectKey.formatId(id),
                            times.containsKey(id) ? State.COMPLETE : State.INCOMPLETE,
                            times.getOrDefault(id, 0L),
                            null)),
            UploadHistory.listHistories(store).stream()
                .map(
                    history ->
                        new Summary(
                            history.formatId(), State.CONTINUOUS, history.getLastTime(), null)))
        .sorted(Comparator.comparingLong(Summary::timeMillis))
        .toList();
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
    RestorePoint point = readRestorePoint(id);
    return runner.runRequests(point.logs(), point::verifyContents).stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  /** Deletes the objects that name others. The leaders of a running cluster then collect those. */
  public void deleteBackup(String id, ClusterHistory ownHistory) throws IOException {
    for (HistoryId backupId : TailPins.listBackupIds(store)) {
      if (ObjectKey.formatId(backupId).equals(id)) {
        deleteObjects(ClusterKey.Kind.BACKUPS, backupId::equals);
        deleteObjects(ObjectKey.Kind.PINS, backupId::equals);
        deleteObjects(ClusterKey.Kind.TAIL_PINS, backupId::equals);
        return;
      }
    }
    UploadHistory upload = findHistory(id);
    ClusterHistory history = upload.metadata().history();
    if (ownHistory.isValid(history.getCurrentId())) {
      throw new IllegalArgumentException(
          id + " is this cluster's own history, and cannot be deleted");
    }
    HistoryDependencies.requireIndependence(store, ownHistory, upload);
    Predicate<HistoryId> isOwner = owner -> history.isValid(owner) && !ownHistory.isValid(owner);
    deleteObjects(ObjectKey.Kind.MANIFESTS, isOwner);
    deleteObjects(ClusterKey.Kind.POSITIONS, isOwner);
    deleteObjects(ClusterKey.Kind.METADATA, isOwner);
  }

  /** Finds what {@code id} restores. It changes nothing in the store. */
  public RestorePoint readRestorePoint(String id) throws IOException {

    for (ClusterKey key : ClusterKey.listKeys(store, ClusterKey.Kind.BACKUPS)) {
      if (ObjectKey.formatId(key.owner()).equals(id)) {
        BackupRecord backup = BackupRecord.OBJECTS.readValue(store, key);
        List<StoredLog> logs =
            new StoredLogReader(store, runner)
                .readBackupLogs(key.owner(), backup.lastOffsets().size());
        BackupWriter.requireOffsets(logs, backup.lastOffsets());
        return new RestorePoint(store, backup.metadata(), backup.topics(), logs, key.number());
      }
    }
    return readLatestPoint(id.equals(UploadHistory.LATEST) ? findLatestHistory() : findHistory(id));
  }

  private RestorePoint readLatestPoint(UploadHistory history) throws IOException {
    StoredLogReader reader = new StoredLogReader(store, runner);
    List<StoredLog> logs = reader.readCurrentLogs(history.metadata());
    long completeTime = Collections.min(runner.runRequests(logs, this::readCompleteTime));
    ClusterMetadata metadata =
        UploadHistory.readNewestMetadata(store, history.metadata().history());
    reader.requireMetadataVersion(metadata, logs);
    BackupWriter.requirePartitionCount(metadata, logs);
    return new RestorePoint(
        store, metadata, history.readTopics(store, completeTime), logs, completeTime);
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
    List<UploadHistory> histories = UploadHistory.listHistories(store);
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
   * Returns whether the cluster went on after a recovery, or another was restored from all of
   * {@code history}.
   */
  private boolean isContinued(UploadHistory history, List<UploadHistory> histories)
      throws IOException {
    List<HistoryId> firstIds =
        histories.stream()
            .map(other -> other.metadata().history().ids().getFirst())
            .filter(id -> id.metadataVersion() == history.metadata().version() + 1)
            .toList();
    return histories.stream().anyMatch(other -> other.followsRecoveryOf(history))
        || (!firstIds.isEmpty()
            && firstIds.contains(
                readLatestPoint(history)
                    .createMetadata(history.metadata())
                    .history()
                    .getCurrentId()));
  }

  private UploadHistory findHistory(String id) throws IOException {
    for (UploadHistory history : UploadHistory.listHistories(store)) {
      if (history.formatId().equals(id)) {
        return history;
      }
    }
    throw createIdError("the object store has no complete backup " + Suggestions.quoteText(id));
  }

  private IllegalArgumentException createIdError(String problem) throws IOException {
    return new IllegalArgumentException(
        problem
            + "; its newest ids are "
            + listUnverifiedBackups().reversed().stream()
                .filter(backup -> backup.state() != State.INCOMPLETE)
                .limit(10)
                .map(backup -> backup.id() + " (" + Instant.ofEpochMilli(backup.timeMillis()) + ")")
                .toList());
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
    deleteKeys(
        ObjectKey.listKeys(store, kind).stream()
            .filter(key -> isOwner.test(key.owner()))
            .map(ObjectKey::format)
            .toList());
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
