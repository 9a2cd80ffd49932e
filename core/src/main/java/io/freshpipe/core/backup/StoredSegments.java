package io.freshpipe.core.backup;

import io.freshpipe.core.objects.ObjectKey;
import io.freshpipe.core.objects.ObjectManifest;
import io.freshpipe.core.objects.ObjectRepair;
import io.freshpipe.core.objects.StoredObject;
import io.freshpipe.core.runtime.ObjectStore;
import io.freshpipe.protocol.catalog.Catalog;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;

/** One listing of a partition's segments. */
final class StoredSegments {
  private static final int CHUNK_BYTES = 4 << 20;

  private final ObjectStore store;
  private final int partition;
  private final Map<ObjectKey, Long> sizes;
  private final Set<ObjectKey> suspectKeys;
  private final Check check;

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
   * @throws MissingDataException if one has no replacement with all events of {@code catalog}
   */
  ObjectManifest resolveManifest(ObjectManifest manifest, Catalog catalog) throws IOException {
    List<StoredObject> objects = new ArrayList<>();
    for (StoredObject object : manifest.objects()) {
      objects.add(isIntact(object) ? object : findReplacement(object, catalog));
    }
    return new ObjectManifest(objects);
  }

  private StoredObject findReplacement(StoredObject object, Catalog catalog) throws IOException {
    List<ObjectRepair> repairs = ObjectRepair.readRepairs(store, partition);
    Deque<StoredObject> damagedObjects = new ArrayDeque<>(List.of(object));
    while (!damagedObjects.isEmpty()) {
      StoredObject damaged = damagedObjects.remove();
      for (ObjectRepair repair : repairs) {
        if (repair.damaged().equals(damaged) && repair.retainsEventsOf(catalog)) {
          if (isIntact(repair.replacement())) {
            return repair.replacement();
          }
          damagedObjects.add(repair.replacement());
        }
      }
    }
    throw new MissingDataException(
        "object " + object.formatKey(partition) + " is missing or corrupt");
  }

  private boolean isIntact(StoredObject object) throws IOException {
    ObjectKey key = object.createKey(partition);
    if (sizes.getOrDefault(key, 0L) != object.sizeBytes()) {
      return false;
    }
    boolean isSuspect = suspectKeys.contains(key.withKind(ObjectKey.Kind.SUSPECTS));
    if ((check == Check.SUSPECTS && !isSuspect) || computeChecksum(object) == object.checksum()) {
      return true;
    }
    if (!isSuspect) {
      key.markSuspect(store);
    }
    return false;
  }

  private long computeChecksum(StoredObject object) throws IOException {
    CRC32C checksum = new CRC32C();
    for (long position = 0; position < object.sizeBytes(); position += CHUNK_BYTES) {
      checksum.update(store.readRange(object.formatKey(partition), position, CHUNK_BYTES));
    }
    return checksum.getValue();
  }
}
