package io.freshpipe.core.log.archive;

import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.storage.objects.ChecksumTask;
import io.freshpipe.core.storage.objects.CollectionTask;
import io.freshpipe.core.storage.objects.LogTail;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.MalformedDataException;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the objects whose checksums a leader compares after a collection: those that were found
 * corrupt and may have been put back, and each other one once in a period. Event loop only.
 */
final class ObjectScrubber {
  private final ObjectStorage storage;
  private final int partition;
  private final Map<ObjectKey, StoredObject> dueSegments = new LinkedHashMap<>();
  private final LinkedHashSet<ObjectKey> dueKeys = new LinkedHashSet<>();
  private long selectedThroughMillis;

  /**
   * What a check has found.
   *
   * @param segment null for a tail, and for an object that is missing
   */
  record Result(@Nullable StoredObject segment, boolean isIntact) {}

  ObjectScrubber(ObjectStorage storage, int partition) {
    this.storage = storage;
    this.partition = partition;
  }

  /** {@code timeMillis} is the cluster time, or 0 if it is unknown. */
  void selectObjects(
      CollectionTask.Result collection, List<StoredObject> corrupt, long timeMillis) {
    corrupt.forEach(object -> dueKeys.add(object.createKey(partition)));
    if (timeMillis > selectedThroughMillis) {
      // A new leader continues where the previous one has about ended.
      long afterMillis =
          Math.max(
              selectedThroughMillis,
              timeMillis - 2 * TimeUnit.NANOSECONDS.toMillis(storage.getCollectionIntervalNanos()));
      Stream.concat(collection.keptSegments().keySet().stream(), collection.pinnedTails().stream())
          .filter(key -> isDue(key, afterMillis, timeMillis))
          .forEach(dueKeys::add);
      selectedThroughMillis = timeMillis;
    }
    dueKeys.removeIf(
        key ->
            !collection.keptSegments().containsKey(key) && !collection.pinnedTails().contains(key));
    dueSegments.clear();
    dueKeys.stream()
        .filter(collection.keptSegments()::containsKey)
        .forEach(key -> dueSegments.put(key, collection.keptSegments().get(key)));
  }

  /** An object's key determines its time within the period, so no leader needs to store one. */
  private boolean isDue(ObjectKey key, long afterMillis, long throughMillis) {
    long periodMillis = storage.getScrubPeriodMillis();
    long phaseMillis = new SplittableRandom(key.format().hashCode()).nextLong(periodMillis);
    return Math.floorDiv(throughMillis - phaseMillis, periodMillis)
        > Math.floorDiv(afterMillis - phaseMillis, periodMillis);
  }

  boolean hasDueObjects() {
    return !dueKeys.isEmpty();
  }

  /** Returns the check of the next due object. It marks a corrupt one as a suspect. */
  SlicedTask<Result> takeNextCheck() {
    ObjectKey key = dueKeys.removeFirst();
    StoredObject segment = dueSegments.remove(key);
    SlicedTask<Boolean> check =
        segment == null
            ? () -> isTailIntact(key)
            : new ChecksumTask(storage.store(), partition, segment);
    return () -> {
      Boolean isIntact;
      try {
        isIntact = check.runSlice();
      } catch (ObjectStore.MissingObjectException _) {
        return new Result(null, false);
      }
      if (isIntact == null) {
        return null;
      }
      if (!isIntact) {
        key.markSuspect(storage.store());
      }
      return new Result(segment, isIntact);
    };
  }

  private boolean isTailIntact(ObjectKey key) throws IOException {
    try {
      for (LogTail.Chunk chunk : LogTail.readIndex(storage.store(), key)) {
        if (chunk.length() > 0) {
          chunk.readBatches(storage.store());
        }
      }
      return true;
    } catch (MalformedDataException _) {
      return false;
    }
  }
}
