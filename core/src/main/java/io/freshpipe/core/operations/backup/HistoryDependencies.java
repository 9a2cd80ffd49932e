package io.freshpipe.core.operations.backup;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.metadata.cluster.MetadataCodec;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.core.storage.objects.ObjectManifest;
import io.freshpipe.core.storage.objects.RelatedManifests;
import io.freshpipe.core.storage.objects.StoredMetadata;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.message.ClusterHistory;
import java.io.IOException;
import java.util.Collections;
import java.util.List;

/** Protects the objects that a recovered cluster has yet to copy from an earlier history. */
final class HistoryDependencies {
  private HistoryDependencies() {}

  /** Throws {@link IllegalArgumentException} if only {@code other} has some of the own records. */
  static void requireIndependence(ObjectStore store, ClusterHistory ownHistory, UploadHistory other)
      throws IOException {
    ClusterHistory otherHistory = other.metadata().history();
    if (Collections.disjoint(ownHistory.ids(), otherHistory.ids())) {
      return;
    }
    StoredMetadata ownMetadata =
        MetadataCodec.toStoredMetadata(UploadHistory.readNewestMetadata(store, ownHistory));
    RelatedManifests.Reader reader =
        new RelatedManifests.Reader(store, MetadataCodec::decodeStoredMetadata, ownMetadata);
    for (int partition = 0; partition < ownMetadata.partitionCount(); partition++) {
      if (mayNeedObjects(reader, partition, otherHistory)) {
        throw new IllegalArgumentException(
            "partition %d has yet to copy its evicted history from %s; run the command again later"
                .formatted(partition, other.formatId()));
      }
    }
  }

  private static boolean mayNeedObjects(
      RelatedManifests.Reader reader, int partition, ClusterHistory otherHistory)
      throws IOException {
    ObjectStore store = reader.store();
    ObjectKey key =
        ObjectKey.findNewest(
            ObjectKey.listKeys(store, ObjectKey.Kind.MANIFESTS, partition),
            reader.ownMetadata().history());
    if (key == null) {
      return true;
    }
    ObjectManifest manifest = ObjectManifest.readObject(store, key);
    List<StoredObject> lost =
        manifest.findLostObjects(
            partition, ObjectKey.listSizes(store, ObjectKey.Kind.SEGMENTS, partition));
    return !lost.isEmpty()
        && reader.readManifests(partition, manifest).stream()
            .filter(related -> otherHistory.isValid(related.owner()))
            .anyMatch(
                related ->
                    lost.stream()
                        .anyMatch(
                            object ->
                                related.findObjects(object.firstOffset(), object.lastOffset())
                                    != null));
  }
}
