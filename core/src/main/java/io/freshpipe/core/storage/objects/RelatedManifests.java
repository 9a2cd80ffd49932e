package io.freshpipe.core.storage.objects;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What another history has stored of a partition whose log starts like the reader's. After a
 * recovery from old disks, it has the successors of the objects that were deleted since. See
 * journal/bugs/disks-and-recovery/recover-loses-merged-history.md.
 *
 * @param owner the history id of the newest manifest
 * @param sharedOffset both logs have the same records up to this offset
 * @param objectsByPartition the manifests' objects that exist, for the partition and for those that
 *     were split from it
 */
public record RelatedManifests(
    HistoryId owner,
    StoredMetadata metadata,
    long sharedOffset,
    Map<Integer, List<StoredObject>> objectsByPartition) {
  /**
   * Returns the objects of each partition that hold the offsets, or null if an offset is not shared
   * or has no object.
   */
  public @Nullable Map<Integer, List<StoredObject>> findObjects(long firstOffset, long lastOffset) {
    Map<Integer, List<StoredObject>> found = new LinkedHashMap<>();
    for (Map.Entry<Integer, List<StoredObject>> entry : objectsByPartition.entrySet()) {
      List<StoredObject> objects = new ArrayList<>();
      long nextOffset = firstOffset;
      for (StoredObject object : entry.getValue()) {
        if (nextOffset <= lastOffset
            && object.firstOffset() <= nextOffset
            && nextOffset <= object.lastOffset()) {
          objects.add(object);
          nextOffset = object.lastOffset() + 1;
        }
      }
      if (nextOffset <= lastOffset) {
        return null;
      }
      found.put(entry.getKey(), objects);
    }
    return lastOffset <= sharedOffset ? found : null;
  }

  /** Reads the other histories for a cluster with {@code ownMetadata}. Methods block. */
  public record Reader(
      ObjectStore store, Function<byte[], StoredMetadata> decoder, StoredMetadata ownMetadata) {
    /** Returns the histories that share offsets with the committed {@code ownManifest}. */
    public List<RelatedManifests> readManifests(int partition, ObjectManifest ownManifest)
        throws IOException {
      List<RelatedManifests> related = new ArrayList<>();
      Set<HistoryId> owners = new HashSet<>();
      for (ObjectKey key :
          ObjectKey.listKeys(store, ObjectKey.Kind.MANIFESTS, partition).stream()
              .sorted(ObjectKey.LOG_ORDER.reversed())
              .toList()) {
        if (!ownMetadata.history().isValid(key.owner()) && owners.add(key.owner())) {
          StoredMetadata metadata = readMetadata(key.owner());
          long sharedOffset =
              metadata == null || partition >= metadata.partitionCount()
                  ? 0
                  : computeSharedOffset(ownManifest, metadata.history());
          if (metadata != null && sharedOffset > 0) {
            Map<Integer, List<StoredObject>> objects = new LinkedHashMap<>();
            for (int part = partition;
                part < metadata.partitionCount();
                part += ownMetadata.partitionCount()) {
              objects.put(part, readExistingObjects(part, metadata.history()));
            }
            related.add(new RelatedManifests(key.owner(), metadata, sharedOffset, objects));
          }
        }
      }
      return related;
    }

    /**
     * A history in which an object's id is valid continues the log that committed the object. So
     * does one in which the first id of a restored cluster is valid, for the restored objects.
     */
    private long computeSharedOffset(ObjectManifest ownManifest, ClusterHistory other) {
      HistoryId firstId = ownMetadata.history().ids().getFirst();
      return ownManifest.objects().stream()
          .filter(
              object ->
                  other.isValid(object.historyId())
                      || (other.isValid(firstId)
                          && firstId.followsVersion(object.historyId().metadataVersion())))
          .mapToLong(StoredObject::lastOffset)
          .max()
          .orElse(0);
    }

    /**
     * Prefers the metadata of {@code owner} itself: a later id may be that of a start from old
     * disks, with an older catalog.
     */
    private @Nullable StoredMetadata readMetadata(HistoryId owner) throws IOException {
      for (ClusterKey key :
          ClusterKey.listKeys(store, ClusterKey.Kind.METADATA).reversed().stream()
              .sorted(Comparator.comparing(key -> !key.owner().equals(owner)))
              .toList()) {
        try {
          StoredMetadata metadata =
              decoder.apply(Envelope.readContents(store, key.format()).readBytes());
          if (metadata.history().isValid(owner)) {
            return metadata;
          }
        } catch (MalformedDataException | ObjectStore.MissingObjectException _) {
          // An older version could lack the removal of a stream.
          if (key.owner().equals(owner)) {
            return null;
          }
        }
      }
      return null;
    }

    private List<StoredObject> readExistingObjects(int partition, ClusterHistory history)
        throws IOException {
      ObjectKey key =
          ObjectKey.findNewest(
              ObjectKey.listKeys(store, ObjectKey.Kind.MANIFESTS, partition).stream()
                  .filter(listed -> !ownMetadata.history().isValid(listed.owner()))
                  .toList(),
              history);
      ObjectManifest manifest;
      try {
        manifest = key == null ? ObjectManifest.EMPTY : ObjectManifest.readObject(store, key);
      } catch (MalformedDataException | ObjectStore.MissingObjectException _) {
        return List.of();
      }
      Set<StoredObject> lost =
          Set.copyOf(
              manifest.findLostObjects(
                  partition, ObjectKey.listSizes(store, ObjectKey.Kind.SEGMENTS, partition)));
      return manifest.objects().stream().filter(object -> !lost.contains(object)).toList();
    }
  }
}
