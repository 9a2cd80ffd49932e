package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.storage.objects.ObjectManifest;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.MalformedDataException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The stored segments of one partition that were found missing or corrupt. Thread-safe. */
public final class DamagedObjects {
  private static final Logger LOGGER = LoggerFactory.getLogger(DamagedObjects.class);

  private final int partition;
  // The value is whether the object exists with its size, so that no listing shows the damage.
  private final Map<StoredObject, Boolean> objects = new ConcurrentHashMap<>();

  private final Set<StoredObject> loggedObjects = ConcurrentHashMap.newKeySet();

  DamagedObjects(int partition) {
    this.partition = partition;
  }

  /** Replaces the missing objects by the result of a listing. */
  public void setMissingObjects(List<StoredObject> missing) {
    Set<StoredObject> missingSet = Set.copyOf(missing);
    objects.entrySet().removeIf(entry -> !entry.getValue() && !missingSet.contains(entry.getKey()));
    missing.forEach(object -> objects.putIfAbsent(object, false));
  }

  /** Returns the damaged objects of {@code manifest} in offset order, and forgets the others. */
  public List<StoredObject> listObjects(ObjectManifest manifest) {
    objects.keySet().removeIf(object -> !manifest.containsObject(object));
    return objects.keySet().stream()
        .sorted(Comparator.comparingLong(StoredObject::lastOffset))
        .toList();
  }

  /** Returns the objects whose damage no listing shows. */
  public List<StoredObject> listCorruptObjects() {
    return objects.entrySet().stream()
        .filter(Map.Entry::getValue)
        .map(Map.Entry::getKey)
        .sorted(Comparator.comparingLong(StoredObject::lastOffset))
        .toList();
  }

  boolean containsObject(@Nullable StoredObject object) {
    return object != null && objects.containsKey(object);
  }

  /** Records a failed read, unless the store has not answered. */
  void recordFailure(StoredObject object, Exception cause) {
    if (isDamage(cause)) {
      objects.put(object, cause instanceof MalformedDataException);
    }
  }

  static boolean isDamage(@Nullable Throwable cause) {
    return cause instanceof MalformedDataException
        || cause instanceof ObjectStore.MissingObjectException;
  }

  /** Records that an object has its size, but not its checksum. */
  public void recordCorrupt(StoredObject object) {
    objects.put(object, true);
  }

  public void recordVerified(StoredObject object) {
    objects.remove(object);
  }

  /**
   * Logs each damaged object of {@code manifest} once. A slow scan may also miss a replaced one.
   */
  public void logDamage(ObjectManifest manifest) {
    List<StoredObject> damaged = objects.isEmpty() ? List.of() : listObjects(manifest);
    loggedObjects.retainAll(objects.keySet());
    damaged.stream()
        .filter(loggedObjects::add)
        .forEach(
            object -> LOGGER.warn("Object {} is missing or corrupt", object.formatKey(partition)));
  }
}
