package io.freshpipe.core.operations.backup;

import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.metadata.cluster.MetadataCodec;
import io.freshpipe.core.storage.objects.ClusterKey;
import io.freshpipe.core.storage.objects.LogTail;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.core.storage.objects.ObjectManifest;
import io.freshpipe.core.storage.objects.ObjectRepair;
import io.freshpipe.core.storage.objects.StoredMetadata;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.core.storage.objects.TailPins;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.ClusterHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the lost tails of a cluster's backups, by pinning the current objects that have the same
 * offsets. A restore omits their later ones. Methods block.
 */
public final class TailRepairer {
  private static final Logger LOGGER = LoggerFactory.getLogger(TailRepairer.class);

  private final ObjectStore store;
  private final RequestRunner runner;

  public TailRepairer(ObjectStore store, RequestRunner runner) {
    this.store = store;
    this.runner = runner;
  }

  /** {@code timeMillis} is the cluster time. */
  public void repairBackups(ClusterHistory history, long timeMillis) throws IOException {
    ObjectStore cached = new ListingCache(store);
    List<ClusterKey> backupKeys = ClusterKey.listKeys(cached, ClusterKey.Kind.BACKUPS);
    if (backupKeys.isEmpty()) {
      return;
    }
    Set<ObjectKey> suspectKeys = ObjectKey.listKeys(cached, ObjectKey.Kind.SUSPECTS);
    Set<String> intactKeys =
        ObjectKey.listKeys(cached, ObjectKey.Kind.TAILS).stream()
            .filter(key -> !suspectKeys.contains(key.withKind(ObjectKey.Kind.SUSPECTS)))
            .map(ObjectKey::format)
            .collect(Collectors.toSet());
    for (ClusterKey key : backupKeys) {
      try {
        Set<String> pinnedKeys = TailPins.readKeys(cached, key.owner()::equals);
        if (pinnedKeys.isEmpty() || !intactKeys.containsAll(pinnedKeys)) {
          repairBackup(key, cached, history, timeMillis);
        }
      } catch (MalformedDataException
          | MissingDataException
          | ObjectStore.MissingObjectException e) {
        LOGGER.debug("Cannot repair {}: {}", key.format(), e.getMessage());
      }
    }
  }

  private void repairBackup(
      ClusterKey key, ObjectStore cached, ClusterHistory history, long timeMillis)
      throws IOException {
    BackupRecord backup = BackupRecord.OBJECTS.readValue(store, key);
    // Release 0.3.0 would restore the later offsets too.
    if (backup.metadata().featureLevel() < FeatureLevels.FOURTH
        || !history.isValid(backup.metadata().history().getCurrentId())) {
      return;
    }
    List<StoredLog> shortLogs =
        new StoredLogReader(cached, runner)
            .readBackupLogs(key.owner(), backup.lastOffsets()).stream()
                .filter(log -> log.getLastOffset() < log.maxOffset())
                .toList();
    if (shortLogs.isEmpty()) {
      return;
    }
    List<StoredLog> currentLogs =
        new StoredLogReader(store, runner)
            .readCurrentLogs(
                UploadHistory.readNewestMetadata(store, history),
                StoredLogReader.Depth.UNTIL_JOINED);
    // It is read after the manifests, so it has every change that their objects reflect.
    StoredMetadata writer =
        MetadataCodec.toStoredMetadata(UploadHistory.readNewestMetadata(store, history));
    Predicate<StoredObject> hasAllEvents =
        object ->
            new ObjectRepair(object, object, timeMillis, writer)
                .retainsEventsOf(
                    MetadataCodec.toStoredMetadata(backup.metadata()),
                    new ObjectRepair.Scope(writer));

    Set<String> pinnedKeys = TailPins.readKeys(cached, key.owner()::equals);
    Set<ObjectKey> newTails = new LinkedHashSet<>();
    for (StoredLog log : shortLogs) {
      StoredLog current =
          currentLogs.get(log.manifestKey().partition()).withMaxOffset(log.maxOffset());
      if (current.getLastOffset() == log.maxOffset()
          && tryPinSegments(log, current.manifestKey(), hasAllEvents, writer.version())) {
        current.chunks().stream()
            .map(LogTail.Chunk::key)
            .filter(tail -> !pinnedKeys.contains(tail.format()))
            .forEach(newTails::add);
      }
    }
    if (!newTails.isEmpty()) {
      TailPins.writeKeys(store, key.owner(), timeMillis, newTails);
    }
  }

  /** Returns whether the backup's manifest now reaches the current one, or the backup's end. */
  private boolean tryPinSegments(
      StoredLog log,
      ObjectKey currentKey,
      Predicate<StoredObject> hasAllEvents,
      long metadataVersion)
      throws IOException {
    ObjectKey pinKey = log.manifestKey();
    if (currentKey.lastOffset() <= log.getLastOffset()) {
      return true;
    }
    List<StoredObject> objects =
        new ArrayList<>(ObjectManifest.readObject(store, pinKey).objects());
    long lastOffset = pinKey.lastOffset();
    for (StoredObject object : ObjectManifest.readObject(store, currentKey).objects()) {
      if (object.lastOffset() > lastOffset && lastOffset < log.maxOffset()) {
        if (!hasAllEvents.test(object)) {
          return false;
        }
        // A merge may have joined the offsets of pinned objects with later ones.
        objects.removeIf(pinned -> pinned.firstOffset() >= object.firstOffset());
        objects.add(object);
        lastOffset = object.lastOffset();
      }
    }
    new ObjectManifest(objects)
        .writeObject(
            store,
            new ObjectKey(
                ObjectKey.Kind.PINS,
                pinKey.partition(),
                pinKey.owner(),
                currentKey.term(),
                currentKey.sequence(),
                Math.min(lastOffset, log.maxOffset())),
            metadataVersion);
    return true;
  }
}
