package io.freshpipe.core.storage.objects;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Deletes a partition's objects that nothing needs, with one request in each slice. Several
 * clusters may share the store, and need one another's objects. journal/object-store.md has the
 * argument for each rule.
 */
public final class CollectionTask implements SlicedTask<CollectionTask.Result> {
  private final ObjectStore store;
  private final ObjectKey ownKey;
  private final ObjectManifest ownManifest;
  private final ClusterHistory history;
  private final Set<ObjectKey> expiredKeys;
  private final PartitionSplit split;
  private final VersionSweep sweep;
  private final boolean deletesVersions;
  private final Deque<Step> steps = new ArrayDeque<>();
  private final Set<ObjectKey> unusedKeys = new LinkedHashSet<>();
  private final Set<String> namedKeys = new HashSet<>();
  private final Map<HistoryId, ObjectKey> newestByOwner = new LinkedHashMap<>();
  private final Map<Integer, Long> storedOffsetsByPartition = new HashMap<>();
  private final List<ObjectKey> obsoleteTails = new ArrayList<>();
  private final Map<ObjectKey, StoredObject> namedSegments = new LinkedHashMap<>();
  private final Set<ObjectKey> pinnedTails = new LinkedHashSet<>();
  private Map<ObjectKey, Long> segmentSizes = Map.of();
  private boolean isManifestStored;
  private final Set<ObjectKey> neededTails = new HashSet<>();

  /**
   * The outcome of a pass.
   *
   * @param unusedKeys the objects to delete once their delay has passed
   * @param lostObjects those of the own manifest that are absent or have another size
   * @param neededTails those with records that no manifest has yet
   * @param keptSegments those that exist, and that a cluster or a backup needs
   * @param pinnedTails those that only backups need
   * @param versions the noncurrent versions of unused segments and tails
   */
  public record Result(
      Set<ObjectKey> unusedKeys,
      List<StoredObject> lostObjects,
      boolean isManifestStored,
      Set<ObjectKey> neededTails,
      Map<ObjectKey, StoredObject> keptSegments,
      Set<ObjectKey> pinnedTails,
      VersionSweep.Result versions) {}

  private interface Step {
    void run() throws IOException;
  }

  /**
   * Creates the task of a leader that has committed an entry in its term, and has no upload in
   * progress.
   *
   * @param ownKey the key under which it has stored {@code ownManifest}
   * @param expiredKeys unused objects of earlier passes, which are deleted if they are still unused
   * @param deletesVersions whether a bucket with versioning must also lose the deleted objects
   */
  public CollectionTask(
      ObjectStore store,
      ObjectKey ownKey,
      ObjectManifest ownManifest,
      ClusterHistory history,
      Set<ObjectKey> expiredKeys,
      PartitionSplit split,
      boolean deletesVersions) {
    this(
        store,
        ownKey,
        ownManifest,
        history,
        expiredKeys,
        split,
        deletesVersions,
        new VersionSweep(store));
  }

  private CollectionTask(
      ObjectStore store,
      ObjectKey ownKey,
      ObjectManifest ownManifest,
      ClusterHistory history,
      Set<ObjectKey> expiredKeys,
      PartitionSplit split,
      boolean deletesVersions,
      VersionSweep sweep) {
    this.deletesVersions = deletesVersions;
    this.sweep = sweep;
    this.split = split;
    this.store = store;
    this.ownKey = ownKey;
    this.ownManifest = ownManifest;
    this.history = history;
    this.expiredKeys = expiredKeys;
    // A writer stores its manifest before its first segment, and a backup stores its pins before it
    // checks the manifests. So the listings have the opposite order.
    steps.addAll(
        List.of(
            this::listSegments,
            this::listManifests,
            () -> listTails(ownKey.partition()),
            this::collectDiscardedChild,
            this::listPins,
            this::readRepairs,
            this::readTailPins,
            this::planDeletions,
            this::listOtherPartitions));
  }

  @Override
  public @Nullable Result runSlice() throws IOException {
    if (!steps.isEmpty()) {
      steps.removeFirst().run();
      return null;
    }
    VersionSweep.Result versions = sweep.runStep();
    return versions == null
        ? null
        : new Result(
            unusedKeys,
            ownManifest.findLostObjects(ownKey.partition(), segmentSizes),
            isManifestStored,
            neededTails,
            namedSegments,
            pinnedTails,
            versions);
  }

  private void listSegments() throws IOException {
    unusedKeys.addAll(listKeys(ObjectKey.Kind.SUSPECTS));
    segmentSizes = ObjectKey.listSizes(store, ObjectKey.Kind.SEGMENTS, ownKey.partition());
    unusedKeys.removeIf(key -> segmentSizes.containsKey(key.withKind(ObjectKey.Kind.SEGMENTS)));
  }

  private void listManifests() throws IOException {
    Set<ObjectKey> keys = listKeys(ObjectKey.Kind.MANIFESTS);
    isManifestStored = keys.contains(ownKey);
    addNames(ownManifest);
    for (ObjectKey key : keys) {
      if (isManifestStored
          && !key.equals(ownKey)
          && history.isValid(key.owner())
          && ObjectKey.LOG_ORDER.compare(key, ownKey) <= 0) {
        addDeletion(key);
      } else {
        newestByOwner.merge(key.owner(), key, BinaryOperator.maxBy(ObjectKey.LOG_ORDER));
      }
    }
    newestByOwner.values().stream()
        .filter(key -> !key.equals(ownKey))
        .forEach(this::addManifestRead);
  }

  private void listPins() throws IOException {
    listKeys(ObjectKey.Kind.PINS).forEach(this::addManifestRead);
  }

  private void addManifestRead(ObjectKey key) {
    steps.addFirst(() -> addNames(ObjectManifest.readObject(store, key)));
  }

  private void addNames(ObjectManifest manifest) {
    manifest.objects().forEach(this::addName);
  }

  private void addName(StoredObject object) {
    ObjectKey key = object.createKey(ownKey.partition());
    namedKeys.add(key.format());
    if (segmentSizes.containsKey(key)) {
      namedSegments.put(key, object);
    }
  }

  /**
   * Keeps the replacement of each named object, and so on for a replacement that was damaged too.
   */
  private void readRepairs() throws IOException {
    List<ObjectRepair> repairs = ObjectRepair.readRepairs(store, ownKey.partition());
    int previousCount;
    do {
      previousCount = namedKeys.size();
      repairs.forEach(this::addRepair);
    } while (namedKeys.size() > previousCount);
  }

  private void addRepair(ObjectRepair repair) {
    int partition = ownKey.partition();
    unusedKeys.add(repair.createKey(partition));
    if (namedKeys.contains(repair.damaged().formatKey(partition))) {
      addName(repair.replacement());
      namedKeys.add(repair.createKey(partition).format());
    }
  }

  /** No backup has such a child. A later attempt may have begun, with higher terms. */
  private void collectDiscardedChild() throws IOException {
    if (!split.hasDiscardedChildren() || ownKey.partition() >= split.parentCount()) {
      return;
    }
    int child = ownKey.partition() + split.parentCount();
    for (ObjectKey.Kind kind :
        EnumSet.complementOf(EnumSet.of(ObjectKey.Kind.PINS, ObjectKey.Kind.TAILS))) {
      ObjectKey.listKeys(store, kind, child).stream()
          .filter(key -> history.isValid(key.owner()) && !split.precedesTerm(key.term()))
          .forEach(this::addDeletion);
    }
    listTails(child);
    sweepVersions(child, key -> history.isValid(key.owner()) && !split.precedesTerm(key.term()));
  }

  private void listTails(int partition) throws IOException {
    for (ObjectKey key : ObjectKey.listKeys(store, ObjectKey.Kind.TAILS, partition)) {
      unusedKeys.remove(key.withKind(ObjectKey.Kind.SUSPECTS));
      if (history.isValid(key.owner())) {
        steps.addFirst(() -> checkTail(key));
      } else if (partition == ownKey.partition() && !newestByOwner.containsKey(key.owner())) {
        unusedKeys.add(key);
      }
    }
  }

  private void checkTail(ObjectKey key) throws IOException {
    try {
      for (LogTail.Chunk chunk : LogTail.readIndex(store, key)) {
        if (chunk.length() > 0 && chunk.throughOffset() > readStoredOffset(chunk.partition())) {
          neededTails.add(key);
          return;
        }
      }
      obsoleteTails.add(key);
    } catch (MalformedDataException | ObjectStore.MissingObjectException _) {
      unusedKeys.add(key);
    }
  }

  private long readStoredOffset(int partition) throws IOException {
    Long offset = storedOffsetsByPartition.get(partition);
    if (offset == null) {
      ObjectKey newest =
          ObjectKey.findNewest(
              ObjectKey.listKeys(store, ObjectKey.Kind.MANIFESTS, partition), history);
      // A child stores a manifest before its first tail.
      boolean isDiscarded =
          split.hasDiscardedChildren()
              && partition >= split.parentCount()
              && (newest == null || !split.precedesTerm(newest.term()));
      offset = isDiscarded ? Long.MAX_VALUE : newest == null ? 0 : newest.lastOffset();
      storedOffsetsByPartition.put(partition, offset);
    }
    return offset;
  }

  private void readTailPins() throws IOException {
    if (!obsoleteTails.isEmpty() || !unusedKeys.isEmpty() || deletesVersions) {
      namedKeys.addAll(TailPins.readKeys(store, _ -> true));
    }
  }

  private void planDeletions() {
    segmentSizes.keySet().stream()
        .filter(key -> !mayBeCommittedLater(key))
        .forEach(unusedKeys::add);
    // A writer's newest tail has the time up to which its partitions are complete.
    Map<Long, ObjectKey> newestTails = new LinkedHashMap<>();
    obsoleteTails.forEach(
        key -> newestTails.merge(key.term(), key, BinaryOperator.maxBy(ObjectKey.LOG_ORDER)));
    unusedKeys.addAll(newestTails.values());
    obsoleteTails.stream()
        .filter(key -> !unusedKeys.contains(key) && !namedKeys.contains(key.format()))
        .forEach(this::addDeletion);
    obsoleteTails.stream()
        .filter(key -> namedKeys.contains(key.format()))
        .forEach(pinnedTails::add);
    unusedKeys.removeIf(key -> namedKeys.contains(key.format()));
    unusedKeys.stream().filter(expiredKeys::contains).forEach(this::addDeletion);
    unusedKeys.removeAll(expiredKeys);
    sweepVersions(
        ownKey.partition(),
        key ->
            key.kind() == ObjectKey.Kind.SEGMENTS
                ? !mayBeCommittedLater(key)
                : history.isValid(key.owner()) || !newestByOwner.containsKey(key.owner()));
  }

  /** Only segments and tails have events. The sweep follows all other steps. */
  private void sweepVersions(int partition, Predicate<ObjectKey> isUnused) {
    if (!deletesVersions) {
      return;
    }
    for (ObjectKey.Kind kind : List.of(ObjectKey.Kind.SEGMENTS, ObjectKey.Kind.TAILS)) {
      sweep.addDirectory(
          kind.getDirectory() + "/" + partition,
          name -> {
            ObjectKey key = ObjectKey.parseKey(kind, name);
            return key != null && !namedKeys.contains(name) && isUnused.test(key);
          });
    }
  }

  /**
   * Also collects a share of the partitions that only other clusters have had. This one owns
   * nothing there: its initial history id is in no key.
   */
  private void listOtherPartitions() throws IOException {
    if (ownKey.partition() >= split.getPartitionCount()) {
      return;
    }
    int maxCount = ReleasedPartitions.readMaxCount(store);
    for (int partition = ownKey.partition();
        partition < maxCount;
        partition += split.getPartitionCount()) {
      if (partition >= split.getLogCount()) {
        CollectionTask task =
            new CollectionTask(
                store,
                new ObjectKey(ObjectKey.Kind.MANIFESTS, partition, HistoryId.INITIAL, 0, 0, 0),
                ObjectManifest.EMPTY,
                ClusterHistory.INITIAL,
                expiredKeys,
                split,
                deletesVersions,
                sweep);
        steps.addLast(() -> runOtherPartition(task));
      }
    }
  }

  private void runOtherPartition(CollectionTask task) throws IOException {
    if (task.steps.isEmpty()) {
      unusedKeys.addAll(task.unusedKeys);
    } else {
      task.steps.removeFirst().run();
      steps.addFirst(() -> runOtherPartition(task));
    }
  }

  private boolean mayBeCommittedLater(ObjectKey segment) {
    return segment.owner().equals(ownKey.owner())
        ? segment.term() > ownKey.term()
        : newestByOwner.containsKey(segment.owner());
  }

  private void addDeletion(ObjectKey key) {
    steps.addLast(() -> store.deleteObject(key.format()));
  }

  private Set<ObjectKey> listKeys(ObjectKey.Kind kind) throws IOException {
    return ObjectKey.listKeys(store, kind, ownKey.partition());
  }
}
