package io.freshpipe.core.operations.backup;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataCodec;
import io.freshpipe.core.storage.objects.ChecksumTask;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.core.storage.objects.ObjectManifest;
import io.freshpipe.core.storage.objects.ObjectRepair;
import io.freshpipe.core.storage.objects.StoredMetadata;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One listing of a partition's segments. */
final class StoredSegments {

  private final ObjectStore store;
  private final int partition;
  private final Map<ObjectKey, Long> sizes;
  private final Set<ObjectKey> suspectKeys;
  private final Check check;
  private final Map<Integer, Long> repairHorizonsByStreamId = new HashMap<>();

  /** The segments whose checksums are compared. */
  enum Check {
    /** Those that were found corrupt before. */
    SUSPECTS,
    ALL
  }

  StoredSegments(ObjectStore store, int partition, Check check) throws IOException {
    this.check = check;
    this.store = store;
    this.partition = partition;
    sizes = ObjectKey.listSizes(store, ObjectKey.Kind.SEGMENTS, partition);
    suspectKeys = ObjectKey.listKeys(store, ObjectKey.Kind.SUSPECTS, partition);
  }

  /**
   * Returns {@code manifest} with a replacement for each damaged object.
   *
   * @throws MissingDataException if one has no replacement with all events of {@code metadata}
   */
  ObjectManifest resolveManifest(ObjectManifest manifest, ClusterMetadata metadata)
      throws IOException {
    List<StoredObject> objects = new ArrayList<>();
    for (StoredObject object : manifest.objects()) {
      objects.add(
          isIntact(object)
              ? object
              : findReplacement(object, MetadataCodec.toStoredMetadata(metadata)));
    }
    return new ObjectManifest(objects);
  }

  /** Returns the event times before which the resolved replacements may lack events. */
  Map<Integer, Long> getRepairHorizonsByStreamId() {
    return repairHorizonsByStreamId;
  }

  private StoredObject findReplacement(StoredObject object, StoredMetadata metadata)
      throws IOException {
    List<ObjectRepair> repairs = ObjectRepair.readRepairs(store, partition);
    Deque<StoredObject> damagedObjects = new ArrayDeque<>(List.of(object));
    while (!damagedObjects.isEmpty()) {
      StoredObject damaged = damagedObjects.remove();
      for (ObjectRepair repair : repairs) {
        ObjectRepair.Scope scope =
            repair.damaged().equals(damaged) ? findRetainingScope(repair, metadata) : null;
        if (scope != null) {
          if (isIntact(repair.replacement())) {
            if (repair.replacement().checksum() != object.checksum()) {
              for (StreamSchema stream : metadata.catalog().streams()) {
                repairHorizonsByStreamId.merge(
                    stream.id(), repair.computeMaxHorizon(stream, scope), Math::max);
              }
            }
            return repair.replacement();
          }
          damagedObjects.add(repair.replacement());
        }
      }
    }
    throw new MissingDataException(
        "object " + object.formatKey(partition) + " is missing or corrupt");
  }

  /**
   * Returns the scope of {@code repair}, or null if it lacks events of {@code metadata}. A repair
   * of release 0.3.0 has none. Its writer's newest metadata has all changes up to the repair, and
   * so is at least as strict.
   */
  private ObjectRepair.@Nullable Scope findRetainingScope(
      ObjectRepair repair, StoredMetadata metadata) throws IOException {
    if (repair.scope() != null) {
      return repair.retainsEventsOf(metadata, repair.scope()) ? repair.scope() : null;
    }
    return UploadHistory.listHistories(store).intact().stream()
        .map(history -> MetadataCodec.toStoredMetadata(history.metadata()))
        .filter(writer -> writer.history().isValid(repair.replacement().historyId()))
        .map(ObjectRepair.Scope::new)
        .filter(scope -> repair.retainsEventsOf(metadata, scope))
        .findFirst()
        .orElse(null);
  }

  private boolean isIntact(StoredObject object) throws IOException {
    ObjectKey key = object.createKey(partition);
    if (sizes.getOrDefault(key, 0L) != object.sizeBytes()) {
      return false;
    }
    boolean isSuspect = suspectKeys.contains(key.withKind(ObjectKey.Kind.SUSPECTS));
    if ((check == Check.SUSPECTS && !isSuspect)
        || SlicedTask.runToCompletion(new ChecksumTask(store, partition, object))) {
      return true;
    }
    if (!isSuspect) {
      key.markSuspect(store);
    }
    return false;
  }
}
